// Package transport frames and schedules what nodes send on their TLS
// connections. docs/internals/transport.md describes the format and the algorithms.
package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// maxDelayedSize bounds the frames that wait to share a write.
const maxDelayedSize = 8 << 10

var (
	// ErrQueueFull means that a frame was dropped. After Send the connection is still usable.
	ErrQueueFull = errors.New("send queue is full")
	// ErrFrameTooLarge means that a received frame exceeds Limits.MaxFrameSize.
	ErrFrameTooLarge = errors.New("frame is too large")
	// ErrInvalidChunk means that the peer violated the framing.
	ErrInvalidChunk = errors.New("invalid chunk")
)

// Limits bounds a connection's memory, in bytes.
type Limits struct {
	// MaxFrameSize bounds the payload of a received frame.
	MaxFrameSize int
	// MaxQueueSize bounds each class's backlog of frames from Send. One identity
	// gets at most two thirds of it, and one circuit a third. SendMessage has twice as much.
	MaxQueueSize int
	// MaxDatagramQueueSize, unless it is 0, is the backlog of all classes above which datagrams are dropped.
	MaxDatagramQueueSize int
}

type connState uint8

const (
	stateOpen connState = iota
	// stateClosing accepts no frame, and writes the queued ones.
	stateClosing
	stateClosed
)

// Conn sends and receives frames. Sending never blocks and is safe for concurrent
// use. The hop's acknowledgments are read with the frames, so the owner must call ReadFrames or keep calling ReadFrame.
type Conn struct {
	// stream carries the chunks. It is a TLS connection over socket, or socket itself.
	stream io.ReadWriter
	socket *socket
	limits Limits
	reader reader
	// split is nil unless the hop may open a bulk connection.
	split *splitter
	// yielder precedes a write, so that the other readers of a saturated process add their frames to it.
	yielder overload.Yielder

	// mutex guards the fields below. Only the mutex of the bulk connection, and leaves, are locked under it.
	mutex sync.Mutex
	state connState
	// output holds the chunks of the next write, which window has counted.
	output buffer
	// queue holds the frames that wait for the window. It is nil once a write has found it empty.
	queue  *scheduler
	window window
	// isWriting says that some goroutine is in write, and will see new frames.
	isWriting bool
	// batch is the last Batch that got this connection and has not been flushed.
	batch *Batch
	// acknowledgment is the payload of the one that the next write must carry, if any. reportedCount is the count in the last one.
	acknowledgment []byte
	reportedCount  uint32
	activity       activityMeter
	frameRate      protocol.FrameRate
	// delayTimer writes background, coalesced or paced frames. It is nil until the first, and runs unless delayedUntil is 0.
	delayTimer   *time.Timer
	delayedUntil clock.Instant
}

// NewConn takes ownership of conn, whose handshake is complete. A connection
// from DialTLS or ServeTLS needs fewer system calls than another TLS connection.
func NewConn(conn net.Conn, limits Limits) *Conn {
	created := newConn(conn, limits)
	created.socket.preferLatency()
	return created
}

func newConn(conn net.Conn, limits Limits) *Conn {
	created := &Conn{limits: limits, stream: conn}
	if secured, ok := conn.(*tls.Conn); ok {
		created.socket, _ = secured.NetConn().(*socket)
	}
	if created.socket == nil {
		created.socket = &socket{Conn: conn}
		created.stream = created.socket
	}
	created.window.limit = newInFlightLimit(created.socket.roundTrip)
	created.socket.attach(created)
	return created
}

// RemoteAddr returns the peer's address.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// LastReceived returns when the last byte arrived, on clock.ReadProcessClock.
func (c *Conn) LastReceived() clock.Instant {
	if c.split != nil {
		return max(c.socket.lastReceived(), c.split.lastReceived())
	}
	return c.socket.lastReceived()
}

// TransferredSize returns the bytes that the main connection has sent and received since the handshake.
func (c *Conn) TransferredSize() int64 { return c.socket.transferredSize.Load() }

// Send queues one frame whose payload is a copy of parts, concatenated. The frames
// of one flow and class keep their order. The frame is written when batch is flushed, or
// by another goroutine if batch is nil. ErrQueueFull means that flow is over its quota, or that the frame was shed.
func (c *Conn) Send(batch *Batch, flow protocol.Flow, frameType protocol.FrameType, flags protocol.Flags, parts ...[]byte) error {
	if frameType == frameHop || frameType >= firstSplitType {
		return fmt.Errorf("frame type is %d, expected 1 to %d", frameType, firstSplitType-1)
	}
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	return c.send(batch, flow, queuedFrame{frameType: frameType, flags: flags}, size, func(payload []byte) error {
		for _, part := range parts {
			payload = payload[copy(payload, part):]
		}
		return nil
	})
}

// SendMessage is like Send for a FrameMessage, which is never dropped unnoticed:
// every error also closes the connection.
func (c *Conn) SendMessage(batch *Batch, flow protocol.Flow, flags protocol.Flags, message protocol.Message) error {
	frame := queuedFrame{frameType: protocol.FrameMessage, flags: flags, isReliable: true}
	err := c.send(batch, flow, frame, message.SizeVT(), func(payload []byte) error {
		_, err := message.MarshalToSizedBufferVT(payload)
		return err
	})
	if err != nil && !errors.Is(err, net.ErrClosed) {
		c.Close()
		return fmt.Errorf("send a message to peer=%s: %w", c.RemoteAddr(), err)
	}
	return err
}

// send calls fill with the space for a payload of size bytes.
func (c *Conn) send(batch *Batch, flow protocol.Flow, frame queuedFrame, size int, fill func(payload []byte) error) error {
	now := clock.ReadProcessClock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state != stateOpen {
		return net.ErrClosed
	}
	return c.sendLocked(now, batch, flow, frame, size, fill)
}

func (c *Conn) sendLocked(now clock.Instant, batch *Batch, flow protocol.Flow, frame queuedFrame, size int, fill func(payload []byte) error) error {
	circuit := newCircuitPath(flow, frame.flags)
	if c.split != nil && circuit[levelClass] == classData {
		if isTaken, err := c.split.routeFrame(now, batch, flow, frame, size, fill); isTaken {
			return err
		}
	}
	c.window.limit.recordIdentity(now, flow.Identity)
	c.activity.recordFrame(now, flow, clock.ReadCPUTime)
	backgroundDelay := c.frameRate.RecordFrame(now, flow)
	var err error
	canDelay := false
	isBulk := circuit[levelClass] == classData && size > maxSparseSize
	// The order of frames matters only if some of them must wait.
	if c.queue == nil && len(c.output.bytes)+size <= maxWriteSize && c.window.hasRoom(size, isBulk, now) {
		err = fill(appendChunk(&c.output, chunkHeader{frameType: frame.frameType, flags: frame.flags, size: size}))
		if c.window.recordSent(headerSize+size, now) {
			c.appendProbe(now)
		} else {
			canDelay = len(c.output.bytes) < maxDelayedSize
		}
	} else {
		if c.queue == nil {
			c.queue = new(scheduler)
		} else if limit := c.limits.MaxDatagramQueueSize; limit > 0 && frame.flags&protocol.FlagDatagram != 0 && c.queue.root.cost > limit {
			return ErrQueueFull
		} else if !c.queue.hasQuota(circuit, frame.isReliable, size, c.limits.MaxQueueSize) || !c.queue.backlog.admitFrame(now, &frame) {
			return ErrQueueFull
		}
		frame.queuedAt = now
		err = fill(c.queue.enqueue(circuit, frame, size, c.window.computeInterval()))
	}
	switch {
	case err != nil:
		c.discardFrames()
	case canDelay && circuit[levelClass] == classBackground && backgroundDelay > 0:
		c.delayWrite(now, backgroundDelay)
	case canDelay && c.activity.shouldCoalesce(c.sampleInputDelay):
		c.delayWrite(now, coalescingDelay)
	default:
		c.requestWrite(batch)
	}
	return err
}

// DropFlow discards the frames from Send that wait in the data class of flow.
func (c *Conn) DropFlow(flow protocol.Flow) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queue != nil {
		c.queue.dropCircuit(newCircuitPath(flow, 0))
	}
	c.split.dropFlow(flow)
}

// QueueSize returns the bytes that wait to be written.
func (c *Conn) QueueSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queue == nil {
		return len(c.output.bytes)
	}
	return len(c.output.bytes) + c.queue.root.cost
}

// CloseAfterFlush closes the connection once the queued frames are delivered,
// or after timeout. It does not block.
func (c *Conn) CloseAfterFlush(timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state == stateOpen {
		c.state = stateClosing
		if bulk := c.split.getBulk(); bulk != nil {
			c.split.releaseFlows(bulk, clock.Never)
		}
		c.requestWrite(nil)
		time.AfterFunc(timeout, c.Close)
	}
}

// Close drops the queued frames and makes ReadFrame fail. It is idempotent and
// sends no TLS alert, which could block on a silent peer.
func (c *Conn) Close() {
	c.mutex.Lock()
	c.discardFrames()
	if c.split != nil {
		c.split.closeBulk()
	}
	c.mutex.Unlock()
	_ = c.socket.Close()
}

// discardFrames ends the sending side. It requires mutex.
func (c *Conn) discardFrames() {
	c.state = stateClosed
	c.output.release()
	c.queue = nil
	c.cancelDelay()
}
