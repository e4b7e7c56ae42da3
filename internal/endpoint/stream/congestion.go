package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	initialCongestionWindow = 16 << 10
	// A segment holds a quarter of the congestion window, within these bounds. The
	// headers of a smaller one would take over 1.3% of a slow line.
	minSegmentSize = 8 << 10
	maxSegmentSize = 32 << 10
	// toleratedQueueDelay is the queueing that a mark does not try to remove at once.
	toleratedQueueDelay = 25 * time.Millisecond
	// avoidanceWindows is how many windows are sent at a slow growth after a reduction.
	// If none of them is marked, the queue was a passing one.
	avoidanceWindows = 4
	// maxPause bounds the wait between an acknowledgment and the next segment.
	maxPause = 2 * time.Second
)

// congestion limits a sender's bytes in flight. Only a mark or a loss lowers
// the limit. At one segment, a mark turns time in the queue into a pause instead.
type congestion struct {
	// sendAt is the earliest time of the next segment.
	sendAt clock.Instant
	// reducedUntil is the offset whose acknowledgment shows the effect of the last reduction.
	reducedUntil uint64
	// queueDelay is the excess of the last round trip over the least one.
	queueDelay time.Duration
	// pause follows each full segment's acknowledgment. It is 0 unless window is minSegmentSize.
	pause  time.Duration
	window int32
	// avoidedSize is how many more bytes must be acknowledged before the window again doubles in each round trip.
	avoidedSize int32
	// markCount is the last Segment.MarkCount.
	markCount uint8
}

// restart forgets what was learned about a route.
func (c *congestion) restart() {
	*c = congestion{window: initialCongestionWindow, markCount: c.markCount}
}

func (c *congestion) computeSegmentSize() int {
	return min(max(int(c.window)/4, minSegmentSize), maxSegmentSize)
}

// startPause delays the next segment after the acknowledgment of ackedSize bytes.
func (c *congestion) startPause(now clock.Instant, ackedSize int) {
	if c.pause > 0 {
		c.sendAt = now.Add(c.pause * time.Duration(min(ackedSize, minSegmentSize)) / minSegmentSize)
	}
}

// grow applies an acknowledgment without a mark, of ackedSize of flightSize bytes.
func (c *congestion) grow(ackedSize, flightSize int) {
	window := int(c.window)
	switch {
	case c.pause > 0 && c.queueDelay < toleratedQueueDelay/2:
		c.pause = max(0, c.pause-c.pause/4-time.Millisecond)
	case c.pause > 0:
		c.pause = max(0, c.pause-c.pause/16-time.Millisecond)
	case flightSize < window/2:
	case c.avoidedSize <= 0:
		window += ackedSize
	default:
		c.avoidedSize -= int32(ackedSize)
		window += ackedSize/16 + minSegmentSize/8*min(ackedSize, window)/window
	}
	c.window = int32(min(window, maxBufferSize))
}

// beginReduction reports whether the last reduction has taken effect, and if so records another.
func (c *congestion) beginReduction(acked, next uint64) bool {
	if acked < c.reducedUntil {
		return false
	}
	c.avoidedSize = avoidanceWindows * c.window
	c.reducedUntil = next + 1
	return true
}

// applyMark slows the sender down, at most once in a round trip, and more for a longer queue.
func (c *congestion) applyMark(minRoundTrip time.Duration, acked, next uint64) {
	if !c.beginReduction(acked, next) {
		return
	}
	if c.window == minSegmentSize {
		c.pause = min(c.pause+max(c.queueDelay-toleratedQueueDelay, toleratedQueueDelay)/2, maxPause)
		return
	}
	factor := float64(minRoundTrip+toleratedQueueDelay) / float64(max(minRoundTrip+c.queueDelay, 1))
	c.window = max(int32(float64(c.window)*min(max(factor, 0.5), 0.85)), minSegmentSize)
}

// applyLoss halves the window, at most once in a round trip.
func (c *congestion) applyLoss(acked, next uint64) {
	if c.beginReduction(acked, next) {
		c.window = max(c.window/2, minSegmentSize)
	}
}
