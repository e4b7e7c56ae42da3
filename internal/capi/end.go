package capi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// deliveryTimeout bounds the delivery of queued data for which the application gives no timeout.
	deliveryTimeout      = 30 * time.Second
	deliveryPollInterval = 5 * time.Millisecond
)

var errIncompleteWrite = fmt.Errorf("%w: a connection was closed in the middle of a write", sdk.ErrReset)

// endOutput calls end, or resets a connection in the middle of a write, because the peer would take a part of that write for the whole stream.
func (c *connection) endOutput(end func() error) error {
	c.endMutex.Lock()
	defer c.endMutex.Unlock()
	if c.isOutputEnded.Load() {
		return end()
	}
	defer c.isOutputEnded.Store(true)
	if c.output.tryLock() {
		defer c.output.unlock()
		if c.missingSize == 0 {
			return end()
		}
	}
	c.reset()
	return errIncompleteWrite
}

// reset aborts a connection on the library's own decision, and leaves it to Shutdown to report a loss.
func (c *connection) reset() {
	if c.GetStatus().DeliveredSize < c.completeSize.Load() {
		c.owner.lossCount.Add(1)
	}
	_ = c.Abort()
}

// Close implements io.Closer.
func (c *connection) Close() error {
	err := c.endOutput(c.Conn.Close)
	if errors.Is(err, errIncompleteWrite) {
		_ = c.Conn.Close()
	}
	return err
}

// CloseWrite is sdk.Conn.CloseWrite, except in the middle of a write.
func (t *Table) CloseWrite(handle Handle) error {
	return t.callConnection(handle, func(c *connection) error { return c.endOutput(c.CloseWrite) })
}

// Abort is sdk.Conn.Abort.
func (t *Table) Abort(handle Handle) error {
	return t.callConnection(handle, func(c *connection) error {
		defer c.isOutputEnded.Store(true)
		return c.Abort()
	})
}

// Abandon releases a connection that the application has not finished, or each connection of a client.
// It returns how many of them have data, and end with a reset because of it.
func (t *Table) Abandon(handle Handle) (resetCount int) {
	if _, err := findObject[*client](t, handle, "client"); err == nil {
		for _, child := range t.listHandles(func(candidate *entry) bool { return candidate.parent == handle }) {
			resetCount += t.Abandon(child)
		}
		return resetCount
	}
	object, _ := t.remove(handle)
	return abandonAll([]io.Closer{object})
}

// abandonAll skips nil, and closes what is no connection.
func abandonAll(objects []io.Closer) (resetCount int) {
	for _, object := range objects {
		if c, isConnection := object.(*connection); isConnection && c.isUnfinished() {
			if c.GetStatus().WrittenSize > 0 {
				resetCount++
			}
			c.input.interrupt()
			c.output.interrupt()
			c.owner.drainingCount.Add(1)
			go c.resetAfterDelivery()
		} else if object != nil {
			_ = object.Close()
		}
	}
	return resetCount
}

// isUnfinished reports whether Close would give the peer the end of a byte stream.
func (c *connection) isUnfinished() bool {
	return !c.isOutputEnded.Load() && c.Network() == endpoint.NetworkTCP && !c.GetStatus().HasEnded
}

func (c *connection) resetAfterDelivery() {
	defer c.owner.drainingCount.Add(-1)
	ctx, cancel := context.WithTimeout(context.Background(), deliveryTimeout)
	defer cancel()
	var status endpoint.Status
	pollUntil(ctx, func() bool {
		// A peer that cannot write may never read.
		if status = c.GetStatus(); status.ReadableSize > 0 {
			_, _ = c.TryRead(nil, make([]byte, status.ReadableSize))
		}
		return status.HasEnded || status.DeliveredSize >= c.completeSize.Load()
	})
	// The SDK reports the loss of a stream that has ended.
	if !status.HasEnded {
		c.reset()
	}
	_ = c.Conn.Close()
}

func pollUntil(ctx context.Context, isDone func() bool) {
	for !isDone() && ctx.Err() == nil {
		time.Sleep(deliveryPollInterval)
	}
}

// Shutdown closes the client's listeners and connections, and then is sdk.Client.Shutdown. limit ends only the wait.
func (t *Table) Shutdown(handle Handle, limit Limit) error {
	found, err := findObject[*client](t, handle, "client")
	if err != nil {
		return err
	}
	ctx, cancel, err := t.newLimitContext(limit)
	if err != nil {
		return err
	}
	defer cancel()
	t.shutdownCount.Add(1)
	defer t.shutdownCount.Add(-1)
	_, children := t.remove(handle)
	var writeError error
	if errors.Is(closeAll(children), errIncompleteWrite) {
		writeError = errIncompleteWrite
	}
	return errors.Join(found.deliverAndClose(ctx), writeError)
}

func (c *client) deliverAndClose(ctx context.Context) error {
	pollUntil(ctx, func() bool { return c.drainingCount.Load() == 0 })
	lossCount := c.drainingCount.Load() + c.lossCount.Load()
	err := c.Shutdown(ctx)
	if lossCount > 0 {
		err = errors.Join(err, fmt.Errorf("%w: connection_count=%d ended before the peer had confirmed the queued data: %w", sdk.ErrReset, lossCount, sdk.ErrOutcomeUnknown))
	}
	return err
}
