package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	initialCongestionWindow = 16 << 10
	// A segment holds a quarter of the congestion window, within these bounds.
	minSegmentSize = 4 << 10
	maxSegmentSize = 32 << 10
	// minCongestionWindow allows one segment in 16 round trips.
	minCongestionWindow = minSegmentSize / 16
	// toleratedQueueDelay is the queueing that a mark does not try to remove at once.
	toleratedQueueDelay = 25 * time.Millisecond
)

// congestion limits a sender's bytes in flight. Only a mark or a loss lowers
// the limit. Below one segment, it spaces segments out in time instead.
type congestion struct {
	// sendAt is the earliest time of the next segment.
	sendAt clock.Instant
	// reducedUntil is the offset whose acknowledgment shows the effect of the last reduction.
	reducedUntil uint64
	// roundTrip is the last sample, which follows a queue faster than the mean does.
	roundTrip time.Duration
	window    int32
	// isAvoiding is false until the first reduction. Until then the window doubles in each round trip.
	isAvoiding bool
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

func (c *congestion) recordSegment(now clock.Instant, size int) {
	if c.window < minSegmentSize {
		c.sendAt = now.Add(min(c.roundTrip*time.Duration(size)/time.Duration(c.window), maxIdleProbeInterval))
	}
}

// grow applies the acknowledgment of ackedSize of flightSize bytes.
func (c *congestion) grow(ackedSize, flightSize int) {
	window := int(c.window)
	switch {
	case flightSize < window/2:
	case !c.isAvoiding:
		window += ackedSize
	case window < minSegmentSize:
		window += window / 8
	default:
		window += ackedSize/16 + minSegmentSize/8*min(ackedSize, window)/window
	}
	c.window = int32(min(window, maxBufferSize))
}

// computeMarkFactor returns the reduction for a mark: deeper for a longer queue.
func (c *congestion) computeMarkFactor(minRoundTrip time.Duration) float64 {
	return min(max(float64(minRoundTrip+toleratedQueueDelay)/float64(max(c.roundTrip, 1)), 0.25), 0.85)
}

// reduce multiplies the window by factor, at most once in a round trip.
func (c *congestion) reduce(factor float64, acked, next uint64) {
	if acked < c.reducedUntil {
		return
	}
	// Below one segment a sender pauses, which is right only if one segment at a time is still too much.
	var floor int32 = minCongestionWindow
	if c.window > minSegmentSize {
		floor = minSegmentSize
	}
	c.window = max(int32(float64(c.window)*factor), floor)
	c.isAvoiding = true
	c.reducedUntil = next + 1
}
