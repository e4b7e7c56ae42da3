package endpoint

import (
	"cmp"
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var (
	errUnknownStream  = apierror.New(apierror.Conflict, "the listener no longer has this stream")
	errUnknownCircuit = apierror.New(apierror.CircuitLost, "the listener has no stream on this circuit")
)

// HandleRouted applies a FrameRouted from one of the endpoint's routers. It
// ignores a frame for an unknown listener, and fails only for a malformed header.
func (e *Endpoint) HandleRouted(now clock.Instant, flags protocol.Flags, frame []byte) error {
	var header protocol.Header
	body, err := header.Parse(frame)
	if err != nil {
		return err
	}
	listener := e.listeners.Get(header.Binding)
	if listener == nil || header.IsReturn {
		return nil
	}
	switch header.Kind {
	case protocol.KindOpen:
		listener.sendLoad(now, &header)
		listener.handleOpen(now, flags, &header, body, nil)
	case protocol.KindSegment:
		listener.handleSegment(now, flags, &header, body)
	case protocol.KindMessage:
		listener.handleMessage(now, &header, body)
	case protocol.KindUnreachable:
		listener.handleUnreachable(now, &header, body)
	}
	return nil
}

func (l *Listener) handleSegment(now clock.Instant, flags protocol.Flags, header *protocol.Header, segment []byte) {
	host := l.findStream(header)
	if host == nil {
		l.closeCircuit(header, errUnknownCircuit)
		return
	}
	var envelope secure.Envelope
	if envelope.Parse(segment) == nil && envelope.Form == secure.FormData {
		l.deliverSegment(now, flags, header, host, &envelope)
	}
}

// findStream returns the stream on the circuit of header, or nil.
func (l *Listener) findStream(header *protocol.Header) *hostEnd {
	if found := l.associations.Get(getAssociationKey(header)); found != nil {
		return found.streams.Get(header.Sequence)
	}
	return nil
}

// isLabeledWith reports whether routers know the frame's circuit as caller's, so that revoking caller closes it.
func isLabeledWith(header *protocol.Header, caller *secure.Caller) bool {
	return header.Identity == caller.Identity && header.KeyPrefix == caller.KeyPrefix
}

// deliverSegment applies a segment to a stream that exists, and lets the newest open move it to another circuit.
func (l *Listener) deliverSegment(now clock.Instant, flags protocol.Flags, header *protocol.Header, host *hostEnd, envelope *secure.Envelope) {
	workspace := acquireWorkspace()
	defer workspacePool.Put(workspace)
	var incoming stream.Segment
	if !isLabeledWith(header, host.caller) || !host.openSegment(workspace, envelope, &incoming) {
		return
	}
	isNewest := host.activate().IsNewest(incoming.Counter)
	isMoving := envelope.IsOpen() && l.findStream(header) != host
	if isMoving && (!isNewest || l.findStream(header) != nil) {
		host.update(now)
		return
	}
	owner := host.association
	if isMoving {
		owner = l.getOrCreateAssociation(now, header)
	}
	route := owner.learnRoutes(now, header, isNewest)
	if isMoving {
		host.attach(now, owner, route, header, &incoming)
	}
	host.receive(now, route, flags, &incoming)
	host.update(now)
	host.notifyObserver()
}

// handleOpen applies a KindOpen. decrypted is nil unless its session has decrypted segment already.
func (l *Listener) handleOpen(now clock.Instant, flags protocol.Flags, header *protocol.Header, segment []byte, decrypted *decryptedOpen) {
	var envelope secure.Envelope
	if envelope.Parse(segment) != nil || !envelope.IsOpen() || len(segment) > protocol.MaxOpenSize || l.service == 0 {
		return
	}
	if host := l.streams.Get(envelope.Stream); host != nil {
		// The second copy of the first open brings nothing new, so it is not decrypted.
		if isSecondCopy := envelope.Counter == 1 && (host.active == nil || host.active.machine.IsNewest(2)); !isSecondCopy {
			l.deliverSegment(now, flags, header, host, &envelope)
		}
		return
	}
	found := l.sessions.Get(envelope.Stream.Session)
	switch {
	case found == nil && envelope.Form == secure.FormHello:
		l.holdOpen(now, flags, header, &envelope, segment)
	case found == nil:
		l.closeCircuit(header, errUnknownStream)
	case found.caller == nil:
		l.answerOpen(header, found.sealRefusal(envelope.Stream.Number, found.refusal.cause))
	case !isLabeledWith(header, found.caller) || l.findStream(header) != nil:
	case decrypted != nil:
		l.admitOpen(now, flags, header, found, &envelope, decrypted)
	default:
		open := decryptedOpen{workspace: acquireWorkspace()}
		if found.decryptOpen(&envelope, &open) {
			l.admitOpen(now, flags, header, found, &envelope, &open)
		}
		workspacePool.Put(open.workspace)
	}
}

// admitOpen creates or refuses a stream of a verified session, at most once for each number.
func (l *Listener) admitOpen(now clock.Instant, flags protocol.Flags, header *protocol.Header, source *session, envelope *secure.Envelope, open *decryptedOpen) {
	incoming := &open.segment
	if envelope.Form == secure.FormOpen {
		source.reply = nil
	}
	number := envelope.Stream.Number
	if source.confirmed.Contains(number) || !incoming.Has(stream.FlagCreate) {
		l.closeCircuit(header, errUnknownStream)
		return
	}
	if err := l.checkOpen(now, source, number, getNetwork(incoming.Has(stream.FlagPacketFlow))); err != nil {
		l.answerOpen(header, source.sealRefusal(number, err))
		return
	}
	host := &hostEnd{listener: l, caller: source.caller, account: source.account, session: source}
	host.initialize(host, true, incoming.Has(stream.FlagPacketFlow), incoming.Destination)
	host.id = envelope.Stream
	host.key = open.key
	l.streams.Set(host.id, host)
	l.openCount++
	l.endpoint.charge(source.account, usage{streamCount: 1})
	owner := l.getOrCreateAssociation(now, header)
	route := owner.learnRoutes(now, header, true)
	host.attach(now, owner, route, header, incoming)
	host.receive(now, route, flags, incoming)
	if open.hasHadTurn || l.endpoint.scheduler.TryStart(now, uint64(header.Identity)) {
		l.offerStream(now, host)
	} else {
		l.queueStream(now, *header, host, len(incoming.Payload))
	}
	host.update(now)
}

// checkOpen records number, and returns an error unless its stream may be created.
func (l *Listener) checkOpen(now clock.Instant, source *session, number uint32, network string) error {
	if source.seen.Contains(number) {
		// Only the last cause is kept. An overload sheds many streams, whose repeated opens must all read as shed.
		if source.refusal != nil && (number == source.refusal.number || errors.Is(source.refusal.cause, apierror.Overloaded)) {
			return source.refusal.cause
		}
		return errRefusedBefore
	}
	source.seen.Add(number)
	verifier, err := l.endpoint.trust.NewVerifier()
	if err == nil {
		err = cmp.Or(verifier.CheckCaller(source.caller), l.checkRanges())
	}
	if errors.Is(err, apierror.UnknownKey) {
		l.endpoint.requestKeyRefresh(now)
	}
	if err != nil {
		return err
	}
	if expected := cmp.Or(l.config.Network, network); network != expected {
		return apierror.New(apierror.Rejected, "the host accepts network=%s, not %s", expected, network)
	}
	return l.checkCapacity(source.account, source.caller)
}

// answerOpen sends segment on the reverse path of an open that has created no stream.
func (l *Listener) answerOpen(open *protocol.Header, segment []byte) {
	header := open.NewReply(protocol.KindSegment)
	header.Identity = open.Identity
	header.Sequence = open.Sequence
	l.send(0, &header, segment)
}

// closeCircuit tells the ingress of a frame to close its circuit.
func (l *Listener) closeCircuit(received *protocol.Header, cause error) {
	closed := &wirev1.Closed{Sequences: []uint64{received.Sequence}, Error: apierror.ToProto(cause)}
	l.answerMessage(received, 0, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Closed{Closed: closed}})
}

// answerMessage sends message on the reverse path of a frame.
func (l *Listener) answerMessage(received *protocol.Header, flags protocol.Flags, message *wirev1.CircuitMessage) {
	header := received.NewReply(protocol.KindMessage)
	l.send(flags, &header, encodeMessage(message))
}

func encodeMessage(message *wirev1.CircuitMessage) []byte {
	encoded, _ := message.MarshalVT() // Marshaling fails only for required fields.
	return encoded
}
