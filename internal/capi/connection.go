package capi

import (
	"errors"
	"io"

	"github.com/wirrin-logistics/holdfast/sdk"
)

type connection struct {
	*sdk.Conn
	readLock, writeLock deadlineLock
}

// Close resets a connection in the middle of a write, because the peer would take a part of that write for the whole stream.
func (c *connection) Close() error {
	if isWriting := len(c.writeLock) > 0; isWriting {
		_ = c.Abort()
	}
	return c.Conn.Close()
}

func (t *Table) addConnection(conn *sdk.Conn, client Handle) (Handle, error) {
	handle, err := t.add(&connection{conn, newDeadlineLock(), newDeadlineLock()}, client)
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
func (t *Table) Write(handle Handle, data []byte, timeout Timeout) (count int, err error) {
	err = t.callConnection(handle, func(c *connection) error {
		return c.writeLock.run(timeout, c.SetWriteDeadline, func() (err error) {
			count, err = c.Write(data)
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
