package capi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
)

// SetClosedAtExit says whether the application has finished with a connection that it leaves open.
func (t *Table) SetClosedAtExit(handle Handle, isClosedAtExit bool) error {
	return t.callConnection(handle, func(c *connection) error {
		c.isClosedAtExit.Store(isClosedAtExit)
		return nil
	})
}

// Exit delivers the queued data of every client, closes it, and returns every loss. It abandons each open
// connection, except for those of SetClosedAtExit if isSuccess is set.
func (t *Table) Exit(isSuccess bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), deliveryTimeout)
	defer cancel()
	handles := t.listHandles(func(candidate *entry) bool { return candidate.parent == 0 })
	failures := make([]error, len(handles))
	var group sync.WaitGroup
	for index, handle := range handles {
		object, children := t.remove(handle)
		if removed, isClient := object.(*client); isClient {
			group.Go(func() { failures[index] = errors.Join(endAtExit(children, isSuccess), removed.deliverAndClose(ctx)) })
		}
	}
	group.Wait()
	pollUntil(ctx, func() bool { return t.shutdownCount.Load() == 0 })
	if count := t.shutdownCount.Load(); count > 0 {
		failures = append(failures, fmt.Errorf("deliver the queued data of client_count=%d: %w", count, ctx.Err()))
	}
	return errors.Join(failures...)
}

func endAtExit(objects []io.Closer, isSuccess bool) error {
	var finished, unfinished []io.Closer
	for _, object := range objects {
		if c, isConnection := object.(*connection); isConnection && isSuccess && c.isClosedAtExit.Load() {
			finished = append(finished, object)
		} else {
			unfinished = append(unfinished, object)
		}
	}
	err := closeAll(finished)
	if count := abandonAll(unfinished); count > 0 {
		return errors.Join(err, fmt.Errorf("connection_count=%d was not closed, so the peer reads a reset after the data", count))
	}
	return err
}
