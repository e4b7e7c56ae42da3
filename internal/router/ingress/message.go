package ingress

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// probeRate is the number of probes that each second earns.
	probeRate = 20
	// probeBurst lets an ingress test all the listeners of a lost region at once.
	probeBurst = 512
)

// listPaths returns both routes, and the path that the listener last chose for itself. Any of them may be empty.
func (l *listener) listPaths() [3]protocol.Path {
	return [...]protocol.Path{l.routes.routes[0].path, l.routes.routes[1].path, l.learnedPath}
}

// allowsProbe keeps half of the burst for the probes that a device waits for.
func (t *Ingress) allowsProbe(now clock.Instant, isAwaited bool) bool {
	debt := t.probeCredit.ComputeDebt(now, probeRate)
	return debt < probeBurst/2 || isAwaited && debt < probeBurst
}

// sendProbe completes header. It does nothing, and so costs no credit, if its path is empty or lacks its first link.
func (t *Ingress) sendProbe(now clock.Instant, header protocol.Header) {
	if header.Path.Len() == 1 || header.Path.Len() > 1 && t.links.HasLink(header.Path.At(1)) {
		t.lastRequestID++
		t.probeCredit.RecordProbe(now, probeRate)
		header.Kind, header.Incarnation = protocol.KindMessage, t.Incarnation
		t.links.SendMessage(now, protocol.FlagUrgent, &header, &wirev1.CircuitMessage{RequestId: t.lastRequestID, Body: &wirev1.CircuitMessage_Probe{Probe: &wirev1.Probe{}}})
	}
}

// sendToListener does nothing if path is empty.
func (t *Ingress) sendToListener(now clock.Instant, flags protocol.Flags, path protocol.Path, binding ids.Binding, message *wirev1.CircuitMessage) {
	if path.Len() > 0 {
		t.header = protocol.Header{Path: path, Kind: protocol.KindMessage, Incarnation: t.Incarnation, Binding: binding}
		t.links.SendMessage(now, flags, &t.header, message)
	}
}

func (t *Ingress) replyToListener(now clock.Instant, flags protocol.Flags, request *protocol.Header, message *wirev1.CircuitMessage) {
	t.header = request.NewReply(protocol.KindMessage)
	t.links.SendMessage(now, flags, &t.header, message)
}

// handleMessage handles a CircuitMessage. source is nil if this start of the ingress does not know the listener.
func (t *Ingress) handleMessage(now clock.Instant, source *listener, flags protocol.Flags, header *protocol.Header, body []byte) {
	message := new(wirev1.CircuitMessage)
	if message.UnmarshalVT(body) != nil {
		return
	}
	path := header.Path.Reverse()
	switch body := message.Body.(type) {
	case *wirev1.CircuitMessage_Audit:
		reply := &wirev1.CircuitMessage_AuditReply{AuditReply: t.answerAudit(now, source, path, body.Audit)}
		t.replyToListener(now, flags&protocol.FlagBackground, header, &wirev1.CircuitMessage{RequestId: message.RequestId, Body: reply})
	case *wirev1.CircuitMessage_Closed:
		if source != nil && source.hasEgress(path) {
			t.handleClosed(now, source, body.Closed)
		}
		if message.RequestId != 0 {
			reply := &wirev1.CircuitMessage_Acknowledgment{Acknowledgment: &wirev1.Acknowledgment{}}
			t.replyToListener(now, 0, header, &wirev1.CircuitMessage{RequestId: message.RequestId, Body: reply})
		}
	case *wirev1.CircuitMessage_Acknowledgment:
		if source != nil {
			t.recordArrival(now, source, path)
			t.handleAcknowledgment(now, source, message.RequestId)
		}
	case *wirev1.CircuitMessage_Load:
		if source != nil {
			t.handleLoad(now, source, path, body.Load)
		}
	case *wirev1.CircuitMessage_Denied:
		if source != nil && source.hasEgress(path) {
			t.handleDenied(now, source, body.Denied)
		}
	case *wirev1.CircuitMessage_NoListener:
		if source != nil {
			t.handleNoListener(now, source, path, header.Sequence)
		} else if header.Binding == 0 && header.Incarnation == t.Incarnation {
			t.handleRouteAnswer(now, header.Sequence, path)
		}
	}
}

func (t *Ingress) answerAudit(now clock.Instant, source *listener, path protocol.Path, audit *wirev1.Audit) *wirev1.AuditReply {
	reply := new(wirev1.AuditReply)
	for _, audited := range audit.Circuits {
		if found := t.findCircuit(source, audited.Sequence); found != nil {
			found.confirmedAt = now
		} else {
			reply.UnknownSequences = append(reply.UnknownSequences, audited.Sequence)
		}
	}
	if source == nil {
		return reply
	}
	t.recordArrival(now, source, path)
	t.announceStatements(now, source, nil)
	reply.Routes = source.routes.encodeRoutes()
	return reply
}

// announceRoutes tells a listener with circuits of new routes. Otherwise a host whose
// streams are idle would learn them only from a controller, or from an audit on an old route.
func (t *Ingress) announceRoutes(now clock.Instant, target *listener) {
	if target.circuitCount == 0 {
		return
	}
	message := &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_AuditReply{AuditReply: &wirev1.AuditReply{Routes: target.routes.encodeRoutes()}}}
	for _, current := range target.routes.routes {
		t.sendToListener(now, protocol.FlagBackground, current.path, target.binding, message)
	}
}

func (t *Ingress) handleClosed(now clock.Instant, source *listener, closed *wirev1.Closed) {
	// The listener's text is not passed on, so that it cannot fill the client's connection.
	reason := &apiv1.Error{Code: cmp.Or(closed.Error.GetCode(), apiv1.ErrorCode_ERROR_CODE_INTERNAL), Message: "the listener closed the circuit"}
	for _, sequence := range closed.Sequences {
		if found := t.findCircuit(source, sequence); found != nil {
			t.closeTowardClient(now, found, reason)
		}
	}
}

func (t *Ingress) handleAcknowledgment(now clock.Instant, source *listener, requestID uint64) {
	if requestID == source.service.statement.requestID {
		source.acknowledgedStatement = requestID
	}
	t.acknowledgeCloses(now, source, requestID)
}

// handleDenied closes what an egress refuses. The egress has told the listener.
func (t *Ingress) handleDenied(now clock.Instant, source *listener, denied *wirev1.Denied) {
	shared := t.clientsByIdentity[ids.Identity(denied.IdentityId)]
	if shared == nil || denied.Error == nil {
		return
	}
	for _, client := range shared.clients {
		if client.keyPrefix != denied.KeyPrefix {
			continue
		}
		for _, refused := range client.circuits.Select(func(c *circuit) bool { return c.listener == source && c.index <= denied.Error.Index }) {
			t.abortCircuit(now, refused, denied.Error)
			t.recordRefusal(now, refused, denied.Error)
		}
	}
}

func (t *Ingress) handleNoListener(now clock.Instant, target *listener, path protocol.Path, sequence uint64) {
	index := target.routes.findPath(path)
	if index < 0 {
		return
	}
	target.routes.routes[index].receivedAt = now
	if found := t.findCircuit(target, sequence); found != nil {
		found.reportRouteFailure(index)
	}
	t.recordAbsence(now, target, index)
}
