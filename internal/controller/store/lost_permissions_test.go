package store

import (
	"fmt"
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestLostPermissionsAreListed(t *testing.T) {
	base := newWarehouse(t).Snapshot
	for name, testCase := range map[string]struct {
		transaction *apiv1.Transaction
		expected    Removal
	}{
		"dial policy":             {newDelete(policyKind, "dial-warehouse"), Removal{Identity: 2, Service: 1}},
		"bind policy":             {newDelete(policyKind, "bind-wms"), Removal{Identity: 3, Service: 1, IsHost: true}},
		"router policy":           {newDelete(policyKind, "routers"), Removal{Identity: 2, Router: 1}},
		"an identity's attribute": {Put(&apiv1.Identity{Name: "scanner"}), Removal{Identity: 2, Service: 1}},
		"a service's attribute":   {Put(&apiv1.Service{Name: "wms"}), Removal{Identity: 2, Service: 1}},
	} {
		f := &fixture{base, t}
		f.apply(testCase.transaction)
		if removals := f.ListLostPermissions(base); !slices.Contains(removals, testCase.expected) {
			t.Errorf("%s: removals = %v, expected %v among them", name, removals, testCase.expected)
		}
	}
}

func TestLostPermissionsAreBounded(t *testing.T) {
	f := newWarehouse(t)
	creation := Put(newPolicy("broad", apiv1.Action_ACTION_DIAL, selectAll(), selectAll()))
	for index := range 200 {
		name := fmt.Sprint("site-", index)
		creation.Puts = append(creation.Puts, Put(&apiv1.Identity{Name: name}, &apiv1.Service{Name: name}).Puts...)
	}
	f.apply(creation)
	base := f.Snapshot
	f.apply(newDelete(policyKind, "broad"))
	if count := len(f.ListLostPermissions(base)); count != MaxLostPermissionCount {
		t.Errorf("removal_count=%d, expected %d", count, MaxLostPermissionCount)
	}
}
