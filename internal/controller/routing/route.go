package routing

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxHintCount bounds the routers that a request avoids. Later entries are ignored.
const maxHintCount = 64

// routeFinder finds routes from one ingress, in one graph.
type routeFinder struct {
	graph *graph
	// ingress has a nil node if graph lacks the router.
	ingress endpoint
}

func (n *Network) newRouteFinder(ingress ids.Router) routeFinder {
	finder := routeFinder{graph: n.graph.Load()}
	if router := finder.graph.nodes[ingress]; router != nil {
		finder.ingress = finder.graph.attachEndpoint(router, router.state.reachability.Load().uplinks)
	}
	return finder
}

// findPath returns no path to an egress that is unknown. A path to one that is only retained follows its last links.
func (f *routeFinder) findPath(egress ids.Router, limits constraints) path {
	router := f.graph.nodes[egress]
	if router == nil || f.ingress.node == nil {
		return path{}
	}
	reachable := router.state.reachability.Load()
	uplinks := reachable.uplinks
	if len(uplinks) == 0 {
		uplinks = reachable.retainedUplinks
	}
	finder := pathFinder{graph: f.graph, ingress: &f.ingress, egress: f.graph.attachEndpoint(router, uplinks)}
	found := finder.findPath(&limits)
	usesRetainedLinks := len(reachable.retainedUplinks) > 0 && router != f.ingress.node
	found.isUnconfirmed = !reachable.isLive() || usesRetainedLinks
	if router.draining {
		found.cost += drainingCostUs
	}
	return found
}

func comparePaths(a, b path) int {
	return cmp.Or(ordered.CompareBools(a.isUnconfirmed, b.isUnconfirmed), cmp.Compare(a.cost, b.cost))
}

// findPair returns up to two paths to the egresses of key, in any order.
func (f *routeFinder) findPair(key routeKey, hints constraints) [2]path {
	pair := [2]path{f.findPath(key.first, hints), f.findPath(key.second, hints)}
	if pair[0].isEmpty() || !pair[1].isEmpty() && comparePaths(pair[1], pair[0]) < 0 {
		pair[0], pair[1] = pair[1], pair[0]
	}
	if pair[0].isEmpty() {
		return pair
	}
	for _, avoidsRegions := range [...]bool{true, false} {
		for kept := range pair {
			if pair[kept].isUnconfirmed && !pair[0].isUnconfirmed {
				// The live egress must not get the detour.
				continue
			}
			if other := f.findDisjointPath(&pair[kept], &pair[1-kept], hints, avoidsRegions); !other.isEmpty() {
				return [2]path{pair[kept], other}
			}
		}
	}
	return pair
}

// findDisjointPath returns a path that shares no router with kept, and with avoidsRegions no region of a transit router.
// It ends where replaced does, or if that is empty where kept does.
func (f *routeFinder) findDisjointPath(kept, replaced *path, limits constraints, avoidsRegions bool) path {
	routers := kept.listRouters()
	if kept.isEmpty() || avoidsRegions && (len(routers) < 3 || f.graph.regions.count == 1) {
		return path{}
	}
	if avoidsRegions {
		for _, id := range routers[1 : len(routers)-1] {
			limits.avoidRegions = append(limits.avoidRegions, int32(f.graph.nodes[ids.Router(id)].region))
		}
	}
	if replaced.isEmpty() && len(routers) > 1 {
		limits.disjointFrom = routers
		return f.findPath(kept.egress(), limits)
	}
	if replaced.isEmpty() || slices.Contains(routers[1:], uint32(replaced.egress())) {
		return path{}
	}
	limits.avoidRouters = slices.Concat(limits.avoidRouters, routers[1:])
	return f.findPath(replaced.egress(), limits)
}

// routeKey is a comparable wirev1.RouteKey.
type routeKey struct{ first, second ids.Router }

// findEntry ignores hints that would leave no route.
func (f *routeFinder) findEntry(key routeKey, hints constraints) *wirev1.RouteEntry {
	pair := f.findPair(key, hints)
	if pair[0].isEmpty() && len(hints.avoidRouters) > 0 {
		pair = f.findPair(key, constraints{})
	}
	paths := slices.DeleteFunc(pair[:], func(found path) bool { return found.isEmpty() })
	slices.SortStableFunc(paths, comparePaths)
	entry := &wirev1.RouteEntry{Key: &wirev1.RouteKey{First: uint32(key.first), Second: uint32(key.second)}, Routes: make([]*wirev1.Route, len(paths))}
	for i := range paths {
		entry.Routes[i] = paths[i].newRoute()
		entry.Routes[i].EgressAddress = f.findDirectAddress(f.graph.nodes[paths[i].egress()])
		entry.Routes[i].IsDraining = f.crossesDrainingRouter(&paths[i])
	}
	if len(paths) == 0 {
		entry.DirectRoutes = f.listDirectRoutes(key)
	}
	return entry
}

func (f *routeFinder) crossesDrainingRouter(found *path) bool {
	routers := found.listRouters()
	return len(routers) > 2 && slices.ContainsFunc(routers[1:len(routers)-1], func(id uint32) bool { return f.graph.nodes[ids.Router(id)].draining })
}

// listDirectRoutes serves a site whose line is cut, and which has a controller.
func (f *routeFinder) listDirectRoutes(key routeKey) (routes []*wirev1.Route) {
	isCutOff := func(router *node) bool {
		return router != nil && router.state.reachability.Load().isLive() && len(router.state.reachability.Load().uplinks) == 0
	}
	for _, id := range [...]ids.Router{key.first, key.second} {
		if egress := f.graph.nodes[id]; isCutOff(f.ingress.node) && isCutOff(egress) && f.findDirectAddress(egress) != "" {
			routes = append(routes, &wirev1.Route{Routers: []uint32{uint32(f.ingress.id), uint32(id)}, EgressAddress: f.findDirectAddress(egress)})
		}
	}
	return routes
}

// findDirectAddress returns the address of egress if it may share a site with the ingress, and otherwise "".
func (f *routeFinder) findDirectAddress(egress *node) string {
	areEdgeRouters := !f.ingress.isTransit() && egress.coreIndex < 0
	if !areEdgeRouters || egress == f.ingress.node || egress.region != f.ingress.region {
		return ""
	}
	return egress.state.reachability.Load().address
}

// FindRoutes returns an entry for each key of request.
func (n *Network) FindRoutes(ingress ids.Router, request *wirev1.RouteRequest) []*wirev1.RouteEntry {
	finder := n.newRouteFinder(ingress)
	hints := newHints(request.AvoidRouters)
	entries := make([]*wirev1.RouteEntry, len(request.Keys))
	for i, key := range request.Keys {
		entries[i] = finder.findEntry(routeKey{ids.Router(key.First), ids.Router(key.Second)}, hints)
	}
	return entries
}

// FindReturnPath returns the best route from ingress to egress, or nil if there is none.
func (n *Network) FindReturnPath(ingress, egress ids.Router, avoidRouters []uint32) *wirev1.PathReply {
	finder := n.newRouteFinder(ingress)
	entry := finder.findEntry(routeKey{first: egress}, newHints(avoidRouters))
	if len(entry.Routes) == 0 {
		return nil
	}
	return &wirev1.PathReply{Route: entry.Routes[0], Incarnation: uint64(finder.ingress.node.state.reachability.Load().incarnation)}
}

func newHints(avoidRouters []uint32) constraints {
	return constraints{avoidRouters: avoidRouters[:min(len(avoidRouters), maxHintCount)]}
}
