package node

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// stallCheckInterval is the time between two samples of a router whose timers are on time. A sample sends nothing.
	stallCheckInterval = 400 * time.Millisecond
	// maxQueueDelay is the lateness of a full router that is no stall. Such a router limits its load, and moving all of that would overload the next.
	maxQueueDelay = 6 * roundDuration
)

// watchStalls scores the lateness of a timer. The router sees all of its own stalls, where each neighbor and device sees a few.
func (n *Node) watchStalls(now clock.Instant) {
	timer, dueAt := new(clock.Timer), now.Add(stallCheckInterval)
	timer.Fire = func(now clock.Instant) {
		var queueDelay time.Duration
		if n.Scheduler.TakeLoad(now).GetIntervalUs() != 0 || n.measureRound(now) > 0 {
			queueDelay = maxQueueDelay
		}
		if n.stalls.RecordProbe(now, dueAt, queueDelay) {
			n.updateDelay(now)
		}
		dueAt = min(n.stalls.DrawProbeTime(now, n.Random), now.Add(stallCheckInterval))
		n.Timers.Schedule(timer, dueAt)
	}
	n.Timers.Schedule(timer, dueAt)
}

// updateDelay tells the controllers and the devices when the router becomes slow, or recovers.
func (n *Node) updateDelay(now clock.Instant) {
	delayMs := cmp.Or(n.stalls.AvoidedDelayMs(), n.Links.FindUplinkDelayMs())
	if (delayMs != 0) == (n.DelayMs != 0) {
		return
	}
	if n.DelayMs = delayMs; delayMs != 0 {
		n.Logger.Warn("the router is slow, so devices and routes prefer others", "delay_ms", delayMs, "stalling", n.stalls.IsAvoided())
	} else {
		n.Logger.Info("the router is no longer slow")
	}
	n.Pool.BroadcastHeartbeat(now)
	n.Devices.Announce()
}
