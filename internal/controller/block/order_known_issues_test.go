package block

import (
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// See journal/bugs/undated-block-outlived-unblock.md for why no rule orders these decisions.

type rebootingClock struct {
	manualClock
	bootID string
}

func (c *rebootingClock) BootID() string { return c.bootID }

func TestKnownIssueSecondRebootLetsABlockOutliveAnUnblock(t *testing.T) {
	rebooted, majority := newReplicas(t)
	bootClock := &rebootingClock{bootID: "first"}
	rebooted.options.Clock, rebooted.status.ClusterTime = bootClock, time.Time{}.Add(-time.Second)
	rebooted.block("admin", "scanner")
	majority.status.ClusterTime = majority.status.ClusterTime.Add(10 * time.Second)
	majority.apply(newUnblock("scanner"))
	majority.status.ClusterTime = majority.status.ClusterTime.Add(time.Minute)
	bootClock.bootID = "second"
	rebooted.shareWith(majority)
	majority.regainQuorum()
	if majority.findIdentity("scanner").Blocked {
		t.Skip("expected failure: a block that spans a reboot without cluster time is dated after a later unblock")
	}
	t.Error("the known issue no longer shows")
}

func TestKnownIssueDriftLetsAnUnblockLiftALaterBlock(t *testing.T) {
	cutOff, majority := newReplicas(t)
	// The majority has slewed forward by 0.1% of a partition of 10 minutes. The block follows the unblock by 300 ms, and adds a second to the clock.
	cutOff.status.ClusterTime = majority.status.ClusterTime.Add(-600*time.Millisecond + 300*time.Millisecond - time.Second)
	majority.apply(newUnblock("scanner"))
	cutOff.block("admin", "scanner")
	cutOff.shareWith(majority)
	majority.regainQuorum()
	if !majority.findIdentity("scanner").Blocked {
		t.Skip("expected failure: the unblock has the later cluster time, and lifts the block")
	}
	t.Error("the known issue no longer shows")
}

// The request was sent before the unblock, and its caller has given up.
func TestKnownIssueDelayedRequestWithoutDateUndoesAnUnblock(t *testing.T) {
	r, _ := newReplicas(t)
	admin := r.findIdentity("admin")
	r.apply(newUnblock("scanner"))
	r.status.ClusterTime = r.status.ClusterTime.Add(2 * time.Second)
	_, err := r.Block(t.Context(), &apiv1.Actor{Id: uint32(admin.ID), Key: admin.PublicKey[:]}, &apiv1.BlockRequest{}, r.findIdentity("scanner"))
	if err == nil && len(r.ListPending()) > 0 {
		t.Skip("expected failure: a request without decided_ms is dated on arrival")
	}
	t.Error("the known issue no longer shows")
}
