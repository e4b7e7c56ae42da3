package block

import (
	"context"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (r *replica) shareWith(receiver *replica) {
	r.t.Helper()
	if _, err := receiver.Receive(&apiv1.PendingBlocks{Version: formatVersion, Blocks: r.exportBlocks(r.pending.listBlocks())}); err != nil {
		r.t.Fatal(err)
	}
}

func TestBlockBindsTheIdentityThatHadTheName(t *testing.T) {
	for _, isReplacedFirst := range []bool{true, false} {
		stale, majority := newReplicas(t)
		stale.block("admin", "scanner")
		if !isReplacedFirst {
			majority.status.ClusterTime = stale.status.ClusterTime.Add(time.Second)
		}
		majority.apply(newDelete("scanner"))
		majority.apply(store.Put(&apiv1.Identity{Name: "scanner"}))
		stale.shareWith(majority)
		isEnforced := majority.pending.containsIdentity(majority.findIdentity("scanner").ID)
		majority.regainQuorum()
		if isBlocked := majority.findIdentity("scanner").Blocked; isEnforced != isReplacedFirst || isBlocked != isReplacedFirst || len(majority.ListPending()) > 0 {
			t.Errorf("replaced first=%t: enforced=%t committed=%t pending=%q", isReplacedFirst, isEnforced, isBlocked, majority.ListPending())
		}
	}
}

func TestBlockBindsThePersonWhoseDeviceWasDeleted(t *testing.T) {
	for _, isShared := range []bool{true, false} {
		stale, majority := newReplicas(t)
		staff := &apiv1.Staff{Provider: "corp", Subject: "bob"}
		for _, r := range []*replica{stale, majority} {
			r.apply(store.Put(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast"}, &apiv1.Identity{Name: "bob", Staff: staff}))
		}
		stale.block("admin", "bob")
		replaceDevice := func(r *replica) {
			r.status.AgeKnown, r.status.ClusterTime, r.logLead = true, stale.status.ClusterTime.Add(time.Second), -2*time.Second
			r.apply(store.Put(&apiv1.Identity{Name: "bob+phone", Staff: staff}))
			r.apply(newDelete("bob"))
		}
		committer := stale
		if isShared {
			committer = majority
			replaceDevice(majority)
			stale.shareWith(majority)
		} else {
			// The controller catches up during its first commit.
			stale.options.Commit = func(ctx context.Context, transaction *apiv1.Transaction) (*apiv1.ApplyResponse, error) {
				stale.options.Commit = stale.commit
				replaceDevice(stale)
				return stale.commit(ctx, transaction)
			}
		}
		committer.regainQuorum()
		committer.reconcile(t.Context())
		if isBlocked := committer.findIdentity("bob+phone").Blocked; !isBlocked || len(committer.ListPending()) > 0 {
			t.Errorf("shared=%t: blocked=%t pending=%q, expected a committed block", isShared, isBlocked, committer.ListPending())
		}
	}
}

// A v0.4.0 node would apply identity_id=0 to every terminator that a router hosts.
func TestNoBlockHasTheHostIDOfARouter(t *testing.T) {
	stale, _ := newReplicas(t)
	stale.block("admin", "scanner")
	for _, block := range stale.ListSigned() {
		if block.IdentityId == 0 {
			t.Errorf("block = %v, expected a nonzero identity_id", block)
		}
	}
}

func TestOnlyCurrentStateRefusesAnUnknownName(t *testing.T) {
	stale, other := newReplicas(t)
	admin := stale.findIdentity("admin")
	response, err := stale.Block(t.Context(), &apiv1.Actor{Id: uint32(admin.ID), Key: admin.PublicKey[:]}, newRequest(), store.Identity{Name: "newer"})
	if err != nil || len(response.Identities) > 0 {
		t.Fatalf("response = %v, error = %v, expected a block with no known identity", response, err)
	}
	block := stale.ListSigned()[0]
	other.status.AgeKnown, other.status.Age, other.status.ClusterTime = true, time.Minute, stale.status.ClusterTime.Add(time.Second)
	other.expectSettlement("state from before the block", block, Pending)
	other.status.Age = 0
	other.expectSettlement("state from after the block", block, Refused)
}

type manualClock struct {
	clock.System
	now clock.Instant
}

func (c *manualClock) Now() clock.Instant { return c.now }

type rebootingClock struct {
	manualClock
	bootID string
}

func (c *rebootingClock) BootID() string { return c.bootID }

func TestUndatedBlockIsOrderedByItsDecision(t *testing.T) {
	for _, unblockOffset := range []time.Duration{-10 * time.Second, 10 * time.Second} {
		rebooted, majority := newReplicas(t)
		decidedAt, bootClock := majority.status.ClusterTime, new(manualClock)
		rebooted.options.Clock, rebooted.status.ClusterTime = bootClock, time.Time{}.Add(-time.Second)
		rebooted.block("admin", "scanner")
		bootClock.now = bootClock.now.Add(time.Minute)
		for _, r := range []*replica{majority, rebooted} {
			r.status.ClusterTime = decidedAt.Add(unblockOffset)
			r.apply(newUnblock("scanner"))
			r.status.ClusterTime = decidedAt.Add(time.Minute)
			rebooted.shareWith(majority)
			r.regainQuorum()
			if isBlocked := r.findIdentity("scanner").Blocked; isBlocked != (unblockOffset < 0) {
				t.Errorf("%s: blocked=%t with an unblock at offset=%s", r.options.Credentials.Name, isBlocked, unblockOffset)
			}
		}
	}
}

func TestStartOutwaitsASlowLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder, starting := newReplicas(t)
		holder.block("admin", "scanner")
		starting.options.Share = func(ctx context.Context, _ *apiv1.Controller, blocks *apiv1.PendingBlocks) (*apiv1.ShareBlocksResponse, error) {
			trace := httptrace.ContextClientTrace(ctx)
			trace.DNSStart(httptrace.DNSStartInfo{})
			time.Sleep(5 * time.Second)
			trace.DNSDone(httptrace.DNSDoneInfo{})
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return holder.Receive(blocks)
		}
		if starting.askPeersAtStart(t.Context()); len(starting.ListPending()) != 1 {
			t.Errorf("pending = %q once ready, expected the peer's block", starting.ListPending())
		}
	})
}

func TestDelayedRequestUndoesNoUnblock(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, time.Minute} {
		for _, knowsUnblock := range []bool{true, false} {
			r, majority := newReplicas(t)
			admin := r.findIdentity("admin")
			sendRequest := func(request *apiv1.BlockRequest) (*apiv1.BlockResponse, error) {
				return r.Block(t.Context(), &apiv1.Actor{Id: uint32(admin.ID), Key: admin.PublicKey[:]}, request, r.findIdentity("scanner"))
			}
			prepared, err := sendRequest(&apiv1.BlockRequest{Prepare: true})
			if err != nil || len(r.ListPending()) > 0 {
				t.Fatalf("error=%v pending=%q after the preparation, expected neither", err, r.ListPending())
			}
			if knowsUnblock {
				majority = r
			}
			majority.logLead = time.Second
			majority.apply(newUnblock("scanner"))
			r.status.ClusterTime = r.status.ClusterTime.Add(delay)
			_, _ = sendRequest(&apiv1.BlockRequest{DecidedMs: prepared.DecidedMs})
			if r.shareWith(majority); len(majority.ListPending()) > 0 {
				t.Errorf("delay=%s knows_unblock=%t: pending=%q, expected none", delay, knowsUnblock, majority.ListPending())
			}
		}
	}
}

func (r *replica) connectTo(peer *replica) {
	r.options.Share = func(_ context.Context, _ *apiv1.Controller, blocks *apiv1.PendingBlocks) (*apiv1.ShareBlocksResponse, error) {
		return peer.Receive(blocks)
	}
}

func TestPeerThatRefusesABlockIsNotReported(t *testing.T) {
	stale, majority := newReplicas(t)
	stale.connectTo(majority)
	majority.apply(newDelete("other-admin"))
	for name, expected := range map[string]int{"other-admin": 1, "admin": 2} {
		actor := stale.findIdentity(name)
		response, err := stale.Block(t.Context(), &apiv1.Actor{Id: uint32(actor.ID), Key: actor.PublicKey[:]}, newRequest(), stale.findIdentity("scanner"))
		if len(response.GetControllers()) != expected {
			t.Errorf("%s: response=%v error=%v, expected %d controllers", name, response, err, expected)
		}
	}
}

func TestStartingControllerEnforcesACommittedBlockThatItLacks(t *testing.T) {
	majority, starting := newReplicas(t)
	majority.status.Quorum = true
	majority.block("admin", "scanner")
	starting.connectTo(majority)
	starting.askPeersAtStart(t.Context())
	scanner := majority.findIdentity("scanner")
	if starting.regainQuorum(); !starting.pending.containsIdentity(scanner.ID) || starting.findIdentity("scanner").Blocked {
		t.Fatalf("pending=%q, expected the block to be enforced and not committed again", starting.ListPending())
	}
	starting.apply(buildTransaction(&apiv1.PendingBlock{Identity: "scanner", DecidedMs: scanner.BlockedMs}))
	if starting.reconcile(t.Context()); len(starting.ListPending()) > 0 {
		t.Errorf("pending=%q once the state has the block, expected none", starting.ListPending())
	}
}
