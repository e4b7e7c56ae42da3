package ingress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// downTime is how long evidence of a failure keeps segments off a route that delivers nothing.
const downTime = 3 * time.Second

// routeKey is a listener's egresses, ascending. The second may be 0.
type routeKey [2]ids.Router

type route struct {
	// path has length 0 if the route does not exist.
	path      protocol.Path
	roundTrip time.Duration
	// receivedAt is when a frame last arrived on the route, and awaitedAt when the first open left after an arrival.
	receivedAt, awaitedAt clock.Instant
	probe                 routeProbe
	// downUntil is when the route is used again although nothing has arrived on it.
	downUntil clock.Instant
	// avoidedUntil follows a controller's notice about a router of path, and covers the wait for a replacement.
	avoidedUntil clock.Instant
	// disputedUntil follows a controller's report that the route is lost. See isDisputed.
	disputedUntil clock.Instant
	// isDraining is from the router's configuration, or from the last answer that listed path.
	isDraining bool
	// isUnconfirmed says that no controller had heard of each link when the route was added.
	isUnconfirmed bool
	// displaced is nil unless path is a direct link. It is the controller's route, which returns when that link ends.
	displaced *route
}

func (r *route) isUsable(now clock.Instant) bool { return r.path.Len() > 0 && now >= r.downUntil }

// isLastResort reports whether new circuits should take the route only if the other fails.
func (r *route) isLastResort(now clock.Instant) bool { return r.isDraining || now < r.avoidedUntil }

func (r *route) isPreferred(now clock.Instant) bool { return r.isUsable(now) && !r.isLastResort(now) }

// hasFailed reports whether the route has delivered nothing since the end of its last downTime.
func (r *route) hasFailed() bool { return r.downUntil > r.receivedAt }

// isWorking reports whether a controller or a frame has confirmed the route, and it has not failed since.
func (r *route) isWorking() bool {
	return r.path.Len() > 0 && !r.hasFailed() && (!r.isUnconfirmed || r.receivedAt != 0)
}

// isSaferThan reports whether r is more likely to deliver than other. A new route counts as working before it has
// delivered anything, so the latest arrival decides between equals.
func (r *route) isSaferThan(now clock.Instant, other *route) bool {
	if r.isUsable(now) == other.isUsable(now) && r.isWorking() == other.isWorking() {
		return r.isWorking() && !r.isDraining && r.receivedAt > other.receivedAt
	}
	return r.isUsable(now) && !other.isUsable(now) || r.isWorking() && !other.isWorking()
}

func (r *route) encode() *wirev1.Route {
	return &wirev1.Route{Routers: r.path.IDs(), RoundTripUs: uint32(r.roundTrip.Microseconds())}
}

// isMuchSlower reports whether users would notice the difference between two round trips.
func isMuchSlower(roundTrip, other time.Duration) bool { return roundTrip > other*3/2+answerMargin/4 }

// routeEntry is shared by all listeners with the same egresses, and so by their circuits.
type routeEntry struct {
	table  *routeTable
	key    routeKey
	routes [2]route
	users  ordered.Map[*listener, *listener]
	// indexedRouters holds the keys under which routeTable.byRouter has the entry.
	indexedRouters []ids.Router
	// isPartlyKnown says that the last answer lacked a route or redundancy, or had an unheard link. A controller that hears other routers may know more.
	isPartlyKnown bool
	detour        detour
	// isRedundant is RouteEntry.is_redundant of the answer that gave the routes.
	isRedundant bool
	// requestedAt is when a replacement was last asked for. answeredAt is when a request was last answered, or a ticket replaced the routes.
	requestedAt, answeredAt clock.Instant
	// announcement tells the listeners that cannot wait for a sweep, no sooner than nextAnnounceAt.
	announcement   clock.Timer
	nextAnnounceAt clock.Instant
	// isSuspect says that the egresses may have failed with a link of this router, so early data waits for a probe.
	// noticeDueAt is when controllers will have announced that, or 0. Until then the entry keeps its other route.
	isSuspect   bool
	noticeDueAt clock.Instant
	// Until demotedUntil the listeners of a suspect entry rank as slow ones do, so that dials need not try them first.
	demotedUntil clock.Instant
	// leastRoundTrips is the least sum of both round trips that the entry has had while redundant, with this router's present links, or 0.
	leastRoundTrips time.Duration
}

func (e *routeEntry) findLongestRoundTrip() time.Duration {
	return max(e.routes[0].roundTrip, e.routes[1].roundTrip)
}

// findBestRoundTrip returns the round trip in which an open is expected to be answered.
func (e *routeEntry) findBestRoundTrip(now clock.Instant) time.Duration {
	best := e.findLongestRoundTrip()
	for index := range e.routes {
		if e.routes[index].isPreferred(now) {
			best = min(best, e.routes[index].roundTrip)
		}
	}
	return best
}

// isImprovedBy reports whether received adds redundancy, or keeps it and has a route that is much faster than the one of its rank.
func (e *routeEntry) isImprovedBy(received *wirev1.RouteEntry) bool {
	if received.IsRedundant != e.isRedundant {
		return received.IsRedundant
	}
	isFaster := func(rank int, current time.Duration) bool {
		return rank < len(received.Routes) && isMuchSlower(current, time.Duration(received.Routes[rank].RoundTripUs)*time.Microsecond)
	}
	return isFaster(0, min(e.routes[0].roundTrip, e.routes[1].roundTrip)) || isFaster(1, e.findLongestRoundTrip())
}

// isImprovable reports whether a new link may give the entry its redundancy, or routes as fast as it has had.
func (e *routeEntry) isImprovable() bool {
	return !e.isComplete() || !e.isRedundant || e.routes[0].roundTrip+e.routes[1].roundTrip > e.leastRoundTrips+answerMargin/4
}

// needsReplacement reports whether any controller's routes are better than none.
func (e *routeEntry) needsReplacement() bool {
	return !e.isComplete() || slices.ContainsFunc(e.routes[:], func(each route) bool { return each.isDraining || each.hasFailed() })
}

// isComplete reports whether the entry has as many routes and egresses as its key allows, and no transit router on both.
func (e *routeEntry) isComplete() bool {
	first, second := e.routes[0].path, e.routes[1].path
	if first.Len() == 0 || second.Len() == 0 {
		return e.key[1] == 0 && first.Len()+second.Len() == 1
	}
	for index := 1; index < first.Len()-1; index++ {
		if second.Index(first.At(index)) > 0 {
			return false
		}
	}
	return e.key[1] == 0 || first.Destination() != second.Destination()
}

// isNeeded is false while every listener of the entry has lost its egresses, or is unlisted and has no circuit.
func (e *routeEntry) isNeeded() bool {
	return slices.ContainsFunc(e.users.Values(), func(user *listener) bool { return !user.isRetained && (user.isListed || user.hasCircuits()) })
}

func (e *routeEntry) isInUse() bool {
	return slices.ContainsFunc(e.users.Values(), (*listener).hasCircuits)
}

func (e *routeEntry) encodeRoutes() (encoded []*wirev1.Route) {
	for _, current := range e.routes {
		if current.path.Len() > 0 {
			encoded = append(encoded, current.encode())
		}
	}
	return encoded
}

// listPaths returns the paths of both routes, of which either may be empty.
func (e *routeEntry) listPaths() [2]protocol.Path {
	return [2]protocol.Path{e.routes[0].path, e.routes[1].path}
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

// replaceRoutes keeps each route that stays at its index, so that its circuits notice nothing.
func (e *routeEntry) replaceRoutes(now clock.Instant, received []*wirev1.Route) {
	var added, unconfirmed []route
	var isKept [2]bool
	for _, candidate := range received[:min(len(received), len(e.routes))] {
		path, err := protocol.NewPath(candidate.Routers...)
		if err != nil || path.Source() != e.table.Self {
			continue
		}
		roundTrip := time.Duration(candidate.RoundTripUs) * time.Microsecond
		isDraining := candidate.IsDraining || e.table.crossesDrainingRouter(path)
		if index := e.findPath(path); index >= 0 {
			isKept[index] = !candidate.HasUnheardLink || e.routes[index].isWorking()
			e.routes[index].roundTrip = roundTrip
			e.routes[index].isDraining = isDraining
		} else if replacement := (route{path: path, roundTrip: roundTrip, isDraining: isDraining, isUnconfirmed: candidate.HasUnheardLink}); replacement.isUnconfirmed {
			unconfirmed = append(unconfirmed, replacement)
		} else {
			added = append(added, replacement)
		}
	}
	previous := e.listPaths()
	sharesEgress := func(current, replacement route) bool {
		return current.path.Len() > 0 && current.path.Destination() == replacement.path.Destination()
	}
	switch first, second := e.routes[0], e.routes[1]; {
	case len(added) == 2 && !sharesEgress(first, added[0]) && (sharesEgress(first, added[1]) || sharesEgress(second, added[0])):
		// Devices remember by index which route has failed, so a dead egress must not take the index of the live one.
		e.routes = [2]route{added[1], added[0]}
	case len(added) == 1 && (isKept[0] || !isKept[1] && first.isSaferThan(now, &second)):
		// A route that the controller omits stays if it works: that controller may see less of the network than this router reaches.
		e.routes[1] = added[0]
	default:
		copy(e.routes[:], added)
	}
	// What a controller only remembers replaces no route that works.
	for index, current := range e.routes {
		if len(unconfirmed) > 0 && (current.path.Len() == 0 || current.hasFailed() && !isKept[index]) {
			e.routes[index], unconfirmed = unconfirmed[0], unconfirmed[1:]
		}
	}
	for _, path := range previous {
		if e.findPath(path) < 0 && !e.table.crossesSlowLink(e.detour.formerPath) {
			e.detour.formerPath = path
		}
	}
	if previous != e.listPaths() {
		e.handleChange(now, previous[:]...)
	}
}

// handleChange also announces a route that is only faster, since the ingress no longer notices a failure of the one that it replaced.
func (e *routeEntry) handleChange(now clock.Instant, previousPaths ...protocol.Path) {
	e.updateIndex()
	e.scheduleAnnouncement(now)
	for _, user := range e.users.Values() {
		user.reprobe(now, previousPaths...)
		if user.isListed {
			user.service.announceIfOffered(user.binding)
		}
	}
}

// updateIndex follows each change of the entry's paths.
func (e *routeEntry) updateIndex() {
	if t := e.table; e.users.Len() > 0 {
		t.byRouter.setRouters(e, e.listRouters())
		if len(t.slowLinks) > 0 {
			t.detours.Set(e, e)
		}
	}
}

// failRoute keeps segments off a route, and asks for a replacement.
func (e *routeEntry) failRoute(now clock.Instant, index int) {
	e.routes[index].downUntil = now.Add(downTime)
	if e.table.unannounced.Has(e) {
		e.scheduleAnnouncement(now)
	}
	// New routes to suspect egresses would restart the probes that test them, and are wasted if they have failed.
	if e.noticeDueAt == 0 || !e.routes[1-index].isUsable(now) {
		e.requestRoutes(now)
	}
}

// requestRoutes asks at most once a heartbeat.
func (e *routeEntry) requestRoutes(now clock.Instant) {
	if e.requestedAt <= now {
		e.requestedAt = max(now, e.requestedAt.Add(protocol.HeartbeatInterval))
		e.table.refreshes.Add(e, e.requestedAt)
	}
}

// clearSuspicion asks for the replacement that failRoute has postponed.
func (e *routeEntry) clearSuspicion(now clock.Instant) {
	if e.noticeDueAt != 0 && max(e.routes[0].downUntil, e.routes[1].downUntil) != 0 {
		e.requestRoutes(now)
	}
	e.isSuspect = false
	e.noticeDueAt = 0
	if e.demotedUntil != 0 {
		e.demotedUntil = 0
		e.rankUsers(now)
	}
}

// rankUsers follows the start or the end of a demotion.
func (e *routeEntry) rankUsers(now clock.Instant) {
	for _, user := range e.users.Values() {
		if user.service.isRankOutdated = true; user.service.isRankObserved() {
			user.service.rankListeners(now)
		}
	}
}
