package plan

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

const (
	// targetDescriptors leaves room below maxDescriptors for reconnections.
	targetDescriptors = 13_000
	maxDescriptors    = 19_000
	// targetConnectRate bounds the connects per second that one process serves,
	// which keeps its heap and so its collection cycles short.
	targetConnectRate = 1500
)

// LayoutOptions says how to spread a plan over machines.
type LayoutOptions struct {
	ShardCount int
	// DedicatedControllers gives each controller a shard with nothing else on it.
	DedicatedControllers bool
	// ByRegion keeps each shard within one region.
	ByRegion bool
}

// Process is one operating-system process of a run.
type Process struct {
	Name  string
	Shard int
	// Role is Controller, Transit, Hosting, Access or RoleAdmin. Roles never
	// share a process, so that collecting the devices' large heap delays no
	// transit router.
	Role  scenario.Role
	Nodes []NodeID
}

// Layout assigns every node to a process and every process to a shard.
type Layout struct {
	Processes []Process
	// ShardRegions has each shard's region name, or "" if it is mixed.
	ShardRegions []string
	// NodeShards is indexed by NodeID.
	NodeShards []int
}

// rack is the unit of placement.
type rack struct {
	role   scenario.Role
	region int
	nodes  []NodeID
	// load is the rack's expected fraction of the connects that pass its role.
	load, cost             float64
	descriptors, linkCount int
}

// roleCosts are the roles' shares of the machines. They follow the processor time
// and packets measured at full scale (journal/simulator-design.md), with headroom
// for transit routers, which inherit the load of those that fail.
var roleCosts = map[scenario.Role]float64{scenario.Access: 0.29, scenario.Hosting: 0.16, scenario.Transit: 0.55}

// heartbeatShare is the part of a role's cost that depends on its links and not on its traffic.
const heartbeatShare = 0.25

// assignCosts sets each rack's expected fraction of the whole run's cost.
func assignCosts(racks []*rack) {
	roleLinks := map[scenario.Role]int{}
	for _, rack := range racks {
		roleLinks[rack.role] += rack.linkCount
	}
	for _, rack := range racks {
		linkShare := float64(rack.linkCount) / float64(max(1, roleLinks[rack.role]))
		rack.cost = roleCosts[rack.role] * ((1-heartbeatShare)*rack.load + heartbeatShare*linkShare)
	}
}

// BuildLayout places the plan's nodes.
func (p *Plan) BuildLayout(options LayoutOptions) (*Layout, error) {
	layout := &Layout{ShardRegions: make([]string, max(0, options.ShardCount)), NodeShards: make([]int, len(p.Nodes))}
	racks := p.collectRacks()
	regionShards, err := p.divideShards(layout, racks, options)
	if err != nil {
		return nil, err
	}
	roleShards := make([]map[scenario.Role][]int, len(regionShards))
	for region, shards := range regionShards {
		roleShards[region] = divideByRole(shards, racks, func(rack *rack) bool { return !options.ByRegion || rack.region == region })
	}
	slices.SortStableFunc(racks, func(a, b *rack) int { return cmp.Compare(b.cost, a.cost) })
	shardRacks, shardCosts := make([][]*rack, options.ShardCount), make([]float64, options.ShardCount)
	for _, rack := range racks {
		if rack.descriptors > maxDescriptors {
			return nil, fmt.Errorf("%s needs %d file descriptors in one process, over the limit of %d: lower the scale or the skew, or add routers",
				p.Nodes[rack.nodes[0]].Name, rack.descriptors, maxDescriptors)
		}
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
		}
		shardRacks[shard] = append(shardRacks[shard], rack)
		shardCosts[shard] += rack.cost
	}
	for shard, racks := range shardRacks {
		p.addProcesses(layout, shard, racks)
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

func (p *Plan) collectRacks() []*rack {
	racks := make([]*rack, p.rackCount)
	for _, node := range p.Nodes {
		if racks[node.Rack] == nil {
			racks[node.Rack] = &rack{role: node.Role, region: node.Region}
		}
		current := racks[node.Rack]
		current.nodes = append(current.nodes, node.ID)
		switch {
		case node.Role == scenario.Host:
			current.descriptors += 2 * len(node.Routers)
			for _, service := range node.Services {
				current.load += p.Services[service].Share / float64(len(p.Services[service].Hosts))
			}
		case node.Role == scenario.Transit:
			current.descriptors += 1 + len(p.Controllers) + p.Scenario.Topology.Routers.Transit
		case node.Role.IsRouter():
			current.descriptors += 1 + len(p.Controllers) + len(node.Uplinks)
		}
	}
	for index := range p.Devices {
		current := racks[p.Nodes[p.Devices[index].Site].Rack]
		current.descriptors += 2
		current.load += 1 / float64(len(p.Devices))
	}
	for _, router := range p.Routers {
		node := &p.Nodes[router]
		for _, uplink := range node.Uplinks {
			transit := racks[p.Nodes[uplink].Rack]
			transit.descriptors++
			transit.linkCount++
			racks[node.Rack].linkCount++
			transit.load += racks[node.Rack].load / float64(len(node.Uplinks)*2*p.countRouters(racks[node.Rack]))
		}
	}
	assignCosts(racks)
	return racks
}

func (p *Plan) countRouters(rack *rack) (count int) {
	for _, node := range rack.nodes {
		if p.Nodes[node].Role.IsRouter() {
			count++
		}
	}
	return count
}

// addProcesses packs one shard's racks, which are in order of falling cost.
func (p *Plan) addProcesses(layout *Layout, shard int, racks []*rack) {
	byRole := map[scenario.Role][]*rack{}
	for _, rack := range racks {
		byRole[rack.role] = append(byRole[rack.role], rack)
		for _, node := range rack.nodes {
			layout.NodeShards[node] = shard
		}
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		for index, nodes := range p.packRacks(byRole[role]) {
			name := fmt.Sprintf("%s-%d.%d", role, shard, index)
			if role == scenario.Controller || role == RoleAdmin {
				name = p.Nodes[nodes[0]].Name
			}
			layout.Processes = append(layout.Processes, Process{Name: name, Shard: shard, Role: role, Nodes: nodes})
		}
	}
}

// packRacks divides racks of one role among enough processes.
func (p *Plan) packRacks(racks []*rack) [][]NodeID {
	connectRate := 0.0
	for index := range p.Scenario.Traffic.Connects {
		stream, population := &p.Scenario.Traffic.Connects[index], &p.Scenario.Population
		connectRate += stream.PeakRate()
		if stream.Period > 0 {
			connectRate += float64(population.Identities) * population.Groups[population.FindGroup(stream.Group)].Share / stream.Period.Seconds()
		}
	}
	sizes := mapWeights(racks, func(rack *rack) float64 {
		return max(float64(rack.descriptors)/targetDescriptors, rack.load*connectRate/targetConnectRate)
	})
	count := min(len(racks), max(1, int(math.Ceil(NewDistribution(sizes).Total()))))
	if racks[0].role == scenario.Controller {
		count = len(racks)
	}
	bins, fill := make([][]NodeID, count), make([]float64, count)
	for index, rack := range racks {
		bin := index
		if index >= count {
			bin = slices.Index(fill, slices.Min(fill))
		}
		bins[bin] = append(bins[bin], rack.nodes...)
		fill[bin] += sizes[index]
	}
	return bins
}
