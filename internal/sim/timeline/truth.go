package timeline

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// Truth says what the episodes leave reachable. It never consults the product.
// It is safe for concurrent use, and its queries take no lock.
type Truth struct {
	plan      *plan.Plan
	intervals atomic.Pointer[[]interval]

	// mutex serializes Add.
	mutex    sync.Mutex
	episodes []Episode
}

// interval lasts from start until the next interval's start.
type interval struct {
	start    time.Duration
	getState func() *state
}

// state is the connectivity during one interval.
type state struct {
	down []bool
	cuts []Episode
	// components has, for each router, the connected parts of the transit core that it can use.
	components [][]plan.NodeID
}

// NewTruth returns the truth of a run with no faults.
func NewTruth(p *plan.Plan) *Truth {
	truth := &Truth{plan: p}
	truth.intervals.Store(&[]interval{})
	return truth
}

// Add records an episode that has not started yet.
func (t *Truth) Add(episode Episode) {
	if !episode.IsOutage() && episode.Fault.Action != scenario.Cut {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.episodes = append(t.episodes, episode)
	episodes := slices.Clip(t.episodes)
	var starts []time.Duration
	for _, episode := range episodes {
		starts = append(starts, episode.Fault.At, episode.End)
	}
	slices.Sort(starts)
	var intervals []interval
	for _, start := range slices.Compact(starts) {
		intervals = append(intervals, interval{start, sync.OnceValue(func() *state { return computeState(t.plan, episodes, start) })})
	}
	t.intervals.Store(&intervals)
}

// holdsThroughout reports whether condition holds at every instant of [from, until].
func (t *Truth) holdsThroughout(from, until time.Duration, condition func(*state) bool) bool {
	intervals := *t.intervals.Load()
	for index, current := range intervals {
		if current.start > until {
			break
		}
		if (index+1 == len(intervals) || intervals[index+1].start > from) && !condition(current.getState()) {
			return false
		}
	}
	return true
}

// CanReachService reports whether a device at site that uses routers has a
// path to a running host of service throughout [from, until].
func (t *Truth) CanReachService(site plan.NodeID, routers []plan.NodeID, service *plan.Service, from, until time.Duration) bool {
	return t.holdsThroughout(from, until, func(s *state) bool {
		return slices.ContainsFunc(service.Hosts, func(host plan.NodeID) bool { return s.hasPath(site, routers, t.plan.Nodes[host].Routers, host) })
	})
}

// CanReachHost is CanReachService for one host.
func (t *Truth) CanReachHost(site plan.NodeID, routers []plan.NodeID, host plan.NodeID, from, until time.Duration) bool {
	return t.holdsThroughout(from, until, func(s *state) bool { return s.hasPath(site, routers, t.plan.Nodes[host].Routers, host) })
}

// CanReachHostThrough is CanReachHost for one of the host's routers.
func (t *Truth) CanReachHostThrough(site plan.NodeID, routers []plan.NodeID, host, egress plan.NodeID, from, until time.Duration) bool {
	return t.holdsThroughout(from, until, func(s *state) bool { return s.hasPath(site, routers, []plan.NodeID{egress}, host) })
}

// CanReachController reports whether one of routers connects a device at site
// to a running controller throughout [from, until].
func (t *Truth) CanReachController(site plan.NodeID, routers []plan.NodeID, from, until time.Duration) bool {
	return t.holdsThroughout(from, until, func(s *state) bool {
		return slices.ContainsFunc(routers, func(router plan.NodeID) bool {
			return s.isLinked(site, router) && slices.ContainsFunc(t.plan.Controllers, func(controller plan.NodeID) bool { return s.isLinked(router, controller) })
		})
	})
}

// CanReachTransit reports whether router runs, and is or can reach a running transit router, at the given time.
func (t *Truth) CanReachTransit(router plan.NodeID, at time.Duration) bool {
	return t.holdsThroughout(at, at, func(s *state) bool { return !s.down[router] && len(s.components[router]) > 0 })
}

// IsRunning reports whether node is in no outage at the given time.
func (t *Truth) IsRunning(node plan.NodeID, at time.Duration) bool {
	return t.IsRunningThroughout(node, at, at)
}

// IsRunningThroughout reports whether node is in no outage during [from, until].
func (t *Truth) IsRunningThroughout(node plan.NodeID, from, until time.Duration) bool {
	return t.holdsThroughout(from, until, func(s *state) bool { return !s.down[node] })
}

func computeState(p *plan.Plan, episodes []Episode, at time.Duration) *state {
	s := &state{down: make([]bool, len(p.Nodes)), components: make([][]plan.NodeID, len(p.Nodes))}
	for _, episode := range episodes {
		switch {
		case at < episode.Fault.At || at >= episode.End:
		case episode.IsOutage():
			for _, node := range episode.Nodes {
				s.down[node] = true
			}
		default:
			s.cuts = append(s.cuts, episode)
		}
	}
	for _, transit := range p.Transits {
		s.labelComponent(transit, transit, p.Transits)
	}
	for _, router := range p.Routers {
		for _, uplink := range p.ListPossibleUplinks(router) {
			if s.isLinked(router, uplink) && !slices.Contains(s.components[router], s.components[uplink][0]) {
				s.components[router] = append(s.components[router], s.components[uplink]...)
			}
		}
	}
	return s
}

func (s *state) labelComponent(transit, label plan.NodeID, transits []plan.NodeID) {
	if s.components[transit] != nil {
		return
	}
	s.components[transit] = []plan.NodeID{label}
	for _, neighbor := range transits {
		if s.isLinked(transit, neighbor) {
			s.labelComponent(neighbor, label, transits)
		}
	}
}

// isLinked counts a one-way cut as no link, because TCP needs both directions.
func (s *state) isLinked(first, second plan.NodeID) bool {
	for index := range s.cuts {
		if s.cuts[index].separates(first, second) || s.cuts[index].separates(second, first) {
			return false
		}
	}
	return !s.down[first] && !s.down[second]
}

func (e *Episode) separates(node, peer plan.NodeID) bool {
	_, isPeer := slices.BinarySearch(e.Peers, peer)
	return e.Includes(node) && (isPeer || len(e.Peers) == 0 && !e.Includes(peer))
}

func (s *state) hasPath(site plan.NodeID, ingresses, egresses []plan.NodeID, host plan.NodeID) bool {
	for _, ingress := range ingresses {
		for _, egress := range egresses {
			sharesComponent := slices.ContainsFunc(s.components[ingress], func(label plan.NodeID) bool { return slices.Contains(s.components[egress], label) })
			if (ingress == egress || sharesComponent) && s.isLinked(site, ingress) && s.isLinked(egress, host) {
				return true
			}
		}
	}
	return false
}
