package promises

import (
	"slices"
	"testing"
	"time"
)

func newInterval(startSeconds, endSeconds float64) interval {
	return interval{time.Duration(startSeconds * float64(time.Second)), time.Duration(endSeconds * float64(time.Second))}
}

func newCall(startSeconds float64, client, code string, index uint64) call {
	return call{interval: newInterval(startSeconds, startSeconds+0.1), Client: client, Controller: "c1", Code: code, Index: index}
}

// newValidHistory has an outage from 10 s to 40 s, a router fault from 50 s to 56 s, and a recovery at 70 s.
func newValidHistory() *history {
	first, second := [registerCount][2]string{{"a", "a"}}, [registerCount][2]string{{"b", "b"}}
	h := &history{
		Limit:    10 * time.Second,
		Duration: 80 * time.Second,
		Writes: []write{
			{ID: "a", Attempts: []attempt{{call: newCall(1, "writer", codeOK, 5), Applied: true}, {call: newCall(2, "writer", codeOK, 5), Applied: true}}},
			{ID: "b", Attempts: []attempt{{call: newCall(3, "writer", codeOutcomeUnknown, 0)}, {call: newCall(4, "writer", codeOK, 7), Resolve: true, Applied: true}}},
			{ID: "refused", Attempts: []attempt{{call: newCall(12, "writer", codeNoQuorum, 0)}}},
			{ID: "discarded", Attempts: []attempt{{call: newCall(69, "writer", codeOK, 20), Applied: true}}},
		},
		FinalIdentities: map[string]bool{"a": true, "b": true},
		Reads: []read{
			{call: newCall(2, "reader", codeOK, 6), Values: first},
			{call: newCall(5, "linearizable", codeOK, 7), Values: second, Linearizable: true},
			{call: newCall(25, "reader", codeOK, 7), Values: second},
			{call: newCall(35, "reader", codeLeaseExpired, 0)},
			{call: newCall(35, "linearizable", codeNoQuorum, 0), Linearizable: true},
		},
		Logins: []login{
			{call: newCall(11, "storm-0", codeOK, 0), Lifetime: 10 * time.Second, Remaining: 9 * time.Second},
			{call: newCall(21, "login", codeLeaseExpired, 0)},
		},
		Statuses: []call{newCall(35, "status", codeOK, 0)},
		Dials: []dial{
			{call: newCall(11, "device-0", codeOK, 0), ID: 1, Connected: true},
			{call: newCall(35, "device-0", codeLeaseExpired, 0), ID: 2},
			{call: newCall(11, forbiddenClient, "PERMISSION_DENIED", 0), ID: 3},
			{call: newCall(8, "revoked-0", "PERMISSION_DENIED", 0), ID: 4},
		},
		Streams: []stream{
			{call: call{interval: newInterval(1, 60), Client: "device-0", Code: codeEOF}, ID: 5, HalfClosed: true, SentCount: 9, ReceivedCount: 9, Stalls: []interval{newInterval(50, 53)}},
			{call: call{interval: newInterval(1, 5.2), Client: "revoked-0", Code: codeReset}, ID: 6, SentCount: 9, ReceivedCount: 8},
			{call: call{interval: newInterval(1, 45), Client: "device-0", Code: codeOK}, ID: 7, IsFlow: true, SentCount: 2000, ReceivedCount: 1999},
		},
		HostEvents:  []hostEvent{{1, codeOK, 0}, {5, codeOK, 0}, {5, codeEOF, 9}, {6, codeOK, 0}, {6, codeReset, 8}},
		Revocations: []revocation{{call: newCall(5, "revoked-0", codeOK, 0), Bound: revocationBound}},
		Ownerships:  []ownership{{"circuit", "c2", 1}, {"circuit", "c1", 2}},
		Faults:      []fault{{newInterval(10, 40), "c2", faultKill, roleController}, {newInterval(50, 56), "transit-1", faultKill, roleRouter}},
		Outages:     []outage{{interval: newInterval(10, 40), Survivors: []string{"c1"}}},
		Recoveries:  []recovery{{newInterval(70, 72), 10, 1, true}},
		Serving:     []interval{newInterval(10, 15)},
		Repairs:     []interval{newInterval(50, 55)},
	}
	for _, check := range []string{checkHosting, checkRecovery, checkConvergence, checkBlocks, checkRoles, checkStaff, checkRemovedAdmins} {
		h.Expectations = append(h.Expectations, expectation{Check: check, Met: true})
	}
	return h
}

var mutations = []struct {
	check, name string
	alter       func(*history)
}{
	{checkDurability, "acknowledged write is lost", func(h *history) { delete(h.FinalIdentities, "a") }},
	{checkDurability, "refused write applies", func(h *history) { h.FinalIdentities["refused"] = true }},
	{checkDurability, "repeat applies again", func(h *history) { h.Writes[0].Attempts[1].Index = 6 }},
	{checkDurability, "aborted write applies", func(h *history) { h.Writes[0].Attempts[0].Applied = false }},
	{checkDurability, "region-durable write is discarded", func(h *history) { h.Writes[3].Attempts[0].RegionDurable = true }},
	{checkDurability, "old epoch acknowledges", func(h *history) { h.Writes[3].Attempts[0].interval = newInterval(73, 74) }},
	{"P1 refusal", "write succeeds without quorum", func(h *history) { h.Writes[2].Attempts[0].Code = codeOK }},
	{"P1 refusal", "write succeeds in a partitioned minority", func(h *history) { h.Outages[0].Partial, h.Writes[2].Attempts[0].Code = true, codeOK }},
	{"P1 refusal", "new write has an unknown outcome", func(h *history) { h.Writes[2].Attempts[0].Code = codeOutcomeUnknown }},
	{"P1 refusal", "refusal is late", func(h *history) { h.Writes[2].Attempts[0].End += time.Second }},
	{"P1 refusal", "scheduling delay explains only part of a late refusal", func(h *history) {
		h.Writes[2].Attempts[0].End += 2 * time.Second
		h.SchedulingDelays = []interval{newInterval(12, 13)}
	}},
	{"P1 refusal", "linearizable read succeeds", func(h *history) { h.Reads[4].Code = codeOK }},
	{"P2 prefix", "transaction applies in part", func(h *history) { h.Reads[0].Values[0][1] = "" }},
	{"P2 prefix", "value is older than the index", func(h *history) { h.Reads[0].Index = 7 }},
	{"P2 prefix", "value is newer than the index", func(h *history) { h.Reads[0].Index = 4 }},
	{"P2 monotonic", "index falls", func(h *history) { h.Reads[2].Index = 5 }},
	{"P2 linearizable", "read misses an acknowledged write", func(h *history) { h.Reads[1].Index = 6 }},
	{"P3 availability", "logins fail", func(h *history) { h.Logins[0].Code = "FAILED" }},
	{"P3 availability", "dials are slow", func(h *history) { h.Dials[0].End += 2 * time.Second }},
	{"P4 token lifetime", "token lasts too long", func(h *history) { h.Logins[0].Lifetime += time.Second }},
	{"P4 token lifetime", "token is postdated", func(h *history) { h.Logins[0].Remaining += time.Minute }},
	{"P4 lease expiry", "late login", func(h *history) { h.Logins[1].Code = codeOK }},
	{"P4 lease expiry", "late read", func(h *history) { h.Reads[3].Code = codeOK }},
	{"P4 lease expiry", "late dial", func(h *history) { h.Dials[1].Code = codeOK }},
	{"lease table", "reads stop with logins", func(h *history) { h.Reads[2].Code = codeLeaseExpired }},
	{"lease table", "wrong error code", func(h *history) { h.Logins[1].Code = codeNoQuorum }},
	{"lease table", "status stops", func(h *history) { h.Statuses[0].Code = codeLeaseExpired }},
	{"P5 single owner", "two owners in one epoch", func(h *history) { h.Ownerships[1].Epoch = 1 }},
	{"P5 intact path", "stall during a controller fault", func(h *history) { h.Streams[0].Stalls[0] = newInterval(10, 13) }},
	{"F2 repair", "stall until the router returns", func(h *history) { h.Streams[0].Stalls[0] = newInterval(50, 56) }},
	{checkHosting, "service stays away", func(h *history) { h.Expectations[0].Met = false }},
	{checkPolicy, "forbidden data reaches a host", func(h *history) { h.HostEvents[0].ID = 3 }},
	{checkPolicy, "permitted dial is denied", func(h *history) { h.Dials[1].Code = "PERMISSION_DENIED" }},
	{"revocation", "stream stays open", func(h *history) { h.Streams[1].End += 2 * time.Second }},
	{"revocation", "stream ends in EOF", func(h *history) { h.Streams[1].Code = codeEOF }},
	{"revocation", "later dial connects", func(h *history) { h.Dials[3].Connected = true }},
	{"revocation", "later early data reaches a host", func(h *history) { h.HostEvents[0].ID = 4 }},
	{"revocation", "dial connects after the degraded bound", func(h *history) {
		h.Revocations[0].Bound = degradedRevocationBound
		h.Revocations[0].Uninformed = newInterval(5, 40)
		h.Dials[3].interval = newInterval(16, 17)
		h.Dials[3].Connected = true
	}},
	{checkBlocks, "block is lost", func(h *history) { h.Expectations[3].Met = false }},
	{checkRoles, "forbidden call succeeds", func(h *history) { h.Expectations[4].Met = false }},
	{checkRoles, "forbidden write applies", func(h *history) { h.FinalIdentities[forbiddenPrefix+"1"] = true }},
	{checkStaff, "login needs no ID token", func(h *history) { h.Expectations[5].Met = false }},
	{checkRemovedAdmins, "removed admin writes", func(h *history) { h.Expectations[6].Met = false }},
	{"datagrams", "flow loses datagrams", func(h *history) { h.Streams[2].ReceivedCount = 1800 }},
	{"stream content", "datagram is repeated", func(h *history) { h.Streams[2].Code = codeCorrupt }},
	{"stream survival", "flow is reset without cause", func(h *history) { h.Streams[2].Code = codeReset }},
	{"early data", "delivered twice", func(h *history) { h.HostEvents[1].ID = 1 }},
	{"early data", "delivered after a definite failure", func(h *history) { h.HostEvents[1].ID = 2 }},
	{"early data", "wrong reply", func(h *history) { h.Dials[0].Code = codeWrongReply }},
	{"stream content", "client reads corrupt data", func(h *history) { h.Streams[0].Code = codeCorrupt }},
	{"stream content", "host reads corrupt data", func(h *history) { h.HostEvents[4].Code = codeCorrupt }},
	{"stream content", "truncation looks like EOF", func(h *history) { h.Streams[0].ReceivedCount-- }},
	{"stream content", "abort looks like EOF", func(h *history) { h.HostEvents[4].Code = codeEOF }},
	{"stream survival", "reset without cause", func(h *history) { h.Streams[0].Code = codeReset }},
	{checkRecovery, "recovery fails", func(h *history) { h.Expectations[1].Met = false }},
	{checkConvergence, "member does not rejoin", func(h *history) { h.Expectations[2].Met = false }},
	{"scheduling", "most of the run is excluded", func(h *history) { h.SchedulingDelays = []interval{newInterval(0, 41)} }},
}

func TestChecksNeedEventsToPass(t *testing.T) {
	for expected, h := range map[string]*history{statusPass: newValidHistory(), statusNotRun: {}} {
		for _, v := range verifyHistory(h) {
			if status := v.computeStatus(); status != expected {
				t.Errorf("%s: status = %s, expected %s: %v", v.name, status, expected, v.violations)
			}
		}
	}
}

func TestEveryCheckFailsOnAMutatedHistory(t *testing.T) {
	covered := map[string]bool{}
	for _, testCase := range mutations {
		covered[testCase.check] = true
		h := newValidHistory()
		testCase.alter(h)
		if !slices.ContainsFunc(verifyHistory(h), func(v *verdict) bool { return v.name == testCase.check && v.computeStatus() == statusFail }) {
			t.Errorf("%s did not fail for %q", testCase.check, testCase.name)
		}
	}
	for _, check := range checks {
		if !covered[check.name] {
			t.Errorf("%s has no mutated history", check.name)
		}
	}
}
