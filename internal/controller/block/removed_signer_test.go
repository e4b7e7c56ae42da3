package block

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestOnlyTheActorVouchesForTheBlockOfARemovedController(t *testing.T) {
	removed, majority := newReplicas(t)
	key := pki.GenerateKey()
	for _, r := range []*replica{removed, majority} {
		r.apply(store.Put(&apiv1.Identity{Name: "admin", PublicKey: key[32:]}))
		r.apply(store.BuildActivation())
	}
	actor := &apiv1.Actor{Id: uint32(removed.findIdentity("admin").ID), Key: key[32:]}
	proof := token.SignBlockRequest(key, "test", "scanner", 7, removed.status.ClusterTime)
	if _, err := removed.Block(t.Context(), actor, &apiv1.BlockRequest{Proof: proof, IdentityId: 1, OperationId: 7}, removed.findIdentity("scanner")); err != nil {
		t.Fatal(err)
	}
	block, other := removed.ListSigned()[0], majority.findIdentity("other-admin")
	majority.apply(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: "c1"}}})
	forgeBlock := func(alter func(*apiv1.PendingBlock)) *apiv1.PendingBlock {
		altered := block.CloneVT()
		alter(altered)
		return signBlock(removed.options.Credentials, altered)
	}
	for name, alter := range map[string]func(*apiv1.PendingBlock){
		"no proof":       func(b *apiv1.PendingBlock) { b.Proof = nil },
		"another target": func(b *apiv1.PendingBlock) { b.IdentityId, b.Identity = uint32(other.ID), other.Name },
		"another name": func(b *apiv1.PendingBlock) {
			b.IdentityId, b.Identity, b.Proof.Identity = uint32(other.ID), other.Name, other.Name
		},
		"another actor": func(b *apiv1.PendingBlock) { b.Actor.Id = uint32(other.ID) },
	} {
		majority.expectSettlement(name, forgeBlock(alter), Refused)
	}
	if _, err := majority.AcceptRelayed(forgeBlock(func(b *apiv1.PendingBlock) { b.DecidedMs += 1000 })); err == nil || len(majority.ListPending()) > 0 {
		t.Errorf("error=%v pending=%q, expected no block from the future", err, majority.ListPending())
	}
	majority.expectSettlement("the actor's block", block, Pending)
	if majority.regainQuorum(); !majority.findIdentity("scanner").Blocked {
		t.Error("the block was not committed")
	}
	majority.apply(newUnblock("scanner"))
	majority.status.ClusterTime = majority.status.ClusterTime.Add(time.Minute)
	majority.expectSettlement("a replay with a later time", forgeBlock(func(b *apiv1.PendingBlock) { b.DecidedMs += 1000 }), Lifted)
	for _, blockID := range []uint64{0, 8} {
		majority.expectSettlement("a replay with another ID", forgeBlock(func(b *apiv1.PendingBlock) { b.BlockId, b.DecidedMs = blockID, b.DecidedMs+1000 }), Refused)
	}
}

func TestStepOfClusterTimeVoidsNoBlockOfARemovedController(t *testing.T) {
	const stepSize = time.Hour
	for deletionLead, expected := range map[time.Duration]Settlement{-time.Minute: Pending, time.Minute: Refused} {
		removed, majority := newActivatedReplicas(t)
		key := pki.GenerateKey()
		for _, r := range []*replica{removed, majority} {
			r.apply(store.Put(&apiv1.Identity{Name: "admin", PublicKey: key[32:]}))
		}
		actor := &apiv1.Actor{Id: uint32(removed.findIdentity("admin").ID), Key: key[32:]}
		request := &apiv1.BlockRequest{Proof: token.SignBlockRequest(key, "test", "scanner", 7, removed.status.ClusterTime), OperationId: 7}
		if _, err := removed.Block(t.Context(), actor, request, removed.findIdentity("scanner")); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			majority.apply(&apiv1.Transaction{TimeStep: &apiv1.TimeStep{Id: 1, SizeMs: stepSize.Milliseconds()}})
		}
		majority.status.ClusterTime = removed.status.ClusterTime.Add(stepSize + deletionLead)
		majority.apply(newDelete("scanner"))
		majority.apply(store.Put(&apiv1.Identity{Name: "scanner"}))
		majority.apply(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: "c1"}}})
		blocks := removed.ListSigned()
		majority.expectSettlement(deletionLead.String(), blocks[slices.IndexFunc(blocks, isByName)], expected)
	}
}

func TestUndatedBlockKeepsItsTimeOutsideTheFileOfEarlierReleases(t *testing.T) {
	rebooted, _ := newReplicas(t)
	rebooted.options.Clock, rebooted.status.ClusterTime = &rebootingClock{bootID: "first"}, time.Time{}.Add(-time.Second)
	rebooted.block("admin", "scanner")
	fileSystem, blocks := vfs.NewMem(), rebooted.pending.listBlocks()
	saveAndLoad := func(blocks []*apiv1.PendingBlock) []*apiv1.PendingBlock {
		err := (&set{fs: fileSystem}).writeFile(blocks)
		loaded, loadErr := loadSet(fileSystem, "")
		if err != nil || loadErr != nil {
			t.Fatal(err, loadErr)
		}
		return loaded.listBlocks()
	}
	if loaded := saveAndLoad(blocks); blocks[0].DecidedAt == nil || !slices.EqualFunc(loaded, blocks, (*apiv1.PendingBlock).EqualVT) {
		t.Errorf("loaded = %v, expected %v with decided_at", loaded, blocks)
	}
	if content, _ := fileSystem.UnsafeGetFileDataBuffer(fileName); len(content) == 0 || bytes.Contains(content, []byte("decidedAt")) {
		t.Errorf("%s = %s, expected blocks without decidedAt, which v0.4.0 refuses", fileName, content)
	}
	saveAndLoad(nil)
	if names, _ := fileSystem.List(""); !slices.Equal(names, []string{fileName}) {
		t.Errorf("files = %q, expected only %s once no block is undated", names, fileName)
	}
}
