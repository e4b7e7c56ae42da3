package block

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// TestBlockFollowsAppliedUnblock uses a controller whose cluster time is behind that of the unblock's entry.
func TestBlockFollowsAppliedUnblock(t *testing.T) {
	logTime, configuration := time.UnixMilli(1_000_000), store.New()
	commit := func(_ context.Context, transaction *apiv1.Transaction) (*apiv1.ApplyResponse, error) {
		index := configuration.Current().Index() + 1
		command, err := store.EncodeCommand(transaction)
		if err == nil {
			_, err = configuration.Apply(index, logTime, command)
		}
		if err != nil {
			t.Fatal(err)
		}
		configuration.Publish(index)
		return &apiv1.ApplyResponse{Index: index}, nil
	}
	transaction := store.Put(&apiv1.Identity{Name: "scanner"})
	transaction.Updates = []*apiv1.Update{{Body: &apiv1.Update_SetBlocked{SetBlocked: &apiv1.SetFlag{Name: "scanner"}}}}
	_, _ = commit(t.Context(), transaction)
	manager, err := Load(Options{
		FS: vfs.NewMem(), Store: configuration, Enforce: func([]ids.Identity) {}, Commit: commit, Logger: slog.New(slog.DiscardHandler),
		ReadStatus: func() lease.Status {
			return lease.Status{Ready: true, Quorum: true, ClusterTime: logTime.Add(-50 * time.Millisecond)}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	identity, _ := configuration.Current().IdentityByName("scanner")
	response, err := manager.Block(t.Context(), identity)
	if identity, _ = configuration.Current().IdentityByName("scanner"); err != nil || !response.Committed || !identity.Blocked {
		t.Errorf("response=%v error=%v blocked=%t, expected a committed block in force", response, err, identity.Blocked)
	}
}
