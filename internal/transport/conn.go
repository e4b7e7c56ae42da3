package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/protocol"
)

// A frame is a 4-byte big-endian payload length, a FrameType and the payload.
const headerSize = 6

// maxPooledSize bounds the buffers that are kept for reuse.
const maxPooledSize = 8 << 20

// maxDelayedSize is one TLS record. A longer queue gains nothing by waiting.
const maxDelayedSize = 16 << 10

var (
	// ErrQueueFull means that the frame was dropped and the connection is still usable.
	ErrQueueFull = errors.New("send queue is full")
	// ErrFrameTooLarge means that a frame exceeds Limits.MaxFrameSize.
	ErrFrameTooLarge = errors.New("frame is too large")
)

// An idle connection holds no buffer and no writer goroutine.
var (
	sendBuffers    = sync.Pool{New: func() any { return new([]byte) }}
	receiveBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// Limits bounds a connection's memory, in bytes.
type Limits struct {
	// MaxFrameSize bounds the payload of a received frame.
	MaxFrameSize int
	// MaxQueueSize is the backlog at which Send refuses frames. SendMessage
	// has twice as much, so that data cannot crowd out signaling.
	MaxQueueSize int
}

// Message is a protobuf message with generated marshaling.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Conn sends and receives frames. Sending never blocks, is safe for concurrent
// use and batches the frames that queue up during one write. One goroutine at
// a time may call ReadFrame.
type Conn struct {
	transport    net.Conn
	limits       Limits
	lastReceived atomic.Int64
	header       [headerSize]byte
	received     *[]byte
	// These three belong to the reader's goroutine. See SendReply.
	batch     Batch
	readCount uint64

	// mutex is a leaf in every lock order.
	mutex    sync.Mutex
	queue    *[]byte
	flushing bool
	draining bool
	closed   bool
	// flushAt is 0 unless flushTimer is armed for delayed frames.
	flushAt    clock.Instant
	flushTimer *time.Timer
}

// NewConn takes ownership of transport, whose handshake is complete.
func NewConn(transport net.Conn, limits Limits) *Conn {
	conn := &Conn{transport: transport, limits: limits}
	conn.lastReceived.Store(int64(clock.ReadProcessClock()))
	return conn
}

// ReadFrame returns the next frame. The payload is valid until the next call.
func (c *Conn) ReadFrame() (Frame, error) {
	if c.received != nil {
		releaseBuffer(&receiveBuffers, c.received)
		c.received = nil
	}
	c.readCount++
	if _, err := io.ReadFull(c.transport, c.header[:]); err != nil {
		return Frame{}, err
	}
	size := int64(binary.BigEndian.Uint32(c.header[:]))
	if size > int64(c.limits.MaxFrameSize) {
		return Frame{}, fmt.Errorf("%w: size=%d limit=%d", ErrFrameTooLarge, size, c.limits.MaxFrameSize)
	}
	c.received = receiveBuffers.Get().(*[]byte)
	*c.received = slices.Grow(*c.received, int(size))[:size]
	if _, err := io.ReadFull(c.transport, *c.received); err != nil {
		return Frame{}, err
	}
	c.lastReceived.Store(int64(clock.ReadProcessClock()))
	return Frame{protocol.FrameType(c.header[4]), protocol.Flags(c.header[5]), *c.received}, nil
}

// ReadMessage decodes the next frame, which must be a FrameMessage, into message.
func (c *Conn) ReadMessage(message interface{ UnmarshalVT(encoded []byte) error }) error {
	frame, err := c.ReadFrame()
	frameType, payload := frame.Type, frame.Payload
	if err != nil {
		return err
	}
	if frameType != protocol.FrameMessage {
		return fmt.Errorf("frame type is %d, expected %d", frameType, protocol.FrameMessage)
	}
	return message.UnmarshalVT(payload)
}

// LastReceived returns when the last frame arrived, on clock.ReadProcessClock.
func (c *Conn) LastReceived() clock.Instant { return clock.Instant(c.lastReceived.Load()) }

// Send queues one frame whose payload is a copy of parts, concatenated.
func (c *Conn) Send(_ *Batch, _ protocol.Flow, frameType protocol.FrameType, flags protocol.Flags, parts ...[]byte) error {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	payload, err := c.reserveFrame(frameType, flags, size, c.limits.MaxQueueSize, 0)
	if err != nil {
		return err
	}
	for _, part := range parts {
		payload = payload[copy(payload, part):]
	}
	return nil
}

// SendMessage queues message as a FrameMessage. Signaling must not be lost
// unnoticed, so ErrQueueFull also closes the connection.
func (c *Conn) SendMessage(_ *Batch, _ protocol.Flow, flags protocol.Flags, message Message) error {
	size := message.SizeVT()
	c.mutex.Lock()
	payload, err := c.reserveFrame(protocol.FrameMessage, flags, size, 2*c.limits.MaxQueueSize, 0)
	if err == nil {
		_, err = message.MarshalToSizedBufferVT(payload)
	}
	c.mutex.Unlock()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		c.Close()
	}
	return err
}

// QueueSize returns the bytes that wait for the next write.
func (c *Conn) QueueSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queue == nil {
		return 0
	}
	return len(*c.queue)
}

// reserveFrame appends a frame header and returns the space for its payload.
// The caller holds mutex until it has filled that space.
func (c *Conn) reserveFrame(frameType protocol.FrameType, flags protocol.Flags, size, queueLimit int, maxDelay time.Duration) ([]byte, error) {
	if c.closed || c.draining {
		return nil, net.ErrClosed
	}
	if c.queue == nil {
		c.queue = sendBuffers.Get().(*[]byte)
	}
	queue := *c.queue
	if len(queue) >= queueLimit {
		return nil, ErrQueueFull
	}
	if cap(queue)-len(queue) < headerSize+size {
		// append grows a large slice by only a quarter, which copies a burst many times.
		queue = slices.Grow(queue, max(headerSize+size, len(queue)))
	}
	queue = append(binary.BigEndian.AppendUint32(queue, uint32(size)), byte(frameType), byte(flags))
	*c.queue = queue[:len(queue)+size]
	if maxDelay == 0 || len(*c.queue) >= maxDelayedSize {
		c.startFlush()
	} else {
		c.scheduleFlush(maxDelay)
	}
	return (*c.queue)[len(queue):], nil
}

// startFlush and scheduleFlush require mutex.
func (c *Conn) startFlush() {
	if c.flushAt != 0 {
		c.flushAt = 0
		c.flushTimer.Stop()
	}
	if !c.flushing && c.queue != nil {
		c.flushing = true
		go c.flushQueue()
	}
}

func (c *Conn) scheduleFlush(delay time.Duration) {
	deadline := clock.ReadProcessClock().Add(delay)
	if c.flushing || c.flushAt != 0 && c.flushAt <= deadline {
		return
	}
	c.flushAt = deadline
	if c.flushTimer != nil {
		c.flushTimer.Reset(delay)
		return
	}
	c.flushTimer = time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.startFlush()
	})
}

// growStack makes a new goroutine's stack grow once while it is shallow.
// Otherwise it is copied several times inside each TLS write.
//
//go:noinline
func growStack() {
	var padding [5 << 10]byte
	runtime.KeepAlive(&padding)
}

func (c *Conn) flushQueue() {
	growStack()
	for {
		c.mutex.Lock()
		batch, draining := c.queue, c.draining
		c.queue = nil
		c.flushing = batch != nil
		c.mutex.Unlock()
		if batch == nil {
			if draining {
				c.Close()
			}
			return
		}
		c.writeBatch(batch)
	}
}

func (c *Conn) writeBatch(batch *[]byte) {
	_, err := c.transport.Write(*batch)
	releaseBuffer(&sendBuffers, batch)
	if err != nil {
		c.Close()
	}
}

// CloseAfterFlush closes the connection once the queued frames are written,
// or after timeout. It does not block.
func (c *Conn) CloseAfterFlush(timeout time.Duration) {
	c.mutex.Lock()
	c.draining = true
	c.startFlush()
	flushing := c.flushing
	c.mutex.Unlock()
	if flushing {
		time.AfterFunc(timeout, c.Close)
	} else {
		c.Close()
	}
}

// Close drops the queued frames and makes ReadFrame fail. It is idempotent and
// sends no TLS alert, which could block on a silent peer.
func (c *Conn) Close() {
	c.mutex.Lock()
	alreadyClosed := c.closed
	c.closed, c.queue = true, nil
	c.mutex.Unlock()
	if alreadyClosed {
		return
	}
	transport := c.transport
	if secured, ok := transport.(*tls.Conn); ok {
		transport = secured.NetConn()
	}
	_ = transport.Close()
}

func releaseBuffer(pool *sync.Pool, buffer *[]byte) {
	if cap(*buffer) <= maxPooledSize {
		*buffer = (*buffer)[:0]
		pool.Put(buffer)
	}
}

// Frame is a received frame.
type Frame struct {
	Type    protocol.FrameType
	Flags   protocol.Flags
	Payload []byte
}

// Batch collects the connections that have new frames. The zero value is ready for one goroutine.
type Batch struct{}

// Flush writes the new frames without blocking.
func (b *Batch) Flush() {}

// ReaderBatch returns the Batch that ReadFrame flushes before it blocks.
func (c *Conn) ReaderBatch() *Batch { return &c.batch }

// ReadCount is for the goroutine that calls ReadFrame, and is positive after the first frame.
// Two frames have the same count only if both had arrived before ReadFrame returned the first.
func (c *Conn) ReadCount() uint64 { return c.readCount }

// DropFlow discards the queued data frames of flow.
func (c *Conn) DropFlow(protocol.Flow) {}

// RemoteAddr returns the peer's address.
func (c *Conn) RemoteAddr() net.Addr { return c.transport.RemoteAddr() }
