package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

func TestOlderPeerCountsTowardNoMajority(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, func(member *testMember) { member.maxRevision = 2 }, "east", "west")
	current, older := cluster.members[0], cluster.members[1]
	restart := func(olderRevision uint32) {
		current.crash()
		older.crash()
		current.minPeerRevision, older.maxRevision = 2, olderRevision
		current.start()
		older.start()
	}
	restart(0)
	waitUntil(t, "the older member hears the current one", func() bool { return older.node().Status().Members[0].Index > 0 })
	// An accepted peer would be reachable after one of its four statuses a second.
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if member := current.node().Status().Members[1]; member.Reachable || member.Index > 0 {
			t.Fatal("the status of the member with max_revision=0 was accepted")
		}
	}
	_, err := current.node().Write(t.Context(), "refused", encodeIdentity(t, "refused"), 0)
	requireError(t, err, apierror.NoQuorum)

	restart(2)
	cluster.writeIdentities(current, 1)
}

func TestJoiningMemberStopsBeforeItServesARefusedState(t *testing.T) {
	t.Parallel()
	cluster, refusal := newCluster(t, nil, "east"), errors.New("the state is too old")
	added := cluster.addMember("west")
	added.checkReady = func() error { return refusal }
	_, err := cluster.members[0].commit("add", encodeCommand(t, store.Put(added.object)))
	requireNoError(t, err)
	added.start()
	waitUntil(t, "the added member stops", func() bool {
		if added.node().Lease().Status().Ready {
			t.Fatal("the member is ready")
		}
		return added.node().Err() != nil
	})
	requireError(t, added.node().Err(), refusal)
}
