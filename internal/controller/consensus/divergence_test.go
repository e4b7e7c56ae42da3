package consensus

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The operator wrongly vouches for an old disk, which is one way to a fork that no rule can prevent.
func TestDivergedHistoriesStopWritesUntilARecovery(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "central", "west")
	holder, restored, lagging := cluster.members[0], cluster.members[1], cluster.members[2]
	lagging.crash()
	oldDisk := restored.copyDisk()
	cluster.writeIdentities(holder, 1)
	holder.crash()
	restored.crash()
	restored.disk = oldDisk
	for _, member := range []*testMember{restored, lagging} {
		member.start()
		if changed, err := member.node().TrustDisk(t.Context()); !changed || err != nil {
			t.Fatalf("TrustDisk = %t, %v, expected true", changed, err)
		}
	}
	// Enough writes for two checkpoints, so that no entry of the fork is left to compare.
	for index := range 200 {
		name := "rival-" + strings.Repeat("x", index%50) + string(rune('a'+index/50))
		_, err := restored.commit(name, encodeIdentity(t, name))
		requireNoError(t, err)
	}

	holder.start()
	for _, member := range cluster.members {
		waitUntil(t, member.object.Name+" names both sides", func() bool {
			divergence := member.node().Status().Divergence
			return strings.Contains(divergence, `["c1"]`) && strings.Contains(divergence, `["c2" "c3"]`)
		})
		_, err := member.node().Write(t.Context(), "refused", encodeIdentity(t, "refused"), 0)
		requireError(t, err, apierror.NoQuorum)
		requireNoError(t, member.node().Err())
	}
	if !holder.hasIdentity(cluster.acknowledged[0]) || holder.hasIdentity("rival-a") || !restored.hasIdentity("rival-a") {
		t.Fatal("a side has lost its acknowledged write, or has copied the other's")
	}

	_, err := holder.node().Recover(t.Context(), RecoveryOptions{Survivors: []string{"c1", "c2"}})
	requireError(t, err, apierror.Conflict)
	_, err = holder.node().Recover(t.Context(), RecoveryOptions{Survivors: []string{"c1"}})
	requireNoError(t, err)
	waitUntil(t, "the other side is fenced", func() bool { return errors.Is(restored.node().Err(), ErrFenced) })
	cluster.writeIdentities(holder, 1)
	cluster.checkAcknowledged(holder)
}

// restartWithOtherGenesis gives the last member another state. The history's hash does not cover
// the genesis command, so the logs are equal and only the snapshots differ.
func restartWithOtherGenesis(t *testing.T, cluster *testCluster) *testMember {
	forked := cluster.members[2]
	forked.crash()
	genesis := store.Put(&apiv1.Identity{Name: "only-in-the-fork"})
	for _, member := range cluster.members {
		genesis.Puts = append(genesis.Puts, store.NewObject(member.object))
	}
	source := vfs.NewMem()
	requireNoError(t, Bootstrap(BootstrapOptions{
		DataDirectory: forked.directory, ClusterID: cluster.root.ClusterID, ControllerID: 3,
		StateMachine: store.New(), Command: encodeCommand(t, genesis), Time: time.Now(), FS: source,
	}))
	path := cluster.members[0].node().directory.GetSnapshotPath(1)
	requireNoError(t, vfs.CopyAcrossFS(source, path, forked.disk, path))
	forked.start()
	return forked
}

func TestDifferentStatesOfEqualLogsAreDetected(t *testing.T) {
	t.Parallel()
	forked := restartWithOtherGenesis(t, newCluster(t, nil, "east", "central", "west"))
	waitUntil(t, "the fork names both sides", func() bool {
		return strings.Contains(forked.node().Status().Divergence, `["c3"] differs from that of ["c1" "c2"]`)
	})
}
