package core

// A leader that is often paused still sends a heartbeat within each electionTimeout, so no follower replaces it.
// A ReadIndex waits for two of its pauses, and so times out. Each member therefore measures its own late ticks.

import "time"

const (
	// toleratedTickGap is the mean gap between ticks up to which the tick delay does not grow.
	toleratedTickGap = TickInterval * 3 / 2
	// maxCountedTickGap keeps one pause below leaderTickDelayLimit.
	maxCountedTickGap = 800 * time.Millisecond
	// leaderTickDelayLimit is the tick delay at which a leader transfers its leadership.
	leaderTickDelayLimit = time.Second
	// starvedTickDelay is the tick delay from which Status.starved is set. It is far below leaderTickDelayLimit,
	// so that equally slow members make no transfer.
	starvedTickDelay = 250 * time.Millisecond
	// maxTickDelay decays to 0 within 4 s of punctual ticks.
	maxTickDelay = 2 * time.Second
)

// recordTickGap adds the excess of gap over toleratedTickGap to tickDelay, which is a leaky bucket.
func (c *Core) recordTickGap(gap time.Duration) {
	c.tickDelay = min(max(c.tickDelay+min(gap, maxCountedTickGap)-toleratedTickGap, 0), maxTickDelay)
}

func (c *Core) isStarved() bool { return c.tickDelay >= starvedTickDelay }
