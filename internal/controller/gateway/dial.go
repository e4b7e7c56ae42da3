package gateway

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/auth"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// openTimeout is how long a ticket can open its circuit.
	openTimeout = 10 * time.Second
	// warmUpDuration is how long routers take to reconnect to a restarted controller.
	warmUpDuration = 5 * time.Second
)

// openCircuit authorizes, routes and records a new circuit. The caller holds the ingress's mutex.
func (c *connection) openCircuit(state *auth.State, dial *wirev1.DialRequest) (*wirev1.DialReply, error) {
	g := c.gateway
	grant, err := g.authority.AuthorizeDial(state, c.id, dial)
	if err != nil {
		return nil, err
	}
	service := ids.Service(grant.Service.Id)
	route, err := g.network.FindRoute(state, c.id, service, dial)
	if err != nil {
		if g.isWarmingUp() {
			err = state.NewError(apierror.NotReady, "routers are still connecting: %v", err)
		}
		return nil, err
	}
	key := g.network.FindTicketKey(route.Egress)
	if key == nil {
		return nil, state.NewError(apierror.UnknownKey, "router_id=%d has no usable exchange key", route.Egress)
	}
	opened := circuit.Circuit{
		Sequence: dial.Sequence,
		Epoch:    ids.Epoch(dial.Epoch),
		Access: auth.Access{
			Index: state.Snapshot.Index(), KeyPrefix: grant.Identity.KeyPrefix(), Identity: grant.Identity.ID, Service: service, Host: route.Host,
		},
		Path: route.Primary.Routers(),
	}
	if err := c.ingress.table.Put(&opened, auth.Allowed); err != nil {
		return nil, err
	}
	paths := []*wirev1.Path{{Routers: route.Primary.Routers()}, {Routers: route.Backup.Routers()}}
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
		IdentityKeyPrefix:  opened.Access.KeyPrefix,
		ServiceId:          uint32(service),
		HostId:             uint32(route.Host),
		Binding:            uint64(route.Binding),
		RoundTripUs:        route.Primary.RoundTripUs,
	}
	if grant.Service.CloseOnSessionExpiry {
		ticket.SessionExpiryMs = grant.SessionExpiry.UnixMilli()
	}
	return &wirev1.DialReply{SealedTicket: key.Seal(&ticket)}, nil
}

// isWarmingUp reports whether missing presence may only be late.
func (g *Gateway) isWarmingUp() bool {
	return clock.ReadProcessClock().Sub(g.startedAt) < warmUpDuration && int(g.ingressCount.Load()) < g.plan.Load().RouterCount()
}
