package check

import (
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// failoverLimit bounds the time from the death of controllers to the next acknowledged write.
const failoverLimit = 3 * time.Second

// checkUnattendedLoss is F4. It judges the outages of controllers that leave the others a quorum.
func (a *Analysis) checkUnattendedLoss(result *Result) {
	early := result.addRule("no login fails during an outage that leaves quorum")
	late := result.addEssentialRule("no login fails once that outage has outlasted the isolation limit")
	resumed := result.addRule("writes resume within 3 s")
	hasQuorum := func(from, to time.Duration) bool {
		return a.Truth.intersect(from, to, func(s *state) controllerSet { return s.quorate & s.reachable }) != 0
	}
	for _, fault := range a.Faults {
		if !stopsNodes(fault.Kind) || len(fault.Controllers) == 0 || !hasQuorum(fault.Start, fault.Start+failoverLimit) {
			continue
		}
		a.checkFailover(resumed, fault.Start)
		for _, login := range a.Logins {
			end := login.Start + login.Latency
			if end < fault.Start || login.Start >= fault.End || !a.isLoginEligible(login) || !hasQuorum(login.Start, end) {
				continue
			}
			rule := early
			if login.Start > fault.Start+a.run.MaxIsolation {
				rule = late
			}
			if rule.EventCount++; login.Code != 0 {
				rule.addViolation("identity %d got %s at %s after %s", login.Identity, describeCode(login.Code), login.Start, login.Latency)
			}
		}
	}
}

// checkFailover requires the acknowledgement of a write that started after faultAt.
func (a *Analysis) checkFailover(rule *Rule, faultAt time.Duration) {
	resumedAt, hasAttempt := history.Forever, false
	for _, write := range a.Writes {
		if write.Start <= faultAt+a.run.Skew {
			continue
		}
		if hasAttempt = true; write.Code == 0 {
			resumedAt = min(resumedAt, write.End)
		}
	}
	if !hasAttempt {
		return
	}
	rule.EventCount++
	if resumedAt == history.Forever {
		rule.addViolation("no write was acknowledged after the fault at %s", faultAt)
		return
	}
	measurement := fmt.Sprintf("writes resumed %s after the fault at %s", (resumedAt - faultAt).Round(time.Millisecond), faultAt)
	if rule.Measurements = append(rule.Measurements, measurement); resumedAt-faultAt > failoverLimit+a.run.Skew {
		rule.addViolation("%s", measurement)
	}
}
