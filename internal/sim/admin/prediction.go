package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// predictionLead is how long before an outage its effect is asked for.
const predictionLead = time.Second

// HandleEpisode asks what an outage of routers will do, and who leads before an outage, if the scenario says so.
func (a *Admin) HandleEpisode(ctx context.Context, episode timeline.Episode) {
	p := a.child.Plan
	if episode.Fault.KillsLeader && episode.IsOutage() {
		a.operations.Go(func() { a.verifyLeaderIsTarget(ctx, &episode) })
		a.operations.Go(func() { a.probeFailover(ctx, episode.Fault.At) })
	}
	if p.Scenario.Traffic.Admin.PredictsLosses && episode.IsOutage() && slices.ContainsFunc(p.Routers, episode.Includes) {
		a.operations.Go(func() { a.recordPrediction(ctx, &episode) })
	}
}

// recordPrediction records the cluster's prediction beside the ground truth.
func (a *Admin) recordPrediction(ctx context.Context, episode *timeline.Episode) {
	p, at := a.child.Plan, episode.Fault.At
	var routers []string
	for _, router := range p.Routers {
		if episode.Includes(router) {
			routers = append(routers, p.Nodes[router].Name)
		}
	}
	if !a.child.SleepUntil(ctx, at-predictionLead) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, finalReadTimeout)
	defer cancel()
	response, err := a.operators[0].clients[anyController].PredictLoss(ctx, nil, routers)
	if err != nil {
		a.child.RecordIncident("predict the loss at %s: %v", at, err)
		return
	}
	history.Append(a.child.Recorder, history.Prediction{At: at, Predicted: describeLoss(response.Items[0]), Expected: describeLoss(a.computeLoss(at-predictionLead, at))})
}

// computeLoss returns what the ground truth has at before and lacks at after.
func (a *Admin) computeLoss(before, after time.Duration) *apiv1.LossPrediction {
	p, truth, loss := a.child.Plan, a.child.Truth, &apiv1.LossPrediction{}
	isLost := func(routers ...plan.NodeID) bool {
		hasCore := func(at time.Duration) bool {
			return slices.ContainsFunc(routers, func(router plan.NodeID) bool { return truth.CanReachTransit(router, at) })
		}
		return hasCore(before) && !hasCore(after)
	}
	for _, router := range p.Routers {
		if truth.IsRunning(router, after) && isLost(router) {
			loss.CutOffRouters = append(loss.CutOffRouters, p.Nodes[router].Name)
		}
	}
	for _, service := range p.Services {
		var routers []plan.NodeID
		for _, host := range service.Hosts {
			routers = append(routers, p.Nodes[host].Routers...)
		}
		if isLost(routers...) {
			loss.LostServices = append(loss.LostServices, service.Name)
		}
	}
	// The cluster counts a host as a device.
	endpoints := slices.Clone(p.Hosts)
	for _, device := range p.Devices {
		endpoints = append(endpoints, device.Site)
	}
	for _, endpoint := range endpoints {
		if isLost(p.Nodes[endpoint].Routers...) {
			loss.DisplacedDeviceCount++
		}
	}
	return loss
}

func describeLoss(loss *apiv1.LossPrediction) string {
	return fmt.Sprintf("cut_off_routers=%v lost_services=%v displaced_device_count=%d",
		slices.Sorted(slices.Values(loss.CutOffRouters)), slices.Sorted(slices.Values(loss.LostServices)), loss.DisplacedDeviceCount)
}
