package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestMemberWithEmptyOrOldDiskRejoinsUnderNewRaftID(t *testing.T) {
	t.Parallel()
	for name, copyDisk := range map[string]func(*testMember) vfs.FS{
		"empty": func(*testMember) vfs.FS { return vfs.NewCrashableMem() },
		"old":   (*testMember).copyDisk,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newCluster(t, nil, "east", "central", "west")
			member := cluster.members[2]
			replacement, oldRaftID := copyDisk(member), member.node().DiskCounter().RaftId
			cluster.writeIdentities(member, 100)
			member.crash()
			member.disk = replacement
			member.listen()
			member.start()
			requireError(t, member.checkLogin(), apierror.NotReady)
			cluster.waitForVoters(cluster.members...)
			if raftID := member.node().DiskCounter().RaftId; raftID <= oldRaftID {
				t.Errorf("raftID = %x, expected more than %x", raftID, oldRaftID)
			}
			cluster.members[0].crash()
			cluster.writeIdentities(member, 1)
			cluster.checkAcknowledged(cluster.members[1:]...)
		})
	}
}

func TestRouterWitnessKeepsOldDiskFromServing(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east")
	member := cluster.members[0]
	oldDisk := member.copyDisk()
	cluster.writeIdentities(member, 1)
	heard := member.node().DiskCounter()

	forged := heard.CloneVT()
	forged.RaftId++
	member.node().ObserveRouter(1, &wirev1.WitnessReport{GreatestCounter: forged})
	member.node().ObserveRouter(1, &wirev1.WitnessReport{GreatestCounter: heard})
	cluster.checkAcknowledged(member)

	member.crash()
	member.disk = oldDisk
	member.start()
	member.node().ObserveRouter(1, &wirev1.WitnessReport{GreatestCounter: heard})
	waitUntil(t, "the member gives up its Raft ID", func() bool { return member.node().Status().Members[0].Role == "joining" })
	requireError(t, member.checkLogin(), apierror.NotReady)
	_, err := member.node().Write(t.Context(), "refused", encodeIdentity(t, "refused"), 0)
	requireError(t, err, apierror.NoQuorum)

	_, err = member.node().Recover(t.Context(), RecoveryOptions{Survivors: []string{"c1"}})
	requireNoError(t, err)
	requireNoError(t, member.checkLogin())
}

func TestMembershipFollowsControllerObjects(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "central")
	leader, follower := cluster.members[0], cluster.members[1]
	cluster.transferLeader(leader)
	added := cluster.addMember("west")
	added.start()
	time.Sleep(time.Second)
	if index := added.store.Current().Index(); index != 0 {
		t.Fatalf("a controller that is not in the configuration copied the state up to index=%d", index)
	}

	_, err := follower.commit("add", encodeCommand(t, store.Put(added.object)))
	requireNoError(t, err)
	cluster.waitForVoters(cluster.members...)

	for _, removed := range []*testMember{leader, follower} {
		deletion := &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: removed.object.Name}}}
		_, err = added.commit("remove-"+removed.object.Name, encodeCommand(t, deletion))
		requireNoError(t, err)
	}
	cluster.waitForVoters(added)
	cluster.writeIdentities(added, 1)
	if leader.hasIdentity(cluster.acknowledged[0]) || follower.hasIdentity(cluster.acknowledged[0]) {
		t.Error("a removed controller still receives writes")
	}
}

func TestPeerConnectionNeedsCommittedKeys(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "west")
	server, peer := cluster.members[0], cluster.members[1]
	otherKeys, err := cluster.root.IssueController(peer.object.Id, peer.object.Name, nil, time.Now())
	requireNoError(t, err)
	device, err := peer.credentials.IssueCredentials(pki.RoleIdentity, peer.object.Id, peer.object.Name, peer.credentials.Key, time.Now())
	requireNoError(t, err)
	for _, testCase := range []struct {
		name             string
		credentials      *pki.Credentials
		expectedSnapshot bool
	}{
		{"committed controller", peer.credentials, true},
		{"controller with other keys", otherKeys, false},
		{"identity with the controller's ID and key", device, false},
	} {
		if _, err := replica.VerifySnapshot(server.sendHello(testCase.credentials, &peerv1.Hello{Lane: peerv1.Lane_LANE_SNAPSHOT})); (err == nil) != testCase.expectedSnapshot {
			t.Errorf("%s: error = %v, expected a snapshot: %t", testCase.name, err, testCase.expectedSnapshot)
		}
	}
}

func TestMovedMembersFindEachOtherThroughAPeer(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, fiveRegions...)
	for _, member := range cluster.members[:4] {
		member.crash()
		member.listen()
	}
	for _, member := range cluster.members[:4] {
		member.start()
	}
	cluster.waitForVoters(cluster.members...)
}

// A controller's deletion revokes its issuer at once, and Raft may still need its vote to remove it.
func TestVoterWithRevokedIssuerIsDialedUntilRaftRemovesIt(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "west")
	remaining, leaving := cluster.members[0], cluster.members[1]
	remaining.crash()
	informed := *remaining.credentials
	informed.RevokedIssuers = [][]byte{leaving.object.IssuerKey}
	remaining.credentials = &informed
	remaining.start()
	_, err := remaining.commit("remove", encodeCommand(t, &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: leaving.object.Name}}}))
	requireNoError(t, err)
	cluster.waitForVoters(remaining)
	cluster.writeIdentities(remaining, 1)
	if leaving.hasIdentity(cluster.acknowledged[0]) {
		t.Error("the removed controller still receives writes")
	}
}
