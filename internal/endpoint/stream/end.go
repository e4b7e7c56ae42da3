package stream

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxCauseSize bounds the message of a refusal.
const maxCauseSize = 512

var (
	// ErrReset means that the stream ended before both directions were complete.
	ErrReset = errors.New("stream reset")
	// errPeerClosed is the failure of a complete stream, and errUndelivered that of one whose peer closed too early.
	errPeerClosed  error = &outputError{fmt.Errorf("%w: the peer closed the stream", ErrReset)}
	errUndelivered error = &outputError{fmt.Errorf("%w: the peer closed the stream before it had received all data", ErrReset)}
	// errUnconfirmed is the failure of a stream whose peer, a relay, cannot tell what its socket has delivered.
	errUnconfirmed error = &unconfirmedError{&outputError{fmt.Errorf("%w: the peer closed the stream", ErrReset)}}
	// errMayBeDelivered is part of each failure after which the peer may have all data.
	errMayBeDelivered = fmt.Errorf("%w: all data may have been delivered", apierror.OutcomeUnknown)
	// abortCause is the payload of a reset. The local cause stays private.
	abortCause = EncodeCause(apierror.New(apierror.Conflict, "the peer aborted the stream"))
)

// outputError is a failure that leaves the peer's data intact. It matches EPIPE, which a socket gives in that case.
type outputError struct{ error }

func (e *outputError) Unwrap() []error { return []error{e.error, syscall.EPIPE} }

// unconfirmedError is a reset after which the peer may have all data.
type unconfirmedError struct{ reset error }

func (e *unconfirmedError) Error() string   { return e.reset.Error() + "; " + errMayBeDelivered.Error() }
func (e *unconfirmedError) Unwrap() []error { return []error{e.reset, errMayBeDelivered} }

// omitOutcome returns failure for Read or Write. Their own call has failed for certain,
// and a program may take OutcomeUnknown for the failure of a dial.
func omitOutcome(failure error) error {
	if unconfirmed, ok := errors.AsType[*unconfirmedError](failure); ok {
		return unconfirmed.reset
	}
	return failure
}

// EncodeCause returns the payload of a reset or a refusal.
func EncodeCause(cause error) []byte {
	message := apierror.ToProto(cause)
	message.Message = strings.ToValidUTF8(message.Message[:min(len(message.Message), maxCauseSize)], "")
	encoded, _ := message.MarshalVT() // Marshaling fails only for required fields.
	return encoded
}

// DecodeCause is the inverse of EncodeCause.
func DecodeCause(encoded []byte) error {
	message := &apiv1.Error{}
	if len(encoded) > 2*maxCauseSize || message.UnmarshalVT(encoded) != nil {
		return apierror.New(apierror.Internal, "the peer sent a malformed error of size=%d", len(encoded))
	}
	return apierror.FromProto(message)
}

// HasEnded reports whether the stream has completed or was reset. It then only repeats its last acknowledgment or its reset.
func (m *Machine) HasEnded() bool { return m.failure != nil }

// Err returns why the stream was reset, or nil if it is open or has completed.
func (m *Machine) Err() error {
	if errors.Is(m.failure, errPeerClosed) {
		return nil
	}
	return m.failure
}

// Fail resets the stream, and makes Read and Write report cause. It does nothing after the end.
// It tells the peer until that answers, except that the Side of a host refuses a stream that it has not accepted.
func (m *Machine) Fail(now clock.Instant, cause error) {
	if m.HasEnded() {
		return
	}
	m.activate()
	m.recovery.reset()
	if m.isAborted = m.isAccepted || !m.isHost; m.isAborted && m.link != linkDetached {
		m.leaveFailedRoute(now)
		m.transmitRequest(now, protocol.FlagUrgent, Segment{})
	}
	m.end(now, cause)
	m.update(now)
}

// Abort is Fail that also discards the unread data.
func (m *Machine) Abort(now clock.Instant) {
	m.activate()
	m.markFailureReported()
	m.isAbortRequested = true
	m.Fail(now, net.ErrClosed)
	m.receiver.discardInput(m.account)
}

// isEndAckWithheld reports whether the peer's data and its end have arrived while the Observer holds the stream, or it waits
// for Acknowledge. The acknowledgment of the end would confirm data that this process may still discard.
func (m *Machine) isEndAckWithheld() bool {
	if m.receiver.endFlags == 0 || m.receiver.received == 0 {
		return false
	}
	observer, canHold := m.Observer.(interface{ IsHeld() bool })
	return canHold && observer.IsHeld() || m.isAwaitingAcknowledge()
}

// isAwaitingAcknowledge reports whether the peer has sent data that the application has neither acknowledged nor discarded.
func (m *Machine) isAwaitingAcknowledge() bool {
	r := &m.receiver
	return m.account.Budget.IsAckManual && r.received > 0 && !r.isAcknowledged && !r.hasDiscarded && !r.isUnconfirmed
}

// Acknowledge declares, under Budget.IsAckManual, that all received data is delivered. It does nothing while some is unread.
func (m *Machine) Acknowledge(now clock.Instant) {
	if m.activate(); !m.HasEnded() && m.receiver.buffer.size() == 0 {
		m.releaseEndAck(now)
		m.receiver.isAcknowledged = true
	}
	m.update(now)
}

// releaseEndAck must precede the change that ends isAwaitingAcknowledge.
func (m *Machine) releaseEndAck(now clock.Instant) {
	if m.isEndAckWithheld() && m.receiver.ackAt == clock.Never {
		m.receiver.requestAck(now)
	}
}

// HandleRelease sends the acknowledgment that was withheld while the Observer held the stream.
func (m *Machine) HandleRelease(now clock.Instant) {
	if m.receiver.endFlags == 0 || m.HasEnded() {
		return
	}
	m.receiver.requestAck(now.Add(ackDelay))
	m.update(now)
}

// finishIfComplete ends a stream of which neither end needs more data, with the acknowledgment that the peer still needs.
func (m *Machine) finishIfComplete(now clock.Instant) {
	isFinAcked := m.sender.acked > m.sender.written
	isComplete := m.isPeerClosed() || m.sender.isStopAcked() || (isFinAcked && m.receiver.endFlags != 0)
	if !isComplete || !m.isAccepted || m.HasEnded() || m.isEndAckWithheld() {
		return
	}
	// A FlagStop that crossed the peer's ends the stream there too.
	isStopSent := m.sender.highest > m.sender.written+1
	isAckNeeded := m.receiver.ackAt != clock.Never && (!isStopSent || m.receiver.hasUnackedData)
	if isAckNeeded && m.link == linkAttached {
		m.transmit(now, m.route, m.selectLastAckFlags(), Segment{})
		// A client closes its circuit next, and so cannot answer a ping for this acknowledgment as a host does.
		if alternate := m.routes.Select(m.route, 0); !m.isHost && alternate != m.route {
			m.transmit(now, alternate, protocol.FlagBackground, Segment{})
		}
	}
	m.end(now, nil)
}

// end records the outcome, which is nil for a complete stream, and frees the output. Unread data of an accepted stream stays readable.
func (m *Machine) end(now clock.Instant, cause error) {
	m.expiresAt = clock.Never
	switch {
	case cause != nil:
		m.failure = m.newResetError(cause)
	case m.hasUndeliveredData():
		m.failure = m.selectDiscardError()
	default:
		m.failure = errPeerClosed
	}
	if !m.isAborted {
		m.recovery.reset()
	}
	if !m.isAccepted {
		m.receiver.discardInput(m.account)
	}
	m.sender.buffer.discard(m.account, m.sender.buffer.size())
	if m.countLoss(); m.isClosed() {
		m.account.Budget.lingeringCount--
		m.commitLoss()
	}
	m.notifyObserver()
	m.Side.HandleEnd(now, cause)
}

// newResetError returns the failure of a stream that cause ends now.
func (m *Machine) newResetError(cause error) error {
	failure := fmt.Errorf("%w: %w", ErrReset, cause)
	if m.receiver.endFlags != 0 {
		failure = &outputError{failure}
	}
	if m.isDeliveryUnknown() {
		return &unconfirmedError{failure}
	}
	return failure
}

// isDeliveryUnknown reports whether all data has been sent, and the peer has neither confirmed nor disproved its delivery.
func (m *Machine) isDeliveryUnknown() bool {
	s := &m.sender
	isSent := m.isAccepted && s.written > 0 && s.highest >= s.written
	return isSent && !s.isStopAcked() && !s.isLossProven
}

// selectDiscardError returns the failure of a stream whose peer has closed it without confirming all data.
func (m *Machine) selectDiscardError() error {
	if m.IsDelivered() && !m.sender.isLossProven {
		return errUnconfirmed
	}
	return errUndelivered
}

// BuildFinalSegment returns a copy of the last acknowledgment or the reset of an accepted stream that has ended.
// isNeeded is false if the peer cannot be waiting for it.
func (m *Machine) BuildFinalSegment() (final Segment, isNeeded bool) {
	if isResetUnanswered := m.isAborted && !m.isResetAnswered; !isResetUnanswered && m.receiver.endFlags == 0 {
		return Segment{}, false
	}
	return m.completeSegment(Segment{}), true
}

// answerAfterEnd repeats the last acknowledgment or the reset for a peer that still waits. No answer asks for another.
func (m *Machine) answerAfterEnd(now clock.Instant, route Route, incoming *Segment) {
	if incoming.Has(FlagReset) || (m.recovery.request != 0 && incoming.Echo >= m.recovery.request) {
		m.isResetAnswered = true
		m.recovery.reset()
	}
	if incoming.Has(FlagPing | FlagAckNow) {
		m.transmit(now, route, protocol.FlagUrgent, Segment{})
	}
}
