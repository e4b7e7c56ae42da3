package capi

import (
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	"github.com/wirrin-logistics/holdfast/sdk"
)

type connection struct {
	*endpoint.Conn
	owner         *client
	input, output *direction
	// queuedSize counts the bytes written. missingSize counts those that the last write lacks to be complete. The lock of output guards both.
	queuedSize, missingSize uint64
	// completeSize is queuedSize after the last complete write.
	completeSize atomic.Uint64
	// endMutex keeps one end of the output from taking another for a write.
	endMutex sync.Mutex
	// isOutputEnded is set by CloseWrite and Abort.
	isInputClosed, isOutputEnded, isClosedAtExit atomic.Bool
}

func (t *Table) addConnection(conn *sdk.Conn, ownerHandle Handle, owner *client, earlySize int) (Handle, error) {
	added := &connection{Conn: sdkhook.GetEndpointConn(conn), owner: owner, input: newDirection(conn.SetReadDeadline), output: newDirection(conn.SetWriteDeadline)}
	added.recordWrite(earlySize, 0)
	handle, err := t.add(added, ownerHandle)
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

// GetReadableSize returns how many bytes Read returns without blocking.
func (t *Table) GetReadableSize(handle Handle) (size int, err error) {
	err = t.callConnection(handle, func(c *connection) error {
		size = c.GetStatus().ReadableSize
		return nil
	})
	return size, err
}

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
