package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// closedGroup is circuits that closed for the same reason, and whose listener has not acknowledged that.
type closedGroup struct {
	closed *wirev1.Closed
	// requestID is 0 until the group is first sent. It then takes no more circuits.
	requestID uint64
}

// inquiry repeats the oldest closedGroup, or else a Probe, until the listener answers.
type inquiry struct {
	groups    []closedGroup
	startedAt clock.Instant
	timer     clock.Timer
	backoff   liveness.Backoff
}

func (t *Ingress) startInquiry(now clock.Instant, target *listener) {
	if target.inquiry != nil {
		return
	}
	target.inquiry = &inquiry{startedAt: now, backoff: liveness.Backoff{Min: 2 * target.computeAnswerTimeout(), Max: exitedTimeout}}
	target.inquiry.timer.Fire = func(now clock.Instant) { t.continueInquiry(now, target) }
	t.Timers.Schedule(&target.inquiry.timer, now)
}

func (t *Ingress) endInquiry(target *listener) {
	t.Timers.Cancel(&target.inquiry.timer)
	target.inquiry = nil
	t.deleteListenerIfUnused(target)
}

// notifyListener tells the listener of a closed circuit, until it acknowledges.
func (t *Ingress) notifyListener(now clock.Instant, closed *circuit, reason *apiv1.Error, resumeTimeout time.Duration) {
	t.startInquiry(now, closed.listener)
	pending := closed.listener.inquiry
	// Groups are sent one at a time, so few values must be distinct.
	resumeWithinMs := uint32(resumeTimeout.Round(time.Second).Milliseconds())
	for _, group := range slices.Backward(pending.groups) {
		isAlike := group.closed.Error.GetCode() == reason.GetCode() && group.closed.ResumeWithinMs == resumeWithinMs
		if isAlike && group.requestID == 0 && len(group.closed.Sequences) < protocol.MaxAuditSize {
			group.closed.Sequences = append(group.closed.Sequences, closed.sequence)
			return
		}
	}
	pending.groups = append(pending.groups, closedGroup{closed: &wirev1.Closed{
		Sequences: []uint64{closed.sequence}, Error: reason, ResumeWithinMs: resumeWithinMs,
	}})
}

// continueInquiry is the inquiry's timer.
func (t *Ingress) continueInquiry(now clock.Instant, target *listener) {
	pending := target.inquiry
	absentSince := target.findAbsentSince()
	switch silence := now.Sub(pending.startedAt); {
	case absentSince != 0 && now.Sub(absentSince) >= exitedTimeout && !target.isListed:
		reason := newError(apierror.NoTerminator, "the listener left its routers %s ago", exitedTimeout)
		reason.Reason = apiv1.ErrorReason_ERROR_REASON_HOST_CLOSED
		t.abandonListener(now, target, reason)
	case silence >= offlineTimeout && !target.isListed && target.awaitedSince != 0:
		// After CIRCUIT_LOST the client would wait as long again for the same listener.
		t.abandonListener(now, target, newError(apierror.NoTerminator, "the listener has been offline for %s", offlineTimeout))
	case silence >= protocol.AuditTimeout:
		t.endInquiry(target)
	default:
		t.sendInquiry(now, target)
		deadline := now.Add(pending.backoff.Next(t.Random))
		if exitedAt := absentSince.Add(exitedTimeout); absentSince != 0 && exitedAt > now {
			deadline = min(deadline, exitedAt)
		}
		t.Timers.Schedule(&pending.timer, deadline)
	}
}

func (t *Ingress) abandonListener(now clock.Instant, gone *listener, reason *apiv1.Error) {
	if gone.circuitCount > 0 {
		for _, lost := range t.circuits.Select(func(c *circuit) bool { return c.listener == gone }) {
			t.closeTowardClient(now, lost, reason)
		}
	}
	t.endInquiry(gone)
}

func (t *Ingress) newProbe() *wirev1.CircuitMessage {
	t.lastRequestID++
	return &wirev1.CircuitMessage{RequestId: t.lastRequestID, Body: &wirev1.CircuitMessage_Probe{Probe: &wirev1.Probe{}}}
}

func (t *Ingress) sendInquiry(now clock.Instant, target *listener) {
	message := t.newProbe()
	if groups := target.inquiry.groups; len(groups) > 0 {
		groups[0].requestID = cmp.Or(groups[0].requestID, t.lastRequestID)
		message = &wirev1.CircuitMessage{RequestId: groups[0].requestID, Body: &wirev1.CircuitMessage_Closed{Closed: groups[0].closed}}
	}
	t.awaitListener(now, target)
	for _, path := range []protocol.Path{target.routes.routes[0].path, target.routes.routes[1].path, target.learnedPath} {
		t.sendToListener(now, 0, path, target.binding, message)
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
	pending := source.inquiry
	if pending == nil {
		return
	}
	if len(pending.groups) > 0 && pending.groups[0].requestID == requestID {
		pending.groups = pending.groups[1:]
		pending.startedAt = now
		pending.backoff.Reset()
		t.Timers.Schedule(&pending.timer, now)
	}
	if len(pending.groups) == 0 {
		t.endInquiry(source)
	}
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
			client.session.recordDenial(source.binding, denied.Error)
		}
	}
}

// distrustCache makes the client's next open of the circuit's service ask a controller.
func (t *Ingress) distrustCache(now clock.Instant, refused *circuit) {
	t.distrustSession(now, refused.client)
	t.refreshTicket(now, refused.listener)
}

func (t *Ingress) handleNoListener(now clock.Instant, target *listener, path protocol.Path, sequence uint64) {
	index := target.routes.findPath(path)
	if index < 0 {
		return
	}
	target.routes.routes[index].receivedAt = now
	target.routes.routes[index].suspectedAt = 0
	target.absentSince[index] = cmp.Or(target.absentSince[index], now)
	t.reportRouteFailure(target, sequence, index)
	if target.findAbsentSince() != 0 {
		t.refreshTicket(now, target)
		t.startInquiry(now, target)
	}
}
