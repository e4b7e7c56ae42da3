package diagnosis

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// singleRegionAttribute marks a service whose hosts are meant to be in one region, such as a site's own.
const singleRegionAttribute = "single-region"

// ListWarnings names what is avoided, and the routers and services that depend on one region. A router without a region depends on none.
func (v *View) ListWarnings() []string {
	t := v.Topology()
	planned, working := map[ids.Router][]ids.Router{}, map[ids.Router][]ids.Router{}
	for _, link := range t.Links {
		for _, ends := range [][2]ids.Router{{link.From, link.To}, {link.To, link.From}} {
			if !t.Routers[ends[1]].Transit {
				continue
			}
			planned[ends[0]] = append(planned[ends[0]], ends[1])
			if link.Up {
				working[ends[0]] = append(working[ends[0]], ends[1])
			}
		}
	}
	restricted, dependent, services := map[string][]ids.Router{}, map[string][]ids.Router{}, map[string][]string{}
	for router := range v.Snapshot.Routers() {
		id := ids.Router(router.Id)
		if region := t.findCommonRegion(planned[id]); region != "" && len(router.UplinkIds) > 0 {
			restricted[region] = append(restricted[region], id)
		} else if region := t.findCommonRegion(working[id]); region != "" && !router.Transit {
			dependent[region] = append(dependent[region], id)
		}
	}
	var singleHosted []string
	binds := v.indexBinds(func(instances []instance) bool {
		return len(instances) > 1 && t.findCommonRegion(listAllRouters(instances)) == "" && findHostRegion(instances) == ""
	})
	for service := range v.Snapshot.Services() {
		if slices.Contains(service.Attributes, singleRegionAttribute) {
			continue
		}
		instances := v.listInstances(binds[ids.Service(service.Id)])
		routers := listAllRouters(instances)
		hasRegion := slices.ContainsFunc(routers, func(router ids.Router) bool { return t.Routers[router].Region != "" })
		if region := t.findCommonRegion(routers); region != "" {
			services[region] = append(services[region], service.Name)
		} else if hasRegion && len(instances) == 1 {
			singleHosted = append(singleHosted, service.Name)
		} else if region := findHostRegion(instances); region != "" {
			services[region] = append(services[region], service.Name)
		}
	}
	var hostWarnings []string
	if len(singleHosted) > 0 {
		hostWarnings = []string{fmt.Sprintf("only one identity hosts %s, and a host is lost with its region whichever routers it uses: %s shows the regions",
			formatNames("service", singleHosted), advice.FormatCommand("cluster what-if"))}
	}
	return slices.Concat(
		v.describeAvoidances(maxAvoidanceWarningCount, func(*Avoidance) bool { return true }),
		describeDependencies(restricted, v.formatRouters, "the `uplinks` setting of %s names transit routers of one region only, %s"),
		describeDependencies(dependent, v.formatRouters, "the working uplinks of %s are all in one region, %s"),
		describeDependencies(services, func(names []string) string { return formatNames("service", names) }, "the hosts of %s are all in one region, %s"),
		hostWarnings)
}

// describeDependencies passes the formatted items and their region to format.
func describeDependencies[Item ids.Router | string](byRegion map[string][]Item, formatItems func([]Item) string, format string) (warnings []string) {
	for _, region := range slices.Sorted(maps.Keys(byRegion)) {
		warnings = append(warnings, fmt.Sprintf(format+": %s shows what its loss would do",
			formatItems(byRegion[region]), region, advice.FormatCommand("cluster what-if --region %s", region)))
	}
	return warnings
}

// findCommonRegion returns "" unless routers has at least one, and all are in the same region.
func (t *Topology) findCommonRegion(routers []ids.Router) string {
	if len(routers) == 0 {
		return ""
	}
	region := t.Routers[routers[0]].Region
	if slices.ContainsFunc(routers, func(router ids.Router) bool { return t.Routers[router].Region != region }) {
		return ""
	}
	return region
}
