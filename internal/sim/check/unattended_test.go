package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// newUnattendedHistory loses the east for good at 30 s. The isolation limit is 60 s.
func newUnattendedHistory() *history.History {
	h := newEmptyHistory()
	h.Runs[0].HasVoterPerRegion = true
	h.Faults = []history.Fault{{Kind: history.FaultPowerOff, Start: 30 * second, End: history.Forever, Controllers: east}}
	h.Writes = []history.Write{
		newWrite(29*second, 101, 10, 0, 1), newWrite(31*second, 102, 0, apierror.NoQuorum, 1),
		newWrite(32*second, 103, 12, 0, 1), newWrite(34*second, 104, 13, 0, 1),
	}
	for _, at := range []time.Duration{31 * second, 200 * second} {
		h.Logins = append(h.Logins, history.Login{Identity: 7, Start: at, Issuer: 4, Lifetime: 59 * second})
	}
	return h
}

func TestUnattendedLoss(t *testing.T) {
	for _, testCase := range []struct {
		name       string
		change     func(*history.History)
		expected   Status
		failedRule string
	}{
		{"correct history", func(*history.History) {}, Pass, ""},
		{"run ends within the lease", func(h *history.History) { h.Logins = h.Logins[:1] }, NotRun, ""},
		{"login fails during the election", func(h *history.History) { h.Logins[0].Code = apierror.Unavailable }, Fail, "during an outage"},
		{"lease ends", func(h *history.History) { h.Logins[1].Code = apierror.LeaseExpired }, Fail, "isolation limit"},
		{"writes resume late", func(h *history.History) { h.Writes[2].Code = apierror.NoQuorum }, Fail, "within 3 s"},
		{"writes never resume", func(h *history.History) { h.Writes = h.Writes[:2] }, Fail, "within 3 s"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			h := newUnattendedHistory()
			testCase.change(h)
			results := Analyze(h).RunChecks()
			result := results[len(results)-1]
			hasFailedRule := slices.ContainsFunc(result.Rules, func(rule *Rule) bool { return rule.Status == Fail && strings.Contains(rule.Name, testCase.failedRule) })
			if result.Name != "F4" || result.Status != testCase.expected || hasFailedRule != (testCase.expected == Fail) {
				t.Errorf("%s is %s, expected F4 to be %s: %s", result.Name, result.Status, testCase.expected, describeRules(result))
			}
		})
	}
}

func TestTruthWithOneVoterPerRegion(t *testing.T) {
	h := newUnattendedHistory()
	h.Faults[0].End = 150 * second
	h.Faults = append(h.Faults, history.Fault{Kind: history.FaultKill, Start: 100 * second, End: 200 * second, Controllers: []ids.Controller{5}})
	truth := Analyze(h).Truth
	for _, testCase := range []struct {
		name                   string
		at                     time.Duration
		hasQuorum, lacksQuorum bool
	}{
		{"two regions of three", 50 * second, true, false},
		{"one region", 120 * second, false, true},
		{"a region returns that may have lost its vote", 170 * second, false, false},
		{"every region", 250 * second, true, false},
	} {
		hasQuorum, lacksQuorum := truth.states[truth.findState(testCase.at)].quorate != 0, truth.LacksQuorum(testCase.at, testCase.at)
		if hasQuorum != testCase.hasQuorum || lacksQuorum != testCase.lacksQuorum {
			t.Errorf("%s: hasQuorum=%t lacksQuorum=%t, expected %t and %t", testCase.name, hasQuorum, lacksQuorum, testCase.hasQuorum, testCase.lacksQuorum)
		}
	}
}
