package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Controllers announce each changed record. The ingress applies it to the ticket that it holds, and
// asks for a new one only if that would list a listener which it lacks.

const (
	// maxNewsCount bounds serviceNews.news.
	maxNewsCount = 2 * maxListenerCount
	// minCompetitiveCount is the number of listeners, up to the cutoff, below which a partial ticket is replaced.
	minCompetitiveCount = discovery.TicketSize / 2
)

// serviceNews is what the ingress knows of a service's listeners beside its ticket.
type serviceNews struct {
	// news holds the latest announced or withdrawn records, oldest first.
	news []receivedRecord
	// announcedAt is the time of the last announcement, and overflowedAt of the last whose records did not fit.
	announcedAt, overflowedAt clock.Instant
	// cutoff is the last listener that a partial ticket lists by priority, or nil. Those that it omits ranked behind.
	cutoff *rankedRecords
}

type receivedRecord struct {
	*discovery.Record
	receivedAt clock.Instant
	// key is hashRecord of Record.
	key uint64
	// announced is the last announcement that was merged into Record, or nil if a ticket has changed the service since.
	announced *discovery.Record
}

// rankedRecords is the input of discovery.Ranker.
type rankedRecords struct {
	settings *wirev1.ListenerSettings
	records  []*discovery.Record
}

func (n *serviceNews) findNews(record *discovery.Record) int {
	key := hashRecord(record)
	return slices.IndexFunc(n.news, func(other receivedRecord) bool {
		return other.key == key && other.Binding == record.Binding && other.EgressId == record.EgressId
	})
}

// skipCopy reports whether record repeats the last announcement of its terminator, as every further controller's does. It then only records its time.
func (s *service) skipCopy(now clock.Instant, record *discovery.Record) bool {
	index := s.findNews(record)
	// An egress that was only cut off returns with the records that it had.
	if index < 0 || !record.EqualVT(s.news[index].announced) || s.cache.losses.mayBeLostSince(now, record, s.news[index].receivedAt) {
		return false
	}
	s.news[index].receivedAt = now
	return true
}

// forgetCopies follows each change of the service's records that no announcement has caused.
func (n *serviceNews) forgetCopies() {
	for index := range n.news {
		n.news[index].announced = nil
	}
}

// recordNews takes nil for announced if record is from a ticket.
func (n *serviceNews) recordNews(now clock.Instant, record, announced *discovery.Record) {
	if index := n.findNews(record); index >= 0 {
		n.news = slices.Delete(n.news, index, index+1)
	}
	n.news = append(n.news[max(0, len(n.news)+1-maxNewsCount):], receivedRecord{record, now, hashRecord(record), announced})
}

// findHeld returns the listed listener that has the terminator of record, and the index of that. Otherwise it returns nil.
func (s *service) findHeld(record *discovery.Record) (*listener, int) {
	if held := s.cache.listeners[ids.Binding(record.Binding)]; held != nil && held.service == s && held.isListed {
		if index := slices.IndexFunc(held.terminators, func(each terminator) bool { return uint32(each.egress) == record.EgressId }); index >= 0 {
			return held, index
		}
	}
	return nil, 0
}

// findRecord returns what the ingress knows of the terminator of record, or nil.
func (s *service) findRecord(record *discovery.Record) *discovery.Record {
	if held, index := s.findHeld(record); held != nil {
		return held.terminators[index].record
	}
	if index := s.findNews(record); index >= 0 {
		return s.news[index].Record
	}
	return nil
}

// storeCutoff follows each answer. It also drops the news of a third egress, which the controller has passed over.
func (s *service) storeCutoff(ticket *wirev1.Ticket) {
	if s.cutoff = nil; ticket.IsPartial && len(ticket.Listeners) >= discovery.TicketSize {
		last := ticket.Listeners[discovery.TicketSize-1]
		s.cutoff = &rankedRecords{settings: last.Settings}
		for _, egress := range last.Egresses {
			s.cutoff.records = append(s.cutoff.records, egress.Record)
		}
	}
	s.news = slices.DeleteFunc(s.news, func(each receivedRecord) bool {
		held, _ := s.findHeld(each.Record)
		return held == nil && !discovery.IsOffline(each.Record) && slices.ContainsFunc(ticket.Listeners, func(listed *wirev1.TicketListener) bool {
			return listed.Binding == each.Binding && len(listed.Egresses) == len(routeKey{})
		})
	})
}

// precedesCutoff reports whether a new ticket would list a listener. Only a partial one needs its priority.
func (s *service) precedesCutoff(computePriority func() discovery.Priority) bool {
	return s.cutoff == nil || computePriority().Compare(s.cache.computePriority(s.cutoff.settings, s.cutoff.records...)) <= 0
}

// lacksTerminator reports whether a new ticket would list the terminator of record, and the present one does not.
func (s *service) lacksTerminator(record *discovery.Record) bool {
	if held, _ := s.findHeld(record); held != nil || discovery.IsOffline(record) {
		return false
	}
	if _, isKnown := s.cache.distancesUs[record.RegionHash]; !isKnown {
		return true
	}
	return s.precedesCutoff(func() discovery.Priority {
		return s.cache.computePriority(s.cache.pool.Feed.FindSettings(s.id, ids.Identity(record.HostId), record.TerminatorId), record)
	})
}

// lacksNews reports whether the ticket lacks a terminator that was announced after since.
func (s *service) lacksNews(since clock.Instant) bool {
	return slices.ContainsFunc(s.news, func(each receivedRecord) bool {
		return each.receivedAt > since && !s.cache.losses.isLostSince(each.Record, each.receivedAt) && s.lacksTerminator(each.Record)
	})
}

// reapplyNews follows an answer to a request from requestedAt. A status can pass a reply, and no controller repeats an announcement.
// The liveness of an egress has no version, so what was announced meanwhile wins, as if the reply had come first. Asking again
// would repeat for as long as late egresses come and go. It reports whether the ticket may lack anything else that was announced.
func (s *service) reapplyNews(now, requestedAt clock.Instant) (isOvertaken bool) {
	hasChanged, lacksRoute := false, false
	for _, listed := range s.listeners {
		for index, held := range listed.terminators {
			if liveness := s.findAnnouncedLiveness(held.record, requestedAt); liveness != discovery.LivenessUnknown && listed.setLiveness(now, index, liveness) {
				hasChanged, lacksRoute = true, lacksRoute || liveness == discovery.Live && !listed.isOffered()
			}
		}
	}
	if hasChanged && s.reviewTicket(now, lacksRoute, false) {
		return true
	}
	isContradicted := func(each receivedRecord) bool {
		held, index := s.findHeld(each.Record)
		if each.receivedAt <= requestedAt || held == nil || s.cache.losses.isLostSince(each.Record, each.receivedAt) {
			return false
		}
		return discovery.IsOffline(each.Record) != discovery.IsOffline(held.terminators[index].record)
	}
	return s.overflowedAt > requestedAt || s.lacksNews(requestedAt) || slices.ContainsFunc(s.news, isContradicted)
}

// findAnnouncedLiveness returns the last that was announced after since for the incarnation of record's egress, or discovery.LivenessUnknown.
func (s *service) findAnnouncedLiveness(record *discovery.Record, since clock.Instant) wirev1.EgressLiveness {
	liveness, announcedAt := discovery.LivenessUnknown, since+1
	if index := s.findNews(record); index >= 0 && s.news[index].receivedAt > since && s.news[index].Incarnation == record.Incarnation {
		liveness, announcedAt = s.news[index].Liveness, s.news[index].receivedAt
	}
	if s.isAnnounced() && s.cache.losses.isLostSince(record, announcedAt) {
		return discovery.Lost
	}
	return liveness
}

// isAnnounced is false for one host of an addressable service, whose return no record would announce.
func (s *service) isAnnounced() bool { return s.host == "" }

// countCompetitive returns the number of listeners that take dials, and that no omitted one is known to outrank.
func (s *service) countCompetitive() (count int) {
	for _, held := range s.listeners {
		if held.weight > 0 && held.isOffered() && !held.hasOnlyOfflineRecords() && s.precedesCutoff(held.computePriority) {
			count++
		}
	}
	return count
}

// applyRecords reports whether a new ticket would offer a listener that this one does not, and whether an egress has withdrawn one that it offers.
func (s *service) applyRecords(now clock.Instant, records []*discovery.Record) (hasNews, hasWithdrawal bool) {
	hasOtherWeight := false
	for _, record := range records {
		if s.skipCopy(now, record) {
			continue
		}
		merged := discovery.Merge(s.findRecord(record), record)
		s.recordNews(now, merged, record)
		if held, index := s.findHeld(record); held != nil {
			previous := held.terminators[index].record
			s.isRankOutdated = s.isRankOutdated || !merged.EqualVT(previous)
			hasOtherWeight = hasOtherWeight || merged.IsDraining || previous.IsDraining
			held.setRecord(now, index, merged)
			// A listener that was listed while its egresses were lost may have no route.
			hasNews = hasNews || !discovery.IsOffline(merged) && !held.isOffered()
			hasWithdrawal = hasWithdrawal || merged.IsWithdrawn
		} else {
			hasNews = hasNews || s.lacksTerminator(merged)
		}
	}
	// countCompetitive needs the weights, but no rank.
	if hasOtherWeight {
		s.rankIfOutdated(now)
	}
	return hasNews, hasWithdrawal
}

// isPrefetching reports whether the request for the first ticket is unanswered. reapplyNews then decides whether to ask again.
func (s *service) isPrefetching() bool { return s.index == 0 && s.pendingRequestCount > 0 }

// applyPresence asks at once for a ticket that cannot be offered as it is, and for a few that lack a listener.
func (c *ticketCache) applyPresence(now clock.Instant, changes *wirev1.Changes) {
	var unusable []*service
	for _, change := range changes.Presence {
		cached := c.byID.Get(ticketKey{id: ids.Service(change.ServiceId)})
		if cached == nil {
			continue
		}
		if cached.announcedAt = now; len(change.Records) == 0 {
			cached.overflowedAt = now
			cached.forgetCopies()
			cached.applyLostTerminators(now, change.LostTerminators)
			unusable = append(unusable, cached)
			continue
		}
		if hasNews, hasWithdrawal := cached.applyRecords(now, change.Records); cached.reviewTicket(now, hasNews, hasWithdrawal) {
			unusable = append(unusable, cached)
		}
	}
	c.refresh(now, now, append(unusable, c.applyLostEgresses(now, changes.LostEgresses)...))
}

// reviewTicket follows the results of applyRecords, and reports whether the ticket must be replaced at once.
func (s *service) reviewTicket(now clock.Instant, hasNews, hasWithdrawal bool) (isUnusable bool) {
	if s.isRankObserved() {
		s.rankIfOutdated(now)
	}
	if !hasNews && !hasWithdrawal && s.cutoff == nil {
		return false
	}
	competitiveCount := s.countCompetitive()
	hasNews = hasNews || s.cutoff != nil && competitiveCount < minCompetitiveCount
	s.setOutdated(now, s.isOutdated || hasNews)
	if s.isPrefetching() {
		return false
	}
	if competitiveCount > 0 && hasNews {
		// The line may be cut before the next sweep.
		s.cache.refreshes.AddIfIdle(s, now)
	}
	return competitiveCount == 0 && (hasNews || hasWithdrawal)
}

// isImprovable reports whether the ticket's controller knew too little, or a listener has left one of its two egresses for good.
func (s *service) isImprovable(now clock.Instant) bool {
	hasLeft := func(held terminator) bool {
		return held.record.IsWithdrawn || discovery.IsOffline(held.record) && now.Sub(held.changedAt) >= protocol.EgressRetention
	}
	return s.isIncomplete || slices.ContainsFunc(s.listeners, func(listed *listener) bool {
		return !listed.hasOnlyOfflineRecords() && slices.ContainsFunc(listed.terminators, hasLeft)
	})
}
