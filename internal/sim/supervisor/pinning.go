package supervisor

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
)

// assignProcessors gives each group of shard that Spec.PinnedCounts names its own
// part of available. The other groups share the rest.
func assignProcessors(deployment *process.Deployment, shard int, available []int) (map[plan.ProcessGroup][]int, error) {
	counts, availableCount := deployment.Spec.PinnedCounts, len(available)
	unknownNames := maps.Clone(counts)
	assigned := map[plan.ProcessGroup][]int{}
	var sharing []plan.ProcessGroup
	for _, planned := range deployment.Layout.Processes {
		name := planned.RoleName() + "/" + deployment.Plan.RegionName(planned.Nodes[0])
		delete(unknownNames, name)
		delete(unknownNames, planned.RoleName())
		count, isPinned := counts[name]
		if !isPinned {
			count, isPinned = counts[planned.RoleName()]
		}
		switch {
		case planned.Shard != shard || assigned[planned.ProcessGroup] != nil:
		case !isPinned:
			sharing = append(sharing, planned.ProcessGroup)
		case count < 1 || count > len(available):
			return nil, fmt.Errorf("--pin %s=%d must be from 1 to the %d processors that are left of %d", name, count, len(available), availableCount)
		default:
			assigned[planned.ProcessGroup], available = available[:count], available[count:]
		}
	}
	if len(unknownNames) > 0 {
		return nil, fmt.Errorf("--pin %v matches no process: expected ROLE or ROLE/REGION, where ROLE is controller, transit, hosting, host, access, device or admin",
			slices.Sorted(maps.Keys(unknownNames)))
	}
	for _, group := range sharing {
		if len(available) == 0 {
			return nil, fmt.Errorf("--pin leaves none of %d processors for role %s", availableCount, group.RoleName())
		}
		assigned[group] = available
	}
	return assigned, nil
}
