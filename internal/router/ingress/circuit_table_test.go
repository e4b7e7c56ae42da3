package ingress

import (
	"testing"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestRevokeNeedsCurrentOwnerAndEpoch(t *testing.T) {
	f := newFixture(t)
	f.openFlaggedCircuit()
	f.ingress.Circuits.owner = 2
	f.ingress.Circuits.epoch = 5
	newRevoke := func(epoch uint64) *wirev1.Revoke { return &wirev1.Revoke{Epoch: epoch, Sequences: []uint64{1}} }
	f.ingress.Circuits.HandleRevoke(f.now, 1, newRevoke(5))
	f.ingress.Circuits.HandleRevoke(f.now, 2, newRevoke(4))
	f.ingress.Circuits.HandleRevoke(f.now, 2, newRevoke(6))
	if count := f.ingress.Stats().CircuitCount; count != 1 {
		t.Fatalf("circuit_count=%d after commands of another owner or epoch, expected 1", count)
	}
	f.ingress.Circuits.HandleRevoke(f.now, 2, newRevoke(5))
	if count := f.ingress.Stats().CircuitCount; count != 0 {
		t.Errorf("circuit_count=%d after the owner's command, expected 0", count)
	}
}
