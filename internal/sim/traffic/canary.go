package traffic

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// canaryPeriod is the resolution of the time from a router's start to its first reply.
const canaryPeriod = 25 * time.Millisecond

// timeRestarts starts the canaries whose hosting routers restart at the end of episode.
func (d *Devices) timeRestarts(ctx context.Context, episode *timeline.Episode) {
	if !episode.EndsProcess() || episode.End >= d.child.Plan.Scenario.Duration {
		return
	}
	for _, canary := range d.all {
		if router := plan.NodeID(canary.Group); canary.Kind == plan.Canary && episode.Includes(router) {
			d.operations.Go(func() { d.timeRestart(ctx, canary, &d.child.Plan.Nodes[router], episode.End) })
		}
	}
}

// timeRestart dials the router's services until a verified reply comes through
// it. Each attempt tests both routes separately, and ignores a reply through the other egress.
func (d *Devices) timeRestart(ctx context.Context, canary *device, router *plan.Node, start time.Duration) {
	p := d.child.Plan
	hosts := slices.DeleteFunc(slices.Clone(p.Hosts), func(host plan.NodeID) bool {
		return len(p.Nodes[host].Services) == 0 || !slices.Contains(p.Nodes[host].Routers, router.ID)
	})
	if len(hosts) == 0 {
		return
	}
	ctx, cancel := d.limitOperation(ctx, start)
	defer cancel()
	record := history.RouterRestart{Router: ids.Router(router.ObjectID), Start: start, End: start + d.traffic.ConnectTimeout}
	var (
		dials sync.WaitGroup
		first sync.Once
	)
	for attempt := 0; d.child.SleepUntil(ctx, start+time.Duration(attempt)*canaryPeriod); attempt++ {
		services := p.Nodes[hosts[attempt%len(hosts)]].Services
		for _, isSecond := range []bool{false, true} {
			dials.Go(func() {
				result := canary.sendRequest(sdk.WithOneRoute(ctx, isSecond), canary.client, scenario.DialEarly, &p.Services[services[attempt/len(hosts)%len(services)]], requestHeader{kind: requestOnce})
				if result.err != nil {
					return
				}
				if path := result.conn.Route().Path; len(path) > 0 && path[len(path)-1] == router.ObjectID {
					first.Do(func() { record.End, record.Replied = result.arrival, true })
					cancel()
				}
				_ = result.conn.Close()
			})
		}
	}
	dials.Wait()
	isEligible := slices.ContainsFunc(hosts, func(host plan.NodeID) bool {
		return d.child.Truth.CanReachHostThrough(canary.Site, canary.routers, host, router.ID, start, record.End)
	})
	if isEligible {
		history.Append(d.child.Recorder, record)
	}
}
