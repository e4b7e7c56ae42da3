// Package check judges a history against the promises P1 to P5 and the failure
// modes F1 to F4.
//
// A rule blames the product only if no clock skew within the run's bound
// explains the event, and only for what the scenario's ground truth made possible.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// Status is a verdict.
type Status string

// NotRun means that the history holds no event that could have failed the check.
const (
	Pass   Status = "pass"
	Fail   Status = "fail"
	NotRun Status = "not_run"
)

// maxExampleCount bounds the violations that a Rule describes.
const maxExampleCount = 5

// Result is the verdict on one promise.
type Result struct {
	Name    string `json:"name"`
	Promise string `json:"promise"`
	Status  Status `json:"status"`
	// EventCount sums the essential rules' events.
	EventCount int     `json:"event_count"`
	Rules      []*Rule `json:"rules"`
}

// Rule is one clause of a promise.
type Rule struct {
	Name   string `json:"name"`
	Status Status `json:"status"`
	// Essential rules are those whose events show that the promise was put to
	// the test. Any rule can fail the check, but only these can pass it.
	Essential      bool     `json:"essential"`
	EventCount     int      `json:"event_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
	// Measurements describes what a rule with a time limit has measured.
	Measurements []string `json:"measurements,omitempty"`

	// isUndecided means that the history ends too early to show that the rule held.
	isUndecided bool
}

func (r *Rule) addViolation(format string, arguments ...any) {
	if r.ViolationCount++; len(r.Examples) < maxExampleCount {
		r.Examples = append(r.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (r *Result) addRule(name string) *Rule {
	rule := &Rule{Name: name}
	r.Rules = append(r.Rules, rule)
	return rule
}

func (r *Result) addEssentialRule(name string) *Rule {
	rule := r.addRule(name)
	rule.Essential = true
	return rule
}

func (r *Result) decideStatus() {
	violationCount := 0
	for _, rule := range r.Rules {
		rule.Status = getStatus(rule.EventCount, rule.ViolationCount)
		if rule.isUndecided && rule.Status == Pass {
			rule.Status = NotRun
		}
		violationCount += rule.ViolationCount
		if rule.Essential {
			r.EventCount += rule.EventCount
		}
	}
	r.Status = getStatus(r.EventCount, violationCount)
}

func getStatus(eventCount, violationCount int) Status {
	switch {
	case violationCount > 0:
		return Fail
	case eventCount == 0:
		return NotRun
	}
	return Pass
}

// Analysis is a history with the indexes that checkers and reports share. It
// is read-only and safe for concurrent use.
type Analysis struct {
	*history.History
	Truth *Truth

	run          *history.Run
	transactions *transactions
	gaps         map[uint64][]history.Gap
	revocations  revocations
	ownerships   []history.Ownership
	// firstWithoutController is the start of the first connect that had no controller, or history.Forever.
	firstWithoutController time.Duration
}

// Analyze indexes recorded, which the caller no longer changes.
func Analyze(recorded *history.History) *Analysis {
	analysis := &Analysis{
		History: recorded, Truth: newTruth(recorded), run: recorded.Run(),
		transactions: newTransactions(recorded), gaps: map[uint64][]history.Gap{},
		revocations: newRevocations(recorded), ownerships: slices.Clone(recorded.Ownerships),
	}
	analysis.firstWithoutController = history.Forever
	for _, connect := range recorded.Connects {
		if connect.NoController {
			analysis.firstWithoutController = min(analysis.firstWithoutController, connect.Start)
		}
	}
	for _, gap := range recorded.Gaps {
		analysis.gaps[gap.Stream] = append(analysis.gaps[gap.Stream], gap)
	}
	slices.SortStableFunc(analysis.ownerships, func(a, b history.Ownership) int { return cmp.Compare(a.At, b.At) })
	return analysis
}

type checker struct {
	name, promise string
	check         func(*Result)
}

// RunChecks returns the verdicts P1 to P5 and F1 to F3, in that order, and then F4 if one controller of each region votes.
func (a *Analysis) RunChecks() []Result {
	checkers := []checker{
		{"P1", "Writes are durable and atomic, and are refused within 1 s without quorum", a.checkWrites},
		{"P2", "Reads show a committed prefix, and their index never goes backward", a.checkReads},
		{"P3", "Logins and new circuits continue with any one controller", a.checkAvailability},
		{"P4", "Revoked access ends within the isolation limit plus the session lifetime", a.checkAccess},
		{"P5", "A circuit has one owner, and an intact path keeps carrying data", a.checkCircuits},
		{"F1", "A login storm succeeds without quorum", a.checkLoginStorm},
		{"F2", "Survivors take over and reroute orphaned circuits", a.checkTakeovers},
		{"F3", "Services return when hosting routers restart without quorum", a.checkRouterRestarts},
	}
	if a.run.HasVoterPerRegion {
		checkers = append(checkers, checker{"F4", "Logins and writes outlast the loss of a region, with no operator", a.checkUnattendedLoss})
	}
	results := make([]Result, len(checkers))
	var group sync.WaitGroup
	for index, checker := range checkers {
		results[index] = Result{Name: checker.name, Promise: checker.promise}
		group.Go(func() {
			checker.check(&results[index])
			results[index].decideStatus()
		})
	}
	group.Wait()
	return results
}
