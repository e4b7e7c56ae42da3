package routing

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/discovery"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// An ingress of v0.4.1 reads no records. This file derives the ranks, tags, digests and verdicts that it needs.

// encodePriority returns TicketListener.base_priority. The greatest cost that an operator can set is below 1<<42.
func encodePriority(priority discovery.Priority) int64 {
	return int64(priority.Class)<<44 + priority.CostUs
}

func hashPriority(priority discovery.Priority) uint64 {
	if priority.IsSlow {
		priority.CostUs = ^priority.CostUs
	}
	return protocol.HashCircuit(^(uint64(priority.CostUs)<<8 | uint64(priority.Class)))
}

// computeCommonPriority has no distance, so it is the same for every ingress.
func (c *candidate) computeCommonPriority() discovery.Priority {
	return discovery.Ranker{FindDistanceUs: func(uint32) int64 { return 0 }}.ComputePriority(c.settings, c.records...)
}

// computeTag returns TicketEgress.tag, which does not depend on which routers are live.
func (c *candidate) computeTag(through egress) uint64 {
	priority := c.computeCommonPriority()
	priority.Class = (priority.Class&^discovery.EgressDraining | discovery.ClassifyEgress(through.record)) &^ discovery.Offline
	return protocol.HashTerminator(c.listener.Binding, through.id) + hashPriority(priority)
}

func summarizeCandidates(id ids.Service, candidates []*candidate) *wirev1.ServiceChange {
	change := &wirev1.ServiceChange{ServiceId: uint32(id)}
	for _, member := range candidates {
		digest := uint64(member.listener.Binding)
		// The quick restart of a lone listener's egress changes nothing.
		if priority := member.computeCommonPriority(); len(candidates) > 1 || priority.Class.Has(discovery.Disabled|discovery.Unhealthy) {
			digest += hashPriority(priority)
		}
		for _, through := range member.egresses {
			if digest += protocol.HashCircuit(uint64(through.id)); through.isLive() {
				change.LiveTags = append(change.LiveTags, member.computeTag(through))
			} else if through.isLost {
				change.LostTerminators = append(change.LostTerminators, protocol.HashTerminator(member.listener.Binding, through.id))
			}
		}
		change.PresenceDigest += protocol.HashCircuit(digest)
	}
	if len(change.LiveTags) > 2*discovery.TicketSize {
		change.LiveTags = nil
	}
	slices.Sort(change.LiveTags)
	slices.Sort(change.LostTerminators)
	return change
}

// SummarizeChange returns change in the form of v0.4.1.
func (n *Network) SummarizeChange(state *decision.State, change *wirev1.ServiceChange) *wirev1.ServiceChange {
	summary := n.readSelection(state, ids.Service(change.ServiceId), "").summarize().CloneVT()
	for _, record := range change.Records {
		hash := protocol.HashTerminator(ids.Binding(record.Binding), ids.Router(record.EgressId))
		if discovery.IsOffline(record) && !slices.Contains(summary.LostTerminators, hash) {
			summary.LostTerminators = append(summary.LostTerminators, hash)
		}
	}
	summary.LostTerminators = summary.LostTerminators[:min(len(summary.LostTerminators), 2*discovery.TicketSize)]
	return summary
}

// SummarizeOffer replaces the records of offer's ticket with the fields of v0.4.1.
func (o *Offer) SummarizeOffer() {
	o.Ticket.PresenceDigest, o.Ticket.Distances = o.selection.summarize().PresenceDigest, nil
	var rank uint32
	for index, listed := range o.Ticket.Listeners {
		member := o.listed[index]
		if index > 0 && member.priority.CompareRank(o.listed[index-1].priority) != 0 {
			rank++
		}
		listed.Rank, listed.Weight, listed.IsRetained = rank, discovery.ComputeWeight(member.priority.Class, member.settings), true
		listed.BasePriority = new(encodePriority(member.priority) - encodePriority(discovery.ComputeSettingsPriority(member.settings)))
		listed.Settings = nil
		for _, each := range listed.Egresses {
			through := member.egresses[slices.IndexFunc(member.egresses, func(other egress) bool { return uint32(other.id) == each.RouterId })]
			listed.IsRetained = listed.IsRetained && !through.isLive()
			each.Tag, each.IsUnheard, each.Record = member.computeTag(through), each.Record.IsUnheard && !through.isOrphaned, nil
		}
	}
}

// JudgeHeld returns the answer of v0.4.1 about each of held. Only the fields about held are set.
func (b *TicketBatch) JudgeHeld(held []*wirev1.HeldTerminator) *wirev1.TicketReply {
	reply, committed := new(wirev1.TicketReply), *b.state
	// Routers enforce pending blocks themselves.
	committed.Blocks = new(decision.Blocks)
	for index, record := range b.readRecords(held) {
		access := decision.DecodeAccess(held[index].Access, 0, ids.Router(record.EgressId))
		verdict := wirev1.Verdict_VERDICT_UNKNOWN
		switch denial := committed.Check(&access); {
		case denial == policy.NotDenied && !b.state.Allows(&access), denial != policy.NotDenied && b.state.Snapshot.Index() < access.Index:
		case denial.IsRouterDenial():
			verdict = wirev1.Verdict_VERDICT_ROUTER_DENIED
		case denial != policy.NotDenied:
			verdict = wirev1.Verdict_VERDICT_DENIED
		case !record.IsUnheard:
			verdict = wirev1.Verdict_VERDICT_UNSPECIFIED
		case record.Liveness == discovery.Lost:
			verdict = wirev1.Verdict_VERDICT_LOST
		}
		settings := b.state.Snapshot.FindListenerSettings(access.Service, access.Host.ID, access.Terminator)
		if settings.GetIsDisabled() {
			reply.DisabledBindings = append(reply.DisabledBindings, record.Binding)
		}
		reply.Verdicts = append(reply.Verdicts, verdict)
		reply.SettingsPriorities = append(reply.SettingsPriorities, encodePriority(discovery.ComputeSettingsPriority(settings)))
	}
	return reply
}
