package presence

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ID 1 of each kind is deleted, ID 2 exists, and the snapshot has not assigned ID 3 yet.
func TestTableAndFileOmitDeletedIdentitiesAndRouters(t *testing.T) {
	snapshot := store.Empty()
	for index, transaction := range []*apiv1.Transaction{
		store.Put(&apiv1.Identity{Name: "deleted"}, &apiv1.Router{Name: "deleted-edge"}),
		store.Put(&apiv1.Identity{Name: "kept"}, &apiv1.Router{Name: "kept-edge"}),
		{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_IDENTITY, Name: "deleted"}, {Kind: apiv1.Kind_KIND_ROUTER, Name: "deleted-edge"}}},
	} {
		var err error
		if snapshot, _, err = snapshot.Apply(uint64(index+1), transaction); err != nil {
			t.Fatal(err)
		}
	}
	running := newFixture()
	for id := uint32(1); id <= 3; id++ {
		running.report(ids.Router(id), true, &wirev1.DeviceState{IdentityId: id, KeyPrefix: 1}, &wirev1.DeviceState{IdentityId: id, KeyPrefix: 2})
		running.EndFeed(ids.Router(id), 0)
		for _, holder := range []Holder{{pki.RoleIdentity, id}, {pki.RoleRouter, id}} {
			running.RecordIssuance(holder)
			running.RecordRoot(holder, 1)
		}
	}
	file := File{Path: filepath.Join(t.TempDir(), "presence"), ClusterID: "cluster", Logger: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	running.Run(ctx, file, func() *store.Snapshot { return snapshot })
	restarted := newFixture()
	restarted.Load(file)
	for _, f := range []*fixture{running, restarted} {
		identities, routers := slices.Sorted(maps.Keys(f.firstAttachments)), slices.Sorted(maps.Keys(f.feeds))
		if !slices.Equal(identities, []ids.Identity{2, 3}) || !slices.Equal(routers, []ids.Router{2, 3}) ||
			len(f.otherAttachments) != 2 || len(f.certificateExpiriesMs) != 4 || len(f.presentedRoots) != 4 {
			t.Errorf("identities=%v routers=%v other_attachment_count=%d expiries=%v roots=%v, expected only IDs 2 and 3",
				identities, routers, len(f.otherAttachments), f.certificateExpiriesMs, f.presentedRoots)
		}
	}
}
