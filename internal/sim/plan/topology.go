package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// buildTopology adds the controllers, routers and sites, and returns the
// hosting routers of each rack. Consecutive racks are in different regions.
func (p *Plan) buildTopology() (hostingRacks [][]NodeID) {
	topology := &p.Scenario.Topology
	for regionIndex, region := range topology.Regions {
		roundTrips := make([]time.Duration, len(topology.Regions))
		for otherIndex, other := range topology.Regions {
			roundTrips[otherIndex], _ = topology.FindRoundTrip(region.Name, other.Name)
		}
		p.roundTrips = append(p.roundTrips, roundTrips)
		for range region.Controllers {
			number := len(p.Controllers) + 1
			p.Controllers = append(p.Controllers, p.addNode(Node{
				Name: fmt.Sprintf("c%d", number), Role: scenario.Controller, Region: regionIndex, ObjectID: uint32(number), Rack: p.addRack(),
			}))
		}
	}

	evenly := slices.Repeat([]float64{1}, len(topology.Regions))
	transitCounts := Apportion(topology.Routers.Transit, evenly, 0)
	hostingCounts := Apportion(topology.Routers.Hosting, evenly, 0)
	siteShares := mapWeights(topology.Regions, func(region scenario.Region) float64 { return region.SiteShare })
	accessCounts := Apportion(topology.Routers.Access, siteShares, topology.RoutersPerSite)
	var accessRacks [][]NodeID
	regionRacks := make([][][]NodeID, len(topology.Regions))
	for region := range topology.Regions {
		transits := slices.Concat(p.addRouters(scenario.Transit, region, transitCounts[region], 1, nil)...)
		p.Transits = append(p.Transits, transits...)
		regionRacks[region] = p.addRouters(scenario.Hosting, region, hostingCounts[region], 2, transits)
		accessRacks = append(accessRacks, p.addRouters(scenario.Access, region, accessCounts[region], topology.RoutersPerSite, transits)...)
	}
	p.regionSites = make([][]NodeID, len(topology.Regions))
	for index, routers := range accessRacks {
		first := p.Nodes[routers[0]]
		p.Sites = append(p.Sites, p.addNode(Node{
			Name: fmt.Sprintf("site-%d", index+1), Role: scenario.Site, Region: first.Region, Routers: routers, Rack: first.Rack,
		}))
		p.regionSites[first.Region] = append(p.regionSites[first.Region], p.Sites[index])
	}
	regionOrder := p.NewRandom("hosting regions", 0).Perm(len(regionRacks))
	for index := range slices.Max(hostingCounts) {
		for _, region := range regionOrder {
			if index < len(regionRacks[region]) {
				hostingRacks = append(hostingRacks, regionRacks[region][index])
			}
		}
	}
	return hostingRacks
}

// addRouters adds count routers in racks of rackSize. The last rack takes the remainder.
func (p *Plan) addRouters(role scenario.Role, region, count, rackSize int, transits []NodeID) (racks [][]NodeID) {
	random := p.NewRandom("uplinks/"+string(role), region)
	for index := range count {
		if index == 0 || index%rackSize == 0 && count-index >= rackSize {
			p.addRack()
			racks = append(racks, nil)
		}
		node := Node{
			Name: fmt.Sprintf("%s-%s-%d", role, p.Scenario.Topology.Regions[region].Name, index+1),
			Role: role, Region: region, ObjectID: uint32(firstObjectID + len(p.Routers)), Rack: p.rackCount - 1,
		}
		for _, choice := range random.Perm(len(transits))[:min(len(transits), p.Scenario.Topology.Uplinks.Count)] {
			node.Uplinks = append(node.Uplinks, transits[choice])
		}
		id := p.addNode(node)
		p.Routers = append(p.Routers, id)
		racks[len(racks)-1] = append(racks[len(racks)-1], id)
	}
	return racks
}
