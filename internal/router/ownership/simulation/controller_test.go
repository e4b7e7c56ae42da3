package simulation

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const openWindow = 10 * time.Second

// controller is a model of the gateway around real circuit tables.
type controller struct {
	*world
	id         ids.Controller
	viewDelay  time.Duration
	clockSkew  time.Duration
	startCount int
	// stopCount is nonzero while the process is dead or paused, and staleCount
	// while it has no quorum, so that its index stays at staleIndex.
	stopCount, staleCount int
	staleIndex            uint64
	peers                 map[ids.Router]*routerView
}

// routerView is what a controller knows about one router.
type routerView struct {
	session  *session
	table    *circuit.Table
	bindings []uint64
}

func (c *controller) getIndex() uint64 {
	if c.staleCount > 0 {
		return c.staleIndex
	}
	return c.index
}

func (c *controller) checkAccess(access decision.Access, _ ids.Router) decision.Verdict {
	switch revokedAt := c.transfers[access.Client.ID].revokedIndex; {
	case c.getIndex() < access.Index:
		return decision.Deferred
	case revokedAt != 0 && c.getIndex() >= revokedAt:
		return decision.Revoked
	}
	return decision.Allowed
}

func (c *controller) acceptSession(accepted *session) {
	source := accepted.router
	view := c.peers[source.id]
	if view == nil || view.table.Incarnation() != source.incarnation {
		view = &routerView{table: circuit.NewTable(source.id, source.incarnation)}
		c.peers[source.id] = view
	}
	view.session, view.bindings = accepted, nil
}

// sweep sends, and repeats, the revocations of the circuits that this controller believes it owns.
func (c *controller) sweep() {
	c.schedule(time.Second, c.sweep)
	if c.stopCount > 0 || c.index == 1 {
		return
	}
	var scope decision.Scope
	scope.AddAll()
	for _, id := range edgeIDs {
		if view := c.peers[id]; view != nil {
			if revoked, _ := view.table.CollectRevoked(&scope, 0, c.checkAccess); len(revoked) > 0 {
				view.session.sendRevoke(&wirev1.Revoke{Index: c.getIndex(), Circuits: revoked})
			}
		}
	}
}

// handleMessage returns nil for a message that has no reply.
func (c *controller) handleMessage(source *session, message *wirev1.RouterMessage) *wirev1.ControllerMessage {
	view := c.peers[source.router.id]
	if view == nil || view.session != source {
		return nil
	}
	switch body := message.Body.(type) {
	case *wirev1.RouterMessage_Release:
		view.table.Release(body.Release)
		return nil
	case *wirev1.RouterMessage_Presence:
		for _, presence := range body.Presence.Terminators {
			view.bindings = slices.DeleteFunc(view.bindings, func(binding uint64) bool { return binding == presence.Binding })
			if presence.Online {
				view.bindings = append(view.bindings, presence.Binding)
			}
		}
		return nil
	}
	if c.now < c.faultEnd && c.drawChance(c.shedRate) {
		return newErrorMessage(apierror.Overloaded)
	}
	switch body := message.Body.(type) {
	case *wirev1.RouterMessage_Dial:
		return c.routeDial(view, body.Dial)
	case *wirev1.RouterMessage_Delegate:
		reply := &wirev1.DelegateReply{Revoke: &wirev1.Revoke{Index: c.getIndex()}}
		for _, record := range body.Delegate.Circuits {
			c.adoptCircuit(view, record, reply.Revoke)
		}
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Delegate{Delegate: reply}}
	case *wirev1.RouterMessage_Reroute:
		return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Reroute{Reroute: c.rerouteCircuits(view, body.Reroute)}}
	}
	digest := view.table.ComputeDigest(ids.Epoch(message.GetDigest().BelowEpoch))
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Digest{Digest: &wirev1.DigestReply{Digest: digest}}}
}

func newErrorMessage(code apierror.Code) *wirev1.ControllerMessage {
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: apierror.ToProto(code)}}
}

func (c *controller) adoptCircuit(view *routerView, record *wirev1.CircuitRecord, revoke *wirev1.Revoke) (authorized bool) {
	adopted := circuit.Circuit{Sequence: record.Sequence, Epoch: ids.Epoch(record.Epoch), Access: decision.DecodeAccess(record.Access), Path: record.Path}
	verdict := c.checkAccess(adopted.Access, 0)
	if verdict == decision.Revoked {
		revoke.Circuits = append(revoke.Circuits, &wirev1.CircuitEpoch{Sequence: record.Sequence, Epoch: record.Epoch})
	}
	c.require(view.table.Put(&adopted, verdict))
	return verdict != decision.Revoked
}

// routeDial picks at random, so hedged attempts get different egresses and hosts.
func (c *controller) routeDial(view *routerView, dial *wirev1.DialRequest) *wirev1.ControllerMessage {
	access := decision.Access{Client: decision.Party{ID: ids.Identity(dial.Device.IdentityId)}, Service: serviceID, Index: c.getIndex()}
	if c.checkAccess(access, 0) == decision.Revoked {
		return newErrorMessage(apierror.PermissionDenied)
	}
	ingress := view.session.router.id
	egress, binding := drawItem(c.scheduler, hostingIDs...), dial.Binding
	if binding == 0 {
		binding = drawItem(c.scheduler, hostBindings...)
	}
	target := c.peers[egress]
	if target == nil || !slices.Contains(target.bindings, binding) {
		return newErrorMessage(apierror.NoTerminator)
	}
	primary := c.findPath(ingress, egress, dial.AvoidLinks, nil)
	if primary == nil {
		return newErrorMessage(apierror.NoPath)
	}
	access.Host.ID = ids.Identity(binding)
	c.require(view.table.Put(&circuit.Circuit{Sequence: dial.Sequence, Epoch: ids.Epoch(dial.Epoch), Access: access, Path: primary}, decision.Allowed))
	sealed := c.sealTicket(view, &wirev1.Ticket{
		Sequence: dial.Sequence, Epoch: dial.Epoch, EgressIncarnation: uint64(target.table.Incarnation()),
		OpenDeadlineMs: c.getClusterTime().Add(c.clockSkew + openWindow).UnixMilli(),
		// The name lets the host tell which circuit it was offered.
		IdentityName: ids.Circuit{Ingress: ingress, Incarnation: view.table.Incarnation(), Sequence: dial.Sequence}.String(),
		IdentityId:   uint32(access.Client.ID), ServiceId: serviceID, HostId: uint32(binding), Binding: binding,
	}, primary, c.findPath(ingress, egress, dial.AvoidLinks, primary))
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Dial{Dial: &wirev1.DialReply{SealedTicket: sealed}}}
}

func (c *controller) rerouteCircuits(view *routerView, request *wirev1.RerouteRequest) *wirev1.RerouteReply {
	reply := &wirev1.RerouteReply{SealedTickets: make([][]byte, len(request.Circuits)), Revoke: &wirev1.Revoke{Index: c.getIndex()}}
	for index, entry := range request.Circuits {
		if !c.adoptCircuit(view, entry.Circuit, reply.Revoke) {
			continue
		}
		current := entry.Circuit.Path
		ingress, egress := ids.Router(current[0]), ids.Router(current[len(current)-1])
		ticket := &wirev1.Ticket{Sequence: entry.Circuit.Sequence, Epoch: entry.Circuit.Epoch, EgressIncarnation: entry.EgressIncarnation}
		other := c.findPath(ingress, egress, request.AvoidLinks, current)
		if other == nil && !entry.KeepPath {
			other = c.findPath(ingress, egress, request.AvoidLinks, nil)
		}
		switch {
		case other == nil || slices.Equal(other, current):
		case entry.KeepPath:
			reply.SealedTickets[index] = c.sealTicket(view, ticket, current, other)
		default:
			backup := c.findPath(ingress, egress, request.AvoidLinks, other)
			if slices.Equal(backup, current) {
				backup = nil
			}
			reply.SealedTickets[index] = c.sealTicket(view, ticket, other, backup, current)
		}
	}
	return reply
}

func (c *controller) sealTicket(view *routerView, ticket *wirev1.Ticket, paths ...[]uint32) []byte {
	primary := paths[0]
	ticket.ControllerId, ticket.Index = uint32(c.id), c.getIndex()
	ticket.IngressId, ticket.IngressIncarnation, ticket.EgressId = primary[0], uint64(view.table.Incarnation()), primary[len(primary)-1]
	for index := range primary[1:] {
		ticket.RoundTripUs += uint32(2 * c.links[primary[index]][primary[index+1]].delay.Microseconds())
	}
	for _, path := range paths {
		if path != nil {
			ticket.Paths = append(ticket.Paths, &wirev1.Path{Routers: path})
		}
	}
	return ticketKey.Seal(ticket)
}

// findPath returns a random shortest path with at most two transit routers,
// none of them on disjointFrom, or nil.
func (c *controller) findPath(ingress, egress ids.Router, avoid []*wirev1.Link, disjointFrom []uint32) []uint32 {
	if ingress == egress {
		if disjointFrom != nil {
			return nil
		}
		return []uint32{uint32(ingress)}
	}
	isUsable := func(from, to ids.Router) bool {
		candidate := c.links[from][to]
		return candidate != nil && (candidate.downCount == 0) == (c.now.Sub(candidate.changedAt) >= c.viewDelay) &&
			(to == egress || !slices.Contains(disjointFrom, uint32(to))) &&
			!slices.ContainsFunc(avoid, func(link *wirev1.Link) bool { return link.From == uint32(from) && link.To == uint32(to) })
	}
	var short, long [][]uint32
	for _, first := range transitIDs {
		if !isUsable(ingress, first) {
			continue
		}
		if isUsable(first, egress) {
			short = append(short, []uint32{uint32(ingress), uint32(first), uint32(egress)})
		}
		for _, second := range transitIDs {
			if isUsable(first, second) && isUsable(second, egress) {
				long = append(long, []uint32{uint32(ingress), uint32(first), uint32(second), uint32(egress)})
			}
		}
	}
	if len(short) == 0 {
		short = long
	}
	if len(short) == 0 {
		return nil
	}
	return drawItem(c.scheduler, short...)
}
