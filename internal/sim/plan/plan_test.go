package plan_test

import (
	"math"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

func buildReference(t *testing.T, scale float64, seed uint64) *plan.Plan {
	t.Helper()
	return buildScenario(t, "region-fire", scale, seed)
}

func buildScenario(t *testing.T, name string, scale float64, seed uint64) *plan.Plan {
	t.Helper()
	content, err := os.ReadFile("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	source, err := scenario.Parse(content)
	if err != nil {
		t.Fatal(err)
	}
	built, err := plan.Build(source, scale, seed)
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func countNodes(p *plan.Plan, role scenario.Role, region string) (count int) {
	for _, node := range p.Nodes {
		if node.Role == role && (region == "" || p.RegionName(node.ID) == region) {
			count++
		}
	}
	return count
}

func TestReferenceSizes(t *testing.T) {
	full, small := buildReference(t, 1, 1), buildReference(t, 0.01, 1)
	terminatorCount, memberCount := 0, 0
	for _, host := range full.Hosts {
		terminatorCount += len(full.Nodes[host].Services) * len(full.Nodes[host].Routers)
	}
	for _, device := range full.Devices {
		if device.Kind == plan.Member {
			memberCount++
		}
	}
	for _, testCase := range []struct {
		name             string
		actual, expected int
	}{
		{"routers", len(full.Routers), 4000},
		{"east access routers", countNodes(full, scenario.Access, "east"), 2220},
		{"west hosting routers", countNodes(full, scenario.Hosting, "west"), 80},
		{"devices", memberCount, 300_000},
		{"services", len(full.Services), 5000},
		{"terminators", terminatorCount, 10_000},
		{"common services at scale 0.02", buildReference(t, 0.02, 1).CommonServiceCount, 50},
		{"common services among 50", small.CommonServiceCount, 48},
		{"controllers at a small scale", len(small.Controllers), 5},
		{"west transit routers at a small scale", countNodes(small, scenario.Transit, "west"), 4},
		{"west hosting routers at a small scale", countNodes(small, scenario.Hosting, "west"), 4},
	} {
		if testCase.actual != testCase.expected {
			t.Errorf("%s = %d, expected %d", testCase.name, testCase.actual, testCase.expected)
		}
	}
}

func TestPlanDependsOnlyOnSeed(t *testing.T) {
	first := buildReference(t, 0.05, 7)
	if !reflect.DeepEqual(first, buildReference(t, 0.05, 7)) {
		t.Error("two plans with seed 7 differ")
	}
	if reflect.DeepEqual(first.Nodes, buildReference(t, 0.05, 8).Nodes) {
		t.Error("seeds 7 and 8 give equal nodes")
	}
}

func TestDrawsFollowZipfAndPolicy(t *testing.T) {
	const drawCount = 400_000
	p := buildReference(t, 0.05, 1)
	random, counts := p.NewRandom("test", 0), make([]float64, len(p.Services))
	isGranted := func(device *plan.Device, service int) bool {
		return service < p.CommonServiceCount || slices.Contains(p.Teams[device.Team].Services, service)
	}
	for range drawCount {
		device := &p.Devices[random.IntN(len(p.Devices))]
		service := p.DrawService(device, random)
		if forbidden := p.DrawForbiddenService(device, random); !isGranted(device, service) || isGranted(device, forbidden) {
			t.Fatalf("team %d drew allowed service %d and forbidden service %d", device.Team, service, forbidden)
		}
		counts[service]++
	}
	for _, rank := range []int{2, 5, 20, 80} {
		expected := math.Pow(float64(rank), -1.1)
		if ratio := counts[rank-1] / counts[0]; math.Abs(ratio/expected-1) > 0.2 {
			t.Errorf("rank %d has %.4f of the first service's connects, expected %.4f", rank, ratio, expected)
		}
	}
}

func TestLayoutPlacesEveryNodeOnce(t *testing.T) {
	p := buildReference(t, 1, 1)
	for _, options := range []plan.LayoutOptions{{ShardCount: 1}, {ShardCount: 30, DedicatedControllers: true, ByRegion: true}} {
		layout, err := p.BuildLayout(options)
		if err != nil {
			t.Fatal(err)
		}
		descriptors := make([]int, len(p.Nodes))
		for _, device := range p.Devices {
			descriptors[device.Site] += 2
		}
		placements := make([]int, len(p.Nodes))
		for _, process := range layout.Processes {
			descriptorCount := 0
			for _, node := range process.Nodes {
				placements[node]++
				if planned := p.Nodes[node]; planned.Role != process.Role || planned.Region != process.Region {
					t.Fatalf("process %s holds %s", process.Name, planned.Name)
				}
				descriptorCount += descriptors[node]
				if region := layout.ShardRegions[process.Shard]; options.ByRegion && region != p.RegionName(node) {
					t.Fatalf("%s is on a shard of region %q", p.Nodes[node].Name, region)
				}
			}
			if descriptorCount > 16_000 {
				t.Errorf("process %s needs %d descriptors for its devices", process.Name, descriptorCount)
			}
			if options.DedicatedControllers && (process.Shard < len(p.Controllers)) != (process.Role == scenario.Controller) {
				t.Errorf("process %s is on shard %d", process.Name, process.Shard)
			}
		}
		if slices.Min(placements) != 1 || slices.Max(placements) != 1 {
			t.Errorf("%+v places nodes %d to %d times, expected once", options, slices.Min(placements), slices.Max(placements))
		}
	}
	if _, err := p.BuildLayout(plan.LayoutOptions{ShardCount: 7, DedicatedControllers: true, ByRegion: true}); err == nil {
		t.Error("7 shards were accepted for 5 controllers and 3 regions")
	}
}

func TestEnoughShardsSeparateTheRoles(t *testing.T) {
	layout, err := buildReference(t, 1, 1).BuildLayout(plan.LayoutOptions{ShardCount: 70, DedicatedControllers: true, ByRegion: true})
	if err != nil {
		t.Fatal(err)
	}
	shardRoles := map[int]scenario.Role{}
	for _, process := range layout.Processes {
		if !process.Role.IsRouter() {
			continue
		}
		if role, exists := shardRoles[process.Shard]; exists && role != process.Role {
			t.Errorf("shard %d has %s and %s routers", process.Shard, role, process.Role)
		}
		shardRoles[process.Shard] = process.Role
	}
	if len(shardRoles) != 65 {
		t.Errorf("%d shards have routers, expected 65", len(shardRoles))
	}
}

func TestDataCenterFireKeepsEveryServiceAndSizesForTheSurvivors(t *testing.T) {
	for _, scale := range []float64{0.07, 1} {
		p := buildScenario(t, "data-center-fire", scale, 3)
		target := &p.Scenario.Faults[0].Target
		for _, node := range p.Nodes {
			expected := p.RegionName(node.ID) == "east" && node.Role != scenario.Access && node.Role != scenario.Site
			if p.MatchesTarget(target, node.ID) != expected {
				t.Fatalf("scale=%v: the fire includes %s = %t, expected %t", scale, node.Name, !expected, expected)
			}
		}
		for index, service := range p.Services {
			var regions []string
			for _, host := range service.Hosts {
				regions = append(regions, p.RegionName(host))
			}
			slices.Sort(regions)
			if isRare := index >= len(p.Services)*4/5; isRare && (len(regions) != 1 || regions[0] == "east") ||
				!isRare && !slices.Equal(regions, []string{"central", "east", "west"}) {
				t.Fatalf("scale=%v: %s has hosts in %v", scale, service.Name, regions)
			}
		}
		loads, peaks := p.EstimateLoads(func(plan.NodeID) bool { return false }), p.EstimatePeakLoads()
		for _, host := range p.Services[0].Hosts {
			growth := peaks[host] / loads[host]
			if isCentral := p.RegionName(host) == "central"; isCentral && growth < 3 || !isCentral && growth != 1 {
				t.Errorf("scale=%v: the load of the first service's host in %s grows %.1f times", scale, p.RegionName(host), growth)
			}
		}
	}
}

func TestApportion(t *testing.T) {
	for _, testCase := range []struct {
		total, minimum int
		weights        []float64
		expected       []int
	}{
		{10, 0, []float64{0.6, 0.2, 0.2}, []int{6, 2, 2}},
		{3, 1, []float64{100, 1, 0}, []int{1, 1, 1}},
		{1, 1, []float64{1, 0}, []int{1, 0}},
	} {
		if parts := plan.Apportion(testCase.total, testCase.weights, testCase.minimum); !slices.Equal(parts, testCase.expected) {
			t.Errorf("%+v: got %v", testCase, parts)
		}
	}
}
