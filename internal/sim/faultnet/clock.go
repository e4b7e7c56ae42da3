package faultnet

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// ClockStep moves a wall clock by Offset, At after the start of the run.
type ClockStep struct {
	At, Offset time.Duration
}

// Clock is the clock.Clock of one simulated machine. It is a function of its
// fields, so every process of that machine constructs an equal one.
type Clock struct {
	// Start is the start of the run.
	Start time.Time
	Steps []ClockStep
	// BootCount is the number of reboots so far.
	BootCount int
}

// bootSpacing separates the monotonic clocks of two boots. A later boot reads
// less, as it would just after a real reboot, so a lease that is wrongly
// compared across boots looks fresh.
const bootSpacing = time.Hour

// Now returns the monotonic clock of the current boot.
func (c Clock) Now() clock.Instant {
	return clock.System{}.Now().Add(time.Duration(10_000-c.BootCount) * bootSpacing)
}

// Wall returns the real wall clock plus the steps so far.
func (c Clock) Wall() time.Time {
	wall := clock.System{}.Wall()
	elapsed := wall.Sub(c.Start)
	for _, step := range c.Steps {
		if elapsed >= step.At {
			wall = wall.Add(step.Offset)
		}
	}
	return wall
}

// BootID changes with BootCount.
func (c Clock) BootID() string { return fmt.Sprintf("%s/%d", clock.System{}.BootID(), c.BootCount) }
