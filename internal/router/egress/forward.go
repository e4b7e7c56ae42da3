package egress

import (
	"bytes"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// HandleFrame passes a frame from an ingress to its listener.
func (e *Egress) HandleFrame(now clock.Instant, flags protocol.Flags, header *protocol.Header, body []byte) {
	if e.takeAccessUpdate(now, header, body) {
		return
	}
	if header.Kind != protocol.KindOpen || !e.pool.IsBlocked(header.Identity) {
		e.forwardFrame(now, flags, header, body)
		return
	}
	heldHeader, heldBody := *header, bytes.Clone(body)
	heldHeader.Pass = bytes.Clone(header.Pass)
	e.pool.JudgeBlocks(now, header.Identity, func(now clock.Instant) { e.forwardFrame(now, flags, &heldHeader, heldBody) })
}

func (e *Egress) forwardFrame(now clock.Instant, flags protocol.Flags, header *protocol.Header, body []byte) {
	flags = computeHostFlags(flags, header)
	bound := e.terminators.Get(header.Binding)
	if bound != nil && header.Kind == protocol.KindOpen {
		e.enforceHostDenial(now, bound)
		bound = e.terminators.Get(header.Binding)
	}
	switch {
	case bound == nil || header.Kind == protocol.KindOpen && !e.hasValidPass(bound, header):
		e.replyNoListener(now, header)
	case bound.isUnresponsive && (header.Kind == protocol.KindOpen || flags&protocol.FlagSheddable != 0):
		e.replyNoListener(now, header)
	case !header.HasAuthorization() || e.admitSegment(now, bound, flags, header, body):
		bound.host.conn.Send(header.Flow(), protocol.FrameRouted, flags, header.Append(e.scratch[:0]), body)
		// An open may take only the other egress, but the ingress's probes take both.
		if header.Kind == protocol.KindOpen || bound.host.monitor.isIdle && flags&protocol.FlagSheddable != 0 {
			e.hastenProbe(now, bound.host)
		}
	}
}

// computeHostFlags makes the frames sheddable that a host's lateness causes: copies, pings and an ingress's probes.
// Their senders each stay within a credit, but thousands of them together would keep the host late.
// A message that precedes an open is sheddable only if the open is.
func computeHostFlags(flags protocol.Flags, header *protocol.Header) protocol.Flags {
	isProbe := header.Kind == protocol.KindMessage && header.Sequence == 0 && flags&protocol.FlagUrgent != 0
	if flags&(protocol.FlagRepair|protocol.FlagPing|protocol.FlagSheddable) != 0 || isProbe {
		return flags&^protocol.FlagMarked | protocol.FlagSheddable
	}
	return flags
}

func (e *Egress) replyNoListener(now clock.Instant, request *protocol.Header) {
	if request.Kind == protocol.KindUnreachable {
		return
	}
	reply := request.NewReply(protocol.KindMessage)
	reply.Identity, reply.Sequence = request.Identity, request.Sequence
	absence := &wirev1.NoListener{HasExited: e.exited[request.Binding], Successor: e.findSuccessor(request.Binding)}
	e.links.SendMessage(now, 0, &reply, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_NoListener{NoListener: absence}})
}

// hasValidPass reports whether a current member of the cluster issued the frame's pass, and it has not expired.
func (e *Egress) hasValidPass(bound *terminator, header *protocol.Header) bool {
	issuer, expiresAt, isWellFormed := token.ParsePass(header.Pass)
	if !isWellFormed || e.pool.ClusterTimeMs() >= expiresAt.UnixMilli() {
		return false
	}
	key, service := e.findPassKey(issuer), ids.Service(bound.presence.ServiceId)
	isIssuedFor := func(binding ids.Binding) bool {
		return binding != 0 && key.Verify(header.Pass, header.Ingress(), service, binding)
	}
	return key != nil && (isIssuedFor(header.Binding) || isIssuedFor(bound.predecessor))
}

// findPassKey returns nil unless issuer is a current member of the cluster.
func (e *Egress) findPassKey(issuer ids.Controller) *token.PassKey {
	if e.passKeys[issuer] == nil {
		key, err := token.DerivePassKey(e.ExchangeKey, e.pool.FindController(issuer).GetExchangeKey(), e.ClusterID)
		if err != nil {
			return nil
		}
		e.passKeys[issuer] = key
	}
	return e.passKeys[issuer]
}

// HandleHostFrame passes a FrameRouted from host toward an ingress. It reports whether the frame was valid.
func (e *Egress) HandleHostFrame(now clock.Instant, host *Host, flags protocol.Flags, frame []byte) bool {
	var header protocol.Header
	body, err := header.Parse(frame)
	isSendable := header.Kind == protocol.KindSegment || header.Kind == protocol.KindMessage
	if err != nil || !isSendable || !header.IsReturn || header.Path.Source() != e.Self || len(body) > protocol.MaxSegmentSize {
		return false
	}
	if e.takeProbeAnswer(now, host, &header, body) {
		return true
	}
	bound := host.terminators.Get(header.Binding)
	if bound == nil || header.Kind == protocol.KindMessage && !e.admitMessage(now, bound, &header, body) {
		return true
	}
	if !e.links.Send(now, protocol.LimitFlags(flags, len(body)), &header, body) {
		e.links.ReportUnreachable(now, &header)
	}
	return true
}

// admitMessage refuses the messages that only a router may send, judges the accesses of an Audit,
// and takes an AttributeRequest.
func (e *Egress) admitMessage(now clock.Instant, bound *terminator, header *protocol.Header, body []byte) bool {
	message := new(wirev1.CircuitMessage)
	if message.UnmarshalVT(body) != nil || message.GetDenied() != nil || message.GetNoListener() != nil || message.AccessUpdate != nil {
		return false
	}
	if message.GetLoad() != nil {
		bound.host.monitor.fullUntil = now.Add(overload.Lifetime)
	}
	if request := message.GetAttributeRequest(); request != nil {
		key := accessKey{binding: header.Binding, keyPrefix: request.KeyPrefix, identity: ids.Identity(request.IdentityId), ingress: header.Ingress()}
		if entry, _ := e.findAccess(bound, key); entry != nil {
			e.requestStatement(now, entry)
		}
		return false
	}
	ingress := header.Ingress()
	if header.IsLocalMessage() {
		// A suspended stream has no ingress.
		ingress = 0
	}
	audit := message.GetAudit()
	var corrections feed.AttributeCorrections
	for _, audited := range audit.GetCircuits() {
		key := accessKey{binding: header.Binding, keyPrefix: audited.KeyPrefix, identity: ids.Identity(audited.IdentityId), ingress: ingress}
		entry, isNew := e.findAccess(bound, key)
		// A host may fill only half of the table, so that it cannot crowd out opens.
		if entry == nil && e.accesses.Len() < maxAccessCount/2 {
			entry, isNew = e.addAccess(bound, key), true
		}
		if entry == nil {
			continue
		}
		entry.recordUse(now, header.Path.Reverse(), header.Incarnation, audited.Sequence, audited.Index)
		e.announceCloseOnExpiry(now, entry, audited.Index)
		if isNew || entry.denial != nil {
			e.reviewAccess(now, entry)
		}
		corrections.Add(e.auditAttributes(now, entry, protocol.ReadHeldAttributes(audit, audited)))
	}
	for _, correction := range corrections.BuildMessages() {
		e.sendHostMessage(bound, header.NewReply(protocol.KindMessage), correction)
	}
	return ingress != 0 && !audit.GetIsForEgress()
}
