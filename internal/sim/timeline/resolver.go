// Package timeline turns a scenario's faults into episodes on named nodes, and
// derives from those the ground truth about what could be reached when.
package timeline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// holdDownInterval keeps a node out of a new outage just after its last one, so that
// its start and stop cannot overtake each other.
const holdDownInterval = 500 * time.Millisecond

// Episode is one fault on specific nodes, with its end.
type Episode struct {
	// FaultIndex indexes Resolver.Faults.
	FaultIndex int
	Fault      scenario.Fault
	// End is history.Forever if nothing undoes the fault.
	End time.Duration
	// Nodes and Peers are sorted. Empty Peers means all nodes outside Nodes.
	Nodes, Peers []plan.NodeID
	// Disk and NewAddress describe the start that ends an outage.
	Disk       scenario.Disk
	NewAddress bool
}

// IsOutage reports whether the nodes do not run during the episode.
func (e *Episode) IsOutage() bool { return e.Fault.Action.IsOutage() }

// EndsProcess reports whether the nodes lose their memory.
func (e *Episode) EndsProcess() bool { return e.IsOutage() && e.Fault.Action != scenario.Pause }

// Includes reports whether node is in Nodes.
func (e *Episode) Includes(node plan.NodeID) bool {
	_, found := slices.BinarySearch(e.Nodes, node)
	return found
}

// SeparatesEndpoints reports whether a network fault lies between a host or a site and one of its own routers.
func (e *Episode) SeparatesEndpoints(p *plan.Plan) bool {
	return slices.ContainsFunc(slices.Concat(p.Hosts, p.Sites), func(endpoint plan.NodeID) bool {
		return slices.ContainsFunc(p.Nodes[endpoint].Routers, func(router plan.NodeID) bool {
			return e.separates(endpoint, router) || e.separates(router, endpoint)
		})
	})
}

// Scores has a measurement of each candidate of a measured target. The highest is picked.
type Scores map[plan.NodeID]uint64

// Resolver selects the nodes of each fault. Equal plans and equal scores give equal episodes.
type Resolver struct {
	// Faults is in order of time, and includes the random ones.
	Faults []scenario.Fault

	plan *plan.Plan
	// outageEnds has the end of each node's latest outage.
	outageEnds map[plan.NodeID]time.Duration
	// grayEnds has the end of each node's latest fault that promises a healthy alternative.
	grayEnds map[plan.NodeID]time.Duration
}

// NewResolver draws the random faults, and checks that every target matches a node.
func NewResolver(p *plan.Plan) (*Resolver, error) {
	r := &Resolver{
		Faults: slices.Concat(p.Scenario.Faults, drawRandomFaults(p)), plan: p,
		outageEnds: map[plan.NodeID]time.Duration{}, grayEnds: map[plan.NodeID]time.Duration{},
	}
	slices.SortStableFunc(r.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	for index, fault := range r.Faults {
		if err := errors.Join(r.checkTarget(fault.Action, &fault.Target), r.checkTarget(fault.Action, fault.Peer), r.checkBackup(index)); err != nil {
			return nil, fmt.Errorf("fault %s at %s: %w", fault.Action, fault.At, err)
		}
	}
	return r, nil
}

// checkBackup requires an earlier backup of every node that may start from one.
func (r *Resolver) checkBackup(index int) error {
	fault := &r.Faults[index]
	if fault.Disk != scenario.DiskBackup {
		return nil
	}
	for _, node := range r.listCandidates(fault.Action, &fault.Target) {
		if !slices.ContainsFunc(r.Faults[:index], func(earlier scenario.Fault) bool {
			return earlier.Action == scenario.Backup && slices.Contains(r.listCandidates(earlier.Action, &earlier.Target), node)
		}) {
			return fmt.Errorf("disk backup needs an earlier backup of %s, and only controllers have backups", r.plan.Nodes[node].Name)
		}
	}
	return nil
}

func (r *Resolver) checkTarget(action scenario.Action, target *scenario.Target) error {
	if target == nil || action.TargetsDevices() {
		return nil
	}
	candidates := r.listCandidates(action, target)
	for _, name := range target.Names {
		if !slices.ContainsFunc(candidates, func(node plan.NodeID) bool { return r.plan.Nodes[node].Name == name }) {
			return fmt.Errorf("target has no node named %q at scale=%v", name, r.plan.Scale)
		}
	}
	if len(candidates) == 0 {
		return fmt.Errorf("target %+v matches no node", *target)
	}
	return nil
}

func drawRandomFaults(p *plan.Plan) (faults []scenario.Fault) {
	settings, random := p.Scenario.RandomFaults, p.NewRandom("random faults", 0)
	if settings == nil {
		return nil
	}
	for at := settings.From; ; {
		at += time.Duration(random.ExpFloat64() * float64(settings.MeanGap)).Round(time.Millisecond)
		if at+settings.MinDuration > settings.Until {
			return faults
		}
		fault := settings.Choices[random.IntN(len(settings.Choices))]
		fault.At = at
		if _, hasInverse := fault.Action.Inverse(); hasInverse || fault.Action == scenario.PowerOffDevices {
			spread := time.Duration(random.Float64() * float64(settings.MaxDuration-settings.MinDuration)).Round(time.Millisecond)
			fault.For = min(settings.MinDuration+spread, settings.Until-at)
		}
		faults = append(faults, fault)
	}
}

// Resolve returns the episodes of Faults[index]. It must be called once for
// each index, in order. scores is needed only for a measured target.
func (r *Resolver) Resolve(index int, scores Scores) []Episode {
	fault := r.Faults[index]
	switch {
	case fault.Action.IsUndo():
		return nil
	case fault.Action.TargetsDevices():
		end := fault.At + fault.Over + fault.For
		if fault.Action == scenario.PowerOffDevices && fault.For == 0 {
			end = history.Forever
		}
		return []Episode{{FaultIndex: index, Fault: fault, End: end}}
	}
	nodes := r.selectNodes(index, "target", &fault.Target, scores)
	var peers []plan.NodeID
	if fault.Peer != nil {
		peers = slices.DeleteFunc(r.selectNodes(index, "peer", fault.Peer, nil), func(peer plan.NodeID) bool { return slices.Contains(nodes, peer) })
		if len(peers) == 0 {
			return nil
		}
	}
	var episodes []Episode
	for _, node := range nodes {
		next := r.findEnd(index, node)
		if next.IsOutage() {
			r.outageEnds[node] = next.End
		}
		if fault.Target.HasAlternative {
			r.grayEnds[node] = next.End
		}
		position := slices.IndexFunc(episodes, func(e Episode) bool {
			return e.End == next.End && e.Disk == next.Disk && e.NewAddress == next.NewAddress
		})
		if position < 0 {
			next.Peers, position = peers, len(episodes)
			episodes = append(episodes, next)
		}
		episodes[position].Nodes = append(episodes[position].Nodes, node)
	}
	return episodes
}

// findEnd returns an episode without nodes that ends as node's does: after the
// fault's own duration, or at the first later fault that undoes it.
func (r *Resolver) findEnd(index int, node plan.NodeID) Episode {
	fault := r.Faults[index]
	episode := Episode{FaultIndex: index, Fault: fault, End: history.Forever, Disk: fault.Disk, NewAddress: fault.NewAddress}
	inverse, hasInverse := fault.Action.Inverse()
	if fault.For > 0 || !hasInverse {
		episode.End = fault.At + fault.For
	}
	for _, later := range r.Faults[index+1:] {
		if later.At < episode.End && later.Action == inverse && inverse.IsUndo() && r.plan.MatchesTarget(&later.Target, node) {
			episode.End, episode.Disk, episode.NewAddress = later.At, later.Disk, later.NewAddress
			break
		}
	}
	return episode
}

// listCandidates returns the matching nodes that action can apply to.
func (r *Resolver) listCandidates(action scenario.Action, target *scenario.Target) []plan.NodeID {
	nodes := slices.Concat(r.plan.Controllers, r.plan.Routers, r.plan.Hosts)
	switch {
	case target.Role == scenario.Site:
		nodes = slices.Clone(r.plan.Sites)
	case action.TargetsOnlyControllers():
		nodes = nodes[:len(r.plan.Controllers)]
	case action == scenario.StepClock:
		// The SDK takes no clock, because it never reads the wall clock.
		nodes = nodes[:len(r.plan.Controllers)+len(r.plan.Routers)]
	case action.IsNetworkFault() && target.Share == 0 && target.Count == 0:
		// A region's devices and administrators are on its side of a cut.
		nodes = append(append(nodes, r.plan.Sites...), r.plan.Admin)
	}
	return slices.DeleteFunc(nodes, func(node plan.NodeID) bool { return !r.plan.MatchesTarget(target, node) })
}

func (r *Resolver) selectNodes(index int, purpose string, target *scenario.Target, scores Scores) []plan.NodeID {
	fault := &r.Faults[index]
	candidates := r.listCandidates(fault.Action, target)
	count := target.CountNodes(len(candidates))
	r.plan.NewRandom("fault "+purpose, index).Shuffle(len(candidates), func(i, j int) {
		candidates[i], candidates[j] = candidates[j], candidates[i]
	})
	slices.SortStableFunc(candidates, func(a, b plan.NodeID) int { return cmp.Compare(scores[b], scores[a]) })

	isDown := func(node plan.NodeID) bool {
		end, exists := r.outageEnds[node]
		return exists && fault.At < end+holdDownInterval
	}
	affectedRacks := map[int]bool{}
	for node := range r.outageEnds {
		if isDown(node) && r.plan.Nodes[node].Role.IsRouter() {
			affectedRacks[r.plan.Nodes[node].Rack] = true
		}
	}
	for node, end := range r.grayEnds {
		if fault.At < end && r.plan.Nodes[node].Role.IsRouter() {
			affectedRacks[r.plan.Nodes[node].Rack] = true
		}
	}
	var selected []plan.NodeID
	for _, node := range candidates {
		rack := r.plan.Nodes[node].Rack
		needsRunningNode := fault.Action.IsOutage() || fault.Action == scenario.Recover
		if len(selected) == count || needsRunningNode && isDown(node) || target.OnePerPair && affectedRacks[rack] {
			continue
		}
		affectedRacks[rack] = true
		selected = append(selected, node)
	}
	if target.Role == scenario.Site {
		selected = r.addRackNodes(selected)
	}
	slices.Sort(selected)
	return selected
}

// addRackNodes returns sites with their routers and hosts.
func (r *Resolver) addRackNodes(sites []plan.NodeID) (nodes []plan.NodeID) {
	racks := map[int]bool{}
	for _, site := range sites {
		racks[r.plan.Nodes[site].Rack] = true
	}
	for _, node := range r.plan.Nodes {
		if racks[node.Rack] {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}
