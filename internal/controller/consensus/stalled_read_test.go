package consensus

import (
	"testing"
	"time"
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
