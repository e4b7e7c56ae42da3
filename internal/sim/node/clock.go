package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

// machineClock is a faultnet.Clock that learns of steps and reboots while in use.
type machineClock struct {
	current atomic.Pointer[faultnet.Clock]
}

func newMachineClock(bootCount int) *machineClock {
	c := &machineClock{}
	c.current.Store(&faultnet.Clock{BootCount: bootCount})
	return c
}

func (c *machineClock) Now() clock.Instant { return c.current.Load().Now() }
func (c *machineClock) Wall() time.Time    { return c.current.Load().Wall() }
func (c *machineClock) BootID() string     { return c.current.Load().BootID() }

func (c *machineClock) update(change func(*faultnet.Clock)) {
	for {
		previous := c.current.Load()
		next := *previous
		if change(&next); c.current.CompareAndSwap(previous, &next) {
			return
		}
	}
}

// addStep schedules a step_clock episode, and its end as the opposite step.
func (c *machineClock) addStep(run *process.RunClock, episode *timeline.Episode) {
	c.update(func(next *faultnet.Clock) {
		next.Start = run.ToTime(0)
		next.Steps = append(slices.Clip(next.Steps), faultnet.ClockStep{At: episode.Fault.At, Offset: episode.Fault.Offset})
		if episode.End < history.Forever {
			next.Steps = append(next.Steps, faultnet.ClockStep{At: episode.End, Offset: -episode.Fault.Offset})
		}
	})
}
