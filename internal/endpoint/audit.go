package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// auditRetryInterval is the wait for an audit's answer, which crosses each hop in the background class.
	auditRetryInterval = protocol.AuditInterval / 4
	// routerAuditRate is the streams a second that a listener lists after a bind. At full speed, the audit of a busy
	// host would take all that it, the router and a controller have left, just after a fault.
	routerAuditRate = 40_000
)

// auditState follows an association's audits, which find circuits that only one side still holds.
type auditState struct {
	dueAt clock.Instant
	// sentAt is when the last audit left.
	sentAt clock.Instant
	// unansweredAt is when the first audit left that no contact has followed, or clock.Never.
	unansweredAt clock.Instant
	// unanswered holds the request IDs of the last audit's messages.
	unanswered []uint64
	// route carried the last audit.
	route stream.Route
	// retryCount counts the audits since the last one that was answered.
	retryCount int
	// isTried marks the routes that have carried one of those audits.
	isTried [stream.MaxRouteCount]bool
}

func (a *association) scheduleAudit(now clock.Instant) {
	jitter := time.Duration(a.listener.endpoint.config.Random.Int64N(int64(auditRetryInterval)))
	a.audit.dueAt = now.Add(protocol.AuditInterval - jitter)
	a.audit.retryCount = 0
	a.lastSilence = silence{}
	clear(a.audit.isTried[:])
	a.scheduleTimer()
}

// advanceAudit sends the next audit as soon as auditRetryInterval has passed since the last.
func (a *association) advanceAudit(now clock.Instant) {
	a.audit.dueAt = min(a.audit.dueAt, max(now.Add(suspensionAuditDelay), a.audit.sentAt.Add(auditRetryInterval)))
	a.scheduleTimer()
}

func (a *association) scheduleTimer() {
	a.listener.endpoint.config.Timers.Schedule(&a.timer, min(a.audit.dueAt, a.expiresAt))
}

func (a *association) handleTimer(now clock.Instant) {
	a.listener.checkAbsence(now)
	if now >= a.expiresAt || a.streams.Len() == 0 {
		a.listener.associations.Delete(a.associationKey)
		cause := apierror.New(apierror.CircuitLost, "the client's ingress router_id=%d is gone, and the client did not resume", a.ingress)
		a.visitStreams(now, func(now clock.Instant, host *hostEnd) {
			if host.leaveCircuit(now); host.computeResumeExtension() > 0 {
				host.suspend(now, now)
			} else {
				host.Fail(now, cause)
			}
		})
		return
	}
	if now >= a.audit.dueAt {
		a.sendAudit(now)
	}
	a.scheduleTimer()
}

// sendAudit lists the open streams' circuits, on another route than the last time.
func (a *association) sendAudit(now clock.Instant) {
	a.audit.unanswered = a.audit.unanswered[:0]
	if !slices.ContainsFunc(a.streams.Values(), (*hostEnd).usesCircuit) {
		a.scheduleAudit(now)
		return
	}
	a.audit.route = a.selectAuditRoute(now)
	a.audit.isTried[a.audit.route] = true
	// A busy line may starve the background class, so a repetition travels as data.
	var flags protocol.Flags
	if a.audit.retryCount == 0 {
		flags = protocol.FlagBackground
	}
	a.audit.sentAt, a.audit.dueAt = now, now.Add(auditRetryInterval)
	a.audit.unansweredAt = min(a.audit.unansweredAt, now)
	a.audit.retryCount++
	visitInSteps(a.listener.endpoint, now, &a.streams, protocol.MaxAuditSize, func(now clock.Instant, hosts []*hostEnd) {
		a.sendAuditMessage(now, flags, hosts)
	})
}

// newAudit lists the circuits that hosts use.
func newAudit(hosts []*hostEnd) *wirev1.Audit {
	circuits, audit := make([]wirev1.AuditedCircuit, len(hosts)), &wirev1.Audit{HasAttributes: true}
	for index, host := range hosts {
		if audited := &circuits[index]; host.usesCircuit() {
			audited.Sequence, audited.Index = host.sequence, host.index
			audited.IdentityId, audited.KeyPrefix = uint32(host.caller.Identity), host.caller.KeyPrefix
			held := host.describeAttributes()
			audited.TokenIndex, audited.AttributeDigest = held.TokenIndex, held.Digest
			audit.Circuits = append(audit.Circuits, audited)
		}
	}
	return audit
}

// AuditRouter lists every circuit to a router that has just accepted the listener's bind, which then judges them all.
// It may have restarted, or have sent a denial or an attribute record on a connection that has ended.
func (l *Listener) AuditRouter(now clock.Instant, router ids.Router) {
	remaining := l.associations.CloneValues()
	timer := new(clock.Timer)
	timer.Fire = func(now clock.Instant) {
		streamCount := 0
		for ; len(remaining) > 0 && streamCount < stepSize; remaining = remaining[1:] {
			streamCount += 1 + remaining[0].streams.Len()
			remaining[0].auditRouter(now, router)
		}
		if len(remaining) > 0 {
			l.endpoint.config.Timers.Schedule(timer, now.Add(time.Duration(streamCount)*time.Second/routerAuditRate))
		}
	}
	timer.Fire(now)
}

func (a *association) auditRouter(now clock.Instant, router ids.Router) {
	l := a.listener
	header := protocol.Header{Path: a.findPathFrom(router), Kind: protocol.KindMessage, IsReturn: true, Incarnation: a.incarnation, Binding: l.binding}
	visitInSteps(l.endpoint, now, &a.streams, protocol.MaxAuditSize, func(_ clock.Instant, hosts []*hostEnd) {
		if audit := newAudit(hosts); len(audit.Circuits) > 0 {
			audit.IsForEgress = true
			l.send(protocol.FlagBackground, &header, encodeMessage(&wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Audit{Audit: audit}}))
		}
	})
}

// findPathFrom returns a known path from router to the ingress, or else one that only names both.
func (a *association) findPathFrom(router ids.Router) protocol.Path {
	for _, path := range a.paths {
		if path.Len() > 0 && path.Source() == router {
			return path
		}
	}
	path, _ := protocol.NewPath(slices.Compact([]ids.Router{router, a.ingress})...) // One or two distinct routers are a valid path.
	return path
}

func (a *association) sendAuditMessage(now clock.Instant, flags protocol.Flags, hosts []*hostEnd) {
	audit := newAudit(hosts)
	a.listener.lastRequestID++
	a.audit.unanswered = append(a.audit.unanswered, a.listener.lastRequestID)
	message := &wirev1.CircuitMessage{RequestId: a.listener.lastRequestID, Body: &wirev1.CircuitMessage_Audit{Audit: audit}}
	a.send(now, a.audit.route, flags, protocol.Header{Kind: protocol.KindMessage}, encodeMessage(message))
}

// selectAuditRoute takes the best route that has not left an audit unanswered. If none is left, it asks for a path and starts over.
func (a *association) selectAuditRoute(now clock.Instant) stream.Route {
	for attempt := range stream.MaxRouteCount {
		if route := a.routes.Select(a.audit.route, attempt); !a.audit.isTried[route] {
			return route
		}
	}
	a.requestPath(now)
	clear(a.audit.isTried[:])
	return a.routes.Select(a.audit.route, 0)
}

// handleRouteChange moves the busy streams, and sends an unanswered audit again without waiting.
func (a *association) handleRouteChange(now clock.Instant) {
	a.updateBusyStreams(now)
	if len(a.audit.unanswered) > 0 {
		a.audit.dueAt = min(a.audit.dueAt, now.Add(minPathRequestDelay<<min(a.audit.retryCount, 8)))
		a.scheduleTimer()
	}
}

// handleAuditReply also accepts a late answer, since a circuit that the ingress has lost never returns.
func (a *association) handleAuditReply(now clock.Instant, requestID uint64, reply *wirev1.AuditReply) {
	// The next start of a lost ingress answers too, with no routes.
	if !a.isLost || len(reply.Routes) > 0 {
		a.recordContact(now)
	}
	for _, route := range reply.Routes[:min(len(reply.Routes), 2)] {
		if path, err := protocol.NewPath(route.GetRouters()...); err == nil && path.Source() == a.ingress {
			a.learnPath(now, path.Reverse())
		}
	}
	a.routes.RetireUnseen(now.Add(-auditRetryInterval))
	a.closeCircuits(now, reply.UnknownSequences, reply.UnknownAgesMs, errUnknownCircuit, protocol.ResumeTimeout)
	if index := slices.Index(a.audit.unanswered, requestID); index >= 0 {
		if a.audit.unanswered = slices.Delete(a.audit.unanswered, index, index+1); len(a.audit.unanswered) == 0 {
			a.scheduleAudit(now)
		}
	}
}

// closeCircuits applies the ingress's report of closed circuits. agesMs is as in wirev1.Closed.
func (a *association) closeCircuits(now clock.Instant, sequences []uint64, agesMs []uint32, cause error, resumeWithin time.Duration) {
	for index, sequence := range sequences {
		closedAt := now
		if index < len(agesMs) {
			closedAt = now.Add(-time.Duration(agesMs[index]) * time.Millisecond)
		}
		if host := a.streams.Get(sequence); host != nil {
			host.closeCircuit(now, cause, a.computeResumeDeadline(now, closedAt, resumeWithin).Sub(now))
		}
	}
}

// computeResumeDeadline returns when the stream of a circuit that closed at closedAt is reset, unless it resumes.
// Its client gets resumeWithin from now. If a silence has delayed the report, the stream ends when that silence
// would have ended it, but never within resumeWithin of closedAt.
func (a *association) computeResumeDeadline(now, closedAt clock.Instant, resumeWithin time.Duration) clock.Instant {
	if a.isLost {
		return a.expiresAt
	}
	deadline := min(now.Add(resumeWithin), a.expiresAt)
	if a.lastSilence.covers(closedAt) {
		deadline = min(deadline, a.lastSilence.expiresAt)
	}
	return max(deadline, closedAt.Add(resumeWithin))
}

func (l *Listener) handleMessage(now clock.Instant, header *protocol.Header, body []byte) {
	message := &wirev1.CircuitMessage{}
	if message.UnmarshalVT(body) != nil {
		return
	}
	l.recordPrecededOpen(header, message)
	if l.storeAttributeRecords(now, header, message.AttributeRecords); !l.applyStatements(now, header.Path, message) {
		return
	}
	if message.GetProbe() != nil || (message.GetClosed() != nil && message.RequestId != 0) {
		acknowledgment := &wirev1.CircuitMessage_Acknowledgment{Acknowledgment: &wirev1.Acknowledgment{}}
		l.answerMessage(header, selectAcknowledgmentClass(message), &wirev1.CircuitMessage{RequestId: message.RequestId, Body: acknowledgment})
	}
	for _, sequence := range message.GetClosed().GetSequences() {
		l.pendingOpens.Delete(ids.Circuit{Ingress: header.Ingress(), Incarnation: header.Incarnation, Sequence: sequence})
	}
	if denied := message.GetDenied(); denied.GetError() != nil && header.IsLocalMessage() {
		l.resetSuspended(now, denied)
	} else if denied.GetError() != nil {
		l.handleDenied(now, getAssociationKey(header), denied)
	}
	found := l.associations.Get(getAssociationKey(header))
	if found == nil {
		return
	}
	switch content := message.Body.(type) {
	case *wirev1.CircuitMessage_AuditReply:
		found.handleAuditReply(now, message.RequestId, content.AuditReply)
	case *wirev1.CircuitMessage_Closed:
		closed := content.Closed
		resumeWithin := min(cmp.Or(time.Duration(closed.ResumeWithinMs)*time.Millisecond, protocol.ResumeTimeout), protocol.ResumeTimeout)
		found.closeCircuits(now, closed.Sequences, closed.AgesMs, cmp.Or[error](apierror.FromProto(closed.Error), errUnknownCircuit), resumeWithin)
	}
}

// handleDenied drops a caller's pending opens from one ingress and resets its streams, as far as denied covers them.
func (l *Listener) handleDenied(now clock.Instant, source associationKey, denied *wirev1.Denied) {
	isDenied := func(identity ids.Identity, keyPrefix, index, sequence uint64) bool {
		return uint32(identity) == denied.IdentityId && keyPrefix == denied.KeyPrefix && protocol.IsCoveredByDenial(denied, index, sequence)
	}
	for _, open := range l.pendingOpens.Select(func(open *pendingOpen) bool {
		return isDenied(open.header.Identity, open.header.KeyPrefix, open.header.Index, open.header.Sequence) && getAssociationKey(&open.header) == source
	}) {
		l.pendingOpens.Delete(open.header.Circuit())
	}
	if found := l.associations.Get(source); found != nil {
		found.visitStreams(now, func(now clock.Instant, host *hostEnd) {
			if isDenied(host.caller.Identity, host.caller.KeyPrefix, host.index, host.sequence) {
				host.closeCircuit(now, apierror.FromProto(denied.Error), protocol.ResumeTimeout)
			}
		})
	}
}

// HandleLostRouters gives the streams through ingresses that have failed protocol.AuditTimeout to resume.
// That time counts from when the controller last heard the ingress, or from an earlier unanswered audit, but not from before the last contact.
func (e *Endpoint) HandleLostRouters(now clock.Instant, lost *wirev1.LostRouters) {
	for _, listener := range e.listeners.CloneValues() {
		for _, router := range lost.GetRouters() {
			key := associationKey{ids.Router(router.RouterId), ids.Incarnation(router.Incarnation)}
			if found := listener.associations.Get(key); found != nil && !found.isLost {
				// Audits go on, so that an ingress that is alive after all keeps its streams.
				found.isLost = true
				failedAt := min(now.Add(-time.Duration(router.SilenceMs)*time.Millisecond), found.audit.unansweredAt)
				found.expiresAt = max(found.expiresAt, failedAt.Add(protocol.AuditTimeout))
				found.scheduleTimer()
			}
		}
	}
}

// ExpireCircuits treats each ingress as silent for protocol.AuditTimeout. It follows protocol.ResumeTimeout in which policy
// has left the listener no router, so that no ingress could report its closed circuits.
func (l *Listener) ExpireCircuits(now clock.Instant) {
	for _, each := range l.associations.Values() {
		each.expiresAt = now
		each.scheduleTimer()
	}
}
