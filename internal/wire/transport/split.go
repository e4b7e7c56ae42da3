package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// A hop that loses packets splits into its main connection and a bulk connection, so that small frames do not wait
// for the retransmissions of large ones. Invariant: the owner gets the frames of one flow and class in the order of
// their sending, one at a time, and every message. Only frames that may be dropped take the bulk connection.
// journal/lossy-lines.md has the alternatives.

// These frames belong to the split. A peer gets them only after it has sent a request or an offer.
const (
	// frameFence has a serial number, and is sent on both connections. The bulk connection's reader waits at it until the main one's has passed it.
	frameFence protocol.FrameType = firstSplitType + iota
	// frameRelease has a serial number, and follows a flow's frames on the bulk connection. frameReleased answers it on the main one.
	frameRelease
	frameReleased
	// frameAbort completes a fragmented frame, which the receiver discards.
	frameAbort
	frameKeepalive
	// frameBulkClosed says that no more frames of the bulk connection may be delivered.
	frameBulkClosed

	firstSplitType = 120
	serialSize     = 8
)

func isSplitType(frameType protocol.FrameType) bool {
	return frameType >= firstSplitType && frameType <= frameBulkClosed
}

const (
	// splitTickInterval is the time between two keepalives on each connection of a split hop.
	splitTickInterval = time.Second
	// The bulk connection closes once either one has been silent for splitSilenceTimeout and splitSilenceRoundTrips.
	splitSilenceTimeout    = 3 * time.Second
	splitSilenceRoundTrips = 4
	bulkIdleTimeout        = 10 * time.Second
	// maxBlockedOutputSize bounds the fences and offers for a peer that does not read, which no window does.
	maxBlockedOutputSize = 2 * maxWriteSize
)

// splitter is the part of a main connection that manages its bulk connection. The lock order is
// deliveryMutex, the owner's locks, main.mutex, and the bulk connection's mutex.
type splitter struct {
	main *Conn
	// A client has dial, and a server has acceptor.
	dial     BulkDialFunc
	acceptor *BulkAcceptor
	peerKey  keyDigest

	// bulk is nil unless the hop is split. It changes under main.mutex.
	bulk atomic.Pointer[bulkConn]
	// lastReceivedAt is the clock.Instant of the last byte of the bulk connections that have closed.
	lastReceivedAt atomic.Int64
	// passedFence is the serial number of the last frameFence of the main connection.
	passedFence atomic.Uint64

	// main.mutex guards these. cancelAttempt is nil unless a bulk connection is being opened.
	trigger       splitTrigger
	cancelAttempt context.CancelFunc
	lastSerial    uint64

	// deliveryMutex is held while handleFrame runs, and guards the fields below.
	deliveryMutex sync.Mutex
	handleFrame   func(Frame) error
	// bulkBatch is set while the bulk connection's reader runs handleFrame.
	bulkBatch *Batch
	// failure, once set, ends the deliveries.
	failure error
}

// bulkConn is a bulk connection. Its main connection's mutex guards timer and flows.
type bulkConn struct {
	*Conn
	createdAt clock.Instant
	timer     *time.Timer
	flows     flowTable
	// usedAt is the clock.Instant of the owner's last frame in either direction.
	usedAt atomic.Int64
	// fencePassed has capacity 1, and wakes the reader. closed ends the deliveries of this connection.
	fencePassed, closed chan struct{}
}

// attach makes secured the bulk connection, or closes it if attempt has ended.
func (s *splitter) attach(attempt context.Context, secured *tls.Conn) {
	// It keeps the kernel's retransmission timeout, because a false one costs throughput.
	bulk := &bulkConn{Conn: newConn(secured, s.main.limits), createdAt: clock.ReadProcessClock(), fencePassed: make(chan struct{}, 1), closed: make(chan struct{})}
	bulk.usedAt.Store(int64(bulk.createdAt))
	s.main.mutex.Lock()
	defer s.main.mutex.Unlock()
	if attempt.Err() != nil {
		bulk.Close()
		return
	}
	s.endAttempt()
	s.bulk.Store(bulk)
	bulk.timer = time.AfterFunc(splitTickInterval, func() { s.handleTick(bulk) })
	go func() {
		_ = bulk.ReadFrames(func(frame Frame) error { return s.receiveBulkFrame(bulk, frame) })
		s.main.mutex.Lock()
		defer s.main.mutex.Unlock()
		if s.bulk.Load() == bulk {
			s.closeBulkAndNotify()
		}
	}()
}

// handleTick finds a silent connection, which the owner cannot see while the other one carries frames.
func (s *splitter) handleTick(bulk *bulkConn) {
	now := clock.ReadProcessClock()
	s.main.mutex.Lock()
	defer s.main.mutex.Unlock()
	if s.bulk.Load() != bulk {
		return
	}
	// The main connection had no keepalives before the split.
	silence := now.Sub(min(max(s.main.socket.lastReceived(), bulk.createdAt), bulk.socket.lastReceived()))
	isIdle := len(bulk.flows.byFlow) == 0 && now.Sub(clock.Instant(bulk.usedAt.Load())) >= bulkIdleTimeout
	if isIdle || silence >= splitSilenceTimeout+splitSilenceRoundTrips*s.main.window.limit.latency.Smoothed() {
		s.closeBulkAndNotify()
		return
	}
	s.main.sendOwnFrame(nil, frameKeepalive, nil)
	bulk.lockAndSendOwnFrame(nil, frameKeepalive, nil)
	s.releaseFlows(bulk, now.Add(-splitTickInterval))
	bulk.timer.Reset(splitTickInterval)
}

// closeBulkAndNotify is closeBulk for a hop that continues. The notice precedes the flows that return. It requires main.mutex.
func (s *splitter) closeBulkAndNotify() {
	s.main.sendOwnFrame(nil, frameBulkClosed, nil)
	s.closeBulk()
}

// closeBulk ends the bulk connection or the attempt at one, and returns the flows to the main one.
// The frames on their way are dropped, and the endpoints retransmit them. It requires main.mutex.
func (s *splitter) closeBulk() {
	s.endAttempt()
	bulk := s.bulk.Load()
	if bulk == nil {
		return
	}
	s.lastReceivedAt.Store(int64(bulk.socket.lastReceived()))
	s.bulk.Store(nil)
	close(bulk.closed)
	bulk.timer.Stop()
	bulk.Close()
	s.trigger.recordClose(clock.ReadProcessClock(), bulk.createdAt)
	for _, moved := range bulk.flows.byFlow {
		s.returnFlow(nil, bulk, moved)
	}
}

func (s *splitter) lastReceived() clock.Instant {
	if bulk := s.bulk.Load(); bulk != nil {
		return bulk.socket.lastReceived()
	}
	return clock.Instant(s.lastReceivedAt.Load())
}

// canStartExchange reports whether the main connection takes a fence or a step of an attempt. It requires main.mutex.
func (s *splitter) canStartExchange() bool {
	return s.main.state == stateOpen && len(s.main.output.bytes) <= maxBlockedOutputSize
}

// sendOwnFrame sends a frame of the split ahead of every queued one. It requires mutex.
func (c *Conn) sendOwnFrame(batch *Batch, frameType protocol.FrameType, payload []byte) {
	c.sendOwnChunk(batch, chunkHeader{frameType: frameType, size: len(payload)}, payload)
}

func (c *Conn) sendOwnChunk(batch *Batch, header chunkHeader, payload []byte) {
	if c.state == stateClosed {
		return
	}
	copy(appendChunk(&c.output, header), payload)
	if now := clock.ReadProcessClock(); header.frameType != frameHop && c.window.recordSent(headerSize+header.size, now) {
		c.appendProbe(now)
	}
	c.requestWrite(batch)
}

func (b *bulkConn) lockAndSendOwnFrame(batch *Batch, frameType protocol.FrameType, payload []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sendOwnFrame(batch, frameType, payload)
}

// setHandler starts the deliveries.
func (s *splitter) setHandler(handleFrame func(Frame) error) {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	s.handleFrame = handleFrame
}

// endDeliveries returns the first cause of the hop's end, once handleFrame has returned for the last time.
func (s *splitter) endDeliveries(cause error) error {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	if s.failure == nil {
		s.failure = cause
	}
	return s.failure
}

func (s *splitter) receiveMainFrame(frame Frame) error {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	switch {
	case s.failure != nil:
	case !isSplitType(frame.Type):
		s.failure = s.handleFrame(frame)
	default:
		s.failure = s.handleSplitFrame(frame)
	}
	return s.failure
}

func (s *splitter) handleSplitFrame(frame Frame) error {
	serial, err := parseSerial(frame)
	if err != nil {
		return err
	}
	s.main.mutex.Lock()
	defer s.main.mutex.Unlock()
	if frame.Type == frameFence {
		s.passedFence.Store(serial)
	}
	switch bulk := s.bulk.Load(); {
	case frame.Type == frameBulkClosed && bulk == nil:
		s.endAttempt()
	case frame.Type == frameBulkClosed:
		// The peer's notice may concern an earlier bulk connection, while it still reads this one.
		s.closeBulkAndNotify()
	case bulk == nil:
	case frame.Type == frameFence:
		select {
		case bulk.fencePassed <- struct{}{}:
		default:
		}
	case frame.Type == frameReleased && bulk.flows.byRelease[serial] != nil:
		s.returnFlow(&s.main.reader.batch, bulk, bulk.flows.byRelease[serial])
	}
	return nil
}

// receiveBulkFrame runs on the bulk connection's reader. An error closes only that connection, unless it is the owner's.
func (s *splitter) receiveBulkFrame(bulk *bulkConn, frame Frame) error {
	batch := &bulk.reader.batch
	serial, err := parseSerial(frame)
	switch {
	case err != nil:
		return err
	case frame.Type == frameRelease:
		return s.answerRelease(batch, frame.Payload)
	case frame.Type == frameFence:
		return s.waitForFence(bulk, serial)
	case isSplitType(frame.Type):
		return nil
	}
	bulk.usedAt.Store(int64(bulk.socket.lastReceived()))
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	if s.failure != nil || s.bulk.Load() != bulk {
		return net.ErrClosed
	}
	s.bulkBatch = batch
	s.failure = s.handleFrame(frame)
	s.bulkBatch = nil
	if s.failure != nil {
		s.main.Close()
	}
	return s.failure
}

// answerRelease also answers while the hop is closing, because an error would drop the frames that it is flushing.
func (s *splitter) answerRelease(batch *Batch, serial []byte) error {
	s.main.mutex.Lock()
	defer s.main.mutex.Unlock()
	if s.main.state == stateClosed {
		return net.ErrClosed
	}
	answer := queuedFrame{frameType: frameReleased, flags: protocol.FlagUrgent, isReliable: true}
	return s.main.sendLocked(clock.ReadProcessClock(), batch, protocol.Flow{}, answer, len(serial), newCopier(serial))
}

func (s *splitter) waitForFence(bulk *bulkConn, serial uint64) error {
	for s.passedFence.Load() < serial {
		bulk.reader.batch.Flush()
		select {
		case <-bulk.fencePassed:
		case <-bulk.closed:
			return net.ErrClosed
		}
	}
	return nil
}

// parseSerial returns 0 for a type of frame that has no serial number.
func parseSerial(frame Frame) (uint64, error) {
	if frame.Type < frameFence || frame.Type > frameReleased {
		return 0, nil
	}
	if len(frame.Payload) != serialSize {
		return 0, fmt.Errorf("%w: type=%d size=%d, expected %d", ErrInvalidChunk, frame.Type, len(frame.Payload), serialSize)
	}
	return binary.BigEndian.Uint64(frame.Payload), nil
}
