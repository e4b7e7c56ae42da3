package routing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func (n *testNetwork) findRoutes(ingress, first, second uint32, hints *wirev1.RouteRequest) (routes [2][]uint32) {
	request := &wirev1.RouteRequest{Keys: []*wirev1.RouteKey{{First: first, Second: second}}, AvoidRouters: hints.GetAvoidRouters()}
	for i, route := range n.FindRoutes(ids.Router(ingress), request)[0].Routes {
		routes[i] = route.Routers
	}
	return routes
}

// isReachable is a depth-first search through transit routers, other than those of excluded.
func isReachable(links map[linkKey]bool, transitCount, from, to uint32, excluded []uint32) bool {
	visited := map[uint32]bool{from: true}
	var visit func(uint32) bool
	visit = func(router uint32) bool {
		if links[newLinkKey(ids.Router(router), ids.Router(to))] && (router != from || len(excluded) != 2) {
			return true
		}
		for next := uint32(1); next <= transitCount; next++ {
			if next != to && !visited[next] && !slices.Contains(excluded, next) && links[newLinkKey(ids.Router(router), ids.Router(next))] {
				if visited[next] = true; visit(next) {
					return true
				}
			}
		}
		return false
	}
	return visit(from)
}

func TestRoutesMatchExhaustiveSearch(t *testing.T) {
	const transitCount, routerCount = 7, 10
	backupCount, pairCount := 0, 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		n := newTestNetwork(t, transitCount, slices.Repeat([]string{"east"}, routerCount)...)
		links, density := map[linkKey]bool{}, 15+random.IntN(50)
		for transit := uint32(1); transit <= transitCount; transit++ {
			for peer := transit + 1; peer <= routerCount; peer++ {
				if random.IntN(100) < density {
					n.addLinks(transit, random.Uint32N(50_000), peer)
					links[newLinkKey(ids.Router(transit), ids.Router(peer))] = true
				}
			}
		}
		// countShared also checks that each route follows links from ingress.
		countShared := func(ingress uint32, routes [2][]uint32) (count int) {
			for _, route := range routes {
				for i := 1; i < len(route); i++ {
					if route[0] != ingress || !links[newLinkKey(ids.Router(route[i-1]), ids.Router(route[i]))] || slices.Contains(route[:i], route[i]) {
						t.Fatalf("seed %d: %v is not a path from %d over %v", seed, route, ingress, links)
					}
				}
			}
			for _, router := range routes[1] {
				if router != ingress && slices.Contains(routes[0], router) {
					count++
				}
			}
			return count
		}
		egress := 1 + random.Uint32N(routerCount)
		for ingress := uint32(1); ingress <= routerCount; ingress++ {
			if ingress == egress {
				continue
			}
			routes := n.findRoutes(ingress, egress, 0, nil)
			hasPrimary, hasBackup := len(routes[0]) > 0, len(routes[1]) > 0
			if hasPrimary != isReachable(links, transitCount, ingress, egress, nil) || countShared(ingress, routes) > 1 ||
				hasPrimary && hasBackup != isReachable(links, transitCount, ingress, egress, routes[0]) {
				t.Fatalf("seed %d: %d to %d: routes = %v, links = %v", seed, ingress, egress, routes, links)
			}
			backupCount += min(len(routes[1]), 1)
		}
		const ingress, first, second = 8, 9, 10
		if !isReachable(links, transitCount, ingress, first, nil) || !isReachable(links, transitCount, ingress, second, nil) {
			continue
		}
		pair := n.findRoutes(ingress, first, second, nil)
		better, other := pair[0], pair[1][len(pair[1])-1]
		if better[len(better)-1] == other || countShared(ingress, pair) > 0 && isReachable(links, transitCount, ingress, other, better) {
			t.Fatalf("seed %d: pair = %v shares a router without need, links = %v", seed, pair, links)
		}
		pairCount++
	}
	if backupCount < 500 || pairCount < 100 {
		t.Errorf("backup_count=%d pair_count=%d, too few to exercise the search", backupCount, pairCount)
	}
}

func TestRoutesAreStableSpreadAndFollowHints(t *testing.T) {
	const egress, routerCount = 4, 304
	n := newTestNetwork(t, 3, slices.Repeat([]string{"east"}, routerCount)...)
	n.addLinks(1, 1000, 2, 3)
	for edge := uint32(egress); edge <= routerCount; edge++ {
		n.addLinks(edge, 1000, 1, 2, 3)
	}
	countTransits := func(hints *wirev1.RouteRequest) (counts [4]int) {
		for ingress := uint32(egress + 1); ingress <= routerCount; ingress++ {
			route := n.findRoutes(ingress, egress, 0, hints)[0]
			if len(route) != 3 || !slices.Equal(route, n.findRoutes(ingress, egress, 0, hints)[0]) {
				t.Fatalf("route = %v, expected one transit router, and the same one again", route)
			}
			counts[route[1]]++
		}
		return counts
	}
	if counts := countTransits(nil); slices.Min(counts[1:]) < 70 {
		t.Errorf("counts = %v, expected about 100 each", counts[1:])
	}
	if counts := countTransits(&wirev1.RouteRequest{AvoidRouters: []uint32{1, 2}}); counts[3] != 300 {
		t.Errorf("counts = %v, expected only router 3", counts[1:])
	}
	countTransits(&wirev1.RouteRequest{AvoidRouters: []uint32{1, 2, 3}})
	draining := newRouter(1, "east", true)
	draining.Draining = new(true)
	n.put(draining)
	if counts, changes := countTransits(nil), n.collectAfter(0); counts[1] != 0 || !slices.Equal(changes.AvoidedRouters, []uint32{1}) {
		t.Errorf("counts = %v, changes = %v, expected routes to leave the draining router", counts[1:], changes)
	}
}
