package check

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

const (
	// intactGapLimit is the longest wait for a reply on a path that no fault touched.
	intactGapLimit = time.Second
	// repairLimit is the longest wait for a reply after a router stops, given a live controller.
	repairLimit = 10 * time.Second
)

// breaksPaths reports whether fault can interrupt data between two endpoints.
func breaksPaths(fault history.Fault) bool {
	switch {
	case stopsNodes(fault.Kind):
		return len(fault.Routers) > 0 || fault.Devices
	case impairsLinks(fault.Kind):
		return len(fault.Routers) > 0 && len(fault.PeerRouters) > 0 || actsOnEndpoints(fault)
	}
	return fault.Kind == history.FaultRoam || fault.Kind == history.FaultGray
}

// mayStopAnyEndpoint excludes the outage of a data center: the streams of its hosts are
// ineligible, and no other stream is excused.
func mayStopAnyEndpoint(fault history.Fault) bool {
	return fault.Devices && (!fault.DataCenter || !stopsNodes(fault.Kind))
}

func actsOnEndpoints(fault history.Fault) bool {
	return fault.Kind == history.FaultRoam || mayStopAnyEndpoint(fault) && (len(fault.Routers) > 0 || len(fault.Controllers) == 0)
}

func sharesRouter(path, routers []ids.Router) bool {
	return slices.ContainsFunc(path, func(router ids.Router) bool { return slices.Contains(routers, router) })
}

// crossesFault reports whether a link of path has one end on each side of a cut or degradation.
func crossesFault(path []ids.Router, fault history.Fault) bool {
	separates := func(target, peer ids.Router) bool {
		return slices.Contains(fault.Routers, target) && slices.Contains(fault.PeerRouters, peer)
	}
	for index := 1; index < len(path); index++ {
		if separates(path[index-1], path[index]) || separates(path[index], path[index-1]) {
			return true
		}
	}
	return false
}

// touchesStream reports whether fault, which breaks paths, can interrupt the first path of stream.
func (a *Analysis) touchesStream(fault history.Fault, stream history.Stream) bool {
	// After a fault, a device may use a router of another site, and its connection to that router is not recorded.
	mayBeDisplaced := slices.ContainsFunc(a.Faults, func(earlier history.Fault) bool {
		return breaksPaths(earlier) && earlier.Start-a.run.Skew <= stream.Start
	})
	switch {
	case len(stream.Path) == 0:
		return true
	case fault.Kind == history.FaultGray:
		return sharesRouter(stream.Path, fault.Routers) || slices.Contains(fault.Hosts, stream.Host)
	case fault.SparesEndpoints && !mayBeDisplaced:
		return crossesFault(stream.Path, fault)
	}
	return actsOnEndpoints(fault) || sharesRouter(stream.Path, fault.Routers)
}

// findFirstBreak returns when a fault first touched the stream's first path,
// or history.Forever. Its later paths are not recorded.
func (a *Analysis) findFirstBreak(stream history.Stream) time.Duration {
	first := history.Forever
	for _, fault := range a.Faults {
		if breaksPaths(fault) && fault.End+recoveryAllowance >= stream.Start && a.touchesStream(fault, stream) {
			first = min(first, fault.Start-a.run.Skew)
		}
	}
	return first
}

// isPathIntact reports whether no fault can explain an interruption in [from, to].
func (a *Analysis) isPathIntact(firstBreak, from, to time.Duration) bool {
	return to < firstBreak || !slices.ContainsFunc(a.Faults, func(fault history.Fault) bool {
		return breaksPaths(fault) && fault.Start-a.run.Skew <= to && fault.End+repairLimit >= from
	})
}

// IsProtected reports whether nothing in the ground truth entitles the product to end stream.
func (a *Analysis) IsProtected(stream history.Stream) bool {
	revocation, revoked := a.revocations.find(stream.Identity, stream.Service)
	return !stream.Ineligible && (!revoked || stream.End+a.run.Skew < revocation.Start)
}

// checkCircuits is P5.
func (a *Analysis) checkCircuits(result *Result) {
	a.checkSingleOwner(result.addRule("a router obeys one owner for each circuit"), func(sum history.Ownership) uint32 {
		return sum.Accepted + sum.Adopted + sum.Obeyed + sum.Rejected
	})
	flowing := result.addEssentialRule("an intact stream keeps flowing through controller faults")
	integrity := result.addRule("no byte is lost, repeated, reordered or changed")
	a.checkLeaks(result.addRule("no node holds a circuit 60 s after its close and the last fault"))
	for _, transfer := range a.Transfers {
		if integrity.EventCount++; transfer.Corrupt {
			integrity.addViolation("a transfer is corrupt at %s", transfer.End)
		}
		if transfer.Code != 0 && !transfer.Ineligible && a.mustServe(transfer.Start) && a.isPathIntact(-history.Forever, transfer.Start, transfer.End) {
			flowing.addViolation("a transfer of identity %d from %s ended with %s at %s", transfer.Identity, transfer.Start, describeCode(transfer.Code), transfer.End)
		}
	}
	for _, connect := range a.Connects {
		if connect.Code == 0 {
			integrity.EventCount++
		}
		if connect.WrongReply {
			integrity.addViolation("identity %d got a wrong reply from service %d at %s", connect.Identity, connect.Service, connect.Start)
		}
	}
	for _, stream := range a.Streams {
		if integrity.EventCount += int(stream.MessageCount); stream.Corrupt {
			integrity.addViolation("stream %d is corrupt after %d messages", stream.ID, stream.MessageCount)
		}
		if !a.IsProtected(stream) {
			continue
		}
		firstBreak := a.findFirstBreak(stream)
		if stream.MessageCount > 0 && stream.Start < firstBreak && a.Truth.intersect(stream.Start, min(stream.End, firstBreak), a.Truth.getHealthy) == 0 {
			flowing.EventCount++
		}
		if stream.Code != 0 && a.isPathIntact(firstBreak, a.findLastProgress(stream), stream.End) {
			flowing.addViolation("stream %d on path %v ended with %s at %s", stream.ID, stream.Path, describeCode(stream.Code), stream.End)
		}
		for _, gap := range a.gaps[stream.ID] {
			if gap.End-gap.Start > intactGapLimit && !a.run.IsOverloaded(gap.Start, gap.End) && a.isPathIntact(firstBreak, gap.Start, gap.End) {
				flowing.addViolation("stream %d on path %v waited %s for a reply from %s", stream.ID, stream.Path, gap.End-gap.Start, gap.Start)
			}
		}
	}
}

// findLastProgress returns the start of the gap in which stream ended, or else the last time at which it was known to be intact.
func (a *Analysis) findLastProgress(stream history.Stream) time.Duration {
	last := stream.End - stream.Uncertainty
	for _, gap := range a.gaps[stream.ID] {
		if gap.End+history.GapThreshold >= stream.End {
			last = min(last, gap.Start)
		}
	}
	return last
}

func (a *Analysis) checkSingleOwner(rule *Rule, countEvents func(history.Ownership) uint32) {
	for _, ownership := range a.ownerships {
		rule.EventCount += int(countEvents(ownership))
	}
	for _, violation := range a.OwnershipViolations {
		rule.addViolation("at %s: %s", violation.At, violation.Description)
	}
}

// isRecoverable reports whether every stream must survive fault, which breaks paths.
func isRecoverable(fault history.Fault) bool {
	if !stopsNodes(fault.Kind) {
		return fault.Kind == history.FaultRoam || fault.Kind == history.FaultGray
	}
	return !mayStopAnyEndpoint(fault) && (fault.Transit || fault.Kind != history.FaultPause)
}

// checkRepairs requires a stream whose path broke to recover, if routers only
// stopped or were slow, and some controller could still route throughout.
func (a *Analysis) checkRepairs(rule *Rule) {
	mustRepair := func(from, to time.Duration) bool {
		return a.Truth.getServing(from, to) != 0 && !slices.ContainsFunc(a.Faults, func(fault history.Fault) bool {
			return breaksPaths(fault) && !isRecoverable(fault) && fault.Start <= to && fault.End+recoveryAllowance >= from
		})
	}
	for _, stream := range a.Streams {
		firstBreak := a.findFirstBreak(stream)
		if !a.IsProtected(stream) || firstBreak > stream.End {
			continue
		}
		if from := max(firstBreak, stream.Start); mustRepair(from, from+serviceHorizon) {
			rule.EventCount++
		}
		if stream.Code != 0 && mustRepair(a.findLastProgress(stream), stream.End) {
			rule.addViolation("stream %d on path %v was lost with %s at %s", stream.ID, stream.Path, describeCode(stream.Code), stream.End)
		}
		for _, gap := range a.gaps[stream.ID] {
			if gap.End-gap.Start > repairLimit && mustRepair(gap.Start, gap.Start+repairLimit) {
				rule.addViolation("stream %d on path %v waited %s for a reply from %s", stream.ID, stream.Path, gap.End-gap.Start, gap.Start)
			}
		}
	}
}

// MeasureRepairGaps returns the longest gap of each echo stream that fault
// interrupted. A stream that crossed one of its routers and recorded no gap
// counts as history.GapThreshold, and a lost stream as history.Forever.
func (a *Analysis) MeasureRepairGaps(fault history.Fault) []time.Duration {
	var result []time.Duration
	from, to := fault.Start-a.run.Skew, fault.Start+a.run.Skew+intactGapLimit
	for _, stream := range a.Streams {
		if stream.Kind != history.StreamEcho || !a.IsProtected(stream) || stream.Start > from || stream.End < from {
			continue
		}
		var longest time.Duration
		firstBreak := a.findFirstBreak(stream)
		if firstBreak >= from && sharesRouter(stream.Path, fault.Routers) {
			longest = history.GapThreshold
		} else if firstBreak > to {
			continue
		}
		for _, gap := range a.gaps[stream.ID] {
			if gap.End >= from && gap.Start <= to {
				longest = max(longest, gap.End-gap.Start)
			}
		}
		if longest > 0 && stream.Code != 0 && a.findLastProgress(stream) <= to {
			longest = history.Forever
		}
		if longest > 0 {
			result = append(result, longest)
		}
	}
	return result
}
