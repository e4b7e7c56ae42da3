package capi

import (
	"context"
	"errors"
	"math"
	"net"
	"os"
	"time"
)

// Timeout is in milliseconds. A negative one never passes.
type Timeout int64

// computeDeadline returns the zero value for no deadline. A Timeout of 0 lasts 1 ms, so that a call takes what is ready.
func (t Timeout) computeDeadline() time.Time {
	if t < 0 || t > Timeout(math.MaxInt64/time.Millisecond) {
		return time.Time{}
	}
	return time.Now().Add(time.Duration(max(t, 1)) * time.Millisecond)
}

func (t Timeout) limitContext(parent context.Context) (context.Context, context.CancelFunc) {
	if deadline := t.computeDeadline(); !deadline.IsZero() {
		return context.WithDeadline(parent, deadline)
	}
	return context.WithCancel(parent)
}

// Limit ends a call that the SDK bounds by a context.
type Limit struct {
	Timeout Timeout
	// Cancellation is 0 or from NewCancellation.
	Cancellation Handle
}

type cancellation struct {
	context context.Context
	cancel  context.CancelFunc
}

func (c *cancellation) Close() error {
	c.cancel()
	return nil
}

// NewCancellation returns a handle whose Close cancels the calls that it limits, also those that start later.
func (t *Table) NewCancellation() Handle {
	ctx, cancel := context.WithCancel(context.Background())
	handle, _ := t.add(&cancellation{ctx, cancel}, 0)
	return handle
}

func (t *Table) runWithLimit(limit Limit, call func(context.Context) error) error {
	parent := context.Background()
	if limit.Cancellation != 0 {
		found, err := findObject[*cancellation](t, limit.Cancellation, "cancellation")
		if errors.Is(err, net.ErrClosed) {
			return context.Canceled
		} else if err != nil {
			return err
		}
		parent = found.context
	}
	ctx, cancel := limit.Timeout.limitContext(parent)
	defer cancel()
	return call(ctx)
}

// deadlineLock lets the calls that share one deadline of the SDK run one at a time, each with its own Timeout.
type deadlineLock chan struct{}

func newDeadlineLock() deadlineLock { return make(deadlineLock, 1) }

func (l deadlineLock) run(timeout Timeout, setDeadline func(time.Time) error, call func() error) error {
	deadline := timeout.computeDeadline()
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case l <- struct{}{}:
	case <-expired:
		return os.ErrDeadlineExceeded
	}
	defer func() { <-l }()
	if err := setDeadline(deadline); err != nil {
		return err
	}
	return call()
}
