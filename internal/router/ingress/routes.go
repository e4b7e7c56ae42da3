package ingress

import (
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxRouteBatchSize = 256
	// downTime is how long evidence of a failure keeps segments off a route that delivers nothing.
	downTime = 3 * time.Second
)

// routeKey is a listener's egresses, ascending. The second may be 0.
type routeKey [2]ids.Router

type route struct {
	// path has length 0 if the route does not exist.
	path      protocol.Path
	roundTrip time.Duration
	// receivedAt is when a frame last arrived on the route.
	receivedAt clock.Instant
	probe      routeProbe
	// firstHopAnsweredAt is when the second router of path last answered a probe.
	firstHopAnsweredAt clock.Instant
	// nextRerouteAt is when slow answers may cause the next request for a replacement.
	nextRerouteAt clock.Instant
	// downUntil is when the route is used again although nothing has arrived on it.
	downUntil clock.Instant
	// avoidedUntil follows a controller's notice about a router of path, and covers the wait for a replacement.
	avoidedUntil clock.Instant
	// isDraining is from the last answer that listed path.
	isDraining bool
	// displaced is nil unless path is a direct link. It is the controller's route, which returns when that link ends.
	displaced *route
}

func (r *route) isUsable(now clock.Instant) bool { return r.path.Len() > 0 && now >= r.downUntil }

// isLastResort reports whether new circuits should take the route only if the other fails.
func (r *route) isLastResort(now clock.Instant) bool { return r.isDraining || now < r.avoidedUntil }

// routeEntry is shared by all listeners with the same egresses, and so by their circuits.
type routeEntry struct {
	// isUnknown says that the last answer had no route. A controller that hears other routers may have one.
	isUnknown bool
	key       routeKey
	routes    [2]route
	// users holds the listeners that refer to the entry.
	users ordered.Map[*listener, *listener]
	// timer runs checkRouteTimeouts.
	timer clock.Timer
	// requestedAt is when a replacement was last asked for.
	requestedAt clock.Instant
	// isUnannounced says that a failed route has changed, and that the listeners hear of it from nextAnnounceAt on.
	isUnannounced  bool
	nextAnnounceAt clock.Instant
	suspicion
	// leastRoundTrips is the least sum of both round trips that the entry has had with this router's present links, or 0.
	leastRoundTrips time.Duration
}

func (e *routeEntry) findLongestRoundTrip() time.Duration {
	return max(e.routes[0].roundTrip, e.routes[1].roundTrip)
}

// findBestRoundTrip returns the round trip in which an open is expected to be answered.
func (e *routeEntry) findBestRoundTrip(now clock.Instant) time.Duration {
	best := e.findLongestRoundTrip()
	for index := range e.routes {
		if candidate := &e.routes[index]; candidate.isUsable(now) && !candidate.isLastResort(now) {
			best = min(best, candidate.roundTrip)
		}
	}
	return best
}

func (e *routeEntry) sumRoundTrips() time.Duration {
	return e.routes[0].roundTrip + e.routes[1].roundTrip
}

// isImprovedBy reports whether a received route is much faster than the one of its rank.
func (e *routeEntry) isImprovedBy(received []*wirev1.Route) bool {
	current := [...]time.Duration{min(e.routes[0].roundTrip, e.routes[1].roundTrip), e.findLongestRoundTrip()}
	for rank, candidate := range received[:min(len(received), len(current))] {
		if e.routes[0].path.Len() > 0 && isMuchSlower(current[rank], time.Duration(candidate.RoundTripUs)*time.Microsecond) {
			return true
		}
	}
	return false
}

// hasFailedRoute reports whether a route has delivered nothing since the end of its last downTime.
func (e *routeEntry) hasFailedRoute() bool {
	return e.routes[0].downUntil > e.routes[0].receivedAt || e.routes[1].downUntil > e.routes[1].receivedAt
}

// hasDetour reports whether the entry's routes are slower than they have been, or predate a link.
func (e *routeEntry) hasDetour() bool { return e.sumRoundTrips() > e.leastRoundTrips+answerMargin/4 }

// isNeeded is false while every listener of the entry has lost its egresses, or is unlisted and has no circuit.
func (e *routeEntry) isNeeded() bool {
	return slices.ContainsFunc(e.users.Values(), func(user *listener) bool { return !user.isRetained && (user.isListed || user.circuitCount > 0) })
}

func (e *routeEntry) isInUse() bool {
	return slices.ContainsFunc(e.users.Values(), func(user *listener) bool { return user.circuitCount > 0 })
}

func (e *routeEntry) encodeRoutes() (encoded []*wirev1.Route) {
	for _, current := range e.routes {
		if current.path.Len() > 0 {
			encoded = append(encoded, &wirev1.Route{Routers: current.path.IDs(), RoundTripUs: uint32(current.roundTrip.Microseconds())})
		}
	}
	return encoded
}

// findPath returns the index of the route with path, or -1.
func (e *routeEntry) findPath(path protocol.Path) int {
	return slices.IndexFunc(e.routes[:], func(candidate route) bool { return candidate.path == path })
}

// selectRoute returns the index of the route that stands in for preferred, which may not exist.
func (e *routeEntry) selectRoute(now clock.Instant, preferred int) int {
	other := 1 - preferred
	if e.routes[preferred].path.Len() == 0 || !e.routes[preferred].isUsable(now) && e.routes[other].isUsable(now) {
		return other
	}
	return preferred
}

// findOnlyOpenRoute returns the index of the one route for the first open of a circuit, or -1 if it takes both.
func (e *routeEntry) findOnlyOpenRoute(now clock.Instant) int {
	for index := range e.routes {
		if candidate := &e.routes[index]; candidate.isUsable(now) && !candidate.isLastResort(now) && e.routes[1-index].isLastResort(now) {
			return index
		}
	}
	return -1
}

// isComplete reports whether the entry has as many routes and egresses as its key allows.
func (e *routeEntry) isComplete() bool {
	first, second := e.routes[0].path, e.routes[1].path
	if first.Len() == 0 || second.Len() == 0 {
		return e.key[1] == 0 && first.Len()+second.Len() == 1
	}
	return e.key[1] == 0 || first.Destination() != second.Destination()
}

// sharesTransit reports whether one transit router's failure would end both routes.
func (e *routeEntry) sharesTransit() bool {
	first, second := e.routes[0].path, e.routes[1].path
	for index := 1; index < first.Len()-1; index++ {
		if second.Index(first.At(index)) > 0 {
			return true
		}
	}
	return false
}

func (t *Ingress) acquireRoutes(key routeKey, user *listener) *routeEntry {
	entry := t.routeEntries.Get(key)
	if entry == nil {
		entry = &routeEntry{key: key, requestedAt: -clock.Instant(downTime)}
		entry.timer.Fire = func(now clock.Instant) { t.checkRouteTimeouts(now, entry) }
		t.routeEntries.Set(key, entry)
	}
	entry.users.Set(user, user)
	return entry
}

func (t *Ingress) releaseRoutes(entry *routeEntry, user *listener) {
	if entry.users.Delete(user); entry.users.Len() == 0 {
		t.routeEntries.Delete(entry.key)
		t.routeRefreshes.Remove(entry)
		t.Timers.Cancel(&entry.timer)
	}
}

// storeRoutes applies a controller's entries. Those that come with a ticket replace only an entry that lacks a working route or is much slower.
func (t *Ingress) storeRoutes(now clock.Instant, entries []*wirev1.RouteEntry, wasRequested bool) {
	for _, received := range entries {
		t.direct.storeAddresses(received.Routes)
		entry := t.routeEntries.Get(routeKey{ids.Router(received.Key.GetFirst()), ids.Router(received.Key.GetSecond())})
		if entry != nil && (wasRequested || !entry.isComplete() || now < max(entry.routes[0].downUntil, entry.routes[1].downUntil) || t.areLinksStable(now) && entry.isImprovedBy(received.Routes)) {
			t.replaceRoutes(now, entry, received.Routes)
			if sum := entry.sumRoundTrips(); entry.isComplete() && t.areLinksStable(now) && (entry.leastRoundTrips == 0 || sum < entry.leastRoundTrips) {
				entry.leastRoundTrips = sum
			}
			// A hint may name a healthy router, and so leave the controller no disjoint pair until it expires.
			if wasRequested && t.avoidedRouters.Len() > 0 && entry.sharesTransit() {
				t.routeRefreshes.Add(entry, now.Add(protocol.HeartbeatInterval))
			}
			// The news of a link may have overtaken this answer, or come from another controller.
			if !entry.isComplete() && now.Sub(t.newLinksAt) < protocol.HeartbeatInterval {
				t.routeRefreshes.Add(entry, now.Add(protocol.ReportInterval/2))
			}
		}
		if entry != nil {
			entry.isUnknown = len(received.Routes) == 0
			t.storeDirectRoutes(now, entry, received.DirectRoutes)
		}
	}
}

// replaceRoutes keeps each route that stays at its index, so that its circuits notice nothing.
func (t *Ingress) replaceRoutes(now clock.Instant, entry *routeEntry, received []*wirev1.Route) {
	var added []route
	var isKept [2]bool
	for _, candidate := range received[:min(len(received), len(entry.routes))] {
		path, err := protocol.NewPath(candidate.Routers...)
		if err != nil || path.Source() != t.Self {
			continue
		}
		roundTrip := time.Duration(candidate.RoundTripUs) * time.Microsecond
		if index := entry.findPath(path); index >= 0 {
			isKept[index] = true
			entry.routes[index].isDraining = candidate.IsDraining
			entry.routes[index].roundTrip = roundTrip
		} else {
			added = append(added, route{path: path, roundTrip: roundTrip, isDraining: candidate.IsDraining})
		}
	}
	if len(added) == 0 {
		return
	}
	// A listener whose routes all work learns of better ones from its next audit.
	hasFailure := slices.ContainsFunc(entry.routes[:], func(current route) bool {
		return !current.isUsable(now) || current.downUntil > current.receivedAt || current.isLastResort(now)
	})
	replaceWhere := func(matches func(current *route, replacement route) bool) {
		for index := range entry.routes {
			found := slices.IndexFunc(added, func(replacement route) bool { return matches(&entry.routes[index], replacement) })
			if !isKept[index] && found >= 0 {
				entry.routes[index] = added[found]
				isKept[index] = true
				added = slices.Delete(added, found, found+1)
			}
		}
	}
	// Devices remember by index which route has failed. If both change, a dead egress must not take the index of the live one.
	if len(added) == len(entry.routes) {
		replaceWhere(func(current *route, replacement route) bool {
			return current.path.Len() > 0 && current.path.Destination() == replacement.path.Destination()
		})
	}
	// Failed routes are replaced first. One that the controller omits stays if nothing
	// replaces it: that controller may see less of the network than this router reaches.
	replaceWhere(func(current *route, _ route) bool { return !current.isUsable(now) })
	replaceWhere(func(*route, route) bool { return true })
	t.handleRouteChange(now, entry, hasFailure)
}

// areLinksStable reports whether routes that work may be replaced. A router that has just started is busy with its neighbors' handshakes.
func (t *Ingress) areLinksStable(now clock.Instant) bool { return now.Sub(t.linkUpAt) >= downTime }

func (t *Ingress) handleRouteChange(now clock.Instant, entry *routeEntry, shouldAnnounce bool) {
	entry.isUnannounced = entry.isUnannounced || shouldAnnounce
	t.announceEntry(now, entry)
	for _, user := range entry.users.Values() {
		if !user.isOffline() {
			t.reprobeListener(now, user)
		}
	}
}

// announceEntry tells the entry's listeners of its routes at most once a sweepInterval, because lateness
// makes links flap, and a message for each listener would add to it. The sweep sends the last change.
func (t *Ingress) announceEntry(now clock.Instant, entry *routeEntry) {
	if !entry.isUnannounced || now < entry.nextAnnounceAt {
		return
	}
	entry.isUnannounced = false
	for _, user := range entry.users.Values() {
		if user.circuitCount > 0 && !user.isRetained {
			entry.nextAnnounceAt = now.Add(sweepInterval)
			t.announceRoutes(now, user)
		}
	}
}

func (t *Ingress) newRouteBatcher() *controllers.Batcher[*routeEntry] {
	return controllers.NewBatcher(t.pool, controllers.BatchOptions[*routeEntry]{
		MaxSize:      maxRouteBatchSize,
		Interval:     protocol.HeartbeatInterval,
		IsLive:       (*routeEntry).isNeeded,
		IsIncomplete: func(entry *routeEntry) bool { return entry.isUnknown },
		NewRequest: func(entries []*routeEntry) *wirev1.RouterMessage {
			request := &wirev1.RouteRequest{AvoidRouters: t.avoidedRouters.CloneValues()}
			for _, entry := range entries {
				request.Keys = append(request.Keys, &wirev1.RouteKey{First: uint32(entry.key[0]), Second: uint32(entry.key[1])})
			}
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Routes{Routes: request}}
		},
		HandleReply: func(now clock.Instant, _ []*routeEntry, _ *wirev1.RouterMessage, message *wirev1.ControllerMessage) uint64 {
			if message.GetRoutes() == nil {
				return 0
			}
			t.storeRoutes(now, message.GetRoutes().Routes, true)
			// A route grants nothing, so no revocation outdates it.
			return math.MaxUint64
		},
	})
}

// failRoute keeps segments off a route, and asks for a replacement.
func (t *Ingress) failRoute(now clock.Instant, entry *routeEntry, index int) {
	entry.routes[index].downUntil = now.Add(downTime)
	// New routes to suspect egresses would restart the probes that test them, and are wasted if they have failed.
	if entry.noticeDueAt == 0 || !entry.routes[1-index].isUsable(now) {
		t.requestRoutes(now, entry)
	}
}

// requestRoutes asks at most once a heartbeat.
func (t *Ingress) requestRoutes(now clock.Instant, entry *routeEntry) {
	if entry.requestedAt <= now {
		entry.requestedAt = max(now, entry.requestedAt.Add(protocol.HeartbeatInterval))
		t.routeRefreshes.Add(entry, entry.requestedAt)
	}
}

// failRoutesWhere fails every route that matches. Entries in use come last, and so are asked for first.
func (t *Ingress) failRoutesWhere(now clock.Instant, isFailed func(*route) bool) {
	unused := t.routeEntries.Select(func(entry *routeEntry) bool { return !entry.isInUse() })
	for _, entry := range append(unused, t.routeEntries.Select((*routeEntry).isInUse)...) {
		for index := range entry.routes {
			if candidate := &entry.routes[index]; candidate.path.Len() > 1 && isFailed(candidate) {
				t.failRoute(now, entry, index)
			}
		}
	}
}

// failHop fails the routes over hop. Both its ends report the failure to the controllers themselves.
func (t *Ingress) failHop(now clock.Instant, hop protocol.Hop) {
	t.failRoutesWhere(now, func(candidate *route) bool {
		return candidate.path.Contains(hop) || candidate.path.Contains(protocol.Hop{From: hop.To, To: hop.From})
	})
}

// HandleLinkState handles a change of one of this router's own links.
func (t *Ingress) HandleLinkState(now clock.Instant, state *wirev1.LinkState) {
	hop := protocol.Hop{From: t.Self, To: ids.Router(state.PeerId)}
	if state.Up {
		t.linkUpAt = now
		for _, entry := range t.routeEntries.Values() {
			entry.leastRoundTrips = 0
		}
		for _, watch := range t.watches.Values() {
			for _, unreachable := range watch.unreachable {
				if !unreachable.isOffline() {
					t.reprobeListener(now, unreachable)
				}
			}
		}
	} else {
		t.links.ProbeLinks(now)
		t.links.MarkSilentLinks(now)
		t.suspectEgresses(now, 0)
		t.restoreDisplacedRoutes(now, hop.To)
		t.failHop(now, hop)
	}
	t.superviseDirectRoutes(now)
}

func (t *Ingress) recheckRoutes(now clock.Instant, changes *wirev1.Changes) {
	if len(changes.AvoidedRouters) > 0 || len(changes.LostLinks) > 0 {
		isLost := map[protocol.Hop]bool{}
		for _, lost := range changes.LostLinks {
			if ids.Router(lost.From) == t.Self || ids.Router(lost.To) == t.Self {
				t.links.ProbeLinks(now)
			}
			isLost[protocol.Hop{From: ids.Router(lost.From), To: ids.Router(lost.To)}] = true
			isLost[protocol.Hop{From: ids.Router(lost.To), To: ids.Router(lost.From)}] = true
		}
		t.failRoutesWhere(now, func(candidate *route) bool {
			path, hasLostLink := candidate.path, false
			for index := 1; index < path.Len(); index++ {
				if index < path.Len()-1 && slices.Contains(changes.AvoidedRouters, uint32(path.At(index))) {
					candidate.avoidedUntil = now.Add(downTime)
					return true
				}
				hasLostLink = hasLostLink || isLost[protocol.Hop{From: path.At(index - 1), To: path.At(index)}]
			}
			return hasLostLink
		})
	}
	if changes.HasNewLinks {
		t.newLinksAt = now
		for _, entry := range t.routeEntries.Values() {
			isDraining := entry.routes[0].isDraining || entry.routes[1].isDraining
			if !entry.isComplete() || isDraining || entry.hasFailedRoute() {
				t.routeRefreshes.Add(entry, now)
			}
		}
	}
}
