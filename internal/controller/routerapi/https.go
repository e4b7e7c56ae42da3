package routerapi

import (
	"context"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi/schedule"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// httpsLaneCount gives HTTPS clients together the share of that many routers.
const httpsLaneCount = 64

// Authenticate checks an identity's certificate against committed state and blocks.
func (g *Gateway) Authenticate(peer pki.Peer) (store.Identity, error) {
	device, err := decision.NewDevice(peer)
	if err != nil {
		return store.Identity{}, err
	}
	state := g.ReadState()
	return state.AuthenticateDevice(device)
}

// Login issues a session to the holder of a client certificate. idToken is for staff identities.
func (g *Gateway) Login(ctx context.Context, peer pki.Peer, idToken string) (*wirev1.LoginReply, error) {
	return runScheduled(ctx, g, "login", peer, func(state *decision.State, device *wirev1.Device) (*wirev1.LoginReply, error) {
		return g.LoginWithCertificate(state, device, idToken)
	})
}

// Lookup returns the service view of the holder of a client certificate. It does not wait for minIndex.
func (g *Gateway) Lookup(ctx context.Context, peer pki.Peer, minIndex uint64) (*wirev1.LookupReply, error) {
	return runScheduled(ctx, g, "lookup", peer, func(state *decision.State, device *wirev1.Device) (*wirev1.LookupReply, error) {
		identity, err := state.AuthenticateForLookup(&wirev1.LookupRequest{Device: device, MinIndex: minIndex})
		if err != nil {
			return nil, err
		}
		return state.ReadView(identity.ID, nil), nil
	})
}

// Renew issues a new certificate for the key of an identity or a router. idToken is for staff identities.
func (g *Gateway) Renew(ctx context.Context, peer pki.Peer, idToken string) (*wirev1.RenewReply, error) {
	return runScheduled(ctx, g, "renew", peer, func(state *decision.State, device *wirev1.Device) (*wirev1.RenewReply, error) {
		if device == nil {
			return g.RenewThroughRouter(state, peer, &wirev1.RenewRequest{})
		}
		return g.RenewWithCertificate(state, device, idToken)
	})
}

// runScheduled subjects an HTTPS request to the same overload control as a router's. Only a renewal may come from a peer that is no device.
func runScheduled[Reply any](ctx context.Context, g *Gateway, name string, peer pki.Peer,
	decide func(*decision.State, *wirev1.Device) (*Reply, error)) (*Reply, error) {
	device, err := decision.NewDevice(peer)
	if err != nil && name != "renew" {
		return nil, err
	}
	var reply *Reply
	result := make(chan error, 1)
	run := func(_ *transport.Batch, err error) {
		if err == nil {
			state := g.ReadState()
			reply, err = decide(&state, device)
			g.auditDecision(&state, name, device, requestOrigin{}, "", "", err)
		}
		result <- err
	}
	arrivedAt, identity := g.options.ReadClock(), device.GetIdentityId()
	source, kind := &g.httpsSources[identity%httpsLaneCount], findOperation(name)
	if err := source.budgets.admit(identity, kind.budget, arrivedAt); err != nil {
		result <- err
	} else {
		g.scheduler.Submit(&source.lanes, schedule.Task{Run: run, Class: kind.class, Identity: identity, ArrivedAt: arrivedAt})
	}
	select {
	case err := <-result:
		g.countRequest(name, err, arrivedAt)
		return reply, err
	case <-ctx.Done():
		return nil, apierror.New(apierror.Unavailable, "the request was canceled: %v", ctx.Err())
	case <-g.ctx.Done():
		return nil, apierror.New(apierror.Unavailable, "the controller is stopping")
	}
}
