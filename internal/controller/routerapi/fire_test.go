package routerapi

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

var (
	// fireRegions gives the east 60% of the access and transit routers.
	fireRegions     = []string{"east", "central", "west", "east", "east"}
	firePositionsUs = map[string]int{"east": 0, "central": 30_000, "west": 70_000}
)

type fireSize struct {
	transitCount, hostingCount, accessCount, hostCount, serviceCount int
	// ticketCount is the number of services that each access router caches.
	ticketCount int
	// hasFeed is false for routers of v0.4.1.
	hasFeed bool
}

// fireRouter is the Wire and the Executor of one router's connection.
type fireRouter struct {
	network     *fireNetwork
	config      *apiv1.Router
	incarnation uint64
	conn        *Connection
	terminators []*wirev1.Presence
	services    []uint32
	// silentAt is when the router lost power, or 0.
	silentAt clock.Instant
	// changes holds the announcements of each service.
	changes map[uint32][]*wirev1.ServiceChange
}

func (r *fireRouter) SendMessage(_ *transport.Batch, _ protocol.Flow, _ protocol.Flags, message protocol.Message) error {
	size, err := message.MarshalToSizedBufferVT(make([]byte, message.SizeVT()))
	if status := message.(*wirev1.ControllerMessage).GetStatus(); status != nil {
		r.network.statusSize += size
		if r.changes != nil {
			for _, change := range status.Changes.GetPresence() {
				r.changes[change.ServiceId] = append(r.changes[change.ServiceId], change)
			}
		}
	}
	return err
}

func (r *fireRouter) LastReceived() clock.Instant   { return cmp.Or(r.silentAt, r.network.now) }
func (*fireRouter) QueueSize() int                  { return 0 }
func (*fireRouter) CloseAfterFlush(time.Duration)   {}
func (*fireRouter) Close()                          {}
func (*fireRouter) Submit(request *Request)         { request.Run(nil, nil) }
func (*fireRouter) RunAtIndex(_ uint64, run func()) { run() }

func (*fireRouter) RunAfterReadIndex(run func(isConfirmed bool)) { run(true) }

// fireNetwork runs the steps of one gateway on a simulated clock, with the topology of data-center-fire.yaml.
type fireNetwork struct {
	*fixture
	hasFeed                     bool
	random                      *rand.Rand
	now                         clock.Instant
	routers, access, dataCenter []*fireRouter
	// routeKeys holds the egresses of each listener, by service ID.
	routeKeys map[uint32][]*wirev1.RouteKey
	// events holds what happens in each coming minStepPause.
	events [][]func()
	// statusSize sums all statuses, and largestRoundSize is the most that one round to all routers has had.
	statusSize, largestRoundSize int
	durations                    map[string]time.Duration
}

func newFireNetwork(size fireSize) *fireNetwork {
	f := &fixture{store: store.New(), controller: must(must(pki.NewRoot(testTime)).IssueController(1, "c1", nil, testTime))}
	f.setLease(0, 0)
	n := &fireNetwork{fixture: f, hasFeed: size.hasFeed, random: rand.New(rand.NewPCG(1, 1)), now: 1, routeKeys: map[uint32][]*wirev1.RouteKey{}, durations: map[string]time.Duration{}}
	all := &apiv1.Selector{All: true}
	objects := []proto.Message{
		&apiv1.Controller{Id: 1, Name: "c1", Region: "west", Address: "127.0.0.1:1", NodeKey: f.controller.PublicKey(),
			ExchangeKey: f.controller.ExchangeKey().PublicKey().Bytes(), IssuerKey: f.controller.Issuer.PublicKey(), SigningKeys: f.listSigningKeys(1)},
		&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: all, Services: all},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: all, Services: all},
		&apiv1.Policy{Name: "use", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Routers: all},
	}
	addRouters := func(count int, regions []string, isTransit bool) []*fireRouter {
		for index := range count {
			id, key := uint32(len(n.routers)+1), getPublicKey(pki.GenerateKey())
			config := &apiv1.Router{Id: id, Name: fmt.Sprint("r", id), Region: regions[index%len(regions)], Transit: isTransit, PublicKey: key, ExchangeKey: key}
			objects, n.routers = append(objects, config), append(n.routers, &fireRouter{network: n, config: config})
		}
		return n.routers[len(n.routers)-count:]
	}
	addRouters(size.transitCount, fireRegions, true)
	hosting := addRouters(size.hostingCount, fireRegions[:3], false)
	n.dataCenter = slices.DeleteFunc(slices.Clone(n.routers), func(r *fireRouter) bool { return r.config.Region != "east" })
	n.access = addRouters(size.accessCount, fireRegions, false)
	hostKeys := make([]ed25519.PrivateKey, size.hostCount)
	for index := range hostKeys {
		hostKeys[index] = pki.GenerateKey()
		objects = append(objects, &apiv1.Identity{Id: uint32(index + 1), Name: fmt.Sprint("h", index), PublicKey: getPublicKey(hostKeys[index])})
	}
	for index := range 3 * size.serviceCount {
		id, host := uint32(index/3+1), index%size.hostCount
		name, key, handshakeKey := fmt.Sprint("s", id), getPublicKey(hostKeys[host]), fmt.Appendf(nil, "%065d", index)
		if index%3 == 0 {
			objects = append(objects, &apiv1.Service{Id: id, Name: name})
		}
		binding := protocol.DeriveBinding(key, handshakeKey)
		presence := &wirev1.Presence{
			ServiceId: id, HostId: uint32(host + 1), HostKey: key, Binding: uint64(binding), Online: true,
			HandshakeKey: handshakeKey, Proof: token.SignListener(hostKeys[host], f.controller.ClusterID, name, binding, handshakeKey),
		}
		first, second := hosting[host%(len(hosting)/2)], hosting[host%(len(hosting)/2)+len(hosting)/2]
		first.terminators, second.terminators = append(first.terminators, presence), append(second.terminators, presence)
		n.routeKeys[id] = append(n.routeKeys[id], &wirev1.RouteKey{First: first.config.Id, Second: second.config.Id})
	}
	for _, r := range n.access {
		for _, index := range n.random.Perm(size.serviceCount)[:size.ticketCount] {
			r.services = append(r.services, uint32(index+1))
		}
	}
	for batch := range slices.Chunk(objects, 1000) {
		f.apply(store.Put(batch...))
	}
	f.gateway = New(Options{
		Credentials: f.controller, Store: f.store, Lease: f, Witness: f, Blocks: f, Logger: slog.New(slog.DiscardHandler),
		Incarnation: 1, ReadClock: func() clock.Instant { return n.now }, Observer: ignoringObserver{}, Audit: func(AuditEvent) {},
	})
	n.startRouters(n.routers)
	n.runFor(30 * time.Second)
	return n
}

func (n *fireNetwork) measure(name string, step func()) {
	startedAt := time.Now()
	step()
	n.durations[name] += time.Since(startedAt)
}

func (n *fireNetwork) send(name string, r *fireRouter, message *wirev1.RouterMessage) {
	encoded := must(message.MarshalVT())
	n.measure(name, func() { must(0, r.conn.Receive(encoded, nil)) })
}

// schedule runs event at a random time between earliest and latest from now.
func (n *fireNetwork) schedule(earliest, latest time.Duration, event func()) {
	step := int((earliest + time.Duration(n.random.Int64N(int64(latest-earliest)))) / minStepPause)
	n.events = append(n.events, make([][]func(), max(0, step+1-len(n.events)))...)
	n.events[step] = append(n.events[step], event)
}

func (n *fireNetwork) runFor(duration time.Duration) {
	isUrgent := false
	for elapsed := time.Duration(0); elapsed < duration; elapsed += minStepPause {
		n.now = n.now.Add(minStepPause)
		if len(n.events) > 0 {
			for _, event := range n.events[0] {
				event()
			}
			n.events = n.events[1:]
		}
		n.measure("collect", func() {
			outdatesRoutes, _ := n.gateway.CollectChanges()
			isUrgent = isUrgent || outdatesRoutes
		})
		if elapsed%protocol.StatusInterval == 0 || isUrgent && elapsed%earlyStatusInterval == 0 {
			isUrgent = false
			previousSize := n.statusSize
			n.measure("statuses", func() { n.gateway.SendStatuses(n.gateway.listConnections()) })
			n.largestRoundSize = max(n.largestRoundSize, n.statusSize-previousSize)
		}
	}
}

func (n *fireNetwork) listPeers(r *fireRouter) (peers []*fireRouter) {
	for _, peer := range n.gateway.network.BuildRouterConfig(n.gateway.network.UpdatePlan(n.store.Current()), ids.Router(r.config.Id)).Peers {
		peers = append(peers, n.routers[peer.Id-1])
	}
	return peers
}

func (n *fireNetwork) reportLink(from, to *fireRouter, isUp bool) {
	distanceUs := firePositionsUs[from.config.Region] - firePositionsUs[to.config.Region]
	link := &wirev1.LinkState{PeerId: to.config.Id, Up: isUp, PeerIncarnation: to.incarnation, RoundTripUs: uint32(max(3000, distanceUs, -distanceUs) + n.random.IntN(500))}
	n.send("links", from, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Links{Links: &wirev1.LinkReport{Links: []*wirev1.LinkState{link}}}})
}

// startRouters connects routers within a second. Their links and listeners follow within three more.
func (n *fireNetwork) startRouters(routers []*fireRouter) {
	for _, r := range routers {
		r.incarnation++
		n.schedule(0, time.Second, func() {
			r.silentAt = 0
			peer := pki.Peer{Role: pki.RoleRouter, ID: r.config.Id, Name: r.config.Name, PublicKey: r.config.PublicKey, NotAfter: testTime.Add(time.Hour)}
			hello := &wirev1.Hello{Incarnation: r.incarnation}
			if n.hasFeed {
				hello.Feed = &wirev1.FeedSubscription{FormatVersion: feed.FormatVersion, Index: n.store.Current().Index()}
			}
			n.measure("connect", func() { r.conn = must(n.gateway.Accept(peer, hello, r, r)) })
			n.send("links", r, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Links{Links: &wirev1.LinkReport{Full: true}}})
			n.send("presence", r, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: &wirev1.PresenceReport{Full: true}}})
			n.send("connect", r, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Subscription{Subscription: &wirev1.Subscription{Full: true, ServiceIds: r.services}}})
		})
		for _, peer := range n.listPeers(r) {
			n.schedule(time.Second, 4*time.Second, func() { n.reportLink(r, peer, true); n.reportLink(peer, r, true) })
		}
		for batch := range slices.Chunk(r.terminators, 1) {
			n.schedule(time.Second, 4*time.Second, func() {
				n.send("presence", r, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Presence{Presence: &wirev1.PresenceReport{Terminators: batch}}})
			})
		}
	}
}

// powerOffDataCenter silences the east's transit and hosting routers. Their neighbors notice at different times.
func (n *fireNetwork) powerOffDataCenter() {
	for _, r := range n.dataCenter {
		r.silentAt = n.now
		n.schedule(protocol.CloseTimeout, protocol.CloseTimeout+protocol.StatusInterval, func() { n.measure("connect", r.conn.Release) })
	}
	for _, r := range n.dataCenter {
		for _, peer := range n.listPeers(r) {
			if peer.silentAt == 0 {
				n.schedule(100*time.Millisecond, 2*time.Second, func() { n.reportLink(peer, r, false) })
			}
		}
	}
}

// requestRoutes has each access router ask for 72 entries, in 6 requests.
func (n *fireNetwork) requestRoutes() {
	for _, r := range n.access {
		for services := range slices.Chunk(r.services[:24], 4) {
			request := &wirev1.RouteRequest{}
			for _, id := range services {
				request.Keys = append(request.Keys, n.routeKeys[id]...)
			}
			n.schedule(0, 6*time.Second, func() {
				n.send("routes", r, &wirev1.RouterMessage{RequestId: 1, Body: &wirev1.RouterMessage_Routes{Routes: request}})
			})
		}
	}
}

func TestRouterIsToldOnlyOfChangesToItsServices(t *testing.T) {
	const serviceCount, ticketCount = 40, 5
	n := newFireNetwork(fireSize{transitCount: 10, hostingCount: 12, accessCount: 3, hostCount: 12, serviceCount: serviceCount, ticketCount: ticketCount})
	subscribed, unfiltered, late := n.access[0], n.access[1], n.access[2]
	subscribe := func(r *fireRouter, subscription *wirev1.Subscription) {
		n.send("connect", r, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Subscription{Subscription: subscription}})
	}
	subscribe(unfiltered, &wirev1.Subscription{ServiceIds: make([]uint32, maxSubscribedCount)})
	subscribe(late, &wirev1.Subscription{Full: true})
	for _, r := range n.access {
		r.changes = map[uint32][]*wirev1.ServiceChange{}
	}
	n.powerOffDataCenter()
	n.runFor(3 * time.Second)
	if len(late.changes) > 0 {
		t.Errorf("changes = %v with an empty subscription", late.changes)
	}
	subscribe(late, &wirev1.Subscription{ServiceIds: late.services})
	n.runFor(30 * time.Second)
	for r, expectedCount := range map[*fireRouter]int{subscribed: ticketCount, unfiltered: serviceCount, late: ticketCount} {
		if len(r.changes) != expectedCount {
			t.Errorf("%s was told of service_count=%d, expected %d", r.config.Name, len(r.changes), expectedCount)
		}
		for _, id := range r.services {
			changes := r.changes[id]
			if len(changes) != 2 || len(changes[0].LostTerminators) != 2 || len(changes[0].LiveTags) != 4 {
				t.Errorf("%s got changes = %v, expected the loss of one listener, and the end of its retention", r.config.Name, changes)
			}
		}
	}
}

// BenchmarkDataCenterFire reports one controller's processor time for each kind of work, at the reference size.
func BenchmarkDataCenterFire(b *testing.B) {
	b.Run("routers=current", func(b *testing.B) { measureDataCenterFire(b, true) })
	b.Run("routers=v0.4.1", func(b *testing.B) { measureDataCenterFire(b, false) })
}

func measureDataCenterFire(b *testing.B, hasFeed bool) {
	n := newFireNetwork(fireSize{transitCount: 60, hostingCount: 240, accessCount: 3700, hostCount: 1200, serviceCount: 4000, ticketCount: 325, hasFeed: hasFeed})
	runPhase := func(phase string) {
		n.statusSize, n.largestRoundSize, n.durations = 0, 0, map[string]time.Duration{}
		n.requestRoutes()
		n.runFor(20 * time.Second)
		b.ReportMetric(float64(n.statusSize)/1e6, phase+"-statuses-MB")
		b.ReportMetric(float64(n.largestRoundSize)/1e6, phase+"-largest-round-MB")
		for name, duration := range n.durations {
			b.ReportMetric(float64(duration.Milliseconds()), phase+"-"+name+"-ms")
		}
	}
	for b.Loop() {
		n.powerOffDataCenter()
		runPhase("fire")
		n.startRouters(n.dataCenter)
		for _, r := range n.access {
			n.schedule(2*time.Second, 6*time.Second, func() {
				n.send("tickets", r, &wirev1.RouterMessage{RequestId: 1, Body: &wirev1.RouterMessage_Tickets{Tickets: &wirev1.TicketRequest{ServiceIds: r.services[:32]}}})
			})
		}
		runPhase("return")
	}
}
