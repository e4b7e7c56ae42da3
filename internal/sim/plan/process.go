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

// ProcessGroup is the processes of one role in one region. Groups never share a
// process, so that no node shares a queue or a heap with its clients or with another region.
type ProcessGroup struct {
	// Role is that of every node of the group. Site stands for the sites' devices.
	Role   scenario.Role
	Region int
}

// RoleName returns the name of the group's role in process names, reports and flags.
func (g ProcessGroup) RoleName() string {
	if g.Role == scenario.Site {
		return "device"
	}
	return string(g.Role)
}

// Process is one operating-system process of a run.
type Process struct {
	ProcessGroup
	Name  string
	Shard int
	Nodes []NodeID
}

// addProcesses packs the nodes of one shard.
func (p *Plan) addProcesses(layout *Layout, shard int, nodes []NodeID, sizes []float64) {
	groups := map[ProcessGroup][]NodeID{}
	for _, node := range nodes {
		layout.NodeShards[node] = shard
		group := ProcessGroup{p.Nodes[node].Role, p.Nodes[node].Region}
		groups[group] = append(groups[group], node)
	}
	compareGroups := func(a, b ProcessGroup) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Region, b.Region))
	}
	for _, group := range slices.SortedFunc(maps.Keys(groups), compareGroups) {
		for index, nodes := range p.packGroup(groups[group], sizes) {
			name := fmt.Sprintf("%s-%s-%d.%d", group.RoleName(), p.RegionName(nodes[0]), shard, index)
			if group.Role == scenario.Controller || group.Role == RoleAdmin {
				name = p.Nodes[nodes[0]].Name
			}
			layout.Processes = append(layout.Processes, Process{ProcessGroup: group, Name: name, Shard: shard, Nodes: nodes})
		}
	}
}

// computeSizes returns, by NodeID, the fraction of a process that each node fills.
func (p *Plan) computeSizes(loads, descriptors []float64) ([]float64, error) {
	sizes, connectRate := make([]float64, len(p.Nodes)), p.estimateConnectRate()
	for id, node := range p.Nodes {
		if descriptors[id] > maxDescriptors {
			return nil, fmt.Errorf("%s needs %.0f file descriptors in one process, over the limit of %d: lower the scale or the skew, or add routers",
				node.Name, descriptors[id], maxDescriptors)
		}
		sizes[id] = min(1, max(descriptors[id]/targetDescriptors, loads[id]*connectRate/targetConnectRate))
	}
	return sizes, nil
}

// packGroup gives a process of its own to each node whose faults are signals.
func (p *Plan) packGroup(nodes []NodeID, sizes []float64) (bins [][]NodeID) {
	var shared []NodeID
	for _, id := range nodes {
		if node := &p.Nodes[id]; node.Role == scenario.Controller || node.IsSlow {
			bins = append(bins, []NodeID{id})
		} else {
			shared = append(shared, id)
		}
	}
	if len(shared) == 0 {
		return bins
	}
	return append(packNodes(shared, sizes), bins...)
}

// packNodes divides nodes among enough processes.
func packNodes(nodes []NodeID, sizes []float64) [][]NodeID {
	slices.SortStableFunc(nodes, func(a, b NodeID) int { return cmp.Compare(sizes[b], sizes[a]) })
	total := NewDistribution(mapWeights(nodes, func(node NodeID) float64 { return sizes[node] })).Total()
	count := max(1, int(math.Ceil(total)))
	bins, fill := make([][]NodeID, count), make([]float64, count)
	for _, node := range nodes {
		bin := slices.Index(fill, slices.Min(fill))
		bins[bin] = append(bins[bin], node)
		fill[bin] += sizes[node]
	}
	return bins
}
