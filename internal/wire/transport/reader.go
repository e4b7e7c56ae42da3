package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	// progressInterval is how long a chunk may arrive in pieces before the peer is
	// told that bytes still arrive. Its liveness probes wait behind that chunk.
	progressInterval = 100 * time.Millisecond
	// minReportedDelay is the least wait for the CPU that the answer to a probe reports.
	minReportedDelay = time.Millisecond
	// inputDelayInterval is the least time between two measurements of that wait.
	inputDelayInterval = 50 * time.Millisecond
)

// Frame is a received frame.
type Frame struct {
	Type    protocol.FrameType
	Flags   protocol.Flags
	Payload []byte
}

// DecodeMessage decodes the frame, which must be a FrameMessage, into message.
func (f Frame) DecodeMessage(message interface{ UnmarshalVT(encoded []byte) error }) error {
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
	// isInChunk says that the socket has been read for the current chunk, or that its header is complete.
	isInChunk bool
	// partialSince is the start of a run of reads that all ended inside a chunk, or 0.
	partialSince clock.Instant
	// inputDelay is how long the socket's input waits for this process's CPU. nextMeasurementAt is clock.Never during a measurement.
	inputDelay, nextMeasurementAt atomic.Int64
	scratch                       [lateAcknowledgmentSize]byte
	// lanes holds the frames that are arriving, and at returnedLane the one that ReadFrame returned last. Their sizes add up to heldSize.
	returnedLane, heldSize int
	lanes                  [1 + laneCount]buffer
}

// ReaderBatch returns the Batch of the goroutine that calls ReadFrame, which flushes it before it blocks or fails.
func (c *Conn) ReaderBatch() *Batch {
	if c.split != nil && c.split.bulkBatch != nil {
		return c.split.bulkBatch
	}
	return &c.reader.batch
}

// ReadFrame returns the next frame. Its payload is valid until the next call.
func (c *Conn) ReadFrame() (Frame, error) {
	r := &c.reader
	r.heldSize -= len(r.lanes[r.returnedLane].bytes)
	r.lanes[r.returnedLane].release()
	for {
		header, err := c.readChunk()
		if err != nil {
			r.batch.Flush()
			return Frame{}, err
		}
		if header.frameType != frameHop && (header.lane == 0 || header.isLast) {
			r.returnedLane = header.lane
			return Frame{Type: header.frameType, Flags: header.flags, Payload: r.lanes[header.lane].bytes}, nil
		}
	}
}

// ReadFrames calls handleFrame for each frame, until it or the connection fails. It then closes the connection
// and returns that error. The caller has made its last use of the peer's certificates.
func (c *Conn) ReadFrames(handleFrame func(Frame) error) (err error) {
	if secured, ok := c.stream.(*tls.Conn); ok {
		// This slice is the connection's own. Its certificates would be a quarter of an idle connection's objects.
		clear(secured.ConnectionState().PeerCertificates)
	}
	if c.split != nil {
		c.split.setHandler(handleFrame)
		handleFrame = c.split.receiveMainFrame
	}
	for err == nil {
		var frame Frame
		if frame, err = c.ReadFrame(); err == nil {
			err = handleFrame(frame)
			c.countSlotFrame()
		}
	}
	c.reader.batch.Flush()
	if c.socket.releaseSlot(); c.split != nil {
		err = c.split.endDeliveries(err)
	}
	c.Close()
	return err
}

// readChunk handles one of the hop's own chunks, or appends another to its lane.
func (c *Conn) readChunk() (chunkHeader, error) {
	r := &c.reader
	r.isInChunk = false
	if _, err := io.ReadFull(c.stream, r.scratch[:headerSize]); err != nil {
		return chunkHeader{}, err
	}
	r.isInChunk = true
	header := parseChunkHeader(r.scratch[:])
	if err := r.checkHeader(header, c.limits.MaxFrameSize); err != nil {
		return header, err
	}
	if header.frameType == frameHop {
		return header, c.readHopChunk(header.flags, r.scratch[:header.size])
	}
	r.heldSize += header.size
	_, err := io.ReadFull(c.stream, r.lanes[header.lane].extend(header.size))
	if err == nil {
		r.receivedCount.Add(uint32(headerSize + header.size))
	}
	return header, err
}

func (r *reader) checkHeader(header chunkHeader, maxFrameSize int) error {
	maxHeldSize := maxFrameSize + (laneCount-1)*protocol.MaxDataFrameSize
	switch {
	case header.frameType == frameHop:
		if header.size%acknowledgmentSize != 0 || header.size > lateAcknowledgmentSize {
			return fmt.Errorf("%w: type=%d size=%d", ErrInvalidChunk, header.frameType, header.size)
		}
	case header.lane > laneCount:
		return fmt.Errorf("%w: lane=%d limit=%d", ErrInvalidChunk, header.lane, laneCount)
	case len(r.lanes[header.lane].bytes)+header.size > maxFrameSize:
		return fmt.Errorf("%w: size=%d limit=%d", ErrFrameTooLarge, len(r.lanes[header.lane].bytes)+header.size, maxFrameSize)
	case header.lane != 0 && r.heldSize+header.size > maxHeldSize:
		return fmt.Errorf("%w: incomplete_size=%d limit=%d", ErrInvalidChunk, r.heldSize+header.size, maxHeldSize)
	}
	return nil
}

func (c *Conn) readHopChunk(flags protocol.Flags, payload []byte) error {
	if _, err := io.ReadFull(c.stream, payload); err != nil {
		return err
	}
	r := &c.reader
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(payload) == probeSize {
		c.split.handleProbeFlags(&r.batch, flags)
		c.acknowledgment = binary.BigEndian.AppendUint32(c.acknowledgment[:0], r.receivedCount.Load())
		c.acknowledgment = binary.BigEndian.AppendUint32(c.acknowledgment, toMicroseconds(c.socket.lastReceived()))
		if delay := c.sampleInputDelay(); delay >= minReportedDelay {
			c.acknowledgment = binary.BigEndian.AppendUint32(c.acknowledgment, uint32(delay.Microseconds()))
		}
		c.requestWrite(&r.batch)
		return nil
	}

	offset := binary.BigEndian.Uint32(payload)
	if !c.window.acknowledge(offset) {
		return fmt.Errorf("%w: acknowledged=%d, expected %d to %d", ErrInvalidChunk, offset, c.window.acknowledged, c.window.sent)
	}
	if len(payload) >= timedAcknowledgmentSize {
		if answered, isAnswer := c.window.takeProbe(offset); isAnswer {
			// The bytes that a shorter answer lacks count as 0.
			clear(r.scratch[len(payload):])
			c.window.limit.observe(&delaySample{
				probe: answered, answeredAt: c.socket.lastReceived(), wall: time.Duration(time.Now().UnixNano()), arrivalUs: binary.BigEndian.Uint32(r.scratch[4:]),
				lateness: queueDelays{forward: time.Duration(binary.BigEndian.Uint32(r.scratch[8:])) * time.Microsecond, reverse: c.sampleInputDelay()},
			}, c.socket.readKernelState)
		}
	}
	if c.queue != nil || c.state == stateClosing {
		c.requestWrite(&r.batch)
	}
	return nil
}

// sampleInputDelay returns the last measurement, and starts another if one is due. It requires mutex.
func (c *Conn) sampleInputDelay() time.Duration {
	r := &c.reader
	if (c.socket.raw != nil || c.socket.tryWriter != nil) && int64(c.socket.lastReceived()) >= r.nextMeasurementAt.Load() {
		r.nextMeasurementAt.Store(int64(clock.Never))
		go func() {
			r.inputDelay.Store(int64(overload.MeasureInputDelay()))
			r.nextMeasurementAt.Store(int64(clock.ReadProcessClock().Add(inputDelayInterval)))
		}()
	}
	return time.Duration(r.inputDelay.Load())
}

// prepareRead is called by the socket before each read that may block.
func (c *Conn) prepareRead() {
	r := &c.reader
	switch receivedAt := c.socket.lastReceived(); {
	case !r.isInChunk:
		r.isInChunk = true
		r.partialSince = 0
	case r.partialSince == 0:
		r.partialSince = receivedAt
	case receivedAt.Sub(r.partialSince) >= progressInterval:
		r.partialSince = receivedAt
		c.mutex.Lock()
		c.acknowledgeInput()
		c.requestWrite(&r.batch)
		c.mutex.Unlock()
	}
	// A yield lasts a whole pass over the input, so one for each record would leave a link as little as one device gets.
	if len(r.batch.conns) > 0 && !c.socket.hasMoreInput {
		c.yielder.Yield()
	}
	r.batch.Flush()
}
