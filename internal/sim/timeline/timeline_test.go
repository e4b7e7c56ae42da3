package timeline

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

const scenarioDirectory = "../../../scenarios"

func buildPlan(t *testing.T, name string, seed uint64) *plan.Plan {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(scenarioDirectory, name))
	if err != nil {
		t.Fatal(err)
	}
	source, err := scenario.Parse(content)
	if err != nil {
		t.Fatal(err)
	}
	built, err := plan.Build(source, 0.05, seed)
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func resolveAll(t *testing.T, p *plan.Plan, scores Scores) (episodes []Episode) {
	t.Helper()
	resolver, err := NewResolver(p)
	if err != nil {
		t.Fatal(err)
	}
	for index, fault := range resolver.Faults {
		if fault.Target.IsMeasured() {
			episodes = append(episodes, resolver.Resolve(index, scores)...)
		} else {
			episodes = append(episodes, resolver.Resolve(index, nil)...)
		}
	}
	return episodes
}

func TestShippedScenariosResolve(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(scenarioDirectory, "*.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			if len(resolveAll(t, buildPlan(t, filepath.Base(path), 1), nil)) == 0 {
				t.Error("the scenario has no episode")
			}
		})
	}
}

func TestReferenceEpisodes(t *testing.T) {
	p := buildPlan(t, "region-fire.yaml", 1)
	busiest, second := p.Routers[2], p.Routers[0]
	episodes := resolveAll(t, p, Scores{busiest: 9, second: 5, p.Routers[1]: 1})
	for index, expected := range map[int][]plan.NodeID{0: p.Controllers[:3], 2: {busiest}, 3: {second}, 5: p.Controllers[3:4]} {
		if episode := episodes[index]; !slices.Equal(episode.Nodes, expected) || episode.End != 160*time.Second {
			t.Errorf("episode %d has nodes %v until %s, expected %v until 160s", index, episode.Nodes, episode.End, expected)
		}
	}
	restart := episodes[4]
	if len(restart.Nodes) != 2 || restart.End != 62*time.Second {
		t.Errorf("the restart has nodes %v until %s, expected 2 nodes until 62s", restart.Nodes, restart.End)
	}
	for _, host := range p.Hosts {
		if routers := p.Nodes[host].Routers; restart.Includes(routers[0]) && restart.Includes(routers[1]) {
			t.Errorf("both routers of %s restart together", p.Nodes[host].Name)
		}
	}
}

func TestRandomOutagesNeverOverlapOnANode(t *testing.T) {
	for seed := range uint64(20) {
		p := buildPlan(t, "random-faults.yaml", seed)
		episodes, ends := resolveAll(t, p, nil), map[plan.NodeID]time.Duration{}
		if !reflect.DeepEqual(episodes, resolveAll(t, p, nil)) {
			t.Fatalf("seed %d: two resolutions differ", seed)
		}
		for _, episode := range episodes {
			for _, node := range episode.Nodes {
				if !episode.IsOutage() {
					continue
				}
				if episode.Fault.At <= ends[node] || episode.End > p.Scenario.RandomFaults.Until {
					t.Errorf("seed %d: node %d is down from %s to %s, and was until %s", seed, node, episode.Fault.At, episode.End, ends[node])
				}
				ends[node] = episode.End
			}
		}
	}
}

func TestImpossibleFaultIsRefused(t *testing.T) {
	p := buildPlan(t, "region-fire.yaml", 1)
	for expected, fault := range map[string]scenario.Fault{
		`no node named "c6"`:   {Action: scenario.Kill, Target: scenario.Target{Names: []string{"c1", "c6"}}},
		"earlier backup of c1": {Action: scenario.Start, Disk: scenario.DiskBackup},
		"matches no node":      {Action: scenario.StepClock, Target: scenario.Target{Role: scenario.Host}},
	} {
		p.Scenario.Faults = []scenario.Fault{fault}
		if _, err := NewResolver(p); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}

func TestTruthNeedsALiveHostAndAPath(t *testing.T) {
	p := buildPlan(t, "region-fire.yaml", 1)
	service := &p.Services[0]
	host := &p.Nodes[service.Hosts[0]]
	site := &p.Nodes[p.Sites[slices.IndexFunc(p.Sites, func(site plan.NodeID) bool { return p.Nodes[site].Region != host.Region })]]
	uplinks := p.Nodes[site.Routers[0]].Uplinks
	region := slices.DeleteFunc(slices.Clone(p.Routers), func(router plan.NodeID) bool { return p.Nodes[router].Region != site.Region })
	for _, testCase := range []struct {
		name     string
		action   scenario.Action
		nodes    []plan.NodeID
		expected bool
	}{
		{"all controllers", scenario.Kill, p.Controllers, true},
		{"one of the host's routers", scenario.Kill, host.Routers[:1], true},
		{"both of the host's routers", scenario.Kill, host.Routers, false},
		{"the host", scenario.Pause, []plan.NodeID{host.ID}, false},
		{"two of three uplinks", scenario.PowerOff, uplinks[:2], true},
		{"all uplinks", scenario.PowerOff, uplinks, false},
		{"a cut around the device's region", scenario.Cut, append(region, site.ID), false},
		{"loss on all uplinks", scenario.Degrade, uplinks, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			truth := NewTruth(p)
			truth.Add(Episode{Fault: scenario.Fault{At: 10, Action: testCase.action}, End: 20, Nodes: slices.Sorted(slices.Values(testCase.nodes))})
			canReach := func(from, until time.Duration) bool {
				return truth.CanReachService(site.ID, site.Routers, service, from, until)
			}
			if canReach(19, 19) != testCase.expected || canReach(0, 10) != testCase.expected {
				t.Errorf("reachable during the episode = %t, expected %t", canReach(19, 19), testCase.expected)
			}
			if !canReach(0, 9) || !canReach(20, history.Forever) {
				t.Error("the service is unreachable outside the episode")
			}
		})
	}
}
