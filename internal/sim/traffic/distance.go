package traffic

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// recordRoute adds where the reply came from.
func (d *Devices) recordRoute(record *history.Connect, next *arrival, conn *sdk.Conn) {
	p, site, hostID := d.child.Plan, next.device.Site, conn.Route().HostID
	if record.IsSlow() {
		record.Host, record.Path = ids.Identity(hostID), listPath(conn)
	}
	for _, host := range next.service.Hosts {
		if p.Nodes[host].ObjectID == hostID {
			record.HostRoundTrip = p.RoundTrip(site, host)
		}
	}
}

// recordLeastRoundTrips adds the round trips that bound a connect's latency from below, whether or not it succeeds.
func (d *Devices) recordLeastRoundTrips(record *history.Connect, next *arrival) {
	site := next.device.Site
	record.LeastRoundTrip = d.findLeastRoundTrip(site, next.service.Hosts, record.Start)
	if record.Cold {
		record.ControllerRoundTrip = d.findLeastRoundTrip(site, d.child.Plan.Controllers, record.Start)
	}
}

// findLeastRoundTrip returns the round trip from site to the nearest of nodes that runs at the offset at, or 0 if none does.
func (d *Devices) findLeastRoundTrip(site plan.NodeID, nodes []plan.NodeID, at time.Duration) time.Duration {
	least := history.Forever
	for _, node := range nodes {
		if roundTrip := d.child.Plan.RoundTrip(site, node); roundTrip < least && d.child.Truth.IsRunningThroughout(node, at, at) {
			least = roundTrip
		}
	}
	if least == history.Forever {
		return 0
	}
	return least
}
