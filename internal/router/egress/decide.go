package egress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// An egress decides each access from the replica. It asks a controller for what the replica lacks: the record
// of the client, a statement of its attributes, and whether a grant has just undone a denial.

func (a *access) describeClient() controllers.Access {
	party, bound := controllers.Party{Identity: a.identity, KeyPrefix: a.keyPrefix}, a.terminator
	return controllers.Access{Party: party, Service: ids.Service(bound.presence.ServiceId), ServiceName: bound.serviceName, Router: a.ingress}
}

// hasRecord reports whether the replica has the client's record, and is as recent as the last verdict.
func (e *Egress) hasRecord(entry *access) bool {
	_, isValid := e.pool.Feed.FindRecord(entry.identity)
	return isValid && e.pool.Feed.Index() >= entry.checkedIndex
}

// findLatestDenial returns the denial of the replica or of the last verdict, whichever is later. Only without a record does it believe the claimed index.
func (e *Egress) findLatestDenial(entry *access) (denial controllers.Denial, isDenied bool) {
	replica, client := e.pool.Feed, entry.describeClient()
	if e.hasRecord(entry) {
		switch decision := replica.Decide(client); decision.Verdict {
		case feed.Allowed:
			return controllers.Denial{}, false
		case feed.Denied:
			return controllers.Denial{Index: replica.Index(), IsRouterDenial: decision.Denial.IsRouterDenial()}, true
		default:
		}
	}
	if entry.refusal.Index != 0 {
		return entry.refusal, true
	}
	return replica.FindDenial(client, max(entry.checkedIndex, entry.claimedIndex), entry.getClaimedRecord())
}

// findDenial is findLatestDenial, unless the ingress claims a later grant that no current controller can refute yet.
func (e *Egress) findDenial(entry *access) (denial controllers.Denial, isDenied bool) {
	denial, isDenied = e.findLatestDenial(entry)
	if isDenied && entry.claimedIndex > denial.Index && !e.pool.HasCurrent() {
		e.checks.Defer(entry)
		return controllers.Denial{}, false
	}
	return denial, isDenied
}

// lacksVerdict reports whether only a controller can tell that nothing has removed the access after allowedIndex.
func (e *Egress) lacksVerdict(entry *access, allowedIndex uint64) bool {
	replica := e.pool.Feed
	hasLostAttribute := replica.FindAttributeLoss(entry.identity) > allowedIndex
	return hasLostAttribute || !e.hasRecord(entry) && replica.MayHaveLost(entry.describeClient(), allowedIndex)
}

// admitSegment reports whether a segment may pass now. Otherwise it is held or refused.
func (e *Egress) admitSegment(now clock.Instant, bound *terminator, flags protocol.Flags, header *protocol.Header, body []byte) bool {
	key := accessKey{binding: header.Binding, keyPrefix: header.KeyPrefix, identity: header.Identity, ingress: header.Ingress()}
	entry, isNew := e.findAccess(bound, key)
	if entry == nil {
		if entry, isNew = e.addAccess(bound, key), true; entry == nil {
			return false
		}
	}
	entry.recordUse(now, header.Path, header.Incarnation, header.Sequence, header.Index)
	isEstablished := !isNew && header.Kind != protocol.KindOpen
	if isEstablished && entry.denial == nil && !entry.isHeld {
		return true
	}
	if !entry.isHeld && !e.mustHold(entry, header, isNew) {
		if header.Kind == protocol.KindOpen {
			e.precedeOpen(entry, header)
		}
		e.followAllow(now, entry)
		return true
	}
	e.holdFrame(entry, flags, header, body)
	e.holdAccess(now, entry)
	return false
}

// mustHold judges an open, the first frame of an access, or a frame of one that was denied.
func (e *Egress) mustHold(entry *access, header *protocol.Header, isNew bool) bool {
	isOpen := header.Kind == protocol.KindOpen
	switch denial, isDenied := e.findDenial(entry); {
	case e.pool.IsBlocked(entry.identity):
		return true
	case isDenied:
		return isOpen || !denial.IsSuspected
	case entry.checkedIndex != 0:
		return false
	case isNew && !isOpen && !e.hasRecord(entry) && !e.hasValidPass(entry.terminator, header):
		return true
	default:
		return e.lacksVerdict(entry, header.Index)
	}
}

// followAllow asks in the background for what an access that passes still lacks.
func (e *Egress) followAllow(now clock.Instant, entry *access) {
	entry.denial = nil
	isUnjudged := entry.checkedIndex == 0 && !e.hasRecord(entry)
	if isUnjudged || e.lacksVerdict(entry, entry.checkedIndex) {
		e.checks.Add(entry, now.Add(protocol.ReportInterval))
	}
	e.announceAttributeLoss(entry)
	e.announceCloseOnExpiry(now, entry, entry.claimedIndex)
}

// reviewAccess judges entry although none of its frames waits.
func (e *Egress) reviewAccess(now clock.Instant, entry *access) {
	switch denial, isDenied := e.findDenial(entry); {
	case e.pool.IsBlocked(entry.identity), isDenied && !denial.IsSuspected:
		e.holdAccess(now, entry)
	case isDenied:
		e.announceAttributeLoss(entry)
		e.checks.Add(entry, now)
	default:
		e.followAllow(now, entry)
	}
}

// holdAccess makes the frames of entry wait until it is allowed or denied. It repeats a denial that covers them all.
func (e *Egress) holdAccess(now clock.Instant, entry *access) {
	switch {
	case entry.denial != nil && entry.lastSequence <= entry.denial.LastSequence:
		e.dropHeldFrames(entry)
		e.sendDenial(now, entry)
	case e.pool.IsBlocked(entry.identity):
		e.requestProof(now, entry)
	case !e.pool.IsAvailable():
		entry.isHeld = true
		e.settleAccess(now, entry, nil)
	case !entry.isHeld:
		entry.isHeld = true
		e.checks.Remove(entry)
		e.heldChecks.Add(entry, now)
	}
}

// settleAccess ends the wait of entry for reply, which is nil if no controller has answered.
func (e *Egress) settleAccess(now clock.Instant, entry *access, reply *wirev1.RevalidateReply) {
	if entry.request = nil; reply == nil {
		entry.requestedSequence = entry.lastSequence
	}
	switch denial, isDenied := e.findDenial(entry); {
	case e.pool.IsBlocked(entry.identity):
		e.requestProof(now, entry)
	case !isDenied && reply == nil && e.awaitClientRecord(now, entry):
	case !isDenied:
		entry.isClaimDoubted = false
		e.followAllow(now, entry)
		e.releaseHeldFrames(entry)
	case denial.IsSuspected:
		// The opens get no answer, because a Denied would end the access's other streams too.
		e.discardFrames(entry, func(frame heldFrame) bool { return frame.isOpen })
		e.releaseHeldFrames(entry)
		e.checks.Defer(entry)
	case entry.claimedIndex > denial.Index && !refutesClaim(now, entry, reply):
		// If the claimed grant is real, a current controller soon has it.
		entry.isClaimDoubted = true
		e.heldChecks.Add(entry, now.Add(protocol.ReportInterval))
	default:
		denial.Index, entry.isClaimDoubted = max(denial.Index, entry.claimedIndex), false
		e.denyAccess(now, entry, denial.NewCloseReason(), entry.requestedSequence)
	}
}

// refutesClaim reports whether the controller has proved its state current since the claim was made, and so knows of every real grant before it.
func refutesClaim(now clock.Instant, entry *access, reply *wirev1.RevalidateReply) bool {
	age := time.Duration(reply.GetAgeMs()) * time.Millisecond
	return reply != nil && age >= 0 && age+protocol.HeartbeatInterval < now.Sub(entry.claimedAt)
}

// enforceLosses judges again whatever a loss after enforcedIndex may concern.
func (e *Egress) enforceLosses(now clock.Instant) {
	replica := e.pool.Feed
	// A diverged history announces no loss of what only the other one has allowed.
	hasDiverged := replica.DivergenceIndex() > e.enforcedIndex
	for _, bound := range e.terminators.CloneValues() {
		if hasDiverged || replica.MayHaveLost(bound.describeHost(e.Self), max(e.enforcedIndex, bound.own.checkedIndex)) {
			e.reviewHost(now, bound)
		}
	}
	// A busy egress has 100,000 accesses. Their keys are contiguous, and reading each access would stall it at every loss.
	mayConcern := replica.NewLossFilter(e.enforcedIndex)
	for index, key := range e.accesses.Keys() {
		if !hasDiverged && !mayConcern(key.identity) {
			continue
		}
		entry := e.accesses.Values()[index]
		if hasDiverged && entry.refusal.Index == 0 {
			entry.checkedIndex = 0
		}
		mayHaveLost := hasDiverged || replica.MayHaveLost(entry.describeClient(), e.enforcedIndex)
		if mayHaveLost && entry.denial == nil && e.isLive(entry) {
			e.reviewAccess(now, entry)
		}
	}
	e.enforcedIndex = replica.Index()
}
