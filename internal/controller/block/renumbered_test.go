package block

import (
	"context"
	"strconv"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// newRenumberedReplicas returns two replicas of one log, of which only restored holds the identity "lost".
// concurrentWrite, if it returns a transaction, commits it before each conditional write.
func newRenumberedReplicas(t *testing.T, concurrentWrite func() *apiv1.Transaction) (restored, dropped *replica) {
	restored, dropped = newReplicas(t)
	restored.apply(store.Put(&apiv1.Identity{Name: "lost"}))
	dropped.apply(&apiv1.Transaction{})
	commit := func(ctx context.Context, transaction *apiv1.Transaction) (*apiv1.ApplyResponse, error) {
		_, _ = dropped.commit(ctx, transaction)
		return restored.commit(ctx, transaction)
	}
	for _, r := range []*replica{restored, dropped} {
		r.apply(store.Put(&apiv1.Identity{Name: "stolen"}))
		r.apply(store.Put(&apiv1.Identity{Name: "neighbor"}))
	}
	restored.status.Quorum = true
	restored.options.HasRestoredWrite = func() bool { return true }
	restored.options.Commit = func(ctx context.Context, transaction *apiv1.Transaction) (*apiv1.ApplyResponse, error) {
		if transaction.ExpectedIndex != 0 && concurrentWrite != nil {
			if write := concurrentWrite(); write != nil {
				_, _ = commit(ctx, write)
			}
		}
		return commit(ctx, transaction)
	}
	return restored, dropped
}

func TestBlockOfRenumberedIdentityHoldsInBothNumberings(t *testing.T) {
	restored, dropped := newRenumberedReplicas(t, nil)
	restored.block("admin", "stolen")
	for _, r := range []*replica{restored, dropped} {
		for identity := range r.store.Current().Identities() {
			if identity.Blocked != (identity.Name == "stolen") {
				t.Errorf("controller=%s identity=%s blocked=%t", r.options.Credentials.Name, identity.Name, identity.Blocked)
			}
		}
	}
}

func TestRepeatedBlockSkipsAReplacedIdentity(t *testing.T) {
	replacement := newDelete("stolen")
	replacement.Puts = store.Put(&apiv1.Identity{Name: "stolen"}).Puts
	restored, dropped := newRenumberedReplicas(t, func() (write *apiv1.Transaction) {
		write, replacement = replacement, nil
		return write
	})
	previousID := restored.findIdentity("stolen").ID
	restored.block("admin", "stolen")
	if identity := restored.findIdentity("stolen"); identity.ID == previousID || identity.Blocked || dropped.findIdentity("stolen").Blocked {
		t.Errorf("identity=%+v, expected an unblocked replacement at both replicas", identity)
	}
}

// newServiceWriter returns a function whose every result creates another service.
func newServiceWriter() func() *apiv1.Transaction {
	writeCount := 0
	return func() *apiv1.Transaction {
		writeCount++
		return store.Put(&apiv1.Service{Name: "service-" + strconv.Itoa(writeCount)})
	}
}

func TestBlockSucceedsIfConcurrentWritesFailItsRepeat(t *testing.T) {
	restored, _ := newRenumberedReplicas(t, newServiceWriter())
	admin := restored.findIdentity("admin")
	_, err := restored.Block(t.Context(), &apiv1.Actor{Id: uint32(admin.ID), Key: admin.PublicKey[:]}, &apiv1.BlockRequest{}, restored.findIdentity("stolen"))
	if err != nil || !restored.findIdentity("stolen").Blocked {
		t.Errorf("error=%v, expected nil and a block at the proposer", err)
	}
}

func TestBlockIsOneWriteWithoutARestoredWrite(t *testing.T) {
	r, _ := newRenumberedReplicas(t, nil)
	r.options.HasRestoredWrite = func() bool { return false }
	expectedIndex := r.store.Current().Index() + 1
	if r.block("admin", "stolen"); r.store.Current().Index() != expectedIndex {
		t.Errorf("index=%d, expected %d", r.store.Current().Index(), expectedIndex)
	}
}

// See journal/bugs/block-of-renumbered-identity.md. TestBlockOfRenumberedIdentityHoldsInBothNumberings is the control.
func TestKnownIssueConcurrentWritesKeepBlockFromOtherNumbering(t *testing.T) {
	restored, dropped := newRenumberedReplicas(t, newServiceWriter())
	restored.block("admin", "stolen")
	if dropped.findIdentity("stolen").Blocked {
		t.Fatal("the known issue is fixed, so make this a regular test")
	}
	t.Skip("expected failure: a confirmed block does not hold at the replica that dropped a write")
}
