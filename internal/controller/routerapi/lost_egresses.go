package routerapi

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/discovery"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The loss of a region changes thousands of records for each of thousands of routers, and one round of such statuses takes
// seconds. All that those records say is which egresses are lost, so statuses name the egresses instead.

// maxLostEgresses bounds the egresses of one collection. Every router is told of them, so the others stay records, which only subscribers get.
const maxLostEgresses = 256

// egressProcess is one incarnation of an egress.
type egressProcess struct {
	id          uint32
	incarnation uint64
}

func getEgressProcess(record *discovery.Record) egressProcess {
	return egressProcess{record.EgressId, record.Incarnation}
}

func isLoss(record *discovery.Record) bool {
	return record.Liveness == discovery.Lost && !record.IsWithdrawn
}

// compactLosses returns changes with lost_egresses in place of their records. It does not modify changes.
func compactLosses(changes addressedChanges) addressedChanges {
	recordCounts := map[egressProcess]int{}
	changes.liveEgresses = map[egressProcess]bool{}
	for _, change := range changes.presence {
		for _, record := range change.Records {
			if isLoss(record) {
				recordCounts[getEgressProcess(record)]++
			} else if record.Liveness == discovery.Live {
				changes.liveEgresses[getEgressProcess(record)] = true
			}
		}
	}
	lost := slices.SortedFunc(maps.Keys(recordCounts), func(a, b egressProcess) int {
		return cmp.Or(recordCounts[b]-recordCounts[a], cmp.Compare(a.id, b.id), cmp.Compare(a.incarnation, b.incarnation))
	})
	for index, process := range lost {
		if index < maxLostEgresses {
			changes.lostEgresses = append(changes.lostEgresses, &wirev1.RouterIncarnation{RouterId: process.id, Incarnation: process.incarnation})
		} else {
			delete(recordCounts, process)
		}
	}
	isCovered := func(record *discovery.Record) bool {
		return isLoss(record) && recordCounts[getEgressProcess(record)] > 0
	}
	all := changes.presence
	changes.presence = nil
	for _, change := range all {
		if records := slices.DeleteFunc(slices.Clone(change.Records), isCovered); len(records) > 0 {
			changes.presence = append(changes.presence, &wirev1.ServiceChange{ServiceId: change.ServiceId, Records: records})
		}
	}
	return changes
}

// mergeLostEgresses returns earlier and those of changes. A router applies losses after records, so it drops each that a later record has ended.
func (changes *addressedChanges) mergeLostEgresses(earlier []*wirev1.RouterIncarnation) []*wirev1.RouterIncarnation {
	hasReturned := func(lost *wirev1.RouterIncarnation) bool {
		return changes.liveEgresses[egressProcess{lost.RouterId, lost.Incarnation}]
	}
	if len(changes.liveEgresses) > 0 {
		earlier = slices.DeleteFunc(earlier, hasReturned)
	}
	return append(earlier, changes.lostEgresses...)
}
