package stream

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// deliveredAbortCause replaces abortCause after AbortAfterDelivery.
var deliveredAbortCause = EncodeCause(&apierror.Error{
	Code: apierror.Conflict, Message: "the peer aborted the stream", Reason: apiv1.ErrorReason_ERROR_REASON_STOPPED_AFTER_DELIVERY,
})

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

// IsWithinPeerWindow reports whether the peer takes all written data even if its application reads no more.
func (m *Machine) IsWithinPeerWindow() bool { return m.sender.written <= m.sender.limit }

// IsEndDelivered reports whether the peer has acknowledged the end of the output. Under Budget.IsAckManual its server then has all data.
func (m *Machine) IsEndDelivered() bool {
	return m.sender.acked > m.sender.written && !m.sender.isDiscarded
}

// AbortAfterDelivery is Abort for a relay whose server has received all that was read. The reset says so, unless data is unread.
// Unlike Acknowledge it does not confirm the end of the input, which the server may not get.
func (m *Machine) AbortAfterDelivery(now clock.Instant) {
	if m.activate(); !m.HasEnded() {
		m.isAbortedAfterDelivery = m.receiver.buffer.size() == 0
	}
	m.Abort(now)
}

func (m *Machine) selectAbortCause() []byte {
	if m.isAbortedAfterDelivery {
		return deliveredAbortCause
	}
	return abortCause
}
