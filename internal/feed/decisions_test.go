package feed_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestLossConcernsOnlyWhatItMayHaveAllowed(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit     *apiv1.Transaction
		expected bool
	}{
		"its policy":       {newDeletion(apiv1.Kind_KIND_POLICY, "wms"), true},
		"its service":      {newDeletion(apiv1.Kind_KIND_SERVICE, "wms"), true},
		"its identity":     {&apiv1.Transaction{Puts: []*apiv1.Object{newIdentity("scanner")}}, true},
		"another policy":   {newDeletion(apiv1.Kind_KIND_POLICY, "payroll"), false},
		"another service":  {newDeletion(apiv1.Kind_KIND_SERVICE, "payroll"), false},
		"another identity": {newDeletion(apiv1.Kind_KIND_IDENTITY, "clerk"), false},
	} {
		f := newWarehouse(t)
		f.put(newIdentity("clerk", "old"), newService("payroll", "payroll"), newDialPolicy("payroll", selectAny("old"), selectAny("payroll")))
		f.synchronize()
		dial := f.allowDial("scanner", "wms")
		f.commit(testCase.edit)
		if f.synchronize(); f.replica.MayHaveLost(dial) != testCase.expected {
			t.Errorf("%s: may_have_lost=%t, expected %t", name, !testCase.expected, testCase.expected)
		}
		if isPassed := f.replica.NewLossFilter(dial.Index)(dial.Client.ID); isPassed == (name == "another identity") {
			t.Errorf("%s: the filter returns %t for the client, expected %t", name, isPassed, !isPassed)
		}
	}
}

func TestReplicaListsTheServicesOfTheControllersView(t *testing.T) {
	const maxCount = 40
	f := newWarehouse(t)
	f.put(buildList(100, func(index int) *apiv1.Object {
		return newService(formatName(index), fmt.Sprint("a", index%3), fmt.Sprint("b", index%5))
	})...)
	scanner := f.Current().Records().FindIdentity(f.allowDial("scanner", "wms").Client)
	for index, edit := range []*apiv1.Object{
		newDialPolicy("named", selectAny("old"), &apiv1.Selector{Names: []string{"n7", "n90"}}),
		newDialPolicy("both", selectAny("old"), &apiv1.Selector{AllOf: []string{"a1", "b2"}}),
		newService("n8", "a1", "b2"),
		newDialPolicy("others", selectAny("new"), &apiv1.Selector{All: true}),
		newDialPolicy("either", selectAny("old"), selectAny("a0", "b4")),
		newDialPolicy("all", selectAny("old"), &apiv1.Selector{All: true}),
	} {
		f.put(edit)
		f.synchronize()
		expected := f.Current().View(ids.Identity(scanner.ID)).ServiceIDs
		expected = expected[:min(len(expected), maxCount)]
		if listed := f.replica.ListServices(scanner.Entity, maxCount); !slices.Equal(listed, expected) {
			t.Errorf("edit %d: service_ids=%v, expected %v", index, listed, expected)
		}
	}
}

func TestSavedLeaseHoldsOnlyForTheRecordsThatItCovered(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit             *apiv1.Object
		expectedExpiryMs int64
	}{
		"the file lacks only an index": {newIdentity("clerk"), 1000},
		"the file lacks a change":      {newService("payroll"), 0},
	} {
		f := newWarehouse(t)
		dial := f.allowDial("scanner", "wms")
		saved := copyMessage(f.replica.Capture()())
		f.put(testCase.edit)
		f.synchronize()
		f.replica.RenewLease(f.replica.Index(), 1000)
		restored := must(feed.RestoreReplica(1, saved))
		restored.RestoreLease(copyMessage(f.replica.ExportLease()))
		restored.LearnIdentities(f.replica.FindIdentity(dial.Client.ID))
		if decision := restored.Evaluate(&policy.Access{Client: dial.Client}, nil); decision.ExpiryMs != testCase.expectedExpiryMs {
			t.Errorf("%s: decision=%+v, expected expiry_ms=%d", name, decision, testCase.expectedExpiryMs)
		}
	}
}

func TestLowerLimitEndsTheLease(t *testing.T) {
	f := newWarehouse(t)
	client := &policy.Access{Client: f.allowDial("scanner", "wms").Client}
	for _, step := range []struct {
		maxIsolationMs   uint32
		expectedExpiryMs int64
	}{{60_000, 1000}, {120_000, 1000}, {30_000, 0}} {
		f.replica.RenewLease(f.replica.Index(), 1000)
		f.commit(store.Put(&apiv1.ClusterSettings{Name: store.SettingsName, MaxIsolationMs: step.maxIsolationMs}))
		if f.synchronize(); f.replica.Evaluate(client, nil).ExpiryMs != step.expectedExpiryMs {
			t.Errorf("max_isolation_ms=%d: decision=%+v, expected expiry_ms=%d", step.maxIsolationMs, f.replica.Evaluate(client, nil), step.expectedExpiryMs)
		}
	}
}
