package consensus

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/transport"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	nodetransport "github.com/wirrin-logistics/holdfast/internal/wire/transport"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// addVoter commits and starts a new member, and waits until it votes beside running.
func (c *testCluster) addVoter(running ...*testMember) *testMember {
	added := c.addMember("west")
	_, err := running[0].commit("add-"+added.object.Name, encodeCommand(c.t, store.Put(added.object)))
	requireNoError(c.t, err)
	added.start()
	c.waitForVoters(append(slices.Clip(running), added)...)
	return added
}

// removeMember deletes removed through m, and stops it once Raft has removed it.
func (m *testMember) removeMember(removed *testMember) {
	name := removed.object.Name
	deletion := &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_CONTROLLER, Name: name}}}
	_, err := m.commit("remove-"+name, encodeCommand(m.t, deletion))
	requireNoError(m.t, err)
	waitUntil(m.t, name+" has left", func() bool {
		return !slices.ContainsFunc(m.node().Status().Members, func(member MemberStatus) bool { return member.Name == name })
	})
	removed.crash()
}

func TestMemberRejoinsAfterEveryPeerWasReplaced(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "central", "west")
	absent, running := cluster.members[2], slices.Clone(cluster.members[:2])
	absent.crash()
	for range 4 {
		running = append(running, cluster.addVoter(running...))
		running[2].removeMember(running[0])
		running = running[1:]
	}
	cluster.writeIdentities(running[0], 50)
	// The statements of the removed members must survive on disk.
	for _, member := range running {
		member.crash()
		member.start()
	}
	absent.start()
	cluster.waitForVoters(absent, running[0], running[1])
	running[0].crash()
	cluster.writeIdentities(absent, 1)
	cluster.checkAcknowledged(absent)
}

func TestDiskFromBeforeTheClusterGrewLeadsNoFork(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east")
	first := cluster.members[0]
	cluster.writeIdentities(first, 1)
	oldDisk := first.copyDisk()
	cluster.addVoter(first, cluster.addVoter(first))
	cluster.writeIdentities(first, 1)
	first.crash()
	first.disk = oldDisk
	first.start()
	cluster.writeIdentities(first, 1)
	cluster.checkAcknowledged(cluster.members...)
	cluster.waitForVoters(cluster.members...)
}

func TestSurvivorFencesRemovedMajority(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "east", "west")
	excluded, survivor := cluster.members[:2], cluster.members[2]
	for _, member := range excluded {
		member.crash()
	}
	waitUntil(t, "the recovery succeeds", func() bool {
		_, err := survivor.node().Recover(t.Context(), RecoveryOptions{Survivors: []string{"c3"}})
		return err == nil
	})
	for _, member := range excluded {
		survivor.removeMember(member)
		member.start()
	}
	for _, member := range excluded {
		waitUntil(t, member.object.Name+" is fenced", func() bool { return errors.Is(member.node().Err(), ErrFenced) })
	}
}

// sendHello connects to m with credentials, and returns what m answers to hello.
func (m *testMember) sendHello(credentials *pki.Credentials, hello *peerv1.Hello) io.Reader {
	secured, err := nodetransport.DialTLS(m.t.Context(), nodetransport.TCP{}, m.object.Address, credentials.ClientTLS(protocol.Peer, pki.RoleController))
	requireNoError(m.t, err)
	m.t.Cleanup(func() { _ = secured.NetConn().Close() })
	frame, err := transport.AppendMessage(nil, hello)
	requireNoError(m.t, err)
	_, err = secured.Write(frame)
	requireNoError(m.t, err)
	return secured
}

func TestOnlyACurrentMemberCanAttestAController(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, nil, "east", "central", "west")
	server, current, removed := cluster.members[0], cluster.members[1], cluster.members[2]
	earlierProof := server.node().MembershipProof()
	server.removeMember(removed)
	unknown, err := cluster.root.IssueController(9, "c9", nil, time.Now())
	requireNoError(t, err)
	attest := func(signer, subject *pki.Credentials) *wirev1.MembershipProof {
		statement := token.BuildMembership(1<<30, []*wirev1.ControllerInfo{{Id: subject.ID, NodeKey: subject.PublicKey(), IssuerKey: subject.Issuer.PublicKey()}})
		return &wirev1.MembershipProof{Statements: []*wirev1.MembershipStatement{token.SignMembership(signer.Key, signer.ClusterID, statement)}}
	}
	addEpoch := func(proof *wirev1.MembershipProof, signer *pki.Credentials) *wirev1.MembershipProof {
		proof.ClusterEpoch = core.NewEpoch(1, ids.Controller(signer.ID), nil, newRandom())
		signEpoch(signer, proof.ClusterEpoch)
		return proof
	}
	forged := attest(unknown, unknown)
	forged.Statements[0].SignerKey = current.credentials.PublicKey()
	for _, testCase := range []struct {
		name             string
		credentials      *pki.Credentials
		proof            *wirev1.MembershipProof
		expectedSnapshot bool
	}{
		{"root key alone", unknown, addEpoch(attest(unknown, unknown), unknown), false},
		{"root key with a forged signature", unknown, forged, false},
		{"attested by a removed controller", unknown, addEpoch(attest(removed.credentials, unknown), unknown), false},
		{"removed controller that attests itself", removed.credentials, addEpoch(attest(removed.credentials, removed.credentials), removed.credentials), false},
		{"removed controller with earlier statements", removed.credentials, earlierProof, false},
		{"attested by a current member", unknown, attest(current.credentials, unknown), true},
	} {
		// The first connection delivers the proof, and Status waits for the loop to take it.
		for range 2 {
			_, err = replica.VerifySnapshot(server.sendHello(testCase.credentials, &peerv1.Hello{Lane: peerv1.Lane_LANE_SNAPSHOT, Membership: testCase.proof}))
			server.node().Status()
		}
		if (err == nil) != testCase.expectedSnapshot {
			t.Errorf("%s: error = %v, expected a snapshot: %t", testCase.name, err, testCase.expectedSnapshot)
		}
	}
	server.removeMember(current)
	if _, err := replica.VerifySnapshot(server.sendHello(unknown, &peerv1.Hello{Lane: peerv1.Lane_LANE_SNAPSHOT})); err == nil {
		t.Error("a controller is still accepted after the removal of the member that attested it")
	}
	cluster.writeIdentities(server, 1)
}
