package ingress

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxRouteBatchSize = 256
	// lossNoticeTimeout is the time after the loss of a router by which even a busy controller has noticed and announced it.
	lossNoticeTimeout = 8 * time.Second
)

// routeTable holds the route entries, and decides when to ask the controllers for which.
type routeTable struct {
	*environment
	entries   ordered.Map[routeKey, *routeEntry]
	byRouter  routeIndex
	refreshes *controllers.Batcher[*routeEntry]
	// avoidedRouters holds the hints for the next RouteRequest, oldest first.
	avoidedRouters []uint32
	// newLinksAt is when a controller last announced a new link, and linkUpAt when one of this router's came up or changed its length.
	newLinksAt, linkUpAt clock.Instant
	// replacementTimer runs requestReplacements, no sooner than nextReplacementAt.
	replacementTimer  clock.Timer
	nextReplacementAt clock.Instant
	// directPeers holds the egresses that may share the site. Only an attempt at a link shows which of them do.
	directPeers map[ids.Router]*directPeer
	// drainingRouters is RouterConfig.draining_transit_ids.
	drainingRouters []uint32
	// egressUplinks holds the last Route.egress_uplinks of each egress.
	egressUplinks map[ids.Router][]uint32
	// lostAt holds when each link of a route was last found down.
	lostAt map[protocol.Hop]clock.Instant
	// slowLinks holds when each wirev1.SlowLink recovered, or clock.Never, until it has its full share again.
	slowLinks map[protocol.Hop]clock.Instant
	// detours holds the entries that cross a slow link, or wait for the return of one.
	detours entrySet
	// unannounced holds the entries that have changed since the last sweep.
	unannounced entrySet
	// noticedAt holds when a router last reported each of its own, for downTime.
	noticedAt map[protocol.Hop]clock.Instant
}

func newRouteTable(shared *environment) *routeTable {
	t := &routeTable{
		environment: shared, byRouter: routeIndex{}, directPeers: map[ids.Router]*directPeer{}, egressUplinks: map[ids.Router][]uint32{},
		lostAt: map[protocol.Hop]clock.Instant{}, slowLinks: map[protocol.Hop]clock.Instant{}, noticedAt: map[protocol.Hop]clock.Instant{},
	}
	t.replacementTimer.Fire = t.requestReplacements
	t.refreshes = controllers.NewBatcher(t.pool, controllers.BatchOptions[*routeEntry]{
		MaxSize: maxRouteBatchSize, Interval: protocol.HeartbeatInterval, IsLive: (*routeEntry).isNeeded,
		IsIncomplete: func(entry *routeEntry) bool { return entry.isPartlyKnown },
		NewRequest: func(entries []*routeEntry) *wirev1.RouterMessage {
			request := &wirev1.RouteRequest{AvoidRouters: t.avoidedRouters}
			for _, entry := range entries {
				request.Keys = append(request.Keys, &wirev1.RouteKey{First: uint32(entry.key[0]), Second: uint32(entry.key[1])})
			}
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Routes{Routes: request}}
		},
		HandleReply: func(now clock.Instant, _ []*routeEntry, _ *wirev1.RouterMessage, message *wirev1.ControllerMessage) uint64 {
			if message.GetRoutes() == nil {
				return 0
			}
			t.store(now, message.GetRoutes().Routes, true)
			// A route grants nothing, so no revocation outdates it.
			return math.MaxUint64
		},
	})
	return t
}

func (t *routeTable) acquire(key routeKey, user *listener) *routeEntry {
	entry := t.entries.Get(key)
	if entry == nil {
		entry = &routeEntry{table: t, key: key, requestedAt: -clock.Instant(downTime)}
		entry.announcement.Fire = entry.announceUrgently
		t.entries.Set(key, entry)
		t.byRouter.setRouters(entry, entry.listRouters())
	}
	entry.users.Set(user, user)
	return entry
}

func (e *routeEntry) release(user *listener) {
	if e.users.Delete(user); e.users.Len() == 0 {
		e.table.entries.Delete(e.key)
		e.table.byRouter.setRouters(e, nil)
		e.table.detours.Delete(e)
		e.table.unannounced.Delete(e)
		e.table.refreshes.Remove(e)
	}
}

// store applies a controller's entries. One that hears fewer routers does not take the
// redundancy of routes that work, and routes that come with a ticket must be better.
func (t *routeTable) store(now clock.Instant, entries []*wirev1.RouteEntry, wasRequested bool) {
	for _, received := range entries {
		t.storeDirectPeers(slices.Concat(received.Routes, received.DirectRoutes))
		t.storeEgressUplinks(received.Routes)
		entry := t.entries.Get(routeKey{ids.Router(received.Key.GetFirst()), ids.Router(received.Key.GetSecond())})
		if entry == nil {
			continue
		}
		isAccepted := !entry.isComplete() || now < max(entry.routes[0].downUntil, entry.routes[1].downUntil) || t.areLinksStable(now) && entry.isImprovedBy(received)
		if wasRequested {
			entry.answeredAt = now
			isAccepted = received.IsRedundant || !entry.isRedundant || entry.needsReplacement() || entry.hasAvoidableDelay() || len(t.avoidedRouters) > 0
		}
		if isAccepted && len(received.Routes) > 0 && !entry.isDrainOnlySwapped(received) {
			routes := entry.keepDisputedRoutes(now, received.Routes)
			entry.replaceRoutes(now, routes)
			entry.isRedundant = received.IsRedundant && slices.Equal(routes, received.Routes)
			entry.answeredAt = now
			if sum := entry.routes[0].roundTrip + entry.routes[1].roundTrip; entry.isRedundant && entry.isComplete() && t.areLinksStable(now) {
				entry.leastRoundTrips = min(cmp.Or(entry.leastRoundTrips, sum), sum)
			}
		}
		entry.isPartlyKnown = !received.IsRedundant || !entry.isComplete() || slices.ContainsFunc(received.Routes, (*wirev1.Route).GetHasUnheardLink)
		// A hint may name a healthy router, and so leave the controller no disjoint pair until it expires.
		if wasRequested && len(t.avoidedRouters) > 0 && !entry.isRedundant {
			t.refreshes.Add(entry, now.Add(protocol.HeartbeatInterval))
		}
		// The news of a link may have overtaken this answer, or come from another controller.
		if !entry.isComplete() && now.Sub(t.newLinksAt) < protocol.HeartbeatInterval {
			t.refreshes.Add(entry, now.Add(protocol.ReportInterval/2))
		}
		entry.storeDirectRoutes(now, received.DirectRoutes)
	}
}

// sweep asks for each entry that may improve, until an answer is downTime younger than the last new link.
// The announcement of a link can be missed, so it also asks for a degraded entry every rerouteInterval.
func (t *routeTable) sweep(now clock.Instant) {
	maps.DeleteFunc(t.lostAt, func(hop protocol.Hop, _ clock.Instant) bool { return !t.isRecentlyLost(now, hop) })
	for _, entry := range t.entries.Values() {
		isOld := now.Sub(entry.answeredAt) >= rerouteInterval
		isDue := (isOld || entry.answeredAt.Sub(max(t.newLinksAt, t.linkUpAt)) < downTime) && entry.isImprovable() || isOld && entry.needsReplacement()
		if isDue && t.areLinksStable(now) && entry.isNeeded() {
			t.refreshes.AddOptional(entry)
		}
	}
}

// refreshAll asks for every entry, a few at each heartbeat.
func (t *routeTable) refreshAll() {
	for _, entry := range t.entries.Values() {
		t.refreshes.AddOptional(entry)
	}
}

// areLinksStable reports whether routes that work may be replaced. A router that has just started is busy with its neighbors' handshakes.
func (t *routeTable) areLinksStable(now clock.Instant) bool { return now.Sub(t.linkUpAt) >= downTime }

// linkSet holds links, each in either direction.
type linkSet map[protocol.Hop]bool

// listLinksOf returns the links of path that the set holds.
func (s linkSet) listLinksOf(path protocol.Path) (links []protocol.Hop) {
	for index := 1; index < path.Len(); index++ {
		from, to := path.At(index-1), path.At(index)
		if link := (protocol.Hop{From: from, To: to}); s[link] || s[protocol.Hop{From: to, To: from}] {
			links = append(links, link)
		}
	}
	return links
}

// recordLostLinks reports whether path has one of lostLinks.
func (t *routeTable) recordLostLinks(now clock.Instant, lostLinks linkSet, path protocol.Path) (hasLostLink bool) {
	links := lostLinks.listLinksOf(path)
	for _, link := range links {
		t.lostAt[link] = now
	}
	return len(links) > 0
}

// visitRoutes calls visit, which may fail the route, for each route of entries.
func (t *routeTable) visitRoutes(now clock.Instant, entries *entrySet, visit func(entry *routeEntry, index int)) {
	var unused, used []*routeEntry
	for _, entry := range entries.Values() {
		if entry.isInUse() {
			used = append(used, entry)
		} else {
			unused = append(unused, entry)
		}
	}
	// Entries in use come last, and so are asked for first.
	for _, entry := range append(unused, used...) {
		for index := range entry.routes {
			visit(entry, index)
		}
		entry.useSpareRoutes(now)
	}
}

// failLink fails every route over link, which this router or one on the route has found down.
// Both ends of a link report its failure to the controllers themselves.
func (t *routeTable) failLink(now clock.Instant, link protocol.Hop) {
	lostLinks := linkSet{link: true}
	var crossing entrySet
	t.collectEntries(&crossing, link)
	t.visitRoutes(now, &crossing, func(entry *routeEntry, index int) {
		if t.recordLostLinks(now, lostLinks, entry.routes[index].path) {
			entry.failRoute(now, index)
			if link.From == t.Self {
				// Only the return of that link can restore the least round trips, and handleLinkUp follows it.
				entry.leastRoundTrips = 0
			}
		}
	})
}

// handleLinkUp follows a link of this router that has come up, or changed its length.
func (t *routeTable) handleLinkUp(now clock.Instant) {
	t.linkUpAt = now
	for _, known := range t.directPeers {
		known.backoff.Reset()
		known.retryAt = 0
	}
	for _, entry := range t.entries.Values() {
		entry.leastRoundTrips = 0
		entry.useSpareRoutes(now)
		for _, user := range entry.users.Select((*listener).isUnreachable) {
			user.reprobe(now)
		}
	}
}

func (t *routeTable) recheck(now clock.Instant, changes *wirev1.Changes) {
	lostLinks := linkSet{}
	var crossing entrySet
	for _, lost := range changes.LostLinks {
		link := protocol.Hop{From: ids.Router(lost.From), To: ids.Router(lost.To)}
		if link.From == t.Self || link.To == t.Self {
			t.links.ProbeLinks(now)
		}
		lostLinks[link] = true
		t.collectEntries(&crossing, link)
	}
	for _, router := range changes.AvoidedRouters {
		t.collectEntries(&crossing, protocol.Hop{To: ids.Router(router)})
	}
	t.handleLossReport(now, &crossing, lostLinks, changes.AvoidedRouters)
	if changes.HasNewLinks {
		t.newLinksAt = now
		t.Timers.ScheduleBy(&t.replacementTimer, max(now, t.nextReplacementAt))
	}
}

// requestReplacements follows the news of a link. While a region returns, each status of each controller has that.
func (t *routeTable) requestReplacements(now clock.Instant) {
	t.nextReplacementAt = now.Add(protocol.StatusInterval)
	for _, entry := range t.entries.Select((*routeEntry).needsReplacement) {
		t.refreshes.Add(entry, now)
	}
}

// suspectEgresses follows the silence of a link. Egresses that were nearer than any link that still works and was heard from heardSince on,
// and have no other route of a similar length, may have failed with all the transit routers of their region.
func (t *routeTable) suspectEgresses(now, heardSince clock.Instant) {
	nearest := t.links.FindLeastUplinkRoundTrip(heardSince)
	dueAt := now.Add(lossNoticeTimeout)
	for _, entry := range t.entries.Values() {
		for index := range entry.routes {
			first, other := &entry.routes[index], &entry.routes[1-index]
			hasSimilarRoute := other.isUsable(now) && !isMuchSlower(other.roundTrip, first.roundTrip)
			if first.path.Len() > 1 && first.roundTrip < nearest && !hasSimilarRoute {
				if entry.noticeDueAt == 0 {
					entry.demotedUntil = now.Add(downTime)
					t.runAt(now, entry.rankUsers)
					t.runAt(entry.demotedUntil, entry.rankUsers)
				}
				entry.isSuspect = true
				entry.noticeDueAt = dueAt
				// The caller may be about to report one of the listeners as unreachable.
				t.runAt(now, entry.outdateHeldOffers)
				if entry.isNeeded() {
					// An egress that answers spares the next open its wait.
					entry.probeRoute(now, 1-index)
				}
			}
		}
	}
	t.runAt(dueAt, func(now clock.Instant) {
		for _, entry := range t.entries.Select(func(entry *routeEntry) bool { return entry.noticeDueAt == dueAt }) {
			entry.clearSuspicion(now)
			// No controller could have announced the loss.
			entry.isSuspect = !t.pool.IsAvailable()
		}
	})
}

// avoidRouters makes the transit routers of path hints for downTime.
func (t *routeTable) avoidRouters(now clock.Instant, path protocol.Path) {
	for hop := 1; hop < path.Len()-1; hop++ {
		if router := uint32(path.At(hop)); !slices.Contains(t.avoidedRouters, router) {
			t.avoidedRouters = append(t.avoidedRouters, router)
			t.runAt(now.Add(downTime), func(clock.Instant) { t.avoidedRouters = t.avoidedRouters[1:] })
		}
	}
}
