package transport

import (
	"cmp"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const (
	initialLimit = 64 << 10
	// initialBulkLimit is a second of a 64 kbit/s line. More would overflow its modem, and TCP would stall for seconds.
	initialBulkLimit = 5 * minProbeInterval
	minLimit         = minProbeInterval
	maxLimit         = 32 << 20

	// A hop of several identities has at most its base round trip at 5 Gbit/s in flight, plus sharedQueueSize.
	sharedBytesPerMicrosecond = 625
	sharedQueueSize           = 16 << 10
	sharedDuration            = time.Minute
	// lateBytesPerMicrosecond is the rate that such a hop keeps, however long its ends wait for their CPU.
	lateBytesPerMicrosecond = 2

	// minTargetDelay is the least standing queue that a saturated hop keeps beneath the scheduler.
	minTargetDelay = 9 * time.Millisecond
	// additiveSize is added to each limit, so that the hops of one line converge on equal rates.
	additiveSize = 256

	// A queue lowers the limit only once it has stood for these, and for a round trip.
	// A shorter one is a stall of a radio or a processor, which needs a higher limit.
	minReductionDuration = 250 * time.Millisecond
	minReductionSamples  = 4

	// A round lasts one round trip, and at least minRoundDuration.
	minRoundDuration = 5 * time.Millisecond
	// Each round without a queue doubles the limit's growth. After doublingRounds of them, the limit itself doubles.
	doublingRounds = 6
	// saturationRounds is how many rounds a hop counts as saturated after it delayed a frame.
	saturationRounds = 4
)

// inFlightLimit sizes a hop's bytes in flight, so that the line is full and the
// rest of the queue stays in the scheduler. By Little's law, a probe that followed
// n bytes and waited q of its round trip r would have waited t behind n(r-q+t)/r bytes.
// journal/transport-window.md has the alternatives and their measurements.
type inFlightLimit struct {
	delayMeter
	size int
	// provenSize is the most that was in flight without a longer queue than allowed.
	provenSize int
	// foreign is the queue that the last drains did not remove. Other traffic
	// causes it, so a lower limit would only cede the line to that traffic.
	foreign queueDelays
	lasting lastingDelay

	// lastIdentity sent the last frame. sharedUntil is sharedDuration after two identities have sent in turn.
	lastIdentity ids.Identity
	sharedUntil  clock.Instant

	reduction limitReduction
	// isRoundClear says that a sample since roundStart found no queue of this hop's own.
	roundStart   clock.Instant
	isRoundClear bool
	// clearRounds counts the consecutive rounds without a queue of this hop's own, up to doublingRounds.
	clearRounds int
	// undelayedClearRounds is clearRounds at the last sample without a delay that may turn out to be a lasting one.
	undelayedClearRounds int
	// saturatedRounds counts down from saturationRounds.
	saturatedRounds int

	drain limitDrain
	// periodStart is the wall clock at the last sample, in whole minDrainPeriods. peakSize is the greatest limit since a drain was last due.
	periodStart time.Duration
	peakSize    int
}

// limitReduction holds consecutive samples that found a longer queue than allowed.
type limitReduction struct {
	startedAt   clock.Instant
	sampleCount int
	// isSevere says that each queue was longer than any stall. On a thin line, more samples would take seconds.
	isSevere bool
	// maxSize is the greatest limit that a sample asked for.
	maxSize int
}

// newInFlightLimit takes the round trip of the handshake, or 0.
func newInFlightLimit(roundTrip time.Duration) inFlightLimit {
	return inFlightLimit{delayMeter: delayMeter{baseRoundTrip: roundTrip}, size: initialLimit, clearRounds: doublingRounds, undelayedClearRounds: doublingRounds}
}

// get returns the limit. isBulk selects the one for the data class, except its sparse frames.
func (l *inFlightLimit) get(isBulk bool, now clock.Instant) int {
	size := l.size
	if now < l.drain.endsAt {
		size = l.drain.size
	}
	if isBulk {
		return min(size, max(initialBulkLimit, 3*l.provenSize))
	}
	return size
}

// recordIdentity ignores identity 0, which is a node's own traffic.
func (l *inFlightLimit) recordIdentity(now clock.Instant, identity ids.Identity) {
	if identity != 0 && l.lastIdentity != 0 && identity != l.lastIdentity {
		l.sharedUntil = now.Add(sharedDuration)
	}
	l.lastIdentity = cmp.Or(identity, l.lastIdentity)
}

func (l *inFlightLimit) isSaturated() bool { return l.saturatedRounds > 0 }

// computeEmptyRoundTrip returns the round trip with no queue.
func (l *inFlightLimit) computeEmptyRoundTrip() time.Duration {
	return l.baseRoundTrip + l.lasting.sum()
}

func (l *inFlightLimit) computeTargetDelay() time.Duration {
	return max(minTargetDelay, l.computeEmptyRoundTrip()/8)
}

// computeAllowedRoundTrip returns the round trip with both directions' queues at their targets.
func (l *inFlightLimit) computeAllowedRoundTrip() time.Duration {
	return l.computeEmptyRoundTrip() + 2*(l.computeTargetDelay()+l.foreign.forward+l.foreign.reverse)
}

// computeCeiling bounds the limit. On a fast hop the queue is the peer's backlog of work, and the target
// delay is many round trips. Other identities would wait behind it at every hop, so a shared hop keeps next to none.
func (l *inFlightLimit) computeCeiling(sample *delaySample) int {
	if sample.answeredAt >= l.sharedUntil {
		return maxLimit
	}
	lateSize := (sample.lateness.sum() + l.lasting.sum()).Microseconds() * lateBytesPerMicrosecond
	return int(min(sharedQueueSize+lateSize+l.baseRoundTrip.Microseconds()*sharedBytesPerMicrosecond, maxLimit))
}

// observe adjusts the limit. readKernel returns false where the kernel's state is not available.
func (l *inFlightLimit) observe(sample *delaySample, readKernel func() (kernelState, bool)) {
	delays := l.measure(sample)
	if delays.sum() > l.computeTargetDelay()/4 {
		if kernel, isAvailable := readKernel(); isAvailable {
			delays = l.excludeRecovery(delays, sample, kernel, l.size)
		}
	}

	delays = l.excludeLastingDelay(sample, delays)
	target := l.computeTargetDelay()

	// Against foreign traffic, the hop may add as much queue again.
	allowedDelay := max(target, l.foreign.forward)
	ownDelay := delays.forward - l.foreign.forward
	// Two saturated directions share one round trip, so each yields to part of the other's queue.
	peerDelay := max(0, delays.reverse-2*l.foreign.reverse)
	isClear := ownDelay < allowedDelay/4 && peerDelay < target*5/2

	excessDelay := ownDelay + peerDelay/6 - allowedDelay
	size := min(scaleSize(sample.inFlight, sample.roundTrip()-excessDelay, sample.roundTrip()), 2*sample.inFlight) + additiveSize
	if isClear {
		size = max(size, sample.inFlight+sample.inFlight>>(doublingRounds-l.clearRounds))
	}
	l.size = min(max(l.size, size), l.computeCeiling(sample))

	switch {
	case l.drain.size > 0:
		l.advanceDrain(sample, delays)
		l.roundStart, l.isRoundClear = sample.answeredAt, false
	case l.checkDrainSchedule(sample):
		l.startDrain(sample)
	default:
		l.advanceRound(sample, isClear)
		l.advanceReduction(sample, excessDelay, size)
	}
}

// excludeLastingDelay also undoes what the samples have begun that took a new lasting delay for a queue.
func (l *inFlightLimit) excludeLastingDelay(sample *delaySample, delays queueDelays) queueDelays {
	if l.lasting.observe(sample, delays, l.foreign.sum(), l.isSaturated()) {
		l.clearRounds = max(l.clearRounds, l.undelayedClearRounds)
		l.reduction, l.drain = limitReduction{}, limitDrain{}
	}
	if delays = delays.subtract(l.lasting.queueDelays); delays.sum() < minLastingDelay {
		l.undelayedClearRounds = l.clearRounds
	}
	return delays
}

// advanceRound counts the rounds without a queue, which set the pace of growth.
func (l *inFlightLimit) advanceRound(sample *delaySample, isClear bool) {
	l.isRoundClear = l.isRoundClear || isClear
	if sample.sentAt < l.roundStart || sample.answeredAt.Sub(l.roundStart) < minRoundDuration {
		return
	}
	if l.isRoundClear {
		l.clearRounds = min(l.clearRounds+1, doublingRounds)
		if !l.isSaturated() {
			l.size = max(l.size, min(l.size+l.size/4, initialLimit))
		}
	} else {
		l.clearRounds = 0
	}
	l.saturatedRounds = max(0, l.saturatedRounds-1)
	l.roundStart, l.isRoundClear = sample.answeredAt, false
}

// advanceReduction lowers the limit once every sample for a while has asked for that.
func (l *inFlightLimit) advanceReduction(sample *delaySample, excessDelay time.Duration, size int) {
	reduction := &l.reduction
	if excessDelay <= 0 {
		l.provenSize = max(l.provenSize, sample.inFlight)
	}
	// A lasting delay that has fallen may rise again. Only a drain tells that from a queue.
	if excessDelay <= l.lasting.computeRange(sample.answeredAt) {
		*reduction = limitReduction{}
		return
	}
	if reduction.sampleCount == 0 {
		reduction.startedAt = sample.answeredAt
		reduction.isSevere = true
	}
	reduction.isSevere = reduction.isSevere && excessDelay > maxStallDuration
	reduction.maxSize = max(reduction.maxSize, size)
	reduction.sampleCount++
	hasEnoughSamples := reduction.sampleCount >= minReductionSamples || reduction.isSevere
	isPersistent := hasEnoughSamples && sample.answeredAt.Sub(reduction.startedAt) >= max(minReductionDuration, l.computeEmptyRoundTrip())
	// The initial limit is a guess, which one sample can refute.
	isRefuted := reduction.isSevere && l.provenSize < initialBulkLimit
	if !isPersistent && !isRefuted {
		return
	}
	floor := l.size / 4
	if reduction.isSevere {
		floor = 0
	}
	l.size = max(min(l.size, reduction.maxSize), floor, minLimit)
	*reduction = limitReduction{}
}
