package ingress

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// routeIndex holds, for each router, the entries that have it as an egress or on a path. So news of a router or a link
// costs an ingress only the entries that it concerns. handleChange keeps the index current.
type routeIndex map[ids.Router][]*routeEntry

// listRouters returns the routers under which the index must hold the entry.
func (e *routeEntry) listRouters() []ids.Router {
	routers := slices.DeleteFunc(slices.Clone(e.key[:]), func(egress ids.Router) bool { return egress == 0 })
	for _, path := range [...]protocol.Path{e.routes[0].path, e.routes[1].path, e.detour.formerPath} {
		for index := 1; index < path.Len(); index++ {
			if router := path.At(index); !slices.Contains(routers, router) {
				routers = append(routers, router)
			}
		}
	}
	return routers
}

// setRouters replaces the routers under which the index holds entry.
func (x routeIndex) setRouters(entry *routeEntry, routers []ids.Router) {
	for _, router := range entry.indexedRouters {
		if slices.Contains(routers, router) {
			continue
		}
		if x[router] = slices.DeleteFunc(x[router], func(other *routeEntry) bool { return other == entry }); len(x[router]) == 0 {
			delete(x, router)
		}
	}
	for _, router := range routers {
		if !slices.Contains(entry.indexedRouters, router) {
			x[router] = append(x[router], entry)
		}
	}
	entry.indexedRouters = routers
}

// entrySet is a set of route entries in a deterministic order.
type entrySet = ordered.Map[*routeEntry, *routeEntry]

// collectEntries adds to found each entry whose paths have both ends of link. If link.From is 0, link.To is enough.
func (t *routeTable) collectEntries(found *entrySet, link protocol.Hop) {
	near, far := link.From, link.To
	if far == t.Self {
		near, far = far, near
	}
	for _, entry := range t.byRouter[far] {
		if near == 0 || near == t.Self || slices.Contains(entry.indexedRouters, near) {
			found.Set(entry, entry)
		}
	}
}
