package consensus

import (
	"bytes"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const membershipRetryDelay = time.Second

// membershipState holds the signed statements with which a node that missed a
// membership change can authenticate the new members. It belongs to runLoop.
type membershipState struct {
	// committed lists the served controllers, with the index from which this node has served them in the cluster epoch.
	committed *wirev1.MembershipStatement
	// statements is a result of token.MergeMemberships.
	statements     []*wirev1.MembershipStatement
	revokedIssuers [][]byte
}

// membershipView is the part of membershipState that other goroutines read. It is immutable.
type membershipView struct {
	statements []*wirev1.MembershipStatement
	// attested are the members at a later index than the served one, if a statement proves any.
	attested []*wirev1.MemberKeys
}

// MembershipProof returns what this node shows to one that may have missed a change. The caller must not modify it.
func (n *Node) MembershipProof() *wirev1.MembershipProof {
	return &wirev1.MembershipProof{ClusterEpoch: n.ClusterEpoch(), Statements: n.membership.Load().statements}
}

// loadMemberships continues without a damaged file, because peers supply the statements again.
func (n *Node) loadMemberships() {
	stored, err := n.directory.ReadMemberships()
	if err != nil {
		n.options.Logger.Warn("cannot read the signed membership statements; peers will replace them", "error", err)
	}
	credentials := n.options.Credentials
	n.loop.membership = membershipState{statements: token.MergeMemberships(credentials.ClusterID, nil, stored), revokedIssuers: credentials.RevokedIssuers}
	n.membership.Store(&membershipView{statements: n.loop.membership.statements})
}

// handleApplied passes report to the core, and signs its controllers if they have changed.
func (n *Node) handleApplied(report replica.Report) {
	n.core.HandleApplied(report)
	state, served := &n.loop.membership, token.BuildMembership(report.Index, report.Controllers)
	describesServed := func(statement *wirev1.MembershipStatement) bool {
		return statement != nil && statement.Index <= served.Index && GetEpochNumber(statement.Index) == GetEpochNumber(served.Index) &&
			slices.EqualFunc(statement.Members, served.Members, (*wirev1.MemberKeys).EqualVT)
	}
	if describesServed(state.committed) {
		return
	}
	// A restart keeps the index. An old disk that has led alone may have passed that of the change which it lacks.
	for _, statement := range state.statements {
		if state.committed == nil && bytes.Equal(statement.SignerKey, n.options.Credentials.PublicKey()) && describesServed(statement) {
			served.Index = statement.Index
		}
	}
	state.committed = served
	n.updateMemberships(nil)
}

// updateMemberships stores received and this node's own statement, and tells the core which members they attest.
func (n *Node) updateMemberships(received []*wirev1.MembershipStatement) {
	state, credentials := &n.loop.membership, n.options.Credentials
	isSelf := func(member *wirev1.MemberKeys) bool { return member.Id == credentials.ID }
	// A joining node has not authenticated the source of its state.
	if !n.loop.joining && slices.ContainsFunc(state.committed.GetMembers(), isSelf) {
		received = append([]*wirev1.MembershipStatement{token.SignMembership(credentials.Key, credentials.ClusterID, state.committed)}, received...)
	}
	state.statements = token.MergeMemberships(credentials.ClusterID, state.statements, received)
	attested := token.ListAttestedMembers(state.committed, state.statements, state.revokedIssuers)
	n.core.SetAttestedMembers(attested)
	previous := n.membership.Swap(&membershipView{state.statements, attested})
	if !slices.Equal(previous.statements, state.statements) {
		select {
		case n.membershipChanged <- struct{}{}:
		default:
		}
	}
}

// observeProof takes the proof of another controller. Unless that isMember, only what trusted keys have signed counts.
func (n *Node) observeProof(proof *wirev1.MembershipProof, isMember bool) {
	// The signatures are verified here first, so that forged ones cost the loop nothing.
	statements := token.MergeMemberships(n.options.Credentials.ClusterID, n.membership.Load().statements, proof.Statements)
	n.enqueue(func() {
		if state := &n.loop.membership; !isMember {
			statements = token.TraceMemberships(state.committed, statements, state.revokedIssuers)
		}
		n.updateMemberships(statements)
		if epoch := proof.ClusterEpoch; epoch.GetNumber() > n.ClusterEpoch().GetNumber() && (isMember || n.verifyEpoch(epoch)) {
			n.core.ObserveEpoch(epoch)
		}
	})
}

func (n *Node) runMembershipWriter() {
	var retry <-chan time.Time
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.membershipChanged:
		case <-retry:
		}
		err := n.directory.WriteMemberships(n.membership.Load().statements)
		if err != nil && retry == nil {
			n.options.Logger.Warn("cannot store the signed membership statements; retrying", "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(membershipRetryDelay)
		}
	}
}

func (n *Node) saveMembershipRecord(record core.MembershipRecord) {
	if n.options.SaveMembership != nil {
		if err := n.options.SaveMembership(pki.RaftMembership(record)); err != nil {
			n.enqueue(func() { n.core.HandleMembershipError(err) })
			return
		}
	}
	n.enqueue(func() { n.core.HandleMembershipSaved(record) })
}
