package gateway

import (
	"context"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway/schedule"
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
	device, err := decision.NewDevice(peer)
	if err != nil {
		return nil, err
	}
	return runScheduled(ctx, g, operationLogin, device, func(state *decision.State) (*wirev1.LoginReply, error) {
		return g.LoginWithCertificate(state, device, idToken)
	})
}

// Lookup returns the service view of the holder of a client certificate.
func (g *Gateway) Lookup(ctx context.Context, peer pki.Peer, minIndex uint64, digest []byte) (*wirev1.LookupReply, error) {
	device, err := decision.NewDevice(peer)
	if err != nil {
		return nil, err
	}
	// The lookup reports STALE_REPLICA itself, after it has checked the lease.
	_, _ = g.WaitForIndex(ctx, minIndex)
	return runScheduled(ctx, g, operationLookup, device, func(state *decision.State) (*wirev1.LookupReply, error) {
		return g.Authority.Lookup(state, &wirev1.LookupRequest{Device: device, MinIndex: minIndex, Digest: digest}, false)
	})
}

// Renew issues a new certificate for the key of an identity or a router. idToken is for staff identities.
func (g *Gateway) Renew(ctx context.Context, peer pki.Peer, idToken string) (*wirev1.RenewReply, error) {
	// Any other role leaves device nil, and must then authenticate as a router.
	device, _ := decision.NewDevice(peer)
	return runScheduled(ctx, g, operationRenew, device, func(state *decision.State) (*wirev1.RenewReply, error) {
		if device == nil {
			return g.RenewRouter(state, peer)
		}
		return g.RenewWithCertificate(state, device, idToken)
	})
}

// runScheduled subjects an HTTPS request to the same overload control as a router's.
func runScheduled[Reply any](ctx context.Context, g *Gateway, kind operation, device *wirev1.Device,
	decide func(*decision.State) (*Reply, error)) (*Reply, error) {
	var reply *Reply
	result := make(chan error, 1)
	run := func(_ *transport.Batch, err error) {
		if err == nil {
			state := g.ReadState()
			reply, err = decide(&state)
			g.auditDecision(&state, kind, device, "", "", err)
		}
		result <- err
	}
	arrivedAt, identity := g.options.ReadClock(), device.GetIdentityId()
	source, rule := &g.httpsSources[identity%httpsLaneCount], handlings[kind]
	if err := source.budgets.admit(identity, rule.budget, arrivedAt); err != nil {
		result <- err
	} else {
		g.scheduler.Submit(&source.lanes, schedule.Task{Run: run, Class: rule.class, Identity: identity, ArrivedAt: arrivedAt})
	}
	select {
	case err := <-result:
		g.metrics.observe(kind, err, g.options.ReadClock().Sub(arrivedAt))
		return reply, err
	case <-ctx.Done():
		return nil, apierror.New(apierror.Unavailable, "the request was canceled: %v", ctx.Err())
	case <-g.ctx.Done():
		return nil, apierror.New(apierror.Unavailable, "the controller is stopping")
	}
}
