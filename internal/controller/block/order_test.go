package block

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// clockOffsets are errors of one controller's cluster time, which must not affect the order of a block and an unblock.
var clockOffsets = []time.Duration{-time.Hour, -1300 * time.Millisecond, 0, time.Hour}

// newActivatedReplicas is newReplicas with block IDs.
func newActivatedReplicas(t *testing.T) (first, second *replica) {
	first, second = newReplicas(t)
	first.apply(store.BuildActivation())
	second.apply(store.BuildActivation())
	return first, second
}

// unblock does what ConfigService.Apply does.
func (r *replica) unblock(name string, blockIDs ...uint64) Search {
	transaction := newUnblock(name)
	ListUnblocks(transaction)[0].BlockIds = blockIDs
	search := r.CompleteUnblocks(r.t.Context(), ListUnblocks(transaction))
	r.apply(transaction)
	return search
}

func (r *replica) expectBlocked(name string, expected bool) {
	r.t.Helper()
	r.regainQuorum()
	if actual := r.findIdentity(name).Blocked; actual != expected || len(r.ListPending()) > 0 {
		r.t.Errorf("blocked=%t pending=%q, expected blocked=%t and nothing pending", actual, r.ListPending(), expected)
	}
}

func TestUnblockLiftsNoLaterBlock(t *testing.T) {
	for _, offset := range clockOffsets {
		t.Run(offset.String(), func(t *testing.T) {
			cutOff, majority := newActivatedReplicas(t)
			cutOff.status.ClusterTime = majority.status.ClusterTime.Add(offset).Add(2 * time.Hour)
			majority.status.ClusterTime = majority.status.ClusterTime.Add(2 * time.Hour)
			if search := majority.unblock("scanner"); search.HasFoundBlock || !slices.Equal(search.Unasked, []string{"c1"}) {
				t.Errorf("search = %+v, expected no block and c1 unasked", search)
			}
			cutOff.block("admin", "scanner")
			cutOff.shareWith(majority)
			majority.expectBlocked("scanner", true)
		})
	}
}

func TestBlockOutlivesNoUnblockThatFoundIt(t *testing.T) {
	for name, unblock := range map[string]func(holder, majority *replica){
		"the majority asks the holder": func(holder, majority *replica) {
			majority.connectTo(holder)
			majority.unblock("scanner")
		},
		"the caller asks the holder": func(holder, majority *replica) { majority.unblock("scanner", holder.ListBlockIDs("scanner")...) },
		"the majority has committed a copy": func(holder, majority *replica) {
			holder.shareWith(majority)
			majority.expectBlocked("scanner", true)
			majority.unblock("scanner")
		},
	} {
		t.Run(name+", whose clock is ahead", func(t *testing.T) {
			holder, majority := newActivatedReplicas(t)
			holder.status.ClusterTime = holder.status.ClusterTime.Add(time.Hour)
			holder.block("admin", "scanner")
			holder.block("admin", "scanner")
			unblock(holder, majority)
			holder.shareWith(majority)
			majority.expectBlocked("scanner", false)
		})
		t.Run(name+", who reboots twice without cluster time", func(t *testing.T) {
			holder, majority := newActivatedReplicas(t)
			bootClock := &rebootingClock{bootID: "first"}
			holder.options.Clock, holder.status.ClusterTime = bootClock, time.Time{}.Add(-time.Second)
			holder.block("admin", "scanner")
			unblock(holder, majority)
			majority.status.ClusterTime, bootClock.bootID = majority.status.ClusterTime.Add(time.Minute), "second"
			holder.shareWith(majority)
			majority.expectBlocked("scanner", false)
		})
	}
}

// The first request was delayed, and its caller repeated it before the unblock.
func TestDelayedRequestWithoutDateUndoesNoUnblock(t *testing.T) {
	r, stale := newActivatedReplicas(t)
	sendRequest := func(target *replica, request *apiv1.BlockRequest) error {
		admin := target.findIdentity("admin")
		_, err := target.Block(t.Context(), &apiv1.Actor{Id: uint32(admin.ID), Key: admin.PublicKey[:]}, request, target.findIdentity("scanner"))
		return err
	}
	if err := sendRequest(r, &apiv1.BlockRequest{}); !errors.Is(err, apierror.InvalidArgument) {
		t.Errorf("error = %v without an ID, expected INVALID_ARGUMENT", err)
	}
	request := newRequest()
	if err := sendRequest(r, request); err != nil {
		t.Fatal(err)
	}
	r.unblock("scanner")
	r.status.ClusterTime = r.status.ClusterTime.Add(2 * time.Second)
	stale.status.ClusterTime = r.status.ClusterTime
	if err, staleError := sendRequest(r, request), sendRequest(stale, request); !errors.Is(err, apierror.Conflict) || staleError != nil {
		t.Errorf("errors = %v and %v, expected CONFLICT, and none at the controller that missed the unblock", err, staleError)
	}
	stale.shareWith(r)
	r.expectBlocked("scanner", false)
}

// A v0.4.1 member could neither verify the signature of a block with an ID, nor read it from its disk.
func TestBlockFromBeforeTheActivationHasNoIDAndIsLiftedByTime(t *testing.T) {
	holder, majority := newReplicas(t)
	block := holder.block("admin", "scanner")
	if block.BlockId != 0 {
		t.Errorf("block = %v, expected no ID", block)
	}
	majority.apply(store.BuildActivation())
	majority.expectSettlement("after the activation", block, Pending)
	majority.status.ClusterTime = holder.status.ClusterTime
	majority.unblock("scanner")
	majority.expectSettlement("after the unblock", block, Lifted)
}

// The two sides of a partition differ by up to 0.1% of its length. See journal/block-ids.md.
func TestDeletionVoidsOnlyABlockThatItCertainlyFollows(t *testing.T) {
	const partitionLength = time.Hour
	for deletionLead, expected := range map[time.Duration]bool{0: true, partitionLength / 1000: true, partitionLength / 500: false} {
		cutOff, majority := newActivatedReplicas(t)
		cutOff.status.AgeKnown, cutOff.status.Age = true, partitionLength
		cutOff.block("admin", "scanner")
		majority.status.ClusterTime = cutOff.status.ClusterTime.Add(deletionLead)
		majority.apply(newDelete("scanner"))
		majority.apply(store.Put(&apiv1.Identity{Name: "scanner"}))
		cutOff.shareWith(majority)
		if majority.regainQuorum(); majority.findIdentity("scanner").Blocked != expected {
			t.Errorf("deletion_lead=%s: blocked=%t, expected %t", deletionLead, !expected, expected)
		}
	}
}

func TestStepOfClusterTimeLetsNoEarlierDeletionVoidABlock(t *testing.T) {
	const stepSize = time.Hour
	for deletionLead, expected := range map[time.Duration]bool{-time.Minute: true, time.Minute: false} {
		cutOff, majority := newActivatedReplicas(t)
		cutOff.block("admin", "scanner")
		for range 2 {
			majority.apply(&apiv1.Transaction{TimeStep: &apiv1.TimeStep{Id: 1, SizeMs: stepSize.Milliseconds()}})
		}
		majority.status.ClusterTime = cutOff.status.ClusterTime.Add(stepSize + deletionLead)
		majority.apply(newDelete("scanner"))
		majority.apply(store.Put(&apiv1.Identity{Name: "scanner"}))
		cutOff.shareWith(majority)
		if majority.regainQuorum(); majority.findIdentity("scanner").Blocked != expected {
			t.Errorf("deletion_lead=%s: blocked=%t, expected %t", deletionLead, !expected, expected)
		}
	}
}

func TestPauseOfAControllerLetsNoEarlierDeletionVoidItsBlock(t *testing.T) {
	const missedTime = 5 * time.Minute
	for deletionLead, expected := range map[time.Duration]bool{-time.Minute: true, time.Minute: false} {
		paused, majority := newActivatedReplicas(t)
		paused.options.Clock = new(manualClock)
		paused.block("admin", "scanner")
		trueTime := paused.status.ClusterTime.Add(missedTime)
		for _, r := range []*replica{majority, paused} {
			r.status.ClusterTime = trueTime.Add(deletionLead)
			r.apply(newDelete("scanner"))
			r.apply(store.Put(&apiv1.Identity{Name: "scanner"}))
		}
		paused.status.ClusterTime = trueTime
		if paused.regainQuorum(); paused.findIdentity("scanner").Blocked != expected {
			t.Errorf("deletion_lead=%s: blocked=%t, expected %t", deletionLead, !expected, expected)
		}
	}
}
