package transport

import (
	"encoding/binary"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// This file selects the connection of each flow's data class. Every method requires the main connection's mutex.

const (
	// maxMovedFlows bounds a flowTable. Further flows stay on the main connection.
	maxMovedFlows = 4096
	// maxHeldSize is the cost of held frames above which a flow is bulk again, and stays where it is.
	maxHeldSize = 8 << 10
)

// flowTable holds the flows whose data class takes the bulk connection. The zero value is empty.
type flowTable struct {
	byFlow    map[protocol.Flow]*movedFlow
	byRelease map[uint64]*movedFlow
	// heldSize is the sum of that of the flows.
	heldSize int
}

// movedFlow is a flow that has sent a large frame. It returns to the main connection once the peer has
// handled its frames, because a reader that waited for them there would delay every small frame.
type movedFlow struct {
	flow protocol.Flow
	// lastLargeAt is when it sent its last large frame.
	lastLargeAt clock.Instant
	// release is the serial number of its unanswered frameRelease, or 0. Meanwhile its frames are held, at a cost of heldSize.
	release  uint64
	held     []queuedFrame
	heldSize int
	// holdsMessage says that a held frame is reliable, so that the flow must return.
	holdsMessage bool
}

// endRelease returns the frames that moved has held.
func (t *flowTable) endRelease(moved *movedFlow) []queuedFrame {
	held := moved.held
	delete(t.byRelease, moved.release)
	t.heldSize -= moved.heldSize
	*moved = movedFlow{flow: moved.flow, lastLargeAt: moved.lastLargeAt}
	return held
}

// routeFrame takes a frame of the data class, with the arguments of Conn.send, unless it belongs on the main connection.
func (s *splitter) routeFrame(now clock.Instant, batch *Batch, flow protocol.Flow, frame queuedFrame, size int, fill func([]byte) error) (isTaken bool, err error) {
	isLarge := size > maxSparseSize && !frame.isReliable
	bulk := s.bulk.Load()
	if bulk == nil {
		if isLarge && s.trigger.recordFrame(now, size, &s.main.window) {
			s.requestBulk(batch)
		}
		return false, nil
	}
	moved := bulk.flows.byFlow[flow]
	if moved == nil && isLarge {
		moved = s.moveFlow(batch, bulk, flow)
	}
	if moved == nil {
		return false, nil
	}
	if isLarge {
		moved.lastLargeAt = now
		bulk.usedAt.Store(int64(now))
	}
	cost := size + frameOverhead
	switch {
	case frame.isReliable:
		moved.holdsMessage = true
		s.releaseFlow(batch, bulk, moved)
	case moved.release != 0 && !moved.holdsMessage && moved.heldSize+cost > maxHeldSize:
		for _, held := range bulk.flows.endRelease(moved) {
			_ = bulk.sendCopy(batch, flow, held, held.payload.bytes)
			held.payload.release()
		}
	}
	if moved.release == 0 {
		return true, bulk.sendOrDrop(batch, flow, frame, size, fill)
	}
	if limit := s.main.limits.MaxQueueSize; bulk.flows.heldSize > 2*limit || bulk.flows.heldSize > limit && !frame.isReliable {
		return true, ErrQueueFull
	}
	if err = fill(frame.payload.extend(size)); err == nil {
		moved.held = append(moved.held, frame)
		moved.heldSize += cost
		bulk.flows.heldSize += cost
	}
	return true, err
}

// sendOrDrop reports the failure of the bulk connection as a dropped frame, since the hop is still usable.
func (b *bulkConn) sendOrDrop(batch *Batch, flow protocol.Flow, frame queuedFrame, size int, fill func([]byte) error) error {
	if b.send(batch, flow, frame, size, fill) != nil {
		return ErrQueueFull
	}
	return nil
}

// moveFlow moves flow to the bulk connection with its queued frames. It returns nil if flow must stay.
func (s *splitter) moveFlow(batch *Batch, bulk *bulkConn, flow protocol.Flow) *movedFlow {
	main := s.main
	var circuit *node
	if main.queue != nil {
		circuit, _ = main.queue.findCircuit(newCircuitPath(flow, 0))
	}
	hasMessage := circuit != nil && slices.ContainsFunc(circuit.frames, func(frame queuedFrame) bool { return frame.isReliable })
	if hasMessage || len(bulk.flows.byFlow) == maxMovedFlows || !s.canStartExchange() {
		return nil
	}
	s.lastSerial++
	serial := binary.BigEndian.AppendUint64(nil, s.lastSerial)
	main.sendOwnFrame(batch, frameFence, serial)
	bulk.lockAndSendOwnFrame(batch, frameFence, serial)
	if circuit != nil && circuit.lane != 0 {
		main.sendOwnChunk(batch, chunkHeader{frameType: frameAbort, lane: circuit.lane, isLast: true}, nil)
	}
	for circuit != nil && len(circuit.frames) > 0 {
		_ = bulk.sendCopy(batch, flow, circuit.frames[0], circuit.frames[0].payload.bytes)
		main.queue.removeFirst(circuit)
	}
	if bulk.flows.byFlow == nil {
		bulk.flows.byFlow, bulk.flows.byRelease = map[protocol.Flow]*movedFlow{}, map[uint64]*movedFlow{}
	}
	moved := &movedFlow{flow: flow}
	bulk.flows.byFlow[flow] = moved
	return moved
}

// releaseFlow starts the return of moved, unless it has started.
func (s *splitter) releaseFlow(batch *Batch, bulk *bulkConn, moved *movedFlow) {
	if moved.release != 0 {
		return
	}
	s.lastSerial++
	moved.release = s.lastSerial
	bulk.flows.byRelease[moved.release] = moved
	if bulk.sendCopy(batch, moved.flow, queuedFrame{frameType: frameRelease, isReliable: true}, binary.BigEndian.AppendUint64(nil, moved.release)) != nil {
		// Its reader then returns every flow.
		bulk.Close()
	}
}

// releaseFlows starts the return of the flows that have sent no large frame after cutoff.
func (s *splitter) releaseFlows(bulk *bulkConn, cutoff clock.Instant) {
	for _, moved := range bulk.flows.byFlow {
		if moved.lastLargeAt <= cutoff {
			s.releaseFlow(nil, bulk, moved)
		}
	}
}

// returnFlow sends what moved has held, as new frames.
func (s *splitter) returnFlow(batch *Batch, bulk *bulkConn, moved *movedFlow) {
	main := s.main
	delete(bulk.flows.byFlow, moved.flow)
	for _, held := range bulk.flows.endRelease(moved) {
		payload := held.payload
		held.payload = buffer{}
		if main.state != stateClosed && main.sendLocked(clock.ReadProcessClock(), batch, moved.flow, held, len(payload.bytes), newCopier(payload.bytes)) != nil && held.isReliable {
			// A message is never dropped unnoticed.
			main.discardFrames()
			go main.Close()
		}
		payload.release()
	}
	if main.state == stateClosing {
		main.requestWrite(batch)
	}
}

// dropFlow is Conn.DropFlow for what is not on the main connection.
func (s *splitter) dropFlow(flow protocol.Flow) {
	if bulk := s.getBulk(); bulk != nil && bulk.flows.byFlow[flow] != nil {
		bulk.DropFlow(flow)
		moved := bulk.flows.byFlow[flow]
		moved.held = slices.DeleteFunc(moved.held, func(frame queuedFrame) bool { return !frame.isReliable })
	}
}

// getBulk returns nil unless the hop is split. s may be nil.
func (s *splitter) getBulk() *bulkConn {
	if s == nil {
		return nil
	}
	return s.bulk.Load()
}

// hasMovedFlows reports whether the peer may not have handled a frame of the bulk connection. s may be nil.
func (s *splitter) hasMovedFlows() bool {
	bulk := s.getBulk()
	return bulk != nil && len(bulk.flows.byFlow) > 0
}

// sendCopy sends a frame with payload, and with the type, flags and reliability of model.
func (c *Conn) sendCopy(batch *Batch, flow protocol.Flow, model queuedFrame, payload []byte) error {
	return c.send(batch, flow, queuedFrame{frameType: model.frameType, flags: model.flags, isReliable: model.isReliable}, len(payload), newCopier(payload))
}

func newCopier(source []byte) func([]byte) error {
	return func(payload []byte) error {
		copy(payload, source)
		return nil
	}
}
