package routerapi

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const firstFleetID = 100

// recordingWire keeps the digest of the last status. It receives nothing.
type recordingWire struct {
	directoryDigest uint64
	isClosed        bool
}

func (w *recordingWire) SendMessage(_ *transport.Batch, _ protocol.Flow, _ protocol.Flags, message protocol.Message) error {
	if status := message.(*wirev1.ControllerMessage).GetStatus(); status != nil {
		w.directoryDigest = status.DirectoryDigest
	}
	return nil
}

func (*recordingWire) QueueSize() int                  { return 0 }
func (*recordingWire) LastReceived() clock.Instant     { return 1 }
func (w *recordingWire) CloseAfterFlush(time.Duration) { w.isClosed = true }
func (w *recordingWire) Close()                        { w.isClosed = true }

// steppedFleet is a gateway that is not started, with a connection from each of its own routers.
type steppedFleet struct {
	*fixture
	stepped     *Gateway
	now         clock.Instant
	connections []*Connection
	wires       []*recordingWire
}

func newFleetRouter(index int, region string, isTransit bool) *apiv1.Router {
	key := fmt.Appendf(nil, "%032d", index)
	return &apiv1.Router{Id: uint32(firstFleetID + index), Name: fmt.Sprint("fleet-", index), Region: region, Transit: isTransit, PublicKey: key, ExchangeKey: key}
}

func newSteppedFleet(t *testing.T, routers []proto.Message) *steppedFleet {
	f := &steppedFleet{fixture: newFixture(t), now: 1}
	f.apply(store.Put(routers...))
	options := f.gateway.options
	options.ReadClock, options.Logger = func() clock.Instant { return f.now }, slog.New(slog.DiscardHandler)
	f.stepped = New(options)
	for _, router := range routers {
		f.connect(router.(*apiv1.Router), "address:1")
	}
	for range 2 {
		f.stepped.CollectChanges()
		f.now = f.now.Add(time.Minute)
	}
	f.stepped.PushConfigs()
	return f
}

func (f *steppedFleet) connect(router *apiv1.Router, address string) {
	peer := pki.Peer{Role: pki.RoleRouter, ID: router.Id, Name: router.Name, PublicKey: router.PublicKey, NotAfter: testTime.Add(pki.LeafLifetime)}
	wire := new(recordingWire)
	f.connections = append(f.connections, must(f.stepped.Accept(peer, &wirev1.Hello{Incarnation: 1, Address: address}, wire, nil)))
	f.wires = append(f.wires, wire)
}

func listEdgeRouters(count int) (routers []proto.Message) {
	for index := range count {
		routers = append(routers, newFleetRouter(index, "east", false))
	}
	return routers
}

func TestNewAddressReachesIngressesInTurns(t *testing.T) {
	const routerCount, tickCount = 10 * digestRoundSize, 11
	f := newSteppedFleet(t, listEdgeRouters(routerCount))
	runTick := func(tick int) {
		f.setLease(0, time.Duration(tick)*protocol.StatusInterval)
		f.stepped.advanceAddressDigests(f.connections)
		f.stepped.SendStatuses(f.connections)
	}
	runTick(0)
	previousDigest, previousCount := f.wires[1].directoryDigest, 0
	f.connect(newFleetRouter(0, "east", false), "moved:1")
	for tick := 1; tick <= tickCount; tick++ {
		runTick(tick)
		toldCount := 0
		for _, wire := range f.wires[:routerCount] {
			if wire.directoryDigest != previousDigest {
				toldCount++
			}
		}
		if toldCount > previousCount+digestRoundSize || tick == tickCount && toldCount != routerCount {
			t.Fatalf("tick=%d: told_count=%d after %d, expected at most %d more, and all %d in the end", tick, toldCount, previousCount, digestRoundSize, routerCount)
		}
		previousCount = toldCount
	}
}

func TestBusyReaderIsNotSilent(t *testing.T) {
	f := newSteppedFleet(t, listEdgeRouters(2))
	f.connections[0].isReaderBusy.Store(true)
	for range 2 * maxSilentTickCount {
		f.now = f.now.Add(protocol.StatusInterval)
		f.stepped.RunTick(f.now)
	}
	if f.wires[0].isClosed || !f.wires[1].isClosed {
		t.Errorf("is_closed is %t with a busy reader and %t with an idle one", f.wires[0].isClosed, f.wires[1].isClosed)
	}
}

// Five regions lie on a line. Each has one transit router, and the last router is an edge router of the first region.
func TestLeaderCommitsNeighborsThatItHasMeasuredTwice(t *testing.T) {
	const regionCount = 5
	var routers []proto.Message
	for index := range regionCount + 1 {
		routers = append(routers, newFleetRouter(index, fmt.Sprint("g", index%regionCount), index < regionCount))
	}
	f := newSteppedFleet(t, routers)
	for from := range uint32(regionCount) {
		report := &wirev1.LinkReport{Full: true}
		for to := range uint32(regionCount) {
			report.Links = append(report.Links, &wirev1.LinkState{PeerId: firstFleetID + to, Up: true, PeerIncarnation: 1, RoundTripUs: 10_000 * (max(from, to) - min(from, to))})
		}
		if err := f.connections[from].reporter.ReportLinks(report); err != nil {
			t.Fatal(err)
		}
	}
	requireNoUpdate := func(reason string, callCount int) {
		t.Helper()
		for range callCount {
			if update := f.stepped.BuildNeighborUpdate(); len(update.Puts) > 0 {
				t.Fatalf("%s: update = %v, expected none", reason, update)
			}
		}
	}
	setQuorum := func(hasQuorum bool) {
		status := f.Status()
		status.Quorum = hasQuorum
		f.status.Store(&status)
	}
	setQuorum(true)
	requireNoUpdate("beside controllers of the previous release", 2)
	f.apply(store.BuildActivation())
	setQuorum(false)
	requireNoUpdate("without quorum", 2)
	setQuorum(true)
	requireNoUpdate("after one measurement", 1)
	f.apply(store.Put(&apiv1.ClusterSettings{ClusterId: "test"}))
	f.apply(f.stepped.BuildNeighborUpdate())
	requireNoUpdate("after the commit", 2)
	var uplinks []ids.Router
	for _, link := range f.stepped.ListLinks() {
		if link.From == firstFleetID+regionCount {
			uplinks = append(uplinks, link.To-firstFleetID)
		}
	}
	if fmt.Sprint(uplinks) != "[0 1 2]" {
		t.Errorf("the edge router of region 0 has uplinks in regions %v, expected 0, 1 and 2", uplinks)
	}
}

func TestDirectoryPrefersRouterWithTheDevicesAddress(t *testing.T) {
	f := newFixture(t)
	f.apply(store.Put(append(listEdgeRouters(200), &apiv1.Policy{
		Name: "use-all", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: &apiv1.Selector{All: true}, Routers: &apiv1.Selector{All: true},
	})...))
	f.gateway.network.UpdatePlan(f.store.Current())
	for index := range 200 {
		f.gateway.network.Connect(ids.Router(firstFleetID+index), &wirev1.Hello{Incarnation: 1, Address: "elsewhere:1"}, clock.ReadProcessClock)
	}
	// Only this router connects over loopback.
	f.connectRouter(egressID)
	f.waitUntil("the router with the device's address is listed first", func() bool {
		return f.gateway.BuildDirectory(new(f.gateway.ReadState()), DirectoryRequest{Identity: deviceID, SourceAddress: "127.0.0.1:49152"}).Routers[0].Name == "egress"
	})
}
