package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// minLastingDelay is longer than the queue that the hops of one line keep together, which each of them must yield to.
	minLastingDelay = 100 * time.Millisecond
	// maxDelayGrowth is the most that firstProbeInterval bytes may add to a lasting delay. On a thinner line the hops' least windows are that long a queue.
	maxDelayGrowth = minLastingDelay / 2
	// jitterFactor times the mean delay that drains have measured is the jitter of a line that stalls, and no lasting delay.
	jitterFactor = 4
	// peakLifetimeFactor times the longest lasting delay is the time for which it is remembered.
	peakLifetimeFactor = 16
)

// lastingDelay finds a delay that the hop's bytes in flight cannot have caused, such as a longer route or a run of
// retransmissions. It counts as distance until a probe takes less.
//
// Invariant: the hop's own queue is the time that the line needs for the bytes in flight. So a delay is not that queue
// if the line delivers as many bytes in much less time, or if more bytes in flight do not lengthen it.
type lastingDelay struct {
	queueDelays
	// first is the sample with which later ones are compared, unless its answeredAt is 0.
	first delaySample
	// least holds the shortest delays from first on.
	least queueDelays
	// peak is the greatest sum of queueDelays, and expires at peakUntil.
	peak      time.Duration
	peakUntil clock.Instant
}

// observe takes the delays beyond the least round trip, and the mean that drains have left. It reports whether the lasting delay has risen.
func (d *lastingDelay) observe(sample *delaySample, delays queueDelays, foreignDelay time.Duration, isSaturated bool) (hasRisen bool) {
	if d.queueDelays = d.limitTo(delays); d.sum() < minLastingDelay/2 {
		d.queueDelays = queueDelays{}
	}
	if delays.sum()-d.sum() < minLastingDelay+jitterFactor*foreignDelay {
		d.first.answeredAt = 0
		return false
	}
	d.least = d.least.limitTo(delays)
	deliveredSize, growth := int(sample.offset-d.first.offset), sample.roundTrip()-d.first.roundTrip()
	isComparable := d.first.answeredAt != 0 && scaleSize(firstProbeInterval, growth, maxDelayGrowth) <= deliveredSize
	if isComparable && (d.isDeliveredFaster(sample) || !isSaturated && d.isIndependentOfSize(sample)) {
		d.queueDelays, d.first.answeredAt = d.least, 0
		if d.computeRange(sample.answeredAt) == 0 {
			d.peak = d.sum()
		}
		d.peakUntil = sample.answeredAt.Add(peakLifetimeFactor * d.peak)
		return true
	}
	if !isComparable || growth > d.least.sum()/2 || deliveredSize >= max(d.first.inFlight, firstProbeInterval) {
		d.first, d.least = *sample, delays
	}
	return false
}

// computeRange returns how much longer the lasting delay has recently been.
func (d *lastingDelay) computeRange(now clock.Instant) time.Duration {
	if now >= d.peakUntil {
		return 0
	}
	return max(0, d.peak-d.sum())
}

// isDeliveredFaster reports whether the line, at its rate from first to sample, needs at most half of the delay for the bytes ahead of first.
// A stall also makes answers arrive together, so the rate covers most of those bytes, and is at most that at which they were sent.
func (d *lastingDelay) isDeliveredFaster(sample *delaySample) bool {
	deliveredSize, elapsed := int(sample.offset-d.first.offset), max(sample.answeredAt.Sub(d.first.answeredAt), sample.sentAt.Sub(d.first.sentAt))
	return deliveredSize >= max(d.first.inFlight*3/4, firstProbeInterval) && scaleSize(d.first.inFlight, 2*elapsed, d.least.sum()) <= deliveredSize
}

// isIndependentOfSize reports whether sample followed clearly more bytes than first, and waited under a quarter of the time that they would add to a queue.
// That proves nothing on a saturated hop, whose bytes in flight grow just when others leave the line.
func (d *lastingDelay) isIndependentOfSize(sample *delaySample) bool {
	addedSize, growth := sample.inFlight-d.first.inFlight, (sample.roundTrip() - d.first.roundTrip()).Abs()
	return addedSize >= max(d.first.inFlight/8, minProbeInterval) && scaleSize(d.first.inFlight, 4*growth, d.least.sum()) <= addedSize
}
