package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const setUpConcurrency = 256

// fleet is every router and device of the plan.
type fleet struct {
	cluster *cluster
	routers []*router
	// routersByID is indexed by router ID, and has nil entries.
	routersByID []*router
	devices     []device
	// views caches each team's verified service view.
	views []atomic.Pointer[wirev1.LookupReply]
	// services is indexed like the plan's.
	services []hostedService
	// configurationIndex is the log index after set-up.
	configurationIndex uint64
	// subscription is Hello.feed. Without one, the routers are served as those of v0.4.1.
	subscription *wirev1.FeedSubscription
	wrongAnswer  atomic.Pointer[error]
	// keySetHash is that of the first login. A device that has logged in before sends it.
	keySetHash []byte

	beacon       atomic.Pointer[wirev1.Beacon]
	maxStatusGap atomic.Int64
	tasks        sync.WaitGroup
}

type device struct {
	*plan.Device
	router *router
	key    ed25519.PrivateKey
	// token is set once, during set-up.
	token string
	proof atomic.Pointer[loginProof]
}

func (f *fleet) findRouter(node plan.NodeID) *router {
	return f.routersByID[f.cluster.plan.Nodes[node].ObjectID]
}

func (b *benchmark) newFleet(ctx context.Context) (*fleet, error) {
	c, p := b.cluster, b.cluster.plan
	f := &fleet{
		cluster: c, routers: make([]*router, len(p.Routers)), views: make([]atomic.Pointer[wirev1.LookupReply], len(p.Teams)),
		services: make([]hostedService, len(p.Services)), configurationIndex: c.admin.Index(),
		routersByID: make([]*router, p.Nodes[p.Routers[len(p.Routers)-1]].ObjectID+1),
	}
	if b.kind == kindLargest {
		f.subscription = &wirev1.FeedSubscription{FormatVersion: feed.FormatVersion, Index: f.configurationIndex}
	}
	controllerKey := c.Controllers[0].ExchangeKey().PublicKey().Bytes()
	err := process.RunParallel(ctx, len(p.Routers), runtime.GOMAXPROCS(0), func(_ context.Context, index int) (err error) {
		created := &router{fleet: f, node: &p.Nodes[p.Routers[index]]}
		f.routers[index], f.routersByID[created.id()] = created, created
		if created.credentials, err = c.IssueRouter(created.node); err == nil {
			created.passKey, err = token.DerivePassKey(created.credentials.ExchangeKey(), controllerKey, c.Root.ClusterID)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	f.linkRouters()
	err = process.RunParallel(ctx, len(f.services), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		f.initializeService(index)
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	// Members come first in the plan.
	f.devices = make([]device, p.Scenario.Population.Identities)
	for i := range f.devices {
		member := &f.devices[i]
		member.Device, member.router = &p.Devices[i], f.findRouter(p.ListRouters(&p.Devices[i])[0])
		member.router.devices = append(member.router.devices, int32(i))
	}
	return f, process.RunParallel(ctx, len(f.devices), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		f.devices[index].key = c.DeriveKey(pki.RoleIdentity, uint32(f.devices[index].Identity))
		return ctx.Err()
	})
}

func (f *fleet) linkRouters() {
	var transits []*router
	for _, current := range f.routers {
		var dialed []*router
		if current.node.Role == scenario.Transit {
			dialed, transits = transits, append(transits, current)
		}
		for _, uplink := range current.node.Uplinks {
			dialed = append(slices.Clip(dialed), f.findRouter(uplink))
		}
		for _, peer := range dialed {
			current.peers, peer.peers = append(current.peers, peer), append(peer.peers, current)
		}
	}
}

func (f *fleet) forEachRouter(ctx context.Context, task func(context.Context, *router) error) error {
	return process.RunParallel(ctx, len(f.routers), setUpConcurrency, func(ctx context.Context, index int) error { return task(ctx, f.routers[index]) })
}

func (f *fleet) connect(ctx context.Context, address string) error {
	return f.forEachRouter(ctx, func(ctx context.Context, r *router) error {
		return retryUntilSuccess(ctx, func() error { return r.connect(ctx, address) })
	})
}

func (f *fleet) disconnect() {
	for _, r := range f.routers {
		if r.conn != nil {
			r.conn.Close()
		}
	}
	f.tasks.Wait()
}

func (f *fleet) observeStatus(status *wirev1.Status, previousAt, now clock.Instant) {
	if status.Beacon.GetTimeMs() > f.beacon.Load().GetTimeMs() {
		f.beacon.Store(status.Beacon)
	}
	for gap := int64(now.Sub(previousAt)); previousAt != 0; {
		if longest := f.maxStatusGap.Load(); gap <= longest || f.maxStatusGap.CompareAndSwap(longest, gap) {
			return
		}
	}
}

// announcePresence reports links and terminators, and returns once the controller has applied them.
func (f *fleet) announcePresence(ctx context.Context) error {
	p := f.cluster.plan
	terminators := map[*router][]*wirev1.Presence{}
	for i := range f.services {
		hosted := &f.services[i]
		for _, id := range [...]uint32{hosted.egresses.First, hosted.egresses.Second} {
			terminators[f.routersByID[id]] = append(terminators[f.routersByID[id]], hosted.presence)
		}
	}
	return f.forEachRouter(ctx, func(ctx context.Context, r *router) error {
		links := &wirev1.LinkReport{Full: true}
		for _, peer := range r.peers {
			links.Links = append(links.Links, &wirev1.LinkState{
				PeerId: peer.id(), Up: true, PeerIncarnation: peer.incarnation(), RoundTripUs: uint32(p.RoundTrip(r.node.ID, peer.node.ID).Microseconds()),
			})
		}
		r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Links{Links: links}})
		r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: &wirev1.PresenceReport{Full: true, Terminators: terminators[r]}}})
		_, err := r.call(ctx, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Heartbeat{Heartbeat: &wirev1.Heartbeat{}}})
		return err
	})
}

// loginDevices gives every device a real session.
func (f *fleet) loginDevices(ctx context.Context) error {
	err := retryUntilSuccess(ctx, func() error {
		if f.beacon.Load() == nil {
			return errors.New("the controller has sent no beacon")
		}
		return nil
	})
	if err != nil {
		return err
	}
	first, err := f.devices[0].router.call(ctx, f.newLoginRequest(&f.devices[0]))
	if err != nil {
		return err
	}
	session, err := token.ParseSession(first.GetLogin().GetToken())
	if err != nil {
		return err
	}
	f.keySetHash = session.KeySetHash
	return process.RunParallel(ctx, len(f.devices), setUpConcurrency, func(ctx context.Context, index int) error {
		member := &f.devices[index]
		reply, err := member.router.call(ctx, f.newLoginRequest(member))
		member.token = reply.GetLogin().GetToken()
		member.noteSession()
		return err
	})
}

// getPublicKey returns the second half of the private key, without a copy.
func (d *device) getPublicKey() ed25519.PublicKey { return ed25519.PublicKey(d.key[ed25519.SeedSize:]) }

// loginProof is a device's signature, which is reused while its beacon is recent.
type loginProof struct {
	beacon    *wirev1.Beacon
	signature []byte
}

// proofLifetimeMs is within the controller's limit on a beacon's age.
const proofLifetimeMs = 90_000

func (f *fleet) newLoginRequest(member *device) *wirev1.RouterMessage {
	beacon, proof := f.beacon.Load(), member.proof.Load()
	if proof == nil || beacon.TimeMs-proof.beacon.TimeMs > proofLifetimeMs-int64(member.Identity)%(proofLifetimeMs/2) {
		proof = &loginProof{beacon, token.SignLogin(member.key, f.cluster.Root.ClusterID, ids.Router(member.router.id()), beacon)}
		member.proof.Store(proof)
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Login{Login: &wirev1.LoginRequest{
		Device: f.describeDevice(member), Beacon: proof.beacon, Signature: proof.signature, Nonce: proof.signature[:16], KeySetHash: f.keySetHash,
	}}}
}

func (f *fleet) describeDevice(member *device) *wirev1.Device {
	return &wirev1.Device{
		IdentityId: uint32(member.Identity), PublicKey: member.getPublicKey(),
		CertificateExpiryMs: f.beacon.Load().TimeMs + pki.LeafLifetime.Milliseconds(),
	}
}
