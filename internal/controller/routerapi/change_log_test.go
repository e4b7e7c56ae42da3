package routerapi

import (
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/discovery"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// addRecords logs one collection in which service N has a record of egress N%egressCount, for N below serviceCount.
func addRecords(log *changeLog, serviceCount, egressCount uint32, liveness wirev1.EgressLiveness) {
	changes := new(wirev1.Changes)
	for id := range serviceCount {
		record := &discovery.Record{Binding: uint64(id), EgressId: id % egressCount, Incarnation: 1, Liveness: liveness}
		changes.Presence = append(changes.Presence, &wirev1.ServiceChange{ServiceId: id, Records: []*discovery.Record{record}})
	}
	log.update(compactLosses(addressedChanges{Changes: changes, presence: changes.Presence}), 0)
}

func listServiceIDs(changes *wirev1.Changes) (serviceIDs []uint32) {
	for _, change := range changes.Presence {
		serviceIDs = append(serviceIDs, change.ServiceId)
	}
	return serviceIDs
}

func TestLossOfRegionNamesEgressesInPlaceOfRecords(t *testing.T) {
	for egressCount, expectedRecordCount := range map[uint32]int{80: 0, 8000: 8000 - maxLostEgresses} {
		log := newChangeLog()
		cursor := log.newCursor()
		addRecords(log, 8000, egressCount, discovery.Lost)
		changes, _ := log.advance(1, &cursor, nil)
		t.Logf("egress_count=%d status_size=%d", egressCount, changes.SizeVT())
		if len(changes.Presence) != expectedRecordCount || len(changes.LostEgresses) != min(int(egressCount), maxLostEgresses) {
			t.Errorf("egress_count=%d: record_count=%d lost_count=%d, expected record_count=%d", egressCount, len(changes.Presence), len(changes.LostEgresses), expectedRecordCount)
		}
	}
}

func TestStatusNamesOnlyEgressThatIsStillLost(t *testing.T) {
	for order, expectedCount := range map[[2]wirev1.EgressLiveness]int{{discovery.Lost, discovery.Live}: 0, {discovery.Live, discovery.Lost}: 1} {
		log := newChangeLog()
		cursor := log.newCursor()
		addRecords(log, 1, 1, order[0])
		addRecords(log, 1, 1, order[1])
		if changes, _ := log.advance(1, &cursor, nil); len(changes.LostEgresses) != expectedCount {
			t.Errorf("order=%v: lost_egresses=%v, expected %d", order, changes.LostEgresses, expectedCount)
		}
	}
}

func TestSubscriberGetsEachChangeOfItsServicesOnce(t *testing.T) {
	log := newChangeLog()
	cursor := log.newCursor()
	expectServices := func(recordCount int, expected ...uint32) {
		t.Helper()
		changes, _ := log.advance(1, &cursor, nil)
		if !slices.Equal(listServiceIDs(changes), expected) {
			t.Fatalf("services = %v, expected %v", listServiceIDs(changes), expected)
		}
		if len(expected) > 0 && len(changes.Presence[0].Records) != recordCount {
			t.Fatalf("record_count=%d, expected %d", len(changes.Presence[0].Records), recordCount)
		}
	}
	log.subscribe(&cursor, &wirev1.Subscription{Full: true, ServiceIds: []uint32{7, 2, 20}})
	addRecords(log, 10, 1, discovery.Live)
	expectServices(1, 7, 2)
	expectServices(0)
	addRecords(log, 5, 1, discovery.Live)
	addRecords(log, 10, 1, discovery.Live)
	expectServices(2, 2, 7)
	// A new subscription gets the whole log.
	log.subscribe(&cursor, &wirev1.Subscription{ServiceIds: []uint32{3}})
	expectServices(3, 3)
	addRecords(log, 10, 1, discovery.Live)
	expectServices(1, 2, 3, 7)
}

// The loss is no record, so the service's log ends with a live one.
func TestNewSubscriptionGetsLossThatFollowsItsRecords(t *testing.T) {
	log := newChangeLog()
	addRecords(log, 1, 1, discovery.Live)
	addRecords(log, 1, 1, discovery.Lost)
	cursor := log.newCursor()
	log.subscribe(&cursor, &wirev1.Subscription{Full: true, ServiceIds: []uint32{0}})
	if changes, _ := log.advance(1, &cursor, nil); len(changes.Presence) != 1 || len(changes.LostEgresses) != 1 {
		t.Errorf("changes = %v, expected the record and the loss", changes)
	}
}
