package routing

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxAnnouncedTerminators bounds each list of a ServiceChange. It is what a ticket can hold.
const maxAnnouncedTerminators = 2 * maxTicketListeners

// isHeard reports whether the controller knows the router's present terminators. It needs no lock.
func (r *routerState) isHeard(now clock.Instant) bool {
	reporter := r.presenceReporter.Load()
	return reporter != nil && now.Sub(reporter.readLastHeard()) <= OverdueSilence
}

// isLost reports whether neighbors have given evidence that the router has failed. It requires Network.mutex.
func (r *routerState) isLost() bool { return r.failure.isSuspect || r.failure.isLossAnnounced }

// ComputeHeardDigest returns Status.heard_digest.
func (n *Network) ComputeHeardDigest() uint64 {
	now, digest := n.options.ReadClock(), uint64(1)
	for id, router := range n.graph.Load().nodes {
		if router.state.isHeard(now) {
			digest += protocol.HashCircuit(uint64(id))
		}
	}
	return digest
}

// JudgeHeld returns the verdict on each of held.
func (b *TicketBatch) JudgeHeld(held []*wirev1.HeldTerminator) []wirev1.Verdict {
	verdicts := make([]wirev1.Verdict, len(held))
	for index, terminator := range held {
		verdicts[index] = b.state.JudgeTerminator(terminator)
		if verdicts[index] == wirev1.Verdict_VERDICT_UNSPECIFIED {
			verdicts[index] = b.judgeEgress(ids.Router(terminator.EgressId))
		}
	}
	return verdicts
}

func (b *TicketBatch) judgeEgress(id ids.Router) wirev1.Verdict {
	router := b.finder.graph.nodes[id]
	if router == nil {
		return wirev1.Verdict_VERDICT_UNKNOWN
	}
	if router.state.isHeard(b.now) {
		return wirev1.Verdict_VERDICT_UNSPECIFIED
	}
	b.network.mutex.Lock()
	defer b.network.mutex.Unlock()
	if router.state.isLost() {
		return wirev1.Verdict_VERDICT_LOST
	}
	return wirev1.Verdict_VERDICT_UNKNOWN
}

// LeavesHeldListener reports whether the ingress may reach a listener of held, although offer has no route.
func (o *Offer) LeavesHeldListener(held []*wirev1.HeldTerminator, verdicts []wirev1.Verdict) bool {
	isListed := func(terminator *wirev1.HeldTerminator) bool {
		return listsBinding(o.Ticket, ids.Binding(terminator.Binding))
	}
	return slices.Contains(verdicts, wirev1.Verdict_VERDICT_UNKNOWN) || o.hasListener && slices.ContainsFunc(held, isListed)
}

// describeChange lets an ingress apply a listener's death or return without asking for the ticket.
func (n *Network) describeChange(state *decision.State, id ids.Service, withdrawn []uint64) *wirev1.ServiceChange {
	listeners := n.readSelection(n.graph.Load(), state, id)
	change := &wirev1.ServiceChange{ServiceId: uint32(id), PresenceDigest: listeners.digest, LostTerminators: withdrawn}
	for _, member := range listeners.candidates {
		for _, through := range member.egresses {
			if through.isLive {
				change.LiveTags = append(change.LiveTags, member.computeTag(through))
			}
		}
	}
	if len(change.LiveTags) > maxAnnouncedTerminators {
		change.LiveTags = nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if service := n.findService(id); service != nil && len(service.listeners) <= maxExaminedListeners {
		for claim, shared := range service.listeners {
			for routerID, announced := range shared.terminators {
				if announced.isOrphaned || announced.router.isLost() {
					change.LostTerminators = append(change.LostTerminators, protocol.HashTerminator(claim.Binding, routerID))
				}
			}
		}
	}
	slices.Sort(change.LostTerminators)
	change.LostTerminators = change.LostTerminators[:min(len(change.LostTerminators), maxAnnouncedTerminators)]
	return change
}
