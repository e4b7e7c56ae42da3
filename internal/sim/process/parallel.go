package process

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// setUpAttemptTimeout is long because set-up saturates the machines.
	setUpAttemptTimeout = 30 * time.Second

	// A paced step pauses for pacingGain times its delay beyond the tolerated one.
	toleratedQueueingDelay = 30 * time.Millisecond
	pacingGain             = 20
	maxPacingDelay         = 5 * time.Second
)

// RunParallel calls task for each index below count from workerCount goroutines,
// and returns the first error.
func RunParallel(ctx context.Context, count, workerCount int, task func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(count, workerCount) {
		group.Go(func() error {
			for index := int(next.Add(1) - 1); index < count; index = int(next.Add(1) - 1) {
				if err := task(ctx, index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Retry repeats a step of set-up until it succeeds or ctx ends. Shards do not
// coordinate, so any step may run before those that it depends on.
func (c *Child) Retry(ctx context.Context, description string, attempt func(context.Context) error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		attemptContext, cancel := context.WithTimeout(ctx, setUpAttemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		if delay == maxRetryDelay {
			c.Logger.Info("set-up is waiting", "step", description, "error", err)
		}
		if !Sleep(ctx, delay/2+rand.N(delay/2)) {
			return fmt.Errorf("%s: %w", description, err)
		}
	}
}

// RetryPaced is Retry for the many concurrent steps of one kind. It pauses after
// a step that queued somewhere, so that set-up settles just below saturation on
// any hardware. Beyond it, links time out and the repairs add more load.
func (c *Child) RetryPaced(ctx context.Context, description string, attempt func(context.Context) error) error {
	return c.Retry(ctx, description, func(attemptContext context.Context) error {
		start := time.Now()
		err := attempt(attemptContext)
		queueingDelay := time.Since(start) - 2*c.Plan.MaxRoundTrip() - toleratedQueueingDelay
		Sleep(ctx, min(pacingGain*queueingDelay, maxPacingDelay))
		return err
	})
}
