package transport

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// A hop splits once it has delivered minSplitSize in large frames with minSplitLossCount retransmissions, at least one for each maxSizePerLoss.
	minSplitSize      = 128 << 10
	minSplitLossCount = 3
	maxSizePerLoss    = 1 << 20
	// splitSamplePeriod is the age at which those counts start again.
	splitSamplePeriod = 10 * time.Second
	// minSplitRate is in bytes a second. A slower line cannot hold the least windows of two connections.
	minSplitRate = 32 << 10
	// minSplitRoundTrip is the round trip below which a retransmission delays nothing noticeably.
	minSplitRoundTrip = 2 * time.Millisecond
	// The wait after an attempt doubles between these bounds, until a bulk connection lasts.
	minSplitBackoff = 2 * time.Second
	maxSplitBackoff = 10 * time.Minute
)

// splitTrigger decides when a hop asks for a bulk connection. On a line without loss, that would gain nothing. It does no I/O.
type splitTrigger struct {
	sample  splitSample
	backoff time.Duration
	retryAt clock.Instant
}

// splitSample holds a hop's counts at startedAt, and the size of its large frames since. The zero value has expired.
type splitSample struct {
	startedAt               clock.Instant
	lossCount, acknowledged uint32
	sentSize                int64
}

// recordFrame takes a large frame of the main connection, and reports whether an attempt starts.
func (t *splitTrigger) recordFrame(now clock.Instant, size int, hop *window) (shouldSplit bool) {
	lossCount, elapsed := int64(hop.limit.kernel.retransmissionCount-t.sample.lossCount), now.Sub(t.sample.startedAt)
	hasExpired := t.sample.startedAt == 0 || elapsed >= splitSamplePeriod
	if hasExpired || t.sample.sentSize > maxSizePerLoss*max(lossCount, minSplitLossCount) {
		t.sample = splitSample{startedAt: now, lossCount: hop.limit.kernel.retransmissionCount, acknowledged: hop.acknowledged, sentSize: int64(size)}
		return false
	}
	t.sample.sentSize += int64(size)
	// A frame that is only queued says nothing about the line's rate.
	deliveredSize := min(t.sample.sentSize, int64(hop.acknowledged-t.sample.acknowledged))
	isBulk := deliveredSize >= minSplitSize && float64(deliveredSize) >= minSplitRate*elapsed.Seconds()
	isLossy := lossCount >= minSplitLossCount && hop.limit.baseRoundTrip >= minSplitRoundTrip
	if !isBulk || !isLossy || now < t.retryAt {
		return false
	}
	t.backoff = min(max(2*t.backoff, minSplitBackoff), maxSplitBackoff)
	t.sample, t.retryAt = splitSample{}, now.Add(t.backoff)
	return true
}

// recordClose takes the end of a bulk connection that was opened at createdAt.
func (t *splitTrigger) recordClose(now, createdAt clock.Instant) {
	if now.Sub(createdAt) >= bulkIdleTimeout {
		t.backoff = 0
	}
	t.retryAt = now.Add(t.backoff)
}
