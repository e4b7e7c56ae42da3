package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxListenerCount bounds the listeners of a ticket, of which one answer lists at most 18, and service.withdrawn.
const maxListenerCount = 32

// ticketAnswer is one controller's answer about one service.
type ticketAnswer struct {
	*wirev1.Ticket
	index uint64
	// verdicts has an entry, by protocol.HashTerminator, for each terminator that the request named.
	verdicts map[uint64]wirev1.Verdict
}

func (s *service) appendHeld(held []*wirev1.HeldTerminator) []*wirev1.HeldTerminator {
	for _, listed := range s.listeners {
		access := listed.newAccess(listed.index)
		access.ServiceNameHash = protocol.HashName(s.name)
		for _, each := range listed.terminators {
			held = append(held, &wirev1.HeldTerminator{Access: access, Binding: uint64(listed.binding), EgressId: uint32(each.egress)})
		}
	}
	return held
}

// indexVerdicts gives the zero Verdict to the terminators that verdicts does not reach.
func indexVerdicts(held []*wirev1.HeldTerminator, verdicts []wirev1.Verdict) map[uint64]wirev1.Verdict {
	byTerminator := make(map[uint64]wirev1.Verdict, len(held))
	padded := slices.Concat(verdicts, make([]wirev1.Verdict, len(held)))
	for index, each := range held {
		byTerminator[protocol.HashTerminator(ids.Binding(each.Binding), ids.Router(each.EgressId))] = padded[index]
	}
	return byTerminator
}

// findVerdict returns VERDICT_UNKNOWN for a terminator that the ingress learned of after the request.
func (a *ticketAnswer) findVerdict(binding ids.Binding, egress ids.Router) wirev1.Verdict {
	if verdict, wasAsked := a.verdicts[protocol.HashTerminator(binding, egress)]; wasAsked {
		return verdict
	}
	return wirev1.Verdict_VERDICT_UNKNOWN
}

// isUnheard reports whether the controller hears no egress of listed.
func isUnheard(listed *wirev1.TicketListener) bool {
	return !slices.ContainsFunc(listed.Egresses, func(egress *wirev1.TicketEgress) bool { return !egress.IsUnheard })
}

// mergeListeners removes a held listener only for a definite answer, or after its expiry.
func (s *service) mergeListeners(now clock.Instant, answer *ticketAnswer) {
	s.isIncomplete = false
	byBinding := make(map[ids.Binding]*wirev1.TicketListener, len(answer.Listeners))
	for _, listed := range answer.Listeners {
		byBinding[ids.Binding(listed.Binding)] = listed
	}
	isKept, rankOffset := map[*listener]bool{}, uint32(retainedRank)
	for _, held := range s.listeners {
		listed := byBinding[held.binding]
		held.isOmitted = false
		if held.applyVerdicts(now, listed, answer) && listed == nil && len(isKept)+len(answer.Listeners) < maxListenerCount {
			isKept[held] = true
		} else if listed != nil {
			rankOffset = min(rankOffset, held.rank-min(held.rank, listed.Rank))
		} else {
			held.isOmitted = answer.IsPartial
		}
	}
	// The answer ranks only what it lists, so its listeners stay behind a better one that it does not know.
	if len(isKept) == 0 || rankOffset == retainedRank {
		rankOffset = 0
	}
	for _, listed := range answer.Listeners {
		isKept[s.storeListener(now, listed, answer, rankOffset)] = true
	}
	s.removeListeners(now, func(held *listener) bool { return !isKept[held] || held.applyDenials() })
}

// applyVerdicts reports whether the listener has an unexpired terminator about which answer knows nothing definite. listed may be nil.
func (l *listener) applyVerdicts(now clock.Instant, listed *wirev1.TicketListener, answer *ticketAnswer) (isUnknown bool) {
	cached := l.service
	for index, held := range l.terminators {
		if slices.ContainsFunc(listed.GetEgresses(), func(egress *wirev1.TicketEgress) bool { return ids.Router(egress.RouterId) == held.egress }) {
			continue
		}
		switch answer.findVerdict(l.binding, held.egress) {
		case wirev1.Verdict_VERDICT_UNKNOWN:
			isUnknown = true
			cached.isIncomplete = true
		case wirev1.Verdict_VERDICT_LOST:
			isUnknown = true
			l.setLost(now, index, true)
		case wirev1.Verdict_VERDICT_DENIED:
			l.recordDenial(now, controllers.Access{IsHost: true, Service: cached.id}, controllers.Denial{Index: answer.index})
		case wirev1.Verdict_VERDICT_ROUTER_DENIED:
			l.recordDenial(now, controllers.Access{Router: held.egress}, controllers.Denial{Index: answer.index, IsRouterDenial: true})
		default:
			l.terminators[index].isLost = true
			if hash := protocol.HashTerminator(l.binding, held.egress); !slices.Contains(cached.withdrawn, hash) {
				cached.withdrawn = append(cached.withdrawn[max(0, len(cached.withdrawn)+1-maxListenerCount):], hash)
			}
		}
	}
	return isUnknown && cached.cache.nowMs < l.expiryMs
}

// setLost retains a listener that has no other egress, and restores it with the first that returns.
func (l *listener) setLost(now clock.Instant, index int, isLost bool) {
	if l.terminators[index].isLost != isLost {
		l.terminators[index].isLost = isLost
		l.setListing(now, true, !slices.ContainsFunc(l.terminators, func(each terminator) bool { return !each.isLost }))
	}
}

// storeListener returns nil for an entry that is invalid, or that only a controller which missed its end or its new service ID still lists.
func (s *service) storeListener(now clock.Instant, listed *wirev1.TicketListener, answer *ticketAnswer, rankOffset uint32) *listener {
	binding := ids.Binding(listed.Binding)
	isUnheard := isUnheard(listed)
	if other := s.cache.listeners[binding]; other != nil && other.service != s && answer.index > other.index {
		other.moveToService(now, s)
	}
	stored := s.cache.listeners[binding]
	isWithdrawn := isUnheard && !slices.ContainsFunc(listed.Egresses, func(egress *wirev1.TicketEgress) bool {
		return !slices.Contains(s.withdrawn, protocol.HashTerminator(binding, ids.Router(egress.RouterId)))
	})
	isHeld := stored != nil && stored.isListed
	if len(listed.Egresses) == 0 || stored != nil && stored.service != s || isWithdrawn && !isHeld {
		return nil
	}
	s.isIncomplete = s.isIncomplete || isUnheard && !listed.IsRetained
	if stored == nil {
		stored = &listener{
			environment: s.cache.environment, binding: binding, service: s,
			host: ids.Identity(listed.HostId), hostKeyPrefix: listed.HostKeyPrefix, terminatorID: listed.TerminatorId, hostNameHash: listed.HostNameHash,
		}
		stored.monitor.timer.Fire = stored.checkReachability
		s.cache.listeners[binding] = stored
		s.cache.listenerCounts[stored.host]++
	}
	stored.storePermission(now, listed, answer)
	stored.isOmitted = false
	// Ranks are relative and follow presence, so only a missed change of settings outdates them.
	if answer.index >= min(stored.index, s.settingsIndex) {
		if stored.weight > 0 && listed.Weight == 0 {
			stored.disabledAt = now
		}
		if rank := min(listed.Rank+rankOffset, retainedRank-1); rank != stored.rank || listed.Weight != stored.weight {
			stored.rank, stored.weight = rank, listed.Weight
			s.outdateOffers()
		}
	}
	if !isHeld {
		s.listeners = append(s.listeners, stored)
	}
	// A controller that does not hear the listener cannot tell that it has returned.
	stored.setListing(now, true, listed.IsRetained || isHeld && isUnheard && stored.isRetained)
	for _, egress := range listed.Egresses {
		s.cache.pool.Denials.Lift(stored.describeHost(ids.Router(egress.RouterId)), answer.index)
	}
	return stored
}

// moveToService follows an answer that lists the listener under another service ID. A host signs for one
// name, so that name has got the ID of successor. The circuits were allowed under the old ID, and end.
func (l *listener) moveToService(now clock.Instant, successor *service) {
	previous := l.service
	l.abortCircuits(now, newError(apierror.CircuitLost, "service_id=%d has replaced service_id=%d", successor.id, previous.id))
	previous.removeListeners(now, func(held *listener) bool { return held == l })
	if l.isDeleted() {
		return
	}
	// The listener has yet to acknowledge the ends of circuits.
	l.service = successor
	if l.isUnreachable() {
		previous.setUnreachable(l, false, true)
		successor.setUnreachable(l, true, false)
	}
}

// storePermission keeps an egress that answer does not know, and a statement and passes that it would only shorten.
func (l *listener) storePermission(now clock.Instant, listed *wirev1.TicketListener, answer *ticketAnswer) {
	var key routeKey
	egresses := listed.Egresses[:min(len(listed.Egresses), len(key))]
	nowMs := l.service.cache.nowMs
	for index, egress := range egresses {
		key[index] = ids.Router(egress.RouterId)
	}
	isValid := l.isListed && nowMs < l.expiryMs
	if isValid && key[1] == 0 && slices.Contains(l.routes.key[:], key[0]) && slices.ContainsFunc(l.terminators, func(other terminator) bool {
		_, expiresAt, _ := token.ParsePass(other.pass)
		return other.egress != key[0] && answer.findVerdict(l.binding, other.egress) == wirev1.Verdict_VERDICT_UNKNOWN && nowMs < expiresAt.UnixMilli()
	}) {
		key = l.routes.key
	}
	isShorter := isValid && key == l.routes.key && (answer.index < l.index || answer.index == l.index && answer.ExpiryMs < l.expiryMs)
	if previous := l.routes; previous == nil || previous.key != key {
		l.routes = l.service.cache.routes.acquire(key, l)
		l.terminators = make([]terminator, len(egresses))
		l.monitor.absentAt = [2]clock.Instant{}
		if previous != nil {
			previous.release(l)
		}
		if l.hasCircuits() {
			l.announceRoutes(now)
		}
	}
	if !isShorter {
		l.index, l.expiryMs, l.statement = answer.index, answer.ExpiryMs, listed.Statement
	}
	for _, egress := range egresses {
		held := &l.terminators[slices.Index(key[:], ids.Router(egress.RouterId))]
		held.egress = ids.Router(egress.RouterId)
		held.tag, held.nameHash = egress.Tag, egress.NameHash
		held.isLost = listed.IsRetained || egress.IsUnheard && held.isLost
		if !isShorter {
			held.pass = egress.Pass
		}
		if listed.IsRetained {
			// The listener is ranked last for now, so its return is news.
			held.tag = 0
		}
	}
}

// applyAnnouncement reports whether the ticket can still be offered as it is, and whether change has a terminator that it lacks.
func (s *service) applyAnnouncement(now clock.Instant, change *wirev1.ServiceChange) (isUsable, hasNews bool) {
	knownCount, hasOmitted := 0, false
	for _, listed := range s.listeners {
		for index, held := range listed.terminators {
			switch {
			case slices.Contains(change.LiveTags, held.tag):
				knownCount++
				isUsable = isUsable || listed.weight > 0 && listed.isOffered()
				listed.setLost(now, index, false)
			case slices.Contains(change.LostTerminators, protocol.HashTerminator(listed.binding, held.egress)):
				listed.setLost(now, index, true)
			default:
				hasOmitted = hasOmitted || !held.isLost
			}
		}
	}
	// A terminator that drains, turns unhealthy or changes its rank gets a new tag. The ticket would still offer it as it was.
	hasNews = knownCount < len(change.LiveTags)
	return isUsable && (!hasNews || !hasOmitted), hasNews
}

// removeListeners leaves a removed listener its circuits.
func (s *service) removeListeners(now clock.Instant, isRemoved func(*listener) bool) (hasRemoved bool) {
	previous := s.listeners
	s.listeners = slices.DeleteFunc(slices.Clone(previous), isRemoved)
	for _, held := range previous {
		if !slices.Contains(s.listeners, held) {
			held.statement = nil
			held.setListing(now, false, held.isRetained)
			held.deleteIfUnused(now)
		}
	}
	return len(s.listeners) < len(previous)
}
