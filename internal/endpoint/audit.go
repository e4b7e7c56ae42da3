package endpoint

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// auditRetryInterval is the wait for an audit's answer, which crosses each hop in the background class.
const auditRetryInterval = protocol.AuditInterval / 4

// auditState follows an association's audits, which find circuits that only one side still holds.
type auditState struct {
	dueAt clock.Instant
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
	clear(a.audit.isTried[:])
	a.scheduleTimer()
}

func (a *association) scheduleTimer() {
	a.listener.endpoint.config.Timers.Schedule(&a.timer, min(a.audit.dueAt, a.expiresAt))
}

func (a *association) handleTimer(now clock.Instant) {
	l := a.listener
	if now >= a.expiresAt {
		cause := apierror.New(apierror.CircuitLost, "the client's ingress router_id=%d is gone, and the client did not resume", a.ingress)
		// The timer is due again until no stream is left.
		for range min(a.streams.Len(), stepSize) {
			if hosts := a.streams.Values(); len(hosts) > 0 {
				host := hosts[len(hosts)-1]
				host.leaveCircuit()
				host.Fail(now, cause)
			}
		}
	}
	if a.streams.Len() == 0 || l.isClosed {
		l.associations.Delete(a.associationKey)
		return
	}
	if now >= a.audit.dueAt && now < a.expiresAt {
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
	a.selectAuditRoute(now)
	// A busy line may starve the background class, so a repetition travels as data.
	var flags protocol.Flags
	if a.audit.retryCount == 0 {
		flags = protocol.FlagBackground
	}
	a.audit.dueAt = now.Add(auditRetryInterval)
	a.audit.retryCount++
	visitInSteps(a.listener.endpoint, now, &a.streams, protocol.MaxAuditSize, func(now clock.Instant, hosts []*hostEnd) {
		a.sendAuditMessage(now, flags, hosts)
	})
}

// auditBuffer is the memory of one message of an audit.
type auditBuffer struct {
	circuits [protocol.MaxAuditSize]wirev1.AuditedCircuit
	listed   [protocol.MaxAuditSize]*wirev1.AuditedCircuit
}

var auditBufferPool = sync.Pool{New: func() any { return &auditBuffer{} }}

func (a *association) sendAuditMessage(now clock.Instant, flags protocol.Flags, hosts []*hostEnd) {
	buffer := auditBufferPool.Get().(*auditBuffer)
	defer auditBufferPool.Put(buffer)
	audit := &wirev1.Audit{Circuits: buffer.listed[:0]}
	for index, host := range hosts {
		if host.usesCircuit() {
			buffer.circuits[index] = wirev1.AuditedCircuit{
				Sequence: host.sequence, IdentityId: uint32(host.caller.Identity), KeyPrefix: host.caller.KeyPrefix, Index: host.index,
			}
			audit.Circuits = append(audit.Circuits, &buffer.circuits[index])
		}
	}
	a.listener.lastRequestID++
	a.audit.unanswered = append(a.audit.unanswered, a.listener.lastRequestID)
	message := &wirev1.CircuitMessage{RequestId: a.listener.lastRequestID, Body: &wirev1.CircuitMessage_Audit{Audit: audit}}
	a.send(now, a.audit.route, flags, protocol.Header{Kind: protocol.KindMessage}, encodeMessage(message))
}

// selectAuditRoute takes the best route that has not left an audit unanswered. If none is left, it asks for a path and starts over.
func (a *association) selectAuditRoute(now clock.Instant) {
	previous := a.audit.route
	for attempt := range stream.MaxRouteCount {
		a.audit.route = a.routes.Select(previous, attempt)
		if !a.audit.isTried[a.audit.route] {
			a.audit.isTried[a.audit.route] = true
			return
		}
	}
	a.requestPath(now)
	clear(a.audit.isTried[:])
	a.audit.route = a.routes.Select(previous, 0)
	a.audit.isTried[a.audit.route] = true
}

// repeatAudit sends an unanswered audit again without waiting, after news of the routes.
func (a *association) repeatAudit(now clock.Instant) {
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
		a.learnRoute(now, route)
	}
	a.routes.RetireUnseen(now.Add(-auditRetryInterval))
	if index := slices.Index(a.audit.unanswered, requestID); index >= 0 {
		if a.audit.unanswered = slices.Delete(a.audit.unanswered, index, index+1); len(a.audit.unanswered) == 0 {
			a.scheduleAudit(now)
		}
	}
	a.closeCircuits(now, reply.UnknownSequences, errUnknownCircuit, protocol.ResumeTimeout)
}

func (a *association) closeCircuits(now clock.Instant, sequences []uint64, cause error, resumeWithin time.Duration) {
	if a.isLost {
		resumeWithin = a.expiresAt.Sub(now)
	}
	for _, sequence := range sequences {
		if host := a.streams.Get(sequence); host != nil {
			host.closeCircuit(now, cause, resumeWithin)
		}
	}
}

func (l *Listener) handleMessage(now clock.Instant, header *protocol.Header, body []byte) {
	message := &wirev1.CircuitMessage{}
	if message.UnmarshalVT(body) != nil || !l.applyStatements(now, message) {
		return
	}
	if message.GetProbe() != nil || (message.GetClosed() != nil && message.RequestId != 0) {
		acknowledgment := &wirev1.CircuitMessage_Acknowledgment{Acknowledgment: &wirev1.Acknowledgment{}}
		l.answerMessage(header, protocol.FlagUrgent, &wirev1.CircuitMessage{RequestId: message.RequestId, Body: acknowledgment})
	}
	for _, sequence := range message.GetClosed().GetSequences() {
		delete(l.heldCircuits, ids.Circuit{Ingress: header.Ingress(), Incarnation: header.Incarnation, Sequence: sequence})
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
		found.closeCircuits(now, closed.Sequences, cmp.Or[error](apierror.FromProto(closed.Error), errUnknownCircuit), resumeWithin)
	case *wirev1.CircuitMessage_Denied:
		found.handleDenied(now, content.Denied)
	}
}

func (a *association) handleDenied(now clock.Instant, denied *wirev1.Denied) {
	if denied.Error == nil {
		return
	}
	a.visitStreams(now, func(now clock.Instant, host *hostEnd) {
		isCaller := uint32(host.caller.Identity) == denied.IdentityId && host.caller.KeyPrefix == denied.KeyPrefix
		if isCaller && host.index <= denied.Error.Index {
			host.closeCircuit(now, apierror.FromProto(denied.Error), protocol.ResumeTimeout)
		}
	})
}

// HandleLostRouters gives the streams through ingresses that have failed protocol.AuditTimeout to resume.
func (e *Endpoint) HandleLostRouters(now clock.Instant, lost *wirev1.LostRouters) {
	for _, listener := range e.listeners.CloneValues() {
		for _, router := range lost.GetRouters() {
			key := associationKey{ids.Router(router.RouterId), ids.Incarnation(router.Incarnation)}
			if found := listener.associations.Get(key); found != nil && !found.isLost {
				// Audits go on, so that an ingress that is alive after all keeps its streams.
				found.isLost = true
				found.expiresAt = now.Add(protocol.AuditTimeout)
				found.scheduleTimer()
			}
		}
	}
}
