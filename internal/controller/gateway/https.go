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

// httpsSource stands for one router in the scheduling of HTTPS requests.
type httpsSource struct {
	lanes   [schedule.ClassCount]schedule.Lane
	budgets budgets
}

// Authenticate checks an identity's certificate against committed state and blocks.
func (g *Gateway) Authenticate(peer pki.Peer) (store.Identity, error) {
	device, err := decision.NewDevice(peer)
	if err != nil {
		return store.Identity{}, err
	}
	state := g.authority.ReadState()
	return state.AuthenticateDevice(device)
}

// WaitForIndex returns a snapshot at minIndex or later, or STALE_REPLICA after a short wait.
func (g *Gateway) WaitForIndex(ctx context.Context, minIndex uint64) (*store.Snapshot, error) {
	return g.authority.WaitForIndex(ctx, minIndex)
}

// Login issues a session to the holder of a client certificate. idToken is for staff identities.
func (g *Gateway) Login(ctx context.Context, peer pki.Peer, idToken string) (*wirev1.LoginReply, error) {
	device, err := decision.NewDevice(peer)
	if err != nil {
		return nil, err
	}
	return runScheduled(ctx, g, operationLogin, device, func(state *decision.State) (*wirev1.LoginReply, error) {
		return g.authority.LoginWithCertificate(state, device, idToken)
	})
}

// Lookup returns the service view of the holder of a client certificate.
func (g *Gateway) Lookup(ctx context.Context, peer pki.Peer, minIndex uint64, digest []byte) (*wirev1.LookupReply, error) {
	device, err := decision.NewDevice(peer)
	if err != nil {
		return nil, err
	}
	// The lookup reports STALE_REPLICA itself, after it has checked the lease.
	_, _ = g.authority.WaitForIndex(ctx, minIndex)
	return runScheduled(ctx, g, operationLookup, device, func(state *decision.State) (*wirev1.LookupReply, error) {
		return state.LookupWithCertificate(&wirev1.LookupRequest{Device: device, MinIndex: minIndex, Digest: digest})
	})
}

// Renew issues a new certificate for the key of an identity or a router. idToken is for staff identities.
func (g *Gateway) Renew(ctx context.Context, peer pki.Peer, idToken string) (*wirev1.RenewReply, error) {
	// Any other role leaves device nil, and must then authenticate as a router.
	device, _ := decision.NewDevice(peer)
	return runScheduled(ctx, g, operationRenew, device, func(state *decision.State) (*wirev1.RenewReply, error) {
		if device == nil {
			return g.authority.RenewRouter(state, peer)
		}
		return g.authority.RenewWithCertificate(state, device, idToken)
	})
}

// call is a schedule.Task whose submitter waits for its result.
type call struct {
	run    func() error
	result chan error
}

func (c *call) Run(*transport.Batch)                 { c.result <- c.run() }
func (c *call) Refuse(_ *transport.Batch, err error) { c.result <- err }

// runScheduled subjects an HTTPS request to the same overload control as a router's.
func runScheduled[Reply any](ctx context.Context, g *Gateway, kind operation, device *wirev1.Device,
	decide func(*decision.State) (*Reply, error)) (*Reply, error) {
	var reply *Reply
	task := &call{result: make(chan error, 1), run: func() (err error) {
		state := g.authority.ReadState()
		reply, err = decide(&state)
		g.auditDecision(&state, kind, device, "", "", err)
		return err
	}}
	arrivedAt, identity := g.readClock(), device.GetIdentityId()
	source, rule := &g.httpsSources[identity%httpsLaneCount], handlings[kind]
	if err := source.budgets.admit(identity, rule.budget, arrivedAt); err != nil {
		task.Refuse(nil, err)
	} else {
		g.scheduler.Submit(&source.lanes[rule.class], schedule.Request{Task: task, Class: rule.class, Identity: identity, ArrivedAt: arrivedAt})
	}
	select {
	case err := <-task.result:
		g.metrics.observe(kind, err, g.readClock().Sub(arrivedAt))
		return reply, err
	case <-ctx.Done():
		return nil, apierror.New(apierror.Unavailable, "the request was canceled: %v", ctx.Err())
	case <-g.ctx.Done():
		return nil, apierror.New(apierror.Unavailable, "the controller is stopping")
	}
}
