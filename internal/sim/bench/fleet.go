package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	setUpConcurrency    = 256
	delegateBatchLength = 512
)

// fleet is every router and device of the plan.
type fleet struct {
	cluster *cluster
	routers []*router
	// routersByID is indexed by router ID, and has nil entries.
	routersByID []*router
	devices     []device
	// views caches each team's verified service view.
	views []atomic.Pointer[wirev1.LookupReply]
	// bare means that the server is the roofline, whose answers have no meaning.
	bare bool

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
		routersByID: make([]*router, p.Nodes[p.Routers[len(p.Routers)-1]].ObjectID+1),
	}
	controllerKey := c.Controllers[0].ExchangeKey().PublicKey().Bytes()
	err := process.RunParallel(ctx, len(p.Routers), runtime.GOMAXPROCS(0), func(_ context.Context, index int) (err error) {
		created := &router{fleet: f, node: &p.Nodes[p.Routers[index]]}
		f.routers[index], f.routersByID[created.id()] = created, created
		if created.credentials, err = c.IssueRouter(created.node); err == nil {
			created.ticketKey, err = token.DeriveTicketKey(created.credentials.ExchangeKey(), controllerKey, c.Root.ClusterID)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	f.linkRouters()
	// Members come first in the plan.
	f.devices = make([]device, p.Scenario.Population.Identities)
	for i := range f.devices {
		member := &f.devices[i]
		member.Device, member.router = &p.Devices[i], f.findRouter(p.ListRouters(&p.Devices[i])[0])
		member.router.devices = append(member.router.devices, member)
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

// computeBinding gives each host one listener for each of its services.
func computeBinding(host, service uint32) uint64 { return uint64(host)<<32 | uint64(service) }

// announcePresence reports links and terminators, and returns once the controller has applied them.
func (f *fleet) announcePresence(ctx context.Context) error {
	p := f.cluster.plan
	terminators := map[*router][]*wirev1.Presence{}
	for _, id := range p.Hosts {
		host := &p.Nodes[id]
		hostKey := f.cluster.DeriveKey(pki.RoleIdentity, host.ObjectID).Public().(ed25519.PublicKey)
		for _, egress := range host.Routers {
			for _, index := range host.Services {
				service := uint32(p.Services[index].ID)
				terminators[f.findRouter(egress)] = append(terminators[f.findRouter(egress)], &wirev1.Presence{
					ServiceId: service, HostId: host.ObjectID, HostKey: hostKey, Instance: host.Name, Binding: computeBinding(host.ObjectID, service), Online: true,
				})
			}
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
		return r.verifyDigest(ctx)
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
	return process.RunParallel(ctx, len(f.devices), setUpConcurrency, func(ctx context.Context, index int) error {
		member := &f.devices[index]
		reply, err := member.router.call(ctx, f.newLoginRequest(member))
		member.token = reply.GetLogin().GetToken()
		return err
	})
}

// delegateCircuits makes about circuitCount circuits live, as a takeover would.
func (f *fleet) delegateCircuits(ctx context.Context, circuitCount int) error {
	p, index := f.cluster.plan, f.cluster.admin.Index()
	return f.forEachRouter(ctx, func(ctx context.Context, r *router) error {
		random := p.NewRandom("circuits", int(r.id()))
		target := (circuitCount*len(r.devices) + random.IntN(len(f.devices))) / len(f.devices)
		r.mutex.Lock()
		r.circuitTarget = target
		r.mutex.Unlock()
		for remaining := target; remaining > 0; remaining -= delegateBatchLength {
			request := &wirev1.DelegateRequest{}
			for range min(remaining, delegateBatchLength) {
				member := r.devices[random.IntN(len(r.devices))]
				service := &p.Services[p.DrawService(member.Device, random)]
				host := &p.Nodes[service.Hosts[0]]
				egress := f.findRouter(host.Routers[random.IntN(len(host.Routers))])
				record := &wirev1.CircuitRecord{
					Sequence: r.allocateSequence(), Epoch: circuitEpoch, Path: []uint32{r.id(), r.peers[0].id(), egress.peers[0].id(), egress.id()},
					Access: &wirev1.Access{
						IdentityId: uint32(member.Identity), IdentityKeyPrefix: token.KeyPrefix(member.getPublicKey()),
						ServiceId: uint32(service.ID), HostId: host.ObjectID, Index: index,
					},
				}
				request.Circuits = append(request.Circuits, record)
				r.addCircuit(record.Sequence)
			}
			reply, err := r.call(ctx, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Delegate{Delegate: request}})
			if err != nil || reply.GetDelegate().GetRevoke() != nil {
				return errors.Join(fmt.Errorf("%w: the controller refused circuits of router %s", errWrongAnswer, r.node.Name), err)
			}
		}
		return nil
	})
}

func (f *fleet) verifyDigests(ctx context.Context) error {
	return f.forEachRouter(ctx, func(ctx context.Context, r *router) error { return r.verifyDigest(ctx) })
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
		Device: f.describeDevice(member), Beacon: proof.beacon, Signature: proof.signature,
	}}}
}

func (f *fleet) describeDevice(member *device) *wirev1.Device {
	return &wirev1.Device{
		IdentityId: uint32(member.Identity), PublicKey: member.getPublicKey(),
		CertificateExpiryMs: f.beacon.Load().TimeMs + pki.LeafLifetime.Milliseconds(),
	}
}
