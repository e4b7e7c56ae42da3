package relay

import (
	"golang.org/x/sys/windows"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// systemBootClock replaces the Now of clock.System, which counts from the start of the process on this system.
type systemBootClock struct{ clock.System }

func (systemBootClock) Now() clock.Instant { return clock.Instant(windows.DurationSinceBoot()) }
