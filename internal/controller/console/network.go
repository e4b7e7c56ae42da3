package console

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	maxRegionCount      = 12
	pageLength          = 100
	maxSummaryHostCount = 3
	mergedRegionName    = "other regions"
)

var severities = map[apiv1.RouterHealth]int{
	apiv1.RouterHealth_ROUTER_HEALTH_DEGRADED: 1,
	apiv1.RouterHealth_ROUTER_HEALTH_ISOLATED: 2,
	apiv1.RouterHealth_ROUTER_HEALTH_OFFLINE:  3,
}

// SummarizeNetwork aggregates edge routers and links by region, and lists what is faulty.
func SummarizeNetwork(view *diagnosis.View, offsets map[string]uint32) *apiv1.NetworkSummary {
	snapshot, topology := view.Snapshot, view.Topology()
	summary := &apiv1.NetworkSummary{
		Index: snapshot.Index(), Controller: view.Controller(), Connectivity: view.SummarizeConnectivity(),
		ServiceCount: uint32(snapshot.Count(apiv1.Kind_KIND_SERVICE)), IdentityCount: uint32(snapshot.Count(apiv1.Kind_KIND_IDENTITY)),
	}
	var regionIndexes map[string]uint32
	summary.Regions, regionIndexes = listRegions(snapshot)
	summary.Links, summary.SlowestLink = countLinks(topology, regionIndexes), findSlowestLink(view)

	var (
		faulty     []*apiv1.RouterSummary
		unenrolled []string
	)
	for configured := range snapshot.Routers() {
		id := ids.Router(configured.Id)
		router := topology.Routers[id]
		if router.Health == apiv1.RouterHealth_ROUTER_HEALTH_NOT_ENROLLED {
			unenrolled = append(unenrolled, router.Name)
			continue
		}
		addRouter(summary.Regions[regionIndexes[router.Region]], router, view.Routers[id])
		if router.Health != apiv1.RouterHealth_ROUTER_HEALTH_ONLINE {
			faulty = append(faulty, router)
		}
	}
	slices.SortStableFunc(faulty, func(a, b *apiv1.RouterSummary) int {
		return cmp.Or(ordered.CompareBools(b.Transit, a.Transit), cmp.Compare(severities[b.Health], severities[a.Health]),
			cmp.Compare(b.AffectedDeviceCount, a.AffectedDeviceCount))
	})
	summary.FaultyRouters, summary.FaultyRouterCount = selectPage(faulty, offsets["faultyRouters"])
	summary.UnenrolledRouters, summary.UnenrolledRouterCount = selectPage(unenrolled, offsets["unenrolledRouters"])
	addServices(summary, view, offsets)
	var avoidances []*diagnosis.Avoidance
	avoidances, summary.AvoidedNodeCount = selectPage(view.ListAvoidances(), offsets["avoidedNodes"])
	for _, avoided := range avoidances {
		summary.AvoidedNodes = append(summary.AvoidedNodes, view.DescribeAvoidedNode(avoided))
	}
	summary.Verdict = diagnosis.JudgeNetwork(summary)
	return summary
}

// listRegions returns the largest regions in name order, then one for all others
// if needed, and the index of every region's name in that list. It omits a region with no enrolled router.
func listRegions(snapshot *store.Snapshot) (regions []*apiv1.RegionSummary, indexes map[string]uint32) {
	routerCounts := map[string]int{}
	for router := range snapshot.Routers() {
		if len(router.PublicKey) > 0 {
			routerCounts[router.Region]++
		}
	}
	names := slices.SortedFunc(maps.Keys(routerCounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(routerCounts[b], routerCounts[a]), cmp.Compare(a, b))
	})
	separateCount := len(names)
	if separateCount > maxRegionCount {
		separateCount = maxRegionCount - 1
	}
	slices.Sort(names[:separateCount])
	indexes = map[string]uint32{}
	for index, name := range names {
		indexes[name] = uint32(min(index, separateCount))
		if index < separateCount {
			regions = append(regions, &apiv1.RegionSummary{Name: name})
		}
	}
	if separateCount < len(names) {
		regions = append(regions, &apiv1.RegionSummary{Name: mergedRegionName})
	}
	return regions, indexes
}

// countLinks returns the links between regions.
func countLinks(topology *diagnosis.Topology, regionIndexes map[string]uint32) []*apiv1.RegionLink {
	var byPair [maxRegionCount][maxRegionCount]*apiv1.RegionLink
	var regionLinks []*apiv1.RegionLink
	for _, link := range topology.Links {
		first, second := topology.Routers[link.From], topology.Routers[link.To]
		firstRegion, secondRegion := regionIndexes[first.Region], regionIndexes[second.Region]
		from, to := min(firstRegion, secondRegion), max(firstRegion, secondRegion)
		if from == to {
			continue
		}
		if byPair[from][to] == nil {
			byPair[from][to] = &apiv1.RegionLink{From: from, To: to}
			regionLinks = append(regionLinks, byPair[from][to])
		}
		total := byPair[from][to]
		total.LinkCount++
		if roundTripUs := uint32(link.RoundTrip.Microseconds()); link.Up {
			if total.UpLinkCount++; total.UpLinkCount == 1 || roundTripUs < total.RoundTripUs {
				total.RoundTripUs = roundTripUs
			}
			total.MaxRoundTripUs = max(total.MaxRoundTripUs, roundTripUs)
		}
	}
	return regionLinks
}

// findSlowestLink returns nil if no link is up.
func findSlowestLink(view *diagnosis.View) *apiv1.LinkStatus {
	var slowest routing.LinkStatus
	for _, link := range view.Topology().Links {
		if link.Up && (!slowest.Up || link.RoundTrip > slowest.RoundTrip) {
			slowest = link
		}
	}
	if !slowest.Up {
		return nil
	}
	return view.DescribeLink(slowest)
}

func addRouter(region *apiv1.RegionSummary, router *apiv1.RouterSummary, status routing.RouterStatus) {
	region.DeviceCount += status.DeviceCount
	region.CircuitCount += status.IngressCircuitCount
	switch {
	case router.Transit:
		region.TransitRouters = append(region.TransitRouters, router)
	case router.Health == apiv1.RouterHealth_ROUTER_HEALTH_OFFLINE:
		region.OfflineEdgeCount++
	case router.Health == apiv1.RouterHealth_ROUTER_HEALTH_ONLINE:
		region.OnlineEdgeCount++
	default:
		region.DegradedEdgeCount++
	}
}

func addServices(summary *apiv1.NetworkSummary, view *diagnosis.View, offsets map[string]uint32) {
	byState := map[apiv1.ServiceState][]string{}
	var degraded []string
	for service := range view.Snapshot.Services() {
		state := view.ReadServiceState(ids.Service(service.Id))
		byState[state] = append(byState[state], service.Name)
		if view.IsUnconfirmed(ids.Service(service.Id)) {
			summary.UnconfirmedServiceCount++
		}
		if view.IsDegraded(ids.Service(service.Id)) {
			degraded = append(degraded, service.Name)
		}
	}
	summary.UnhostedServices, summary.UnhostedServiceCount = selectPage(byState[apiv1.ServiceState_SERVICE_STATE_NEVER_HOSTED], offsets["unhostedServices"])
	summary.OfflineServices, summary.OfflineServiceCount = describeFaultyServices(view, byState[apiv1.ServiceState_SERVICE_STATE_OFFLINE], offsets["offlineServices"])
	summary.DegradedServices, summary.DegradedServiceCount = describeFaultyServices(view, degraded, offsets["degradedServices"])
}

// describeFaultyServices returns the page of names that starts at offset, and the number of all.
func describeFaultyServices(view *diagnosis.View, names []string, offset uint32) (services []*apiv1.OfflineService, totalCount uint32) {
	names, totalCount = selectPage(names, offset)
	for _, name := range names {
		id := ids.Service(view.Snapshot.ServiceByName(name).Id)
		counts := view.CountHosts(id)
		services = append(services, &apiv1.OfflineService{
			Name: name, TerminatorCount: uint32(counts.Terminators), HostCount: uint32(counts.Total), OnlineHostCount: uint32(counts.Reachable),
			Hosts: view.DescribeHosts(id, 0, maxSummaryHostCount),
		})
	}
	return services, totalCount
}

// selectPage returns up to pageLength items from offset on, and the number of all.
func selectPage[Item any](items []Item, offset uint32) (page []Item, totalCount uint32) {
	totalCount = uint32(len(items))
	page = items[min(offset, totalCount):]
	return page[:min(len(page), pageLength)], totalCount
}
