package check

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// LeakLimit is how long after its close, and after the last fault, a node may still hold a circuit.
const LeakLimit = 60 * time.Second

// checkFinalStates compares the controllers' configurations after the traffic has ended.
func (a *Analysis) checkFinalStates(rule *Rule) {
	getAvailable := func(s *state) controllerSet { return s.quorate & s.reachable }
	firstByIndex := map[uint64]history.FinalState{}
	for _, final := range a.FinalStates {
		mustBeCurrent := a.Truth.intersect(final.Start-outageLimit, final.End, getAvailable)&a.Truth.getSet(final.Controller) != 0
		if final.Code == apierror.StaleReplica && mustBeCurrent {
			rule.addViolation("controller %d is still behind at %s, after %s with quorum", final.Controller, final.End, outageLimit)
		}
		if final.Code != 0 {
			continue
		}
		first, exists := firstByIndex[final.Index]
		if !exists {
			firstByIndex[final.Index] = final
			continue
		}
		if rule.EventCount++; final.Digest != first.Digest {
			rule.addViolation("controllers %d and %d hold different configurations at index %d", first.Controller, final.Controller, final.Index)
		}
	}
}

// checkLeaks judges what the nodes held after the devices had closed every stream.
func (a *Analysis) checkLeaks(rule *Rule) {
	for _, residue := range a.Residues {
		quietSince := residue.At - LeakLimit
		// A node that is paused or cut off cannot learn of a close. One that is dead is no excuse for the others.
		isDisturbed := slices.ContainsFunc(a.Faults, func(fault history.Fault) bool {
			lastEffect := fault.End
			if fault.End > residue.At && fault.Kind != history.FaultPause && !impairsLinks(fault.Kind) {
				lastEffect = fault.Start
			}
			return lastEffect > quietSince
		})
		switch {
		case residue.CircuitCount == 0:
			rule.EventCount++
		case residue.ClosedAt <= quietSince && !isDisturbed:
			rule.EventCount++
			rule.addViolation("process %s holds %d circuits as %s, %s after the last close",
				residue.Process, residue.CircuitCount, residue.Holder, (residue.At - residue.ClosedAt).Round(time.Second))
		default:
			rule.isUndecided = true
		}
	}
}

// checkGrants requires a new policy to be in force once every controller must know of it, and not before it was written.
func (a *Analysis) checkGrants(rule *Rule) {
	for _, connect := range a.Connects {
		if connect.Access != history.AccessGranted {
			continue
		}
		index := slices.IndexFunc(a.Grants, func(grant history.Grant) bool { return grant.Identity == connect.Identity })
		if index < 0 {
			continue
		}
		grant := a.Grants[index]
		switch {
		case connect.Start+connect.Latency+a.run.Skew < grant.Start:
			if rule.EventCount++; connect.Code == 0 {
				rule.addViolation("identity %d connected at %s, before its grant at %s", connect.Identity, connect.Start, grant.Start)
			}
		case grant.End < history.Forever && connect.Start > a.Truth.findInterval(grant.End, healthyRevocationLimit, a.Truth.getHealthy)+a.run.Skew:
			if rule.EventCount++; connect.Code == apierror.PermissionDenied || connect.Code == apierror.NotFound {
				rule.addViolation("identity %d got %s at %s, %s after its grant", connect.Identity, describeCode(connect.Code), connect.Start, connect.Start-grant.End)
			}
		}
	}
}
