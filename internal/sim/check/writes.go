package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// RefusalLimit bounds the answer to a write or linearizable read without quorum.
const RefusalLimit = time.Second

// outageLimit bounds how long a majority may fail every linearizable read.
const outageLimit = 10 * time.Second

// checkWrites is P1.
func (a *Analysis) checkWrites(result *Result) {
	a.checkDurability(result.addEssentialRule("an acknowledged write is never lost"))
	a.checkProgress(result.addRule("a majority serves its writes again within 10 s"))
	a.checkLinearizability(result.addRule("writes and linearizable reads are linearizable"))
	a.checkAtomicity(result.addRule("a write never applies partially"))
	a.checkRefusedWrites(result.addRule("a refused write never applies"))

	needsQuorum := result.addRule("no write is accepted without quorum")
	answered := result.addRule("without quorum a write is answered within 1 s")
	stableRetry := result.addRule("a retry returns the first result")
	for _, write := range a.Writes {
		merged := a.transactions.byValue[write.Value]
		if write.Start > merged.start {
			stableRetry.EventCount++
			if write.Code == 0 && write.Index != merged.index && !merged.losable {
				stableRetry.addViolation("value %d was acknowledged at indexes %d and %d", write.Value, merged.index, write.Index)
			}
		} else if a.lacksQuorumAt(write.Controller, write.Start, write.End) {
			needsQuorum.EventCount++
			// A write that was never in flight during quorum has a known
			// outcome, provided that the controller's answer can arrive.
			answerable := write.Controller != 0 && a.isReachable(write.Controller, write.Start, write.End)
			if write.Code == 0 || write.Code == apierror.OutcomeUnknown && answerable {
				needsQuorum.addViolation("value %d sent to controller %d at %s got %s", write.Value, write.Controller, write.Start, describeCode(write.Code))
			}
		}
		a.checkRefusalTime(answered, write.Controller, write.Start, write.End)
	}
}

func describeCode(code apierror.Code) string {
	if code == 0 {
		return "success"
	}
	return code.Error()
}

func (a *Analysis) lacksQuorumAt(controller ids.Controller, from, to time.Duration) bool {
	candidates := a.Truth.getCandidates(controller)
	return a.Truth.getIsolated(from, to)&candidates == candidates
}

func (a *Analysis) isReachable(controller ids.Controller, from, to time.Duration) bool {
	return a.Truth.getReachable(from, to)&a.Truth.getCandidates(controller) != 0
}

// MeasureRefusal returns how long a request waited after quorum was lost, and
// whether it ended without quorum at a controller that could answer.
func (a *Analysis) MeasureRefusal(controller ids.Controller, start, end time.Duration) (time.Duration, bool) {
	truth := a.Truth
	for _, state := range truth.states[truth.findState(start) : truth.findState(end)+1] {
		from := max(start, state.start+a.run.Skew)
		to := min(end, from+RefusalLimit)
		if from <= end && a.lacksQuorumAt(controller, from, to) && a.isReachable(controller, start, to) {
			return end - from, true
		}
	}
	return 0, false
}

func (a *Analysis) checkRefusalTime(rule *Rule, controller ids.Controller, start, end time.Duration) {
	if waited, ok := a.MeasureRefusal(controller, start, end); ok {
		if rule.EventCount++; waited > RefusalLimit {
			rule.addViolation("request to controller %d at %s waited %s without quorum", controller, start, waited)
		}
	}
}

// checkDurability counts the acknowledged writes that a later linearizable read covered.
func (a *Analysis) checkDurability(rule *Rule) {
	lastRead := map[uint32]time.Duration{}
	acknowledgments := make([]observation, 0, len(a.transactions.byValue))
	for _, merged := range a.transactions.byValue {
		if merged.isDurable() {
			acknowledgments = append(acknowledgments, observation{merged.start, merged.end, merged.index})
		}
	}
	acknowledgedIndex := newWatermark(acknowledgments)
	for _, read := range a.Reads {
		if !read.Linearizable || read.Code != 0 {
			continue
		}
		if floor := acknowledgedIndex.getBefore(read.Start - a.run.Skew); read.Index < floor {
			rule.addViolation("linearizable read at %s has index %d after index %d was acknowledged", read.Start, read.Index, floor)
		}
		a.checkFreshness(rule, read)
		for _, entry := range read.Entries {
			if last, ok := lastRead[entry.Key]; !ok || read.Start > last {
				lastRead[entry.Key] = read.Start
			}
		}
	}
	for _, merged := range a.transactions.byValue {
		if merged.isDurable() && slices.ContainsFunc(merged.keys, func(key uint32) bool {
			last, ok := lastRead[key]
			return ok && last > merged.end+a.run.Skew
		}) {
			rule.EventCount++
		}
	}
}

// checkProgress catches writes that are lost because no controller ever serves
// them again, which no successful read can show.
func (a *Analysis) checkProgress(rule *Rule) {
	getAvailable := func(s *state) controllerSet { return s.quorate & s.reachable }
	outageStart := history.Forever
	for _, read := range slices.SortedFunc(slices.Values(a.Reads), func(a, b history.Read) int { return cmp.Compare(a.Start, b.Start) }) {
		if !read.Linearizable || a.Truth.intersect(read.Start, read.End, getAvailable)&a.Truth.getCandidates(read.Controller) == 0 {
			continue
		}
		rule.EventCount++
		if read.Code == 0 {
			outageStart = history.Forever
		} else if outageStart > read.Start || a.Truth.intersect(outageStart, read.Start, getAvailable) == 0 {
			outageStart = read.Start
		} else if read.Start-outageStart > outageLimit {
			rule.addViolation("every linearizable read from %s to %s failed, the last with %s", outageStart, read.Start, describeCode(read.Code))
			outageStart = read.Start
		}
	}
}

// checkFreshness requires read to show every durable write up to its index.
func (a *Analysis) checkFreshness(rule *Rule, read history.Read) {
	for _, entry := range read.Entries {
		if missing := a.transactions.findMissing(entry, read.Index, a.run.Skew); missing != nil {
			rule.addViolation("read at %s with index %d shows key %d = %d, but value %d was acknowledged at index %d",
				read.Start, read.Index, entry.Key, entry.Value, missing.value, missing.index)
		}
	}
}

func (a *Analysis) checkAtomicity(rule *Rule) {
	for _, read := range a.Reads {
		for _, entry := range read.Entries {
			source := a.transactions.byValue[entry.Value]
			if source == nil || len(source.keys) < 2 {
				continue
			}
			rule.EventCount++
			for _, other := range read.Entries {
				if slices.Contains(source.keys, other.Key) && a.transactions.isOlder(other.Value, source, a.run.Skew) {
					rule.addViolation("read at %s shows value %d in key %d but the older %d in key %d", read.Start, entry.Value, entry.Key, other.Value, other.Key)
				}
			}
		}
	}
}

func (a *Analysis) checkRefusedWrites(rule *Rule) {
	for _, write := range a.Writes {
		if merged := a.transactions.byValue[write.Value]; merged.outcome == refused && len(merged.keys) > 0 {
			if rule.EventCount++; merged.firstRead != history.Forever {
				rule.addViolation("value %d got %s at %s and was read at %s", write.Value, describeCode(write.Code), write.End, merged.firstRead)
			}
		}
	}
}
