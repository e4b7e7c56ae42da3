package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	initialLimit = 64 << 10
	minLimit     = minProbeInterval
	maxLimit     = 32 << 20

	// minTargetDelay is the least standing queue that a saturated hop keeps beneath the scheduler.
	minTargetDelay = 9 * time.Millisecond
	// additiveSize is added to each limit, so that the hops of one line converge on equal rates.
	additiveSize = 256

	// A round lasts one round trip, and at least these.
	minRoundDuration = 5 * time.Millisecond
	minRoundSamples  = 4
	maxRoundDuration = 500 * time.Millisecond
	// Each round without a queue doubles the limit's growth. After doublingRounds of them, the limit itself doubles.
	doublingRounds = 6
	// saturationRounds is how many rounds a hop counts as saturated after it delayed a frame.
	saturationRounds = 4

	// The time between two drains is minDrainPeriod, doubled until it has drainPeriodRoundTrips.
	minDrainPeriod        = time.Second
	drainPeriodRoundTrips = 12
	minDrainDuration      = 30 * time.Millisecond
)

// inFlightLimit sizes a hop's bytes in flight, so that the line is full and the
// rest of the queue stays in the scheduler. By Little's law, a probe that followed
// n bytes and waited q of its round trip r would have waited t behind n(r-q+t)/r bytes.
// journal/transport-window.md has the alternatives and their measurements.
type inFlightLimit struct {
	delayMeter
	size int
	// foreign is the queue that the last drain did not remove. Other traffic
	// causes it, so a lower limit would only cede the line to that traffic.
	foreign queueDelays

	round limitRound
	// clearRounds counts the consecutive rounds without a queue of this hop's own, up to doublingRounds.
	clearRounds int
	// saturatedRounds counts down from saturationRounds.
	saturatedRounds int
	drain           limitDrain
}

type limitRound struct {
	startedAt   clock.Instant
	sampleCount int
	// isClear says that a sample found no queue of this hop's own.
	isClear bool
	// maxSize is the greatest limit that a sample asked for.
	maxSize int
}

// limitDrain empties the hop's own queue to measure the foreign one. Drains start
// at multiples of their period on the wall clock, so the hops that share a line drain together.
type limitDrain struct {
	// period is the wall clock at the last sample, in units of minDrainPeriod.
	period int64
	// isActive holds until a probe from after endsAt is answered.
	isActive bool
	// size replaces the limit until endsAt.
	size   int
	endsAt clock.Instant
	// least holds the least delays since the drain started.
	least queueDelays
}

// newInFlightLimit takes the round trip of the handshake, or 0.
func newInFlightLimit(roundTrip time.Duration) inFlightLimit {
	return inFlightLimit{delayMeter: delayMeter{baseRoundTrip: roundTrip}, size: initialLimit, clearRounds: doublingRounds}
}

func (l *inFlightLimit) get(now clock.Instant) int {
	if l.drain.isActive && now < l.drain.endsAt {
		return l.drain.size
	}
	return l.size
}

// recordBlocked records that the hop delayed a frame.
func (l *inFlightLimit) recordBlocked() { l.saturatedRounds = saturationRounds }

func (l *inFlightLimit) isSaturated() bool { return l.saturatedRounds > 0 }

func (l *inFlightLimit) computeTargetDelay() time.Duration {
	return max(minTargetDelay, l.baseRoundTrip/8)
}

// computeExpectedRoundTrip returns the mean round trip, without a queue that the limit no longer allows.
func (l *inFlightLimit) computeExpectedRoundTrip() time.Duration {
	allowedDelay := 2 * (l.computeTargetDelay() + l.foreign.forward + l.foreign.reverse)
	return min(l.latency.Smoothed(), l.baseRoundTrip+allowedDelay)
}

// observe adjusts the limit. readKernel returns false where the kernel's state is not available.
func (l *inFlightLimit) observe(sample *delaySample, readKernel func() (kernelState, bool)) {
	delays := l.measure(sample)
	target := l.computeTargetDelay()
	if delays.forward+delays.reverse > target/4 {
		if kernel, isAvailable := readKernel(); isAvailable {
			delays = l.excludeRecovery(delays, sample, kernel, l.size)
		}
	}
	l.foreign.lowerTo(delays)

	// Against foreign traffic, the hop may add as much queue again.
	allowedDelay := max(target, l.foreign.forward)
	ownDelay := delays.forward - l.foreign.forward
	// Two saturated directions share one round trip, so each yields to part of the other's queue.
	peerDelay := max(0, delays.reverse-2*l.foreign.reverse)
	isClear := ownDelay < allowedDelay/4 && peerDelay < target

	bytesPerNanosecond := float64(sample.inFlight) / float64(sample.roundTrip())
	size := int(bytesPerNanosecond * float64(sample.roundTrip()+allowedDelay-ownDelay-peerDelay*2/3))
	size = min(size, 2*sample.inFlight) + additiveSize
	if isClear {
		size = max(size, sample.inFlight+sample.inFlight>>(doublingRounds-l.clearRounds))
	}
	l.size = min(max(l.size, size), maxLimit)

	if l.advanceDrain(sample, delays, int(bytesPerNanosecond*float64(l.baseRoundTrip))) {
		l.round = limitRound{startedAt: sample.answeredAt}
	} else {
		l.advanceRound(sample, isClear, size)
	}
}

// advanceDrain reports whether sample belongs to a drain. emptySize is the limit at which no queue would remain.
func (l *inFlightLimit) advanceDrain(sample *delaySample, delays queueDelays, emptySize int) bool {
	drain := &l.drain
	if drain.isActive {
		drain.least.lowerTo(delays)
		if sample.sentAt >= drain.endsAt {
			drain.isActive = false
			l.foreign = drain.least
		}
		return true
	}
	roundTrip := l.latency.Smoothed()
	stride := int64(1)
	for time.Duration(stride)*minDrainPeriod < drainPeriodRoundTrips*roundTrip {
		stride *= 2
	}
	period := sample.wall.UnixNano() / int64(minDrainPeriod)
	// A hop that has just become busy has missed the start of the period.
	isDue := period == drain.period+1 && period%stride == 0
	drain.period = period
	if !isDue || !l.isSaturated() {
		return false
	}
	drain.isActive = true
	drain.size = max(emptySize*3/4, l.size/4)
	drain.endsAt = sample.answeredAt.Add(max(roundTrip, minDrainDuration))
	drain.least = delays
	return true
}

// advanceRound lowers the limit if every sample of a round asks for that.
func (l *inFlightLimit) advanceRound(sample *delaySample, isClear bool, size int) {
	round := &l.round
	round.isClear = round.isClear || isClear
	round.maxSize = max(round.maxSize, size)
	round.sampleCount++
	duration := sample.answeredAt.Sub(round.startedAt)
	isComplete := sample.sentAt >= round.startedAt && round.sampleCount >= minRoundSamples && duration >= minRoundDuration
	// Behind a queue of seconds, one round trip is too long to wait.
	isOverdue := round.sampleCount > 1 && sample.roundTrip() > maxRoundDuration+2*l.baseRoundTrip && duration > maxRoundDuration
	if !isComplete && !isOverdue {
		return
	}
	if round.isClear {
		l.clearRounds = min(l.clearRounds+1, doublingRounds)
		if !l.isSaturated() {
			l.size = max(l.size, min(l.size+l.size/4, initialLimit))
		}
	} else {
		l.clearRounds = 0
		l.size = max(min(l.size, round.maxSize), l.size/4, minLimit)
	}
	l.saturatedRounds = max(0, l.saturatedRounds-1)
	*round = limitRound{startedAt: sample.answeredAt}
}
