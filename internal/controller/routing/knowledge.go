package routing

import (
	"cmp"
	"hash/fnv"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxAnnouncedTerminators bounds each list of a ServiceChange. It is what a ticket can hold.
const maxAnnouncedTerminators = 2 * maxTicketListeners

// isHeard reports whether the controller knows the router's present terminators.
func (r *routerView) isHeard(now clock.Instant) bool {
	reporter := r.presenceReporter.Load()
	return reporter != nil && now.Sub(reporter.readLastHeard()) <= OverdueSilence
}

// isLost reports whether neighbors have given evidence that the router has failed. It requires Network.mutex.
func (r *routerState) isLost() bool { return r.failure.isSuspect || r.failure.isLossAnnounced }

// Digests summarizes what a controller knows about the routers. Each field is equal at controllers that know the same.
type Digests struct {
	// Heard is Status.heard_digest, and Addresses covers the addresses of the edge routers.
	Heard, Addresses uint64
}

// ComputeDigests takes time proportional to the number of routers.
func (n *Network) ComputeDigests() *Digests {
	now, digests := n.readClock(), &Digests{Heard: 1}
	for id, router := range *n.routers.Load() {
		view := router.view.Load()
		if view.isHeard(now) {
			digests.Heard += protocol.HashCircuit(uint64(id))
		}
		if !view.isTransit && view.address != "" {
			hash := fnv.New64a()
			hash.Write([]byte(view.address))
			digests.Addresses += protocol.HashCircuit(hash.Sum64() + uint64(id))
		}
	}
	return digests
}

// JudgeHeld returns the verdict on each of held.
func (b *TicketBatch) JudgeHeld(held []*wirev1.HeldTerminator) []wirev1.Verdict {
	verdicts := make([]wirev1.Verdict, len(held))
	for index, terminator := range held {
		verdicts[index] = cmp.Or(b.state.JudgeTerminator(terminator), b.judgeEgress(b.network.findRouter(ids.Router(terminator.EgressId))))
	}
	return verdicts
}

// ListDisabled returns the bindings of held whose settings disable them.
func (b *TicketBatch) ListDisabled(held []*wirev1.HeldTerminator) (bindings []uint64) {
	for _, terminator := range held {
		if b.findHeldSettings(terminator).GetDisabled() {
			bindings = append(bindings, terminator.Binding)
		}
	}
	return bindings
}

// ListSettingsPriorities returns TicketReply.settings_priorities.
func (b *TicketBatch) ListSettingsPriorities(held []*wirev1.HeldTerminator) []int64 {
	priorities := make([]int64, len(held))
	for index, terminator := range held {
		priorities[index] = computeSettingsPriority(b.findHeldSettings(terminator)).encode()
	}
	return priorities
}

func (b *TicketBatch) findHeldSettings(held *wirev1.HeldTerminator) terminatorSettings {
	access := held.GetAccess()
	return findSettings(b.state, ids.Service(access.GetServiceId()), ids.Identity(access.GetHostId()), access.GetTerminatorId())
}

func (b *TicketBatch) judgeEgress(router *routerState) wirev1.Verdict {
	if router != nil && router.view.Load().isHeard(b.now) {
		return wirev1.Verdict_VERDICT_UNSPECIFIED
	}
	b.network.mutex.Lock()
	defer b.network.mutex.Unlock()
	if router != nil && router.isLost() {
		return wirev1.Verdict_VERDICT_LOST
	}
	return wirev1.Verdict_VERDICT_UNKNOWN
}

// LeavesHeldListener reports whether the ingress may reach a listener of held, although offer has no route.
func (o *Offer) LeavesHeldListener(held []*wirev1.HeldTerminator, verdicts []wirev1.Verdict) bool {
	isListed := func(terminator *wirev1.HeldTerminator) bool {
		return slices.ContainsFunc(o.Ticket.Listeners, func(listed *wirev1.TicketListener) bool { return listed.Binding == terminator.Binding })
	}
	return slices.Contains(verdicts, wirev1.Verdict_VERDICT_UNKNOWN) || o.hasListener && slices.ContainsFunc(held, isListed)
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
