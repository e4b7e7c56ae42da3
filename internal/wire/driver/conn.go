package driver

import (
	"net"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// Conn implements protocol.Conn. Its frames are written when the Driver's lock is released.
type Conn struct {
	*transport.Conn
	driver *Driver
}

// NewConn is transport.NewConn for a connection of the Driver's state machine.
func (d *Driver) NewConn(conn net.Conn, limits transport.Limits) *Conn {
	return &Conn{transport.NewConn(conn, limits), d}
}

func (d *Driver) getOrCreateBatch() *transport.Batch {
	if d.batch == nil {
		d.batch = batchPool.Get().(*transport.Batch)
		d.isBatchPooled = true
	}
	return d.batch
}

// UseBatch leaves the frames that are sent in this hold of the lock to the caller's batch. It must directly follow Lock.
func (d *Driver) UseBatch(batch *transport.Batch) { d.batch = batch }

// GetHolderBatch returns the argument of UseBatch in this hold of the lock, or nil. Its owner flushes it while it holds no lock.
func (d *Driver) GetHolderBatch() *transport.Batch {
	if d.isBatchPooled {
		return nil
	}
	return d.batch
}

// Send ignores a full queue, since the endpoints retransmit.
func (c *Conn) Send(flow protocol.Flow, frameType protocol.FrameType, flags protocol.Flags, header, body []byte) {
	_ = c.Conn.Send(c.driver.getOrCreateBatch(), flow, frameType, flags, header, body)
}

// SendMessage ignores an error, which closes the connection and so reaches its reader.
func (c *Conn) SendMessage(flow protocol.Flow, flags protocol.Flags, message protocol.Message) {
	_ = c.Conn.SendMessage(c.driver.getOrCreateBatch(), flow, flags, message)
}

// RunAsReader is Driver.Run for the goroutine that reads c. What it sends for the frames of one read shares one write.
// It waits for the lock in group, unless that is nil.
func (c *Conn) RunAsReader(group *ReaderGroup, function func(now clock.Instant)) {
	if group != nil {
		group.turn.Lock()
		defer group.turn.Unlock()
	}
	c.driver.Lock()
	defer c.driver.Unlock()
	c.driver.UseBatch(c.ReaderBatch())
	function(c.driver.now)
}
