package routing

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// isHeard reports whether the controller knows the router's present terminators.
func (r *routerView) isHeard(now clock.Instant) bool {
	return r.presenceReporter.Load().isHeard(now)
}

// isHeard accepts nil.
func (r *Reporter) isHeard(now clock.Instant) bool {
	return r != nil && now.Sub(r.readLastHeard()) <= OverdueSilence
}

// isLost reports whether neighbors have given evidence that the router has failed. It requires Network.mutex.
func (r *routerState) isLost() bool { return r.failure.isSuspect || r.failure.isLossAnnounced }

// Digests summarizes what a controller knows about the routers. Each field is equal at controllers that know the same.
type Digests struct {
	// Heard is Status.heard_digest, and Routes is Status.route_digest.
	Heard, Routes uint64
}

// ComputeDigests takes no lock, and time proportional to the number of routers.
func (n *Network) ComputeDigests() *Digests {
	now, digests := n.readClock(), &Digests{Heard: 1, Routes: 1}
	for id, router := range n.routers.Load().Entries() {
		if router.presenceReporter.Load().isHeard(now) {
			digests.Heard += protocol.HashCircuit(uint64(id))
			if router.view.Load().isTransit || router.isEgress.Load() {
				digests.Routes += protocol.HashCircuit(uint64(id))
			}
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
	return slices.ContainsFunc(n.linkReporters[id], func(neighborID ids.Router) bool {
		neighbor := n.findRouter(neighborID)
		return neighbor.isReporting && neighbor.links[id].peerIncarnation != incarnation
	})
}

// IsHeard reports whether the controller knows the router's present state.
func (n *Network) IsHeard(id ids.Router) bool {
	view := n.readRouter(id)
	return view != nil && view.isHeard(n.readClock())
}
