package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// A hop splits once it has sent minSplitSize in large frames with minSplitLossCount retransmissions, at least one for each maxSizePerLoss.
	minSplitSize      = 128 << 10
	minSplitLossCount = 3
	maxSizePerLoss    = 1 << 20
	// splitSamplePeriod is the age at which those counts start again.
	splitSamplePeriod = 30 * time.Second
	// minSplitRoundTrip is the round trip below which a retransmission delays nothing noticeably.
	minSplitRoundTrip = 2 * time.Millisecond
	// The wait after an attempt doubles between these bounds, until a bulk connection lasts.
	minSplitBackoff = 2 * time.Second
	maxSplitBackoff = 10 * time.Minute
)

// splitTrigger decides when a hop asks for a bulk connection. On a line without loss, that would gain nothing. It does no I/O.
type splitTrigger struct {
	// The sample lasts until sampleEnd. It has sentSize in large frames, and began with the kernel's count at initialLossCount.
	sampleEnd        clock.Instant
	sentSize         int64
	initialLossCount uint32
	backoff          time.Duration
	retryAt          clock.Instant
}

// recordFrame takes a large frame of the main connection, and reports whether an attempt starts.
func (t *splitTrigger) recordFrame(now clock.Instant, size int, meter *delayMeter) (shouldSplit bool) {
	lossCount := int64(meter.kernel.retransmissionCount - t.initialLossCount)
	if now >= t.sampleEnd || t.sentSize > maxSizePerLoss*max(lossCount, minSplitLossCount) {
		t.sampleEnd, t.sentSize, t.initialLossCount, lossCount = now.Add(splitSamplePeriod), 0, meter.kernel.retransmissionCount, 0
	}
	t.sentSize += int64(size)
	isLossy := lossCount >= minSplitLossCount && meter.baseRoundTrip >= minSplitRoundTrip
	if !isLossy || t.sentSize < minSplitSize || now < t.retryAt {
		return false
	}
	t.backoff = min(max(2*t.backoff, minSplitBackoff), maxSplitBackoff)
	t.sampleEnd, t.retryAt = 0, now.Add(t.backoff)
	return true
}

// recordClose takes the end of a bulk connection that was opened at createdAt.
func (t *splitTrigger) recordClose(now, createdAt clock.Instant) {
	if now.Sub(createdAt) >= bulkIdleTimeout {
		t.backoff = 0
	}
	t.retryAt = now.Add(t.backoff)
}
