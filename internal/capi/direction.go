package capi

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
)

var errInterrupted = fmt.Errorf("the call was interrupted: %w", net.ErrClosed)

// direction lets the calls that share one deadline of the SDK run one at a time, each with its own Timeout.
// That deadline is set only during block, so it never fails a nonblocking call.
type direction struct {
	// semaphore is held throughout a call.
	semaphore   chan struct{}
	setDeadline func(time.Time) error
	// mutex guards the fields below, and orders the calls of setDeadline.
	mutex                     sync.Mutex
	isBlocking, isInterrupted bool
}

func newDirection(setDeadline func(time.Time) error) *direction {
	return &direction{semaphore: make(chan struct{}, 1), setDeadline: setDeadline}
}

func (d *direction) tryLock() bool {
	select {
	case d.semaphore <- struct{}{}:
		return true
	default:
		return false
	}
}

func (d *direction) unlock() { <-d.semaphore }

// run holds the lock during call, which may pass its parameter to block.
func (d *direction) run(timeout Timeout, call func(deadline time.Time) error) error {
	deadline := timeout.computeDeadline()
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case d.semaphore <- struct{}{}:
	case <-expired:
		return os.ErrDeadlineExceeded
	}
	defer d.unlock()
	return call(deadline)
}

// block runs a blocking call of the SDK until deadline or interrupt. The caller holds the lock.
func (d *direction) block(deadline time.Time, call func() error) error {
	if isInterrupted := d.setBlocking(true, deadline); isInterrupted {
		d.setBlocking(false, time.Time{})
		return errInterrupted
	}
	err := call()
	if isInterrupted := d.setBlocking(false, time.Time{}); isInterrupted && errors.Is(err, os.ErrDeadlineExceeded) {
		return errInterrupted
	}
	return err
}

func (d *direction) setBlocking(isBlocking bool, deadline time.Time) (isInterrupted bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isBlocking = isBlocking
	_ = d.setDeadline(deadline) // It fails only after Close, and so does the call.
	return d.isInterrupted
}

// interrupt makes block fail with errInterrupted, now and from now on.
func (d *direction) interrupt() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isInterrupted = true; d.isBlocking {
		_ = d.setDeadline(time.Now())
	}
}
