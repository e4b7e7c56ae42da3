package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// denyAccess refuses the circuits of entry up to lastSequence, and tells both ends. Later ones may follow a grant, and are judged again.
func (e *Egress) denyAccess(now clock.Instant, entry *access, reason *apiv1.Error, lastSequence uint64) {
	entry.denial = entry.newDenial(reason, lastSequence)
	e.sendDenial(now, entry)
	if entry.lastSequence <= lastSequence {
		e.dropHeldFrames(entry)
		return
	}
	e.discardFrames(entry, func(frame heldFrame) bool { return frame.flow.Circuit <= lastSequence })
	entry.isHeld, entry.awaitsProof = false, false
	e.holdAccess(now, entry)
}

func (a *access) newDenial(reason *apiv1.Error, lastSequence uint64) *wirev1.Denied {
	return &wirev1.Denied{IdentityId: uint32(a.identity), KeyPrefix: a.keyPrefix, Error: reason, LastSequence: lastSequence}
}

func (e *Egress) sendDenial(now clock.Instant, entry *access) {
	if entry.path.Len() > 0 {
		message := &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Denied{Denied: entry.denial}}
		e.sendToIngress(now, entry, message)
		e.sendToHost(entry, message)
	}
}

// announceCloseOnExpiry passes the setting to an ingress that may know only of knownIndex. No other node knows when a session ends.
func (e *Egress) announceCloseOnExpiry(now clock.Instant, entry *access, knownIndex uint64) {
	replica := e.pool.Feed
	// Setting it is a loss.
	index := replica.AppliedLossIndex()
	if index > knownIndex && entry.path.Len() > 0 && replica.FindService(ids.Service(entry.terminator.presence.ServiceId)).ClosesOnSessionExpiry {
		e.sendToIngress(now, entry, &wirev1.CircuitMessage{CloseOnSessionExpiryIndex: index})
	}
}

// takeAccessUpdate reports whether a frame from an ingress is for this router, and not for the listener.
func (e *Egress) takeAccessUpdate(now clock.Instant, header *protocol.Header, body []byte) bool {
	if header.Kind != protocol.KindMessage || header.Identity == 0 {
		return false
	}
	message := new(wirev1.CircuitMessage)
	if message.UnmarshalVT(body) != nil || message.AccessUpdate == nil {
		return false
	}
	update := message.AccessUpdate
	entry := e.accesses.Get(accessKey{binding: header.Binding, keyPrefix: update.KeyPrefix, identity: header.Identity, ingress: header.Ingress()})
	switch {
	case entry == nil || !e.isLive(entry):
	case update.ClientRecord != nil:
		e.takeClientRecord(now, entry, update.ClientRecord)
	case len(update.LiftedBlocks) > 0 && e.pool.IsBlocked(entry.identity):
		e.pool.AcceptProofs(now, update.LiftedBlocks)
	case len(update.Blocks) > 0:
		e.sendProofs(now, entry, header.NewReply(protocol.KindMessage), update.Blocks)
	case update.LastSequence > entry.lastSequence && header.Incarnation == entry.incarnation:
		entry.lastSequence = update.LastSequence
		e.reviewAccess(now, entry)
	}
	return true
}
