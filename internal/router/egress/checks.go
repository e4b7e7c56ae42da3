package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxCheckBatchSize = 4096
	// maxHeldBatchSize keeps a request short enough for the signaling class.
	maxHeldBatchSize = 256
)

// newChecks returns the Batcher for accesses that pass meanwhile, and for the terminators' own.
func (e *Egress) newChecks() *controllers.Batcher[*access] {
	return controllers.NewBatcher(e.pool, controllers.BatchOptions[*access]{
		MaxSize: maxCheckBatchSize, IsLive: e.isLive, HandleReply: e.handleVerdicts, NewRequest: newRevalidateRequest,
	})
}

// newHeldChecks returns the Batcher for accesses whose frames wait. A denial in its reply follows every write that preceded the request.
func (e *Egress) newHeldChecks() *controllers.Batcher[*access] {
	return controllers.NewBatcher(e.pool, controllers.BatchOptions[*access]{
		MaxSize: maxHeldBatchSize, IsAwaited: true, HandleReply: e.handleVerdicts, HandleAllows: e.handleAllows,
		IsLive: func(entry *access) bool { return entry.isHeld && !entry.awaitsProof && e.isLive(entry) },
		NewRequest: func(entries []*access) *wirev1.RouterMessage {
			request := newRevalidateRequest(entries)
			request.GetRevalidate().IsAwaited = true
			for _, entry := range entries {
				entry.request, entry.requestedSequence = request, entry.lastSequence
			}
			return request
		},
	})
}

func newRevalidateRequest(entries []*access) *wirev1.RouterMessage {
	request := &wirev1.RevalidateRequest{Accesses: make([]*wirev1.Access, len(entries))}
	for index, entry := range entries {
		presence := entry.terminator.presence
		request.Accesses[index] = &wirev1.Access{
			IdentityId: uint32(entry.identity), IdentityKeyPrefix: entry.keyPrefix, IngressId: uint32(entry.ingress), ServiceId: presence.ServiceId,
			HostId: presence.HostId, HostKeyPrefix: token.KeyPrefix(presence.HostKey), TerminatorId: presence.TerminatorId,
			Index: max(entry.claimedIndex, entry.terminator.own.claimedIndex), ServiceNameHash: protocol.HashName(entry.terminator.serviceName),
			RequestsAttributes: entry.requestsAttributes,
		}
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}}
}

func (e *Egress) handleVerdicts(now clock.Instant, entries []*access, request *wirev1.RouterMessage, message *wirev1.ControllerMessage) uint64 {
	reply := message.GetRevalidate()
	for index, entry := range entries {
		if reply != nil && e.isLive(entry) {
			e.recordVerdict(entry, reply, uint32(index))
			entry.requestsAttributes = entry.requestsAttributes && !request.GetRevalidate().Accesses[index].RequestsAttributes
		}
		switch {
		case !e.isLive(entry):
			e.dropHeldFrames(entry)
		case entry.request == request:
			e.settleAccess(now, entry, reply)
		case reply == nil:
		case entry.identity == 0:
			e.applyHostVerdict(now, entry.terminator, controllers.ContainsID(reply.SessionRequired, uint32(index)))
		case !entry.isHeld && entry.denial == nil:
			e.applyVerdict(now, entry)
		}
	}
	return reply.GetIndex()
}

// applyVerdict follows a reply for which no frame has waited. The Batcher repeats one that a known loss has outdated.
func (e *Egress) applyVerdict(now clock.Instant, entry *access) {
	if denial, isDenied := e.findDenial(entry); isDenied && !denial.IsSuspected {
		e.holdAccess(now, entry)
	}
}

// handleAllows releases the frames that message allows while its denials are being confirmed.
func (e *Egress) handleAllows(now clock.Instant, entries []*access, message *wirev1.ControllerMessage) {
	reply := message.GetRevalidate()
	for index, entry := range entries {
		if entry.request == nil || !e.isLive(entry) || controllers.ContainsID(reply.Denied, uint32(index)) {
			continue
		}
		e.recordVerdict(entry, reply, uint32(index))
		if _, isDenied := e.findDenial(entry); !isDenied {
			e.settleAccess(now, entry, reply)
		}
	}
}

// recordVerdict takes that of the access with index in the request, and passes on the client's attribute statement.
func (e *Egress) recordVerdict(entry *access, reply *wirev1.RevalidateReply, index uint32) {
	if statement := reply.AttributeStatements[uint32(entry.identity)]; statement != nil && entry.path.Len() > 0 {
		e.sendToHost(entry, &wirev1.CircuitMessage{AttributeStatement: statement})
	}
	e.judgeAuditedAttributes(entry)
	// A controller that is behind the bind denies the host.
	isDenied := controllers.ContainsID(reply.Denied, index)
	if reply.Index < entry.checkedIndex || isDenied && reply.Index < entry.terminator.own.claimedIndex {
		if isDenied && !entry.isHeld {
			e.checks.Defer(entry)
		}
		return
	}
	entry.checkedIndex, entry.refusal = reply.Index, controllers.Denial{}
	if isDenied && (entry.identity == 0 || !e.hasRecord(entry)) {
		entry.refusal = controllers.Denial{Index: reply.Index, IsRouterDenial: controllers.ContainsID(reply.RouterForbidden, index)}
	}
}
