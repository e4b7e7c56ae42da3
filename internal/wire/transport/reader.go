package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// progressInterval is how long a chunk may arrive in pieces before the peer is
// told that bytes still arrive. Its liveness probes wait behind that chunk.
const progressInterval = 100 * time.Millisecond

// Frame is a received frame.
type Frame struct {
	Type    protocol.FrameType
	Flags   protocol.Flags
	Payload []byte
}

type decodable interface{ UnmarshalVT(encoded []byte) error }

// DecodeMessage decodes the frame, which must be a FrameMessage, into message.
func (f Frame) DecodeMessage(message decodable) error {
	if f.Type != protocol.FrameMessage {
		return fmt.Errorf("frame type is %d, expected %d", f.Type, protocol.FrameMessage)
	}
	return message.UnmarshalVT(f.Payload)
}

// reader is the state of the goroutine that calls ReadFrame.
type reader struct {
	batch Batch
	// receivedCount is what an acknowledgment reports. The writer reads it.
	receivedCount atomic.Uint32
	// chunkReadCount counts the socket's reads for the current chunk.
	chunkReadCount int
	// isInPayload says that header is that of the current chunk.
	isInPayload bool
	header      chunkHeader
	// partialSince is the start of a run of reads that all ended inside a chunk, or 0.
	partialSince clock.Instant
	scratch      [lateAcknowledgmentSize]byte
	// payload belongs to the current chunk, or else to the frame that ReadFrame returned last.
	payload *buffer
	// lanes holds the incomplete frames, whose sizes add up to laneSize. It is nil until the first fragment.
	lanes    *[laneCount]*buffer
	laneSize int
}

// ReaderBatch returns the Batch of the goroutine that calls ReadFrame, which flushes it before it blocks or fails.
func (c *Conn) ReaderBatch() *Batch { return &c.reader.batch }

// ReadFrame returns the next frame. Its payload is valid until the next call.
func (c *Conn) ReadFrame() (Frame, error) {
	r := &c.reader
	r.payload.release()
	r.payload = nil
	for {
		if err := c.readChunk(); err != nil {
			r.batch.Flush()
			return Frame{}, err
		}
		if r.payload != nil {
			return Frame{Type: r.header.frameType, Flags: r.header.flags, Payload: r.payload.bytes}, nil
		}
	}
}

// ReadMessage decodes the next frame, which must be a FrameMessage, into message.
func (c *Conn) ReadMessage(message decodable) error {
	frame, err := c.ReadFrame()
	if err != nil {
		return err
	}
	return frame.DecodeMessage(message)
}

// ReadFrames calls handleFrame for each frame, until it or the connection fails. It then closes the connection
// and returns that error. The caller has made its last use of the peer's certificates.
func (c *Conn) ReadFrames(handleFrame func(Frame) error) (err error) {
	if secured, ok := c.stream.(*tls.Conn); ok {
		// This slice is the connection's own. Its certificates would be a quarter of an idle connection's objects.
		clear(secured.ConnectionState().PeerCertificates)
	}
	for err == nil {
		var frame Frame
		if frame, err = c.ReadFrame(); err == nil {
			err = handleFrame(frame)
		}
	}
	c.reader.batch.Flush()
	c.Close()
	return err
}

// readChunk sets reader.payload if the chunk completes a frame.
func (c *Conn) readChunk() error {
	r := &c.reader
	r.chunkReadCount = 0
	if _, err := io.ReadFull(c.stream, r.scratch[:headerSize]); err != nil {
		return err
	}
	r.header = parseChunkHeader(r.scratch[:])
	payload, err := c.reservePayload(r.header)
	if err != nil {
		return err
	}
	r.isInPayload = true
	if _, err := io.ReadFull(c.stream, payload); err != nil {
		return err
	}
	r.isInPayload = false
	if r.header.frameType == frameHop {
		return c.handleHopChunk(r.scratch[:r.header.size])
	}
	r.receivedCount.Add(uint32(headerSize + r.header.size))
	if r.header.lane != 0 && r.header.isLast {
		r.payload = r.lanes[r.header.lane-1]
		r.lanes[r.header.lane-1] = nil
		r.laneSize -= r.payload.size()
	}
	return nil
}

// reservePayload checks header, and returns the space for its payload.
func (c *Conn) reservePayload(header chunkHeader) ([]byte, error) {
	if header.frameType != frameHop {
		target, err := c.selectBuffer(header)
		if err != nil {
			return nil, err
		}
		return extendBuffer(target, header.size), nil
	}
	if !slices.Contains([]int{probeSize, acknowledgmentSize, timedAcknowledgmentSize, lateAcknowledgmentSize}, header.size) {
		return nil, fmt.Errorf("%w: type=%d size=%d", ErrInvalidChunk, header.frameType, header.size)
	}
	return c.reader.scratch[:header.size], nil
}

// selectBuffer checks the limits, and returns the buffer that the chunk's payload extends.
func (c *Conn) selectBuffer(header chunkHeader) (**buffer, error) {
	r := &c.reader
	target := &r.payload
	if header.lane > laneCount {
		return nil, fmt.Errorf("%w: lane=%d limit=%d", ErrInvalidChunk, header.lane, laneCount)
	}
	if header.lane != 0 {
		if r.lanes == nil {
			r.lanes = new([laneCount]*buffer)
		}
		target = &r.lanes[header.lane-1]
		r.laneSize += header.size
	}
	maxSize := c.limits.MaxFrameSize
	if size := (*target).size() + header.size; size > maxSize {
		return nil, fmt.Errorf("%w: size=%d limit=%d", ErrFrameTooLarge, size, maxSize)
	}
	if limit := maxSize + (laneCount-1)*protocol.MaxDataFrameSize; r.laneSize > limit {
		return nil, fmt.Errorf("%w: incomplete_size=%d limit=%d", ErrInvalidChunk, r.laneSize, limit)
	}
	return target, nil
}

func (c *Conn) handleHopChunk(payload []byte) error {
	r := &c.reader
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(payload) == probeSize {
		c.owed.hasProbe = true
		c.owed.probeOffset = r.receivedCount.Load()
		c.owed.probeArrivalUs = toMicroseconds(c.LastReceived())
		c.owed.probeDelayUs = uint32(c.sampleInputDelay().Microseconds())
		c.requestWrite(&r.batch)
		return nil
	}

	offset := binary.BigEndian.Uint32(payload)
	if len(payload) >= timedAcknowledgmentSize {
		if answered, isAnswer := c.window.takeProbe(offset); isAnswer {
			sample := &delaySample{probe: answered, answeredAt: c.LastReceived(), wall: time.Now(), arrivalUs: binary.BigEndian.Uint32(payload[4:])}
			sample.lateness.reverse = c.sampleInputDelay()
			if len(payload) == lateAcknowledgmentSize {
				sample.lateness.forward = time.Duration(binary.BigEndian.Uint32(payload[timedAcknowledgmentSize:])) * time.Microsecond
			}
			c.window.limit.observe(sample, c.socket.readKernelState)
		}
	}
	if !c.window.acknowledge(offset) {
		return fmt.Errorf("%w: acknowledged=%d, expected %d to %d", ErrInvalidChunk, offset, c.window.acknowledged, c.window.sent)
	}
	if c.queue != nil || c.state == stateClosing {
		c.requestWrite(&r.batch)
	}
	return nil
}

// prepareRead is called by the socket before each read that may block.
func (c *Conn) prepareRead() {
	r := &c.reader
	isPartial := r.isInPayload || r.chunkReadCount > 0
	r.chunkReadCount++
	switch receivedAt := c.LastReceived(); {
	case !isPartial:
		r.partialSince = 0
	case r.partialSince == 0:
		r.partialSince = receivedAt
	case receivedAt.Sub(r.partialSince) >= progressInterval:
		r.partialSince = receivedAt
		c.mutex.Lock()
		c.owed.isDue = true
		c.requestWrite(&r.batch)
		c.mutex.Unlock()
	}
	// A yield lasts a whole pass over the input, so one for each record would leave a link as little as one device gets.
	if len(r.batch.conns) > 0 && !c.socket.hasMoreInput {
		c.yielder.Yield()
	}
	r.batch.Flush()
}
