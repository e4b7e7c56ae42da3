package diagnosis

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// maxRouterSilence is how long a control connection is evidence without a byte. The connection closes much later.
const maxRouterSilence = 2 * protocol.HeartbeatInterval

const noControllerStep = "Check the network between the router and the controllers."

const silentRouterStep = "Ask again in 3 s. By then the links of a router that has failed have timed out."

const forbiddenRouterStep = "An admin can apply a use_router policy that selects the identity and that router. Otherwise the device must reach a permitted router: check its `--router` flags and its network."

// IsHeard reports whether this controller has a recent report from router.
func (v *View) IsHeard(router ids.Router) bool {
	return v.Routers[router].Connected && v.Routers[router].Silence < maxRouterSilence
}

// discountSilentRouters leaves a router alive only if it is heard, or has a link to one that is. The link
// is evidence only once the router's silence would have closed it.
func (v *View) discountSilentRouters() {
	hasSilent := false
	for _, router := range v.Routers {
		hasSilent = hasSilent || router.Silence >= maxRouterSilence
	}
	if !hasSilent {
		return
	}
	hasHeardNeighbor := map[ids.Router]bool{}
	for _, link := range v.network.ListLinks() {
		hasHeardNeighbor[link.From] = hasHeardNeighbor[link.From] || link.Up && v.IsHeard(link.To)
		hasHeardNeighbor[link.To] = hasHeardNeighbor[link.To] || link.Up && v.IsHeard(link.From)
	}
	for id, router := range v.Routers {
		hasLinkEvidence := hasHeardNeighbor[id] && (!router.Connected || router.Silence >= protocol.CloseTimeout)
		router.Alive = router.Alive && (v.IsHeard(id) || hasLinkEvidence)
		v.Routers[id] = router
		if !router.Alive && router.Connected && hasHeardNeighbor[id] {
			v.silent = append(v.silent, id)
		}
	}
	slices.Sort(v.silent)
}

// assumeSilentRoutersRun returns the view in which the silent routers have lost only their control connections.
func (v *View) assumeSilentRoutersRun() *View {
	assumed := *v
	assumed.Routers, assumed.silent, assumed.topology, assumed.hosts = maps.Clone(v.Routers), nil, nil, nil
	for _, id := range v.silent {
		router := v.Routers[id]
		router.Alive, router.Silence = true, 0
		assumed.Routers[id] = router
	}
	return &assumed
}

func (v *View) describeSilence() string {
	return fmt.Sprintf("%s silent at controller %s, and may still have working links", v.formatRoutersAre(v.silent), v.controller)
}

// MayBeRunning reports whether incarnation is the router's current process, and is heard or has a link to a router that is.
func (v *View) MayBeRunning(router ids.Router, incarnation ids.Incarnation) bool {
	return v.Routers[router].Incarnation == incarnation && (v.isAlive(router) || slices.Contains(v.silent, router))
}

// lacksController reports whether device is online, needs a login, and has no router that this controller could give it through.
func (v *View) lacksController(device *presence.Device) bool {
	isConnected := func(router ids.Router) bool { return v.Routers[router].Connected }
	return device.IsOnline && device.SessionExpiryMs <= v.nowMs && !slices.ContainsFunc(device.Routers, isConnected)
}

// usesForbiddenRouters reports whether device is online, but only at routers that identity may not use.
func (v *View) usesForbiddenRouters(identity ids.Identity, device *presence.Device) bool {
	return device.IsOnline && !slices.ContainsFunc(device.Routers, func(router ids.Router) bool { return v.Snapshot.CanUseRouter(identity, router) })
}

// listLostIngresses returns the routers that use_router policies select, or nil if one of them is online.
func (v *View) listLostIngresses() []ids.Router { return v.listIngressesUnless(v.isAlive) }

// listUnlinkedIngresses returns the routers that use_router policies select, or nil if one of them has a link.
func (v *View) listUnlinkedIngresses() []ids.Router {
	return v.listIngressesUnless(func(router ids.Router) bool { return len(v.Topology().neighbors[router]) > 0 })
}

func (v *View) listIngressesUnless(isWorking func(ids.Router) bool) (routers []ids.Router) {
	for router := range v.Snapshot.Routers() {
		if id := ids.Router(router.Id); v.Snapshot.HasRouterPolicy(id) {
			if isWorking(id) {
				return nil
			}
			routers = append(routers, id)
		}
	}
	return routers
}

// ListHeardIngresses returns the names of the routers that use_router policies select, and that this controller hears.
func (v *View) ListHeardIngresses() (names []string) {
	for router := range v.Snapshot.Routers() {
		if id := ids.Router(router.Id); v.IsHeard(id) && v.Snapshot.HasRouterPolicy(id) {
			names = append(names, router.Name)
		}
	}
	return names
}
