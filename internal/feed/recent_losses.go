package feed

import (
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A snapshot has no history, and a controller that is behind may contradict an edit for 20 minutes. So a snapshot
// names the identities that have lost access in the last two periods of changeRetention.

// RecentLosses returns what LoadLog needs of the history of l, oldest first. It must not be modified.
func (l *Log) RecentLosses() []*apiv1.IdentityLosses { return l.recentLosses }

// ClearRecentLosses empties the result of RecentLosses.
func (l *Log) ClearRecentLosses() { l.recentLosses = nil }

// addRecentLosses takes ownership of members, which may be unordered.
func (e *Edit) addRecentLosses(members idRanges) {
	added := &apiv1.IdentityLosses{Period: e.timeMs / changeRetention.Milliseconds(), Index: e.index}
	var kept []*apiv1.IdentityLosses
	for _, earlier := range e.log.recentLosses {
		switch {
		case earlier.Period >= added.Period:
			added.Period, members = earlier.Period, append(members, decodeRanges(earlier.Ranges)...)
		case earlier.Period == added.Period-1:
			kept = append(kept, earlier)
		}
	}
	added.Ranges = members.cover(maxChangeRanges).encode()
	e.log.recentLosses = append(kept, added)
}

// listLoadedLosses returns the changes that stand for the losses after afterIndex and before the snapshot that l was loaded from.
func (l *Log) listLoadedLosses(afterIndex uint64) (changes []*wirev1.IdentityChange) {
	for _, lost := range l.loadedLosses {
		if lost.Index > afterIndex {
			changes = append(changes, &wirev1.IdentityChange{Index: lost.Index, Ranges: lost.Ranges, IsLoss: true, IsOpaque: true})
		}
	}
	return changes
}
