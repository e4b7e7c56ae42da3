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
	return slices.ContainsFunc(t.drainingRouters, func(id uint32) bool {
		index := path.Index(ids.Router(id))
		return index > 0 && index < path.Len()-1
	})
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

// moveDrainingCircuits runs at each heartbeat, so it also moves a stream that has come back after a fault of its other route.
func (t *Ingress) moveDrainingCircuits(now clock.Instant) {
	if slices.ContainsFunc(t.routes.drainingRouters, func(id uint32) bool { return t.transitCounts[ids.Router(id)] > 0 }) {
		for _, crossing := range t.Circuits.bySequence.Select(func(c *circuit) bool { return c.isRouted && t.routes.crossesDrainingRouter(c.path) }) {
			crossing.leaveDrainingRouter(now)
		}
	}
}

// leaveDrainingRouter moves the circuit once another route is known to work. It records the new path itself, since an idle listener sends no segment on it.
func (c *circuit) leaveDrainingRouter(now clock.Instant) {
	entry := c.listener.routes
	isCandidate := func(index int) bool {
		return entry.routes[index].isPreferred(now) && c.listener.monitor.absentAt[index] == 0
	}
	// Only a move makes an idle device send, and so takes the listener along. It is preferred even if the device's own route has been replaced.
	current := int(c.routeIndex)
	next := 1 - current
	if !isCandidate(next) {
		next = current
	}
	switch replacement := &entry.routes[next]; {
	case !isCandidate(next):
		// The listener may have returned to the other egress.
		c.listener.probeIfUnused(now)
	case replacement.hasFailed() || now.Sub(replacement.receivedAt) >= downTime:
		entry.probeRoute(now, next)
	default:
		if next != current {
			c.reportRouteFailure(current)
		}
		c.routeIndex = protocol.Route(next)
		c.switchPath(now, replacement.path)
		c.sendRouted(0)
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
