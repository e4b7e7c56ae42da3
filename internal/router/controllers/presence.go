package controllers

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Presence and permission are separate knowledge. A controller that is behind a revocation may be the only one that
// hears a listener's egress. It may say where the listener is, and an informed controller judges whether it is allowed.

// hasInformedOpinion reports whether an informed controller has allowed the request, and only lacked listeners or routes.
func (c *call) hasInformedOpinion() bool {
	isInformed := func(source opinionSource) bool { return c.pool.isInformed(source.session) }
	return slices.ContainsFunc(c.unaware, isInformed) || c.Opinions != nil && slices.ContainsFunc(*c.Opinions, isInformed)
}

// handlePresenceReply takes the reply to the attempt with index, which may be nil. It stays pending while its listeners are judged.
func (c *call) handlePresenceReply(now clock.Instant, index int, reply *wirev1.ControllerMessage) {
	source := c.attempts[index].target
	askNext := func(now clock.Instant) {
		c.unaware.add(source)
		c.advance(now, c.pool.HasOtherOpinion(&c.unaware))
	}
	accept := func(now clock.Instant, judgedIndex, allowedIndex uint64) {
		if c.pool.screenReply(now, &c.Call, reply, allowedIndex) != reply {
			askNext(now)
			return
		}
		if c.Opinions != nil {
			*c.Opinions = append(*c.Opinions, opinionSource{source, source.status.GetHeardDigest(), judgedIndex})
		}
		c.finish(now, reply)
	}
	if reply == nil || reply.GetError() != nil {
		askNext(now)
		return
	}
	tickets := reply.GetTickets().GetTickets()
	if dial := reply.GetDial(); dial.GetTicket() != nil {
		dial.Confirmation = nil
		tickets = []*wirev1.Ticket{dial.Ticket}
	}
	held := listTerminators(tickets, max(reply.GetDial().GetIndex(), reply.GetTickets().GetIndex()))
	if len(held) == 0 {
		accept(now, c.pool.revocationIndex, 0)
		return
	}
	c.attempts[index].isPending = true
	c.pool.Timers.Cancel(&c.timer)
	c.pool.Call(now, Call{
		Need: NeedDial, MinIndex: c.pool.revocationIndex, IsAwaited: c.Device != nil,
		Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Tickets{Tickets: &wirev1.TicketRequest{Held: held}}},
		Finish: func(now clock.Instant, judgment *wirev1.ControllerMessage) {
			c.attempts[index].isPending = false
			switch verdicts := judgment.GetTickets().GetVerdicts(); {
			case c.isFinished:
			case len(verdicts) != len(held), removeDeniedListeners(tickets, verdicts) == 0 && reply.GetDial() != nil:
				askNext(now)
			default:
				c.pool.liftHostDenials(tickets, judgment.GetTickets().Index)
				disableListeners(tickets, judgment.GetTickets().DisabledBindings)
				rankListeners(tickets, held, judgment.GetTickets().SettingsPriorities)
				// An allowed listener shows that the name of the service still has the same ID.
				accept(now, judgment.GetTickets().Index, c.allowedIndex)
			}
		},
	})
}

// liftHostDenials ends the remembered denials of the listeners that policy allows at index. tickets itself is from a lesser index.
func (p *Pool) liftHostDenials(tickets []*wirev1.Ticket, index uint64) {
	for _, allowed := range listTerminators(tickets, index) {
		p.Denials.Lift(Access{
			Party: Party{ids.Identity(allowed.Access.HostId), allowed.Access.HostKeyPrefix}, IsHost: true,
			Service: ids.Service(allowed.Access.ServiceId), Router: ids.Router(allowed.EgressId), Binding: ids.Binding(allowed.Binding),
		}, index)
	}
}

func listTerminators(tickets []*wirev1.Ticket, index uint64) (held []*wirev1.HeldTerminator) {
	for _, ticket := range tickets {
		for _, listed := range ticket.Listeners {
			access := &wirev1.Access{
				ServiceId: ticket.ServiceId, ServiceNameHash: protocol.HashName(ticket.ServiceName),
				HostId: listed.HostId, HostKeyPrefix: listed.HostKeyPrefix, TerminatorId: listed.TerminatorId, Index: index,
			}
			for _, egress := range listed.Egresses {
				held = append(held, &wirev1.HeldTerminator{Access: access, Binding: listed.Binding, EgressId: egress.RouterId})
			}
		}
	}
	return held
}

// disableListeners keeps the listeners with bindings only for the streams that they have.
func disableListeners(tickets []*wirev1.Ticket, bindings []uint64) {
	for _, ticket := range tickets {
		for _, listed := range ticket.Listeners {
			if slices.Contains(bindings, listed.Binding) {
				listed.Weight = 0
			}
		}
	}
}

// rankListeners replaces the ranks with those that follow from settingsPriorities, which has an entry for each of held.
// It does nothing if either controller has sent no priorities.
func rankListeners(tickets []*wirev1.Ticket, held []*wirev1.HeldTerminator, settingsPriorities []int64) {
	if len(settingsPriorities) != len(held) {
		return
	}
	byBinding := make(map[uint64]int64, len(held))
	for index, each := range held {
		byBinding[each.Binding] = settingsPriorities[index]
	}
	for _, ticket := range tickets {
		var priorities []int64
		for _, listed := range ticket.Listeners {
			if listed.BasePriority == nil {
				return
			}
			priorities = append(priorities, listed.GetBasePriority()+byBinding[listed.Binding])
		}
		ascending := slices.Compact(slices.Sorted(slices.Values(priorities)))
		for index, listed := range ticket.Listeners {
			listed.Rank = uint32(slices.Index(ascending, priorities[index]))
		}
	}
}

// removeDeniedListeners takes a verdict for each result of listTerminators. It removes the denied egresses, and the listeners that have no other.
func removeDeniedListeners(tickets []*wirev1.Ticket, verdicts []wirev1.Verdict) (remainingCount int) {
	for _, ticket := range tickets {
		for _, listed := range ticket.Listeners {
			var allowed []*wirev1.TicketEgress
			for _, egress := range listed.Egresses {
				if verdicts[0] != wirev1.Verdict_VERDICT_DENIED && verdicts[0] != wirev1.Verdict_VERDICT_ROUTER_DENIED {
					allowed = append(allowed, egress)
				}
				verdicts = verdicts[1:]
			}
			listed.Egresses = allowed
		}
		ticket.Listeners = slices.DeleteFunc(ticket.Listeners, func(listed *wirev1.TicketListener) bool { return len(listed.Egresses) == 0 })
		remainingCount += len(ticket.Listeners)
	}
	return remainingCount
}
