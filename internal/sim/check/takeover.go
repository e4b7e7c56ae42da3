package check

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// convergenceLimit is how long after a fault a circuit may lack a live owner.
const convergenceLimit = 60 * time.Second

// Takeover describes what became of the circuits of controllers that stopped together.
type Takeover struct {
	Controllers []ids.Controller
	// Start and End are the fault's, with End capped at the end of the run.
	Start, End time.Duration
	// CircuitCount is the number of circuits that the controllers owned at Start.
	CircuitCount int
	// Detected is when the first takeover had started, and Completed when the
	// last circuit had closed or had a new owner's acknowledgment. Either is
	// history.Forever if that did not happen before End.
	Detected, Completed time.Duration
	// HalfCompleted and MostlyCompleted are when that was first true of 50% and 90% of CircuitCount, or history.Forever.
	HalfCompleted, MostlyCompleted time.Duration
}

// MeasureTakeovers returns one Takeover for each time that owners stopped.
func (a *Analysis) MeasureTakeovers() []Takeover {
	var takeovers []Takeover
	for _, fault := range slices.SortedFunc(slices.Values(a.Faults), func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) }) {
		if !stopsNodes(fault.Kind) || len(fault.Controllers) == 0 {
			continue
		}
		if len(takeovers) == 0 || fault.Start > takeovers[len(takeovers)-1].Start+a.run.Skew {
			takeovers = append(takeovers, Takeover{Start: fault.Start, End: a.run.Duration})
		}
		last := &takeovers[len(takeovers)-1]
		last.Controllers, last.End = append(last.Controllers, fault.Controllers...), min(last.End, fault.End)
	}
	for index := range takeovers {
		a.replayOwnership(&takeovers[index])
	}
	return slices.DeleteFunc(takeovers, func(takeover Takeover) bool { return takeover.CircuitCount <= 0 })
}

func (a *Analysis) replayOwnership(takeover *Takeover) {
	takeover.Detected, takeover.Completed = history.Forever, history.Forever
	takeover.HalfCompleted, takeover.MostlyCompleted = history.Forever, history.Forever
	liveCount := 0
	for _, ownership := range a.ownerships {
		if ownership.At >= takeover.End-a.run.Skew {
			break
		}
		if !slices.Contains(takeover.Controllers, ownership.Controller) {
			continue
		}
		liveCount += int(ownership.LiveChange)
		if ownership.At <= takeover.Start {
			takeover.CircuitCount = liveCount
			continue
		}
		if ownership.Orphaned > 0 {
			// At is the summary's last event, so this errs early.
			takeover.Detected = min(takeover.Detected, max(takeover.Start, ownership.At-summaryInterval))
		}
		if 2*liveCount <= takeover.CircuitCount {
			takeover.HalfCompleted = min(takeover.HalfCompleted, ownership.At)
		}
		if 10*liveCount <= takeover.CircuitCount {
			takeover.MostlyCompleted = min(takeover.MostlyCompleted, ownership.At)
		}
		if liveCount > 0 {
			takeover.Completed = history.Forever
		} else {
			takeover.Completed = min(takeover.Completed, ownership.At)
		}
	}
}

// checkTakeovers is F2.
func (a *Analysis) checkTakeovers(result *Result) {
	rule := result.addEssentialRule("every orphaned circuit gets a new owner within 60 s")
	getAvailable := func(s *state) controllerSet {
		if s.routersImpaired {
			return 0
		}
		return s.reachable
	}
	for _, takeover := range a.MeasureTakeovers() {
		deadline := a.Truth.findInterval(takeover.Start, convergenceLimit, getAvailable)
		if min(takeover.Completed, takeover.End) > deadline {
			rule.EventCount += takeover.CircuitCount
			rule.addViolation("controllers %v stopped at %s with %d circuits, and still owned some at %s", takeover.Controllers, takeover.Start, takeover.CircuitCount, deadline)
		} else if takeover.Completed != history.Forever && takeover.Detected != history.Forever {
			rule.EventCount += takeover.CircuitCount
		}
	}
	a.checkSingleOwner(result.addRule("a replaced owner's commands are rejected"), func(sum history.Ownership) uint32 { return sum.Rejected })
	a.checkRepairs(result.addRule("a stream survives the loss of a router"))
}

// CountOwned yields, in order of time, the number of live circuits whose last
// acknowledged owner is controller.
func (a *Analysis) CountOwned(controller ids.Controller) iter.Seq2[time.Duration, int] {
	return func(yield func(time.Duration, int) bool) {
		liveCount := 0
		for _, ownership := range a.ownerships {
			if ownership.Controller != controller {
				continue
			}
			if liveCount += int(ownership.LiveChange); !yield(ownership.At, liveCount) {
				return
			}
		}
	}
}
