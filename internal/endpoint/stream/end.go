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
	// abortCause is the payload of a reset. The local cause stays private.
	abortCause = EncodeCause(apierror.New(apierror.Conflict, "the peer aborted the stream"))
)

// outputError is a failure that leaves the peer's data intact. It matches EPIPE, which a socket gives in that case.
type outputError struct{ error }

func (e *outputError) Unwrap() []error { return []error{e.error, syscall.EPIPE} }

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
	m.isFailureReported = true
	m.Fail(now, net.ErrClosed)
	m.receiver.discardInput(m.account)
}

// isEndAckWithheld reports whether the peer's data and its end have arrived while the stream waits in an accept
// queue or for Acknowledge. The acknowledgment of the end would confirm data that this process may still discard.
func (m *Machine) isEndAckWithheld() bool {
	if m.receiver.endFlags == 0 || m.receiver.received == 0 {
		return false
	}
	observer, isQueueable := m.Observer.(interface{ IsQueued() bool })
	return isQueueable && observer.IsQueued() || m.isAwaitingAcknowledge()
}

// isAwaitingAcknowledge reports whether the peer has sent data that the application has neither acknowledged nor discarded.
func (m *Machine) isAwaitingAcknowledge() bool {
	r := &m.receiver
	return m.account.Budget.IsAckManual && r.received > 0 && !r.isAcknowledged && !r.hasDiscarded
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

// HandleDequeue sends the acknowledgment that was withheld while the stream waited in an accept queue.
func (m *Machine) HandleDequeue(now clock.Instant) {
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
		m.transmit(now, m.route, m.receiver.ackClass, Segment{})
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
		if m.failure = fmt.Errorf("%w: %w", ErrReset, cause); m.receiver.endFlags != 0 {
			m.failure = &outputError{m.failure}
		}
	case m.hasUndeliveredData():
		m.failure = errUndelivered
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
	if m.isClosed() {
		m.account.Budget.lingeringCount--
		m.recordLoss()
	}
	m.notifyObserver()
	m.Side.HandleEnd(now, cause)
}

func (m *Machine) hasUndeliveredData() bool { return !m.IsDelivered() || m.sender.isDiscarded }

// recordLoss leaves it to Budget.CheckShutdown to report the undelivered data of a stream that is closed and has ended.
// A peer may discard acknowledged data at a reset, so only the acknowledgment of the close confirms it.
func (m *Machine) recordLoss() {
	isUnconfirmed := m.Err() != nil && m.sender.written > 0 && !m.sender.isStopAcked()
	if !m.hasUndeliveredData() && !isUnconfirmed || m.isFailureReported {
		return
	}
	budget := m.account.Budget
	budget.lossCount++
	budget.lastLoss = fmt.Errorf("deliver queued data to %s: %w", m.Side.PeerName(), m.reportFailure())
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
