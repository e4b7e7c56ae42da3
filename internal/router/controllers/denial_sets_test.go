package controllers

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestPermissionSetOverridesOnlyOlderAllowsOfItsMembers(t *testing.T) {
	// Identities 2 to 4 have lost service 7 at index 10, and router 9 at index 5.
	announced := []*wirev1.Denial{
		{Permissions: &wirev1.PermissionSet{Index: 10, IdentityRanges: []uint32{2, 3}, ServiceRanges: []uint32{7, 1}}},
		{Permissions: &wirev1.PermissionSet{Index: 5, IdentityRanges: []uint32{2, 3}, RouterRanges: []uint32{9, 1}}},
	}
	first := newDenialTable(0, nil)
	if !first.recordSubjects(0, 20, announced) || first.recordSubjects(0, 21, announced) {
		t.Error("expected only the first announcement to be new")
	}
	table := newDenialTable(0, first.listSaved())
	dial, other := Access{Party: Party{4, 44}, Service: 7, Router: 1}, Access{Party: Party{2, 22}, Service: 7}
	expectDenied(t, table, dial, 9, true)
	expectDenied(t, table, dial, 10, false)
	expectDenied(t, table, Access{Party: Party{5, 55}, Service: 7}, 1, false)
	expectDenied(t, table, Access{Party: dial.Party, Service: 8}, 1, false)
	expectDenied(t, table, Access{Party: dial.Party, Service: 7, IsHost: true}, 1, false)
	if denial, _ := table.Find(Access{Party: dial.Party, Service: 8, Router: 9}, 4); denial != (Denial{5, true}) {
		t.Errorf("denial = %+v, expected that of the router at index 5", denial)
	}
	table.Lift(dial, 9)
	expectDenied(t, table, dial, 9, true)
	table.Lift(dial, 11)
	expectDenied(t, table, dial, 9, false)
	expectDenied(t, table, other, 9, true)
	table.removeExpired(clock.Instant(0).Add(denialRetention), 0)
	expectDenied(t, table, other, 9, false)
}
