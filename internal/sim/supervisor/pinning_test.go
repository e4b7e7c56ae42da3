package supervisor

import (
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/scenarios"
)

func TestAssignProcessors(t *testing.T) {
	deployment, err := process.NewDeployment(process.Spec{
		Scenario: scenarios.RegionFire, Scale: 0.01, Layout: plan.LayoutOptions{ShardCount: 1}, Hosts: []string{"localhost"}, BasePort: 20000,
	})
	if err != nil {
		t.Fatal(err)
	}
	available := []int{10, 11, 12, 13, 14, 15}
	deployment.Spec.PinnedCounts = map[string]int{"access": 1, "access/central": 2}
	assigned, err := assignProcessors(deployment, 0, available)
	for group, expected := range map[plan.ProcessGroup][]int{
		{Role: scenario.Access, Region: 0}: {10}, {Role: scenario.Access, Region: 1}: {11, 12}, {Role: scenario.Access, Region: 2}: {13},
		{Role: scenario.Site, Region: 0}: {14, 15}, {Role: scenario.Controller, Region: 2}: {14, 15},
	} {
		if !slices.Equal(assigned[group], expected) {
			t.Errorf("%+v has processors %v (error=%v), expected %v", group, assigned[group], err, expected)
		}
	}
	for expected, counts := range map[string]map[string]int{
		"matches no process": {"access/north": 1}, "leaves none of 6": {"device": 2}, "device/west=3 must be from 1 to the 0": {"device": 3},
	} {
		deployment.Spec.PinnedCounts = counts
		if _, err := assignProcessors(deployment, 0, available); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: error=%v, expected %q", counts, err, expected)
		}
	}
}
