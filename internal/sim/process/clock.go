package process

import (
	"context"
	"sync/atomic"
	"time"
)

// RunClock measures offsets from the start of the run. Until the start is known
// it counts from the latest possible one, so set-up has negative offsets.
type RunClock struct {
	start   atomic.Pointer[time.Time]
	started chan struct{}
}

// NewRunClock returns a clock whose start is not yet known.
func NewRunClock(latestStart time.Time) *RunClock {
	c := &RunClock{started: make(chan struct{})}
	c.storeStart(latestStart)
	return c
}

// storeStart adds a monotonic reading, so that a wall-clock step moves no offset.
func (c *RunClock) storeStart(start time.Time) {
	now := time.Now()
	start = now.Add(start.Sub(now))
	c.start.Store(&start)
}

// SetStart fixes offset 0. It must be called once.
func (c *RunClock) SetStart(start time.Time) {
	c.storeStart(start)
	close(c.started)
}

// Now returns the current offset.
func (c *RunClock) Now() time.Duration { return time.Since(*c.start.Load()) }

// ToTime returns the time of offset.
func (c *RunClock) ToTime(offset time.Duration) time.Time { return c.start.Load().Add(offset) }

// SleepUntil waits until the start is known and offset is reached. It returns
// false if ctx ends first.
func (c *RunClock) SleepUntil(ctx context.Context, offset time.Duration) bool {
	select {
	case <-c.started:
		return Sleep(ctx, offset-c.Now())
	case <-ctx.Done():
		return false
	}
}

// Sleep waits for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return ctx.Err() == nil
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
