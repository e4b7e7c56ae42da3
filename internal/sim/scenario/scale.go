package scenario

import (
	"fmt"
	"math"
	"slices"
)

const (
	// minRoutersPerRegion is the floor for transit and for hosting routers.
	minRoutersPerRegion = 4
	// minTeamServices lets a device be forbidden another team's service.
	minTeamServices = 2
	maxScale        = 100
	// maxCount bounds every scaled count but the routers, whose ports bound them sooner.
	maxCount       = 50_000_000
	maxRouterCount = 15_000
)

// Scale returns a copy of s with populations and rates multiplied by factor.
// Times, controllers and revocations are unchanged, as are the common services
// if there is room for them. No count falls to 0.
func (s *Scenario) Scale(factor float64) (*Scenario, error) {
	if !(factor > 0 && factor <= maxScale) {
		return nil, fmt.Errorf("scale=%v must be greater than 0 and at most %d", factor, maxScale)
	}
	largest := 0.0
	// scaleCount never raises a count above the scenario's own value for the sake of floor.
	scaleCount := func(count *int, floor int) {
		product := math.Round(float64(*count) * factor)
		largest = max(largest, product)
		*count = max(int(min(product, maxCount)), min(floor, *count))
	}
	scaled := *s
	regionCount := len(s.Topology.Regions)

	routers := &scaled.Topology.Routers
	scaleCount(&routers.Access, regionCount*s.Topology.RoutersPerSite)
	scaleCount(&routers.Hosting, regionCount*minRoutersPerRegion)
	scaleCount(&routers.Transit, regionCount*max(minRoutersPerRegion, s.Topology.Uplinks.Count))

	population := &scaled.Population
	scaleCount(&population.Identities, routers.Access*len(population.Groups))
	scaleCount(&population.Hosts, routers.Hosting)
	scaleCount(&population.Policies.Count, 2)
	population.Services = slices.Clone(population.Services)
	serviceCount := 0
	for index := range population.Services {
		scaleCount(&population.Services[index].Count, 3)
		serviceCount += population.Services[index].Count
	}
	if factor < 1 {
		population.Policies.CommonServices = min(population.Policies.CommonServices, max(1, serviceCount-minTeamServices))
	}

	traffic := &scaled.Traffic
	scaleCount(&traffic.Probes.Count, 1)
	scaleCount(&traffic.Readers.Count, 1)
	traffic.Pushes = slices.Clone(traffic.Pushes)
	for index := range traffic.Pushes {
		scaleCount(&traffic.Pushes[index].Count, 1)
	}
	traffic.Transfers = slices.Clone(traffic.Transfers)
	for index := range traffic.Transfers {
		scaleCount(&traffic.Transfers[index].Count, 1)
	}
	traffic.Connects = slices.Clone(traffic.Connects)
	for index := range traffic.Connects {
		stream := &traffic.Connects[index]
		stream.Rate *= factor
		scaleCount(&stream.InitialCircuits, 1)
		stream.Ramp = slices.Clone(stream.Ramp)
		for pointIndex := range stream.Ramp {
			stream.Ramp[pointIndex].Rate *= factor
		}
	}
	admin := &traffic.Admin
	admin.WriteRate *= factor
	admin.ChangeRate *= factor
	admin.ReadRate *= factor
	admin.LinearizableReadRate *= factor
	admin.Bursts = slices.Clone(admin.Bursts)
	for index := range admin.Bursts {
		scaleCount(&admin.Bursts[index].Writes, 1)
	}
	if largest > maxCount {
		return nil, fmt.Errorf("scale=%v gives a count of %.0f, over the limit of %d", factor, largest, maxCount)
	}
	if routerCount := routers.Access + routers.Hosting + routers.Transit; routerCount > maxRouterCount {
		return nil, fmt.Errorf("scale=%v gives %d routers, over the limit of %d", factor, routerCount, maxRouterCount)
	}
	return &scaled, nil
}
