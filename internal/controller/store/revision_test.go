package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// newRepairedMembers returns two states with equal objects and different versions, as v0.4.0
// leaves them if one member drops a conditional write and the operator repeats it.
func newRepairedMembers(t *testing.T) (intact, repaired *fixture) {
	intact, repaired = newWarehouse(t), newWarehouse(t)
	for _, member := range []*fixture{intact, repaired} {
		member.apply(Put(&apiv1.Identity{Name: "device"}))
	}
	write := Put(&apiv1.Identity{Name: "device", Attributes: []string{"sales"}})
	intact.apply(write)
	repaired.apply(Put())
	intact.apply(write)
	repaired.apply(write)
	return intact, repaired
}

func TestActivationKeepsTheHashesOfEqualObjectsEqual(t *testing.T) {
	intact, repaired := newRepairedMembers(t)
	intact.deactivate()
	repaired.deactivate()
	intact.apply(BuildActivation())
	repaired.apply(BuildActivation())
	if actual, expected := (&Store{working: repaired.Snapshot}).StateHash(), (&Store{working: intact.Snapshot}).StateHash(); actual != expected {
		t.Errorf("StateHash() = %x, expected %x", actual, expected)
	}
}

// proposeCondition applies a conditional write at all members, unless the first refuses it as its proposer.
func proposeCondition(members []*fixture, expectedIndex uint64) (err error) {
	write := Put(&apiv1.Service{Name: "conditional"})
	write.ExpectedIndex = expectedIndex
	if write.ExpectedIndex, err = members[0].RestateCondition(write); err != nil {
		return err
	}
	for _, member := range members {
		member.apply(write)
	}
	return nil
}

func TestMembersWithEqualObjectsJudgeAConditionAlike(t *testing.T) {
	for _, isActivated := range []bool{false, true} {
		for _, isProposerIntact := range []bool{false, true} {
			// The offsets are those of the entry before the dropped write, of that write and of its repeat.
			for offset := range uint64(3) {
				t.Run(fmt.Sprintf("activated=%t,intact=%t,offset=%d", isActivated, isProposerIntact, offset), func(t *testing.T) {
					intact, repaired := newRepairedMembers(t)
					members, expectedIndex := []*fixture{repaired, intact}, intact.Index()-2+offset
					if isProposerIntact {
						slices.Reverse(members)
					}
					if isActivated {
						intact.apply(BuildActivation())
						repaired.apply(BuildActivation())
					}
					err := proposeCondition(members, expectedIndex)
					if expectsConflict := offset == 0 || offset == 1 && !isProposerIntact; errors.Is(err, apierror.Conflict) != expectsConflict {
						t.Errorf("error = %v, expected a conflict: %t", err, expectsConflict)
					}
				})
			}
		}
	}
}

func TestStateHashCoversTheLastIDs(t *testing.T) {
	intact, dropped := newWarehouse(t), newWarehouse(t)
	intact.apply(Put(&apiv1.Service{Name: "temporary"}))
	intact.apply(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_SERVICE, Name: "temporary"}}})
	if hash := (&Store{working: intact.Snapshot}).StateHash(); hash == (&Store{working: dropped.Snapshot}).StateHash() {
		t.Errorf("StateHash() = %x in two states that give the next service different IDs", hash)
	}
}

func TestRevisionSurvivesASnapshotAndNeverDecreases(t *testing.T) {
	f := newWarehouse(t)
	for _, step := range []struct{ revision, expected uint32 }{{2, 2}, {1, 2}, {3, 3}, {2, 3}} {
		f.apply(&apiv1.Transaction{Revision: step.revision})
		if f.loadFromStream(); f.ActiveRevision() != step.expected {
			t.Errorf("ActiveRevision() = %d after revision=%d, expected %d", f.ActiveRevision(), step.revision, step.expected)
		}
	}
}
