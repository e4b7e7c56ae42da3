package wire

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff spaces out reconnection attempts. The delay doubles from Min to Max,
// and is jittered so that routers do not reconnect together.
type Backoff struct {
	Min, Max time.Duration
	delay    time.Duration
}

// Reset makes the next delay the minimum.
func (b *Backoff) Reset() { b.delay = 0 }

// Wait sleeps for the next delay, or until ctx ends.
func (b *Backoff) Wait(ctx context.Context) {
	b.delay = min(max(2*b.delay, b.Min), b.Max)
	timer := time.NewTimer(b.delay/2 + rand.N(b.delay/2))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
}
