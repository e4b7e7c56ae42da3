package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/liveness"
)

const (
	initialLimit = 64 << 10
	minLimit     = minProbeInterval
	maxLimit     = 32 << 20

	// minTargetDelay is the least standing queue that a saturated hop keeps beneath the scheduler.
	minTargetDelay = 4 * time.Millisecond
	// additiveSize is added to each limit, so that the hops of one line converge on equal rates.
	additiveSize = 256

	// A round lasts one round trip, and at least these.
	minRoundDuration = 5 * time.Millisecond
	minRoundSamples  = 4
	// The limit grows by half after this many rounds without a queue, and doubles after twice as many.
	growthRounds = 2
	// saturationRounds is how many rounds a hop counts as saturated after its limit delayed a frame.
	saturationRounds = 4

	// The time between two drains is minDrainPeriod, doubled until it has drainPeriodRoundTrips.
	minDrainPeriod        = time.Second
	drainPeriodRoundTrips = 12
	minDrainDuration      = 30 * time.Millisecond

	// lossRoundTrips is how long after a retransmission the kernel's view of the queue is used.
	lossRoundTrips = 4
)

// delaySample is an answered probe.
type delaySample struct {
	probe
	answeredAt clock.Instant
	// wall is answeredAt on the wall clock.
	wall time.Time
	// arrivalUs is the probe's arrival on the peer's clock, in microseconds modulo 2^32.
	arrivalUs uint32
}

// kernelState is the kernel's view of a TCP connection's sending side.
type kernelState struct {
	retransmissionCount uint32
	unsentSize          int
	// queueDelay is the smoothed round trip minus the least one.
	queueDelay time.Duration
}

// inFlightLimit sizes a hop's bytes in flight, so that the line is full and the
// rest of the queue stays in the scheduler. By Little's law, a probe that followed
// n bytes and waited q of its round trip r would have waited t behind n(r-q+t)/r bytes.
// journal/transport-window.md has the alternatives and their measurements.
type inFlightLimit struct {
	size    int
	latency liveness.Estimator

	// baseRoundTrip is the least round trip, or 0 if none is known.
	baseRoundTrip time.Duration
	// baseTransitUs is a probe's arrival on the peer's clock minus its departure, with no queue.
	baseTransitUs uint32
	// foreignDelay is the queue that the last drain did not remove. Other traffic
	// causes it, so a lower limit would only cede the line to that traffic.
	foreignDelay time.Duration
	// reverseDelay is the least wait of an answer since the start of the last round. With
	// each answer's own wait, two saturated directions would raise each other's limits without end.
	reverseDelay time.Duration

	round limitRound
	// clearRounds counts the consecutive rounds without a queue of this hop's own.
	clearRounds int
	// saturatedRounds counts down from saturationRounds.
	saturatedRounds int

	drain limitDrain

	// retransmissionCount is the kernel's last one, which last changed at retransmittedAt.
	retransmissionCount uint32
	retransmittedAt     clock.Instant
}

type limitRound struct {
	startedAt   clock.Instant
	sampleCount int
	// minDelay and maxSize are the least queueing delay and the greatest limit among the samples.
	minDelay time.Duration
	maxSize  int
	// minReverseDelay is the least wait of an answer.
	minReverseDelay time.Duration
}

// limitDrain empties the hop's own queue to measure foreignDelay. Drains start
// at multiples of their period on the wall clock, so the hops that share a line drain together.
type limitDrain struct {
	// period is the number of the wall clock's period in which the last drain started.
	period int64
	// isActive holds until a probe from after endsAt is answered.
	isActive bool
	// size replaces the limit until endsAt.
	size   int
	endsAt clock.Instant
	// minDelay is the least queueing delay since the drain started.
	minDelay time.Duration
}

// newInFlightLimit takes the round trip of the handshake, or 0.
func newInFlightLimit(roundTrip time.Duration) inFlightLimit {
	return inFlightLimit{size: initialLimit, baseRoundTrip: roundTrip, clearRounds: 2 * growthRounds}
}

func (l *inFlightLimit) get(now clock.Instant) int {
	if l.drain.isActive && now < l.drain.endsAt {
		return l.drain.size
	}
	return l.size
}

// recordBlocked records that the limit delayed a frame.
func (l *inFlightLimit) recordBlocked() { l.saturatedRounds = saturationRounds }

func (l *inFlightLimit) isSaturated() bool { return l.saturatedRounds > 0 }

func (l *inFlightLimit) computeTargetDelay() time.Duration {
	return max(minTargetDelay, l.baseRoundTrip/8)
}

// isClear reports whether delay shows no queue of this hop's own.
func (l *inFlightLimit) isClear(delay time.Duration) bool {
	return delay < l.foreignDelay+max(l.computeTargetDelay(), l.foreignDelay)/4
}

// observe adjusts the limit. readKernel returns false where the kernel's state is not available.
func (l *inFlightLimit) observe(sample delaySample, readKernel func() (kernelState, bool)) {
	roundTrip := max(sample.answeredAt.Sub(sample.sentAt), time.Microsecond)
	delay := l.measureForwardDelay(sample, roundTrip)
	l.latency.Observe(roundTrip)
	reverseDelay := roundTrip - l.baseRoundTrip - delay
	if l.round.sampleCount == 0 || reverseDelay < l.round.minReverseDelay {
		l.round.minReverseDelay = reverseDelay
	}
	l.reverseDelay = min(l.reverseDelay, reverseDelay)
	if !l.isClear(delay) {
		if kernel, isAvailable := readKernel(); isAvailable {
			delay = l.excludeRecovery(delay, sample, kernel)
		}
	}
	l.foreignDelay = min(l.foreignDelay, delay)

	// rate is in bytes per nanosecond.
	rate := float64(sample.inFlight) / float64(roundTrip)
	allowedDelay := l.foreignDelay + max(l.computeTargetDelay(), l.foreignDelay)
	size := min(int(rate*float64(roundTrip-delay-reverseDelay+l.reverseDelay+allowedDelay)), 2*sample.inFlight) + additiveSize
	if l.isClear(delay) && l.clearRounds >= growthRounds {
		size = max(size, sample.inFlight+sample.inFlight*min(l.clearRounds/growthRounds, 2)/2)
	}
	l.size = min(max(l.size, size), maxLimit)

	if l.advanceDrain(sample, delay, int(rate*float64(l.baseRoundTrip))) {
		l.round = limitRound{startedAt: sample.answeredAt}
		return
	}
	l.advanceRound(sample, delay, size)
}

// measureForwardDelay returns the time that the probe spent in queues. The
// answer's wait does not count, because this hop's limit cannot shorten it.
func (l *inFlightLimit) measureForwardDelay(sample delaySample, roundTrip time.Duration) time.Duration {
	if l.baseRoundTrip == 0 || roundTrip < l.baseRoundTrip {
		l.baseRoundTrip = roundTrip
	}
	// The delay lies between 0 and that of both directions, which corrects the clocks' offset and drift.
	delay := roundTrip - l.baseRoundTrip
	transitUs := sample.arrivalUs - toMicroseconds(sample.sentAt)
	if l.latency.HasSample() {
		delay = min(delay, max(0, time.Duration(int32(transitUs-l.baseTransitUs))*time.Microsecond))
	}
	l.baseTransitUs = transitUs - uint32(delay.Microseconds())
	return delay
}

func toMicroseconds(instant clock.Instant) uint32 {
	return uint32(time.Duration(instant).Microseconds())
}

// excludeRecovery returns delay without the wait for TCP's retransmissions, which is no queue.
func (l *inFlightLimit) excludeRecovery(delay time.Duration, sample delaySample, kernel kernelState) time.Duration {
	if kernel.retransmissionCount != l.retransmissionCount {
		l.retransmissionCount = kernel.retransmissionCount
		l.retransmittedAt = sample.answeredAt
	}
	roundTrip := l.latency.Smoothed()
	if l.retransmissionCount == 0 || sample.answeredAt.Sub(l.retransmittedAt) > lossRoundTrips*roundTrip {
		return delay
	}
	unsentDelay := time.Duration(float64(roundTrip) * float64(kernel.unsentSize) / float64(l.size))
	return min(delay, kernel.queueDelay+unsentDelay)
}

// advanceDrain reports whether sample belongs to a drain. emptySize is the limit at which no queue would remain.
func (l *inFlightLimit) advanceDrain(sample delaySample, delay time.Duration, emptySize int) bool {
	drain := &l.drain
	if drain.isActive {
		drain.minDelay = min(drain.minDelay, delay)
		if sample.sentAt >= drain.endsAt {
			drain.isActive = false
			l.foreignDelay = drain.minDelay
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
	isDue := period != drain.period && period%stride == 0 && period-drain.period == 1
	drain.period = period
	if !isDue || !l.isSaturated() {
		return false
	}
	drain.isActive = true
	drain.size = max(emptySize*3/4, l.size/4)
	drain.endsAt = sample.answeredAt.Add(max(roundTrip, minDrainDuration))
	drain.minDelay = delay
	return true
}

// advanceRound lowers the limit if every sample of a round asks for that.
func (l *inFlightLimit) advanceRound(sample delaySample, delay time.Duration, size int) {
	round := &l.round
	if round.sampleCount == 0 || delay < round.minDelay {
		round.minDelay = delay
	}
	round.maxSize = max(round.maxSize, size)
	round.sampleCount++
	isComplete := sample.sentAt >= round.startedAt &&
		round.sampleCount >= minRoundSamples &&
		sample.answeredAt.Sub(round.startedAt) >= minRoundDuration
	if !isComplete {
		return
	}
	if l.isClear(round.minDelay) {
		l.clearRounds++
		if !l.isSaturated() {
			l.size = max(l.size, min(l.size+l.size/4, initialLimit))
		}
	} else {
		l.clearRounds = 0
		l.size = max(min(l.size, round.maxSize), l.size/4, minLimit)
	}
	l.reverseDelay = round.minReverseDelay
	l.saturatedRounds = max(0, l.saturatedRounds-1)
	*round = limitRound{startedAt: sample.answeredAt}
}
