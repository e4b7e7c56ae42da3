package egress

import (
	"math"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// proofTimeout is how long a blocked client's frames wait for its ingress to prove that the blocks were lifted.
const proofTimeout = protocol.HeartbeatInterval

// HandleBlock withdraws the terminators of identity, and ends the circuits that it has dialed.
func (e *Egress) HandleBlock(now clock.Instant, identity ids.Identity) {
	for _, bound := range e.terminators.Select(func(bound *terminator) bool { return ids.Identity(bound.presence.HostId) == identity }) {
		e.withdrawTerminator(now, bound, newBlockedError(identity))
	}
	e.reviewIdentity(now, identity)
}

// HandleBlockEnd leaves the accesses of identity to the replica.
func (e *Egress) HandleBlockEnd(now clock.Instant, identity ids.Identity) {
	e.reviewIdentity(now, identity)
}

func (e *Egress) reviewIdentity(now clock.Instant, identity ids.Identity) {
	for _, entry := range e.accesses.Select(func(entry *access) bool { return entry.identity == identity && e.isLive(entry) }) {
		if entry.awaitsProof && !e.pool.IsBlocked(identity) {
			entry.isHeld, entry.awaitsProof = false, false
			e.holdAccess(now, entry)
		} else if entry.denial == nil {
			e.reviewAccess(now, entry)
		}
	}
}

// requestProof names the client's blocks to its ingress, which either resets its circuits or has the blocks ended.
// The host hears only after proofTimeout, because it would reset streams that use its other router.
func (e *Egress) requestProof(now clock.Instant, entry *access) {
	if entry.awaitsProof {
		return
	}
	entry.isHeld, entry.awaitsProof, entry.request = true, true, nil
	reason := newBlockedError(entry.identity)
	if entry.path.Len() > 0 {
		question := entry.newDenial(reason, 0)
		question.Blocks = e.pool.ListBlocks(entry.identity)
		e.sendToIngress(now, entry, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Denied{Denied: question}})
	}
	lastSequence := entry.lastSequence
	e.Timers.Schedule(&clock.Timer{Fire: func(now clock.Instant) {
		if entry.awaitsProof && e.isLive(entry) {
			e.denyAccess(now, entry, reason, lastSequence)
		}
	}}, now.Add(proofTimeout))
}

// sendProofs answers an ingress that has no current controller, if the blocks that the listener's other egress enforces were lifted.
func (e *Egress) sendProofs(now clock.Instant, entry *access, reply protocol.Header, blocks []*wirev1.RelayedBlock) {
	if entry.isFetchingProofs || len(blocks) > controllers.MaxNamedBlockCount {
		return
	}
	entry.isFetchingProofs, reply.Identity = true, entry.identity
	e.pool.FetchProofs(now, blocks, func(now clock.Instant, proofs [][]byte) {
		if entry.isFetchingProofs = false; proofs != nil {
			update := &wirev1.AccessUpdate{KeyPrefix: entry.keyPrefix, LiftedBlocks: proofs}
			e.links.SendMessage(now, protocol.FlagUrgent, &reply, &wirev1.CircuitMessage{AccessUpdate: update})
		}
	})
}

// newBlockedError has the greatest index, since a pending block overrides every grant.
func newBlockedError(identity ids.Identity) *apiv1.Error {
	return apierror.ToProto(apierror.New(apierror.PermissionDenied, "identity_id=%d is blocked", identity).WithIndex(math.MaxUint64))
}
