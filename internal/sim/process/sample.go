package process

import (
	"context"

	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
)

// reportSamples turns role's cumulative counts into a Sample for each interval.
func (c *Child) reportSamples(ctx context.Context, role Role) {
	var previous map[history.Counter]uint64
	if !c.SleepUntil(ctx, 0) {
		return
	}
	for isRunning := true; isRunning; isRunning = c.SleepUntil(ctx, c.Now().Truncate(history.CountInterval)+history.CountInterval) {
		totals := Sample{Counts: map[history.Counter]uint64{history.SocketWrites: c.Fabric.CountWrites()}, HeldCircuits: map[history.Holder]int{}}
		role.AddTotals(&totals)
		// The first totals are those of set-up.
		if previous != nil {
			sample := Sample{At: c.Now(), Counts: map[history.Counter]uint64{}, HeldCircuits: totals.HeldCircuits}
			for counter, total := range totals.Counts {
				if total > previous[counter] {
					sample.Counts[counter] = total - previous[counter]
				}
			}
			c.sendReport(Report{Sample: &sample})
		}
		previous = totals.Counts
	}
}

// newLineFinder returns faultnet.Options.FindLine for a plan whose sites have limited lines.
func newLineFinder(p *plan.Plan) func(local, peer plan.NodeID) *faultnet.Line {
	rackLines := map[int]*faultnet.Line{}
	for _, site := range p.Sites {
		rackLines[p.Nodes[site].Rack] = faultnet.NewLine(p.Scenario.Topology.SiteLineMbit * 1e6)
	}
	return func(local, peer plan.NodeID) *faultnet.Line {
		if p.Nodes[local].Rack == p.Nodes[peer].Rack {
			return nil
		}
		return rackLines[p.Nodes[local].Rack]
	}
}
