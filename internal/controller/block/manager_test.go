package block

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var lastOperationID atomic.Uint64

// replica is a Manager with a log of its own, which no peer can reach.
type replica struct {
	*Manager
	t     *testing.T
	store *store.Store
	// status is the lease's. Its ClusterTime is also that of the next log entry, less logLead.
	status  lease.Status
	logLead time.Duration
}

// newReplicas returns two controllers with equal state and no quorum.
func newReplicas(t *testing.T) (first, second *replica) {
	genesis := store.Put(&apiv1.Identity{Name: "scanner"})
	for _, name := range []string{"admin", "other-admin"} {
		genesis.Puts = append(genesis.Puts, store.NewObject(&apiv1.Identity{Name: name, Admin: new(true), PublicKey: pki.GenerateKey()[32:]}))
	}
	var replicas []*replica
	for index, name := range []string{"c1", "c2"} {
		credentials := &pki.Credentials{ClusterID: "test", ID: uint32(index + 1), Name: name, Key: pki.GenerateKey()}
		genesis.Puts = append(genesis.Puts, store.NewObject(&apiv1.Controller{Name: name, Address: name + ":1", NodeKey: credentials.PublicKey()}))
		r := &replica{t: t, store: store.New(), status: lease.Status{Ready: true, ClusterTime: time.UnixMilli(1_000_000)}}
		var err error
		r.Manager, err = Load(Options{
			Credentials: credentials, FS: vfs.NewMem(), Store: r.store, Commit: r.commit, Logger: slog.New(slog.DiscardHandler),
			ReadStatus: func() lease.Status { return r.status },
			Share: func(context.Context, *apiv1.Controller, *apiv1.PendingBlocks) (*apiv1.ShareBlocksResponse, error) {
				return nil, io.EOF
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		go r.pending.saveChanges(t.Context(), r.options.Logger)
		replicas = append(replicas, r)
	}
	for _, r := range replicas {
		r.apply(genesis)
	}
	return replicas[0], replicas[1]
}

func (r *replica) commit(_ context.Context, transaction *apiv1.Transaction) (*apiv1.ApplyResponse, error) {
	index := r.store.Current().Index() + 1
	command, err := store.EncodeCommand(transaction)
	if err == nil {
		_, err = r.store.Apply(index, r.status.ClusterTime.Add(r.logLead), command)
	}
	r.store.Publish(index)
	return &apiv1.ApplyResponse{Index: index}, err
}

func (r *replica) apply(transaction *apiv1.Transaction) {
	r.t.Helper()
	if _, err := r.commit(r.t.Context(), transaction); err != nil {
		r.t.Fatal(err)
	}
}

func (r *replica) findIdentity(name string) store.Identity {
	identity, _ := r.store.Current().IdentityByName(name)
	return identity
}

// block advances cluster time first, and returns the newest signed block, or nil if none is pending.
func (r *replica) block(actorName, targetName string) *apiv1.PendingBlock {
	r.t.Helper()
	r.status.ClusterTime = r.status.ClusterTime.Add(time.Second)
	actor := r.findIdentity(actorName)
	if _, err := r.Block(r.t.Context(), &apiv1.Actor{Id: uint32(actor.ID), Key: actor.PublicKey[:]}, newRequest(), r.findIdentity(targetName)); err != nil {
		r.t.Fatal(err)
	}
	if signed := r.ListSigned(); len(signed) > 0 {
		return signed[len(signed)-1]
	}
	return nil
}

func (r *replica) expectSettlement(description string, block *apiv1.PendingBlock, expected Settlement) {
	r.t.Helper()
	if actual, err := r.AcceptRelayed(block); actual != expected || err != nil {
		r.t.Errorf("%s: settlement=%s error=%v, expected %s", description, actual, err, expected)
	}
}

func (r *replica) regainQuorum() {
	r.status.Quorum = true
	r.reconcile(r.t.Context())
}

func newRequest() *apiv1.BlockRequest {
	return &apiv1.BlockRequest{OperationId: lastOperationID.Add(1)}
}

func newUnblock(name string) *apiv1.Transaction {
	return &apiv1.Transaction{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetBlocked{SetBlocked: &apiv1.SetFlag{Name: name}}}}}
}

func newDelete(name string) *apiv1.Transaction {
	return &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_IDENTITY, Name: name}}}
}

// TestBlockFollowsAppliedUnblock uses a controller whose cluster time is behind that of the unblock's entry.
func TestBlockFollowsAppliedUnblock(t *testing.T) {
	r, _ := newReplicas(t)
	r.status.Quorum = true
	r.logLead = time.Minute
	r.apply(newUnblock("scanner"))
	if pending := r.block("admin", "scanner"); pending != nil || !r.findIdentity("scanner").Blocked {
		t.Errorf("pending=%v identity=%+v, expected a committed block in force", pending, r.findIdentity("scanner"))
	}
}

func TestRelayedBlockIsCommittedAndCannotBeReplayedAfterAnUnblock(t *testing.T) {
	isolated, majority := newReplicas(t)
	block := isolated.block("admin", "scanner")
	majority.expectSettlement("first offer", block, Pending)
	if signed := majority.ListSigned(); len(signed) != 1 || !signed[0].EqualVT(block) {
		t.Errorf("signed = %v, expected the relayed block", signed)
	}
	majority.regainQuorum()
	majority.expectSettlement("after the commit", block, Committed)
	majority.status.ClusterTime = isolated.status.ClusterTime
	majority.apply(newUnblock("scanner"))
	majority.expectSettlement("after the unblock", block, Lifted)
	if pending := majority.ListPending(); len(pending) > 0 {
		t.Errorf("pending = %q, expected none", pending)
	}
}

func TestOlderCommittedBlockDoesNotSettleANewerOne(t *testing.T) {
	stale, _ := newReplicas(t)
	stale.status.Quorum = true
	stale.block("admin", "scanner")
	stale.status.Quorum = false
	stale.expectSettlement("an unblock may have been missed", stale.block("admin", "scanner"), Pending)
}

func TestRouterCannotAlterABlock(t *testing.T) {
	isolated, majority := newReplicas(t)
	block, other := isolated.block("admin", "scanner"), majority.findIdentity("other-admin")
	for name, alter := range map[string]func(*apiv1.PendingBlock){
		"identity":  func(b *apiv1.PendingBlock) { b.IdentityId, b.Identity = uint32(other.ID), other.Name },
		"time":      func(b *apiv1.PendingBlock) { b.DecidedMs++ },
		"ID":        func(b *apiv1.PendingBlock) { b.BlockId++ },
		"index":     func(b *apiv1.PendingBlock) { b.Index-- },
		"actor":     func(b *apiv1.PendingBlock) { b.Actor = &apiv1.Actor{Id: uint32(other.ID), Key: other.PublicKey[:]} },
		"no actor":  func(b *apiv1.PendingBlock) { b.Actor = nil },
		"claim":     func(b *apiv1.PendingBlock) { b.Actor.Claim = &apiv1.Claim{Claim: "groups", Value: "it"} },
		"signer":    func(b *apiv1.PendingBlock) { b.SignerId++ },
		"no signer": func(b *apiv1.PendingBlock) { b.SignerId, b.Signature = 0, nil },
	} {
		altered := block.CloneVT()
		alter(altered)
		majority.expectSettlement(name, altered, Refused)
	}
	if pending := majority.ListPending(); len(pending) > 0 {
		t.Errorf("pending = %q, expected none", pending)
	}
}

func TestControllerThatIsBehindRefusesNoBlock(t *testing.T) {
	ahead, behind := newReplicas(t)
	ahead.apply(store.Put(&apiv1.Identity{Name: "new-admin", Admin: new(true), PublicKey: pki.GenerateKey()[32:]}))
	block := ahead.block("new-admin", "scanner")
	behind.expectSettlement("unknown actor", block, Pending)
	block = block.CloneVT()
	block.SignerId = 9
	if settlement, err := behind.AcceptRelayed(block); settlement != Pending || !errors.Is(err, apierror.StaleReplica) {
		t.Errorf("unknown signer: settlement=%s error=%v, expected pending and STALE_REPLICA", settlement, err)
	}
}

func TestBlockOfARemovedActorIsRefusedAndDisplacesNoOther(t *testing.T) {
	isolated, majority := newReplicas(t)
	majority.apply(newDelete("other-admin"))
	isolated.block("admin", "scanner")
	isolated.block("other-admin", "scanner")
	majority.expectSettlement("removed actor", isolated.block("other-admin", "admin"), Refused)
	isolated.apply(newDelete("other-admin"))
	isolated.regainQuorum()
	if admin, scanner := isolated.findIdentity("admin"), isolated.findIdentity("scanner"); admin.Blocked || !scanner.Blocked || len(isolated.ListPending()) > 0 {
		t.Errorf("admin=%+v scanner=%+v pending=%q, expected only the scanner blocked", admin, scanner, isolated.ListPending())
	}
}

func TestEarlierOfTwoMutualBlocksWins(t *testing.T) {
	first, second := newReplicas(t)
	earlier := first.block("admin", "other-admin")
	second.status.ClusterTime = first.status.ClusterTime
	second.block("other-admin", "admin")
	second.expectSettlement("earlier block", earlier, Pending)
	second.regainQuorum()
	if admin, other := second.findIdentity("admin"), second.findIdentity("other-admin"); admin.Blocked || !other.Blocked {
		t.Errorf("admin=%+v other=%+v, expected only the other blocked", admin, other)
	}
}

func TestBlockWithoutActorOrTimeIsDatedSignedAndCommitted(t *testing.T) {
	r, peer := newReplicas(t)
	stored := &apiv1.PendingBlock{IdentityId: uint32(r.findIdentity("scanner").ID), Identity: "scanner"}
	if _, err := r.Receive(&apiv1.PendingBlocks{Version: formatVersion, Blocks: []*apiv1.PendingBlock{stored}}); err != nil || len(r.ListSigned()) > 0 {
		t.Fatalf("error=%v signed=%v, expected no block for routers yet", err, r.ListSigned())
	}
	r.reconcile(t.Context())
	peer.expectSettlement("dated block", r.ListSigned()[0], Pending)
	if r.regainQuorum(); !r.findIdentity("scanner").Blocked {
		t.Error("the block was not committed")
	}
}

func TestBackupSections(t *testing.T) {
	first, second := newReplicas(t)
	scanner, admin := first.block("admin", "scanner"), second.block("admin", "other-admin")
	// Each block of an ID follows that of its name.
	expected := []*apiv1.PendingBlock{first.ListSigned()[0], scanner, second.ListSigned()[0], admin}
	var backup bytes.Buffer
	if err := errors.Join(first.WriteBackupSection(&backup), second.WriteBackupSection(&backup)); err != nil {
		t.Fatal(err)
	}
	blocks, snapshot, err := ReadBackupSections(strings.NewReader(backup.String() + "snapshot"))
	if err != nil {
		t.Fatal(err)
	}
	if rest, _ := io.ReadAll(snapshot); string(rest) != "snapshot" || !slices.EqualFunc(blocks, expected, (*apiv1.PendingBlock).EqualVT) {
		t.Errorf("blocks=%v rest=%q, expected %v and the snapshot", blocks, rest, expected)
	}
	backup.Bytes()[len(sectionMagic)+20] ^= 1
	if _, _, err := ReadBackupSections(&backup); err == nil {
		t.Error("a corrupt section was accepted")
	}
}

func TestBlockThatCommitsAtOnceIsNotRelayed(t *testing.T) {
	r, _ := newReplicas(t)
	r.status.Quorum = true
	start := time.Now()
	r.options.Commit = func(ctx context.Context, transaction *apiv1.Transaction) (*apiv1.ApplyResponse, error) {
		if signed := r.ListSigned(); len(signed) > 0 && time.Since(start) < reconcileInterval || len(r.ListPending()) == 0 {
			t.Errorf("relayed_count=%d and pending=%q during the commit, expected 0 and scanner", len(signed), r.ListPending())
		}
		return r.commit(ctx, transaction)
	}
	r.block("admin", "scanner")
}
