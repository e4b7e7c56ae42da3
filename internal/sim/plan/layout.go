package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

const (
	// maxAutoUplinkCount is the number of uplinks that is planned for where the controllers choose them.
	maxAutoUplinkCount = 6
	// ControllerCores is a controller's size in the reference deployment.
	ControllerCores = 8
	// coreHeadroom keeps a machine half idle, because a fault briefly multiplies its load.
	coreHeadroom = 2
)

// LayoutOptions says how to spread a plan over machines.
type LayoutOptions struct {
	ShardCount int
	// DedicatedControllers gives each controller a shard with nothing else on it.
	DedicatedControllers bool
	// ByRegion keeps each shard within one region.
	ByRegion bool
}

// Layout assigns every node to a process and every process to a shard.
type Layout struct {
	Processes []Process
	// ShardRegions has each shard's region name, or "" if it is mixed.
	ShardRegions []string
	// NodeShards is indexed by NodeID.
	NodeShards []int
	// ShardCores has the processors that each shard needs for its peak load.
	ShardCores []float64
}

// rack is the unit of placement on shards.
type rack struct {
	role   scenario.Role
	region int
	nodes  []NodeID
	// load is the rack's greatest fraction of the connects that pass its role.
	load, cost, linkCount float64
}

// roleCosts are the roles' shares of the machines. They follow the processor time
// and packets measured at full scale (journal/simulator-design.md), with headroom
// for transit routers, which inherit the load of those that fail.
var roleCosts = map[scenario.Role]float64{scenario.Access: 0.29, scenario.Hosting: 0.16, scenario.Transit: 0.55}

// connectCPUSeconds is the processor time of one connect in a rack of each role,
// with its devices or hosts and a virtual machine's network, as measured at full scale (journal/full-scale.md).
var connectCPUSeconds = map[scenario.Role]float64{scenario.Access: 0.0055, scenario.Hosting: 0.0025, scenario.Transit: 0.0037}

// heartbeatShare is the part of a role's cost that depends on its links and not on its traffic.
const heartbeatShare = 0.25

// assignCosts sets each rack's expected fraction of the whole run's cost.
func assignCosts(racks []*rack) {
	roleLinks, transitCount := map[scenario.Role]float64{}, 0.0
	for _, rack := range racks {
		roleLinks[rack.role] += rack.linkCount
		if rack.role == scenario.Transit {
			transitCount++
		}
	}
	for _, rack := range racks {
		linkShare := rack.linkCount / max(1, roleLinks[rack.role])
		rack.cost = roleCosts[rack.role] * ((1-heartbeatShare)*rack.load + heartbeatShare*linkShare)
		if rack.role == scenario.Transit {
			// Second routes and repairs reach every region, and a machine's packets bound a transit router before its CPU does.
			rack.cost = roleCosts[rack.role] / transitCount
		}
	}
}

// BuildLayout places the plan's nodes.
func (p *Plan) BuildLayout(options LayoutOptions) (*Layout, error) {
	layout := &Layout{ShardRegions: make([]string, max(0, options.ShardCount)), NodeShards: make([]int, len(p.Nodes))}
	loads := p.EstimatePeakLoads()
	descriptors, linkCounts := p.estimateDescriptors()
	sizes, err := p.computeSizes(loads, descriptors)
	if err != nil {
		return nil, err
	}
	racks := p.collectRacks(loads, linkCounts)
	regionShards, err := p.divideShards(layout, racks, options)
	if err != nil {
		return nil, err
	}
	roleShards := make([]map[scenario.Role][]int, len(regionShards))
	for region, shards := range regionShards {
		roleShards[region] = divideByRole(shards, racks, func(rack *rack) bool { return !options.ByRegion || rack.region == region })
	}
	slices.SortStableFunc(racks, func(a, b *rack) int { return cmp.Compare(b.cost, a.cost) })
	shardNodes, shardCosts := make([][]NodeID, options.ShardCount), make([]float64, options.ShardCount)
	layout.ShardCores = make([]float64, options.ShardCount)
	connectRate := p.estimateConnectRate()
	for _, rack := range racks {
		shards := regionShards[rack.region]
		if dedicated := roleShards[rack.region][rack.role]; len(dedicated) > 0 {
			shards = dedicated
		}
		shard := slices.MinFunc(shards, func(a, b int) int { return cmp.Compare(shardCosts[a], shardCosts[b]) })
		if rack.role == scenario.Controller {
			shard = shards[int(rack.nodes[0])%len(shards)]
			if options.DedicatedControllers {
				shard = int(rack.nodes[0])
				layout.ShardRegions[shard] = p.RegionName(rack.nodes[0])
			}
			layout.ShardCores[shard] += ControllerCores * min(1, p.Scale)
		}
		shardNodes[shard] = append(shardNodes[shard], rack.nodes...)
		layout.ShardCores[shard] += coreHeadroom * rack.load * connectRate * connectCPUSeconds[rack.role]
		shardCosts[shard] += rack.cost
	}
	for shard, nodes := range shardNodes {
		p.addProcesses(layout, shard, nodes, sizes)
	}
	return layout, nil
}

// divideShards returns the shards that each region's racks may use.
func (p *Plan) divideShards(layout *Layout, racks []*rack, options LayoutOptions) ([][]int, error) {
	regions := p.Scenario.Topology.Regions
	next, required := 0, 1
	if options.DedicatedControllers {
		next = len(p.Controllers)
	}
	if options.ByRegion {
		required = len(regions)
	}
	if options.ShardCount < next+required {
		return nil, fmt.Errorf("shard count=%d must be at least %d for this placement", options.ShardCount, next+required)
	}
	var free []int
	for shard := next; shard < options.ShardCount; shard++ {
		free = append(free, shard)
	}
	if !options.ByRegion {
		return slices.Repeat([][]int{free}, len(regions)), nil
	}
	costs := make([]float64, len(regions))
	for _, rack := range racks {
		costs[rack.region] += rack.cost
	}
	regionShards := make([][]int, len(regions))
	for region, count := range Apportion(len(free), costs, 1) {
		regionShards[region], free = free[:count], free[count:]
		for _, shard := range regionShards[region] {
			layout.ShardRegions[shard] = regions[region].Name
		}
	}
	return regionShards, nil
}

// divideByRole gives each router role shards of its own, so that a busy site
// cannot delay a transit or hosting router. It returns nil for too few shards.
func divideByRole(shards []int, racks []*rack, usesShards func(*rack) bool) map[scenario.Role][]int {
	roles := slices.Sorted(maps.Keys(roleCosts))
	if len(shards) < 2*len(roles) {
		return nil
	}
	costs := make([]float64, len(roles))
	for _, rack := range racks {
		if index := slices.Index(roles, rack.role); index >= 0 && usesShards(rack) {
			costs[index] += rack.cost
		}
	}
	roleShards := map[scenario.Role][]int{}
	for index, count := range Apportion(len(shards), costs, 1) {
		roleShards[roles[index]], shards = shards[:count], shards[count:]
	}
	return roleShards
}

func (p *Plan) collectRacks(loads, linkCounts []float64) []*rack {
	racks := make([]*rack, p.rackCount)
	for _, node := range p.Nodes {
		if racks[node.Rack] == nil {
			racks[node.Rack] = &rack{role: node.Role, region: node.Region}
		}
		current := racks[node.Rack]
		current.nodes = append(current.nodes, node.ID)
		if node.Role.IsRouter() {
			current.load += loads[node.ID]
			current.linkCount += linkCounts[node.ID]
		}
	}
	assignCosts(racks)
	return racks
}
