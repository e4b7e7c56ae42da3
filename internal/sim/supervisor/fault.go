package supervisor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

// maxListedNodes bounds the names in a fault's description.
const maxListedNodes = 4

var faultKinds = map[scenario.Action]history.FaultKind{
	scenario.Kill: history.FaultKill, scenario.PowerOff: history.FaultPowerOff, scenario.Pause: history.FaultPause,
	scenario.Cut: history.FaultCut, scenario.Flap: history.FaultDegrade, scenario.Degrade: history.FaultDegrade, scenario.Slow: history.FaultDegrade,
	scenario.SlowDisk: history.FaultDisk, scenario.FullDisk: history.FaultDisk, scenario.StepClock: history.FaultClockStep,
	scenario.Reauthenticate: history.FaultReauthenticate, scenario.Roam: history.FaultRoam, scenario.PowerOffDevices: history.FaultDevicePowerOff,
}

// resolveFaults announces each fault's episodes shortly before it starts.
func (s *supervisor) resolveFaults(ctx context.Context) {
	for index := range s.measurements.entries {
		s.tasks.Go(func() { s.measureTarget(ctx, index) })
		s.tasks.Go(func() { s.gatherScores(ctx, index) })
	}
	for index, fault := range s.resolver.Faults {
		if !s.SleepUntil(ctx, fault.At-s.getMeasureLead()) {
			return
		}
		var scores timeline.Scores
		if fault.Target.IsMeasured() {
			select {
			case scores = <-s.measurements.entries[index].merged:
			case <-ctx.Done():
				return
			}
		}
		var nodes []plan.NodeID
		for _, episode := range s.resolver.Resolve(index, scores) {
			nodes = append(nodes, episode.Nodes...)
			s.scheduleEpisode(ctx, episode)
		}
		if s.options.Shard == 0 && fault.Narration != "" {
			history.Append(s.recorder, history.Narration{At: fault.At, Text: fault.Narration})
		}
		// The history states the planned time, which only the nodes' own shard can miss.
		isLocal := func(node plan.NodeID) bool { return s.Layout.NodeShards[node] == s.options.Shard }
		if delay := s.Now() - fault.At; delay > s.Spec.Skew && slices.ContainsFunc(nodes, isLocal) {
			s.recordIncident("the fault at %s started %s late on shard %d", fault.At, delay.Round(time.Millisecond), s.options.Shard)
		}
		s.tasks.Go(func() {
			if s.SleepUntil(ctx, fault.At) {
				s.narrator.printEvent("%s", strings.TrimSpace(fault.Narration+" ["+s.describeAction(fault.Action, nodes)+"]"))
			}
		})
	}
}

func (s *supervisor) scheduleEpisode(ctx context.Context, episode timeline.Episode) {
	for _, slot := range s.slots {
		if slot.Role == scenario.Controller {
			slot.scheduleEpisode(ctx, episode)
		}
		if episode.Fault.Action == scenario.Slow && episode.Includes(slot.Nodes[0]) {
			s.tasks.Go(func() { slot.runStalls(ctx, &episode) })
		}
	}
	s.broadcast(process.Notice{Episode: &episode})
	// Every shard knows every episode, so one records them.
	kind, isRecorded := faultKinds[episode.Fault.Action]
	if s.options.Shard != 0 || !isRecorded {
		return
	}
	record := s.describeEpisode(kind, &episode)
	history.Append(s.recorder, record)
	if episode.IsOutage() && (episode.Disk == scenario.DiskEmpty || episode.Disk == scenario.DiskBackup) && episode.End < history.Forever {
		record.Kind, record.Start = history.FaultDiskLoss, episode.End
		record.Description = fmt.Sprintf("start with disk %s after %s", episode.Disk, record.Description)
		history.Append(s.recorder, record)
	}
}

func (s *supervisor) describeEpisode(kind history.FaultKind, episode *timeline.Episode) history.Fault {
	record := history.Fault{
		Kind: kind, Description: s.describeAction(episode.Fault.Action, episode.Nodes),
		Start: episode.Fault.At, End: episode.End, Devices: episode.Fault.Action.TargetsDevices(),
		DataCenter: episode.Fault.Target.Role == scenario.DataCenter,
	}
	record.Controllers, record.Routers = s.listObjectIDs(episode.Nodes)
	record.Devices = record.Devices || len(record.Controllers)+len(record.Routers) < len(episode.Nodes)
	record.Transit = slices.ContainsFunc(episode.Nodes, func(node plan.NodeID) bool { return s.Plan.Nodes[node].Role == scenario.Transit })
	peers := episode.Peers
	if episode.Fault.Target.HasAlternative && len(record.Controllers) == 0 {
		record.Kind = history.FaultGray
		for _, id := range episode.Nodes {
			if node := &s.Plan.Nodes[id]; node.Role == scenario.Host {
				record.Hosts = append(record.Hosts, ids.Identity(node.ObjectID))
			}
		}
		return record
	}
	if (episode.Fault.Action.IsNetworkFault() || episode.Fault.Action == scenario.Slow) && len(peers) == 0 {
		peers = slices.DeleteFunc(slices.Concat(s.Plan.Controllers, s.Plan.Routers), episode.Includes)
		record.Devices = true
	}
	record.PeerControllers, record.PeerRouters = s.listObjectIDs(peers)
	record.Devices = record.Devices || len(record.PeerControllers)+len(record.PeerRouters) < len(peers)
	record.SparesEndpoints = episode.Fault.Action.IsNetworkFault() && !episode.SeparatesEndpoints(s.Plan)
	return record
}

func (s *supervisor) listObjectIDs(nodes []plan.NodeID) (controllers []ids.Controller, routers []ids.Router) {
	for _, id := range nodes {
		if node := &s.Plan.Nodes[id]; node.Role == scenario.Controller {
			controllers = append(controllers, ids.Controller(node.ObjectID))
		} else if node.Role.IsRouter() {
			routers = append(routers, ids.Router(node.ObjectID))
		}
	}
	return controllers, routers
}

func (s *supervisor) describeAction(action scenario.Action, nodes []plan.NodeID) string {
	words := []string{string(action)}
	for _, node := range nodes[:min(len(nodes), maxListedNodes)] {
		words = append(words, s.Plan.Nodes[node].Name)
	}
	if len(nodes) > maxListedNodes {
		words = append(words, fmt.Sprintf("and %d more", len(nodes)-maxListedNodes))
	}
	return strings.Join(words, " ")
}
