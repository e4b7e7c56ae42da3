package egress

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestHistoryForgetsNoRevocation(t *testing.T) {
	newAccess := func(identity uint32) *access {
		return &access{accessKey: accessKey{identity: ids.Identity(identity)}, terminator: &terminator{presence: &wirev1.Presence{}}}
	}
	const count = 5 * historySlotCount / 2
	var history revocationHistory
	for id := uint32(1); id <= count; id++ {
		history.record(&wirev1.Changes{RevocationIndex: uint64(id), Identities: []uint32{id}})
	}
	for id := uint32(1); id <= count; id++ {
		if !history.isOutdated(newAccess(id), uint64(id-1)) {
			t.Fatalf("identity_id=%d is not outdated at index=%d", id, id-1)
		}
	}
	if history.isOutdated(newAccess(count), count) || history.isOutdated(newAccess(count+1), count-historySlotCount/2) {
		t.Error("an access that no later revocation names is outdated")
	}
	if size := len(history.slots[0]); size > historySlotCount {
		t.Errorf("size=%d exceeds limit=%d", size, historySlotCount)
	}
}
