package relay

import (
	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// systemBootClock replaces the Now of clock.System, which counts from the start of the process on this system.
type systemBootClock struct{ clock.System }

func (systemBootClock) Now() clock.Instant {
	// After an error the boot counts as recent.
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime)
	return clock.Instant(uptime.Nano())
}
