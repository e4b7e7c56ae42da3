//go:build unix

package descriptors

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// maxReservedCount descriptors take half a MiB of the kernel's memory.
const maxReservedCount = 1 << 16

// GetLimit returns the number of files that the process may open, at most limit.
func GetLimit(limit int) int {
	var resource unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &resource) != nil {
		return limit
	}
	return int(min(resource.Cur, uint64(limit)))
}

// ReserveTable starts to grow the table to its final size, for a process that serves connections. Linux doubles
// the table as it fills, and each time blocks every thread that opens a socket for an RCU grace period of 20 to 70 ms.
func ReserveTable() { reserveOnce.Do(func() { go growTable() }) }

var reserveOnce sync.Once

// growTable ignores errors, after which the table grows on demand.
func growTable() {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer file.Close()
	if duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, GetLimit(maxReservedCount)-1); err == nil {
		_ = unix.Close(duplicate)
	}
}
