package console

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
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

func TestSummarizeNetwork(t *testing.T) {
	snapshot := buildSnapshot(t,
		&apiv1.Router{Id: 1, Name: "transit-east", Region: "east", Transit: true}, &apiv1.Router{Id: 2, Name: "transit-west", Region: "west", Transit: true},
		&apiv1.Router{Id: 3, Name: "a-online", Region: "east"}, &apiv1.Router{Id: 4, Name: "b-degraded", Region: "east"}, &apiv1.Router{Id: 5, Name: "c-offline", Region: "west"},
		&apiv1.Service{Name: "a-unhosted"}, &apiv1.Service{Name: "disabled"}, &apiv1.Service{Name: "offline"}, &apiv1.Service{Name: "online"})
	presence := Presence{
		Routers: map[ids.Router]routing.RouterStatus{1: {Alive: true}, 2: {Alive: true}, 3: {Alive: true, DeviceCount: 5}, 4: {Alive: true, DeviceCount: 2}},
		Terminators: []*apiv1.TerminatorStatus{
			{Service: "disabled", Online: true, Disabled: true}, {Service: "offline"}, {Service: "online", Online: true}, {Service: "online"},
		},
	}
	const deletedRouter = 99
	actual := SummarizeNetwork(snapshot, presence, []routing.LinkStatus{
		{From: 1, To: 2, Up: true, RoundTrip: 60 * time.Millisecond}, {From: 3, To: 1, Up: true}, {From: 3, To: 2, Up: true, RoundTrip: 70 * time.Millisecond},
		{From: 4, To: 1, Up: true}, {From: 4, To: 2}, {From: 5, To: 2}, {From: deletedRouter, To: 1},
	})
	describeTransit := func(region string) []*apiv1.RouterSummary {
		return []*apiv1.RouterSummary{{Name: "transit-" + region, Region: region, Transit: true, Health: apiv1.RouterHealth_ROUTER_HEALTH_ONLINE, LinkCount: 1, UpLinkCount: 1}}
	}
	expected := &apiv1.NetworkSummary{
		Index: 1, ServiceCount: 4, OfflineServiceCount: 3, FaultyRouterCount: 2,
		Regions: []*apiv1.RegionSummary{
			{Name: "east", TransitRouters: describeTransit("east"), OnlineEdgeCount: 1, DegradedEdgeCount: 1, DeviceCount: 7},
			{Name: "west", TransitRouters: describeTransit("west"), OfflineEdgeCount: 1},
		},
		Links: []*apiv1.RegionLink{{From: 0, To: 1, LinkCount: 3, UpLinkCount: 2, RoundTripUs: 60_000}},
		FaultyRouters: []*apiv1.RouterSummary{
			{Name: "c-offline", Region: "west", Health: apiv1.RouterHealth_ROUTER_HEALTH_OFFLINE, LinkCount: 1},
			{Name: "b-degraded", Region: "east", Health: apiv1.RouterHealth_ROUTER_HEALTH_DEGRADED, LinkCount: 2, UpLinkCount: 1},
		},
		OfflineServices: []*apiv1.OfflineService{{Name: "disabled", TerminatorCount: 1}, {Name: "offline", TerminatorCount: 1}, {Name: "a-unhosted"}},
	}
	if !proto.Equal(actual, expected) {
		t.Errorf("summary = %v\nexpected  %v", actual, expected)
	}
}

const fleetRouterCount, fleetTransitCount = 4000, 40

// buildFleet links each edge router to two transit routers.
func buildFleet(t testing.TB, regionCount int) (snapshot *store.Snapshot, links []routing.LinkStatus) {
	var routers []proto.Message
	for index := range fleetRouterCount {
		id, isTransit := ids.Router(index+1), index < fleetTransitCount
		routers = append(routers, &apiv1.Router{Id: uint32(id), Name: fmt.Sprintf("router-%d", id), Region: fmt.Sprintf("region-%d", index%regionCount), Transit: isTransit})
		if !isTransit {
			links = append(links, routing.LinkStatus{From: id, To: 1 + id%fleetTransitCount}, routing.LinkStatus{From: id, To: 1 + (id+1)%fleetTransitCount})
		}
	}
	return buildSnapshot(t, routers...), links
}

func TestSummaryIsBoundedAndCountsEveryRouter(t *testing.T) {
	for _, regionCount := range []int{3, maxRegionCount, maxRegionCount + 1, 500} {
		snapshot, links := buildFleet(t, regionCount)
		summary, routerCount := SummarizeNetwork(snapshot, Presence{}, links), 0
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
		SummarizeNetwork(snapshot, Presence{}, links)
	}
}
