package capi

import (
	"errors"
	"fmt"
	"io"

	"github.com/wirrin-logistics/holdfast/sdk"
)

type connection struct {
	*sdk.Conn
	readLock, writeLock deadlineLock
	// isIncomplete is set while only some of the bytes that belong together are queued. writeLock guards it.
	isIncomplete bool
}

var errIncompleteWrite = fmt.Errorf("%w: a connection was closed in the middle of a write", sdk.ErrReset)

// Close resets a connection in the middle of a write, because the peer would take a part of that write for the whole stream.
func (c *connection) Close() error {
	select {
	case c.writeLock <- struct{}{}:
		defer func() { <-c.writeLock }()
		if !c.isIncomplete {
			return c.Conn.Close()
		}
	default:
	}
	return errors.Join(errIncompleteWrite, c.Abort(), c.Conn.Close())
}

func (t *Table) addConnection(conn *sdk.Conn, client Handle) (Handle, error) {
	handle, err := t.add(&connection{Conn: conn, readLock: newDeadlineLock(), writeLock: newDeadlineLock()}, client)
	if err != nil {
		_ = conn.Abort()
	}
	return handle, err
}

func (t *Table) callConnection(handle Handle, call func(*connection) error) error {
	found, err := findObject[*connection](t, handle, "connection")
	if err != nil {
		return err
	}
	return call(found)
}

// Read returns 0 and no error at the end of the stream.
func (t *Table) Read(handle Handle, buffer []byte, timeout Timeout) (count int, err error) {
	err = t.callConnection(handle, func(c *connection) error {
		return c.readLock.run(timeout, c.SetReadDeadline, func() (err error) {
			count, err = c.Read(buffer)
			return err
		})
	})
	// A reset may wrap the EOF of a router's connection, and is no end of the stream.
	if count > 0 || errors.Is(err, io.EOF) && !errors.Is(err, sdk.ErrReset) {
		return count, nil
	}
	return 0, err
}

// Write returns no error if it has queued any data. A failure other than the timeout recurs at the next call.
// remainingSize counts the bytes that belong together from the start of data, or is 0.
func (t *Table) Write(handle Handle, data []byte, remainingSize uint64, timeout Timeout) (count int, err error) {
	err = t.callConnection(handle, func(c *connection) error {
		return c.writeLock.run(timeout, c.SetWriteDeadline, func() (err error) {
			if count, err = c.Write(data); count > 0 {
				c.isIncomplete = uint64(count) < remainingSize
			}
			return err
		})
	})
	if count > 0 {
		return count, nil
	}
	return 0, err
}

// CloseWrite is sdk.Conn.CloseWrite.
func (t *Table) CloseWrite(handle Handle) error {
	return t.callConnection(handle, (*connection).CloseWrite)
}

// Abort is sdk.Conn.Abort.
func (t *Table) Abort(handle Handle) error { return t.callConnection(handle, (*connection).Abort) }

// GetPeerName is sdk.Conn.PeerName.
func (t *Table) GetPeerName(handle Handle) (name string, err error) {
	err = t.callConnection(handle, func(c *connection) error {
		name = c.PeerName()
		return nil
	})
	return name, err
}

// GetPeerAttributes is sdk.Conn.PeerAttributes.
func (t *Table) GetPeerAttributes(handle Handle) (attributes []string, err error) {
	err = t.callConnection(handle, func(c *connection) error {
		attributes = c.PeerAttributes()
		return nil
	})
	return attributes, err
}
