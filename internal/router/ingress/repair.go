package ingress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// While many answers are late, each segmentsPerExemption delivered segments let one repair pass at once, and so does time, at exemptionRate a second.
	segmentsPerExemption = 64
	exemptionRate        = 0.25
	// A router's death hits a large share of the streams at once. exemptionBurst, and maxSavedExemptions of past traffic, pay for those.
	exemptionBurst     = 16
	maxSavedExemptions = 1024
)

// repairBudget bounds the repairs that an ingress forwards within its tolerance.
type repairBudget struct {
	credit       liveness.Credit
	segmentCount uint
}

func (b *repairBudget) recordSegment() {
	if b.segmentCount++; b.segmentCount%(segmentsPerExemption/liveness.SegmentsPerProbe) == 0 {
		b.credit.RecordSegment(maxSavedExemptions)
	}
}

// takeExemption keeps one for the second frame of a probe, because an answer on one route alone would move the stream.
func (b *repairBudget) takeExemption(now clock.Instant, isFirst bool) bool {
	if debt := b.credit.ComputeDebt(now, exemptionRate); debt >= exemptionBurst || isFirst && debt+1 >= exemptionBurst {
		return false
	}
	b.credit.RecordProbe(now, exemptionRate)
	return true
}

// repairState follows the copies and pings that a device has sent since the circuit last delivered a segment.
type repairState struct {
	// firstAt is when the first arrived, or 0.
	firstAt clock.Instant
	// isForwarded says that one has left this router, so that the next segment may answer it.
	isForwarded bool
	// isObsolete says that the device may have had its answer since, so that the next segment is no late one.
	isObsolete bool
}

// admitRepair reports whether a device's copy or ping may leave. Each device probes seldom, and knows only its own late answers.
// This router sees those of all, so while many are late it drops what they send within its tolerance and beyond its budget. They repeat it with backoff.
func (c *circuit) admitRepair(now clock.Instant) bool {
	t := c.client.ingress
	if c.repair.firstAt == 0 {
		c.repair = repairState{firstAt: now, isObsolete: c.isRouted && now.Sub(c.confirmedAt) < 2*answerMargin}
	}
	index := c.listener.routes.findPath(c.path)
	isRouteUsable := index >= 0 && c.listener.routes.routes[index].isUsable(now)
	isTolerated := isRouteUsable && now.Sub(c.repair.firstAt) < t.tolerance.Grace(now)
	if t.mayBeQueued(now, c) || isTolerated && (!c.isRouted || !t.repairs.takeExemption(now, !c.repair.isForwarded)) {
		return false
	}
	c.repair.isForwarded = true
	return true
}

// judgeAnswer tells the tolerance whether a segment that has arrived on the reverse of path is in time or late.
func (c *circuit) judgeAnswer(now clock.Instant, flags protocol.Flags, path protocol.Path) {
	l, repair := c.listener, c.repair
	c.repair = repairState{}
	excess := now.Sub(repair.firstAt)
	switch {
	case flags&protocol.FlagBackground != 0:
		return
	case !c.isRouted && !repair.isForwarded:
		excess = now.Sub(c.openedAt) - l.computeUsualTimeout(now, l.routes.findLongestRoundTrip())
	case repair.firstAt == 0:
		excess = 0
	case !c.isRouted || path != c.path:
		// The repair has made up for a loss.
		return
	case repair.isObsolete || excess > clock.MaxGrace:
		return
	case repair.isForwarded:
		excess = max(excess-l.routes.findLongestRoundTrip()-l.findHostRoundTrip(), 1)
	}
	if excess > 0 {
		l.tolerance.RecordLateAnswer(now, &l.monitor.nextCountAt, excess)
	} else {
		l.tolerance.RecordAnswer()
	}
}
