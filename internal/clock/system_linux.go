package clock

import (
	"crypto/rand"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Now returns CLOCK_BOOTTIME.
func (System) Now() Instant {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading); err != nil {
		panic("clock_gettime(CLOCK_BOOTTIME): " + err.Error())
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
