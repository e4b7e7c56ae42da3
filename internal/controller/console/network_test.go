package console

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func buildSnapshot(t testing.TB, bodies ...proto.Message) *store.Snapshot {
	t.Helper()
	snapshot, index := store.Empty(), uint64(0)
	for batch := range slices.Chunk(bodies, 50_000) {
		index++
		var err error
		if snapshot, _, err = snapshot.Apply(index, store.Put(batch...)); err != nil {
			t.Fatal(err)
		}
	}
	return snapshot
}

// fakeNetwork has no paths.
type fakeNetwork struct {
	routers     []routing.RouterStatus
	links       []routing.LinkStatus
	terminators []routing.TerminatorStatus
}

func (n fakeNetwork) ListRouters() []routing.RouterStatus         { return n.routers }
func (n fakeNetwork) ListLinks() []routing.LinkStatus             { return slices.Clone(n.links) }
func (n fakeNetwork) ListTerminators() []routing.TerminatorStatus { return n.terminators }

func (fakeNetwork) FindPath(ids.Router, ids.Service, string) ([]ids.Router, error) {
	return nil, apierror.NoPath
}

// newView blocks the identity with ID 1.
func newView(snapshot *store.Snapshot, network fakeNetwork) *diagnosis.View {
	state := decision.State{Snapshot: snapshot, Blocks: decision.NewBlocks([]ids.Identity{1})}
	return diagnosis.NewView("c1", state, network, presence.NewTable(func() int64 { return 1 }), 1)
}

func newRouter(id uint32, name, region string, isTransit bool) *apiv1.Router {
	key := binary.BigEndian.AppendUint32(make([]byte, 28), id)
	return &apiv1.Router{Id: id, Name: name, Region: region, Transit: isTransit, PublicKey: key, ExchangeKey: key}
}

func TestSummarizeNetwork(t *testing.T) {
	snapshot := buildSnapshot(t,
		newRouter(1, "transit-east", "east", true), newRouter(2, "transit-west", "west", true), newRouter(3, "a-online", "east", false),
		newRouter(4, "b-degraded", "east", false), newRouter(5, "c-offline", "west", false), newRouter(6, "b-isolated", "west", false),
		&apiv1.Router{Id: 7, Name: "unenrolled", Region: "south"},
		&apiv1.Service{Id: 1, Name: "unhosted"}, &apiv1.Service{Id: 2, Name: "disabled"}, &apiv1.Service{Id: 3, Name: "offline"}, &apiv1.Service{Id: 4, Name: "online"},
		&apiv1.Terminator{Name: "t2", Service: "disabled", Router: "a-online", Target: "a:1", Disabled: true},
		&apiv1.Terminator{Name: "t3", Service: "offline", Router: "a-online", Target: "b:1"},
		&apiv1.Terminator{Name: "t4", Service: "online", Router: "a-online", Target: "c:1"})
	const deletedRouter = 99
	actual := SummarizeNetwork(newView(snapshot, fakeNetwork{
		routers: []routing.RouterStatus{
			{ID: 1, Alive: true, Connected: true}, {ID: 2, Alive: true, Connected: true}, {ID: 3, Alive: true, Connected: true, DeviceCount: 5},
			{ID: 4, Alive: true, Connected: true, DeviceCount: 2}, {ID: 6, Alive: true, Connected: true},
		},
		terminators: []routing.TerminatorStatus{
			{Service: 2, Router: 3, Instance: "t2", Online: true, Allowed: true}, {Service: 4, Router: 3, Instance: "t4", Online: true, Allowed: true},
		},
		links: []routing.LinkStatus{
			{From: 1, To: 2, Up: true, RoundTrip: 60 * time.Millisecond}, {From: 3, To: 1, Up: true}, {From: 3, To: 2, Up: true, RoundTrip: 70 * time.Millisecond},
			{From: 4, To: 1, Up: true}, {From: 4, To: 2}, {From: 5, To: 2}, {From: 6, To: 2}, {From: deletedRouter, To: 1},
		},
	}), nil)
	describeTransit := func(region string) []*apiv1.RouterSummary {
		return []*apiv1.RouterSummary{{Name: "transit-" + region, Region: region, Transit: true, State: "online", Health: apiv1.RouterHealth_ROUTER_HEALTH_ONLINE, LinkCount: 1, UpLinkCount: 1}}
	}
	describeOffline := func(service, terminator, target, detail string) *apiv1.OfflineService {
		return &apiv1.OfflineService{Name: service, TerminatorCount: 1, HostCount: 1, Hosts: []*apiv1.ServiceHost{{Name: terminator, Target: target, Routers: []string{"a-online"}, Detail: detail}}}
	}
	expected := &apiv1.NetworkSummary{
		Index: 1, Controller: "c1", ServiceCount: 4, OfflineServiceCount: 2, FaultyRouterCount: 3,
		Connectivity: &apiv1.Connectivity{
			State: apiv1.ConnectivityState_CONNECTIVITY_STATE_PARTIAL, RouterCount: 6, OnlineRouterCount: 5, TransitCount: 2, OnlineTransitCount: 2, IsolatedRouterCount: 1,
			Summary: "Router c-offline is offline, and router b-isolated is cut off from the transit routers, which affects 0 devices.",
		},
		Regions: []*apiv1.RegionSummary{
			{Name: "east", TransitRouters: describeTransit("east"), OnlineEdgeCount: 1, DegradedEdgeCount: 1, DeviceCount: 7},
			{Name: "west", TransitRouters: describeTransit("west"), OfflineEdgeCount: 1, DegradedEdgeCount: 1},
		},
		Links:       []*apiv1.RegionLink{{From: 0, To: 1, LinkCount: 3, UpLinkCount: 2, RoundTripUs: 60_000, MaxRoundTripUs: 70_000}},
		SlowestLink: &apiv1.LinkStatus{Name: "a-online/transit-west", From: "a-online", To: "transit-west", Up: true, RoundTripUs: 70_000},
		FaultyRouters: []*apiv1.RouterSummary{
			{Name: "c-offline", State: "offline", Region: "west", Health: apiv1.RouterHealth_ROUTER_HEALTH_OFFLINE, LinkCount: 1},
			{Name: "b-isolated", State: "cut off", Region: "west", Health: apiv1.RouterHealth_ROUTER_HEALTH_ISOLATED, LinkCount: 1},
			{Name: "b-degraded", State: "degraded", Region: "east", Health: apiv1.RouterHealth_ROUTER_HEALTH_DEGRADED, LinkCount: 2, UpLinkCount: 1},
		},
		OfflineServices: []*apiv1.OfflineService{
			describeOffline("disabled", "t2", "a:1", "terminator t2 is disabled"),
			describeOffline("offline", "t3", "b:1", "terminator t3 is down: its target b:1 does not answer router a-online"),
		},
		UnhostedServices: []string{"unhosted"}, UnhostedServiceCount: 1, UnenrolledRouters: []string{"unenrolled"}, UnenrolledRouterCount: 1,
	}
	expected.Verdict = &apiv1.Verdict{
		Severity: apiv1.Severity_SEVERITY_WARNING, Headline: "Devices can connect, but 2 services are offline", Detail: expected.Connectivity.Summary, NextStep: actual.Connectivity.NextStep,
	}
	actual.Connectivity.NextStep = ""
	for _, service := range actual.OfflineServices {
		service.Hosts[0].NextStep = ""
	}
	if !proto.Equal(actual, expected) {
		t.Errorf("summary = %v\nexpected  %v", actual, expected)
	}
}

func TestSummaryListsDegradedServicesAndAvoidedNodes(t *testing.T) {
	bodies := []proto.Message{newRouter(1, "edge", "east", false), &apiv1.Service{Id: 1, Name: "wms"}, &apiv1.Service{Id: 2, Name: "maintained"}}
	network := fakeNetwork{routers: []routing.RouterStatus{{ID: 1, Alive: true, Connected: true, IngressCircuitCount: 7, Avoidances: []*wirev1.Avoidance{
		{Kind: wirev1.AvoidedKind_AVOIDED_KIND_ROUTER, Id: 1, Reason: wirev1.AvoidanceReason_AVOIDANCE_REASON_STALLS, AgeMs: 1, DelayMs: 60},
	}}}}
	for index, service := range []string{"wms", "maintained"} {
		bodies = append(bodies, &apiv1.Terminator{Name: service + "-up", Service: service, Router: "edge", Target: "a:1"},
			&apiv1.Terminator{Name: service + "-down", Service: service, Router: "edge", Target: "b:1", Disabled: service == "maintained"})
		network.terminators = append(network.terminators, routing.TerminatorStatus{Service: ids.Service(index + 1), Router: 1, Instance: service + "-up", Online: true, Allowed: true})
	}
	summary := SummarizeNetwork(newView(buildSnapshot(t, bodies...), network), nil)
	if verdict := summary.Verdict; verdict.Severity != apiv1.Severity_SEVERITY_WARNING || verdict.Headline != "Devices can connect, but a host of 1 service is down" {
		t.Errorf("verdict = %v, expected a warning of one service", verdict)
	}
	if services := summary.DegradedServices; len(services) != 1 || services[0].OnlineHostCount != 1 || services[0].Hosts[0].Name != "wms-down" {
		t.Errorf("degraded_services = %v, expected wms with one online host, and wms-down first", services)
	}
	expected := &apiv1.AvoidedNode{
		Kind: "router", Name: "edge", Cause: "its process stalls", NextStep: "check its processors and its CPU quota", AgeMs: 1, DelayMs: 60, Reporters: []string{"edge"}, ReporterCount: 1,
	}
	if summary.AvoidedNodeCount != 1 || !proto.Equal(summary.AvoidedNodes[0], expected) || summary.Regions[0].CircuitCount != 7 {
		t.Errorf("avoided_nodes = %v and regions = %v, expected %v and circuit_count=7", summary.AvoidedNodes, summary.Regions, expected)
	}
}

const fleetRouterCount, fleetTransitCount = 4000, 40

// buildFleet links each edge router to two transit routers.
func buildFleet(t testing.TB, regionCount int) (snapshot *store.Snapshot, links []routing.LinkStatus) {
	var routers []proto.Message
	for index := range fleetRouterCount {
		id, isTransit := ids.Router(index+1), index < fleetTransitCount
		routers = append(routers, newRouter(uint32(id), fmt.Sprintf("router-%d", id), fmt.Sprintf("region-%d", index%regionCount), isTransit))
		if !isTransit {
			links = append(links, routing.LinkStatus{From: id, To: 1 + id%fleetTransitCount}, routing.LinkStatus{From: id, To: 1 + (id+1)%fleetTransitCount})
		}
	}
	return buildSnapshot(t, routers...), links
}

func TestSummaryIsBoundedAndCountsEveryRouter(t *testing.T) {
	for _, regionCount := range []int{3, maxRegionCount, maxRegionCount + 1, 500} {
		snapshot, links := buildFleet(t, regionCount)
		summary, routerCount := SummarizeNetwork(newView(snapshot, fakeNetwork{links: links}), nil), 0
		for _, region := range summary.Regions {
			routerCount += len(region.TransitRouters) + int(region.OfflineEdgeCount)
		}
		if len(summary.Regions) != min(regionCount, maxRegionCount) || routerCount != fleetRouterCount || summary.FaultyRouterCount != fleetRouterCount {
			t.Errorf("regionCount=%d: %d regions hold %d routers, of which %d are faulty", regionCount, len(summary.Regions), routerCount, summary.FaultyRouterCount)
		}
		if size := proto.Size(summary); size > 8<<10 || !summary.FaultyRouters[fleetTransitCount-1].Transit {
			t.Errorf("regionCount=%d: size = %d bytes, expected at most 8 KiB with transit routers listed first", regionCount, size)
		}
	}
}

func BenchmarkSummarizeNetwork(b *testing.B) {
	snapshot, links := buildFleet(b, 3)
	for b.Loop() {
		SummarizeNetwork(newView(snapshot, fakeNetwork{links: links}), nil)
	}
}

func (fakeNetwork) ListHostTerminators(ids.Service, ids.Identity) []routing.TerminatorStatus {
	return nil
}
func (fakeNetwork) ScanHostTerminators(ids.Service) iter.Seq[[]routing.TerminatorStatus] {
	return slices.Values([][]routing.TerminatorStatus{})
}
