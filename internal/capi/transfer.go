package capi

import (
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

// Continuation is the part of a read or a write that blocks. A call that returns one has no other result, and its caller must run it.
type Continuation func() (int, error)

// Read returns 0 and no error at the end of the stream. It does not block, and returns no Continuation if timeout is 0.
func (t *Table) Read(handle Handle, buffer []byte, timeout Timeout) (int, Continuation, error) {
	c, err := findObject[*connection](t, handle, "connection")
	if err != nil || len(buffer) == 0 {
		return 0, nil, err
	}
	if c.input.tryLock() {
		count, err := c.tryRead(buffer)
		if c.input.unlock(); !isBlocked(err) {
			return count, nil, err
		}
	}
	if timeout == 0 {
		return 0, nil, os.ErrDeadlineExceeded
	}
	return 0, func() (count int, err error) {
		err = c.input.run(timeout, func(deadline time.Time) (err error) {
			for {
				if count, err = c.tryRead(buffer); !isBlocked(err) {
					return err
				}
				if err = c.waitReadable(deadline); err != nil {
					return err
				}
			}
		})
		return count, err
	}, nil
}

// isBlocked takes an error of TryRead or TryWrite. A reset may wrap the EAGAIN of a router's connection.
func isBlocked(err error) bool {
	return errors.Is(err, syscall.EAGAIN) && !errors.Is(err, sdk.ErrReset)
}

func (c *connection) tryRead(buffer []byte) (int, error) {
	count, err := c.TryRead(nil, buffer)
	// A reset may wrap the EOF of a router's connection, and is no end of the stream.
	isEnd := errors.Is(err, io.EOF) && !errors.Is(err, sdk.ErrReset)
	if isEnd || isBlocked(err) && c.isInputClosed.Load() {
		return 0, nil
	}
	return count, err
}

func (c *connection) waitReadable(deadline time.Time) error {
	if err := c.input.block(deadline, c.WaitReadable); !errors.Is(err, errInterrupted) || !c.isInputClosed.Load() {
		return err
	}
	return nil
}

// Write returns no error if it has queued any data. A failure other than the timeout recurs at the next call.
// remainingSize counts the bytes that belong together from the start of data, or is 0. It is like Read otherwise.
func (t *Table) Write(handle Handle, data []byte, remainingSize uint64, timeout Timeout) (int, Continuation, error) {
	c, err := findObject[*connection](t, handle, "connection")
	if err != nil {
		return 0, nil, err
	}
	count := 0
	writeRest := func(deadline time.Time) error {
		err := c.output.block(deadline, func() error {
			added, err := c.Write(data[count:])
			count += added
			return err
		})
		return c.finishWrite(count, remainingSize, err)
	}
	switch {
	case c.output.tryLock():
	case timeout == 0:
		return 0, nil, os.ErrDeadlineExceeded
	default:
		return 0, func() (int, error) {
			err := c.output.run(timeout, writeRest)
			return count, err
		}, nil
	}
	if count, err = c.TryWrite(nil, data); isBlocked(err) {
		if timeout != 0 {
			// The lock passes to the Continuation, so that no other write and no clean end comes between the parts of data.
			return 0, func() (int, error) {
				defer c.output.unlock()
				err := writeRest(timeout.computeDeadline())
				return count, err
			}, nil
		}
		err = os.ErrDeadlineExceeded
	}
	defer c.output.unlock()
	return count, nil, c.finishWrite(count, remainingSize, err)
}

// finishWrite returns the error of a write that has queued count bytes.
func (c *connection) finishWrite(count int, remainingSize uint64, err error) error {
	if count == 0 {
		return err
	}
	c.recordWrite(count, remainingSize)
	return nil
}

// recordWrite keeps a write incomplete until as many bytes as it lacks have followed.
func (c *connection) recordWrite(count int, remainingSize uint64) {
	size := uint64(count)
	c.queuedSize += size
	if c.missingSize = max(c.missingSize, remainingSize, size) - size; c.missingSize == 0 {
		c.completeSize.Store(c.queuedSize)
	}
}

// WaitReadable blocks until Read, or the Accept of a listener, would not.
func (t *Table) WaitReadable(handle Handle, timeout Timeout) error {
	if found, err := findObject[*listener](t, handle, "listener"); err == nil {
		return found.input.run(timeout, func(deadline time.Time) error { return found.input.block(deadline, found.queue.WaitNonempty) })
	}
	return t.callConnection(handle, func(c *connection) error { return c.input.run(timeout, c.waitReadable) })
}

// WaitWritable returns a Continuation that blocks until Write would queue data or fail, or nil if it would now. The wait counts as a write in progress.
func (t *Table) WaitWritable(handle Handle, timeout Timeout) (Continuation, error) {
	c, err := findObject[*connection](t, handle, "connection")
	if err != nil || len(c.output.semaphore) == 0 && c.GetStatus().IsWritable {
		return nil, err
	}
	return func() (int, error) {
		return 0, c.output.run(timeout, func(deadline time.Time) error { return c.output.block(deadline, c.WaitWritable) })
	}, nil
}

// CloseRead makes Read return 0 in place of blocking. The peer does not learn of it.
func (t *Table) CloseRead(handle Handle) error {
	return t.callConnection(handle, func(c *connection) error {
		c.isInputClosed.Store(true)
		c.input.interrupt()
		return nil
	})
}
