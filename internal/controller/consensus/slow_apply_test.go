package consensus

import (
	"testing"
	"time"
)

func TestSmallEntriesThatAreSlowToApplyCauseASnapshot(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, func(member *testMember) { member.checkpointSize, member.applyDelay = 16<<20, 700*time.Millisecond }, "east")
	node := cluster.members[0].node()
	getSnapshotIndex := func() uint64 {
		index := make(chan uint64, 1)
		node.enqueue(func() { index <- node.core.SnapshotIndex() })
		return <-index
	}
	firstIndex := getSnapshotIndex()
	cluster.writeIdentities(cluster.members[0], 3)
	waitUntil(t, "a snapshot follows 2.1s of applying", func() bool { return getSnapshotIndex() > firstIndex })
}
