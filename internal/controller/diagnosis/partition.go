package diagnosis

import (
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// A controller cannot tell a router that has failed from one beyond a partition. A caller that reaches both sides can, and says so in its request.

const partitionStep = "Restore the network between the two sides. `holdfast get links` shows the links that are down."

// ConfirmRouters takes the names of routers that some controller hears. It must precede every other method.
func (v *View) ConfirmRouters(names []string) {
	v.partitioned = map[ids.Router]bool{}
	for _, name := range names {
		if id := ids.Router(v.Snapshot.RouterByName(name).GetId()); id != 0 && !v.isAlive(id) && !slices.Contains(v.silent, id) {
			v.partitioned[id] = true
		}
	}
}

// selectPartitioned returns those of routers that run beyond a partition.
func (v *View) selectPartitioned(routers []ids.Router) []ids.Router {
	return slices.DeleteFunc(slices.Clone(routers), func(router ids.Router) bool { return !v.partitioned[router] })
}

func (v *View) describePartition(routers []ids.Router) string {
	return fmt.Sprintf("%s running, but separated from controller %s by a partition", v.formatRoutersAre(routers), v.controller)
}

// isHostPartitioned reports whether found may serve, is not online here, and has bound at a router beyond a partition.
func (v *View) isHostPartitioned(found *host) bool {
	return !found.isOnline() && containsAny(v.partitioned, found.routers) && v.isPermitted(found)
}

// isServicePartitioned reports whether service may have a host beyond a partition.
func (v *View) isServicePartitioned(service ids.Service) bool {
	return slices.ContainsFunc(v.listHosts(service), v.isHostPartitioned)
}
