package controllers

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func expectDenied(t *testing.T, table *DenialTable, access Access, allowedIndex uint64, expected bool) {
	t.Helper()
	if _, isDenied := table.Find(access, allowedIndex); isDenied != expected {
		t.Errorf("access=%+v allowed_index=%d: is_denied=%t, expected %t", access, allowedIndex, isDenied, expected)
	}
}

func TestDenialOverridesOnlyOlderAllowsForItsRetention(t *testing.T) {
	table := newDenialTable(0, nil)
	dial := Access{Party: Party{1, 11}, Service: 5, Router: 9}
	table.Record(0, Access{Party: dial.Party, Service: 5}, Denial{Index: 10})
	expectDenied(t, table, dial, 9, true)
	expectDenied(t, table, dial, 10, false)
	expectDenied(t, table, Access{Party: dial.Party, Service: 6, Router: 9}, 9, false)
	expectDenied(t, table, Access{Party: dial.Party, IsHost: true, Service: 5, Router: 9}, 9, false)
	table.Lift(dial, 9)
	table.removeExpired(clock.Instant(denialRetention-1), 0)
	expectDenied(t, table, dial, 9, true)
	table.removeExpired(clock.Instant(denialRetention+denialSweepInterval), 0)
	expectDenied(t, table, dial, 9, false)
}

func TestLiftedIdentityKeepsItsOtherKeysDenied(t *testing.T) {
	table := newDenialTable(0, nil)
	oldKey, newKey := Access{Party: Party{1, 11}}, Access{Party: Party{1, 12}}
	table.restore(0, &wirev1.SavedDenial{Index: 10, Denial: &wirev1.Denial{IdentityId: 1}})
	expectDenied(t, table, newKey, 9, true)
	table.Lift(newKey, 12)
	expectDenied(t, table, newKey, 9, false)
	expectDenied(t, table, oldKey, 9, true)
}

func TestFloodOfRefusalsEvictsNoOtherDenial(t *testing.T) {
	table := newDenialTable(0, nil)
	table.restore(0, &wirev1.SavedDenial{Index: 10, Denial: &wirev1.Denial{IdentityId: 1}})
	for service := range ids.Service(maxDenialCount + 10) {
		table.Record(0, Access{Party: Party{2, 22}, Service: 1 + service}, Denial{Index: 11})
	}
	expectDenied(t, table, Access{Party: Party{1, 11}}, 9, true)
	expectDenied(t, table, Access{Party: Party{3, 33}, Service: 1}, 9, false)
}

func TestAnnouncedDenialIsSavedAtOnce(t *testing.T) {
	w := newWorld(t)
	for len(w.pool.saveNow) > 0 {
		<-w.pool.saveNow
	}
	w.controllers[0].status.Changes = &wirev1.Changes{RevocationIndex: 100, Denials: []*wirev1.Denial{{IdentityId: 7, ServiceId: 3}}}
	if w.controllers[0].sendStatus(); len(w.pool.saveNow) == 0 {
		t.Error("no save was requested for a new denial")
	}
}
