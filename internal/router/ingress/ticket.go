package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxListenerCount bounds the listeners of a ticket, of which one answer lists at most 18, and service.withdrawn.
const maxListenerCount = 32

// permission is what controllers have said about one listener. Its arrays are in the order of the listener's routes.key.
type permission struct {
	// index and expiryMs are those of the answer that issued statement.
	index     uint64
	expiryMs  int64
	statement []byte
	// passes has nil for an egress that the host may not use.
	passes [2][]byte
	// tags is as in TicketEgress.
	tags [2]uint64
	// isLost says that the egress has failed, or has withdrawn the listener.
	isLost [2]bool
}

// ticketAnswer is one controller's answer about one service.
type ticketAnswer struct {
	*wirev1.Ticket
	index uint64
	// verdicts has an entry, by protocol.HashTerminator, for each terminator that the request named.
	verdicts map[uint64]wirev1.Verdict
}

// appendHeld appends the terminators of cached, which may be nil.
func appendHeld(held []*wirev1.HeldTerminator, cached *service) []*wirev1.HeldTerminator {
	if cached == nil {
		return held
	}
	for _, listed := range cached.listeners {
		access := &wirev1.Access{
			ServiceId: uint32(cached.id), HostId: uint32(listed.host), HostKeyPrefix: listed.hostKeyPrefix, TerminatorId: listed.terminatorID, Index: listed.index,
		}
		for _, egress := range listed.listEgresses() {
			held = append(held, &wirev1.HeldTerminator{Access: access, Binding: uint64(listed.binding), EgressId: uint32(egress)})
		}
	}
	return held
}

func indexVerdicts(held []*wirev1.HeldTerminator, verdicts []wirev1.Verdict) map[uint64]wirev1.Verdict {
	byTerminator := make(map[uint64]wirev1.Verdict, len(held))
	for index, terminator := range held {
		var verdict wirev1.Verdict
		if index < len(verdicts) {
			verdict = verdicts[index]
		}
		byTerminator[protocol.HashTerminator(ids.Binding(terminator.Binding), ids.Router(terminator.EgressId))] = verdict
	}
	return byTerminator
}

func (a *ticketAnswer) findListed(binding ids.Binding) *wirev1.TicketListener {
	if index := slices.IndexFunc(a.Listeners, func(listed *wirev1.TicketListener) bool { return ids.Binding(listed.Binding) == binding }); index >= 0 {
		return a.Listeners[index]
	}
	return nil
}

// findVerdict returns VERDICT_UNKNOWN for a terminator that the ingress learned of after the request.
func (a *ticketAnswer) findVerdict(binding ids.Binding, egress ids.Router) wirev1.Verdict {
	if verdict, wasAsked := a.verdicts[protocol.HashTerminator(binding, egress)]; wasAsked {
		return verdict
	}
	return wirev1.Verdict_VERDICT_UNKNOWN
}

func findEgress(listed *wirev1.TicketListener, id ids.Router) *wirev1.TicketEgress {
	if index := slices.IndexFunc(listed.GetEgresses(), func(egress *wirev1.TicketEgress) bool { return ids.Router(egress.RouterId) == id }); index >= 0 {
		return listed.Egresses[index]
	}
	return nil
}

// isUnheard reports whether the controller hears no egress of listed.
func isUnheard(listed *wirev1.TicketListener) bool {
	return !slices.ContainsFunc(listed.Egresses, func(egress *wirev1.TicketEgress) bool { return !egress.IsUnheard })
}

func (l *listener) listEgresses() []ids.Router {
	if l.routes.key[1] == 0 {
		return l.routes.key[:1]
	}
	return l.routes.key[:]
}

// mergeListeners removes a held listener only for a definite answer, or after its expiry.
func (t *Ingress) mergeListeners(now clock.Instant, cached *service, answer *ticketAnswer) {
	cached.isIncomplete = false
	isKept, rankOffset := map[*listener]bool{}, uint32(retainedRank)
	for _, held := range cached.listeners {
		listed := answer.findListed(held.binding)
		if t.applyVerdicts(now, held, listed, answer) && listed == nil && len(isKept)+len(answer.Listeners) < maxListenerCount {
			isKept[held] = true
		} else if listed != nil {
			rankOffset = min(rankOffset, held.rank-min(held.rank, listed.Rank))
		}
	}
	// The answer ranks only what it lists, so its listeners stay behind a better one that it does not know.
	if len(isKept) == 0 || rankOffset == retainedRank {
		rankOffset = 0
	}
	for _, listed := range answer.Listeners {
		if stored := t.storeListener(now, cached, listed, answer, rankOffset); stored != nil {
			isKept[stored] = true
		}
	}
	t.removeListeners(now, cached, func(held *listener) bool { return !isKept[held] || t.applyDenials(held) })
	t.storeServiceStatement(now, cached, answer.index, answer.ServiceStatement)
}

// applyVerdicts reports whether held has an unexpired terminator about which answer knows nothing definite. listed may be nil.
func (t *Ingress) applyVerdicts(now clock.Instant, held *listener, listed *wirev1.TicketListener, answer *ticketAnswer) (isUnknown bool) {
	cached := held.service
	for index, egress := range held.listEgresses() {
		if findEgress(listed, egress) != nil {
			continue
		}
		switch answer.findVerdict(held.binding, egress) {
		case wirev1.Verdict_VERDICT_UNKNOWN:
			isUnknown = true
			cached.isIncomplete = true
		case wirev1.Verdict_VERDICT_LOST:
			isUnknown = true
			t.setLost(now, held, index, true)
		case wirev1.Verdict_VERDICT_DENIED:
			t.pool.Denials.Record(now, held.describeDenial(0), controllers.Denial{Index: answer.index})
		case wirev1.Verdict_VERDICT_ROUTER_DENIED:
			t.pool.Denials.Record(now, held.describeDenial(egress), controllers.Denial{Index: answer.index, IsRouterDenial: true})
		default:
			held.isLost[index] = true
			cached.recordWithdrawal(protocol.HashTerminator(held.binding, egress))
		}
	}
	return isUnknown && t.tickets.nowMs < held.expiryMs
}

func (s *service) recordWithdrawal(terminator uint64) {
	if !slices.Contains(s.withdrawn, terminator) {
		s.withdrawn = append(s.withdrawn[max(0, len(s.withdrawn)+1-maxListenerCount):], terminator)
	}
}

// setLost retains a listener that has no other egress, and restores it with the first that returns.
func (t *Ingress) setLost(now clock.Instant, target *listener, index int, isLost bool) {
	if target.isLost[index] != isLost {
		target.isLost[index] = isLost
		t.setRetained(now, target, !slices.Contains(target.isLost[:len(target.listEgresses())], false))
	}
}

func (t *Ingress) setRetained(now clock.Instant, target *listener, isRetained bool) {
	if !target.isListed || target.isRetained != isRetained {
		target.isListed, target.isRetained = true, isRetained
		t.handleListingChange(now, target)
	}
}

// storeListener returns nil for an entry that is invalid, or that only a controller which missed its end still lists.
func (t *Ingress) storeListener(now clock.Instant, owner *service, listed *wirev1.TicketListener, answer *ticketAnswer, rankOffset uint32) *listener {
	binding := ids.Binding(listed.Binding)
	stored := t.listeners[binding]
	isUnheard := isUnheard(listed)
	isWithdrawn := isUnheard && !slices.ContainsFunc(listed.Egresses, func(egress *wirev1.TicketEgress) bool {
		return !slices.Contains(owner.withdrawn, protocol.HashTerminator(binding, ids.Router(egress.RouterId)))
	})
	isHeld := stored != nil && stored.isListed
	if len(listed.Egresses) == 0 || stored != nil && stored.service.id != owner.id || isWithdrawn && !isHeld {
		return nil
	}
	owner.isIncomplete = owner.isIncomplete || isUnheard && !listed.IsRetained
	if stored == nil {
		stored = &listener{binding: binding, host: ids.Identity(listed.HostId), hostKeyPrefix: listed.HostKeyPrefix, terminatorID: listed.TerminatorId}
		stored.monitor.timer.Fire = func(now clock.Instant) { t.checkListener(now, stored) }
		t.listeners[binding] = stored
	}
	stored.service = owner
	t.storePermission(now, stored, listed, answer)
	if answer.index >= stored.index {
		stored.rank, stored.weight = min(listed.Rank+rankOffset, retainedRank-1), listed.Weight
	}
	if !isHeld {
		owner.listeners = append(owner.listeners, stored)
	}
	// A controller that does not hear the listener cannot tell that it has returned.
	t.setRetained(now, stored, listed.IsRetained || isHeld && isUnheard && stored.isRetained)
	for _, egress := range listed.Egresses {
		t.pool.Denials.Lift(stored.describeHost(ids.Router(egress.RouterId)), answer.index)
	}
	return stored
}

// storePermission keeps an egress that answer does not know, and a statement and passes that it would only shorten.
func (t *Ingress) storePermission(now clock.Instant, stored *listener, listed *wirev1.TicketListener, answer *ticketAnswer) {
	var key routeKey
	for index, egress := range listed.Egresses[:min(len(listed.Egresses), len(key))] {
		key[index] = ids.Router(egress.RouterId)
	}
	nowMs := t.tickets.nowMs
	isValid := stored.isListed && nowMs < stored.expiryMs
	if isValid && key[1] == 0 {
		if other := slices.Index(stored.routes.key[:], key[0]); other >= 0 && stored.routes.key[1] != 0 {
			_, expiresAt, _ := token.ParsePass(stored.passes[1-other])
			if answer.findVerdict(stored.binding, stored.routes.key[1-other]) == wirev1.Verdict_VERDICT_UNKNOWN && nowMs < expiresAt.UnixMilli() {
				key = stored.routes.key
			}
		}
	}
	isShorter := isValid && key == stored.routes.key && (answer.index < stored.index || answer.index == stored.index && answer.ExpiryMs < stored.expiryMs)
	if previous := stored.routes; previous == nil || previous.key != key {
		stored.routes = t.acquireRoutes(key, stored)
		stored.permission = permission{}
		stored.monitor.absentAt = [2]clock.Instant{}
		if previous != nil {
			t.releaseRoutes(previous, stored)
			t.announceRoutes(now, stored)
		}
	}
	if !isShorter {
		stored.index, stored.expiryMs, stored.statement = answer.index, answer.ExpiryMs, listed.Statement
	}
	for index, id := range stored.listEgresses() {
		egress := findEgress(listed, id)
		if egress == nil {
			continue
		}
		if !isShorter {
			stored.passes[index] = egress.Pass
		}
		stored.tags[index], stored.isLost[index] = egress.Tag, listed.IsRetained || egress.IsUnheard && stored.isLost[index]
		if listed.IsRetained {
			// The listener is ranked last for now, so its return is news.
			stored.tags[index] = 0
		}
	}
}

func (t *Ingress) applyAnnouncement(now clock.Instant, cached *service, change *wirev1.ServiceChange) (isUsable, hasNews bool) {
	knownCount := 0
	for _, held := range cached.listeners {
		for index, egress := range held.listEgresses() {
			if slices.Contains(change.LiveTags, held.tags[index]) {
				knownCount++
				isUsable = isUsable || held.weight > 0 && t.isOffered(held)
				t.setLost(now, held, index, false)
			} else if slices.Contains(change.LostTerminators, protocol.HashTerminator(held.binding, egress)) {
				t.setLost(now, held, index, true)
			}
		}
	}
	return isUsable, knownCount < len(change.LiveTags)
}

// removeListeners leaves a removed listener its circuits.
func (t *Ingress) removeListeners(now clock.Instant, cached *service, isRemoved func(*listener) bool) {
	var removed []*listener
	cached.listeners = slices.DeleteFunc(cached.listeners, func(held *listener) bool {
		if !isRemoved(held) {
			return false
		}
		removed = append(removed, held)
		return true
	})
	for _, held := range removed {
		held.isListed, held.statement = false, nil
		t.handleListingChange(now, held)
		t.deleteListenerIfUnused(now, held)
	}
}

// HandleConfig voids the passes of controllers that are no longer members.
func (t *Ingress) HandleConfig(now clock.Instant) {
	hasUnknownIssuer := func(pass []byte) bool {
		issuer, _, isWellFormed := token.ParsePass(pass)
		return isWellFormed && t.pool.FindController(issuer) == nil
	}
	for _, cached := range t.tickets.byID.Values() {
		for _, held := range cached.listeners {
			if slices.ContainsFunc(held.passes[:], hasUnknownIssuer) {
				held.expiryMs, cached.expiryMs = 0, 0
				t.tickets.refreshes.Add(cached, now.Add(protocol.ReportInterval))
			}
		}
	}
}
