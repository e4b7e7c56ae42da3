package check

import (
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

const (
	// ThroughputWindow is the interval over which success rates are judged.
	ThroughputWindow = 10 * time.Second
	// minWindowAttempts is the smallest sample that is judged by itself.
	minWindowAttempts = 10
	// serviceHorizon is how long a controller must stay available after an
	// attempt starts for a failure to count against the product.
	serviceHorizon = time.Second
)

// mustServe reports whether some controller had to serve an attempt that started at start.
func (a *Analysis) mustServe(start time.Duration) bool {
	return a.Truth.getServing(start, start+serviceHorizon) != 0
}

type attemptCounts struct{ attempted, succeeded int }

func (t *attemptCounts) add(other attemptCounts) {
	t.attempted += other.attempted
	t.succeeded += other.succeeded
}

// throughput counts attempts by window. Arrivals are open loop, so the
// attempts are the throughput of the same load with no fault.
type throughput map[time.Duration]*attemptCounts

func (a *Analysis) countAttempt(windows throughput, start time.Duration, succeeded bool) {
	truth := a.Truth
	if truth.states[truth.findState(start)].quorate == truth.all || !a.mustServe(start) {
		return
	}
	window := start.Truncate(ThroughputWindow)
	if windows[window] == nil {
		windows[window] = &attemptCounts{}
	}
	windows[window].attempted++
	if succeeded {
		windows[window].succeeded++
	}
}

func (windows throughput) checkWindows(rule *Rule) {
	var total attemptCounts
	for _, start := range slices.Sorted(maps.Keys(windows)) {
		window := *windows[start]
		total.add(window)
		if window.attempted >= minWindowAttempts && 2*window.succeeded < window.attempted {
			rule.addViolation("%d of %d succeeded in the window from %s", window.succeeded, window.attempted, start)
		}
	}
	if rule.EventCount = total.attempted; 2*total.succeeded < total.attempted {
		rule.addViolation("%d of %d succeeded during all controller faults", total.succeeded, total.attempted)
	}
}

// checkAvailability is P3, which holds only while a controller has its lease.
func (a *Analysis) checkAvailability(result *Result) {
	connects, logins := throughput{}, throughput{}
	for _, connect := range a.Connects {
		if connect.Access == history.AccessAllowed && !connect.Ineligible {
			a.countAttempt(connects, connect.Start, connect.Code == 0 && !connect.WrongReply)
		}
	}
	for _, login := range a.Logins {
		if a.isLoginEligible(login) {
			a.countAttempt(logins, login.Start, login.Code == 0)
		}
	}
	connects.checkWindows(result.addEssentialRule("at least half of connects succeed during controller faults"))
	logins.checkWindows(result.addEssentialRule("at least half of logins succeed during controller faults"))
}

func (a *Analysis) isLoginEligible(login history.Login) bool {
	return !login.Ineligible && len(a.revocations[login.Identity]) == 0
}

// checkLoginStorm is F1.
func (a *Analysis) checkLoginStorm(result *Result) {
	forced := result.addEssentialRule("every forced login succeeds without quorum")
	noPeer := result.addRule("a forced login succeeds at a controller with no live peer")
	noDisk := result.addRule("a forced login succeeds at a controller with a faulty disk")
	for _, login := range a.Logins {
		if !login.Forced || !a.isLoginEligible(login) || !a.mustServe(login.Start) {
			continue
		}
		judge := func(rule *Rule, applies bool) {
			if !applies {
				return
			}
			if rule.EventCount++; login.Code != 0 {
				rule.addViolation("identity %d got %s at %s after %s", login.Identity, describeCode(login.Code), login.Start, login.Latency)
			}
		}
		current := a.Truth.states[a.Truth.findState(login.Start)]
		judge(forced, a.Truth.LacksQuorum(login.Start, login.Start))
		judge(noPeer, current.running.count() == 1)
		judge(noDisk, current.running&^current.slowDisk == 0)
	}
}

// checkRouterRestarts is F3.
func (a *Analysis) checkRouterRestarts(result *Result) {
	withoutQuorum := result.addEssentialRule("a hosting router that restarts without quorum carries a reply")
	withQuorum := result.addRule("a hosting router that restarts with quorum carries a reply")
	for _, restart := range a.RouterRestarts {
		if !restart.Replied && (a.Truth.getServing(restart.Start, restart.End) == 0 || a.isDisturbedAgain(restart)) {
			continue
		}
		rule := withQuorum
		if a.Truth.LacksQuorum(restart.Start, restart.End) {
			rule = withoutQuorum
		}
		if rule.EventCount++; !restart.Replied {
			rule.addViolation("router %d started at %s and carried no reply for %s", restart.Router, restart.Start, restart.End-restart.Start)
		}
	}
}

func (a *Analysis) isDisturbedAgain(restart history.RouterRestart) bool {
	return slices.ContainsFunc(a.Faults, func(fault history.Fault) bool {
		overlaps := fault.Start < restart.End && fault.End > restart.Start+a.run.Skew+serviceHorizon
		return overlaps && (stopsNodes(fault.Kind) || impairsLinks(fault.Kind)) && slices.Contains(fault.Routers, restart.Router)
	})
}

// Exemption is a reason, from the ground truth, for which a connect was allowed to fail.
type Exemption string

// The excuses, in the order in which they are tried.
const (
	ExemptionNoPath       Exemption = "the faults left no path between the device and a running host"
	ExemptionNoController Exemption = "the device's routers reached no controller, and it needed a login or a dial"
	ExemptionIsolation    Exemption = "the controllers had been without quorum up to their isolation limit, and must refuse"
	ExemptionNone         Exemption = "none"
)

// FindExemption explains the failure of an allowed connect. Unlike the rules, it
// excuses only what the ground truth certainly made impossible.
func (a *Analysis) FindExemption(connect history.Connect) Exemption {
	end := connect.Start + connect.Latency
	// Tokens are refreshed before half of their lifetime.
	maySessionHaveExpired := connect.Start > a.firstWithoutController+a.run.SessionTTL/2
	isPastLimit := a.Truth.getExpired(end, end, a.Truth.getCertainLease())&a.Truth.getRunning(end, end) != 0
	switch {
	case connect.Ineligible:
		return ExemptionNoPath
	case connect.NoController && (connect.Cold || a.run.IsTicketCacheOff || maySessionHaveExpired):
		return ExemptionNoController
	case isPastLimit && !a.mustServe(connect.Start):
		return ExemptionIsolation
	}
	return ExemptionNone
}
