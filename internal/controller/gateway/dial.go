package gateway

import (
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// openTimeout is how long a ticket can open its circuit.
	openTimeout = 10 * time.Second
	// warmUpDuration is how long routers take to reconnect to a restarted controller.
	warmUpDuration = 5 * time.Second
)

// dialBuffers holds what a dial would otherwise allocate. A reply that points
// into it must be marshaled before it returns to the pool.
type dialBuffers struct {
	route    routing.Route
	paths    [2]wirev1.Path
	pathList [2]*wirev1.Path
	reply    wirev1.DialReply
	body     wirev1.ControllerMessage_Dial
	message  wirev1.ControllerMessage
}

var dialBufferPool = sync.Pool{New: func() any {
	buffers := &dialBuffers{}
	buffers.pathList = [2]*wirev1.Path{&buffers.paths[0], &buffers.paths[1]}
	buffers.body.Dial, buffers.message.Body = &buffers.reply, &buffers.body
	return buffers
}}

// openCircuit authorizes, routes and records a new circuit, and fills in
// buffers.message. The caller holds the ingress's mutex.
func (c *connection) openCircuit(state *decision.State, dial *wirev1.DialRequest, buffers *dialBuffers) error {
	g := c.gateway
	grant, err := g.authority.AuthorizeDial(state, c.id, dial)
	if err != nil {
		return err
	}
	service, route := grant.Service, &buffers.route
	if *route, err = c.reporter.FindRoute(state, service, dial); err != nil {
		if g.isWarmingUp() {
			err = state.NewError(apierror.NotReady, "routers are still connecting: %v", err)
		}
		return err
	}
	key := route.TicketKey
	if key == nil {
		return state.NewError(apierror.UnknownKey, "router_id=%d has no usable exchange key", route.Egress)
	}
	opened := circuit.Circuit{
		Sequence: dial.Sequence,
		Epoch:    ids.Epoch(dial.Epoch),
		Access: decision.Access{
			Index: state.Snapshot.Index(), Client: decision.NewParty(&grant.Identity), Service: service, Host: decision.Party{ID: route.Host},
		},
		Path: route.Primary.Routers(),
	}
	if err := c.ingress.table.Put(&opened, decision.Allowed); err != nil {
		return err
	}
	paths := buffers.pathList[:]
	paths[0].Routers, paths[1].Routers = route.Primary.Routers(), route.Backup.Routers()
	if route.Backup.IsEmpty() {
		paths = paths[:1]
	}
	ticket := wirev1.Ticket{
		ControllerId:       uint32(g.id),
		IngressId:          uint32(c.id),
		IngressIncarnation: uint64(c.ingress.table.Incarnation()),
		Sequence:           dial.Sequence,
		Epoch:              dial.Epoch,
		Index:              opened.Access.Index,
		EgressId:           uint32(route.Egress),
		EgressIncarnation:  uint64(route.EgressIncarnation),
		OpenDeadlineMs:     state.Status.ClusterTime.Add(openTimeout).UnixMilli(),
		Paths:              paths,
		IdentityId:         uint32(grant.Identity.ID),
		IdentityName:       grant.Identity.Name,
		IdentityKeyPrefix:  opened.Access.Client.KeyPrefix,
		ServiceId:          uint32(service),
		HostId:             uint32(route.Host),
		Binding:            uint64(route.Binding),
		RoundTripUs:        route.Primary.RoundTripUs,
		SessionExpiryMs:    grant.CloseAtMs,
	}
	buffers.reply.SealedTicket = key.AppendSealed(buffers.reply.SealedTicket[:0], &ticket)
	return nil
}

// isWarmingUp reports whether missing presence may only be late.
func (g *Gateway) isWarmingUp() bool {
	return clock.ReadProcessClock().Sub(g.startedAt) < warmUpDuration && int(g.ingressCount.Load()) < g.plan.Load().RouterCount()
}
