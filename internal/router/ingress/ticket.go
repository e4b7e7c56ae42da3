package ingress

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxListenerCount bounds the listeners of a ticket, of which one answer lists at most 18.
const maxListenerCount = 32

// ticketAnswer is one controller's answer about one service.
type ticketAnswer struct {
	*wirev1.Ticket
	index uint64
	// unlisted holds the records of the terminators that the request named, and that Ticket does not list.
	unlisted recordIndex
}

// recordIndex holds records by protocol.HashTerminator.
type recordIndex map[uint64]*discovery.Record

func hashRecord(record *discovery.Record) uint64 {
	return protocol.HashTerminator(ids.Binding(record.Binding), ids.Router(record.EgressId))
}

func indexRecords(records []*discovery.Record) recordIndex {
	indexed := make(recordIndex, len(records))
	for _, record := range records {
		indexed[hashRecord(record)] = record
	}
	return indexed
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

// mayBeGone reports whether the controller hears no egress of listed, and has not found them all lost.
func mayBeGone(listed *wirev1.TicketListener) bool {
	isHeard := func(egress *wirev1.TicketEgress) bool { return !egress.Record.IsUnheard }
	isOnline := func(egress *wirev1.TicketEgress) bool { return !discovery.IsOffline(egress.Record) }
	return !slices.ContainsFunc(listed.Egresses, isHeard) && slices.ContainsFunc(listed.Egresses, isOnline)
}

// mergeListeners removes a held listener only if its egresses have withdrawn it, the feed denies
// it, it has expired, or a controller that knows of it has preferred others.
func (s *service) mergeListeners(now clock.Instant, answer *ticketAnswer) {
	s.isIncomplete = false
	s.forgetCopies()
	byBinding := make(map[ids.Binding]*wirev1.TicketListener, len(answer.Listeners))
	for _, listed := range answer.Listeners {
		byBinding[ids.Binding(listed.Binding)] = listed
	}
	isKept := map[*listener]bool{}
	for _, held := range s.listeners {
		listed := byBinding[held.binding]
		held.isOmitted = false
		if held.mergeUnlisted(now, answer) && s.mayListHosts() && listed == nil && len(isKept)+len(answer.Listeners) < maxListenerCount {
			isKept[held] = true
		} else if listed == nil {
			held.isOmitted = answer.IsPartial
		}
	}
	for _, listed := range answer.Listeners {
		isKept[s.storeListener(now, listed, answer)] = true
	}
	s.removeListeners(now, func(held *listener) bool { return !isKept[held] || held.applyDenials() || held.isUnverifiable() })
	s.storeCutoff(answer.Ticket)
	s.rankListeners(now)
}

// mergeUnlisted takes the records of the terminators that answer does not list. It reports whether one of them stays, and has not expired.
func (l *listener) mergeUnlisted(now clock.Instant, answer *ticketAnswer) (isKept bool) {
	cached := l.service
	for index := range l.terminators {
		held := &l.terminators[index]
		if answer.listsTerminator(held.record) {
			continue
		}
		relayed := answer.unlisted[hashRecord(held.record)]
		if relayed != nil {
			l.setRecord(now, index, mergeTicketRecord(held.record, relayed))
		}
		switch {
		case held.record.IsWithdrawn:
			cached.recordNews(now, held.record, nil)
		case answer.mayLack(l, held):
			isKept, cached.isIncomplete = true, true
		case relayed.Liveness == discovery.Lost:
			isKept = true
		}
	}
	return isKept && cached.cache.nowMs < l.expiryMs
}

// mergeTicketRecord is discovery.Merge, except that a controller which does not hear an egress cannot tell that it has returned.
func mergeTicketRecord(held, relayed *discovery.Record) *discovery.Record {
	if held != nil && relayed.IsUnheard && relayed.Liveness == discovery.Live {
		relayed = relayed.CloneVT()
		relayed.Liveness = discovery.LivenessUnknown
	}
	return discovery.Merge(held, relayed)
}

func (a *ticketAnswer) listsTerminator(record *discovery.Record) bool {
	return slices.ContainsFunc(a.Listeners, func(listed *wirev1.TicketListener) bool {
		return listed.Binding == record.Binding && slices.ContainsFunc(listed.Egresses, func(egress *wirev1.TicketEgress) bool { return egress.RouterId == record.EgressId })
	})
}

// mayLack reports whether the answer may omit a terminator of l only because its controller knows less than the ingress.
func (a *ticketAnswer) mayLack(l *listener, held *terminator) bool {
	switch relayed := a.unlisted[hashRecord(held.record)]; {
	case held.record.IsWithdrawn:
		return false
	case relayed == nil:
		// The ingress has learned of it after the request.
		return true
	case relayed.Liveness == discovery.Lost:
		return false
	default:
		return relayed.IsUnheard || relayed.IsWithdrawn || a.index < l.index
	}
}

// mergeListedRecords returns the record of each egress of listed, as it follows from all that the ingress has been told.
func (s *service) mergeListedRecords(listed *wirev1.TicketListener) (records []*discovery.Record) {
	for _, egress := range listed.Egresses {
		records = append(records, mergeTicketRecord(s.findRecord(egress.Record), egress.Record))
	}
	return records
}

// storeListener must be followed by rankListeners. It returns nil for an entry that is invalid,
// or that only a controller which missed its end or its new service ID still lists.
func (s *service) storeListener(now clock.Instant, listed *wirev1.TicketListener, answer *ticketAnswer) *listener {
	binding := ids.Binding(listed.Binding)
	if other := s.cache.listeners[binding]; other != nil && other.service != s && answer.index > other.index {
		other.moveToService(now, s)
	}
	stored, records := s.cache.listeners[binding], s.mergeListedRecords(listed)
	isHeld := stored != nil && stored.isListed
	isWithdrawn := !slices.ContainsFunc(records, func(record *discovery.Record) bool { return !record.IsWithdrawn })
	if len(records) == 0 || !s.mayListHosts() || stored != nil && stored.service != s || isWithdrawn && !isHeld {
		return nil
	}
	s.isIncomplete = s.isIncomplete || mayBeGone(listed)
	if stored == nil {
		stored = &listener{
			environment: s.cache.environment, binding: binding, service: s,
			host: ids.Identity(listed.HostId), hostKeyPrefix: listed.HostKeyPrefix, terminatorID: listed.TerminatorId, hostNameHash: listed.HostNameHash,
		}
		stored.monitor.timer.Fire = stored.checkReachability
		s.cache.listeners[binding] = stored
		s.cache.listenerCounts[stored.host]++
	}
	if stored.successor != nil && listed.Successor == nil {
		s.outdateOffers()
	}
	stored.hostNameHash = cmp.Or(stored.hostNameHash, listed.HostNameHash)
	stored.storePermission(now, listed, records, answer)
	stored.isOmitted = false
	if answer.index >= stored.settingsIndex {
		stored.settings, stored.settingsIndex = listed.Settings, answer.index
	}
	if !isHeld {
		s.forgetCopies()
		s.listeners = append(s.listeners, stored)
	}
	stored.setListing(now, true, stored.hasOnlyOfflineRecords())
	return stored
}

// moveToService follows an answer that lists the listener in another ticket. With the same service ID, an edit has set or cleared
// addressable, which ends no circuit. Otherwise the name that the host signs for has got a new ID, and the circuits were allowed under the old one.
func (l *listener) moveToService(now clock.Instant, successor *service) {
	previous := l.service
	if successor.id != previous.id {
		l.abortCircuits(now, newError(apierror.CircuitLost, "service_id=%d has replaced service_id=%d", successor.id, previous.id))
	}
	previous.removeListeners(now, func(held *listener) bool { return held == l })
	if l.isDeleted() {
		return
	}
	// The listener has circuits, or has yet to acknowledge their ends.
	l.service = successor
	previous.circuitCount -= len(l.circuits)
	successor.circuitCount += len(l.circuits)
	l.recordCloseOnExpiry(previous.closeOnExpiryIndexes[l.binding])
	if l.isUnreachable() {
		previous.setUnreachable(now, l, false, true)
		successor.setUnreachable(now, l, true, false)
	}
}

// storePermission keeps an egress that answer may lack, and a statement and passes that it would only shorten.
// records has an element for each egress of listed.
func (l *listener) storePermission(now clock.Instant, listed *wirev1.TicketListener, records []*discovery.Record, answer *ticketAnswer) {
	var key routeKey
	egresses := listed.Egresses[:min(len(listed.Egresses), len(key))]
	nowMs := l.service.cache.nowMs
	for index, egress := range egresses {
		key[index] = ids.Router(egress.RouterId)
	}
	isValid := l.isListed && nowMs < l.expiryMs
	if isValid && key[1] == 0 && slices.Contains(l.routes.key[:], key[0]) && slices.ContainsFunc(l.terminators, func(other terminator) bool {
		_, expiresAt, _ := token.ParsePass(other.pass)
		return other.egress != key[0] && answer.mayLack(l, &other) && nowMs < expiresAt.UnixMilli() && !l.isDenied(other.egress)
	}) {
		key = l.routes.key
	}
	isShorter := isValid && l.successor == nil && key == l.routes.key && (answer.index < l.index || answer.index == l.index && answer.ExpiryMs < l.expiryMs)
	previous := l.routes
	if previous == nil || previous.key != key {
		l.terminators = make([]terminator, len(egresses))
	}
	if !isShorter {
		l.index, l.expiryMs, l.statement, l.successor = answer.index, answer.ExpiryMs, listed.Statement, listed.Successor
	}
	for index, egress := range egresses {
		held := &l.terminators[slices.Index(key[:], ids.Router(egress.RouterId))]
		held.egress, held.nameHash, held.record = ids.Router(egress.RouterId), egress.NameHash, records[index]
		if !isShorter {
			held.pass = egress.Pass
		}
	}
	if previous == nil || previous.key != key {
		l.routes = l.service.cache.routes.acquire(key, l)
		l.monitor.absentAt = [2]clock.Instant{}
		if previous != nil {
			previous.release(l)
		}
		if l.hasCircuits() {
			l.routes.scheduleAnnouncement(now)
		}
	}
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
