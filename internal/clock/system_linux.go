package clock

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now returns CLOCK_BOOTTIME.
func (System) Now() Instant { return Instant(readKernelClock(unix.CLOCK_BOOTTIME)) }

// ReadCPUTime returns the CPU time that the process has used.
func ReadCPUTime() (usedTime time.Duration, isExact bool) {
	return readKernelClock(unix.CLOCK_PROCESS_CPUTIME_ID), true
}

// readKernelClock makes a raw call, because an ordinary one wakes the runtime's monitor thread.
func readKernelClock(clockID uintptr) time.Duration {
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Sprintf("clock_gettime(clock_id=%d): %v", clockID, errno))
	}
	return time.Duration(reading.Nano())
}

// BootID returns the kernel's boot ID. If that is unreadable, every process
// start counts as a reboot.
func (System) BootID() string { return readBootID() }

var readBootID = sync.OnceValue(func() string {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return rand.Text()
	}
	return strings.TrimSpace(string(content))
})
