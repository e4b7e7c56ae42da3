package ingress

import (
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// crossesDrainingRouter judges by the router's configuration, which no controller that is behind can undo.
func (t *routeTable) crossesDrainingRouter(path protocol.Path) bool {
	return crossesRouter(path, t.drainingRouters)
}

// setDrainingRouters asks again for each entry with a route whose drain starts or ends.
func (t *routeTable) setDrainingRouters(now clock.Instant, routers []uint32) {
	if slices.Equal(routers, t.drainingRouters) {
		return
	}
	t.drainingRouters = routers
	for _, entry := range t.entries.Values() {
		for index, current := range entry.routes {
			if isDraining := t.crossesDrainingRouter(current.path); isDraining != current.isDraining {
				entry.routes[index].isDraining = isDraining
				entry.requestRoutes(now)
			}
		}
	}
}

// isDrainOnlySwapped reports whether received drops the working route to which streams are moving, although it still needs a draining router.
func (e *routeEntry) isDrainOnlySwapped(received *wirev1.RouteEntry) bool {
	draining := slices.IndexFunc(e.routes[:], func(each route) bool { return each.isDraining })
	if draining < 0 || len(e.table.avoidedRouters) > 0 || !slices.ContainsFunc(received.Routes, (*wirev1.Route).GetIsDraining) {
		return false
	}
	other := &e.routes[1-draining]
	return !other.isDraining && other.isWorking() && !listsPath(received.Routes, other.path)
}

// moveDrainingCircuits runs at each heartbeat, so it also moves a stream that has come back after a fault of its other route.
func (t *Ingress) moveDrainingCircuits(now clock.Instant) {
	if slices.ContainsFunc(t.routes.drainingRouters, func(id uint32) bool { return t.transitCounts[ids.Router(id)] > 0 }) {
		for _, crossing := range t.Circuits.bySequence.Select(func(c *circuit) bool { return c.isRouted && t.routes.crossesDrainingRouter(c.path) }) {
			crossing.leaveDrainingRouter(now)
		}
	}
}

// leaveDrainingRouter tells the device to move, once a route that does not drain is known to work. Only a move takes the listener along.
// So a stream whose own route has been replaced moves too, and comes back if the other route drains.
func (c *circuit) leaveDrainingRouter(now clock.Instant) {
	entry := c.listener.routes
	current := int(c.routeIndex)
	isCandidate := func(index int) bool {
		return entry.routes[index].isPreferred(now) && c.listener.monitor.absentAt[index] == 0
	}
	target := 1 - current
	if !isCandidate(target) {
		target = current
	}
	switch replacement, path := &entry.routes[target], entry.routes[current].path; {
	case c.confirmedAt < c.movedAt && path != c.path && path.Len() > 0:
		// An idle listener sends no segment that would show its new path.
		c.switchPath(now, path)
		c.sendRouted(0)
	case c.movedAt != 0 && now.Sub(c.movedAt) <= downTime+protocol.ReportInterval:
		// The device avoids the route that it has left for as long as the ingress would.
	case !isCandidate(target):
		if c.listener.monitor.absentAt != [2]clock.Instant{} {
			c.listener.probeIfUnused(now)
		}
	case replacement.hasFailed() || now.Sub(replacement.receivedAt) >= downTime:
		entry.probeRoute(now, target)
	default:
		c.reportRouteFailure(current)
		c.routeIndex, c.movedAt = protocol.Route(entry.selectRoute(now, 1-current)), now
	}
}

// countTransits adds change to the count of each transit router of path.
func (t *Ingress) countTransits(path protocol.Path, change int) {
	for index := 1; index < path.Len()-1; index++ {
		id := path.At(index)
		if t.transitCounts[id] += change; t.transitCounts[id] == 0 {
			delete(t.transitCounts, id)
		}
	}
}

// ListTransitUsages returns Heartbeat.transit_usages.
func (t *Ingress) ListTransitUsages() (usages []*wirev1.TransitUsage) {
	for _, id := range slices.Sorted(maps.Keys(t.transitCounts)) {
		usages = append(usages, &wirev1.TransitUsage{RouterId: uint32(id), CircuitCount: uint32(t.transitCounts[id])})
	}
	return usages
}
