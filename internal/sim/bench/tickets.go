package bench

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ticketBatchLength is the number of tickets of one refresh.
const ticketBatchLength = 32

// hostedService is the one listener of a service of the reference scenario.
type hostedService struct {
	presence      *wirev1.Presence
	hostKeyPrefix uint64
	// egresses is the key of the listener's route entry.
	egresses *wirev1.RouteKey
	// verifiedStatement is the last statement whose signature was checked.
	verifiedStatement atomic.Pointer[[]byte]
}

func (f *fleet) initializeService(index int) {
	service := &f.cluster.plan.Services[index]
	host := &f.cluster.plan.Nodes[service.Hosts[0]]
	key := f.cluster.DeriveKey(pki.RoleIdentity, host.ObjectID)
	// A controller does not parse a handshake key, so this one only has the size of a real one.
	hostKey, handshakeKey := key.Public().(ed25519.PublicKey), fmt.Appendf(nil, "%065d", service.ID)
	binding := protocol.DeriveBinding(hostKey, handshakeKey)
	hosted := &f.services[index]
	hosted.hostKeyPrefix = token.KeyPrefix(hostKey)
	hosted.presence = &wirev1.Presence{
		ServiceId: uint32(service.ID), HostId: host.ObjectID, HostKey: hostKey, Instance: host.Name, Binding: uint64(binding), Online: true,
		HandshakeKey: handshakeKey, Proof: token.SignListener(key, f.cluster.Root.ClusterID, service.Name, binding, handshakeKey),
	}
	first, last := f.findRouter(host.Routers[0]).id(), f.findRouter(host.Routers[len(host.Routers)-1]).id()
	hosted.egresses = &wirev1.RouteKey{First: min(first, last), Second: max(first, last)}
}

// countTickets returns the number of pairs of an ingress and a service that one of its devices may dial.
func (f *fleet) countTickets() (count int) {
	p := f.cluster.plan
	for _, r := range f.routers {
		teams := map[int]bool{}
		for _, index := range r.devices {
			if team := f.devices[index].Team; !teams[team] {
				teams[team] = true
				count += len(p.Teams[team].Services)
			}
		}
		count += p.CommonServiceCount * min(1, len(teams))
	}
	return count
}

// drawCachedServices returns the indexes of services whose tickets member's router holds.
func (f *fleet) drawCachedServices(member *device, random *rand.Rand) []int {
	p, neighbors := f.cluster.plan, member.router.devices
	services := make([]int, ticketBatchLength)
	for i := range services {
		team := p.Teams[f.devices[neighbors[random.IntN(len(neighbors))]].Team].Services
		services[i] = team[random.IntN(len(team))]
	}
	return services
}

func (f *fleet) buildTicketRefresh(member *device, random *rand.Rand) (*wirev1.RouterMessage, verifier) {
	services, request := f.drawCachedServices(member, random), &wirev1.TicketRequest{}
	for _, index := range services {
		request.ServiceIds = append(request.ServiceIds, uint32(f.cluster.plan.Services[index].ID))
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Tickets{Tickets: request}}, func(reply *wirev1.ControllerMessage, err error) error {
		tickets := reply.GetTickets().GetTickets()
		if err == nil && len(tickets) != len(services) {
			return fmt.Errorf("ticket_count=%d, expected %d", len(tickets), len(services))
		}
		for i := 0; err == nil && i < len(tickets); i++ {
			err = f.verifyTicket(member.router, services[i], tickets[i], reply.GetTickets().Routes)
		}
		return err
	}
}

// buildRouteRepair asks for routes around one of the ingress's uplinks.
func (f *fleet) buildRouteRepair(member *device, random *rand.Rand) (*wirev1.RouterMessage, verifier) {
	ingress := member.router
	avoided := ingress.peers[random.IntN(len(ingress.peers))].id()
	request := &wirev1.RouteRequest{AvoidRouters: []uint32{avoided}}
	for _, index := range f.drawCachedServices(member, random) {
		request.Keys = append(request.Keys, f.services[index].egresses)
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Routes{Routes: request}}, func(reply *wirev1.ControllerMessage, err error) error {
		entries := reply.GetRoutes().GetRoutes()
		for i := 0; err == nil && i < len(request.Keys); i++ {
			err = f.verifyRoutes(ingress, request.Keys[i], entries, avoided)
		}
		return err
	}
}

// verifyTicket checks the passes as the egresses would, the statement as a device would, and every field against the plan.
func (f *fleet) verifyTicket(ingress *router, index int, ticket *wirev1.Ticket, entries []*wirev1.RouteEntry) error {
	service, hosted := &f.cluster.plan.Services[index], &f.services[index]
	if ticket.GetServiceId() != uint32(service.ID) || ticket.ExpiryMs <= f.beacon.Load().TimeMs || len(ticket.Listeners) != 1 {
		return fmt.Errorf("ticket=%v is not a current one with the listener of service %s", ticket, service.Name)
	}
	listener := ticket.Listeners[0]
	if listener.Binding != hosted.presence.Binding || listener.HostId != hosted.presence.HostId || len(listener.Egresses) != 2 {
		return fmt.Errorf("listener=%v, expected %v with two egresses", listener, hosted.presence)
	}
	for i, expectedID := range [...]uint32{hosted.egresses.First, hosted.egresses.Second} {
		egress := listener.Egresses[i]
		if egress.RouterId != expectedID || !f.routersByID[expectedID].passKey.Verify(egress.Pass, ids.Router(ingress.id()), service.ID, ids.Binding(listener.Binding)) {
			return fmt.Errorf("router_id=%d refuses egress=%v", expectedID, egress)
		}
	}
	if err := f.verifyStatement(service, hosted, listener.Statement); err != nil {
		return err
	}
	return f.verifyRoutes(ingress, hosted.egresses, entries, 0)
}

func (f *fleet) verifyStatement(service *plan.Service, hosted *hostedService, encoded []byte) error {
	if verified := hosted.verifiedStatement.Load(); verified != nil && bytes.Equal(*verified, encoded) {
		return nil
	}
	signed, err := token.ParseSigned(encoded)
	if err != nil {
		return err
	}
	statement, err := token.VerifyListenerStatement(signed, f.cluster.Root.ClusterID, f.cluster.resolveKey)
	if err != nil {
		return err
	}
	if statement.ServiceName != service.Name || statement.Binding != hosted.presence.Binding || !bytes.Equal(statement.HandshakeKey, hosted.presence.HandshakeKey) {
		return fmt.Errorf("statement=%v, expected one for %v", statement, hosted.presence)
	}
	hosted.verifiedStatement.Store(&encoded)
	return nil
}

// verifyRoutes requires a route to each egress of key. They must be disjoint, or else leave out the avoided router.
func (f *fleet) verifyRoutes(ingress *router, key *wirev1.RouteKey, entries []*wirev1.RouteEntry, avoided uint32) error {
	position := slices.IndexFunc(entries, func(entry *wirev1.RouteEntry) bool { return entry.Key.EqualVT(key) })
	if position < 0 || len(entries[position].Routes) != 2 {
		return fmt.Errorf("routes=%v lack two routes for key=%v", entries, key)
	}
	first, second := entries[position].Routes[0].Routers, entries[position].Routes[1].Routers
	if f.isPath(first, ingress, key.Second) {
		first, second = second, first
	}
	switch {
	case !f.isPath(first, ingress, key.First) || !f.isPath(second, ingress, key.Second):
		return fmt.Errorf("routes %v and %v are not paths from router_id=%d to %v", first, second, ingress.id(), key)
	case slices.Contains(first, avoided) || slices.Contains(second, avoided):
		return fmt.Errorf("routes %v and %v ignore the hint to avoid router_id=%d", first, second, avoided)
	case avoided == 0 && slices.ContainsFunc(first[1:], func(id uint32) bool { return slices.Contains(second, id) }):
		return fmt.Errorf("routes %v and %v share a router", first, second)
	}
	return nil
}

func (f *fleet) findRouterByID(id uint32) *router {
	if int(id) >= len(f.routersByID) {
		return nil
	}
	return f.routersByID[id]
}

// isPath relies on the transit routers forming a full mesh.
func (f *fleet) isPath(path []uint32, ingress *router, egressID uint32) bool {
	last := len(path) - 1
	if last < 2 || path[0] != ingress.id() || path[last] != egressID ||
		!slices.Contains(ingress.peers, f.findRouterByID(path[1])) || !slices.Contains(f.routersByID[egressID].peers, f.findRouterByID(path[last-1])) {
		return false
	}
	for i := 2; i < last; i++ {
		if inner := f.findRouterByID(path[i]); inner == nil || inner.node.Role != scenario.Transit || path[i] == path[i-1] {
			return false
		}
	}
	return true
}
