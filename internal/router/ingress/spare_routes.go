package ingress

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func (t *routeTable) storeEgressUplinks(routes []*wirev1.Route) {
	for _, received := range routes {
		if len(received.EgressUplinks) > 0 && len(received.Routers) > 0 {
			t.egressUplinks[ids.Router(received.Routers[len(received.Routers)-1])] = received.EgressUplinks
		}
	}
}

func (t *routeTable) isRecentlyLost(now clock.Instant, link protocol.Hop) bool {
	lostAt, isFound := t.lostAt[link]
	return isFound && now.Sub(lostAt) < downTime
}

// findLostLink returns the index of the first router of path whose link from the previous one is down, or 0.
func (t *routeTable) findLostLink(now clock.Instant, path protocol.Path) int {
	if _, isUp := t.links.FindRoundTrip(path.At(1)); path.Len() > 1 && !isUp {
		return 1
	}
	for index := 2; index < path.Len(); index++ {
		if t.isRecentlyLost(now, protocol.Hop{From: path.At(index - 1), To: path.At(index)}) {
			return index
		}
	}
	return 0
}

// useSpareRoutes lets failover wait for no controller. If every route has lost a link, it tries the other uplinks of their egresses.
func (e *routeEntry) useSpareRoutes(now clock.Instant) {
	isIntact := func(each route) bool { return each.path.Len() > 0 && e.table.findLostLink(now, each.path) == 0 }
	if !slices.ContainsFunc(e.routes[:], isIntact) && e.isNeeded() {
		e.replaceBrokenRoutes(now)
	}
}

// replaceBrokenRoutes gives a spare to each route that has lost a link.
// A controller's route that has lost only its last link stays, since the egress is the likely cause.
func (e *routeEntry) replaceBrokenRoutes(now clock.Instant) {
	t := e.table
	previous := e.listPaths()
	for index, current := range e.routes {
		lostIndex := t.findLostLink(now, current.path)
		if lostIndex == 0 || current.displaced != nil || !current.isUnconfirmed && lostIndex == current.path.Len()-1 {
			continue
		}
		if spares := t.listSpareRoutes(now, current); len(spares) > 0 {
			e.routes[index] = slices.MinFunc(spares, func(a, b route) int { return t.compareSpareRoutes(a, b, e.routes[1-index].path) })
		}
	}
	if previous != e.listPaths() {
		e.isRedundant = false
		e.handleChange(now, previous[:]...)
		// Nothing else would show an idle entry that a link beyond the first is down.
		for _, user := range e.users.Select((*listener).hasCircuits) {
			user.probeIfUnused(now)
		}
	}
}

// probeSilentEntries finds the lost links that a controller would announce. It probes one listener
// of each entry that has circuits, and on whose routes nothing has arrived after heardSince.
func (t *routeTable) probeSilentEntries(now, heardSince clock.Instant) {
	if t.pool.IsAvailable() {
		return
	}
	for _, entry := range t.entries.Select(func(entry *routeEntry) bool {
		return max(entry.routes[0].receivedAt, entry.routes[1].receivedAt) <= heardSince
	}) {
		if index := slices.IndexFunc(entry.users.Values(), (*listener).hasCircuits); index >= 0 {
			entry.users.Values()[index].probeIfUnused(now)
		}
	}
}

// compareSpareRoutes prefers few routers, because only the first link is known to be up, and then a first link that other does not use.
func (t *routeTable) compareSpareRoutes(a, b route, other protocol.Path) int {
	return cmp.Or(
		ordered.CompareBools(a.isDraining, b.isDraining),
		ordered.CompareBools(t.crossesSlowLink(a.path), t.crossesSlowLink(b.path)),
		cmp.Compare(a.path.Len(), b.path.Len()),
		ordered.CompareBools(a.path.At(1) == other.At(1), b.path.At(1) == other.At(1)),
		cmp.Compare(a.roundTrip, b.roundTrip),
	)
}

// listSpareRoutes joins each link of this router that is up with each uplink of the egress of failed, unless a link of that path is known to be down.
func (t *routeTable) listSpareRoutes(now clock.Instant, failed route) (spares []route) {
	egress := failed.path.Destination()
	for _, first := range t.pool.Config().GetPeers() {
		roundTrip, isUp := t.links.FindRoundTrip(ids.Router(first.Id))
		if !first.Transit || !isUp {
			continue
		}
		for _, last := range t.egressUplinks[egress] {
			path, err := protocol.NewPath(slices.Compact([]uint32{uint32(t.Self), first.Id, last, uint32(egress)})...)
			if err == nil && t.findLostLink(now, path) == 0 {
				// The estimate is a path back from the transit router, and then along the route that a controller measured.
				estimate := failed.roundTrip + 2*roundTrip
				if failed.isUnconfirmed {
					estimate = max(failed.roundTrip, 2*roundTrip)
				}
				spares = append(spares, route{path: path, roundTrip: estimate, isDraining: t.crossesDrainingRouter(path), isUnconfirmed: true})
			}
		}
	}
	return spares
}
