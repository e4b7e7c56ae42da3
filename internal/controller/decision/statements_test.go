package decision

import (
	"slices"
	"sync"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func listKeys[Key ~uint32](entries *sync.Map) (keys []Key) {
	for key := range entries.Range {
		keys = append(keys, key.(Key))
	}
	slices.Sort(keys)
	return keys
}

// ID 4 stands for an object of a later state.
func TestStatementsOfDeletedObjectsArePruned(t *testing.T) {
	state := applyTransaction(t, newWarehouse(t), newDeletion(apiv1.Kind_KIND_SERVICE, "payroll"))
	state = applyTransaction(t, state, newDeletion(apiv1.Kind_KIND_IDENTITY, "host"))
	var authority Authority
	for _, id := range []uint32{1, 2, 4} {
		authority.serviceStatements.Store(id, &Statement{})
		authority.attributeStatements.Store(ids.Identity(id), &attributeStatement{lossIndex: 1})
	}
	authority.PruneStatements(state.Snapshot)
	services, identities := listKeys[uint32](&authority.serviceStatements), listKeys[ids.Identity](&authority.attributeStatements)
	if !slices.Equal(services, []uint32{1, 4}) || !slices.Equal(identities, []ids.Identity{1, 4}) {
		t.Errorf("service_ids=%v identity_ids=%v, expected [1 4] for both", services, identities)
	}
}
