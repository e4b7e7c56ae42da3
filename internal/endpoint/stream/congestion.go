package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/liveness"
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
	window       int32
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

func (c *congestion) recordSegment(now clock.Instant, size int, roundTrip time.Duration) {
	if c.window < minSegmentSize {
		c.sendAt = now.Add(min(roundTrip*time.Duration(size)/time.Duration(c.window), maxIdleProbeInterval))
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
		window += window / 4
	default:
		window += ackedSize/16 + minSegmentSize/8*min(ackedSize, window)/window
	}
	c.window = int32(min(window, maxBufferSize))
}

// computeMarkFactor returns the reduction for a mark: deeper for a longer queue.
func computeMarkFactor(latency *liveness.Estimator) float64 {
	return min(max(float64(latency.Minimum()+toleratedQueueDelay)/float64(latency.Smoothed()), 0.25), 0.8)
}

// reduce multiplies the window by factor, at most once in a round trip.
func (c *congestion) reduce(factor float64, acked, next uint64) {
	if acked < c.reducedUntil {
		return
	}
	c.window = max(int32(float64(c.window)*factor), minCongestionWindow)
	c.isAvoiding = true
	c.reducedUntil = next + 1
}
