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

const (
	second      = time.Second
	millisecond = time.Millisecond
)

var (
	east     = []ids.Controller{1, 2, 3}
	slowHost = history.Fault{Kind: history.FaultGray, Start: 50 * second, End: 80 * second, Devices: true, Hosts: []ids.Identity{9}}
)

func newEmptyHistory() *history.History {
	return &history.History{Runs: []history.Run{{
		Duration: 300 * second, Skew: 20 * millisecond, SessionTTL: 60 * second, MaxIsolation: 60 * second,
		Controllers: []history.Controller{{ID: 1, Region: "east"}, {ID: 2, Region: "east"}, {ID: 3, Region: "east"}, {ID: 4, Region: "central"}, {ID: 5, Region: "west"}},
	}}}
}

func newWrite(at time.Duration, value, index uint64, code apierror.Code, keys ...uint32) history.Write {
	return history.Write{Client: 1, Controller: 4, Start: at, End: at + 100*millisecond, Keys: keys, Value: value, Index: index, Code: code}
}

// newRead returns a successful read of keys 1 and 2.
func newRead(at time.Duration, linearizable bool, index, firstValue, secondValue uint64) history.Read {
	return history.Read{
		Client: 2, Start: at, End: at + 100*millisecond, Linearizable: linearizable, Index: index,
		Entries: []history.Entry{{Key: 1, Value: firstValue}, {Key: 2, Value: secondValue}},
	}
}

// newLossyRegion returns the degradation of the lines between routers and the other routers of newCorrectHistory.
func newLossyRegion(routers ...ids.Router) history.Fault {
	peers := slices.DeleteFunc([]ids.Router{10, 20, 21, 30, 31}, func(peer ids.Router) bool { return slices.Contains(routers, peer) })
	return history.Fault{
		Kind: history.FaultDegrade, Start: 50 * second, End: 70 * second, Routers: routers, PeerRouters: peers,
		Transit: true, Devices: true, SparesEndpoints: true,
	}
}

// newCorrectHistory passes every check. East is dead from 30 s to 200 s, so the
// survivors' leases end at 90 s and their reads and dials at 150 s.
func newCorrectHistory() *history.History {
	h := newEmptyHistory()
	h.Faults = []history.Fault{
		{Kind: history.FaultPowerOff, Start: 30 * second, End: 200 * second, Controllers: east},
		{Kind: history.FaultPowerOff, Start: 50 * second, End: 200 * second, Routers: []ids.Router{20}, Transit: true},
	}
	h.Writes = []history.Write{
		newWrite(1*second, 101, 10, 0, 1, 2),
		newWrite(5*second, 102, 11, 0, 1, 2),
		newWrite(30*second-50*millisecond, 103, 0, apierror.OutcomeUnknown, 1),
		newWrite(40*second, 104, 0, apierror.NoQuorum, 2),
	}
	h.Reads = []history.Read{
		newRead(2*second, true, 10, 101, 101),
		newRead(40*second, false, 11, 102, 102),
		{Client: 2, Controller: 5, Start: 41 * second, End: 41*second + 500*millisecond, Linearizable: true, Code: apierror.NoQuorum},
		newRead(250*second, true, 13, 103, 102),
	}
	h.Lookups = []history.Lookup{{Identity: 7, Start: 6 * second, Index: 11}, {Identity: 7, Start: 40 * second, Index: 11}}
	for index := range 20 {
		at := 31*second + time.Duration(index)*100*millisecond
		h.Connects = append(h.Connects, history.Connect{Identity: 7, Service: 1, Start: at, Latency: 80 * millisecond})
		h.Logins = append(h.Logins, history.Login{Identity: 7, Start: at, Issuer: 4, Lifetime: 59 * second, Forced: true})
	}
	h.Logins = append(h.Logins, history.Login{Identity: 7, Start: 95 * second, Code: apierror.LeaseExpired, Forced: true})
	h.Connects = append(h.Connects, history.Connect{Identity: 7, Service: 1, Start: 160 * second, Code: apierror.LeaseExpired})
	h.Revocations = []history.Revocation{{Start: 10 * second, End: 11 * second, Identity: 8}}
	h.Streams = []history.Stream{
		{ID: 1, End: 300 * second, Identity: 7, Path: []ids.Router{10, 21, 30}, MessageCount: 300},
		{ID: 2, End: 300 * second, Identity: 7, Path: []ids.Router{10, 20, 30}, MessageCount: 300},
		{ID: 3, End: 12 * second, Identity: 8, Path: []ids.Router{10, 21, 30}, MessageCount: 12, Code: apierror.PermissionDenied},
	}
	h.Gaps = []history.Gap{{Stream: 2, Start: 50 * second, End: 52 * second}}
	h.RouterRestarts = []history.RouterRestart{{Router: 31, Start: 62 * second, End: 63 * second, Replied: true}}
	h.Ownerships = []history.Ownership{
		{At: 1 * second, Controller: 1, Accepted: 100, LiveChange: 100},
		{At: 32 * second, Controller: 1, Orphaned: 100, LiveChange: -60},
		{At: 33 * second, Controller: 1, LiveChange: -40},
		{At: 33 * second, Controller: 4, Adopted: 100, LiveChange: 100},
	}
	return h
}

func TestEmptyHistoryRunsNoCheck(t *testing.T) {
	h := newEmptyHistory()
	h.Faults = newCorrectHistory().Faults
	for _, result := range Analyze(h).RunChecks() {
		if result.Status != NotRun {
			t.Errorf("%s is %s, expected not_run", result.Name, result.Status)
		}
	}
}

func TestFaultFreeTrafficRunsNoDegradedCheck(t *testing.T) {
	h := newCorrectHistory()
	h.Faults, h.Revocations, h.Gaps, h.Streams = nil, nil, nil, h.Streams[:2]
	for _, result := range Analyze(h).RunChecks()[2:] {
		if result.Status != NotRun {
			t.Errorf("%s is %s, expected not_run", result.Name, result.Status)
		}
	}
}

func addRecovery(h *history.History, survivors ...ids.Controller) {
	h.Faults[0].End = history.Forever
	h.Faults = append(h.Faults, history.Fault{Kind: history.FaultRecover, Start: 195 * second, End: 196 * second, Controllers: survivors})
	h.Reads[3] = newRead(250*second, true, 1<<epochShift, 101, 101)
}

func TestRulingsExemptEvents(t *testing.T) {
	for name, change := range map[string]func(*history.History){
		"nothing unusual":                      func(*history.History) {},
		"an unknown outcome may never apply":   func(h *history.History) { h.Reads[3].Entries[0].Value = 102 },
		"recovery may lose a one-region write": func(h *history.History) { addRecovery(h, 4, 5) },
		"losing two regions may lose any write": func(h *history.History) {
			h.Writes[1].RegionDurable = true
			addRecovery(h, 5)
		},
		"clock skew explains an acknowledgment": func(h *history.History) {
			h.Writes[2] = newWrite(30*second+10*millisecond, 103, 12, 0, 1)
		},
		"a silent controller cannot answer in time": func(h *history.History) {
			h.Writes[3].Controller, h.Writes[3].End, h.Writes[3].Code = 1, 45*second, apierror.Unavailable
		},
		"a dropped cache restarts the index": func(h *history.History) { h.Lookups[1].Index, h.Lookups[1].CacheDropped = 10, true },
		"ineligible connects may fail": func(h *history.History) {
			for index := range 15 {
				h.Connects[index].Code, h.Connects[index].Ineligible = apierror.NoPath, true
			}
		},
		"a stale controller may honor revoked access until the limit": func(h *history.History) {
			h.Revocations[0].End, h.Streams = 29*second, h.Streams[:2]
			h.Connects = append(h.Connects, history.Connect{Identity: 8, Start: 140 * second, Access: history.AccessRevoked})
		},
		"a grant may take 2 s": addGrantedConnect(7*second, apierror.PermissionDenied),
		"a stream may stall within a planned overload": func(h *history.History) {
			h.Runs[0].Overloads, h.Gaps[0].Stream = []history.Window{{Start: 49 * second, End: 52 * second}}, 1
		},
		"a stream may stall across a lossy line": func(h *history.History) { h.Faults[1] = newLossyRegion(20, 31) },
		"a stream may stall at its slow host":    func(h *history.History) { h.Faults[1], h.Streams[1].Host = slowHost, 9 },
		"a circuit may be held for 60 s": func(h *history.History) {
			h.Residues = []history.Residue{{ClosedAt: 301 * second, At: 360 * second, CircuitCount: 1}}
		},
		"an idle stream may have been lost before it was found": func(h *history.History) {
			h.Faults = append(h.Faults, history.Fault{Kind: history.FaultPause, Start: 220 * second, End: 230 * second, Routers: []ids.Router{10}})
			h.Streams = append(h.Streams, history.Stream{
				ID: 4, End: 240*second + 500*millisecond, Uncertainty: 6 * second, Path: []ids.Router{10}, Kind: history.StreamIdle, Code: apierror.CircuitLost,
			})
		},
		"a stream whose host died may end": func(h *history.History) { h.Streams[0].Code, h.Streams[0].Ineligible = apierror.CircuitLost, true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newCorrectHistory()
			change(h)
			for _, result := range Analyze(h).RunChecks() {
				if result.Status != Pass {
					t.Errorf("%s is %s, expected pass: %s", result.Name, result.Status, describeRules(result))
				}
			}
		})
	}
}

func describeRules(result Result) string {
	var text strings.Builder
	for _, rule := range result.Rules {
		text.WriteString("\n" + rule.Name + ": " + string(rule.Status) + " " + strings.Join(rule.Examples, "; "))
	}
	return text.String()
}

type violation struct {
	name, check, rule string
	change            func(*history.History)
}

func failForcedLogin(fault history.Fault) func(*history.History) {
	return func(h *history.History) {
		h.Faults, h.Logins[3].Code = append(h.Faults, fault), apierror.Unavailable
	}
}

func addGrantedConnect(start time.Duration, code apierror.Code) func(*history.History) {
	return func(h *history.History) {
		h.Grants = []history.Grant{{Start: 5 * second, End: 6 * second, Identity: 9}}
		h.Connects = append(h.Connects, history.Connect{Start: start, Identity: 9, Access: history.AccessGranted, Code: code})
	}
}

var violations = []violation{
	{"lost write", "P1", "never lost", func(h *history.History) { h.Reads[3] = newRead(250*second, true, 13, 101, 101) }},
	{"lost log tail", "P1", "never lost", func(h *history.History) { h.Reads[3] = newRead(250*second, true, 10, 101, 101) }},
	{"recovery loses a region-durable write", "P1", "never lost", func(h *history.History) {
		h.Writes[1].RegionDurable = true
		addRecovery(h, 4, 5)
	}},
	{"cluster never returns", "P1", "serves its writes", func(h *history.History) {
		h.Reads = h.Reads[:3]
		for _, at := range []time.Duration{210 * second, 215 * second, 221 * second} {
			h.Reads = append(h.Reads, history.Read{Start: at, End: at, Linearizable: true, Code: apierror.NoQuorum})
		}
	}},
	{"unknown write appears and vanishes", "P1", "linearizable", func(h *history.History) {
		h.Reads = append(h.Reads, newRead(260*second, true, 14, 102, 102))
	}},
	{"half a transaction", "P1", "partially", func(h *history.History) { h.Writes[2].Keys = []uint32{1, 2} }},
	{"refused write appears", "P1", "refused write", func(h *history.History) { h.Reads[3].Entries[1].Value = 104 }},
	{"minority acknowledges", "P1", "accepted without quorum", func(h *history.History) { h.Writes[3].Code, h.Writes[3].Index = 0, 14 }},
	{"minority proposes", "P1", "accepted without quorum", func(h *history.History) { h.Writes[3].Code = apierror.OutcomeUnknown }},
	{"partitioned minority acknowledges", "P1", "accepted without quorum", func(h *history.History) {
		h.Faults[0].Kind, h.Faults[0].PeerControllers = history.FaultCut, []ids.Controller{4, 5}
		h.Writes[3].Code, h.Writes[3].Index = 0, 14
	}},
	{"slow refusal", "P1", "within 1 s", func(h *history.History) { h.Writes[3].End = 41*second + millisecond }},
	{"write in flight hangs", "P1", "within 1 s", func(h *history.History) { h.Writes[2].End = 32 * second }},
	{"retry applies again", "P1", "retry", func(h *history.History) { h.Writes = append(h.Writes, newWrite(6*second, 102, 12, 0, 1, 2)) }},

	{"read is behind its index", "P2", "committed prefix", func(h *history.History) { h.Reads[1] = newRead(40*second, false, 11, 101, 101) }},
	{"read is ahead of its index", "P2", "committed prefix", func(h *history.History) { h.Reads[1].Index = 10 }},
	{"invented value", "P2", "committed prefix", func(h *history.History) { h.Reads[3].Entries[0].Value = 999 }},
	{"replicas diverge", "P2", "committed prefix", func(h *history.History) { h.Reads = append(h.Reads, newRead(260*second, false, 13, 102, 102)) }},
	{"client reads backward", "P2", "administrator's index", func(h *history.History) { h.Reads = append(h.Reads, newRead(45*second, false, 10, 101, 101)) }},
	{"controller serves backward", "P2", "served index", func(h *history.History) {
		h.Reads = append(h.Reads, newRead(45*second, false, 10, 101, 101))
		h.Reads[1].Controller, h.Reads[4].Controller, h.Reads[4].Client = 4, 4, 3
	}},
	{"device reads backward", "P2", "device's view", func(h *history.History) { h.Lookups[1].Index = 10 }},
	{"wrong view", "P2", "device's view", func(h *history.History) { h.Lookups[0].WrongView = true }},
	{"minority serves a linearizable read", "P2", "succeeds without quorum", func(h *history.History) { h.Reads[1].Linearizable = true }},
	{"slow read refusal", "P2", "within 1 s", func(h *history.History) { h.Reads[2].End = 43 * second }},

	{"final states differ", "P2", "same configuration", func(h *history.History) {
		h.FinalStates = []history.FinalState{{Controller: 1, Index: 13, Digest: 1}, {Controller: 2, Index: 13, Digest: 2}}
	}},
	{"a member never catches up", "P2", "same configuration", func(h *history.History) {
		h.FinalStates = []history.FinalState{{Start: 300 * second, End: 301 * second, Controller: 1, Code: apierror.StaleReplica}}
	}},

	{"most connects fail", "P3", "connects", func(h *history.History) {
		for index := range 11 {
			h.Connects[index].Code = apierror.Unavailable
		}
	}},
	{"most logins fail", "P3", "logins", func(h *history.History) {
		for index := range 11 {
			h.Logins[index].Code = apierror.Unavailable
		}
	}},

	{"login after the lease", "P4", "no session", func(h *history.History) { h.Logins[20].Code, h.Logins[20].Issuer = 0, 5 }},
	{"restart renews the lease", "P4", "no session", func(h *history.History) {
		h.Faults = append(h.Faults, history.Fault{Kind: history.FaultKill, Start: 80 * second, End: 81 * second, Controllers: []ids.Controller{5}})
		h.Logins[20].Code, h.Logins[20].Issuer = 0, 5
	}},
	{"long token", "P4", "token expires", func(h *history.History) { h.Logins[0].Lifetime = 61 * second }},
	{"connect after both limits", "P4", "both limits", func(h *history.History) { h.Connects[20].Code = 0 }},
	{"stale controller routes beside a majority", "P4", "both limits", func(h *history.History) {
		h.Faults[0].Kind, h.Faults[0].PeerControllers = history.FaultCut, []ids.Controller{4, 5}
		h.Ownerships = append(h.Ownerships, history.Ownership{At: 160 * second, Controller: 5, Authorized: 1})
	}},
	{"revoked identity dials in a healthy cluster", "P4", "revoked access", func(h *history.History) {
		h.Connects = append(h.Connects, history.Connect{Identity: 8, Service: 1, Start: 14 * second, Access: history.AccessRevoked})
	}},
	{"revoked stream stays open", "P4", "closes live", func(h *history.History) { h.Streams[2].End = 14 * second }},
	{"access precedes its grant", "P4", "a grant", addGrantedConnect(4*second, 0)},
	{"a cache denies a granted dial", "P4", "a grant", addGrantedConnect(9*second, apierror.PermissionDenied)},
	{"forbidden dial succeeds", "P4", "forbidden", func(h *history.History) { h.Connects[0].Access = history.AccessForbidden }},

	{"two owners", "P5", "one owner", func(h *history.History) { h.OwnershipViolations = make([]history.OwnershipViolation, 1) }},
	{"intact stream stalls", "P5", "keeps flowing", func(h *history.History) { h.Gaps[0].Stream = 1 }},
	{"stream stalls beside a lossy region", "P5", "keeps flowing", func(h *history.History) {
		h.Faults[1] = newLossyRegion(20, 11, 31)
		h.Gaps[0].Stream = 1
	}},
	{"stream stalls within a lossy region", "P5", "keeps flowing", func(h *history.History) { h.Faults[1] = newLossyRegion(10, 20, 30) }},
	{"stream stalls beside a slow host", "P5", "keeps flowing", func(h *history.History) { h.Faults[1] = slowHost }},
	{"stream hangs at its slow host", "F2", "survives", func(h *history.History) {
		h.Faults[1], h.Streams[1].Host, h.Gaps[0].End = slowHost, 9, 70*second
	}},
	{"stall outlasts a planned overload", "P5", "keeps flowing", func(h *history.History) {
		h.Runs[0].Overloads, h.Gaps[0].Stream = []history.Window{{Start: 49 * second, End: 51 * second}}, 1
	}},
	{"stream stalls before its path breaks", "P5", "keeps flowing", func(h *history.History) { h.Gaps[0].Start, h.Gaps[0].End = 30*second, 32*second }},
	{"token expiry closes a stream", "P5", "keeps flowing", func(h *history.History) { h.Streams[0].End, h.Streams[0].Code = 150*second, apierror.Unauthenticated }},
	{"transfer fails on an intact path", "P5", "keeps flowing", func(h *history.History) {
		h.Transfers = []history.Transfer{{Start: 5 * second, End: 40 * second, Code: apierror.CircuitLost}}
	}},
	{"corrupt transfer", "P5", "no byte", func(h *history.History) { h.Transfers = []history.Transfer{{Corrupt: true}} }},
	{"leaked circuit", "P5", "holds a circuit", func(h *history.History) {
		h.Residues = []history.Residue{{ClosedAt: 301 * second, At: 362 * second, Holder: history.HeldByIngress, CircuitCount: 1}}
	}},
	{"corrupt stream", "P5", "no byte", func(h *history.History) { h.Streams[1].Corrupt = true }},
	{"wrong reply", "P5", "no byte", func(h *history.History) { h.Connects[0].WrongReply = true }},

	{"forced login fails", "F1", "every forced login", func(h *history.History) { h.Logins[3].Code = apierror.Overloaded }},
	{"login needs a peer", "F1", "no live peer", failForcedLogin(history.Fault{Kind: history.FaultKill, Start: 30 * second, End: 40 * second, Controllers: []ids.Controller{5}})},
	{"login needs the disk", "F1", "faulty disk", failForcedLogin(history.Fault{Kind: history.FaultDisk, Start: 30 * second, End: 40 * second, Controllers: []ids.Controller{4, 5}})},

	{"one circuit keeps its dead owner", "F2", "new owner", func(h *history.History) { h.Ownerships[2].LiveChange = -39 }},
	{"old owner is obeyed", "F2", "replaced owner", func(h *history.History) { h.OwnershipViolations = make([]history.OwnershipViolation, 1) }},
	{"broken stream is lost", "F2", "survives", func(h *history.History) { h.Streams[1].End, h.Streams[1].Code = 52*second, apierror.CircuitLost }},
	{"broken stream hangs", "F2", "survives", func(h *history.History) { h.Gaps[0].End = 70 * second }},

	{"service stays down", "F3", "without quorum", func(h *history.History) { h.RouterRestarts[0].Replied = false }},
	{"service stays down with quorum", "F3", "with quorum", func(h *history.History) {
		h.RouterRestarts[0] = history.RouterRestart{Router: 31, Start: 5 * second, End: 15 * second}
	}},
}

func TestEveryRuleCanFail(t *testing.T) {
	for _, result := range Analyze(newCorrectHistory()).RunChecks() {
		for _, rule := range result.Rules {
			if !slices.ContainsFunc(violations, func(v violation) bool { return v.check == result.Name && strings.Contains(rule.Name, v.rule) }) {
				t.Errorf("no violating history for %s %q", result.Name, rule.Name)
			}
		}
	}
	for _, testCase := range violations {
		t.Run(testCase.check+" "+testCase.name, func(t *testing.T) {
			h := newCorrectHistory()
			testCase.change(h)
			results := Analyze(h).RunChecks()
			result := results[slices.IndexFunc(results, func(result Result) bool { return result.Name == testCase.check })]
			if result.Status != Fail || !slices.ContainsFunc(result.Rules, func(rule *Rule) bool { return rule.Status == Fail && strings.Contains(rule.Name, testCase.rule) }) {
				t.Errorf("expected rule %q to fail: %s", testCase.rule, describeRules(result))
			}
		})
	}
}

func TestMeasurements(t *testing.T) {
	h := newCorrectHistory()
	analysis := Analyze(h)
	takeovers := analysis.MeasureTakeovers()
	if len(takeovers) != 1 || takeovers[0].CircuitCount != 100 || takeovers[0].Completed != 33*second || takeovers[0].Detected != 32*second-summaryInterval {
		t.Errorf("takeovers = %+v, expected 100 circuits from 31.9 s to 33 s", takeovers)
	}
	if gaps := analysis.MeasureRepairGaps(h.Faults[1]); !slices.Equal(gaps, []time.Duration{2 * second}) {
		t.Errorf("repair gaps = %v, expected [2s]", gaps)
	}
}
