package diagnosis

import (
	"cmp"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// bind is an instance's announcement at one router.
type bind struct {
	host     ids.Identity
	instance string
	router   ids.Router
	routing.HostLocation
	// isReachable means that other sites have a path to router.
	isReachable bool
}

func compareInstances(a, b bind) int {
	return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.instance, b.instance))
}

// serviceBinds holds the binds of the hosts that are online and enabled.
// The last announcement of an unheard router counts, because other controllers may hear it.
type serviceBinds map[ids.Service][]bind

// indexBinds passes isSufficient to listAddressableBinds.
func (v *View) indexBinds(isSufficient func([]instance) bool) serviceBinds {
	binds := make(serviceBinds, v.Snapshot.Count(apiv1.Kind_KIND_SERVICE))
	for _, announced := range v.network.ListTerminators() {
		binds[announced.Service] = v.appendBind(binds[announced.Service], &announced)
	}
	for service := range v.Snapshot.Services() {
		if id := ids.Service(service.Id); service.Addressable {
			binds[id] = v.listAddressableBinds(id, isSufficient)
		}
	}
	return binds
}

func (v *View) appendBind(binds []bind, announced *routing.TerminatorStatus) []bind {
	key, isValid := v.findHostKey(announced)
	if isOnline := announced.Online && v.isAlive(announced.Router); !isValid || !isOnline || v.isDisabled(key) {
		return binds
	}
	return append(binds, bind{key.identity, announced.Instance, announced.Router, announced.Location, v.Topology().core[announced.Router]})
}

// instance is one process that hosts a service.
type instance struct {
	// routers are those through which other sites reach it.
	routers []ids.Router
	// regions are those in which it may be, sorted. A router without a region adds "".
	regions []string
}

// listInstances returns the instances that other sites reach. It sorts binds, which are those of one service.
func (v *View) listInstances(binds []bind) (instances []instance) {
	slices.SortFunc(binds, compareInstances)
	for len(binds) > 0 {
		var routers []ids.Router
		count := 0
		for ; count < len(binds) && compareInstances(binds[0], binds[count]) == 0; count++ {
			if binds[count].isReachable {
				routers = appendUnique(routers, binds[count].router)
			}
		}
		if len(routers) > 0 {
			instances = append(instances, instance{routers, v.listPossibleRegions(binds[:count])})
		}
		binds = binds[count:]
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
