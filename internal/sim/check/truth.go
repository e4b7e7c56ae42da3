package check

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// recoveryAllowance is how long a fault still counts after it is undone, to cover a
// process start, reconnection, an election and catching up.
const recoveryAllowance = 5 * time.Second

// controllerSet has bit i for Run.Controllers[i].
type controllerSet uint64

// state is the ground truth from start until the next state's start. Each set
// errs on the side that blames the product less.
type state struct {
	start time.Duration
	// running controllers are not dead or paused.
	running controllerSet
	// isolated controllers certainly have no quorum.
	isolated controllerSet
	// quorate controllers certainly have quorum.
	quorate controllerSet
	// voting holds the regions that certainly have a voter, if Run.HasVoterPerRegion.
	voting controllerSet
	// reachable controllers certainly answer every router and administrator.
	reachable controllerSet
	// slowDisk controllers have a disk fault.
	slowDisk controllerSet
	// routersImpaired means that some live router may not reach any controller.
	routersImpaired bool
}

// Truth answers what the scenario's faults made possible and impossible.
type Truth struct {
	run    *history.Run
	faults []history.Fault
	all    controllerSet
	states []state
}

func newTruth(recorded *history.History) *Truth {
	run := recorded.Run()
	truth := &Truth{run: run, faults: recorded.Faults, all: 1<<len(run.Controllers) - 1}
	boundaries := []time.Duration{-history.Forever}
	for _, fault := range recorded.Faults {
		boundaries = append(boundaries, fault.Start, fault.End, fault.End+recoveryAllowance)
	}
	slices.Sort(boundaries)
	previous := state{voting: truth.all}
	for _, start := range slices.Compact(boundaries) {
		previous = truth.computeState(start, previous.voting)
		truth.states = append(truth.states, previous)
	}
	return truth
}

func (t *Truth) getSet(controllers ...ids.Controller) controllerSet {
	var set controllerSet
	for index, controller := range t.run.Controllers {
		if slices.Contains(controllers, controller.ID) {
			set |= 1 << index
		}
	}
	return set
}

// getCandidates returns controller, or all controllers if it is 0.
func (t *Truth) getCandidates(controller ids.Controller) controllerSet {
	if controller == 0 {
		return t.all
	}
	return t.getSet(controller)
}

func stopsNodes(kind history.FaultKind) bool {
	return kind == history.FaultKill || kind == history.FaultPowerOff || kind == history.FaultPause
}

func impairsLinks(kind history.FaultKind) bool {
	return kind == history.FaultCut || kind == history.FaultDegrade
}

func (t *Truth) computeState(now time.Duration, voting controllerSet) state {
	result := state{start: now, running: t.all, reachable: t.all}
	undisturbed, members := t.all, t.all
	memberships := []controllerSet{t.all}
	cutFrom := make([]controllerSet, len(t.run.Controllers))
	for _, fault := range t.faults {
		if now < fault.Start {
			continue
		}
		nodes, peers := t.getSet(fault.Controllers...), t.getSet(fault.PeerControllers...)
		active, unsettled := now < fault.End, now < fault.End+recoveryAllowance
		switch {
		case fault.Kind == history.FaultRecover:
			memberships, members = append(memberships, nodes), nodes
			result.reachable &= nodes
			if unsettled {
				undisturbed = 0
			}
		case fault.Kind == history.FaultDiskLoss:
			// The time of the rejoin is not part of the ground truth. Until
			// then the member may be removed, which can shrink the majority.
			for _, membership := range memberships {
				if !slices.Contains(memberships, membership&^nodes) {
					memberships = append(memberships, membership&^nodes)
				}
			}
			undisturbed &^= nodes
			result.reachable &^= nodes
		case !unsettled:
		case fault.Kind == history.FaultDisk:
			undisturbed &^= nodes
			result.slowDisk |= nodes
		case stopsNodes(fault.Kind):
			undisturbed &^= nodes
			result.reachable &^= nodes
			if active {
				result.running &^= nodes
			}
			result.routersImpaired = result.routersImpaired || fault.Kind == history.FaultPause && len(fault.Routers) > 0
		case impairsLinks(fault.Kind):
			if nodes != 0 && peers != 0 {
				undisturbed &^= getSmallerSet(nodes, peers)
			}
			if len(fault.PeerRouters) > 0 || fault.Devices {
				result.reachable &^= nodes
			}
			if len(fault.Routers) > 0 {
				result.reachable &^= peers
				result.routersImpaired = true
			}
			if active && fault.Kind == history.FaultCut {
				addCut(cutFrom, nodes, peers)
				addCut(cutFrom, peers, nodes)
			}
		}
	}
	if t.run.HasVoterPerRegion {
		result.quorate, result.voting = t.findRegionalQuorum(undisturbed, members, voting)
	} else if holdsMajority(undisturbed, members) {
		result.quorate = undisturbed & members
	}
	for index := range cutFrom {
		component := findComponent(index, result.running, cutFrom)
		if !t.mayHaveQuorum(component, memberships) {
			result.isolated |= 1 << index
		}
	}
	return result
}

// mayHaveQuorum reports whether component is a majority of some membership. The first of memberships is that of the start.
func (t *Truth) mayHaveQuorum(component controllerSet, memberships []controllerSet) bool {
	if t.run.HasVoterPerRegion {
		// Any two regions may hold the last voters, and one may hold the sole voter of a recovery.
		return len(t.listRegions(component)) >= 2 || component != 0 && slices.ContainsFunc(t.faults, func(fault history.Fault) bool { return fault.Kind == history.FaultRecover })
	}
	return slices.ContainsFunc(memberships, func(members controllerSet) bool { return holdsMajority(component, members) })
}

// listRegions divides set by region.
func (t *Truth) listRegions(set controllerSet) map[string]controllerSet {
	regions := map[string]controllerSet{}
	for index, controller := range t.run.Controllers {
		if set&(1<<index) != 0 {
			regions[controller.Region] |= 1 << index
		}
	}
	return regions
}

// findRegionalQuorum returns state.quorate and state.voting. Any controller of a region may be its voter, and a region
// that was disturbed may have none until the others have quorum.
func (t *Truth) findRegionalQuorum(undisturbed, members, wasVoting controllerSet) (quorate, voting controllerSet) {
	var intact controllerSet
	for _, region := range t.listRegions(members) {
		if region&^undisturbed == 0 {
			intact |= region
		}
	}
	if intact == members || len(t.listRegions(intact&wasVoting)) > len(t.listRegions(members&^intact)) {
		return undisturbed & members, intact
	}
	return 0, intact & wasVoting
}

func getSmallerSet(a, b controllerSet) controllerSet {
	if a.count() <= b.count() {
		return a
	}
	return b
}

func (s controllerSet) count() int { return bits.OnesCount64(uint64(s)) }

func holdsMajority(set, members controllerSet) bool { return 2*(set&members).count() > members.count() }

func addCut(cutFrom []controllerSet, nodes, peers controllerSet) {
	for index := range cutFrom {
		if nodes&(1<<index) != 0 {
			cutFrom[index] |= peers
		}
	}
}

// findComponent returns the running controllers that origin reaches, directly or not.
func findComponent(origin int, running controllerSet, cutFrom []controllerSet) controllerSet {
	component := running & (1 << origin)
	for range cutFrom {
		for index, cut := range cutFrom {
			if component&(1<<index) != 0 {
				component |= running &^ cut
			}
		}
	}
	return component
}

func (t *Truth) findState(at time.Duration) int {
	return max(0, sort.Search(len(t.states), func(index int) bool { return t.states[index].start > at })-1)
}

// intersect returns the controllers that are in a set throughout [from, to],
// widened by the clock skew.
func (t *Truth) intersect(from, to time.Duration, getSet func(*state) controllerSet) controllerSet {
	set := t.all
	for index := t.findState(from - t.run.Skew); index < len(t.states) && t.states[index].start <= to+t.run.Skew; index++ {
		set &= getSet(&t.states[index])
	}
	return set
}

func (t *Truth) getIsolated(from, to time.Duration) controllerSet {
	return t.intersect(from, to, func(s *state) controllerSet { return s.isolated })
}

func (t *Truth) getReachable(from, to time.Duration) controllerSet {
	return t.intersect(from, to, func(s *state) controllerSet { return s.reachable })
}

func (t *Truth) getRunning(from, to time.Duration) controllerSet {
	return t.intersect(from, to, func(s *state) controllerSet { return s.running })
}

// getExpired returns the controllers whose lease age certainly exceeds limit throughout [from, to].
func (t *Truth) getExpired(from, to, limit time.Duration) controllerSet {
	return t.getIsolated(from-limit, to)
}

// getCertainLease returns how long after losing quorum a controller certainly holds its lease.
// The margin covers the renewal interval and the product's slack inside the limit.
func (t *Truth) getCertainLease() time.Duration {
	return t.run.MaxIsolation - 2*time.Second - min(t.run.MaxIsolation/5, 10*time.Second)
}

// getServing returns the controllers that must serve logins and dials
// throughout [from, to]: those that are reachable and certainly hold a lease.
func (t *Truth) getServing(from, to time.Duration) controllerSet {
	var leased controllerSet
	for index := t.findState(min(from, to-t.getCertainLease())); index <= t.findState(from); index++ {
		stateEnd := history.Forever
		if index+1 < len(t.states) {
			stateEnd = t.states[index+1].start
		}
		if to < stateEnd+t.getCertainLease() {
			leased |= t.states[index].quorate
		}
	}
	return leased & t.getReachable(from, to)
}

// LacksQuorum reports whether no controller had quorum at any time in [from, to].
func (t *Truth) LacksQuorum(from, to time.Duration) bool { return t.getIsolated(from, to) == t.all }

// CountRunning returns the number of controllers that were not dead or paused at a time.
func (t *Truth) CountRunning(at time.Duration) int { return t.states[t.findState(at)].running.count() }

// findInterval returns the end of the first interval of the given length, not
// before from, in which some one controller stays in a set. It returns
// history.Forever if there is none.
func (t *Truth) findInterval(from, length time.Duration, getSet func(*state) controllerSet) time.Duration {
	for _, candidate := range t.states[t.findState(from):] {
		start := max(from, candidate.start+t.run.Skew)
		if t.intersect(start, start+length, getSet) != 0 {
			return min(start+length, history.Forever)
		}
	}
	return history.Forever
}

// getHealthy returns every controller if no fault affects the control plane, and otherwise none.
func (t *Truth) getHealthy(s *state) controllerSet {
	if s.quorate&s.reachable != t.all || s.routersImpaired {
		return 0
	}
	return t.all
}

// RunsAlone reports whether controller was the only one that was not dead or paused at a time.
func (t *Truth) RunsAlone(controller ids.Controller, at time.Duration) bool {
	return t.states[t.findState(at)].running == t.getSet(controller)
}
