package ingress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// unknownDistance is the distance to a region that no controller has measured.
const unknownDistance = 10 * time.Second

func (c *ticketCache) computePriority(settings *wirev1.ListenerSettings, records ...*discovery.Record) discovery.Priority {
	return discovery.Ranker{Ingress: c.Self, FindDistanceUs: func(regionHash uint32) int64 {
		if distanceUs, isKnown := c.distancesUs[regionHash]; isKnown {
			return int64(distanceUs)
		}
		return unknownDistance.Microseconds()
	}}.ComputePriority(settings, records...)
}

// computePriority takes the settings from the ticket or from the feed, whichever has the greater index.
func (l *listener) computePriority() discovery.Priority {
	if feed := l.pool.Feed; feed.ChangeIndex() > l.settingsIndex && !l.isRankedByController() {
		l.settings, l.settingsIndex = feed.FindSettings(l.service.id, l.host, l.terminatorID), feed.Index()
	}
	records := make([]*discovery.Record, 0, len(routeKey{}))
	for _, each := range l.terminators {
		records = append(records, each.record)
	}
	return l.service.cache.computePriority(l.settings, records...)
}

// computeHedgeGroup returns OfferedListener.hedge_group.
func (l *listener) computeHedgeGroup(class discovery.Class) uint32 {
	if l.isRankedByController() {
		return 0
	}
	return uint32(class) + 1
}

// isRankObserved reports whether a device depends on the ranks now. Otherwise a changed record is ranked at the next dial.
func (s *service) isRankObserved() bool {
	return s.circuitCount > 0 || s.offerHolders.Len() > 0 || s.watchers.Len() > 0
}

func (s *service) rankIfOutdated(now clock.Instant) {
	if s.isRankOutdated {
		s.rankListeners(now)
	}
}

// rankListeners follows each change of the records or the settings of the ticket's listeners.
func (s *service) rankListeners(now clock.Instant) {
	s.rankedDigest, s.isRankOutdated = s.cache.pool.Feed.SettingsDigest(), false
	// Constant capacities keep both on the stack for most services.
	priorities, ascending := make([]discovery.Priority, 0, discovery.TicketSize), make([]discovery.Priority, 0, discovery.TicketSize)
	for index, listed := range s.listeners {
		priorities = append(priorities, listed.computePriority())
		// A frame from the listener overrules the controllers, so computeRank adds this.
		priorities[index].Class &^= discovery.Offline
		priorities[index].IsSlow = priorities[index].IsSlow || listed.routes.detour.isDemoted
		// A sole listener gets every dial, however slow it is.
		if listed.avoidance.update(now, priorities[index].IsSlow, listed.hasSlowRecord()) && len(s.listeners) > 1 {
			s.outdateOffers()
		}
		if now < listed.routes.demotedUntil && !listed.isUnreachable() {
			priorities[index] = markSlow(priorities[index])
		}
		if now < listed.avoidance.returnEndsAt {
			ascending = append(ascending, markSlow(priorities[index]))
		}
	}
	isSameRank := func(a, b discovery.Priority) bool { return a.CompareRank(b) == 0 }
	ascending = append(ascending, priorities...)
	slices.SortFunc(ascending, discovery.Priority.CompareRank)
	ascending = slices.CompactFunc(ascending, isSameRank)
	for index, listed := range s.listeners {
		rank, _ := slices.BinarySearchFunc(ascending, priorities[index], discovery.Priority.CompareRank)
		avoidedRank, _ := slices.BinarySearchFunc(ascending, markSlow(priorities[index]), discovery.Priority.CompareRank)
		listed.avoidance.rank = uint32(avoidedRank)
		weight := discovery.ComputeWeight(priorities[index].Class, listed.settings)
		if listed.weight > 0 && weight == 0 {
			listed.disabledAt = now
		}
		hedgeGroup := listed.computeHedgeGroup(priorities[index].Class)
		if uint32(rank) != listed.rank || weight != listed.weight || hedgeGroup != listed.hedgeGroup {
			listed.rank, listed.weight, listed.hedgeGroup = uint32(rank), weight, hedgeGroup
			s.outdateOffers()
		}
	}
	s.giveUpOpens()
}
