package store

import (
	"testing"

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
	intact.apply(BuildActivation())
	repaired.apply(BuildActivation())
	if actual, expected := (&Store{working: repaired.Snapshot}).StateHash(), (&Store{working: intact.Snapshot}).StateHash(); actual != expected {
		t.Errorf("StateHash() = %x, expected %x", actual, expected)
	}
}

func TestActivatedMembersAcceptACurrentExpectedIndex(t *testing.T) {
	intact, repaired := newRepairedMembers(t)
	intact.apply(BuildActivation())
	repaired.apply(BuildActivation())
	write := Put(&apiv1.Service{Name: "conditional"})
	write.ExpectedIndex = intact.NormalizeExpectedIndex(intact.Index())
	intact.apply(write)
	repaired.apply(write)
}

func TestKnownIssueMembersBeforeTheActivationJudgeAConditionDifferently(t *testing.T) {
	intact, repaired := newRepairedMembers(t)
	if repaired.checkExpectedIndex(intact.NormalizeExpectedIndex(intact.Index()), intact.Index()+1) == nil {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: a member whose version is greater than the proposer's refuses the lowered expected_index")
}

func TestKnownIssueActivatedMembersJudgeAnIndexBeforeTheRepeatDifferently(t *testing.T) {
	intact, repaired := newRepairedMembers(t)
	firstWriteIndex := intact.Version(apiv1.Kind_KIND_IDENTITY)
	intact.apply(BuildActivation())
	repaired.apply(BuildActivation())
	isAccepted := func(member *fixture) bool { return member.checkExpectedIndex(firstWriteIndex, member.Index()+1) == nil }
	if isAccepted(intact) == isAccepted(repaired) {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: only the member that dropped the first write refuses its index as expected_index")
}
