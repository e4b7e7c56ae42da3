package liveness

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff spaces out attempts. The delay doubles from Min to Max, and is drawn
// from its upper half so that nodes do not retry together.
type Backoff struct {
	Min, Max time.Duration
	// ceiling bounds the last delay, and is 0 after Reset.
	ceiling time.Duration
}

// Reset makes the next delay the minimum.
func (b *Backoff) Reset() { b.ceiling = 0 }

// Next returns the next delay.
func (b *Backoff) Next(random *rand.Rand) time.Duration { return b.advance(random.Float64()) }

func (b *Backoff) advance(fraction float64) time.Duration {
	b.ceiling = min(max(2*b.ceiling, b.Min), b.Max)
	return b.ceiling/2 + time.Duration(fraction*float64(b.ceiling/2))
}

// Wait sleeps for the next delay, or until ctx ends.
func (b *Backoff) Wait(ctx context.Context) {
	select {
	case <-time.After(b.advance(rand.Float64())):
	case <-ctx.Done():
	}
}
