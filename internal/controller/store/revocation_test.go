package store

import (
	"fmt"
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestRevocationsCoverAccessThatNeitherSnapshotHas(t *testing.T) {
	f := newWarehouse(t)
	start := f.Index()
	f.apply(Put(newPolicy("brief", dial, selectNames("host"), selectNames("payroll"))))
	f.apply(newDelete(policyKind, "brief"))
	if text := fmt.Sprint(f.RevocationsSince(start)); text != "{false [3] [] [] <nil>}" {
		t.Errorf("revocations = %s, expected only identity 3", text)
	}
	if revocations := f.RevocationsSince(f.Index()); !revocations.IsEmpty() {
		t.Errorf("revocations = %v after the last index", revocations)
	}
	for cost := range uint32(historyLength) {
		f.apply(Put(&apiv1.HostSettings{Service: "wms", Host: "host", Cost: cost}))
	}
	if text := fmt.Sprint(f.RevocationsSince(start), f.RevocationsSince(start+2)); text != "{true [] [] [] <nil>} {false [] [1] [] <nil>}" {
		t.Errorf("revocations = %s, expected everything before the oldest entry, and service 1 from there", text)
	}
}

func TestRemovedSigningKeyAndNewEpochOutdateEverything(t *testing.T) {
	f := newWarehouse(t)
	if !f.advance(1 << epochShift).RevocationsSince(f.Index()).All {
		t.Error("a new cluster epoch outdated nothing")
	}
	f.apply(&apiv1.Transaction{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetSigningKeys{SetSigningKeys: &apiv1.SetSigningKeys{
		Controller: "c1", Keys: []*apiv1.SigningKey{{Id: 2, PublicKey: deriveKey("next")}},
	}}}}})
	if !f.RevocationsSince(f.Index() - 1).All {
		t.Error("a removed signing key outdated nothing")
	}
}

func TestRecoveryOutdatesOnlyIndexesAfterLastPublication(t *testing.T) {
	const epochStart = 1 << epochShift
	store := New()
	store.Publish(5)
	store.Publish(epochStart)
	revocations := store.Current().RevocationsSince(7)
	if revocations.All || revocations.Lost.GetAfter() != 5 || revocations.Lost.GetBefore() != epochStart {
		t.Errorf("revocations = %v, expected only the indexes between 5 and %d", revocations, epochStart)
	}
	if revocations := store.Current().RevocationsSince(epochStart); !revocations.IsEmpty() {
		t.Errorf("revocations = %v within the new epoch, expected none", revocations)
	}
	store.Publish(2 * epochStart)
	if !store.Current().RevocationsSince(5).All {
		t.Error("an index from before two recoveries is not outdated")
	}
}

func TestRemovalsNameWhatWasLost(t *testing.T) {
	base := newWarehouse(t).Snapshot
	for name, testCase := range map[string]struct {
		transaction *apiv1.Transaction
		expected    Removal
	}{
		"an identity": {newDelete(identityKind, "scanner"), Removal{Identity: 2}},
		"a service beside a broad edit": {&apiv1.Transaction{Deletes: []*apiv1.Reference{
			{Kind: policyKind, Name: "routers"}, {Kind: apiv1.Kind_KIND_SERVICE, Name: "payroll"},
		}}, Removal{Service: 2}},
	} {
		f := &fixture{base, t}
		f.apply(testCase.transaction)
		if removals := slices.Concat(f.RemovalsSince(base.Index())...); !slices.Contains(removals, testCase.expected) {
			t.Errorf("%s: removals = %v, expected %v among them", name, removals, testCase.expected)
		}
	}
}
