package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

func TestFollowerWithStalledDiskRefusesReadAtOnce(t *testing.T) {
	t.Parallel()
	const maxReadDuration = 3 * time.Second
	cluster := newCluster(t, nil, "east", "central", "west")
	leader, stalled := cluster.members[0], cluster.members[1]
	cluster.transferLeader(leader)
	cluster.writeIdentities(stalled, 1)
	stalled.diskGate.Lock()
	defer stalled.diskGate.Unlock()
	cluster.writeIdentities(leader, 5)
	waitUntil(t, "the follower notices its stall", func() bool { return stalled.node().Status().DiskStalled })
	start := time.Now()
	if _, err := stalled.node().ReadIndex(t.Context()); time.Since(start) >= maxReadDuration-100*time.Millisecond {
		t.Errorf("error = %v after %s, expected an answer before the read's timeout", err, time.Since(start))
	}
}

func TestRemovalCountsNoVoterWithStalledDisk(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "central", "west")
	leader, stalled, healthy := cluster.members[0], cluster.members[1], cluster.members[2]
	cluster.transferLeader(leader)
	stalled.diskGate.Lock()
	defer stalled.diskGate.Unlock()
	cluster.writeIdentities(leader, 5)
	checkRemoval := func(member *testMember) error {
		_, err := leader.node().CheckRemoval(t.Context(), []string{member.object.Name})
		return err
	}
	waitUntil(t, "the removal of the healthy voter is refused", func() bool { return errors.Is(checkRemoval(healthy), apierror.Conflict) })
	waitUntil(t, "the stalled voter can be removed", func() bool { return checkRemoval(stalled) == nil })
}
