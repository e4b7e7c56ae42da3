package transport

import (
	"math/bits"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// The time between two drains is minDrainPeriod, doubled until it has drainPeriodRoundTrips.
	minDrainPeriod        = time.Second
	drainPeriodRoundTrips = 8
	// A hop with a steady limit and no foreign queue drains only once in routineDrainPeriods.
	routineDrainPeriods = 8
	// One with a known foreign queue drains once in foreignDrainPeriods, to learn of its end.
	foreignDrainPeriods = 2
	minDrainDuration    = 30 * time.Millisecond
)

// limitDrain empties the hop's own queue to measure the foreign one. The zero value is no drain.
type limitDrain struct {
	// size replaces the limit from startedAt to endsAt. The drain lasts until a probe from after endsAt is answered.
	size              int
	startedAt, endsAt clock.Instant
	// roundTrip is the mean one at startedAt, and lastingDelay the sum of inFlightLimit.lasting then.
	roundTrip, lastingDelay time.Duration
	// sum adds up the delays of the sampleCount probes that were sent in that time.
	sum         queueDelays
	sampleCount int
}

func (l *inFlightLimit) startDrain(sample *delaySample) {
	roundTrip := l.latency.Smoothed()
	emptySize := scaleSize(sample.inFlight, l.computeEmptyRoundTrip(), sample.roundTrip())
	l.drain = limitDrain{
		size:         max(emptySize*3/4, l.size/8, minLimit),
		startedAt:    sample.answeredAt,
		endsAt:       sample.answeredAt.Add(max(roundTrip, minDrainDuration)),
		roundTrip:    roundTrip,
		lastingDelay: l.lasting.sum(),
	}
}

func (l *inFlightLimit) advanceDrain(sample *delaySample, delays queueDelays) {
	drain := &l.drain
	hasEnded := sample.sentAt >= drain.endsAt
	if sample.sentAt > drain.startedAt && (!hasEnded || drain.sampleCount == 0) {
		drain.sum.forward += delays.forward
		drain.sum.reverse += delays.reverse
		drain.sampleCount++
	}
	if !hasEnded {
		return
	}
	// The mean counts, not the least: a radio or a busy processor delays most packets, but not all.
	l.foreign.forward = blendDelays(l.foreign.forward, drain.sum.forward/time.Duration(drain.sampleCount))
	l.foreign.reverse = blendDelays(l.foreign.reverse, drain.sum.reverse/time.Duration(drain.sampleCount))
	// The rest of the queue was this hop's own. The next drain could come before a reduction has seen it stand.
	if allowed := l.computeAllowedRoundTrip(); drain.roundTrip > allowed && sample.answeredAt >= l.lossyUntil {
		l.size = max(scaleSize(l.size, allowed, drain.roundTrip), l.size/4, minLimit)
		l.clearRounds = 0
	}
	// A lasting delay that falls with the limit has been this hop's own, and so may the rest of it be.
	hasFallen := l.lasting.sum() > 0 && l.lasting.sum() < drain.lastingDelay*7/8
	if *drain = (limitDrain{}); hasFallen {
		l.startDrain(sample)
	}
}

// blendDelays moves an estimate toward a measurement, and faster down than up.
func blendDelays(estimate, measured time.Duration) time.Duration {
	return min((estimate+measured)/2, (estimate+7*measured)/8)
}

// checkDrainSchedule reports whether a drain starts. Drains start at multiples of their
// period on the wall clock, so the hops that share a line drain together.
func (l *inFlightLimit) checkDrainSchedule(sample *delaySample) (shouldDrain bool) {
	roundTrip := l.latency.Smoothed()
	period := minDrainPeriod << bits.Len64(uint64((drainPeriodRoundTrips*roundTrip-1)/minDrainPeriod))
	periodStart := sample.wall.Truncate(minDrainPeriod)
	// A hop that has just become busy has missed the start of the period.
	isDue := periodStart != l.periodStart && sample.wall%period < min(roundTrip+minDrainDuration, minDrainPeriod)
	l.periodStart = periodStart
	l.peakSize = max(l.peakSize, l.size)
	if !isDue {
		return false
	}
	switch {
	case l.size < l.peakSize*2/3 || roundTrip > l.computeAllowedRoundTrip() && sample.answeredAt >= l.lossyUntil:
		// The queue may be a new foreign one.
	case l.foreign.sum()+l.lasting.sum() > l.computeTargetDelay():
		period *= foreignDrainPeriods
	default:
		period *= routineDrainPeriods
	}
	l.peakSize = 0
	return l.isSaturated() && periodStart%period == 0
}
