package routing

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxHintCount bounds the routers that a request avoids. Later entries are ignored.
const maxHintCount = 64

// routeFinder finds routes from one ingress, in one graph.
type routeFinder struct {
	network *Network
	graph   *graph
	// ingress is nil for an unknown router.
	ingress *routerView
	entries []attachment
	now     clock.Instant
}

func (n *Network) newRouteFinder(ingress ids.Router) *routeFinder {
	finder := &routeFinder{network: n, graph: n.readGraph(), ingress: n.readRouter(ingress), now: n.readClock()}
	if finder.ingress != nil && !finder.ingress.usesLastUplinks {
		finder.entries = finder.graph.attach(finder.ingress)
	}
	return finder
}

// routeKey is a comparable wirev1.RouteKey.
type routeKey [2]ids.Router

// findPaths returns up to two paths to the egresses of key, the best first.
func (f *routeFinder) findPaths(key routeKey, allows hopFilter) []*path {
	paths := make([]*path, 0, len(key))
	for _, egress := range key {
		if found := f.findPath(f.network.readRouter(egress), allows); found != nil {
			paths = append(paths, found)
		}
	}
	slices.SortStableFunc(paths, comparePaths)
	for _, avoidsRegions := range [...]bool{true, false} {
		for index, kept := range paths {
			if kept.hasWorseEgressThan(paths[0]) {
				// The live or fast egress must not get the detour.
				continue
			}
			if other := f.findDisjointPath(kept, paths[len(paths)-1-index].egress(), allows, avoidsRegions); other != nil {
				paths = append(paths[:0], kept, other)
				slices.SortStableFunc(paths, comparePaths)
				return paths
			}
		}
	}
	return paths
}

// findDisjointPath returns a path to egress that shares no link and no other router with kept. With avoidsRegions,
// its transit routers are neither slow, a last resort nor in a region of those of kept.
func (f *routeFinder) findDisjointPath(kept *path, egress *routerView, allows hopFilter, avoidsRegions bool) *path {
	inner, hasSameEgress := kept.listInner(), kept.egress().id == egress.id
	if hasSameEgress && egress.id == f.ingress.id || avoidsRegions && len(inner) == 0 {
		return nil
	}
	return f.findPath(egress, func(from, to *routerView) bool {
		if to.id == kept.egress().id && (!hasSameEgress || from.id == f.ingress.id && len(inner) == 0) {
			return false
		}
		checksRegion := avoidsRegions && to.id != egress.id
		isShared := slices.ContainsFunc(inner, func(other *routerView) bool { return other.id == to.id || checksRegion && other.region == to.region })
		return !isShared && (!checksRegion || !to.isLastResort() && !to.isSlow) && allows(from, to)
	})
}

// findEntry ignores avoidRouters if that would leave no route.
func (f *routeFinder) findEntry(key routeKey, avoidRouters []uint32) *wirev1.RouteEntry {
	hints := avoidRouters[:min(len(avoidRouters), maxHintCount)]
	paths := f.findPaths(key, func(_, to *routerView) bool { return !slices.Contains(hints, uint32(to.id)) })
	if len(paths) == 0 && len(hints) > 0 {
		paths = f.findPaths(key, allowAll)
	}
	entry := &wirev1.RouteEntry{Key: &wirev1.RouteKey{First: uint32(key[0]), Second: uint32(key[1])}, Routes: make([]*wirev1.Route, len(paths))}
	for index, found := range paths {
		entry.Routes[index] = f.newRoute(found)
	}
	entry.IsRedundant = len(paths) > 0 && !paths[0].sharesRegion(paths[len(paths)-1])
	// A direct route serves a site whose line is cut, and which has a controller.
	isCutOff := func(router *routerView) bool {
		return router.isLive() && (len(router.uplinks) == 0 || router.usesLastUplinks)
	}
	if isCutOff(f.ingress) {
		for _, id := range key {
			if egress := f.network.readRouter(id); isCutOff(egress) && f.findDirectAddress(egress) != "" {
				entry.DirectRoutes = append(entry.DirectRoutes, f.newRoute(&path{routers: []*routerView{f.ingress, egress}}))
			}
		}
	}
	return entry
}

func (f *routeFinder) newRoute(found *path) *wirev1.Route {
	route := &wirev1.Route{
		Routers: make([]uint32, len(found.routers)), RoundTripUs: found.roundTripUs, EgressAddress: f.findDirectAddress(found.egress()),
		IsDraining:    slices.ContainsFunc(found.listInner(), func(router *routerView) bool { return router.isDraining }),
		EgressUplinks: found.egress().plannedUplinks,
	}
	for index, router := range found.routers {
		route.Routers[index] = uint32(router.id)
		route.HasUnheardLink = route.HasUnheardLink || index > 0 && !router.isHeard(f.now) && !found.routers[index-1].isHeard(f.now)
	}
	return route
}

// findDirectAddress returns the address of egress if it may share a site with the ingress, and otherwise "".
func (f *routeFinder) findDirectAddress(egress *routerView) string {
	if f.ingress.isTransit || egress.isTransit || egress.id == f.ingress.id || egress.region != f.ingress.region {
		return ""
	}
	return egress.address
}

// FindRoutes returns an entry for each key of request.
func (n *Network) FindRoutes(ingress ids.Router, request *wirev1.RouteRequest) []*wirev1.RouteEntry {
	finder := n.newRouteFinder(ingress)
	entries := make([]*wirev1.RouteEntry, len(request.Keys))
	for i, key := range request.Keys {
		entries[i] = finder.findEntry(routeKey{ids.Router(key.First), ids.Router(key.Second)}, request.AvoidRouters)
	}
	return entries
}

// FindReturnPath returns the best route from ingress to egress, or nil if there is none.
func (n *Network) FindReturnPath(ingress, egress ids.Router, avoidRouters []uint32) *wirev1.PathReply {
	finder := n.newRouteFinder(ingress)
	if routes := finder.findEntry(routeKey{egress}, avoidRouters).Routes; len(routes) > 0 {
		routes[0].EgressUplinks = nil
		return &wirev1.PathReply{Route: routes[0], Incarnation: uint64(finder.ingress.incarnation)}
	}
	return nil
}
