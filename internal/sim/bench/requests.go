package bench

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// One dial in forbiddenDialInterval must be denied, as in the reference scenario.
const forbiddenDialInterval = 750

// verifier returns nil if reply and err are the right answer.
type verifier func(reply *wirev1.ControllerMessage, err error) error

type requestBuilder func(*device, *rand.Rand) (*wirev1.RouterMessage, verifier)

func (f *fleet) newStream(kind string) stream {
	return f.newRequestStream(kind, map[string]requestBuilder{kindDial: f.buildDial, kindLogin: f.buildLogin, kindLookup: f.buildLookup}[kind])
}

// newRequestStream draws devices uniformly. The plan places them on routers with the scenario's skew.
func (f *fleet) newRequestStream(kind string, buildRequest requestBuilder) stream {
	return func(random *rand.Rand, started operation) {
		member := &f.devices[random.IntN(len(f.devices))]
		request, verify := buildRequest(member, random)
		member.router.startRequest(request, func(reply *wirev1.ControllerMessage, err error) {
			if reply != nil && !f.bare && !errors.Is(err, apierror.Overloaded) {
				if err = verify(reply, err); err != nil {
					err = fmt.Errorf("%w: %s of %s: %w", errWrongAnswer, kind, member.Name(), err)
				}
			}
			started.finish(member.router.conn.LastReceived(), err)
		})
	}
}

func (f *fleet) buildLogin(member *device, _ *rand.Rand) (*wirev1.RouterMessage, verifier) {
	return f.newLoginRequest(member), func(reply *wirev1.ControllerMessage, err error) error {
		if err != nil {
			return err
		}
		return f.cluster.verifySession(reply.GetLogin().GetToken(), uint32(member.Identity), member.getPublicKey())
	}
}

// buildLookup sends no digest, so every reply carries the whole view.
func (f *fleet) buildLookup(member *device, _ *rand.Rand) (*wirev1.RouterMessage, verifier) {
	lookup := &wirev1.LookupRequest{Device: f.describeDevice(member), Token: member.token, MinIndex: f.views[member.Team].Load().GetIndex()}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: lookup}}, func(reply *wirev1.ControllerMessage, err error) error {
		if err != nil {
			return err
		}
		answer, verified := reply.GetLookup(), f.views[member.Team].Load()
		if answer.GetIndex() < lookup.MinIndex {
			return fmt.Errorf("index=%d is less than min_index=%d", answer.GetIndex(), lookup.MinIndex)
		}
		if verified == nil || !bytes.Equal(verified.View, answer.GetView()) {
			if err := f.verifyView(member.Team, answer.GetView()); err != nil {
				return err
			}
		}
		if answer.GetIndex() > verified.GetIndex() {
			f.views[member.Team].Store(answer)
		}
		return nil
	}
}

func (f *fleet) verifyView(team int, encoded []byte) error {
	var view wirev1.ServiceView
	if err := view.UnmarshalVT(encoded); err != nil {
		return err
	}
	expected := f.cluster.plan.ListServiceNames(team)
	if !slices.EqualFunc(view.Services, expected, func(entry *wirev1.ServiceEntry, name string) bool { return entry.Name == name }) {
		return fmt.Errorf("view=%v, expected %v", view.Services, expected)
	}
	return nil
}

func (f *fleet) buildDial(member *device, random *rand.Rand) (*wirev1.RouterMessage, verifier) {
	p, forbidden := f.cluster.plan, random.IntN(forbiddenDialInterval) == 0
	service := &p.Services[p.DrawService(member.Device, random)]
	if forbidden {
		service = &p.Services[p.DrawForbiddenService(member.Device, random)]
	}
	sequence := member.router.allocateSequence()
	dial := &wirev1.DialRequest{Device: f.describeDevice(member), Token: member.token, Service: service.Name, Sequence: sequence, Epoch: circuitEpoch}
	if f.bare {
		// The roofline server receives the same releases as the controller.
		member.router.addCircuit(sequence)
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Dial{Dial: dial}}, func(reply *wirev1.ControllerMessage, err error) error {
		switch {
		case forbidden && errors.Is(err, apierror.PermissionDenied):
			return nil
		case forbidden:
			return fmt.Errorf("reply=%v, expected PERMISSION_DENIED for service %s", reply, service.Name)
		case err != nil:
			return err
		}
		member.router.addCircuit(sequence)
		return f.verifyTicket(reply.GetDial().GetSealedTicket(), member, service, sequence)
	}
}

// buildDialWithNewToken presents a token that the controller has not seen, as if another one had issued it.
func (f *fleet) buildDialWithNewToken(member *device, random *rand.Rand) (*wirev1.RouterMessage, verifier) {
	request, verify := f.buildDial(member, random)
	issuer, now := f.cluster.Controllers[0], time.UnixMilli(f.beacon.Load().TimeMs)
	key := token.SigningKey{ID: token.KeyID{Controller: ids.Controller(issuer.ID), Key: 1}, Private: f.cluster.signingKey}
	// After an error the token is empty, and verify reports the denial.
	request.GetDial().Token, _ = token.IssueSession(key, token.Session{
		ClusterID: f.cluster.Root.ClusterID, IdentityID: member.Identity, IdentityName: member.Name(), PublicKey: member.getPublicKey(),
		IssuedAt: now, ExpiresAt: now.Add(token.MaxSessionLifetime / 2),
	})
	return request, verify
}

// verifyTicket checks the MAC as the egress would, and every field against the plan.
func (f *fleet) verifyTicket(sealed []byte, member *device, service *plan.Service, sequence uint64) error {
	ticket, err := token.ParseTicket(sealed)
	if err != nil {
		return err
	}
	ingress, egress := member.router, f.findRouterByID(ticket.EgressId)
	isHost := func(id plan.NodeID) bool {
		host := &f.cluster.plan.Nodes[id]
		return host.ObjectID == ticket.HostId && slices.Contains(host.Routers, egress.node.ID)
	}
	switch {
	case egress == nil || !egress.ticketKey.Verify(sealed):
		return fmt.Errorf("the egress refuses ticket=%v", ticket)
	case ticket.IngressId != ingress.id() || ticket.IngressIncarnation != ingress.incarnation() || ticket.Sequence != sequence || ticket.Epoch != circuitEpoch ||
		ticket.IdentityId != uint32(member.Identity) || ticket.IdentityKeyPrefix != token.KeyPrefix(member.getPublicKey()):
		return fmt.Errorf("ticket=%v is for another circuit than sequence=%d", ticket, sequence)
	case ticket.ServiceId != uint32(service.ID) || !slices.ContainsFunc(service.Hosts, isHost) || ticket.EgressIncarnation != egress.incarnation() ||
		ticket.Binding != computeBinding(ticket.HostId, ticket.ServiceId) || ticket.OpenDeadlineMs <= f.beacon.Load().TimeMs:
		return fmt.Errorf("ticket=%v opens no terminator of service %s", ticket, service.Name)
	case len(ticket.Paths) != 2 || !f.isPath(ticket.Paths[0].Routers, ingress, egress) || !f.isPath(ticket.Paths[1].Routers, ingress, egress):
		return fmt.Errorf("ticket=%v lacks a path or a backup", ticket)
	}
	primary, backup := ticket.Paths[0].Routers, ticket.Paths[1].Routers
	if slices.ContainsFunc(primary[1:len(primary)-1], func(id uint32) bool { return slices.Contains(backup, id) }) {
		return fmt.Errorf("paths %v and %v share a transit router", primary, backup)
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
func (f *fleet) isPath(path []uint32, ingress, egress *router) bool {
	last := len(path) - 1
	if last < 2 || path[0] != ingress.id() || path[last] != egress.id() ||
		!slices.Contains(ingress.peers, f.findRouterByID(path[1])) || !slices.Contains(egress.peers, f.findRouterByID(path[last-1])) {
		return false
	}
	for i := 2; i < last; i++ {
		if inner := f.findRouterByID(path[i]); inner == nil || inner.node.Role != scenario.Transit || path[i] == path[i-1] {
			return false
		}
	}
	return true
}
