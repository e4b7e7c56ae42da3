package supervisor

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

// pause stops the process until resume is called and no other pause remains. c may be nil.
func (c *child) pause() (resume func()) {
	if c == nil {
		return func() {}
	}
	c.addPauses(1)
	return func() { c.addPauses(-1) }
}

func (c *child) addPauses(count int) {
	c.pauseMutex.Lock()
	defer c.pauseMutex.Unlock()
	if c.pauseCount += count; c.pauseCount > 0 {
		c.sendSignal(syscall.SIGSTOP)
	} else {
		c.sendSignal(syscall.SIGCONT)
	}
}

// runStalls carries out a slow episode. Signals stop the node's timers too, as a lack of CPU does.
func (s *slot) runStalls(ctx context.Context, episode *timeline.Episode) {
	run := s.supervisor
	random := run.Plan.NewRandom("stalls of "+run.Plan.Nodes[s.Nodes[0]].Name, episode.FaultIndex)
	end := min(episode.End, run.Plan.Scenario.Duration)
	for start := episode.Fault.At; start < end && run.SleepUntil(ctx, start); {
		stall, cycle := drawStall(&episode.Fault, random)
		resume := s.getChild().pause()
		run.SleepUntil(ctx, min(start+stall, end))
		resume()
		start += cycle
	}
}

// drawStall returns the length of a stall, and the time from its start to that of the next.
func drawStall(fault *scenario.Fault, random *rand.Rand) (stall, cycle time.Duration) {
	stall = fault.MinStall + time.Duration(random.Int64N(int64(fault.MaxStall-fault.MinStall)+1))
	return stall, time.Duration(float64(stall) / (1 - fault.RunningShare))
}
