package consensus

import (
	"errors"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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
