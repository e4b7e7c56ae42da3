package endpoint

import (
	"errors"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// slowClientLimit is how long a client whose circuit still exists may leave probes unanswered.
// It is only short of CPU: an ingress closes the circuits of a client that is gone, and audits find an ingress that is.
const slowClientLimit = 5 * time.Minute

// hostEnd is a Stream at its listener. A host may hold millions, so its size is tested.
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
	// index is the log index that authorized the circuit.
	index uint64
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
	if !s.IsAccepted() {
		return s.getFailure()
	}
	return nil
}

func (s *Stream) confirm(now clock.Instant) {
	if s.IsAccepted() || s.HasEnded() {
		return
	}
	if host, isHost := s.side.(*hostEnd); isHost {
		host.session.confirmed.Add(s.id.Number)
		s.activate().Accept(now)
	}
}

// Reject refuses the client's dial with the code and message of cause, or with
// REJECTED if cause has no code. It fails after Confirm.
func (s *Stream) Reject(now clock.Instant, cause error) error {
	if s.IsAccepted() {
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
	h.index = header.Index
	h.active.expiresAt = clock.Never
	owner.streams.Set(h.sequence, h)
	h.activate().Attach(now, &owner.routes, route, max(header.RoundTrip, open.RoundTrip))
}

// usesCircuit is false for a stream that has ended, or that a router has detached. An audit
// that listed such a circuit would keep it open at the ingress for a stream that answers nothing.
func (h *hostEnd) usesCircuit() bool { return !h.HasEnded() && h.getStatus().IsAttached() }

func (h *hostEnd) leaveCircuit() {
	h.activate().Detach()
	if h.association != nil {
		h.association.streams.Delete(h.sequence)
		h.association = nil
	}
}

// closeCircuit applies a router's close: CIRCUIT_LOST leaves the client resumeWithin to resume, and any other cause resets.
func (h *hostEnd) closeCircuit(now clock.Instant, cause error, resumeWithin time.Duration) {
	canResume := !h.HasEnded() && errors.Is(cause, apierror.CircuitLost)
	if canResume && h.getStatus().IsWriteClosed() {
		// A client closes its circuit right after its last acknowledgment, which this close may have overtaken.
		h.activate().Detach()
	} else {
		h.leaveCircuit()
	}
	if canResume {
		h.active.expiresAt = min(h.active.expiresAt, now.Add(resumeWithin))
	} else {
		h.fail(now, cause)
	}
	h.update(now)
}

// openSegment decrypts and parses a segment from the client, and reports whether it is authentic.
func (h *hostEnd) openSegment(workspace *secure.Workspace, envelope *secure.Envelope, incoming *stream.Segment) bool {
	if envelope.Form == secure.FormHello {
		return h.session != nil && h.session.openEarlySegment(workspace, envelope, incoming)
	}
	if !openSegment(&h.key, secure.FromClient, workspace, envelope, incoming) {
		return false
	}
	if h.session != nil {
		h.session.reply = nil
		if h.IsAccepted() {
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
		envelope = secure.Envelope{Form: secure.FormReply, Handshake: h.session.reply[:]}
	}
	workspace := seal(&h.key, secure.FromHost, envelope, &segment)
	h.sendSegment(now, route, flags, workspace.Buffer)
	workspacePool.Put(workspace)
}

func (h *hostEnd) sendSegment(now clock.Instant, route stream.Route, flags protocol.Flags, segment []byte) {
	h.association.send(now, route, flags, protocol.Header{Kind: protocol.KindSegment, Identity: h.caller.Identity, Sequence: h.sequence}, segment)
}

func (h *hostEnd) getNames() (local, remote string) {
	return h.listener.config.Service, h.caller.Name()
}

func (h *hostEnd) getSilenceLimit() time.Duration { return slowClientLimit }

func (h *hostEnd) getEndpoint() *Endpoint { return h.listener.endpoint }

func (h *hostEnd) getAccount() *stream.Account { return &h.account.Account }

func (h *hostEnd) getRoutes() *stream.Routes { return &h.association.routes }

func (h *hostEnd) handleWrite(clock.Instant) {}

// handleOverdue asks for a new path once a probe on each known one has failed.
func (h *hostEnd) handleOverdue(now clock.Instant) {
	if h.association != nil && h.active != nil && h.activate().PingCount() > 1 && !h.association.routes.IsProvenSince(h.activate().SilentSince()) {
		h.association.requestPath(now)
	}
}

func (h *hostEnd) abort(now clock.Instant, cause error) {
	if h.IsAccepted() {
		h.activate().Abort(now, abortCause)
		return
	}
	if code, isCoded := errors.AsType[apierror.Code](cause); !isCoded || code == apierror.CircuitLost {
		cause = apierror.New(apierror.Rejected, "%v", cause)
	}
	h.activate().Stop()
	refusal := h.session.sealRefusal(h.id.Number, cause)
	if h.association != nil {
		h.sendSegment(now, h.activate().Route(), 0, refusal)
	}
}

func (h *hostEnd) handleEnd(now clock.Instant, _ error) {
	h.active.expiresAt = clock.Never
	h.listener.retireStream(now, h)
}
