package diagnosis

import (
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// DescribeUpgradeOrder returns a warning if connected routers have no policy feed, and have lost or are about to lose
// the last controller that tells them of broad policy edits. previousControllers names the reachable ones that do.
func (v *View) DescribeUpgradeOrder(previousControllers []string) string {
	var routers []ids.Router
	for id, router := range v.Routers {
		if router.Connected && router.LacksFeed {
			routers = append(routers, id)
		}
	}
	if len(routers) == 0 || len(previousControllers) > 1 {
		return ""
	}
	subject := formatCount(len(routers), "router") + " of the previous release, without a policy feed,"
	if len(previousControllers) == 0 {
		return fmt.Sprintf("%s may obey a controller that has missed a broad policy edit, because no controller of that release is reachable: upgrade %s",
			subject, v.formatRouters(routers))
	}
	return fmt.Sprintf("%s can learn of broad policy edits only from controller %s: upgrade %s before that controller",
		subject, previousControllers[0], v.formatRouters(routers))
}
