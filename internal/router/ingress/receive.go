package ingress

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// HandleFrame handles a frame that travels toward this ingress.
func (t *Ingress) HandleFrame(now clock.Instant, flags protocol.Flags, header *protocol.Header, body []byte) {
	source := t.tickets.listeners[header.Binding]
	if header.Incarnation != t.Incarnation {
		source = nil
	}
	switch found := t.findCircuit(source, header.Sequence); {
	case header.Kind == protocol.KindSegment && found != nil:
		found.deliverSegment(now, flags, header.Path.Reverse(), body)
	case header.Kind == protocol.KindSegment && flags&protocol.FlagBackground == 0:
		t.sendMessage(now, 0, header.NewReply(protocol.KindMessage), &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Closed{Closed: &wirev1.Closed{
			Sequences: []uint64{header.Sequence}, ResumeWithinMs: uint32(protocol.ResumeTimeout.Milliseconds()),
			AgesMs: t.listCloseAgesMs(now, header, []uint64{header.Sequence}),
			Error:  explainUnknownCircuit(source, header.Sequence),
		}}})
	case header.Kind == protocol.KindMessage:
		if message := new(wirev1.CircuitMessage); message.UnmarshalVT(body) == nil {
			t.handleMessage(now, source, flags, header, message)
		}
	case header.Kind == protocol.KindUnreachable && source != nil:
		if failed, _, err := protocol.ParsePath(body); err == nil {
			source.handleUnreachable(now, header, failed, found)
		}
	}
}

// findCircuit returns the circuit with sequence if it belongs to source, which may be nil.
func (t *Ingress) findCircuit(source *listener, sequence uint64) *circuit {
	if found := t.Circuits.bySequence.Get(sequence); found != nil && found.listener == source {
		return found
	}
	return nil
}

// handleMessage takes nil for a source that this start of the ingress does not know.
func (t *Ingress) handleMessage(now clock.Instant, source *listener, flags protocol.Flags, header *protocol.Header, message *wirev1.CircuitMessage) {
	switch path := header.Path.Reverse(); {
	case message.GetAudit() != nil:
		reply := &wirev1.CircuitMessage_AuditReply{AuditReply: t.answerAudit(now, source, flags, path, message.GetAudit())}
		reply.AuditReply.UnknownAgesMs = t.listCloseAgesMs(now, header, reply.AuditReply.UnknownSequences)
		t.sendMessage(now, flags&protocol.FlagBackground, header.NewReply(protocol.KindMessage), &wirev1.CircuitMessage{RequestId: message.RequestId, Body: reply})
	case message.GetClosed() != nil:
		// The listener's text is not passed on, so that it cannot fill the client's connection.
		reason := &apiv1.Error{Code: cmp.Or(message.GetClosed().Error.GetCode(), apiv1.ErrorCode_ERROR_CODE_INTERNAL), Message: "the listener closed the circuit"}
		for _, sequence := range message.GetClosed().Sequences {
			if found := t.findCircuit(source, sequence); found != nil && source.hasEgress(path) {
				found.closeTowardClient(now, reason)
			}
		}
		if message.RequestId != 0 {
			reply := &wirev1.CircuitMessage_Acknowledgment{Acknowledgment: &wirev1.Acknowledgment{}}
			t.sendMessage(now, 0, header.NewReply(protocol.KindMessage), &wirev1.CircuitMessage{RequestId: message.RequestId, Body: reply})
		}
	case message.GetNoListener() != nil && header.Binding == 0 && header.Incarnation == t.Incarnation:
		level, _ := t.findRouteLoad(now, path)
		t.routes.handleProbeAnswer(now, header.Sequence, path, level.IsActive(now))
	case message.SlowLink != nil:
		t.handleSlowNotice(now, path.Destination(), message.SlowLink)
	case source == nil:
	case message.GetNoListener() != nil:
		if index := source.routes.findPath(path); index >= 0 {
			t.findCircuit(source, header.Sequence).reportRouteFailure(index)
			source.recordAbsence(now, index, message.GetNoListener().HasExited)
		}
		if source.hasEgress(path) {
			source.handleSuccessor(now, message.GetNoListener().Successor)
			source.probePredecessor(now)
		}
		if message.GetNoListener().HasExited && source.hasCircuits() && source.hasEgress(path) {
			source.awaitAnswer(now)
		}
	case message.GetAcknowledgment() != nil:
		source.recordArrival(now, flags, path)
		if message.RequestId == source.service.statement.requestID {
			source.acknowledgedStatement = message.RequestId
		}
		source.acknowledgeCloses(now, message.RequestId)
		source.finishAnnouncement(message.RequestId)
	case message.CloseOnSessionExpiryIndex != 0 && source.hasEgress(path):
		source.recordCloseOnExpiry(message.CloseOnSessionExpiryIndex)
	case len(message.AccessUpdate.GetLiftedBlocks()) > 0 && source.hasEgress(path):
		proofs := &wirev1.AccessUpdate{KeyPrefix: message.AccessUpdate.KeyPrefix, LiftedBlocks: message.AccessUpdate.LiftedBlocks}
		source.sendToOtherEgress(now, path.Destination(), header.Identity, proofs)
	case message.RequestsClientRecord:
		t.findCircuit(source, header.Sequence).sendClientRecord(now, header)
	case message.GetLoad() != nil:
		t.handleLoad(now, source, path, message.GetLoad())
	case message.GetDenied().GetError() != nil && source.hasEgress(path):
		for _, client := range t.identities[ids.Identity(message.GetDenied().IdentityId)].listClients() {
			client.handleDenied(now, source, *header, message.GetDenied())
		}
	}
}

func (t *Ingress) answerAudit(now clock.Instant, source *listener, flags protocol.Flags, path protocol.Path, audit *wirev1.Audit) *wirev1.AuditReply {
	reply := new(wirev1.AuditReply)
	var corrections feed.AttributeCorrections
	for _, audited := range audit.Circuits {
		if found := t.findCircuit(source, audited.Sequence); found != nil {
			found.confirmedAt = now
			corrections.Add(found.auditAttributes(protocol.ReadHeldAttributes(audit, audited)))
		} else {
			reply.UnknownSequences = append(reply.UnknownSequences, audited.Sequence)
		}
	}
	if source != nil {
		source.recordArrival(now, flags, path)
		source.announceStatement(now)
		for _, correction := range corrections.BuildMessages() {
			source.sendMessage(now, 0, protocol.Header{Path: path, Binding: source.binding}, correction)
		}
		reply.Routes = source.routes.encodeRoutes()
		source.recordAnnouncement()
	}
	return reply
}

// classifyArrival records that the listener answers on path, and returns the route on which the device should answer.
func (l *listener) classifyArrival(now clock.Instant, flags protocol.Flags, path protocol.Path) protocol.Route {
	entry := l.routes
	isRepair := flags&protocol.FlagRepair != 0
	if index := l.recordArrival(now, flags, path); index >= 0 {
		if isRepair {
			entry.suspectRoute(now, 1-index)
		}
		return protocol.Route(index)
	}
	index := entry.selectRoute(now, 0)
	if isRepair || !entry.routes[index].isUsable(now) {
		l.learnedPath = path
		l.learnedUntil = now.Add(downTime)
		l.service.requestAlternatives(now)
	}
	if path == l.learnedPath && now < l.learnedUntil {
		return protocol.RouteLearned
	}
	// The listener still uses a route that was replaced, and follows the answer to the new one.
	if other := &entry.routes[1-index]; other.isUsable(now) && other.path.Destination() == path.Destination() {
		index = 1 - index
	}
	return protocol.Route(index)
}

// handleUnreachable handles the notice that a frame of sender, or of no circuit if that is nil, could not follow the path failed.
func (l *listener) handleUnreachable(now clock.Instant, notice *protocol.Header, failed protocol.Path, sender *circuit) {
	index := l.routes.findPath(failed)
	reporter := failed.Index(notice.Path.Source())
	if index < 0 || reporter < 0 || reporter == failed.Len()-1 || notice.Path.Reverse() != failed.Prefix(reporter+1) {
		return
	}
	// Later notices of the same failure cost no scan, and only renew routeTable.lostAt.
	link := protocol.Hop{From: failed.At(reporter), To: failed.At(reporter + 1)}
	if table := l.routes.table; l.routes.routes[index].isUsable(now) || !table.isRecentlyLost(now, link) {
		table.failLink(now, link)
	} else {
		table.lostAt[link] = now
	}
	l.routes.failRoute(now, index)
	sender.reportRouteFailure(index)
}
