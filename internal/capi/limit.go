package capi

import (
	"context"
	"errors"
	"math"
	"net"
	"time"
)

// Timeout is in milliseconds. A negative one never passes.
type Timeout int64

// computeDeadline returns the zero value for no deadline. A Timeout of 0 lasts 1 ms, so that a blocking call takes what is ready.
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

// newLimitContext returns a context that has ended already if the cancellation is closed.
func (t *Table) newLimitContext(limit Limit) (context.Context, context.CancelFunc, error) {
	parent := context.Background()
	var err error
	if limit.Cancellation != 0 {
		var found *cancellation
		if found, err = findObject[*cancellation](t, limit.Cancellation, "cancellation"); err == nil {
			parent = found.context
		} else if !errors.Is(err, net.ErrClosed) {
			return nil, nil, err
		}
	}
	ctx, cancel := limit.Timeout.limitContext(parent)
	if err != nil {
		cancel()
	}
	return ctx, cancel, nil
}

func (t *Table) runWithLimit(limit Limit, call func(context.Context) error) error {
	ctx, cancel, err := t.newLimitContext(limit)
	if err != nil {
		return err
	}
	defer cancel()
	if errors.Is(ctx.Err(), context.Canceled) {
		return context.Canceled
	}
	return call(ctx)
}
