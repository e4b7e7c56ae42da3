package endpoint

import (
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// backlogFlags occur together only on a ping or a probe that has passed a backlog on the host's own connection.
const backlogFlags = protocol.FlagUrgent | protocol.FlagSheddable | protocol.FlagMarked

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
	if flags&backlogFlags == backlogFlags {
		// The answers to this endpoint's segments wait at the egress, so its probes would only add to them.
		e.config.Timers.Lateness.RecordGrace(now, clock.MaxGrace)
	}
	switch header.Kind {
	case protocol.KindOpen:
		listener.sendLoad(now, &header)
		listener.handleOpen(now, flags, &header, body)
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
	switch current, isNewest := l.findStream(header), host.IsNewest(incoming.Counter); {
	case current == host:
		host.Receive(now, host.association.learnRoutes(now, header, isNewest), flags, &incoming)
	case current == nil && isNewest:
		host.attach(now, flags, header, &incoming)
	}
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

// selectAcknowledgmentClass lets the acknowledgment of a statement share the write of the reply to the open that follows it.
// The ingress repeats the statement with each open meanwhile, which is cheap unless it has fragments.
func selectAcknowledgmentClass(message *wirev1.CircuitMessage) protocol.Flags {
	if len(message.ServiceStatement) > 0 && message.StatementFragment == nil {
		return protocol.FlagBackground
	}
	return protocol.FlagUrgent
}

func encodeMessage(message *wirev1.CircuitMessage) []byte {
	encoded, _ := message.MarshalVT() // Marshaling fails only for required fields.
	return encoded
}
