package stream

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// A segment with FlagAckLater draws no prompt acknowledgment. There are two kinds.
//
// A short reply that holds the first acknowledgment of a request is covered by the
// requester's timeout: if it is lost, the requester pings, and the reply is sent again.
// Its own acknowledgment waits for the next request or for the close.
//
// The close of a stream that has nothing left to deliver travels as data, because the server may act on EOF.
// Only its acknowledgment is in the background class.
const (
	// maxDeferredSize bounds a reply with FlagAckLater.
	maxDeferredSize = 2 << 10
	// replyAckDelay is how long the acknowledgment of such a reply waits for a segment to travel with.
	replyAckDelay = 8 * time.Second
	// backgroundAllowance is the time that a background frame may wait at the hops of a usual path.
	backgroundAllowance = 6 * protocol.MaxBackgroundDelay
)

// shouldDeferAck reports whether the segment that was just taken may have FlagAckLater.
func (m *Machine) shouldDeferAck(outgoing *Segment, wasIdle bool) bool {
	if !wasIdle || m.sender.next != m.sender.endOffset() || outgoing.Has(FlagAckNow) {
		return false
	}
	if m.isClosed() {
		return !m.isHost && m.IsDelivered() && !m.recovery.needsImmediateAck
	}
	return m.receiver.isPeerWaiting && !outgoing.Has(FlagFin) && outgoing.sourceSize <= maxDeferredSize
}

// selectSegmentFlags returns the flags of a segment with data or an end. isDeferred is the result of shouldDeferAck.
func (m *Machine) selectSegmentFlags(isDeferred bool) protocol.Flags {
	if isDeferred && m.isClosed() {
		return protocol.FlagFinal
	}
	return 0
}

// selectLastAckFlags returns the flags of the acknowledgment that ends the stream. A client whose close was deferred sends nothing after it.
func (m *Machine) selectLastAckFlags() protocol.Flags {
	if class := m.receiver.ackClass; !m.isHost || class != protocol.FlagBackground || !m.isPeerClosed() {
		return class
	}
	return protocol.FlagBackground | protocol.FlagFinal
}

// computeDeferral returns how much later than usual the awaited acknowledgment may come.
func (m *Machine) computeDeferral() time.Duration {
	switch {
	case !m.recovery.isDeferred:
		return 0
	case m.isClosed():
		return backgroundAllowance
	}
	return replyAckDelay + backgroundAllowance
}

// endDeferral restarts the wait with the usual timeout.
func (m *Machine) endDeferral() {
	m.recovery.isDeferred = false
	m.recovery.overdueAt = clock.Never
}

// repeatDeferred answers a ping that shows that the peer lacks a deferred reply. The reply is all that
// is in flight, so the stream continues on route as an idle one would: its own may have lost the reply.
func (m *Machine) repeatDeferred(now clock.Instant, route Route) {
	if m.recovery.isDeferred {
		m.route = route
		repeated := Segment{}
		m.sender.fillSegment(&repeated, m.sender.acked, m.sender.flightSize())
		m.transmit(now, route, protocol.FlagRepair, repeated)
	}
}

// RequestImmediateAck makes the stream end as soon as it can, if it is closed.
func (m *Machine) RequestImmediateAck(now clock.Instant) {
	if !m.isClosed() {
		return
	}
	if m.recovery.needsImmediateAck = true; m.recovery.isDeferred {
		m.sendLossProbe(now)
		m.update(now)
	}
}
