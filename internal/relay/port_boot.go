package relay

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// A power loss drops records, so no boot trusts those of the previous one. Each boot therefore leaves one class of ports unused,
// which is the next boot's only class until its uptime is replyTimeout. Classes 6 and 7 alternate.

// bootClock counts from the machine's boot. Its BootID may also differ between the processes of one boot.
type bootClock interface {
	Now() clock.Instant
	BootID() string
}

// earlyPorts says which ports a boot may use before its uptime is replyTimeout.
type earlyPorts uint8

const (
	// earlyPortsAll is for a boot that has created the file.
	earlyPortsAll earlyPorts = iota
	earlyPortsOwnClass
	earlyPortsNone
)

// bootRecord is synced before its boot uses any port. Its zero value stands for a boot that may have used every port.
type bootRecord struct {
	BootHash uint64
	// Parity selects the boot's own class and its unused class.
	Parity     uint8
	EarlyPorts earlyPorts
	// IsSettled says that the unused class has had no datagram for replyTimeout.
	IsSettled bool
	_         [5]byte
}

// advance returns the record of the boot with bootHash, which follows or is that of r.
func (r bootRecord) advance(bootHash uint64, isBootRecent bool) bootRecord {
	switch {
	case r.BootHash == bootHash, !isBootRecent:
		r.BootHash = bootHash
		return r
	case r.IsSettled:
		return bootRecord{BootHash: bootHash, Parity: r.Parity ^ 1, EarlyPorts: earlyPortsOwnClass}
	default:
		return bootRecord{BootHash: bootHash, Parity: r.Parity, EarlyPorts: earlyPortsNone}
	}
}

// allowsPort returns errRecentBoot if it allows none.
func (r bootRecord) allowsPort(port uint16, isBootRecent bool) (bool, error) {
	class, ownClass, unusedClass := uint8(port%portClassCount), 6+r.Parity%2, 7-r.Parity%2
	switch {
	case !isBootRecent, r.EarlyPorts == earlyPortsAll:
		return class != unusedClass, nil
	case r.EarlyPorts == earlyPortsOwnClass:
		return class == ownClass, nil
	default:
		return false, errRecentBoot
	}
}

func readBootRecord(file *os.File) (record bootRecord, err error) {
	err = binary.Read(io.NewSectionReader(file, bootRecordOffset, portRecordSize), binary.BigEndian, &record)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return record, err
}

func writeBootRecord(file *os.File, record bootRecord) error {
	return binary.Write(io.NewOffsetWriter(file, bootRecordOffset), binary.BigEndian, &record)
}

// markBootSettled needs no sync: without the mark, the next boot refuses all ports at first.
func markBootSettled(file *os.File, bootHash uint64) {
	if record, err := readBootRecord(file); err == nil && record.BootHash == bootHash {
		record.IsSettled = true
		_ = writeBootRecord(file, record)
	}
}
