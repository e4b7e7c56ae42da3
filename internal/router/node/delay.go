package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// stallCheckInterval is the mean time between two samples of a router whose timers are on time. A sample sends nothing.
	stallCheckInterval = 400 * time.Millisecond
	// neighborProbeInterval is the least time between two requests for the neighbors' lateness, which halves in as long, unless a verdict is near.
	neighborProbeInterval = time.Second
	// Routers that are equally busy differ in their worst lateness by up to sharedLatenessFactor.
	sharedLatenessFactor = 2
	// maxQueueDelay is the lateness of a full router that is no stall. Such a router limits its load, and moving all of that would overload the next.
	maxQueueDelay = 6 * roundDuration
)

// watchStalls scores the lateness of a timer. The router sees all of its own stalls, where each neighbor and device sees a few.
func (n *Node) watchStalls(now clock.Instant) {
	timer, dueAt := new(clock.Timer), now.Add(stallCheckInterval)
	var nextProbeAt clock.Instant
	timer.Fire = func(now clock.Instant) {
		var queueDelay time.Duration
		if n.Scheduler.TakeLoad(now).GetIntervalUs() != 0 || n.measureRound(now) > 0 {
			queueDelay = maxQueueDelay
		}
		if n.Timers.Lateness.Grace(now) > 0 {
			n.Links.UpdateSharedLateness(now)
		}
		// No verdict precedes the answers that may explain the lateness.
		isPending := n.stalls.IsNearAvoidance() && n.Links.AwaitsMostAnswers()
		if !isPending && n.stalls.RecordProbe(now, dueAt, max(queueDelay, sharedLatenessFactor*n.SharedLateness.Peak(now))) {
			n.updateDelay(now)
		}
		// Lateness that the neighbors explain puts no verdict at stake, and so causes neither frames nor wake-ups.
		isDoubtful := n.stalls.NeedsProbes() || n.stalls.IsAvoided() || n.IsLate && !n.SharedLateness.Explains(now, score.LateDelay)
		interval := stallCheckInterval
		if isDoubtful {
			interval = score.ProbeInterval
		}
		if isDoubtful && now >= nextProbeAt || n.stalls.IsNearAvoidance() {
			nextProbeAt = now.Add(neighborProbeInterval)
			n.Links.ProbeLinks(now)
		}
		// A CPU quota has a period, with which a fixed interval can stay in step.
		dueAt = now.Add(interval/2 + time.Duration(protocol.HashCircuit(uint64(now))%uint64(interval)))
		n.Timers.Schedule(timer, dueAt)
	}
	n.Timers.Schedule(timer, dueAt)
}

// updateDelay tells the controllers and the devices when the router becomes slow, or recovers.
func (n *Node) updateDelay(now clock.Instant) {
	delayMs := cmp.Or(n.stalls.AvoidedDelayMs(), n.Links.FindSlowUplink().AvoidedDelayMs())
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

// listAvoidances returns Heartbeat.avoidances. A router that is slow itself does not blame what it measures through its slowness.
func (n *Node) listAvoidances(now clock.Instant) []*wirev1.Avoidance {
	describeSelf := func(cause *score.Monitor, reason wirev1.AvoidanceReason) []*wirev1.Avoidance {
		return []*wirev1.Avoidance{cause.Describe(now, wirev1.AvoidedKind_AVOIDED_KIND_ROUTER, uint32(n.Self), reason)}
	}
	if n.stalls.IsAvoided() {
		return describeSelf(&n.stalls, wirev1.AvoidanceReason_AVOIDANCE_REASON_STALLS)
	}
	if uplink := n.Links.FindSlowUplink(); uplink != nil {
		return append(describeSelf(uplink, wirev1.AvoidanceReason_AVOIDANCE_REASON_SLOW_UPLINKS), n.Egress.ListAvoidances(now)...)
	}
	return slices.Concat(n.Pool.ListAvoidances(now), n.Egress.ListAvoidances(now), n.Links.ListAvoidances(now))
}
