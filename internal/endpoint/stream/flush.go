package stream

import "github.com/wirrin-logistics/holdfast/internal/clock"

// RequestFlush reports whether the peer may still acknowledge written data. It asks once for an acknowledgment that was deferred.
func (m *Machine) RequestFlush(now clock.Instant) (isPending bool) {
	if m.HasEnded() || m.IsDelivered() {
		return false
	}
	if r := &m.recovery; r.isDeferred && !r.needsImmediateAck && m.link == linkAttached {
		r.needsImmediateAck = true
		m.sendLossProbe(now)
		m.update(now)
	}
	return true
}
