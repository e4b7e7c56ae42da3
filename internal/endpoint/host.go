package endpoint

import (
	"errors"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/protocol"
)

// hostEnd is a Stream at its listener.
type hostEnd struct {
	Stream
	listener *Listener
	caller   *secure.Caller
	account  *account
	// session is nil once the stream is accepted and the client has used the stream's key.
	session *session

	// association and sequence name the circuit. association is nil while there is none,
	// except that a stream whose output has ended keeps both, to receive its last acknowledgment.
	association *association
	sequence    uint64
	// expiresAt is when a stream without a circuit ends, and is clock.Never otherwise.
	expiresAt clock.Instant
	// serial orders the listener's streams.
	serial uint64
}

// Caller returns the verified client at a host, and nil at a client.
func (s *Stream) Caller() *secure.Caller {
	if host, isHost := s.side.(*hostEnd); isHost {
		return host.caller
	}
	return nil
}

// Confirm completes the client's dial. It returns the cause if the stream was reset before.
func (s *Stream) Confirm(now clock.Instant) error {
	s.confirm(now)
	s.update(now)
	if !s.machine.IsAccepted() {
		return s.failure
	}
	return nil
}

func (s *Stream) confirm(now clock.Instant) {
	if s.machine.IsAccepted() || s.failure != nil {
		return
	}
	if host, isHost := s.side.(*hostEnd); isHost {
		host.session.confirmed.Add(s.id.Number)
		s.machine.Accept(now)
	}
}

// Reject refuses the client's dial with the code and message of cause, or with
// REJECTED if cause has no code. It fails after Confirm.
func (s *Stream) Reject(now clock.Instant, cause error) error {
	if s.machine.IsAccepted() {
		return apierror.New(apierror.Conflict, "the stream is already confirmed")
	}
	if cause == nil {
		cause = net.ErrClosed
	}
	s.Fail(now, cause)
	return nil
}

// attach makes the circuit of an open the stream's own.
func (h *hostEnd) attach(now clock.Instant, owner *association, route stream.Route, header *protocol.Header, open *stream.Segment) {
	h.leaveCircuit()
	h.association = owner
	h.sequence = header.Sequence
	h.expiresAt = clock.Never
	owner.streams[h.sequence] = circuit{host: h, index: header.Index, keyPrefix: header.KeyPrefix, identity: header.Identity, isOpen: !h.HasEnded()}
	h.machine.Attach(now, &owner.routes, route, max(header.RoundTrip, open.RoundTrip))
}

func (h *hostEnd) leaveCircuit() {
	if h.association != nil {
		delete(h.association.streams, h.sequence)
		h.association = nil
	}
	h.machine.Detach()
}

// closeCircuit applies a router's close: CIRCUIT_LOST leaves the client resumeWithin to resume, and any other cause resets.
func (h *hostEnd) closeCircuit(now clock.Instant, cause error, resumeWithin time.Duration) {
	canResume := h.failure == nil && errors.Is(cause, apierror.CircuitLost)
	if canResume && h.machine.IsWriteClosed() {
		// A client closes its circuit right after its last acknowledgment, which this close may have overtaken.
		h.machine.Detach()
	} else {
		h.leaveCircuit()
	}
	if canResume {
		h.expiresAt = min(h.expiresAt, now.Add(resumeWithin))
	} else {
		h.fail(now, cause)
	}
	h.update(now)
}

// openSegment decrypts and parses a segment from the client, and reports whether it is authentic.
func (h *hostEnd) openSegment(workspace *secure.Workspace, envelope *secure.Envelope, incoming *stream.Segment) bool {
	if envelope.Form == secure.FormHello {
		if h.session == nil {
			return false
		}
		_, isAuthentic := h.session.openSegment(workspace, envelope, incoming)
		return isAuthentic
	}
	if !h.key.Open(workspace, secure.FromClient, envelope) || incoming.Parse(envelope.Counter, workspace.Buffer) != nil {
		return false
	}
	if h.session != nil {
		h.session.reply = nil
		if h.machine.IsAccepted() {
			h.session = nil
		}
	}
	return true
}

// ComputeOpenOverhead implements stream.Output. A host sends no open.
func (h *hostEnd) ComputeOpenOverhead() int { return 0 }

// Transmit implements stream.Output.
func (h *hostEnd) Transmit(now clock.Instant, route stream.Route, flags protocol.Flags, segment stream.Segment) {
	envelope := secure.Envelope{Form: secure.FormData}
	if h.session != nil && h.session.reply != nil {
		envelope = secure.Envelope{Form: secure.FormReply, Handshake: h.session.reply}
	}
	workspace := seal(&h.key, secure.FromHost, envelope, &segment)
	h.sendSegment(now, route, flags, workspace.Buffer)
	workspacePool.Put(workspace)
}

func (h *hostEnd) sendSegment(now clock.Instant, route stream.Route, flags protocol.Flags, segment []byte) {
	h.association.send(now, route, flags, protocol.Header{Kind: protocol.KindSegment, Identity: h.caller.Identity, Sequence: h.sequence}, segment)
}

func (h *hostEnd) getNames() (local, remote string) { return h.listener.config.Service, h.caller.Name }

func (h *hostEnd) getSilenceLimit() time.Duration { return protocol.ResumeTimeout }

func (h *hostEnd) getExpiry() clock.Instant { return h.expiresAt }

// handleOverdue asks for a new path once a probe on each known one has failed.
func (h *hostEnd) handleOverdue(now clock.Instant) {
	if h.association != nil && h.machine.PingCount() > 1 && !h.association.routes.IsProvenSince(h.machine.SilentSince()) {
		h.association.requestPath(now)
	}
}

func (h *hostEnd) abort(now clock.Instant, cause error) {
	if h.machine.IsAccepted() {
		h.machine.Abort(now, abortCause)
		return
	}
	if code, isCoded := errors.AsType[apierror.Code](cause); !isCoded || code == apierror.CircuitLost {
		cause = apierror.New(apierror.Rejected, "%v", cause)
	}
	h.machine.Stop()
	refusal := h.session.sealRefusal(h.id.Number, cause)
	if h.association != nil {
		h.sendSegment(now, h.machine.Route(), 0, refusal)
	}
}

func (h *hostEnd) handleEnd(now clock.Instant, _ error) {
	h.expiresAt = clock.Never
	if h.association != nil {
		ended := h.association.streams[h.sequence]
		ended.isOpen = false
		h.association.streams[h.sequence] = ended
	}
	h.listener.retireStream(now, h)
}
