package stream

import "github.com/wirrin-logistics/holdfast/internal/clock"

// initialWindow is the window that each end may assume before it hears the other.
const initialWindow = 64 << 10

// machine is one end of a stream. It performs no I/O and reads no clock: after
// any change, the caller sends what poll returns and calls poll again at deadline.
type machine struct {
	sender   sender
	receiver receiver
}

func newMachine() machine {
	return machine{
		sender:   sender{limit: initialWindow, congestionWindow: initialCongestionWindow, slowStartThreshold: windowSize},
		receiver: receiver{limit: initialWindow},
	}
}

// receive applies a segment. After an error the stream must be aborted.
func (m *machine) receive(now clock.Instant, incoming *segment) error {
	if err := m.sender.receiveAck(now, incoming); err != nil {
		return err
	}
	return m.receiver.receive(now, incoming)
}

// poll returns the next segment to send. Its payload is valid until m changes.
func (m *machine) poll(now clock.Instant) (outgoing segment, isProbe, ok bool) {
	outgoing, hasData := m.sender.takeSegment(now, maxPayloadSize)
	if isProbe = m.sender.takeProbe(now); isProbe {
		outgoing.flags |= flagAckNow
	}
	if !hasData && !isProbe && !m.receiver.needsAck(now) {
		return segment{}, false, false
	}
	m.receiver.addAck(&outgoing)
	return outgoing, isProbe, true
}

// buildOpen returns the first segment of a new circuit. It repeats the oldest
// unacknowledged data, and leaves an existing circuit's progress unchanged.
func (m *machine) buildOpen(now clock.Instant) segment {
	scratch := m.sender
	scratch.next = scratch.acked
	outgoing, _ := scratch.takeSegment(now, maxOpenPayloadSize)
	m.sender.highest = scratch.highest
	outgoing.flags = outgoing.flags&^flagAckNow | flagOpen
	outgoing.ack, outgoing.window = m.receiver.nextOffset(), uint32(m.receiver.computeWindow())
	m.receiver.limit = m.receiver.received + uint64(outgoing.window)
	return outgoing
}

// changePath assumes that everything in flight was lost. An idle stream sends
// nothing: the peer's retransmission or probe draws any missing acknowledgment.
func (m *machine) changePath() {
	m.sender.congestionWindow = min(m.sender.congestionWindow, initialCongestionWindow)
	m.sender.slowStartThreshold, m.sender.minRoundTrip = windowSize, 0
	m.sender.rewind()
}

// hasOutput reports whether the peer is owed data, an acknowledgment or a window update.
func (m *machine) hasOutput(now clock.Instant) bool {
	return m.sender.acked != m.sender.endOffset() || m.receiver.needsAck(now)
}

// countProgress grows whenever data arrives or is acknowledged.
func (m *machine) countProgress() uint64 { return m.sender.acked + m.receiver.nextOffset() }

// computeDeadline returns when poll next has work, or 0.
func (m *machine) computeDeadline() clock.Instant {
	return selectEarlier(m.sender.probeDeadline, m.receiver.ackDeadline)
}

// isFinished reports whether neither end needs any more data. Closing the
// circuit then takes the place of the last acknowledgment.
func (m *machine) isFinished() bool {
	return m.receiver.peerStopped || (m.receiver.finReceived && m.sender.acked > m.sender.written)
}

func hasExpired(deadline, now clock.Instant) bool { return deadline != 0 && now >= deadline }

// selectEarlier returns the earlier of two deadlines, where 0 means none.
func selectEarlier(first, second clock.Instant) clock.Instant {
	if first == 0 || (second != 0 && second < first) {
		return second
	}
	return first
}
