package core

// Once a second controller has joined the cluster epoch, no entry commits on one disk. Any majority of several voters has two.
// A sole voter therefore passes Raft its own acknowledgement of an entry only after that of a learner.
//
// Raft sends nothing to a controller that asks for a Raft ID, and assigning one takes a commit. So without a learner, the voter passes
// a standby that has lost its disk its durable entries as committed ones, which only the loss of its own disk could undo, and counts that copy.
// No other controller gets them, because an old copy of the voter's disk would not wait for it.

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
	return len(c.listEligibleMembers()) > 1 || c.isReplacingRaftID()
}

// isReplacingRaftID reports whether this member has proposed to remove a lost Raft ID, and its holder has no next one yet.
func (c *Core) isReplacingRaftID() bool {
	raftID := c.disk.metadata.ReplacedRaftId
	return findController(c.served.Controllers, getController(raftID)) != nil && c.findMember(getController(raftID)).GetRaftId() <= raftID
}

// canStoreEntries reports whether member is a reachable learner with a working disk, which answers under its Raft ID or is about to hold it.
func (c *Core) canStoreEntries(member *peerv1.Member) bool {
	peer := c.findPeer(getController(member.RaftId))
	if !member.Learner || !c.isReachable(peer) || peer.isDisconnected || peer.status.DiskStalled {
		return false
	}
	if peer.status.JoinToken != 0 {
		return peer.status.JoinToken == member.JoinToken
	}
	// The voter's own rounds need no peer, so they do not show that its messages arrive.
	isUnresponsive := c.election.isLeader && c.uptime-max(peer.respondedAt, c.election.electedAt) > inFlightTimeout
	return c.isIntact(member) && !isUnresponsive
}

// lacksSecondDisk reports whether this member is the only voter, and no write can commit.
func (c *Core) lacksSecondDisk() bool {
	if !c.needsSecondDisk() {
		return false
	}
	return c.record.err != nil && c.hasUnrecordedGrowth() || !slices.ContainsFunc(c.listEligibleMembers(), c.canStoreEntries)
}

// isJoining reports whether p is a reachable controller of the cluster that asks for a Raft ID.
func (c *Core) isJoining(p *peer) bool {
	return c.isReachable(p) && p.status.JoinToken != 0 && findController(c.served.Controllers, p.id) != nil
}

// isRejoining reports whether p asks for a Raft ID in place of one that it has lost.
func (c *Core) isRejoining(p *peer) bool {
	return c.isJoining(p) && (c.findMember(p.id) != nil || c.isReplacingRaftID() && getController(c.disk.metadata.ReplacedRaftId) == p.id)
}

// sendUncommittedEntries follows each Status of receiver, which shows how much it has stored.
func (c *Core) sendUncommittedEntries(receiver *peer) {
	own := c.election.ownAppend
	if own == nil || !c.isRejoining(receiver) || receiver.index < c.log.scheduled.index || receiver.index >= own.GetIndex() {
		return
	}
	if own.GetTerm() != c.getTerm() || !c.leadsAsSoleVoter() || !c.lacksSecondDisk() || c.hasUnrecordedGrowth() {
		return
	}
	if c.admitReply(receiver, &receiver.lane.catchUpReply, position{index: receiver.index}) {
		entries, err := c.log.Entries(receiver.index+1, own.GetIndex()+1, maxCatchUpSize)
		assertNoError(err)
		receiver.sentIndex = entries[len(entries)-1].GetIndex()
		c.sendMessage(receiver, &peerv1.Message{Body: &peerv1.Message_CatchUpReply{CatchUpReply: &peerv1.CatchUpReply{Entries: convertEntries(entries)}}})
	}
}

// findSecondDiskIndex returns the greatest index that may commit if needsSecondDisk.
func (c *Core) findSecondDiskIndex() (index uint64) {
	if c.hasUnrecordedGrowth() {
		return 0
	}
	for _, p := range c.peers {
		index = max(index, min(p.sentIndex, p.index))
	}
	members := c.listEligibleMembers()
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
