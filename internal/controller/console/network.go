package console

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	maxRegionCount   = 12
	maxListedCount   = 100
	mergedRegionName = "other regions"
)

// Presence is one controller's view of what is online.
type Presence struct {
	Routers     map[ids.Router]routing.RouterStatus
	Terminators []*apiv1.TerminatorStatus
}

// SummarizeNetwork aggregates edge routers and links by region, and lists what is faulty.
func SummarizeNetwork(snapshot *store.Snapshot, presence Presence, links []routing.LinkStatus) *apiv1.NetworkSummary {
	summary := &apiv1.NetworkSummary{
		Index:        snapshot.Index(),
		ServiceCount: uint32(snapshot.Count(apiv1.Kind_KIND_SERVICE)), IdentityCount: uint32(snapshot.Count(apiv1.Kind_KIND_IDENTITY)),
	}
	var regionIndexes map[string]uint32
	summary.Regions, regionIndexes = listRegions(snapshot)
	routers := map[ids.Router]*apiv1.RouterSummary{}
	for router := range snapshot.Routers() {
		routers[ids.Router(router.Id)] = &apiv1.RouterSummary{Name: router.Name, Region: router.Region, Transit: router.Transit, Draining: router.GetDraining()}
	}
	summary.Links = countLinks(links, routers, regionIndexes)

	var faulty []*apiv1.RouterSummary
	for configured := range snapshot.Routers() {
		router, status := routers[ids.Router(configured.Id)], presence.Routers[ids.Router(configured.Id)]
		addRouter(summary.Regions[regionIndexes[router.Region]], router, status)
		if router.Health != apiv1.RouterHealth_ROUTER_HEALTH_ONLINE {
			faulty = append(faulty, router)
		}
	}
	slices.SortStableFunc(faulty, func(a, b *apiv1.RouterSummary) int {
		return cmp.Or(compareTrueFirst(a.Transit, b.Transit), cmp.Compare(b.Health, a.Health))
	})
	summary.FaultyRouters, summary.FaultyRouterCount = truncateList(faulty)
	summary.OfflineServices, summary.OfflineServiceCount = truncateList(listOfflineServices(snapshot, presence))
	return summary
}

// listRegions returns the largest regions in name order, then one for all others
// if needed, and the index of every region's name in that list.
func listRegions(snapshot *store.Snapshot) (regions []*apiv1.RegionSummary, indexes map[string]uint32) {
	routerCounts := map[string]int{}
	for router := range snapshot.Routers() {
		routerCounts[router.Region]++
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

// countLinks sets the link counts of routers, and returns the links between regions.
func countLinks(links []routing.LinkStatus, routers map[ids.Router]*apiv1.RouterSummary, regionIndexes map[string]uint32) []*apiv1.RegionLink {
	var byPair [maxRegionCount][maxRegionCount]*apiv1.RegionLink
	var regionLinks []*apiv1.RegionLink
	for _, link := range links {
		first, second := routers[link.From], routers[link.To]
		if first == nil || second == nil {
			continue
		}
		countUplink(first, second, link.Up)
		countUplink(second, first, link.Up)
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
		}
	}
	return regionLinks
}

// countUplink ignores a link to an edge router, so that one site's outage does
// not mark its transit routers as degraded.
func countUplink(router, peer *apiv1.RouterSummary, up bool) {
	if !peer.Transit {
		return
	}
	router.LinkCount++
	if up {
		router.UpLinkCount++
	}
}

// addRouter sets router.Health and adds router to region.
func addRouter(region *apiv1.RegionSummary, router *apiv1.RouterSummary, status routing.RouterStatus) {
	var edgeCount *uint32
	switch {
	case !status.Alive:
		router.Health, edgeCount = apiv1.RouterHealth_ROUTER_HEALTH_OFFLINE, &region.OfflineEdgeCount
	case router.UpLinkCount < router.LinkCount:
		router.Health, edgeCount = apiv1.RouterHealth_ROUTER_HEALTH_DEGRADED, &region.DegradedEdgeCount
	default:
		router.Health, edgeCount = apiv1.RouterHealth_ROUTER_HEALTH_ONLINE, &region.OnlineEdgeCount
	}
	region.DeviceCount += status.DeviceCount
	if router.Transit {
		region.TransitRouters = append(region.TransitRouters, router)
	} else {
		*edgeCount++
	}
}

// findOnlineServices returns the names of the services that have a usable terminator.
func (p Presence) findOnlineServices() map[string]bool {
	online := map[string]bool{}
	for _, terminator := range p.Terminators {
		if terminator.Online && !terminator.Disabled {
			online[terminator.Service] = true
		}
	}
	return online
}

func listOfflineServices(snapshot *store.Snapshot, presence Presence) (offline []*apiv1.OfflineService) {
	online, terminatorCounts := presence.findOnlineServices(), map[string]uint32{}
	for _, terminator := range presence.Terminators {
		terminatorCounts[terminator.Service]++
	}
	for service := range snapshot.Services() {
		if !online[service.Name] {
			offline = append(offline, &apiv1.OfflineService{Name: service.Name, TerminatorCount: terminatorCounts[service.Name]})
		}
	}
	slices.SortStableFunc(offline, func(a, b *apiv1.OfflineService) int {
		return compareTrueFirst(a.TerminatorCount > 0, b.TerminatorCount > 0)
	})
	return offline
}

func compareTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

func truncateList[Item any](items []Item) (listed []Item, totalCount uint32) {
	return items[:min(len(items), maxListedCount)], uint32(len(items))
}
