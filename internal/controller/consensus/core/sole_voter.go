package core

// Once a second controller has joined the cluster epoch, no entry commits on one disk. Any majority of several voters has two.
// A sole voter therefore passes Raft its own acknowledgement of an entry only after that of a learner.

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// isSoleVoter returns Status.is_sole_voter.
func (c *Core) isSoleVoter() bool {
	return c.countVoters(isAnyMember) == 1 && !slices.ContainsFunc(c.listLoggedMemberships(), func(membership *peerv1.Membership) bool {
		return !slices.Equal(buildConfState(membership).Voters, []uint64{c.disk.metadata.RaftId})
	})
}

// leadsAsSoleVoter proves as much about the log as a renewal, which itself waits for a learner that needs this proof.
func (c *Core) leadsAsSoleVoter() bool { return c.election.isLeader && c.isSoleVoter() }

// needsSecondDisk reports whether this member is the only voter, and has a learner or is replacing the Raft ID of one.
func (c *Core) needsSecondDisk() bool {
	if own := c.findMember(c.config.Self); own == nil || own.Learner || c.countVoters(isAnyMember) != 1 {
		return false
	}
	return len(c.listEligibleMembers()) > 1 || slices.ContainsFunc(c.peers, c.isRejoining)
}

// isRejoining reports whether this leader has proposed to remove p's lost Raft ID, and has not yet added the next.
func (c *Core) isRejoining(p *peer) bool {
	return p.lostRaftID != 0 && findController(c.served.Controllers, p.id) != nil && c.findMember(p.id).GetRaftId() <= p.lostRaftID
}

// canStoreEntries reports whether member is a reachable learner with a working disk, which holds its Raft ID or is about to.
func (c *Core) canStoreEntries(member *peerv1.Member) bool {
	peer := c.findPeer(getController(member.RaftId))
	if !member.Learner || !c.isReachable(peer) || peer.isDisconnected || peer.status.DiskStalled {
		return false
	}
	return c.isIntact(member) || peer.status.JoinToken != 0 && peer.status.JoinToken == member.JoinToken
}

// lacksSecondDisk reports whether this member is the only voter, and no write can commit.
func (c *Core) lacksSecondDisk() bool {
	if !c.needsSecondDisk() {
		return false
	}
	return c.record.err != nil && c.hasUnrecordedGrowth() || !slices.ContainsFunc(c.listEligibleMembers(), c.canStoreEntries)
}

// findSecondDiskIndex returns the greatest index that may commit if needsSecondDisk.
func (c *Core) findSecondDiskIndex() (index uint64) {
	members := c.listEligibleMembers()
	// A learner that has lost its disk can acknowledge nothing until two changes have committed. No write is acknowledged meanwhile.
	awaitsChange := slices.ContainsFunc(members, c.requestsNewRaftID) || slices.ContainsFunc(c.peers, func(p *peer) bool { return c.isRejoining(p) && c.isReachable(p) })
	if awaitsChange && c.lacksSecondDisk() && len(c.requests.writes) == 0 {
		return c.log.getLastIndex()
	}
	if c.hasUnrecordedGrowth() {
		return 0
	}
	c.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if slices.ContainsFunc(members, func(member *peerv1.Member) bool { return member.Learner && member.RaftId == raftID }) {
			index = max(index, progress.Match)
		}
	})
	return index
}

// acknowledgeOwnAppend passes Raft as much of electionState.ownAppend as may commit.
func (c *Core) acknowledgeOwnAppend() {
	own := c.election.ownAppend
	if own == nil {
		return
	}
	index := own.GetIndex()
	if c.needsSecondDisk() {
		index = min(index, c.findSecondDiskIndex())
	}
	if index == own.GetIndex() {
		c.election.ownAppend = nil
	}
	// Raft ignores the response once its term has ended.
	_ = c.raft.Step(&raftpb.Message{Type: own.Type, From: own.From, To: own.To, Term: own.Term, Index: &index})
}

// checkSoleVoterLog gives up the Raft ID of a sole voter whose log lacks committed entries that no peer can supply.
// It has stored every such entry, so its disk is an old copy, and only a forced recovery can help.
func (c *Core) checkSoleVoterLog() {
	if c.witness.verified && c.history.getTail().index > c.log.getLastIndex() && c.isSoleVoter() && c.isAwaitingWitness() {
		c.witness.isRolledBack = true
		c.discardIdentity("it is the only voter, and a peer holds committed entries that this disk lacks")
	}
}
