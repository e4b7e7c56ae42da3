package admin

import (
	"context"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

const (
	// failoverProbeInterval is the resolution at which the end of a failover is measured, for failoverProbeDuration.
	failoverProbeInterval = 50 * time.Millisecond
	failoverProbeDuration = 5 * time.Second
)

// verifyLeaderIsTarget records an incident unless the leader is among the episode's nodes.
func (a *Admin) verifyLeaderIsTarget(ctx context.Context, episode *timeline.Episode) {
	p, at := a.child.Plan, episode.Fault.At
	if !a.child.SleepUntil(ctx, at-predictionLead) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, finalReadTimeout)
	defer cancel()
	status, err := a.operators[0].clients[anyController].GetStatus(ctx)
	if !slices.ContainsFunc(p.Controllers, func(id plan.NodeID) bool { return episode.Includes(id) && p.Nodes[id].Name == status.GetLeader() }) {
		a.child.RecordIncident("the fault at %s has kills_leader, but spares leader=%q: error=%v", at, status.GetLeader(), err)
	}
}

// probeFailover adds writes after the leader's death at faultAt, because at a small scale the others are seconds apart.
func (a *Admin) probeFailover(ctx context.Context, faultAt time.Duration) {
	random := a.child.Plan.NewRandom("admin failover", int(faultAt.Milliseconds()))
	for delay := failoverProbeInterval; delay <= failoverProbeDuration && a.child.SleepUntil(ctx, faultAt+delay); delay += failoverProbeInterval {
		writer, target := a.drawOperator(random)
		keys := drawKeys(random)
		a.operations.Go(func() { writer.write(ctx, target, keys) })
	}
}
