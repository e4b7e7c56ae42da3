package stream

import (
	"cmp"
	"net"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// A host cannot tell a client whose reset was lost from one that sleeps. So a client's aborted stream can have a successor:
// a Machine with no data and no application, of which every segment is the reset. It resumes, probes and gives up as any stream does.

// CanTransferReset reports, during Side.HandleEnd, whether Abort has ended a client's accepted stream.
func (m *Machine) CanTransferReset() bool { return m.isAbortRequested && m.isAccepted && !m.isHost }

// TransferReset initializes successor to repeat the reset until the host answers. The caller must Detach m, since they share their nonces.
func (m *Machine) TransferReset(now clock.Instant, successor *Machine, side Side) {
	*successor = Machine{Side: side, idle: snapshot{
		counter: m.counter, route: m.route, generation: m.generation, congestionWindow: initialCongestionWindow,
		latency: m.latency, measuredAt: m.measuredAt, isMeasured: m.isMeasured,
	}}
	successor.restore(m.link, true)
	successor.estimate, successor.isAborted = m.estimate, true
	// The host concludes from the reset's acknowledgment which of its data is lost.
	successor.receiver = m.receiver
	successor.receiver.buffer, successor.receiver.ackAt = queue{}, clock.Never
	successor.recovery.request, successor.recovery.requestedAt = m.recovery.request, now
	successor.firstResetCounter = cmp.Or(m.recovery.request, m.counter+1)
	successor.update(now)
}

// IsDeliveringReset reports whether m is the successor of an aborted stream.
func (m *Machine) IsDeliveringReset() bool { return m.firstResetCounter != 0 }

// receiveResetAnswer ends a successor if incoming shows that the host's stream has ended.
func (m *Machine) receiveResetAnswer(now clock.Instant, incoming *Segment) {
	if incoming.Has(FlagReset) || incoming.Echo >= m.firstResetCounter {
		m.Detach(now)
		m.Fail(now, net.ErrClosed)
	}
}

// selectResetFlags returns the flags that a reset keeps of the segment that it replaces.
func (m *Machine) selectResetFlags() Flags {
	if m.IsDeliveringReset() {
		return FlagOpen | FlagPing | FlagAckNow
	}
	return FlagAccepted
}
