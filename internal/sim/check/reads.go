package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// observation is a reply that carried a log index.
type observation struct {
	start, end time.Duration
	index      uint64
}

// watermark is sorted by end, and each index is the greatest so far.
type watermark []observation

func newWatermark(observations []observation) watermark {
	result := slices.SortedFunc(slices.Values(observations), func(a, b observation) int { return cmp.Compare(a.end, b.end) })
	for position := 1; position < len(result); position++ {
		result[position].index = max(result[position].index, result[position-1].index)
	}
	return result
}

// getBefore returns the greatest index that arrived strictly before limit.
func (w watermark) getBefore(limit time.Duration) uint64 {
	count := sort.Search(len(w), func(position int) bool { return w[position].end >= limit })
	if count == 0 {
		return 0
	}
	return w[count-1].index
}

// checkReads is P2.
func (a *Analysis) checkReads(result *Result) {
	a.checkPrefixes(result.addEssentialRule("a read shows the committed prefix at its index"))
	a.checkAdminIndexes(result.addEssentialRule("an administrator's index never goes backward"),
		result.addRule("a controller's served index never goes backward"))
	a.checkLookups(result.addEssentialRule("a device's view is right and its index never goes backward"))
	a.checkFinalStates(result.addRule("the controllers end with the same configuration"))

	needsQuorum := result.addRule("no linearizable read succeeds without quorum")
	answered := result.addRule("without quorum a linearizable read is answered within 1 s")
	for _, read := range a.Reads {
		if !read.Linearizable {
			continue
		}
		if a.lacksQuorumAt(read.Controller, read.Start, read.End) {
			if needsQuorum.EventCount++; read.Code == 0 {
				needsQuorum.addViolation("controller %d answered at %s with index %d", read.Controller, read.Start, read.Index)
			}
		}
		a.checkRefusalTime(answered, read.Controller, read.Start, read.End)
	}
}

func (a *Analysis) checkPrefixes(rule *Rule) {
	type version struct {
		index uint64
		key   uint32
	}
	values := map[version]uint64{}
	for _, read := range a.Reads {
		if read.Code != 0 {
			continue
		}
		rule.EventCount++
		a.checkFreshness(rule, read)
		for _, entry := range read.Entries {
			if earlier, ok := values[version{read.Index, entry.Key}]; ok && earlier != entry.Value {
				rule.addViolation("two reads at index %d show key %d as %d and %d", read.Index, entry.Key, earlier, entry.Value)
			}
			values[version{read.Index, entry.Key}] = entry.Value
			source := a.transactions.byValue[entry.Value]
			switch {
			case entry.Value == 0:
			case source == nil || source.outcome == refused || !slices.Contains(source.keys, entry.Key) || read.End+a.run.Skew < source.start:
				rule.addViolation("read at %s shows key %d = %d, which no write had committed", read.Start, entry.Key, entry.Value)
			case source.outcome == acknowledged && source.index > read.Index && !source.losable:
				rule.addViolation("read at %s with index %d shows value %d from index %d", read.Start, read.Index, entry.Value, source.index)
			}
		}
	}
}

// checkMonotonic requires each of reads to have at least every index in seen
// that arrived more than skew before it started.
func checkMonotonic(rule *Rule, observer string, id uint32, reads, seen []observation, skew time.Duration) {
	highest := newWatermark(seen)
	for _, read := range reads {
		floor := highest.getBefore(read.start - skew)
		if floor > 0 {
			rule.EventCount++
		}
		if read.index < floor {
			rule.addViolation("%s %d: index %d at %s after index %d", observer, id, read.index, read.start, floor)
		}
	}
}

func (a *Analysis) checkAdminIndexes(clientRule, controllerRule *Rule) {
	readsByClient, writesByClient, byController := map[uint32][]observation{}, map[uint32][]observation{}, map[uint32][]observation{}
	for _, read := range a.Reads {
		if read.Code == 0 {
			seen := observation{read.Start, read.End, read.Index}
			readsByClient[read.Client] = append(readsByClient[read.Client], seen)
			byController[uint32(read.Controller)] = append(byController[uint32(read.Controller)], seen)
		}
	}
	for _, write := range a.Writes {
		if write.Code == 0 {
			writesByClient[write.Client] = append(writesByClient[write.Client], observation{write.Start, write.End, write.Index})
		}
	}
	for _, client := range slices.Sorted(maps.Keys(readsByClient)) {
		checkMonotonic(clientRule, "client", client, readsByClient[client], slices.Concat(readsByClient[client], writesByClient[client]), 0)
	}
	delete(byController, 0)
	for _, controller := range slices.Sorted(maps.Keys(byController)) {
		checkMonotonic(controllerRule, "controller", controller, byController[controller], byController[controller], a.run.Skew)
	}
}

func (a *Analysis) checkLookups(rule *Rule) {
	lookups := slices.SortedStableFunc(slices.Values(a.Lookups), func(a, b history.Lookup) int {
		return cmp.Or(cmp.Compare(a.Identity, b.Identity), cmp.Compare(a.Start, b.Start))
	})
	var identity ids.Identity
	var session []observation
	finishSession := func() {
		// Start and Latency are each rounded down.
		checkMonotonic(rule, "identity", uint32(identity), session, session, history.Resolution)
		session = session[:0]
	}
	for _, lookup := range lookups {
		if lookup.Identity != identity || lookup.CacheDropped {
			finishSession()
			identity = lookup.Identity
		}
		if lookup.Code != 0 {
			continue
		}
		if lookup.WrongView || lookup.Index == 0 {
			rule.addViolation("identity %d got a wrong view or no index at %s: index=%d", identity, lookup.Start, lookup.Index)
		}
		session = append(session, observation{lookup.Start, lookup.Start + lookup.Latency, lookup.Index})
	}
	finishSession()
}
