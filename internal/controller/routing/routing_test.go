package routing

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const testService, testIncarnation = 1, 7

// testNetwork numbers its transit routers first. Host N has identity ID N.
type testNetwork struct {
	*Network
	t         testing.TB
	store     *store.Store
	reporters map[uint32]*Reporter
	now       clock.Instant
	// lastHeard holds the routers that have fallen silent.
	lastHeard map[uint32]clock.Instant
}

func newKey(id uint32) []byte { return bytes.Repeat([]byte{byte(id), byte(id >> 8)}, 16) }

func newRouter(id uint32, region string, transit bool) *apiv1.Router {
	return &apiv1.Router{Id: id, Name: fmt.Sprint("r", id), Region: region, Transit: transit, PublicKey: newKey(id), ExchangeKey: newKey(id)}
}

func newTestNetwork(t testing.TB, transitCount uint32, regions ...string) *testNetwork {
	n := &testNetwork{t: t, now: 1, lastHeard: map[uint32]clock.Instant{}, store: store.New(), reporters: map[uint32]*Reporter{}}
	n.Network = NewNetwork(&pki.Credentials{ID: 1, Key: pki.GenerateKey()}, func() clock.Instant { return n.now })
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
		n.connect(id, testIncarnation)
	}
	n.isWarm.Store(true)
	return n
}

func (n *testNetwork) connect(id uint32, incarnation uint64) {
	delete(n.lastHeard, id)
	n.reporters[id], _ = n.Connect(ids.Router(id), &wirev1.Hello{Incarnation: incarnation}, func() clock.Instant { return cmp.Or(n.lastHeard[id], n.now) })
	n.check(n.reporters[id].ReportLinks(&wirev1.LinkReport{Full: true}))
}

func (n *testNetwork) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *testNetwork) put(objects ...proto.Message) {
	n.check(n.commit(store.Put(objects...)))
	n.UpdatePlan(n.store.Current())
}

// commit does not update the plan.
func (n *testNetwork) commit(transaction *apiv1.Transaction) error {
	command, err := store.EncodeCommand(transaction)
	n.check(err)
	index := n.store.Current().Index() + 1
	_, err = n.store.Apply(index, time.Time{}, command)
	n.store.Publish(index)
	return err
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

// bindHost binds host N, with binding N, through each of routers.
func (n *testNetwork) bindHost(host uint32, routers ...uint32) {
	for _, router := range routers {
		n.check(n.reporters[router].ReportPresence(&wirev1.PresenceReport{Terminators: []*wirev1.Presence{
			{ServiceId: testService, HostId: host, HostKey: newKey(host), Binding: uint64(host), Online: true},
		}}))
	}
}

// SignListener implements ListenerSigner without checking the proof.
func (n *testNetwork) SignService(state *decision.State, _ *apiv1.Service) (*decision.Statement, error) {
	return &decision.Statement{ExpiryMs: state.ServeDeadlineMs()}, nil
}

func (n *testNetwork) SignListener(*decision.State, *decision.Listener) (*decision.Statement, error) {
	return &decision.Statement{}, nil
}

var noBlocks = decision.NewBlocks(nil)

func (n *testNetwork) readState() *decision.State {
	return &decision.State{Status: lease.Status{Ready: true}, Snapshot: n.store.Current(), Blocks: noBlocks}
}

func (n *testNetwork) buildOffer(ingress uint32, binding ids.Binding) (Offer, error) {
	batch := n.NewTicketBatch(n.readState(), n, ids.Router(ingress))
	offer, err := batch.BuildOffer(testService, "", binding)
	n.check(err)
	return offer, batch.CheckOffer(&offer)
}

func (n *testNetwork) expectDial(description string, ingress uint32, expected error) {
	n.t.Helper()
	if _, err := n.buildOffer(ingress, 0); !errors.Is(err, expected) {
		n.t.Fatalf("%s: error = %v, expected %v", description, err, expected)
	}
}

// collectAfter advances the clock, and returns the changes since the last call.
func (n *testNetwork) collectAfter(elapsed time.Duration) *wirev1.Changes {
	n.now = n.now.Add(elapsed)
	return cmp.Or(n.CollectChanges(n.readState()), &wirev1.Changes{})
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
	before := n.UpdatePlan(n.store.Current())
	if mesh, west, listed := listDialed(before, 1), listDialed(before, 9), listDialed(before, 10); len(mesh) != transitCount-1 || len(west) != 3 || west[0] != 8 || !slices.Equal(listed, []uint32{8}) {
		t.Errorf("mesh = %v, uplinks in a region with one transit router = %v, explicit uplinks = %v", mesh, west, listed)
	}
	n.put(newRouter(1, "north", true))
	after := n.UpdatePlan(n.store.Current())
	for id := ids.Router(11); int(id) <= len(regions); id++ {
		previous, current := listDialed(before, id), listDialed(after, id)
		kept := slices.DeleteFunc(slices.Clone(previous), func(transit uint32) bool { return transit == 1 })
		lacksKept := slices.ContainsFunc(kept, func(transit uint32) bool { return !slices.Contains(current, transit) })
		if len(previous) != 3 || !slices.Contains(previous, 8) || len(current) != 4 || !slices.Contains(current, 1) || lacksKept {
			t.Errorf("router %d: uplinks changed from %v to %v, expected two in the east, routers 1 and 8, and no other change", id, previous, current)
		}
	}
}
