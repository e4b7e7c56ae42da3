package diagnosis

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// maxRouterSilence is how long a control connection is evidence without a byte. The connection closes much later.
const maxRouterSilence = 2 * protocol.HeartbeatInterval

const noControllerStep = "Check the network between the router and the controllers."

func (v *View) isHeard(router ids.Router) bool {
	return v.Routers[router].Connected && v.Routers[router].Silence < maxRouterSilence
}

// discountSilentRouters leaves a router alive only if it is heard, or has a link to one that is.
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
		hasHeardNeighbor[link.From] = hasHeardNeighbor[link.From] || link.Up && v.isHeard(link.To)
		hasHeardNeighbor[link.To] = hasHeardNeighbor[link.To] || link.Up && v.isHeard(link.From)
	}
	for id, router := range v.Routers {
		router.Alive = router.Alive && (v.isHeard(id) || hasHeardNeighbor[id])
		v.Routers[id] = router
	}
}

// lacksController reports whether device is online, needs a login, and has no router that this controller could give it through.
func (v *View) lacksController(device *presence.Device) bool {
	isConnected := func(router ids.Router) bool { return v.Routers[router].Connected }
	return device.IsOnline && device.SessionExpiryMs <= v.nowMs && !slices.ContainsFunc(device.Routers, isConnected)
}

// listLostIngresses returns the routers that use_router policies select, or nil if one of them is online.
func (v *View) listLostIngresses() (routers []ids.Router) {
	for router := range v.Snapshot.Routers() {
		if id := ids.Router(router.Id); v.Snapshot.HasRouterPolicy(id) {
			if v.isAlive(id) {
				return nil
			}
			routers = append(routers, id)
		}
	}
	return routers
}
