package transport

import (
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

// limitDrain empties the hop's own queue to measure the foreign one. Drains start
// at multiples of their period on the wall clock, so the hops that share a line drain together.
type limitDrain struct {
	// period is the wall clock at the last sample, in units of minDrainPeriod.
	period int64
	// peakSize is the greatest limit since a drain was last due.
	peakSize int

	// isActive holds until a probe from after endsAt is answered.
	isActive bool
	// size replaces the limit from startedAt to endsAt.
	size              int
	startedAt, endsAt clock.Instant
	// roundTrip is the mean one at startedAt.
	roundTrip time.Duration
	// sum adds up the delays of the sampleCount probes that were sent in that time.
	sum         queueDelays
	sampleCount int
}

// advanceDrain reports whether sample belongs to a drain.
func (l *inFlightLimit) advanceDrain(sample *delaySample, delays queueDelays) bool {
	drain := &l.drain
	if !drain.isActive {
		if l.shouldDrain(sample) {
			l.startDrain(sample)
		}
		return drain.isActive
	}
	hasEnded := sample.sentAt >= drain.endsAt
	if sample.sentAt > drain.startedAt && (!hasEnded || drain.sampleCount == 0) {
		drain.sum.forward += delays.forward
		drain.sum.reverse += delays.reverse
		drain.sampleCount++
	}
	if hasEnded {
		// The mean counts, not the least: a radio or a busy processor delays most packets, but not all.
		drain.isActive = false
		l.foreign.forward = blendDelays(l.foreign.forward, drain.sum.forward/time.Duration(drain.sampleCount))
		l.foreign.reverse = blendDelays(l.foreign.reverse, drain.sum.reverse/time.Duration(drain.sampleCount))
		// The rest of the queue was this hop's own. The next drain could come before a reduction has seen it stand.
		if allowed := l.computeAllowedRoundTrip(); drain.roundTrip > allowed && !l.isLossy(sample.answeredAt) {
			l.size = max(int(float64(l.size)*float64(allowed)/float64(drain.roundTrip)), l.size/4, minLimit)
			l.clearRounds = 0
		}
	}
	return true
}

// blendDelays moves an estimate toward a measurement, and faster down than up.
func blendDelays(estimate, measured time.Duration) time.Duration {
	return min((estimate+measured)/2, (estimate+7*measured)/8)
}

func (l *inFlightLimit) shouldDrain(sample *delaySample) bool {
	wall := sample.wall
	drain := &l.drain
	roundTrip := l.latency.Smoothed()
	stride := int64(1)
	for time.Duration(stride)*minDrainPeriod < drainPeriodRoundTrips*roundTrip {
		stride *= 2
	}
	period := wall.UnixNano() / int64(minDrainPeriod)
	// A hop that has just become busy has missed the start of the period.
	isOnTime := time.Duration(wall.UnixNano())%minDrainPeriod < roundTrip+minDrainDuration
	isDue := period != drain.period && period%stride == 0 && isOnTime
	drain.period = period
	drain.peakSize = max(drain.peakSize, l.size)
	if !isDue {
		return false
	}
	hasFallen := l.size < drain.peakSize*2/3
	drain.peakSize = 0
	switch {
	case hasFallen || roundTrip > l.computeAllowedRoundTrip() && !l.isLossy(sample.answeredAt):
		// The queue may be a new foreign one.
	case l.foreign.forward+l.foreign.reverse > l.computeTargetDelay():
		stride *= foreignDrainPeriods
	default:
		stride *= routineDrainPeriods
	}
	return l.isSaturated() && period%stride == 0
}

func (l *inFlightLimit) startDrain(sample *delaySample) {
	emptySize := int(float64(sample.inFlight) * float64(l.baseRoundTrip) / float64(sample.roundTrip()))
	l.drain = limitDrain{
		period:    l.drain.period,
		isActive:  true,
		roundTrip: l.latency.Smoothed(),
		size:      max(emptySize*3/4, l.size/8, minLimit),
		startedAt: sample.answeredAt,
		endsAt:    sample.answeredAt.Add(max(l.latency.Smoothed(), minDrainDuration)),
	}
}
