package relay

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const (
	// portFileHeader takes the record of port 0 in the first group.
	portFileHeader = "holdfast ports 1"
	// bootRecordOffset is that of the record of port 0 in the second group. It holds the bootRecord.
	bootRecordOffset = portGroupSize
	// fileIDOffset is that of the record of port 0 in the third group. Its CallerHash is the file's random ID.
	fileIDOffset = 2 * portGroupSize
	// serverGroupCount is the number of records for each port. A hash of the server's address selects one.
	serverGroupCount = 16
	portRecordSize   = 16
	portGroupSize    = portRecordSize << 16
	// portRefreshInterval separates the writes for a flow that carries datagrams.
	portRefreshInterval = 10 * time.Second
	// portRecordLifetime allows for a record that is one interval old, and for its rounding to seconds.
	portRecordLifetime = replyTimeout + portRefreshInterval + time.Second
	// portFileTimeout and maxPortFileCalls keep a stalled disk from stopping flows, and from taking a thread for each.
	portFileTimeout  = time.Second
	maxPortFileCalls = 16
	// requiredPortFileTimeout replaces portFileTimeout while a failure refuses the flow.
	requiredPortFileTimeout = 10 * time.Second
)

var (
	errPortsUnknown = fmt.Errorf("its file of UDP ports is unusable, and for %s after its start any port may still receive another identity's replies", replyTimeout)
	errRecentBoot   = fmt.Errorf("it ran only briefly before its machine's boot, and for %s after the boot any UDP port may still receive another identity's replies", replyTimeout)
	// errUnrecorded means that the flow must use a reserved port.
	errUnrecorded = errors.New("the file of UDP ports is unusable")
)

// portRecord says who may still get replies at one local port from one group of servers.
type portRecord struct {
	// CallerHash is 0 if that is more than one identity.
	CallerHash uint64
	// WriterID names the PortFile whose portLeases knows the details.
	WriterID uint32
	// ExpiresAt is in seconds of Unix time, because no other clock outlasts a process.
	ExpiresAt uint32
}

// isLive is false for a record that a step of the clock has put far into the future.
func (r *portRecord) isLive(now time.Time) bool {
	remaining := time.Unix(int64(r.ExpiresAt), 0).Sub(now)
	return remaining > 0 && remaining <= 2*portRecordLifetime
}

func newPortRecord(callerHash uint64, writerID uint32, now time.Time) portRecord {
	return portRecord{CallerHash: callerHash, WriterID: writerID, ExpiresAt: uint32(now.Add(portRecordLifetime).Unix())}
}

func locatePortRecord(port uint16, server netip.AddrPort) (offset int64) {
	return selectServerGroup(server)*portGroupSize + int64(port)*portRecordSize
}

// readPortRecord returns the zero value for a record that reaches beyond the end of file.
func readPortRecord(file *os.File, offset int64) (record portRecord, err error) {
	if err = binary.Read(io.NewSectionReader(file, offset, portRecordSize), binary.BigEndian, &record); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return record, err
}

func writePortRecord(file *os.File, offset int64, record portRecord) error {
	return binary.Write(io.NewOffsetWriter(file, offset), binary.BigEndian, &record)
}

// A port is either reserved, or has a record that outlasts each reply to it. Records are not synced, so they count only within one boot: see bootRecord.

// PortFile shows the UDP port leases of a process to the next one, and to others that run beside it. Only the process that has
// bound a port writes its records, so they need no lock. A nil PortFile records nothing. It is safe for concurrent use.
type PortFile struct {
	path, identityFile string
	logger             *slog.Logger
	writerID           uint32
	clock              bootClock
	// requiredUntil is when the leases of all earlier processes have ended. Before then only the file shows which ports are free.
	requiredUntil time.Time
	reservedPorts *reservedPortLock
	// calls holds one element for each access in progress.
	calls                     chan struct{}
	warnings, machineWarnings rate.Sometimes
	earlier                   [serverGroupCount]earlierLeases
	// mutex guards file, which is nil until the first flow. The file is closed when the PortFile is collected.
	mutex sync.Mutex
	file  *os.File
	// boot and ownerID are constant once file is set. ownerID names the file in the machinePorts.
	boot    bootRecord
	ownerID uint64
}

// NewPortFile returns a PortFile that creates path at the first flow, with the owner of identityFile if that exists.
func NewPortFile(path, identityFile string, logger *slog.Logger) *PortFile {
	return &PortFile{
		path: path, identityFile: identityFile, logger: logger, writerID: rand.Uint32(), clock: systemBootClock{}, reservedPorts: newReservedPortLock(path),
		requiredUntil: time.Now().Add(replyTimeout), calls: make(chan struct{}, maxPortFileCalls),
		warnings: rate.Sometimes{Interval: time.Hour}, machineWarnings: rate.Sometimes{Interval: time.Hour},
	}
}

// claimPort records or extends a lease of caller, unless another process has leased the port to another caller.
// If the file fails, it returns errUnrecorded from requiredUntil on, when no earlier process has a reserved port either,
// unless a process that runs beside this one may have one.
func (f *PortFile) claimPort(caller string, port uint16, server netip.AddrPort) (isClaimed bool, err error) {
	if f == nil {
		return true, nil
	}
	remaining, hasReservedPorts := time.Until(f.requiredUntil), f.reservedPorts.tryAcquire(time.Now())
	isClaimed, err = f.updateRecordWithin(max(portFileTimeout, min(remaining, requiredPortFileTimeout)), caller, port, server)
	if err == nil || errors.Is(err, errRecentBoot) {
		return isClaimed, err
	}
	f.warnings.Do(func() {
		f.logger.Warn("cannot record UDP ports, so no UDP flow is accepted just after a start", "path", f.path, "refusal_duration", replyTimeout, "error", err)
	})
	if time.Now().Before(f.requiredUntil) {
		return false, errPortsUnknown
	}
	if !hasReservedPorts {
		return false, errReservedPortsTaken
	}
	return false, errUnrecorded
}

// claimMachinePort reports false if a host with another file has leased port. Its only error is errMachinePortsDenied.
// A reserved port is in no file, and so belongs to this process. Any other requires a successful claimPort.
func (f *PortFile) claimMachinePort(machine *machinePorts, port uint16, server netip.AddrPort) (isClaimed bool, err error) {
	if f == nil || machine == nil {
		return true, nil
	}
	owner := uint64(f.writerID)
	if !isReservedPort(port) {
		owner = f.ownerID
	}
	isClaimed, err = machine.claimPort(owner, port, server)
	if err != nil {
		f.machineWarnings.Do(func() {
			f.logger.Warn("a table of the UDP ports of this machine's hosts is unusable, so no other host may serve the same UDP server", "path", machine.path, "error", err)
		})
	}
	if machine.refusesEveryPort(err) {
		return false, errMachinePortsDenied
	}
	return isClaimed, nil
}

func (f *PortFile) updateRecordWithin(duration time.Duration, caller string, port uint16, server netip.AddrPort) (isClaimed bool, err error) {
	type outcome struct {
		isClaimed bool
		err       error
	}
	timeout := time.After(duration)
	outcomes := make(chan outcome, 1)
	for calls := f.calls; ; calls = nil {
		select {
		case calls <- struct{}{}:
			go func() {
				defer func() { <-f.calls }()
				isClaimed, err := f.updateRecord(caller, port, server)
				outcomes <- outcome{isClaimed, err}
			}()
		case result := <-outcomes:
			return result.isClaimed, result.err
		case <-timeout:
			return false, os.ErrDeadlineExceeded
		}
	}
}

func hashText(text string) uint64 {
	digest := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(digest[:])
}

func selectServerGroup(server netip.AddrPort) int64 {
	return int64(hashText(server.String()) % serverGroupCount)
}

// getEarlierUsage does not access the file, so it is zero until the first claimPort in the group of server.
func (f *PortFile) getEarlierUsage(caller string, server netip.AddrPort) earlierUsage {
	if f == nil {
		return earlierUsage{}
	}
	return f.earlier[selectServerGroup(server)].getUsage(hashText(caller))
}

func (f *PortFile) updateRecord(caller string, port uint16, server netip.AddrPort) (isClaimed bool, err error) {
	file, err := f.openFile()
	if err != nil {
		return false, err
	}
	group := selectServerGroup(server)
	earlier := &f.earlier[group]
	earlier.loadOnce.Do(func() { earlier.loadRecords(io.NewSectionReader(file, group*portGroupSize, portGroupSize)) })
	if isAllowed, err := f.boot.allowsPort(port, f.isBootRecent()); !isAllowed {
		earlier.removePort(port)
		return false, err
	}
	offset, now := locatePortRecord(port, server), time.Now()
	held, err := readPortRecord(file, offset)
	if err != nil {
		return false, err
	}
	updated := newPortRecord(hashText(caller), f.writerID, now)
	switch {
	case !held.isLive(now):
	case held.CallerHash == updated.CallerHash:
		updated.WriterID = held.WriterID
	case held.WriterID == f.writerID:
		// The other caller's lease is for another server of the group, or has just ended.
		updated.CallerHash = 0
	default:
		return false, nil
	}
	earlier.removePort(port)
	return true, writePortRecord(file, offset, updated)
}

func (f *PortFile) openFile() (*os.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file != nil {
		return f.file, nil
	}
	// A process that cannot set the owner keeps the file for itself.
	_ = atomicfile.CreateCompanion(f.path, f.identityFile)
	file, err := os.OpenFile(f.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := f.adoptFile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f.file = file
	return file, nil
}

// adoptFile marks file as one of this boot, durably, and sets f.boot and f.ownerID.
func (f *PortFile) adoptFile(file *os.File) error {
	var header [portRecordSize]byte
	_, err := file.ReadAt(header[:], 0)
	isNew := errors.Is(err, io.EOF)
	// A power loss can leave zeros.
	switch isBlank := header == [portRecordSize]byte{}; {
	case err != nil && !isNew:
		return err
	case !isNew && !isBlank && string(header[:]) != portFileHeader:
		return fmt.Errorf("the file starts with %q, expected %q", header, portFileHeader)
	}
	f.boot = bootRecord{BootHash: hashText(f.clock.BootID())}
	if !isNew {
		previous, err := readBootRecord(file)
		if err != nil {
			return err
		}
		f.boot = previous.advance(f.boot.BootHash, f.isBootRecent())
	}
	bootError := writeBootRecord(file, f.boot)
	_, headerError := file.WriteAt([]byte(portFileHeader), 0)
	if err := errors.Join(bootError, headerError, f.loadOwnerID(file), file.Sync()); err != nil {
		return err
	}
	// The next boot must find the file. Not every system can sync a directory.
	if directory, err := os.Open(filepath.Dir(f.path)); err == nil {
		_, _ = directory.Sync(), directory.Close()
	}
	time.AfterFunc(time.Until(f.requiredUntil), func() { markBootSettled(file, hashText(f.clock.BootID())) })
	return nil
}

// loadOwnerID gives file a random ID unless it has one. Containers have different files at one path, and a copy has another path.
func (f *PortFile) loadOwnerID(file *os.File) error {
	record, err := readPortRecord(file, fileIDOffset)
	if err == nil && record.CallerHash == 0 {
		record.CallerHash = rand.Uint64()
		err = writePortRecord(file, fileIDOffset, record)
	}
	absolutePath, _ := filepath.Abs(f.path)
	f.ownerID = record.CallerHash ^ hashText(absolutePath)
	return err
}

func (f *PortFile) isBootRecent() bool { return time.Duration(f.clock.Now()) < replyTimeout }
