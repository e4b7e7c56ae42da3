package consensus

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var (
	fiveRegions   = []string{"east", "east", "east", "central", "west"}
	defaultLimits = lease.Limits{SessionTTL: lease.DefaultLimit, MaxIsolation: lease.DefaultLimit}
)

func (m *testMember) checkLogin() error {
	return lease.Check(lease.Login, m.node().Lease().Status(), defaultLimits)
}

func TestAcknowledgedWritesSurvivePowerLossOfAllMembers(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, fiveRegions...)
	first := cluster.writeIdentities(cluster.members[0], 1)
	for _, member := range cluster.members {
		cluster.writeIdentities(member, 30)
	}
	for _, member := range cluster.members {
		member.crash()
	}
	for _, member := range cluster.members {
		servedIndex := member.store.Current().Index()
		member.start()
		if index := member.store.Current().Index(); index < servedIndex {
			t.Errorf("%s restarted at index=%d, expected at least %d", member.object.Name, index, servedIndex)
		}
	}
	cluster.checkAcknowledged(cluster.members...)

	retry, err := cluster.members[3].commit(cluster.acknowledged[0], encodeIdentity(t, "other"))
	requireNoError(t, err)
	if retry.Index != first.Index || !bytes.Equal(retry.Result, first.Result) || cluster.members[3].hasIdentity("other") {
		t.Errorf("retry = %+v, expected the first result %+v and no change", retry, first)
	}
}

func TestRequestOutcomes(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east")
	node := cluster.members[0].node()
	written := cluster.writeIdentities(cluster.members[0], 1)
	if written.RegionDurable {
		t.Error("a write in a single region is reported as region-durable")
	}
	if result, err := node.LookupWrite(t.Context(), cluster.acknowledged[0], UnknownAge); err != nil || !result.Applied || result.Index != written.Index {
		t.Errorf("LookupWrite = %+v, %t, %v, expected applied at index=%d", result, result.Applied, err, written.Index)
	}
	if result, err := node.LookupWrite(t.Context(), "late", UnknownAge); err != nil || result.Applied {
		t.Errorf("LookupWrite = %t, %v, expected never applied", result.Applied, err)
	}
	_, err := node.Write(t.Context(), "late", encodeIdentity(t, "late"), 0)
	requireError(t, err, apierror.Conflict)
	if cluster.members[0].hasIdentity("late") {
		t.Error("an aborted write was applied")
	}

	transaction := store.Put(&apiv1.Identity{Name: "conditional"})
	transaction.ExpectedIndex = 1
	_, err = node.Write(t.Context(), "conditional", encodeCommand(t, transaction), 0)
	if rejection, ok := errors.AsType[*apierror.Error](err); !ok || rejection.Code != apierror.Conflict || rejection.Index == 0 {
		t.Errorf("error = %#v, expected CONFLICT with an index", err)
	}
	_, err = node.Write(t.Context(), strings.Repeat("x", 257), encodeIdentity(t, "long"), 0)
	requireError(t, err, apierror.InvalidArgument)

	requireNoError(t, node.WaitForIndex(t.Context(), written.Index))
	requireError(t, node.WaitForIndex(t.Context(), written.Index+100), apierror.StaleReplica)
}

func TestMinorityRefusesWritesAndKeepsItsLeaseAcrossRestart(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, fiveRegions...)
	survivor := cluster.members[4]
	cluster.transferLeader(survivor)
	cluster.writeIdentities(survivor, 3)
	for _, member := range cluster.members[:3] {
		member.crash()
	}
	lostAt := time.Now()
	for _, member := range cluster.members[3:] {
		_, err := member.node().Write(t.Context(), "refused", encodeIdentity(t, "refused"), 0)
		requireError(t, err, apierror.NoQuorum)
		_, err = member.node().ReadIndex(t.Context())
		requireError(t, err, apierror.NoQuorum)
	}

	cluster.members[3].crash()
	survivor.crash()
	survivor.start()
	waitUntil(t, "the lone survivor issues sessions", func() bool { return survivor.checkLogin() == nil })
	elapsed := time.Since(lostAt)
	if status := survivor.node().Lease().Status(); status.Quorum || status.Age < elapsed {
		t.Errorf("status = %+v, expected no quorum and an age of at least %s", status, elapsed)
	}

	for _, member := range cluster.members[:4] {
		member.start()
	}
	cluster.writeIdentities(survivor, 1)
	cluster.checkAcknowledged(cluster.members...)
	if survivor.hasIdentity("refused") {
		t.Error("a write that got NO_QUORUM was applied")
	}
}

func TestRegionDurability(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "east", "west")
	east, west := cluster.members[0], cluster.members[2]
	var result WriteResult
	waitUntil(t, "a write is region-durable", func() bool {
		result = cluster.writeIdentities(east, 1)
		return result.RegionDurable
	})
	if index := west.store.Current().Index(); index < result.Index {
		t.Errorf("west is at index=%d after a region-durable write at index=%d", index, result.Index)
	}
	west.crash()
	if cluster.writeIdentities(east, 1).RegionDurable {
		t.Error("a write is region-durable while the other region is off")
	}
}

func TestFullAndStalledDisksDoNotStopLoginsAndResume(t *testing.T) {
	t.Parallel()
	for name, setFault := range map[string]func(member *testMember, active bool){
		"full": func(member *testMember, active bool) { member.diskFull.Store(active) },
		"stalled": func(member *testMember, active bool) {
			if active {
				member.diskGate.Lock()
			} else {
				member.diskGate.Unlock()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newCluster(t, nil, "east", "central", "west")
			faulty, healthy := cluster.members[0], cluster.members[1]
			cluster.transferLeader(faulty)
			setFault(faulty, true)
			waitUntil(t, "the leader with the faulty disk hands over", func() bool {
				status := faulty.node().Status()
				return status.DiskStalled && status.Leader > 1
			})
			cluster.writeIdentities(healthy, 5)
			_, err := faulty.node().Write(t.Context(), "refused", encodeIdentity(t, "refused"), 0)
			if !errors.Is(err, apierror.NotReady) && !errors.Is(err, apierror.NoQuorum) {
				t.Errorf("error = %v, expected a refusal", err)
			}
			if err := faulty.checkLogin(); err != nil {
				t.Errorf("login error = %v, expected nil", err)
			}
			setFault(faulty, false)
			cluster.writeIdentities(faulty, 1)
			faulty.crash()
			faulty.start()
			cluster.checkAcknowledged(cluster.members...)
		})
	}
}

func TestSurvivorsConvergeWithoutLeader(t *testing.T) {
	t.Parallel()
	for name, writeCount := range map[string]int{"by entries": 3, "by snapshot": 200} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newCluster(t, nil, fiveRegions...)
			ahead, behind := cluster.members[3], cluster.members[4]
			behind.crash()
			last := cluster.writeIdentities(ahead, writeCount)
			for _, member := range cluster.members[:3] {
				member.crash()
			}
			behind.start()
			waitUntil(t, "the survivor has caught up", func() bool { return behind.store.Current().Index() >= last.Index })
			if behind.node().Lease().Status().Quorum {
				t.Error("catch-up renewed the lease")
			}
			behind.crash()
			behind.start()
			if index := behind.store.Current().Index(); index < last.Index {
				t.Errorf("restarted at index=%d, expected at least %d", index, last.Index)
			}
			cluster.members[0].start()
			for _, restarted := range []*testMember{cluster.members[0], behind} {
				_, err := restarted.node().TrustDisk(t.Context())
				requireNoError(t, err)
			}
			cluster.writeIdentities(behind, 1)
			cluster.checkAcknowledged(cluster.members[0], ahead, behind)
		})
	}
}

func TestLeaderPublishesItsCommitIndexFirst(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "central", "west")
	leader, follower := cluster.members[0], cluster.members[1]
	cluster.transferLeader(leader)
	for range 20 {
		term := follower.node().Status().Term
		written := cluster.writeIdentities(follower, 1)
		isLeader, commitIndex := leader.node().ReadProgress()
		if status := follower.node().Status(); status.Term == term && status.Leader == 1 && (!isLeader || commitIndex < written.Index) {
			t.Fatalf("isLeader = %t, commitIndex = %d after a follower acknowledged index=%d", isLeader, commitIndex, written.Index)
		}
	}
}

// Damage to the log's last record looks like a torn write, so no acknowledged write may be there. The power fails right after each reply.
func TestSoleVoterNeverDropsADamagedAcknowledgedWrite(t *testing.T) {
	cluster := newCluster(t, func(member *testMember) { member.checkpointSize = 1 << 20 }, "east")
	member := cluster.members[0]
	for range 30 {
		cluster.writeIdentities(member, 1)
		disk := member.copyDisk().(*vfs.MemFS)
		content, err := disk.UnsafeGetFileDataBuffer(testDirectory + "/raft.log")
		requireNoError(t, err)
		name := cluster.acknowledged[len(cluster.acknowledged)-1]
		content[bytes.LastIndex(content, []byte(name))] ^= 1
		directory, err := storage.Open(disk, testDirectory)
		requireNoError(t, err)
		_, err = directory.ReadLog()
		requireError(t, err, storage.ErrCorruptLog)
	}
}
