package stream

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// Preload queues early data, whatever the limits are.
func (m *Machine) Preload(data []byte) { m.sender.push(m.account, data) }

// Write queues as much of data as fits, and returns the count. It must not follow CloseWrite.
func (m *Machine) Write(data []byte) int {
	count := min(len(data), m.sender.countFreeBytes(m.account))
	m.sender.push(m.account, data[:count])
	return count
}

// IsWritable reports whether Write would accept a useful amount.
func (m *Machine) IsWritable() bool {
	return m.sender.countFreeBytes(m.account) >= min(max(m.sender.buffer.size()/4, 1), maxSegmentSize)
}

// WriteDatagram sends payload once, or drops it if the flow has no circuit.
func (m *Machine) WriteDatagram(now clock.Instant, payload []byte) {
	if m.link != linkAttached {
		return
	}
	m.leaveFailedRoute(now)
	m.account.recordTransmission()
	outgoing := Segment{Flags: FlagDatagram, Payload: payload}
	if m.recovery.request != 0 {
		m.transmit(now, m.route, protocol.FlagDatagram, outgoing)
		return
	}
	// One datagram in each round trip is acknowledged, so that a failed route is noticed.
	outgoing.Flags |= FlagAckSoon
	m.transmitRequest(now, protocol.FlagDatagram, outgoing)
}

// HasUnreadData reports whether Read or ReadDatagram has something to return.
func (m *Machine) HasUnreadData() bool { return m.receiver.buffer.size() > 0 }

// Read moves received data to destination, and returns the count.
func (m *Machine) Read(now clock.Instant, destination []byte) int {
	return m.receiver.read(now, m.account, destination)
}

// ReadDatagram moves the oldest datagram to destination, and drops what does not fit. HasUnreadData must be true.
func (m *Machine) ReadDatagram(destination []byte) int {
	return m.receiver.readDatagram(m.account, destination)
}

// CloseWrite ends the output after the queued data.
func (m *Machine) CloseWrite() { m.sender.endFlags |= FlagFin }

// Close is CloseWrite that also discards all input, and makes the peer stop sending.
func (m *Machine) Close(now clock.Instant) {
	m.sender.endFlags |= FlagFin | FlagStop
	m.DiscardInput()
	m.receiver.updateWindow(now, m.account)
}

// DiscardInput drops the unread data and all that follows.
func (m *Machine) DiscardInput() {
	m.receiver.isDiscarding = true
	m.receiver.buffer.discard(m.account, m.receiver.buffer.size())
}

// HasDiscardedInput reports whether DiscardInput or Close was called.
func (m *Machine) HasDiscardedInput() bool { return m.receiver.isDiscarding }

// IsWriteClosed reports whether CloseWrite or Close was called.
func (m *Machine) IsWriteClosed() bool { return m.sender.endFlags != 0 }

// IsClosed reports whether Close was called.
func (m *Machine) IsClosed() bool { return m.sender.endFlags&FlagStop != 0 }

// IsInputComplete reports whether every byte of the peer has arrived.
func (m *Machine) IsInputComplete() bool { return m.receiver.endFlags != 0 }

// IsPeerClosed reports whether the peer has called Close, and all its data has arrived.
func (m *Machine) IsPeerClosed() bool { return m.receiver.endFlags&FlagStop != 0 }

// IsDelivered reports whether the peer has acknowledged every byte written.
func (m *Machine) IsDelivered() bool { return m.sender.acked >= m.sender.written }

// IsComplete reports whether neither end needs any more data.
func (m *Machine) IsComplete() bool {
	isFinAcked := m.sender.acked > m.sender.written
	isStopAcked := m.sender.acked > m.sender.written+1
	return m.IsPeerClosed() || isStopAcked || (isFinAcked && m.IsInputComplete())
}

// Finish ends a complete stream with the acknowledgment that the peer still needs.
func (m *Machine) Finish(now clock.Instant) {
	// A FlagStop that crossed the peer's ends the stream there too.
	isStopSent := m.sender.highest > m.sender.written+1
	isAckNeeded := m.receiver.ackAt != clock.Never && (!isStopSent || m.receiver.hasUnackedData)
	if isAckNeeded && m.link == linkAttached {
		m.transmit(now, m.route, m.receiver.selectAckClass(), Segment{})
		// A client closes its circuit next, and so cannot answer a ping for this acknowledgment as a host does.
		if alternate := m.routes.Select(m.route, 0); !m.isHost && alternate != m.route {
			m.transmit(now, alternate, protocol.FlagBackground, Segment{})
		}
	}
	m.Stop()
}

// Stop ends the stream and frees its output. Unread data stays readable.
func (m *Machine) Stop() {
	m.isStopped = true
	m.sender.buffer.discard(m.account, m.sender.buffer.size())
	m.recovery.reset()
}

// Abort is Stop that tells the peer, until it answers. cause must not be empty.
func (m *Machine) Abort(now clock.Instant, cause string) {
	m.Stop()
	m.resetCause = cause
	if m.link != linkDetached {
		m.leaveFailedRoute(now)
		m.transmitRequest(now, protocol.FlagUrgent, Segment{})
	}
}

// AcknowledgeReset is Stop after the peer's FlagReset.
func (m *Machine) AcknowledgeReset(now clock.Instant, route Route) {
	m.transmit(now, route, protocol.FlagUrgent, Segment{})
	m.Stop()
}

// answerAfterEnd repeats the last acknowledgment or the reset for a peer that still waits.
func (m *Machine) answerAfterEnd(now clock.Instant, route Route, incoming *Segment) {
	if incoming.Has(FlagReset) || (m.recovery.request != 0 && incoming.Echo >= m.recovery.request) {
		m.recovery.reset()
	}
	if incoming.Has(FlagPing|FlagAckNow) && !incoming.Has(FlagReset) {
		m.transmit(now, route, protocol.FlagUrgent, Segment{})
	}
}
