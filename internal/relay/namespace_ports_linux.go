package relay

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// namespacePortsAddress is an abstract socket, whose scope is the network namespace. The 1 is the format's version.
	namespacePortsAddress = "@holdfast-ports-1"
	// namespaceJoinTimeout bounds how long a paused holder delays a process's first flows.
	namespaceJoinTimeout = time.Second
	namespaceRetryDelay  = 100 * time.Millisecond
	// The table's first half has the claims, and the second the leases of merged tables. Only the process that has
	// bound a port writes its claim, so that needs no lock, and cannot overwrite a lease that another process merges meanwhile.
	mergedRecordsOffset = serverGroupCount * portGroupSize
	portTableSize       = 2 * mergedRecordsOffset
	portTableSeals      = unix.F_SEAL_GROW | unix.F_SEAL_SHRINK | unix.F_SEAL_SEAL
)

// namespacePorts is a second table of machinePorts, in memory, for hosts that share a network namespace and no directory.
// The process that has bound the address is the holder, and passes the table's descriptor to each other one.
// When it exits another takes the address, so the table lasts while any of them runs. It is safe for concurrent use.
type namespacePorts struct {
	address   *net.UnixAddr
	startOnce sync.Once
	// ctx ends the sharing.
	ctx context.Context
	// mutex guards table and err, and is a leaf. err is nil while the table is shared.
	mutex sync.Mutex
	table *os.File
	err   error
}

func newNamespacePorts(ctx context.Context, address string) *namespacePorts {
	return &namespacePorts{address: &net.UnixAddr{Net: "unix", Name: address}, ctx: ctx}
}

// claimPort is claimSharedRecord. Until the table is shared, it records the lease for later and also returns an error. n may be nil.
func (n *namespacePorts) claimPort(owner uint64, port uint16, server netip.AddrPort) (isClaimed bool, err error) {
	if n == nil {
		return true, nil
	}
	n.startOnce.Do(n.startSharing)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.table == nil {
		return false, n.err
	}
	merged, err := readPortRecord(n.table, mergedRecordsOffset+locatePortRecord(port, server))
	if err != nil || merged.isLive(time.Now()) && merged.CallerHash != owner {
		return false, err
	}
	if isClaimed, err = claimSharedRecord(n.table, owner, port, server); isClaimed {
		err = errors.Join(err, n.err)
	}
	return isClaimed, err
}

func (n *namespacePorts) startSharing() {
	if n.table, n.err = createPortTable(); n.err != nil {
		return
	}
	n.err = fmt.Errorf("the process that has the socket %s has passed no table of ports", n.address.Name)
	shared := make(chan struct{})
	reportShared := sync.OnceFunc(func() { close(shared) })
	go func() {
		for n.ctx.Err() == nil {
			if listener, err := net.ListenUnix("unix", n.address); err == nil {
				n.serveTable(listener, reportShared)
			} else if n.followHolder(reportShared) == nil {
				continue
			}
			time.Sleep(namespaceRetryDelay)
		}
	}()
	select {
	case <-shared:
	case <-time.After(namespaceJoinTimeout):
	}
}

func createPortTable() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("holdfast-ports", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create a table of ports with memfd_create: %w", err)
	}
	table := os.NewFile(uintptr(descriptor), "table of ports")
	if err = table.Truncate(portTableSize); err == nil {
		_, err = unix.FcntlInt(table.Fd(), unix.F_ADD_SEALS, portTableSeals)
	}
	if err != nil {
		return nil, errors.Join(err, table.Close())
	}
	return table, nil
}

// serveTable passes each caller the table, and a pipe that ends with this process. So no caller makes it keep a descriptor.
func (n *namespacePorts) serveTable(listener *net.UnixListener, reportShared func()) {
	var pipe [2]int
	if unix.Pipe2(pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		listener.Close()
		return
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	defer listener.Close()
	defer context.AfterFunc(n.ctx, func() { listener.Close() })()
	n.mutex.Lock()
	n.err = nil
	rights := unix.UnixRights(int(n.table.Fd()), pipe[0])
	n.mutex.Unlock()
	reportShared()
	for n.ctx.Err() == nil {
		conn, err := listener.AcceptUnix()
		if err != nil {
			time.Sleep(namespaceRetryDelay)
			continue
		}
		_, _, _ = conn.WriteMsgUnix([]byte{0}, rights, nil)
		conn.Close()
	}
}

// followHolder takes the holder's table. It returns nil once the holder has exited.
func (n *namespacePorts) followHolder(reportShared func()) error {
	files, err := n.receiveFiles()
	defer func() {
		for _, file := range files {
			file.Close()
		}
	}()
	if err != nil {
		return err
	}
	// Any local user may be the holder. Only a file in memory has seals, so no access to it can block.
	if seals, err := unix.FcntlInt(files[0].Fd(), unix.F_GET_SEALS, 0); err != nil || seals&portTableSeals != portTableSeals {
		return fmt.Errorf("the table has seals=%#x, expected %#x", seals, portTableSeals)
	}
	n.mutex.Lock()
	if err = copyLiveRecords(files[0], n.table); err == nil {
		n.table, files[0], n.err = files[0], n.table, nil
	}
	n.mutex.Unlock()
	if err != nil {
		return err
	}
	reportShared()
	defer context.AfterFunc(n.ctx, func() { files[1].Close() })()
	joinedAt := time.Now()
	if _, err = files[1].Read(make([]byte, 1)); errors.Is(err, io.EOF) {
		// A holder that passes a closed pipe must not make this process spin.
		time.Sleep(namespaceRetryDelay - time.Since(joinedAt))
		return nil
	}
	return fmt.Errorf("the holder's pipe has data or error=%w", err)
}

// receiveFiles returns the table and the pipe of serveTable, or an error and whatever has arrived.
func (n *namespacePorts) receiveFiles() (files []*os.File, err error) {
	const fileCount = 2
	conn, err := net.DialUnix("unix", nil, n.address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	control := make([]byte, unix.CmsgSpace(4*fileCount))
	_, controlSize, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	messages, _ := unix.ParseSocketControlMessage(control[:max(controlSize, 0)])
	for _, message := range messages {
		descriptors, _ := unix.ParseUnixRights(&message)
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "table of ports"))
		}
	}
	if err == nil && len(files) != fileCount {
		err = fmt.Errorf("the holder has passed file_count=%d, expected %d", len(files), fileCount)
	}
	return files, err
}

// copyLiveRecords adds the leases of source to the merged ones of target. Two tables meet if a new process takes the address before an earlier one does.
func copyLiveRecords(target, source *os.File) error {
	targetInfo, targetError := target.Stat()
	sourceInfo, sourceError := source.Stat()
	if err := errors.Join(targetError, sourceError); err != nil || os.SameFile(targetInfo, sourceInfo) {
		return err
	}
	if isEmpty := sourceInfo.Sys().(*syscall.Stat_t).Blocks == 0; isEmpty {
		return nil
	}
	reader, now := bufio.NewReaderSize(io.NewSectionReader(source, 0, portTableSize), 64<<10), time.Now()
	var encoded [portRecordSize]byte
	for offset := int64(0); offset < portTableSize; offset += portRecordSize {
		if _, err := io.ReadFull(reader, encoded[:]); err != nil {
			return err
		}
		if encoded == [portRecordSize]byte{} {
			continue
		}
		var record portRecord
		_, _ = binary.Decode(encoded[:], binary.BigEndian, &record) // encoded has the size of a record.
		if !record.isLive(now) {
			continue
		}
		targetOffset := mergedRecordsOffset + offset%mergedRecordsOffset
		held, err := readPortRecord(target, targetOffset)
		if held.isLive(now) {
			record.ExpiresAt = max(record.ExpiresAt, held.ExpiresAt)
			if held.CallerHash != record.CallerHash {
				// Both owners may get replies at the port, so neither keeps it.
				record.CallerHash = 0
			}
		}
		if err = errors.Join(err, writePortRecord(target, targetOffset, record)); err != nil {
			return err
		}
	}
	return nil
}
