package promises

import (
	"cmp"
	"slices"
	"time"
)

// refusalBound is the time within which a controller without quorum answers a write.
const refusalBound = time.Second

// verifyDurability compares each write's answers with each other and with the final state.
func verifyDurability(h *history, v *verdict) {
	if h.FinalIdentities == nil {
		return
	}
	for _, w := range h.Writes {
		var appliedIndex uint64
		var aborted bool
		for _, a := range w.Attempts {
			switch discarding := h.findDiscardingRecovery(a.Index); {
			case a.Code != codeOK:
			case discarding != nil:
				v.require(a.Start < discarding.End, "the old epoch answered after a recovery: %+v", w)
				v.require(!a.RegionDurable || !discarding.OneRegionLost, "the loss of one region lost a region-durable write: %+v", w)
			case !a.Applied:
				aborted = true
			default:
				v.require(appliedIndex == 0 || appliedIndex == a.Index, "one request ID has two indexes: %+v", w)
				appliedIndex = a.Index
			}
		}
		v.require(!aborted || appliedIndex == 0, "a write is both applied and aborted: %+v", w)
		v.require(h.FinalIdentities[w.ID] == (appliedIndex != 0), "final presence=%t contradicts the answers: %+v", h.FinalIdentities[w.ID], w)
	}
}

// verifyRefusals checks writes and linearizable reads during each outage.
func verifyRefusals(h *history, v *verdict) {
	var requests []call
	for _, w := range h.Writes {
		// A repeat may return its first result at any time.
		requests = append(requests, w.Attempts[0].call)
	}
	for _, r := range h.Reads {
		if r.Linearizable {
			requests = append(requests, r.call)
		}
	}
	for _, o := range h.Outages {
		for _, request := range requests {
			if !o.overlaps(request.interval) || !o.affectsCall(request) {
				continue
			}
			if o.contains(request.interval) {
				v.require(request.Code != codeOK, "success without quorum: %+v", request)
			}
			if !slices.Contains(o.Survivors, request.Controller) || h.isNodeFaulty(request.Controller, request.interval) {
				continue
			}
			latency := h.measureLatency(interval{max(o.Start, request.Start), min(o.End, request.End)})
			v.require(latency <= refusalBound, "no answer for %s without quorum: %+v", latency, request)
			if o.contains(request.interval) {
				v.require(request.Code == codeNoQuorum, "expected NO_QUORUM: %+v", request)
			}
		}
	}
}

type logEntry struct {
	index uint64
	value string
}

// rebuildLog returns each register's writes in index order, without those that a recovery discarded.
func (h *history) rebuildLog() (log [registerCount][]logEntry) {
	for _, w := range h.Writes {
		for _, a := range w.Attempts {
			if a.Applied && h.findDiscardingRecovery(a.Index) == nil {
				log[w.Register] = append(log[w.Register], logEntry{a.Index, w.ID})
				break
			}
		}
	}
	for _, entries := range log {
		slices.SortFunc(entries, func(a, b logEntry) int { return cmp.Compare(a.index, b.index) })
	}
	return log
}

// verifyPrefixes requires each read to equal the state that the writes up to its index produce.
func verifyPrefixes(h *history, v *verdict) {
	if h.FinalIdentities == nil {
		return
	}
	log := h.rebuildLog()
	for _, r := range h.Reads {
		if r.Code != codeOK {
			continue
		}
		var expected [registerCount][2]string
		for register, entries := range log {
			count, _ := slices.BinarySearchFunc(entries, r.Index+1, func(entry logEntry, index uint64) int { return cmp.Compare(entry.index, index) })
			if h.findDiscardingRecovery(r.Index) != nil {
				// Unanswered writes of a discarded tail have no known index, so only atomicity can be checked.
				expected[register] = [2]string{r.Values[register][0], r.Values[register][0]}
			} else if count > 0 {
				expected[register] = [2]string{entries[count-1].value, entries[count-1].value}
			}
		}
		v.require(r.Values == expected, "expected values=%v: %+v", expected, r)
	}
}

func verifyMonotonicReads(h *history, v *verdict) {
	previous := map[string]call{}
	for _, r := range h.Reads {
		if r.Code == codeOK {
			v.require(r.Index >= previous[r.Client].Index, "the index fell from %+v to %+v", previous[r.Client], r.call)
			previous[r.Client] = r.call
		}
	}
}

// verifyRealTimeOrder requires linearizable reads and new writes to follow every index that was reported before they started.
func verifyRealTimeOrder(h *history, v *verdict) {
	var reports, ordered []call
	for _, w := range h.Writes {
		for index, a := range w.Attempts {
			if a.Applied {
				reports = append(reports, a.call)
				if index == 0 {
					ordered = append(ordered, a.call)
				}
			}
		}
	}
	for _, r := range h.Reads {
		if r.Code == codeOK {
			reports = append(reports, r.call)
			if r.Linearizable {
				ordered = append(ordered, r.call)
			}
		}
	}
	slices.SortFunc(reports, func(a, b call) int { return cmp.Compare(a.End, b.End) })
	slices.SortFunc(ordered, func(a, b call) int { return cmp.Compare(a.Start, b.Start) })
	var highest call
	for _, request := range ordered {
		for ; len(reports) > 0 && reports[0].End < request.Start; reports = reports[1:] {
			if reports[0].Index > highest.Index {
				highest = reports[0]
			}
		}
		v.require(request.Index >= highest.Index, "%+v is behind the earlier %+v", request, highest)
	}
}
