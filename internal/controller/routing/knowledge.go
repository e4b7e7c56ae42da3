package routing

import (
	"hash/fnv"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// isHeard reports whether the controller knows the router's present terminators.
func (r *routerView) isHeard(now clock.Instant) bool {
	reporter := r.presenceReporter.Load()
	return reporter != nil && now.Sub(reporter.readLastHeard()) <= OverdueSilence
}

// isLost reports whether neighbors have given evidence that the router has failed. It requires Network.mutex.
func (r *routerState) isLost() bool { return r.failure.isSuspect || r.failure.isLossAnnounced }

// Digests summarizes what a controller knows about the routers. Each field is equal at controllers that know the same.
type Digests struct {
	// Heard is Status.heard_digest, Routes is Status.route_digest, and Addresses covers the addresses of the edge routers.
	Heard, Routes, Addresses uint64
}

// ComputeDigests takes time proportional to the number of routers.
func (n *Network) ComputeDigests() *Digests {
	now, digests := n.readClock(), &Digests{Heard: 1, Routes: 1}
	for id, router := range *n.routers.Load() {
		view := router.view.Load()
		if view.isHeard(now) {
			digests.Heard += protocol.HashCircuit(uint64(id))
			if view.isTransit || router.isEgress.Load() {
				digests.Routes += protocol.HashCircuit(uint64(id))
			}
		}
		if !view.isTransit && view.address != "" {
			hash := fnv.New64a()
			hash.Write([]byte(view.address))
			digests.Addresses += protocol.HashCircuit(hash.Sum64() + uint64(id))
		}
	}
	return digests
}

// MayHaveOtherProcess reports whether a connected neighbor has a link to another incarnation of the router, or the controller cannot know yet.
// The last links of a neighbor that is not connected do not count, since it could not report their end.
func (n *Network) MayHaveOtherProcess(id ids.Router, incarnation ids.Incarnation) bool {
	if n.IsWarmingUp() {
		return true
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.ContainsFunc(n.sortedRouters, func(neighbor *routerState) bool {
		report, isUp := neighbor.links[id]
		return isUp && neighbor.isReporting && report.peerIncarnation != incarnation
	})
}

// IsHeard reports whether the controller knows the router's present state.
func (n *Network) IsHeard(id ids.Router) bool {
	view := n.readRouter(id)
	return view != nil && view.isHeard(n.readClock())
}
