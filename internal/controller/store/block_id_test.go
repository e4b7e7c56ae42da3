package store

import (
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newEmergencyBlock(name string, blockID uint64) *apiv1.Transaction {
	return newBlock(100, &apiv1.SetFlag{Name: name, Value: true, DecidedMs: 1, BlockIds: []uint64{blockID}})
}

func TestLiftedBlockIDHoldsForEveryDeviceOfAPerson(t *testing.T) {
	f := newStaffedWarehouse(t)
	f.apply(BuildActivation())
	f.apply(newEmergencyBlock("ann", 1))
	f.apply(newBlock(100, &apiv1.SetFlag{Name: "ann+phone", BlockIds: []uint64{2}}))
	f.apply(newDelete(identityKind, "ann"))
	f.apply(newStaffEnrollment("ann+tablet", "ann"))
	f.reload()
	for _, liftedID := range []uint64{1, 2} {
		f.apply(newEmergencyBlock("ann+tablet", liftedID))
		f.expectBlocked(false, "ann+phone", "ann+tablet")
	}
	// Its time is before that of the unblock.
	f.apply(newEmergencyBlock("ann+tablet", 3))
	f.expectBlocked(true, "ann+phone", "ann+tablet")
}

func TestIdentityListsOnlyItsLatestBlockIDs(t *testing.T) {
	f := newStaffedWarehouse(t)
	f.apply(BuildActivation())
	for blockID := range uint64(maxBlockIDCount + 1) {
		f.apply(newEmergencyBlock("desk", blockID+1))
	}
	f.apply(Put(&apiv1.Identity{Name: "desk", BlockIds: []uint64{1}}))
	id := f.findIdentity("desk").ID
	if hasFirst, hasSecond := f.HasRecordedBlock(id, 1), f.HasRecordedBlock(id, 2); hasFirst || !hasSecond {
		t.Errorf("first=%t second=%t, expected that only the first ID is forgotten", hasFirst, hasSecond)
	}
}

func TestKnownIssueCopyOfForgottenBlockAppliesAgain(t *testing.T) {
	f := newStaffedWarehouse(t)
	f.apply(BuildActivation())
	for blockID := range uint64(maxBlockIDCount + 1) {
		f.apply(newEmergencyBlock("desk", blockID+1))
	}
	f.apply(newBlock(100, &apiv1.SetFlag{Name: "desk"}))
	f.expectBlocked(false, "desk")
	if f.apply(newEmergencyBlock("desk", 1)); !f.findIdentity("desk").Blocked {
		t.Fatal("the known issue no longer shows")
	}
	t.Skip("expected failure: a copy of a lifted block applies again after 1,024 later blocks of its identity")
}
