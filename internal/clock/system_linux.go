package clock

import (
	"crypto/rand"
	"os"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now returns CLOCK_BOOTTIME.
func (System) Now() Instant {
	var reading unix.Timespec
	// The call is raw, because an ordinary one wakes the runtime's monitor thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic("clock_gettime(CLOCK_BOOTTIME): " + errno.Error())
	}
	return Instant(reading.Nano())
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
