package consensus

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

func TestSmallEntriesThatAreSlowToApplyCauseASnapshot(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, func(member *testMember) { member.checkpointSize = 16 << 20 }, "east")
	node := cluster.members[0].node()
	getSnapshotIndex := func() uint64 {
		index := make(chan uint64, 1)
		node.enqueue(func() { index <- node.core.SnapshotIndex() })
		return <-index
	}
	firstIndex := getSnapshotIndex()
	node.replicaJobs <- func() {
		node.replica.Observer = func(*peerv1.Proposal, replica.Outcome) { time.Sleep(700 * time.Millisecond) }
	}
	cluster.writeIdentities(cluster.members[0], 3)
	waitUntil(t, "a snapshot follows 2.1s of applying", func() bool { return getSnapshotIndex() > firstIndex })
}
