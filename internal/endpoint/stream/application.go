package stream

import (
	"cmp"
	"fmt"
	"io"
	"net"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

var errWriteClosed = fmt.Errorf("write after CloseWrite: %w", io.ErrClosedPipe)

// Observer learns that a Read or a Write may have another result than before.
type Observer interface{ HandleChange() }

func (m *Machine) notifyObserver() {
	if m.Observer != nil {
		m.Observer.HandleChange()
	}
}

// IsPacketFlow reports whether the stream carries datagrams. It needs no lock.
func (m *Machine) IsPacketFlow() bool { return m.options != nil && m.options.isPacketFlow }

// Destination returns what the client dialed within the service, or "". It needs no lock.
func (m *Machine) Destination() string { return cmp.Or(m.options, &options{}).destination }

// Confirm completes the client's dial. It returns the cause if the stream was reset before.
func (m *Machine) Confirm(now clock.Instant) error {
	m.confirm(now)
	if m.update(now); !m.isAccepted {
		return m.failure
	}
	return nil
}

// confirm activates m. It tells the client at once, except that the first answer to early data waits for a reply to travel with.
func (m *Machine) confirm(now clock.Instant) {
	if m.activate(); !m.isHost || m.isAccepted || m.HasEnded() {
		return
	}
	m.isAccepted = true
	m.Side.HandleAccept(now)
	if m.counter > 0 || m.receiver.buffer.size() == 0 {
		m.receiver.requestAck(now)
	}
}

// IsAccepted reports whether the host has confirmed the stream.
func (m *Machine) IsAccepted() bool { return m.isAccepted }

// IsReadable reports whether Read has data, EOF or an error to return.
func (m *Machine) IsReadable() bool {
	return m.receiver.buffer.size() > 0 || m.receiver.endFlags != 0 || m.HasEnded()
}

// Read moves received data, or one datagram cut to fit, to buffer. It returns 0 and no error
// unless IsReadable. It returns io.EOF only after every byte that the peer wrote.
// Any other end is an error that wraps ErrReset. At a host it implies Confirm.
func (m *Machine) Read(now clock.Instant, buffer []byte) (int, error) {
	m.confirm(now)
	defer m.update(now)
	switch r := &m.receiver; {
	case r.buffer.size() > 0 && m.IsPacketFlow():
		return r.readDatagram(m.account, buffer), nil
	case r.buffer.size() > 0:
		return r.read(now, m.account, buffer), nil
	case r.isDiscarding && !m.HasEnded():
		return 0, net.ErrClosed
	case r.endFlags != 0 && !r.isDiscarding:
		return 0, io.EOF
	}
	return 0, m.reportFailure()
}

// reportFailure returns the failure, or nil before the end, for a call that passes it to the application.
func (m *Machine) reportFailure() error {
	if m.HasEnded() {
		m.markFailureReported()
	}
	return omitOutcome(m.failure)
}

// IsWritable reports whether Write would accept a useful amount, or fail.
func (m *Machine) IsWritable() bool {
	return m.HasEnded() || m.IsWriteClosed() || m.sender.isDiscarded || m.isPeerClosed() ||
		m.sender.countFreeBytes(m.account) >= min(max(m.sender.buffer.size()/4, 1), maxSegmentSize)
}

// Write queues as much of data as fits. On a flow it sends one datagram, or drops it. At a host it implies Confirm.
func (m *Machine) Write(now clock.Instant, data []byte) (int, error) {
	switch {
	case m.HasEnded():
		return 0, m.reportFailure()
	case m.IsWriteClosed():
		return 0, errWriteClosed
	case m.sender.isDiscarded:
		m.markFailureReported()
		return 0, omitOutcome(m.selectDiscardError())
	case m.isPeerClosed():
		return 0, errPeerClosed
	case len(data) == 0 && m.isAccepted && !m.IsPacketFlow():
		return 0, nil
	case m.IsPacketFlow() && len(data) > MaxDatagramSize:
		return 0, apierror.New(apierror.InvalidArgument, "datagram is too large: size=%d limit=%d", len(data), MaxDatagramSize)
	}
	m.confirm(now)
	m.Side.HandleWrite(now)
	if !m.IsPacketFlow() {
		data = data[:min(len(data), m.sender.countFreeBytes(m.account))]
		m.sender.push(m.account, data)
	} else if m.link == linkAttached {
		m.sendDatagram(now, data)
	}
	m.update(now)
	return len(data), nil
}

func (m *Machine) sendDatagram(now clock.Instant, payload []byte) {
	m.leaveFailedRoute(now)
	m.account.recordTransmission()
	// If a datagram that carries an acknowledgment is lost, the peer that has asked for it finds out why.
	if m.recovery.request != 0 || m.receiver.ackAt != clock.Never {
		m.transmit(now, m.route, protocol.FlagDatagram, Segment{Flags: FlagDatagram, Payload: payload})
	} else {
		// One datagram in each round trip is acknowledged, so that a failed route is noticed.
		m.transmitRequest(now, protocol.FlagDatagram, Segment{Flags: FlagDatagram | FlagAckSoon, Payload: payload})
	}
}

// CloseWrite makes the peer read io.EOF after the queued data. At a host it implies Confirm.
func (m *Machine) CloseWrite(now clock.Instant) {
	if m.confirm(now); !m.HasEnded() {
		m.Side.HandleWrite(now)
		m.sender.endFlags |= FlagFin
	}
	m.update(now)
}

// Close is CloseWrite that also discards incoming data and makes the peer's
// writes fail. Queued data is still delivered. Before the stream is accepted, it is Fail.
// It reports data that awaits Acknowledge to the peer as undelivered if some is unread, and otherwise as unconfirmed.
func (m *Machine) Close(now clock.Instant) {
	if m.activate(); m.isAwaitingAcknowledge() && !m.HasEnded() && m.isAccepted {
		m.releaseEndAck(now)
		m.receiver.hasDiscarded, m.receiver.isUnconfirmed = m.receiver.buffer.size() > 0, true
	}
	m.receiver.discardInput(m.account)
	if !m.isAccepted {
		m.Fail(now, net.ErrClosed)
	} else if m.HasEnded() {
		m.commitLoss()
	} else if !m.isClosed() {
		m.Side.HandleWrite(now)
		m.sender.endFlags |= FlagFin | FlagStop
		m.receiver.updateWindow(now, m.account)
		m.account.Budget.lingeringCount++
	}
	m.update(now)
}

// PrepareShutdown closes a stream whose output has ended, and makes a closed stream end as soon as it can.
func (m *Machine) PrepareShutdown(now clock.Instant) {
	if m.IsWriteClosed() && !m.HasEnded() {
		m.Close(now)
		m.RequestImmediateAck(now)
	}
}

// IsInputComplete reports whether all of the peer's data and its end have arrived.
func (m *Machine) IsInputComplete() bool { return m.receiver.endFlags != 0 }

// IsWriteClosed reports whether CloseWrite or Close was called before the end.
func (m *Machine) IsWriteClosed() bool { return m.sender.endFlags != 0 }

func (m *Machine) isClosed() bool { return m.sender.endFlags&FlagStop != 0 }

// isPeerClosed reports whether the peer has called Close, and all its data has arrived.
func (m *Machine) isPeerClosed() bool { return m.receiver.endFlags&FlagStop != 0 }

// BufferedSize returns the bytes that are unread or unacknowledged.
func (m *Machine) BufferedSize() int { return m.sender.buffer.size() + m.receiver.buffer.size() }

// IsDelivered reports whether the peer has acknowledged every byte written.
func (m *Machine) IsDelivered() bool { return m.sender.acked >= m.sender.written }

// GetWrittenSize returns the number of bytes that were ever queued, early data included.
func (m *Machine) GetWrittenSize() uint64 { return max(m.sender.written, m.idle.written) }
