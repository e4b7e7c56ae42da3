package promises

import "fmt"

// These checks also count the expectations that the fault schedule records.
const (
	checkDurability    = "P1 durability"
	checkPolicy        = "policy"
	checkBlocks        = "pending blocks"
	checkRoles         = "roles"
	checkStaff         = "staff"
	checkRemovedAdmins = "removed admins"
	checkHosting       = "F3 hosting"
	checkRecovery      = "recovery"
	checkConvergence   = "convergence"
)

// checks maps each promise to its verification. One without a function consists of expectations only.
var checks = []struct {
	name   string
	verify func(*history, *verdict)
}{
	{checkDurability, verifyDurability},
	{"P1 refusal", verifyRefusals},
	{"P2 prefix", verifyPrefixes},
	{"P2 monotonic", verifyMonotonicReads},
	{"P2 linearizable", verifyRealTimeOrder},
	{"P3 availability", verifyAvailability},
	{"P4 token lifetime", verifyTokenLifetimes},
	{"P4 lease expiry", verifyLeaseExpiry},
	{"lease table", verifyLeaseService},
	{"P5 single owner", verifySingleOwner},
	{"P5 intact path", verifyIntactPaths},
	{"F2 repair", verifyRepairs},
	{checkHosting, nil},
	{checkPolicy, verifyPolicy},
	{"revocation", verifyRevocations},
	{checkBlocks, nil},
	{checkRoles, verifyForbiddenWrites},
	{checkStaff, nil},
	{checkRemovedAdmins, nil},
	{"datagrams", verifyDatagrams},
	{"early data", verifyEarlyData},
	{"stream content", verifyStreamContent},
	{"stream survival", verifyStreamSurvival},
	{checkRecovery, nil},
	{checkConvergence, nil},
	{"scheduling", verifyScheduling},
}

const (
	statusPass   = "pass"
	statusFail   = "fail"
	statusNotRun = "not_run"
)

// verdict is the result of one check. eventCount is the number of conditions that it evaluated.
type verdict struct {
	name       string
	eventCount int
	violations []string
}

func (v *verdict) require(condition bool, format string, arguments ...any) {
	v.eventCount++
	if !condition {
		v.violations = append(v.violations, fmt.Sprintf(format, arguments...))
	}
}

func (v *verdict) computeStatus() string {
	switch {
	case len(v.violations) > 0:
		return statusFail
	case v.eventCount == 0:
		return statusNotRun
	default:
		return statusPass
	}
}

// verifyScheduling bounds the time that timeouts and latencies exclude. Otherwise
// nodes that starve the test process of CPU would extend their own deadlines.
func verifyScheduling(h *history, v *verdict) {
	if h.Duration > 0 {
		excluded := h.measureExcludedTime()
		v.require(excluded <= h.Duration/2, "the run is void: excluded_time=%s exceeds half of duration=%s", excluded, h.Duration)
	}
}

func verifyHistory(h *history) []*verdict {
	var verdicts []*verdict
	for _, check := range checks {
		v := &verdict{name: check.name}
		if check.verify != nil {
			check.verify(h, v)
		}
		for _, e := range h.Expectations {
			if e.Check == check.name {
				v.require(e.Met, "expected that %s", e.Description)
			}
		}
		verdicts = append(verdicts, v)
	}
	return verdicts
}
