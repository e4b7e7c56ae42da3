package sdk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// leaseRetryTime covers a rebooted controller, which reports LEASE_EXPIRED
	// until it has learned the age of its state.
	leaseRetryTime  = 2 * time.Second
	leaseRetryDelay = 500 * time.Millisecond
)

// drawDuration returns a uniform duration between the fractions low and high of duration.
func drawDuration(duration time.Duration, low, high float64) time.Duration {
	return time.Duration(float64(duration) * (low + (high-low)*rand.Float64()))
}

// backoff spaces the attempts of one operation.
type backoff struct {
	waited time.Duration
	// lastError is the last failure other than the end of the context.
	lastError error
	// leaseDeadline is when LEASE_EXPIRED becomes final, or 0 before the first.
	leaseDeadline clock.Instant
}

// computeDelay returns 0 at first, then a quarter of the time waited so far,
// which bounds how late a recovery is noticed. A server's retry delay is a minimum.
func (b *backoff) computeDelay(cause error) time.Duration {
	var delay time.Duration
	if b.lastError != nil {
		delay = min(minRetryDelay+b.waited/4, maxRetryDelay)
	}
	delay = drawDuration(delay, 0.5, 1.5)
	if coded, ok := errors.AsType[*apierror.Error](cause); ok {
		delay = max(delay, drawDuration(coded.RetryAfter, 1, 1.5))
	}
	if errors.Is(cause, ErrLeaseExpired) {
		delay = max(delay, drawDuration(leaseRetryDelay, 1, 1.2))
	}
	b.waited += delay
	b.lastError = cause
	return delay
}

func (b *backoff) isFinal(cause error) bool {
	if !errors.Is(cause, ErrLeaseExpired) {
		return !isTransient(cause)
	}
	now := clock.ReadProcessClock()
	b.leaseDeadline = cmp.Or(b.leaseDeadline, now.Add(leaseRetryTime))
	return now >= b.leaseDeadline
}

// waitToRetry returns nil when the operation that failed with cause should be
// repeated, and otherwise the error to report.
func (c *Client) waitToRetry(ctx context.Context, state *backoff, cause error) error {
	if cause = c.convertStaleDenial(cause); state.isFinal(cause) {
		return cause
	}
	err := ctx.Err()
	if err == nil || !errors.Is(cause, err) {
		err = c.sleep(ctx, state.computeDelay(cause))
	}
	if err != nil && state.lastError != nil {
		return fmt.Errorf("%w; last error: %w", err, state.lastError)
	}
	return err
}

// retry repeats operation until it succeeds, fails permanently or ctx ends.
func (c *Client) retry(ctx context.Context, operation func() error) error {
	var state backoff
	for {
		err := operation()
		if err == nil {
			return nil
		}
		if err := c.waitToRetry(ctx, &state, err); err != nil {
			return err
		}
	}
}

func (c *Client) sleep(ctx context.Context, delay time.Duration) error {
	if err := c.checkActive(ctx); err != nil || delay == 0 {
		return err
	}
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	case <-c.lifetime.Done():
	}
	return c.checkActive(ctx)
}

func (c *Client) checkActive(ctx context.Context) error {
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// sharedCall runs one function at a time for any number of callers. Unlike
// singleflight it has no key and no map, because every client holds several.
type sharedCall[T any] struct {
	mutex   sync.Mutex
	running *callResult[T]
}

type callResult[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// start runs function in a goroutine, unless a call is already running.
func (s *sharedCall[T]) start(function func() (T, error)) *callResult[T] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.running == nil {
		result := &callResult[T]{done: make(chan struct{})}
		s.running = result
		go func() {
			result.value, result.err = function()
			s.mutex.Lock()
			s.running = nil
			s.mutex.Unlock()
			close(result.done)
		}()
	}
	return s.running
}

// wait leaves the call running if ctx ends first.
func (r *callResult[T]) wait(ctx context.Context) (value T, err error) {
	select {
	case <-r.done:
		return r.value, r.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// sendWakeup wakes the receiver of a channel with capacity 1, or does nothing for nil.
func sendWakeup(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
