package diagnosis

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// bind is an instance's announcement at one router.
type bind struct {
	router ids.Router
	routing.HostLocation
}

// instance is one process that hosts a service.
type instance struct {
	// routers are those through which other sites reach it.
	routers []ids.Router
	// regions are those in which it may be, sorted. A router without a region adds "".
	regions []string
}

// listInstances returns the instances of the hosts of service that other sites reach.
// The last announcement of an unheard router counts, because other controllers may hear it.
func (v *View) listInstances(service ids.Service) (instances []instance) {
	for _, found := range v.listHosts(service) {
		for _, binds := range found.bindsByInstance {
			var routers []ids.Router
			for _, each := range binds {
				if v.Topology().core[each.router] {
					routers = appendUnique(routers, each.router)
				}
			}
			if len(routers) > 0 && !found.isDisabled {
				instances = append(instances, instance{routers, v.listPossibleRegions(binds)})
			}
		}
	}
	return instances
}

// listPossibleRegions returns the region that an instance has stated, or else those of its nearest routers.
// Adjacent tiers count as equally near, because two similar round trips may lie on either side of a boundary.
func (v *View) listPossibleRegions(binds []bind) (regions []string) {
	leastTier := slices.MinFunc(binds, func(a, b bind) int { return cmp.Compare(a.DistanceTier, b.DistanceTier) }).DistanceTier
	for _, each := range binds {
		if each.Region != "" {
			return []string{each.Region}
		}
		if isDistanceUnknown := leastTier == 0; isDistanceUnknown || each.DistanceTier-leastTier <= 1 {
			regions = append(regions, v.Topology().Routers[each.router].GetRegion())
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

func listAllRouters(instances []instance) (routers []ids.Router) {
	for _, each := range instances {
		routers = append(routers, each.routers...)
	}
	return routers
}

// findHostRegion returns "" unless all of instances are known to be in one region.
func findHostRegion(instances []instance) string {
	isElsewhere := func(each instance) bool { return !slices.Equal(each.regions, instances[0].regions[:1]) }
	if len(instances) == 0 || slices.ContainsFunc(instances, isElsewhere) {
		return ""
	}
	return instances[0].regions[0]
}

// mayOutlast reports whether the instance keeps a router of core, and may be outside the lost regions.
func (i instance) mayOutlast(lost loss, core map[ids.Router]bool) bool {
	return containsAny(core, i.routers) && slices.ContainsFunc(i.regions, func(region string) bool { return !lost.endsHostsOf(region) })
}

// outlasts reports whether the instance keeps a router of core, and cannot be in a lost region.
func (i instance) outlasts(lost loss, core map[ids.Router]bool) bool {
	return containsAny(core, i.routers) && !slices.ContainsFunc(i.regions, lost.endsHostsOf)
}

func (l loss) endsHostsOf(region string) bool {
	return l.includesHosts && slices.Contains(l.regions, region)
}
