package store

import (
	"fmt"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func buildServiceWrite(name, identity string) *apiv1.Transaction {
	return Put(
		&apiv1.Service{Name: name, Attributes: []string{"late"}},
		&apiv1.Policy{Name: "dial-" + name, Action: apiv1.Action_ACTION_DIAL, Identities: &apiv1.Selector{Names: []string{identity}}, Services: &apiv1.Selector{Names: []string{name}}},
		&apiv1.Terminator{Name: "to-" + name, Service: name, Router: "late-router", Target: "127.0.0.1:80"},
		&apiv1.HostSettings{Service: name, Host: identity},
	)
}

func TestReassignedServiceIDsMeanOneServiceInBothStates(t *testing.T) {
	restored, dropped := newWarehouse(t), newWarehouse(t)
	// dropped refuses what it cannot apply.
	commit := func(transaction *apiv1.Transaction) {
		restored.apply(transaction)
		if next, _, err := dropped.Apply(restored.Index(), transaction); err == nil {
			dropped.Snapshot = next
		}
	}
	commit(Put(&apiv1.Identity{Name: "late-user"}, &apiv1.Router{Name: "late-router"}))
	if firstID := restored.FindFirstAmbiguousServiceID(dropped.Snapshot); firstID != 0 {
		t.Fatalf("firstID = %d for equal states, expected 0", firstID)
	}
	expectedFirstID := restored.LastID(apiv1.Kind_KIND_SERVICE) + 1
	// The lost write creates no service, but decides whether a later one does.
	restored.apply(Put(&apiv1.Identity{Name: "lost-user"}))
	for index := range 100 {
		identity := "late-user"
		if index%33 == 0 {
			identity = "lost-user"
		}
		commit(buildServiceWrite(fmt.Sprint("late-", index), identity))
	}
	before := restored.Snapshot
	firstID := restored.FindFirstAmbiguousServiceID(dropped.Snapshot)
	if firstID != expectedFirstID {
		t.Fatalf("firstID = %d, expected %d", firstID, expectedFirstID)
	}
	for transaction := restored.BuildServiceReassignment(firstID); transaction != nil; transaction = restored.BuildServiceReassignment(firstID) {
		commit(transaction)
	}
	commit(Put(&apiv1.Service{Name: "next"}, &apiv1.Service{Name: "last"}))

	for service := range restored.Services() {
		for _, other := range []*Snapshot{before, dropped.Snapshot} {
			if holder := other.Service(ids.Service(service.Id)); holder != nil && holder.Name != service.Name {
				t.Errorf("id=%d belongs to %q and to %q", service.Id, service.Name, holder.Name)
			}
		}
	}
	for service := range before.Services() {
		current := restored.ServiceByName(service.Name)
		if (current.Id == service.Id) != (service.Id < firstID) {
			t.Errorf("service %q has id=%d after id=%d, with firstID=%d", service.Name, current.Id, service.Id, firstID)
		}
		for identity := range before.Identities() {
			if actual, expected := restored.CanDial(identity.ID, ids.Service(current.Id)), before.CanDial(identity.ID, ids.Service(service.Id)); actual != expected {
				t.Errorf("CanDial(%q, %q) = %t, expected %t", identity.Name, service.Name, actual, expected)
			}
		}
	}
	for _, kind := range []apiv1.Kind{apiv1.Kind_KIND_POLICY, apiv1.Kind_KIND_TERMINATOR, apiv1.Kind_KIND_HOST_SETTINGS} {
		objects, _ := before.List(kind, ListOptions{})
		restored.expectNames(kind, joinNames(objects))
	}
}

func TestReassignmentAlignsTheNextIDIfNoServiceIsLeft(t *testing.T) {
	restored, dropped := newWarehouse(t), newWarehouse(t)
	restored.apply(Put(&apiv1.Service{Name: "lost"}))
	restored.apply(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_SERVICE, Name: "lost"}}})
	objects, _ := restored.List(apiv1.Kind_KIND_SERVICE, ListOptions{})
	firstID := restored.FindFirstAmbiguousServiceID(dropped.Snapshot)
	for transaction := restored.BuildServiceReassignment(firstID); transaction != nil; transaction = restored.BuildServiceReassignment(firstID) {
		restored.apply(transaction)
		dropped.apply(transaction)
	}
	if remainingID := restored.FindFirstAmbiguousServiceID(dropped.Snapshot); remainingID != 0 {
		t.Errorf("id=%d is still ambiguous", remainingID)
	}
	restored.expectNames(apiv1.Kind_KIND_SERVICE, joinNames(objects))
}

func TestRestoredServiceSharesNoReassignmentWithLaterOnes(t *testing.T) {
	restored, dropped := newWarehouse(t), newWarehouse(t)
	restored.apply(Put(&apiv1.Service{Name: "lost"}))
	for index := range 100 {
		transaction := Put(&apiv1.Service{Name: fmt.Sprint("late-", index)})
		restored.apply(transaction)
		dropped.apply(transaction)
	}
	firstID := restored.FindFirstAmbiguousServiceID(dropped.Snapshot)
	for transaction := restored.BuildServiceReassignment(firstID); transaction != nil; transaction = restored.BuildServiceReassignment(firstID) {
		restored.apply(transaction)
		if next, _, err := dropped.Apply(restored.Index(), transaction); err == nil {
			dropped.Snapshot = next
		}
	}
	for service := range dropped.Services() {
		if expectedID := restored.ServiceByName(service.Name).Id; service.Id != expectedID {
			t.Errorf("service %q has id=%d without the lost write, expected %d", service.Name, service.Id, expectedID)
		}
	}
}
