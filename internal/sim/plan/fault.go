package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// faultPlanner chooses the nodes of the faults that must be known before the run.
// Invariant: during every fixed outage, each node of protected runs and has an alternative outside impaired.
type faultPlanner struct {
	*Plan
	outages   []func(NodeID) bool
	peakLoads []float64
	impaired  map[NodeID]bool
	protected []NodeID
}

// planFaults replaces the target of each planned fault by the names of its nodes.
func (p *Plan) planFaults() error {
	faults := slices.Clone(p.Scenario.Faults)
	if !slices.ContainsFunc(faults, func(fault scenario.Fault) bool { return fault.IsPlanned() }) {
		return nil
	}
	planner := faultPlanner{Plan: p, outages: p.listFixedOutages(), peakLoads: p.EstimatePeakLoads(), impaired: map[NodeID]bool{}}
	for index := range faults {
		fault := &faults[index]
		if !fault.IsPlanned() {
			continue
		}
		nodes, err := planner.selectNodes(&fault.Target, index)
		if err != nil {
			return fmt.Errorf("fault %s at %s: %w", fault.Action, fault.At, err)
		}
		fault.Target = scenario.Target{Role: fault.Target.Role, HasAlternative: fault.Target.HasAlternative}
		for _, id := range nodes {
			node := &p.Nodes[id]
			fault.Target.Names = append(fault.Target.Names, node.Name)
			node.IsSlow = node.IsSlow || fault.Action == scenario.Slow
		}
	}
	p.Scenario.Faults = faults
	return nil
}

func (f *faultPlanner) selectNodes(target *scenario.Target, faultIndex int) (selected []NodeID, err error) {
	candidates := slices.DeleteFunc(slices.Concat(f.Controllers, f.Routers, f.Hosts), func(node NodeID) bool { return !f.MatchesTarget(target, node) })
	if len(candidates) == 0 || len(candidates) < len(target.Names) {
		return nil, fmt.Errorf("target %+v matches %d nodes at scale=%v", *target, len(candidates), f.Scale)
	}
	f.NewRandom("planned fault", faultIndex).Shuffle(len(candidates), func(i, j int) {
		candidates[i], candidates[j] = candidates[j], candidates[i]
	})
	if target.IncludesBusiest {
		busiest := slices.Index(candidates, f.findBusiest(candidates, target.HasAlternative))
		candidates[0], candidates[busiest] = candidates[busiest], candidates[0]
	}
	count, racks := target.CountNodes(len(candidates)), map[int]bool{}
	for index, node := range candidates {
		rack := f.Nodes[node].Rack
		switch {
		case len(selected) == count || target.OnePerPair && racks[rack]:
		case f.tryImpair(node, target.HasAlternative):
			selected, racks[rack] = append(selected, node), true
		case index == 0 && target.IncludesBusiest:
			return nil, fmt.Errorf("the busiest node, %s, has no healthy alternative", f.Nodes[node].Name)
		}
	}
	if len(selected) < count {
		return nil, fmt.Errorf("only %d nodes of the target leave a healthy alternative, expected %d", len(selected), count)
	}
	return selected, nil
}

// findBusiest returns the candidate with the greatest peak load. With needsSurvivor, it passes over those that a fixed outage stops.
func (f *faultPlanner) findBusiest(candidates []NodeID, needsSurvivor bool) NodeID {
	getLoad := func(node NodeID) float64 {
		if needsSurvivor && slices.ContainsFunc(f.outages, func(isDown func(NodeID) bool) bool { return isDown(node) }) {
			return -1
		}
		return f.peakLoads[node]
	}
	return slices.MaxFunc(candidates, func(a, b NodeID) int { return cmp.Compare(getLoad(a), getLoad(b)) })
}

// tryImpair adds node to impaired, and with needsAlternative to protected, unless that would break the invariant.
func (f *faultPlanner) tryImpair(node NodeID, needsAlternative bool) bool {
	wasImpaired, protected := f.impaired[node], f.protected
	if f.impaired[node] = true; needsAlternative {
		protected = append(protected, node)
	}
	for _, isDown := range f.outages {
		isHealthy := func(other NodeID) bool { return !isDown(other) && !f.impaired[other] }
		if slices.ContainsFunc(protected, func(other NodeID) bool { return isDown(other) || !f.hasAlternative(other, isHealthy) }) {
			f.impaired[node] = wasImpaired
			return false
		}
	}
	f.protected = protected
	return true
}

// hasAlternative reports whether healthy nodes can do all the work of an impaired node.
func (p *Plan) hasAlternative(id NodeID, isHealthy func(NodeID) bool) bool {
	node := &p.Nodes[id]
	canServe := func(host NodeID) bool {
		return isHealthy(host) && slices.ContainsFunc(p.Nodes[host].Routers, isHealthy)
	}
	switch node.Role {
	case scenario.Controller:
		return slices.ContainsFunc(p.Controllers, isHealthy)
	case scenario.Transit:
		return slices.ContainsFunc(p.Transits, func(other NodeID) bool { return p.Nodes[other].Region == node.Region && isHealthy(other) })
	case scenario.Host:
		return !slices.ContainsFunc(node.Services, func(service int) bool { return !slices.ContainsFunc(p.Services[service].Hosts, canServe) })
	}
	isStranded := func(user NodeID) bool {
		routers := p.Nodes[user].Routers
		return slices.Contains(routers, id) && !slices.ContainsFunc(routers, isHealthy)
	}
	return !slices.ContainsFunc(p.Hosts, isStranded) && !slices.ContainsFunc(p.Sites, isStranded)
}
