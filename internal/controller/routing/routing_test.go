package routing

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const testService, testIncarnation = 1, 7

// testNetwork numbers its transit routers first. Host N has identity ID N.
type testNetwork struct {
	*Network
	t         *testing.T
	store     *store.Store
	reporters map[uint32]*Reporter
}

func newKey(id uint32) []byte { return bytes.Repeat([]byte{byte(id), byte(id >> 8)}, 16) }

func newRouter(id uint32, region string, transit bool) *apiv1.Router {
	return &apiv1.Router{Id: id, Name: fmt.Sprint("r", id), Region: region, Transit: transit, PublicKey: newKey(id), ExchangeKey: newKey(id)}
}

func newTestNetwork(t *testing.T, transitCount uint32, regions ...string) *testNetwork {
	exchangeKey, err := ecdh.X25519().NewPrivateKey(newKey(1))
	if err != nil {
		t.Fatal(err)
	}
	n := &testNetwork{Network: NewNetwork(exchangeKey, ""), t: t, store: store.New(), reporters: map[uint32]*Reporter{}}
	all := &apiv1.Selector{All: true}
	objects := []proto.Message{
		&apiv1.Service{Id: testService, Name: "wms"},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: all, Services: all},
		&apiv1.Policy{Name: "use", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Routers: all},
	}
	for i, region := range regions {
		id := uint32(i + 1)
		objects = append(objects, newRouter(id, region, id <= transitCount), &apiv1.Identity{Id: id, Name: fmt.Sprint("h", id), PublicKey: newKey(id)})
	}
	n.put(objects...)
	for id := uint32(1); int(id) <= len(regions); id++ {
		n.reporters[id], _ = n.Connect(ids.Router(id), testIncarnation, "")
		n.check(n.reporters[id].ReportLinks(&wirev1.LinkReport{Full: true}))
	}
	return n
}

func (n *testNetwork) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *testNetwork) put(objects ...proto.Message) {
	command, err := store.EncodeCommand(store.Put(objects...))
	n.check(err)
	index := n.store.Current().Index() + 1
	_, err = n.store.Apply(index, time.Time{}, command)
	n.check(err)
	n.store.Publish(index)
	n.SetRouters(n.store)
}

func (n *testNetwork) reportLink(from uint32, link *wirev1.LinkState) {
	n.check(n.reporters[from].ReportLinks(&wirev1.LinkReport{Links: []*wirev1.LinkState{link}}))
}

func (n *testNetwork) addLinks(from uint32, roundTripUs uint32, peers ...uint32) {
	for _, peer := range peers {
		n.reportLink(from, &wirev1.LinkState{PeerId: peer, Up: true, RoundTripUs: roundTripUs, PeerIncarnation: testIncarnation})
		n.reportLink(peer, &wirev1.LinkState{PeerId: from, Up: true, RoundTripUs: roundTripUs, PeerIncarnation: testIncarnation})
	}
}

// bindHost binds host N through router N.
func (n *testNetwork) bindHost(id uint32) {
	n.check(n.reporters[id].ReportPresence(&wirev1.PresenceReport{Terminators: []*wirev1.Presence{
		{ServiceId: testService, HostId: id, HostKey: newKey(id), Binding: uint64(id), Online: true},
	}}))
}

func (n *testNetwork) findRoute(ingress uint32, request *wirev1.DialRequest) (Route, error) {
	return n.reporters[ingress].FindRoute(&decision.State{Snapshot: n.store.Current(), Blocks: &decision.Blocks{}}, testService, request)
}

func (n *testNetwork) expectEgress(description string, ingress uint32, request *wirev1.DialRequest, expected ids.Router) {
	n.t.Helper()
	for range 20 {
		if route, err := n.findRoute(ingress, request); route.Egress != expected {
			n.t.Fatalf("%s: egress = %d, error = %v, expected %d", description, route.Egress, err, expected)
		}
	}
}

// isReachable is a depth-first search through transit routers, other than those of excluded.
func isReachable(links map[linkKey]bool, transitCount, from, to uint32, excluded []uint32) bool {
	visited := map[uint32]bool{from: true}
	var visit func(uint32) bool
	visit = func(router uint32) bool {
		if links[newLinkKey(ids.Router(router), ids.Router(to))] && (router != from || len(excluded) != 2) {
			return true
		}
		for next := uint32(1); next <= transitCount; next++ {
			if next != to && !visited[next] && !slices.Contains(excluded, next) && links[newLinkKey(ids.Router(router), ids.Router(next))] {
				if visited[next] = true; visit(next) {
					return true
				}
			}
		}
		return false
	}
	return visit(from)
}

func TestPathsMatchExhaustiveSearch(t *testing.T) {
	const transitCount, routerCount = 7, 10
	backupCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		n := newTestNetwork(t, transitCount, slices.Repeat([]string{"east"}, routerCount)...)
		links, density := map[linkKey]bool{}, 15+random.IntN(50)
		for transit := uint32(1); transit <= transitCount; transit++ {
			for peer := transit + 1; peer <= routerCount; peer++ {
				if random.IntN(100) < density {
					n.addLinks(transit, random.Uint32N(50_000), peer)
					links[newLinkKey(ids.Router(transit), ids.Router(peer))] = true
				}
			}
		}
		egress := 1 + random.Uint32N(routerCount)
		n.bindHost(egress)
		for ingress := uint32(1); ingress <= routerCount; ingress++ {
			if ingress == egress {
				continue
			}
			route, err := n.findRoute(ingress, nil)
			primary, backup := route.Primary.Routers(), route.Backup.Routers()
			if (err == nil) != isReachable(links, transitCount, ingress, egress, nil) ||
				err == nil && (len(backup) > 0) != isReachable(links, transitCount, ingress, egress, primary) {
				t.Fatalf("seed %d: %d to %d: primary = %v, backup = %v, error = %v, links = %v", seed, ingress, egress, primary, backup, err, links)
			}
			inner := []uint32{ingress, egress}
			for _, path := range [][]uint32{primary, backup} {
				for i := 1; i < len(path); i++ {
					if path[0] != ingress || path[len(path)-1] != egress || !links[newLinkKey(ids.Router(path[i-1]), ids.Router(path[i]))] ||
						i < len(path)-1 && slices.Contains(inner, path[i]) {
						t.Fatalf("seed %d: primary = %v and backup = %v are not disjoint paths over %v", seed, primary, backup, links)
					}
					inner = append(inner, path[i])
				}
			}
			backupCount += min(len(backup), 1)
		}
	}
	if backupCount < 500 {
		t.Errorf("backup count = %d, too few to exercise the search", backupCount)
	}
}

func TestPathsSpreadAndFollowHints(t *testing.T) {
	n := newTestNetwork(t, 3, "east", "east", "east", "east", "east")
	n.addLinks(4, 1000, 1, 2, 3)
	n.addLinks(5, 1000, 1, 2, 3)
	n.addLinks(1, 1000, 2, 3)
	n.bindHost(5)
	countTransits := func(request *wirev1.DialRequest) (counts [4]int) {
		for range 3000 {
			route, err := n.findRoute(4, request)
			if n.check(err); len(route.Primary.Routers()) != 3 {
				t.Fatalf("path = %v, expected one transit router", route.Primary.Routers())
			}
			counts[route.Primary.Routers()[1]]++
		}
		return counts
	}
	if counts := countTransits(nil); slices.Min(counts[1:]) < 700 {
		t.Errorf("counts = %v, expected about 1000 each", counts[1:])
	}
	avoided := []*wirev1.Link{{From: 1, To: 4}, {From: 2, To: 5}, {From: 4, To: 3}, {From: 4, To: 2}}
	if counts := countTransits(&wirev1.DialRequest{AvoidLinks: avoided[:2]}); counts[3] != 3000 {
		t.Errorf("counts = %v, expected only router 3", counts[1:])
	}
	n.expectEgress("hints that exclude everything", 4, &wirev1.DialRequest{AvoidLinks: avoided, AvoidEgresses: []uint32{5}, AvoidBindings: []uint64{5}}, 5)
	draining := newRouter(1, "east", true)
	draining.Draining = proto.Bool(true)
	n.put(draining)
	if counts := countTransits(nil); counts[1] != 0 {
		t.Errorf("counts = %v, expected none through the draining router", counts[1:])
	}
}

func TestLinkAndRouterPresence(t *testing.T) {
	n := newTestNetwork(t, 1, "east", "east", "east")
	n.addLinks(1, 1000, 2, 3)
	n.bindHost(3)
	expectError := func(description string, expected error) {
		t.Helper()
		if _, err := n.findRoute(2, nil); !errors.Is(err, expected) {
			t.Fatalf("%s: error = %v, expected %v", description, err, expected)
		}
	}
	up := &wirev1.LinkState{PeerId: 3, Up: true, PeerIncarnation: testIncarnation}
	n.reportLink(1, &wirev1.LinkState{PeerId: 3})
	expectError("one end reports the link down", apierror.NoPath)
	version := n.Version()
	n.reportLink(1, up)
	if expectError("both ends report it up", nil); n.Version() == version {
		t.Error("the version did not change when a link came up")
	}

	replaced := n.reporters[3]
	n.reporters[3], _ = n.Connect(3, testIncarnation, "")
	replaced.Disconnect()
	n.check(replaced.ReportPresence(&wirev1.PresenceReport{Full: true}))
	expectError("a replaced connection withdraws the terminator", nil)

	n.reporters[3].Disconnect()
	expectError("only a neighbor reaches the egress", nil)
	n.reportLink(1, &wirev1.LinkState{PeerId: 3})
	if expectError("nobody reaches the egress", apierror.NoTerminator); len(n.ListTerminators(&decision.State{Snapshot: n.store.Current(), Blocks: &decision.Blocks{}}, 0)) != 1 {
		t.Error("the offline terminator is not listed")
	}
	n.reportLink(1, up)
	expectError("the neighbor reaches the same incarnation again", nil)
	n.reportLink(1, &wirev1.LinkState{PeerId: 3, Up: true, PeerIncarnation: testIncarnation + 1})
	expectError("the egress restarted without its terminator", apierror.NoTerminator)
}

func TestSelectionOrder(t *testing.T) {
	const ingress, near, far, farthest = 4, 5, 6, 7
	n := newTestNetwork(t, 3, "east", "central", "west", "east", "east", "central", "west")
	n.addLinks(1, 30_000, 2)
	n.addLinks(1, 70_000, 3)
	n.addLinks(1, 1000, ingress, near)
	n.addLinks(2, 1000, far)
	n.addLinks(3, 1000, farthest)
	for _, id := range []uint32{farthest, far, near, ingress} {
		n.bindHost(id)
		n.expectEgress("a nearer host binds", ingress, nil, ids.Router(id))
	}
	n.put(&apiv1.HostSettings{Service: "wms", Host: "h4", Disabled: true})
	n.expectEgress("disabled host", ingress, nil, near)
	n.expectEgress("resumption on the disabled host", ingress, &wirev1.DialRequest{HostId: ingress, Binding: ingress}, ingress)
	n.expectEgress("avoided binding", ingress, &wirev1.DialRequest{AvoidBindings: []uint64{near}}, far)
	n.put(&apiv1.HostSettings{Service: "wms", Host: "h5", Cost: 50})
	n.expectEgress("cost above the distance", ingress, nil, far)
	n.put(&apiv1.HostSettings{Service: "wms", Host: "h6", Precedence: apiv1.Precedence_PRECEDENCE_STANDBY})
	n.expectEgress("standby host", ingress, nil, near)
	n.put(&apiv1.HostSettings{Service: "wms", Host: "h7", Precedence: apiv1.Precedence_PRECEDENCE_PREFERRED})
	n.expectEgress("preferred host", ingress, nil, farthest)
	n.put(&apiv1.Identity{Name: "h7", PublicKey: newKey(99)})
	n.expectEgress("host with a replaced key", ingress, nil, near)
}

func TestSelectionFavorsLessLoad(t *testing.T) {
	n := newTestNetwork(t, 1, "east", "east", "east", "east")
	n.addLinks(1, 1000, 2, 3, 4)
	for id, load := range map[uint32]uint32{3: 9000, 4: 1000} {
		n.bindHost(id)
		n.reporters[id].ReportLoad(&wirev1.Heartbeat{CircuitCount: load})
	}
	counts := map[ids.Router]int{}
	for range 10_000 {
		route, err := n.findRoute(2, nil)
		n.check(err)
		counts[route.Egress]++
	}
	if counts[3] < 700 || counts[3] > 1300 {
		t.Errorf("counts = %v, expected about a tenth on router 3", counts)
	}
}

func TestPlan(t *testing.T) {
	const transitCount = 8
	regions := slices.Concat(slices.Repeat([]string{"east"}, transitCount-1), []string{"west", "west"}, slices.Repeat([]string{"east"}, 200))
	n := newTestNetwork(t, transitCount, regions...)
	explicit := newRouter(10, "east", false)
	explicit.Uplinks = []string{"r8"}
	n.put(explicit)
	listDialed := func(plan *Plan, id ids.Router) (dialed []uint32) {
		for _, peer := range n.BuildRouterConfig(plan, id).Peers {
			if !slices.ContainsFunc(n.BuildRouterConfig(plan, ids.Router(peer.Id)).Peers, func(back *wirev1.LinkPeer) bool { return back.Id == uint32(id) && back.Dial != peer.Dial }) {
				t.Fatalf("exactly one of routers %d and %d must dial the other", id, peer.Id)
			}
			if peer.Dial {
				dialed = append(dialed, peer.Id)
			}
		}
		return dialed
	}
	before := NewPlan(n.store.Current())
	if mesh, west, listed := listDialed(before, 1), listDialed(before, 9), listDialed(before, 10); len(mesh) != transitCount-1 || len(west) != 3 || west[0] != 8 || !slices.Equal(listed, []uint32{8}) {
		t.Errorf("mesh = %v, uplinks in a region with one transit router = %v, explicit uplinks = %v", mesh, west, listed)
	}
	n.put(newRouter(1, "north", true))
	after := NewPlan(n.store.Current())
	for id := ids.Router(11); int(id) <= len(regions); id++ {
		previous, current := listDialed(before, id), listDialed(after, id)
		kept := slices.DeleteFunc(slices.Clone(previous), func(transit uint32) bool { return transit == 1 })
		if len(current) != 3 || slices.Contains(current, 8) || !slices.Equal(current[:len(kept)], kept) {
			t.Errorf("router %d: uplinks changed from %v to %v, expected only router 1 to be replaced", id, previous, current)
		}
	}
}
