package plan

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// EstimatePeakLoads returns, by NodeID, the greatest fraction of all connects that each node
// carries: with no fault or during any one fixed outage, whether or not connects avoid the slow nodes.
func (p *Plan) EstimatePeakLoads() []float64 {
	peaks := make([]float64, len(p.Nodes))
	for _, isDown := range p.listFixedOutages() {
		isAvoided := func(node NodeID) bool { return isDown(node) || p.Nodes[node].IsSlow }
		loads, loadsOfAlternatives := p.EstimateLoads(isDown), p.EstimateLoads(isAvoided)
		for node := range peaks {
			peaks[node] = max(peaks[node], loads[node], loadsOfAlternatives[node])
		}
	}
	return peaks
}

// listFixedOutages returns the empty set, and the set of each outage of routers or hosts that no draw or measurement picks.
func (p *Plan) listFixedOutages() []func(NodeID) bool {
	outages := []func(NodeID) bool{func(NodeID) bool { return false }}
	for _, fault := range p.Scenario.Faults {
		target := &fault.Target
		isFixed := target.Share == 0 && target.Count == 0 && !target.IsMeasured()
		if fault.Action.IsOutage() && target.Role != scenario.Controller && isFixed {
			outages = append(outages, func(node NodeID) bool { return p.MatchesTarget(target, node) })
		}
	}
	return outages
}

// EstimateLoads returns, by NodeID, the fraction of all connects that each node
// carries. It assumes that a connect takes the nearest running host and transit routers.
func (p *Plan) EstimateLoads(isDown func(NodeID) bool) []float64 {
	loads, regionShares := make([]float64, len(p.Nodes)), make([]float64, len(p.regionSites))
	isRunning := func(node NodeID) bool { return !isDown(node) }
	spreadOverNearest := func(load float64, region int, nodes []NodeID) {
		nodes = p.listNearest(region, slices.DeleteFunc(slices.Clone(nodes), isDown))
		for _, node := range nodes {
			loads[node] += load / float64(len(nodes))
		}
	}
	deviceShare := 1 / float64(len(p.Devices))
	for index := range p.Devices {
		device := &p.Devices[index]
		loads[device.Site] += deviceShare
		routers := p.ListRouters(device)
		if first := slices.IndexFunc(routers, isRunning); first >= 0 {
			loads[routers[first]] += deviceShare
			regionShares[p.Nodes[routers[first]].Region] += deviceShare
		}
	}
	for _, service := range p.Services {
		for region, share := range regionShares {
			spreadOverNearest(service.Share*share, region, service.Hosts)
		}
	}
	for _, host := range p.Hosts {
		spreadOverNearest(loads[host], p.Nodes[host].Region, p.Nodes[host].Routers)
	}
	for _, router := range p.Routers {
		// Each of a connect's two edge routers accounts for half of its transit load.
		// Half of that is the second route's, which may take any uplink.
		uplinks := slices.DeleteFunc(slices.Clone(p.ListPossibleUplinks(router)), isDown)
		spreadOverNearest(loads[router]/4, p.Nodes[router].Region, uplinks)
		for _, uplink := range uplinks {
			loads[uplink] += loads[router] / 4 / float64(len(uplinks))
		}
	}
	return loads
}

// listNearest keeps those of nodes that have the least round trip to region.
func (p *Plan) listNearest(region int, nodes []NodeID) []NodeID {
	getRoundTrip := func(node NodeID) float64 { return float64(p.roundTrips[region][p.Nodes[node].Region]) }
	if len(nodes) == 0 {
		return nil
	}
	least := slices.Min(mapWeights(nodes, getRoundTrip))
	return slices.DeleteFunc(nodes, func(node NodeID) bool { return getRoundTrip(node) > least })
}

// estimateConnectRate returns the greatest connects per second of the whole run.
func (p *Plan) estimateConnectRate() (rate float64) {
	population := &p.Scenario.Population
	for _, stream := range p.Scenario.Traffic.Connects {
		rate += stream.PeakRate()
		if stream.Period > 0 {
			rate += float64(population.Identities) * population.Groups[population.FindGroup(stream.Group)].Share / stream.Period.Seconds()
		}
	}
	return rate
}

// estimateDescriptors returns, by NodeID, the file descriptors that each node may need.
func (p *Plan) estimateDescriptors() (descriptors, linkCounts []float64) {
	descriptors, linkCounts = make([]float64, len(p.Nodes)), make([]float64, len(p.Nodes))
	for _, router := range p.Routers {
		uplinks := p.ListPossibleUplinks(router)
		count := float64(len(uplinks))
		if p.Scenario.Topology.Uplinks.IsAuto {
			count = min(count, maxAutoUplinkCount)
		}
		linkCounts[router] += count
		for _, uplink := range uplinks {
			linkCounts[uplink] += count / float64(len(uplinks))
		}
	}
	for _, router := range p.Routers {
		descriptors[router] = float64(1+len(p.Controllers)) + linkCounts[router]
		if p.Nodes[router].Role == scenario.Transit {
			descriptors[router] += float64(len(p.Transits))
		}
	}
	for _, host := range p.Hosts {
		for _, router := range p.Nodes[host].Routers {
			descriptors[host]++
			descriptors[router]++
		}
	}
	for index := range p.Devices {
		// A device holds two connections while it moves, and may come to any of its routers.
		device := &p.Devices[index]
		descriptors[device.Site] += 2
		for _, router := range p.ListRouters(device) {
			descriptors[router]++
		}
	}
	return descriptors, linkCounts
}
