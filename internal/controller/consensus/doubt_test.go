package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// appendReleasedLog stores what v0.4.0 would have: an empty entry, and two writes that expect its index.
// The three are committed in batches of batchSizes. It returns the index of the first write.
func appendReleasedLog(t *testing.T, member *testMember, batchSizes []uint64) uint64 {
	directory, err := storage.Open(member.disk, member.directory)
	requireNoError(t, err)
	defer directory.Close()
	state, err := directory.ReadLog()
	requireNoError(t, err)
	// v0.4.0 builds a new base, and copies the metadata with its unknown fields.
	state.Base = &peerv1.LogBase{Index: state.Base.Index, Term: state.Base.Term, Membership: state.Base.Membership}
	last := state.Entries[len(state.Entries)-1]
	state.HardState.Commit = last.Index
	state.Entries = append(state.Entries, &peerv1.Entry{Index: last.Index + 1, Term: last.Term})
	for offset, name := range []string{"first", "second"} {
		transaction := store.Put(&apiv1.Identity{Name: name})
		transaction.ExpectedIndex = last.Index + 1
		data, err := (&peerv1.Proposal{RequestId: name, Command: encodeCommand(t, transaction)}).MarshalVT()
		requireNoError(t, err)
		state.Entries = append(state.Entries, &peerv1.Entry{Index: last.Index + 2 + uint64(offset), Term: last.Term, Data: data})
	}
	for _, batchSize := range batchSizes {
		state.HardState.Commit += batchSize
		requireNoError(t, directory.WriteBatch(state))
		state = &peerv1.LogBatch{HardState: state.HardState}
	}
	return last.Index + 2
}

func TestUpgradeNamesWritesInDoubt(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name       string
		batchSizes []uint64
		isAffected bool
	}{
		{"one entry at a time", []uint64{0, 1, 1, 1}, false},
		{"restart before the write", []uint64{1, 2}, false},
		{"restart between the writes", []uint64{2, 1}, true},
		{"lagging follower", []uint64{0, 3}, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			member := newCluster(t, nil, "east").members[0]
			member.crash()
			index := appendReleasedLog(t, member, testCase.batchSizes)
			// The second start has no evidence in the log, and must neither lose nor invent a warning.
			for range 2 {
				member.crash()
				member.start()
				_, err := member.commit("later", encodeIdentity(t, "later"))
				requireNoError(t, err)
				warning := member.node().DescribeWritesInDoubt()
				if !member.hasIdentity("first") || member.hasIdentity("second") || (warning != "") != testCase.isAffected {
					t.Fatalf("first = %t, second = %t, warning = %q", member.hasIdentity("first"), member.hasIdentity("second"), warning)
				}
			}
			if !testCase.isAffected {
				return
			}
			path, report := member.node().directory.ReadDoubtReport()
			if !strings.Contains(report, fmt.Sprint("restored index=", index)) || !strings.Contains(report, fmt.Sprint("refused index=", index+1)) {
				t.Errorf("report = %s, expected both writes", report)
			}
			requireNoError(t, member.disk.Remove(path))
			if warning := member.node().DescribeWritesInDoubt(); warning != "" {
				t.Errorf("warning = %q after the report was deleted, expected none", warning)
			}
		})
	}
}

func TestRestartOfThisReleaseNamesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	member := newCluster(t, nil, "east").members[0]
	refusal, err := member.commit("refused", encodeCommand(t, &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_SERVICE, Name: "absent"}}}))
	requireError(t, err, apierror.NotFound)
	transaction := store.Put(&apiv1.Identity{Name: "conditional"})
	transaction.ExpectedIndex = refusal.Index
	_, err = member.commit("conditional", encodeCommand(t, transaction))
	requireNoError(t, err)
	for _, name := range []string{"first", "second"} {
		member.crash()
		member.start()
		_, err = member.commit(name, encodeIdentity(t, name))
		requireNoError(t, err)
	}
	if warning := member.node().DescribeWritesInDoubt(); warning != "" {
		t.Errorf("warning = %q, expected none", warning)
	}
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

func TestDifferentStatesStopWritesOnceAllMembersCompareThem(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, func(member *testMember) { member.isPreviousRelease = member.object.Name == "c2" }, "east", "central", "west")
	forked, previous := restartWithOtherGenesis(t, cluster), cluster.members[1]
	waitUntil(t, "the fork reports a difference", func() bool { return forked.node().Status().Divergence != "" })
	if warning := forked.node().Status().Divergence; !strings.Contains(warning, `differ from those of ["c1"]`) {
		t.Fatalf("warning = %q, expected one that names only the compared peer", warning)
	}
	cluster.writeIdentities(forked, 1)

	previous.crash()
	previous.isPreviousRelease = false
	previous.start()
	waitUntil(t, "the fork names both sides", func() bool {
		return strings.Contains(forked.node().Status().Divergence, `["c3"] differs from that of ["c1" "c2"]`)
	})
}

func TestEmptyDiskNamesWritesInDoubt(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                        string
		hasReleasedLog, isActivated bool
	}{
		{"log of v0.4.0", true, false},
		{"log of v0.4.0 after the activation", true, true},
		{"log of this release", false, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			cluster := newCluster(t, nil, "east")
			source := cluster.members[0]
			if testCase.hasReleasedLog {
				source.crash()
				appendReleasedLog(t, source, []uint64{0, 3})
				source.start()
			}
			if testCase.isActivated {
				_, err := source.commit("activate", encodeCommand(t, store.BuildActivation()))
				requireNoError(t, err)
			}
			barrier, err := source.commit("barrier", encodeCommand(t, &apiv1.Transaction{}))
			requireNoError(t, err)
			added := cluster.addMember("west")
			transaction := store.Put(added.object)
			transaction.ExpectedIndex = barrier.Index
			_, err = source.commit("add", encodeCommand(t, transaction))
			requireNoError(t, err)
			added.start()
			node := added.node()
			waitUntil(t, "the added member has joined", func() bool {
				hasJoined := make(chan bool, 1)
				node.replicaJobs <- func() { hasJoined <- node.joinDoubts == nil }
				return <-hasJoined
			})
			warning := node.DescribeWritesInDoubt()
			if isExpected := testCase.hasReleasedLog && !testCase.isActivated; strings.Contains(warning, `request_id="first"`) != isExpected || (warning != "") != isExpected {
				t.Errorf("warning = %q, expected one: %t", warning, isExpected)
			}
		})
	}
}
