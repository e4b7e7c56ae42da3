//go:build unix

package resources

import (
	"os"

	"golang.org/x/sys/unix"
)

// maxReservedCount descriptors take half a MiB of the kernel's memory.
const maxReservedCount = 1 << 16

// GetDescriptorLimit returns the number of files that the process may open, at most limit.
func GetDescriptorLimit(limit int) int {
	var resource unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &resource) != nil {
		return limit
	}
	return int(min(uint64(resource.Cur), uint64(limit))) //nolint:unconvert // The field is signed on FreeBSD.
}

// growDescriptorTable gives the table its final size. Linux doubles it as it fills, and each time blocks every
// thread that opens a socket for an RCU grace period of 20 to 70 ms. After an error the table grows on demand.
func growDescriptorTable() {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer file.Close()
	if duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, GetDescriptorLimit(maxReservedCount)-1); err == nil {
		_ = unix.Close(duplicate)
	}
}
