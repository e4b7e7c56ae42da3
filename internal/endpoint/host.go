package endpoint

import (
	"cmp"
	"errors"
	"net"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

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
	if host, isHost := s.Side.(*hostEnd); isHost {
		return host.caller
	}
	return nil
}

// Reject refuses the client's dial with the code and message of cause, or with
// REJECTED if cause has no code. It fails after Confirm.
func (s *Stream) Reject(now clock.Instant, cause error) error {
	if s.IsAccepted() {
		return apierror.New(apierror.Conflict, "the stream is already confirmed")
	}
	s.Fail(now, cmp.Or(cause, net.ErrClosed))
	return nil
}

// attach makes the circuit of an open the stream's own, and applies that open.
func (h *hostEnd) attach(now clock.Instant, flags protocol.Flags, header *protocol.Header, open *stream.Segment) {
	h.leaveCircuit(now)
	wasExtended := h.listener.endpoint.suspensions.isExtended(now, h)
	h.listener.endpoint.suspensions.remove(h)
	h.association, h.sequence, h.index = h.listener.getOrCreateAssociation(now, header), header.Sequence, header.Index
	h.association.streams.Set(h.sequence, h)
	route := h.association.learnRoutes(now, header, true)
	h.AttachHost(now, route, max(header.RoundTrip, open.RoundTrip))
	h.verifyResumption(now, wasExtended)
	h.Receive(now, route, flags, open)
}

// usesCircuit is false for a stream that has ended, or that a router has detached. An audit
// that listed such a circuit would keep it open at the ingress for a stream that answers nothing.
func (h *hostEnd) usesCircuit() bool { return !h.HasEnded() && h.IsAttached() }

func (h *hostEnd) leaveCircuit(now clock.Instant) {
	if h.association != nil {
		h.Detach(now)
		h.association.streams.Delete(h.sequence)
		h.association = nil
	}
}

// closeCircuit applies a router's close: CIRCUIT_LOST leaves the client resumeWithin to resume, and any other cause resets.
func (h *hostEnd) closeCircuit(now clock.Instant, cause error, resumeWithin time.Duration) {
	if h.HasEnded() || !errors.Is(cause, apierror.CircuitLost) {
		h.leaveCircuit(now)
		h.Fail(now, cause)
		return
	}
	// A client closes its circuit right after its last acknowledgment, which this close may have overtaken.
	if !h.IsWriteClosed() {
		h.leaveCircuit(now)
	}
	h.suspend(now, now.Add(resumeWithin))
}

// openSegment decrypts and parses a segment from the client, and reports whether it is authentic.
func (h *hostEnd) openSegment(workspace *secure.Workspace, envelope *secure.Envelope, incoming *stream.Segment) bool {
	if envelope.Form == secure.FormHello {
		return h.session != nil && openSegment(new(h.session.keys.DeriveEarlyKey(h.id.Number)), secure.FromClient, workspace, envelope, incoming)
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

// ComputeOpenOverhead implements stream.Side. A host sends no open.
func (h *hostEnd) ComputeOpenOverhead() int { return 0 }

// Transmit implements stream.Side.
func (h *hostEnd) Transmit(now clock.Instant, route stream.Route, flags protocol.Flags, segment stream.Segment) {
	workspace := h.sealSegment(&segment)
	h.sendSegment(now, route, flags, workspace.Buffer)
	workspacePool.Put(workspace)
}

// sealSegment is seal under the stream's key, with the second handshake message if the client may lack that.
func (h *hostEnd) sealSegment(segment *stream.Segment) *secure.Workspace {
	envelope := secure.Envelope{Form: secure.FormData}
	if h.session != nil && h.session.reply != nil {
		envelope = secure.Envelope{Form: secure.FormReply, Handshake: *h.session.reply}
	}
	return seal(&h.key, secure.FromHost, envelope, segment)
}

func (h *hostEnd) sendSegment(now clock.Instant, route stream.Route, flags protocol.Flags, segment []byte) {
	h.association.send(now, route, flags, protocol.Header{Kind: protocol.KindSegment, Identity: h.caller.Identity, Sequence: h.sequence}, segment)
}

// GetPeerState implements stream.Side.
func (h *hostEnd) GetPeerState() (*stream.Account, *stream.Routes) {
	if h.association == nil {
		return &h.account.Account, nil
	}
	return &h.account.Account, &h.association.routes
}

// PeerName implements stream.Side.
func (h *hostEnd) PeerName() string { return h.caller.Name() }

// LocalName implements stream.Side.
func (h *hostEnd) LocalName() string { return h.listener.config.Service }

// HandleAccept implements stream.Side.
func (h *hostEnd) HandleAccept(clock.Instant) { h.session.confirmed.Add(h.id.Number) }

// HandleWrite implements stream.Side.
func (h *hostEnd) HandleWrite(clock.Instant) {}

// ComputeRepairDelay implements stream.Side. Only a client hears of queues.
func (h *hostEnd) ComputeRepairDelay(clock.Instant) time.Duration { return 0 }

// HandleOverdue implements stream.Side.
func (h *hostEnd) HandleOverdue(now clock.Instant) {
	if h.association != nil && h.IsUnreachable() {
		h.association.requestPath(now)
	}
}

// HandleEnd implements stream.Side. The session of a stream that was not accepted refuses its opens from now on.
func (h *hostEnd) HandleEnd(now clock.Instant, cause error) {
	if !h.IsAccepted() {
		if code, isCoded := errors.AsType[apierror.Code](cause); !isCoded || code == apierror.CircuitLost {
			cause = apierror.New(apierror.Rejected, "%v", cause)
		}
		if refusal := h.listener.sealRefusal(h.session, h.id.Number, cause); h.association != nil {
			h.sendSegment(now, h.Route(), 0, refusal)
		}
	}
	h.listener.endpoint.suspensions.remove(h)
	h.listener.retireStream(now, h)
}
