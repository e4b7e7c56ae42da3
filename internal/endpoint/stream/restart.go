package stream

import "github.com/wirrin-logistics/holdfast/internal/clock"

// Retransmit assumes that everything was lost which the peer has not answered, and sends it without backoff.
func (m *Machine) Retransmit(now clock.Instant) {
	switch m.link {
	case linkOpening:
		m.recovery.recordProgress()
		m.repeatOpen(now)
	case linkAttached:
		m.move(m.route, m.generation)
		m.receiver.requestAck(now)
	case linkDetached:
	}
}

// LeaveFailedRoute also moves a stream that only receives, and tells the peer.
func (m *Machine) LeaveFailedRoute(now clock.Instant) {
	if m.leaveFailedRoute(now) {
		m.receiver.requestAck(now)
	}
}
