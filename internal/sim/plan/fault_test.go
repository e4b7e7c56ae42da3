package plan_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

func TestGrayFireLeavesEveryUserAHealthyAlternative(t *testing.T) {
	for seed := range uint64(20) {
		p := buildScenario(t, "gray-fire", []float64{0.01, 0.1}[seed%2], seed)
		fire := &scenario.Target{Role: scenario.DataCenter, Regions: []string{"east"}}
		isDown := func(node plan.NodeID) bool { return p.MatchesTarget(fire, node) }
		isGray := func(node plan.NodeID) bool {
			return slices.ContainsFunc(p.Scenario.Faults, func(fault scenario.Fault) bool { return fault.IsPlanned() && p.MatchesTarget(&fault.Target, node) })
		}
		isHealthy := func(node plan.NodeID) bool { return !isDown(node) && !isGray(node) }
		for _, node := range p.Nodes {
			if isGray(node.ID) && isDown(node.ID) {
				t.Errorf("seed=%d: the fire takes the gray node %s", seed, node.Name)
			}
			if len(node.Routers) > 0 && !isDown(node.ID) && !slices.ContainsFunc(node.Routers, isHealthy) {
				t.Errorf("seed=%d: %s has no healthy router", seed, node.Name)
			}
		}
		for _, service := range p.Services {
			if !slices.ContainsFunc(service.Hosts, isHealthy) {
				t.Errorf("seed=%d: %s has no healthy host", seed, service.Name)
			}
		}
		loads := p.EstimateLoads(isDown)
		if busiest := slices.MaxFunc(p.Hosts, func(a, b plan.NodeID) int { return cmp.Compare(loads[a], loads[b]) }); !p.Nodes[busiest].IsSlow {
			t.Errorf("seed=%d: %s is the busiest host after the fire, and is not slow", seed, p.Nodes[busiest].Name)
		}
	}
}

func TestGrayFireGivesEachSlowNodeAProcess(t *testing.T) {
	p := buildScenario(t, "gray-fire", 1, 1)
	layout, err := p.BuildLayout(plan.LayoutOptions{ShardCount: 30, DedicatedControllers: true, ByRegion: true})
	if err != nil {
		t.Fatal(err)
	}
	slowCounts := map[scenario.Role]int{}
	for _, process := range layout.Processes {
		if slices.ContainsFunc(process.Nodes, func(node plan.NodeID) bool { return p.Nodes[node].IsSlow }) {
			if slowCounts[process.Role]++; len(process.Nodes) != 1 {
				t.Errorf("process %s has %d nodes, expected only the slow one", process.Name, len(process.Nodes))
			}
		}
	}
	for role, expected := range map[scenario.Role]int{scenario.Host: 60, scenario.Hosting: 12, scenario.Transit: 3, scenario.Controller: 1} {
		if slowCounts[role] != expected {
			t.Errorf("%d nodes of role %s are slow, expected %d", slowCounts[role], role, expected)
		}
	}
}

func TestFaultWithoutAlternativeIsRefused(t *testing.T) {
	source := buildScenario(t, "data-center-fire", 0.01, 1).Scenario
	for expected, target := range map[string]scenario.Target{
		"only 0 nodes":               {Role: scenario.Access, Count: 1},
		"only 6 nodes":               {Role: scenario.Transit},
		"has no healthy alternative": {Role: scenario.Access, Count: 1, IncludesBusiest: true},
	} {
		changed := *source
		target.HasAlternative = true
		changed.Faults = append(slices.Clip(source.Faults), scenario.Fault{Action: scenario.Degrade, Loss: 0.2, Target: target})
		if _, err := plan.Build(&changed, 1, 1); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}
