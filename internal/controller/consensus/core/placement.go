package core

// With HasVoterPerRegion the leader keeps one voter in each region, and the other controllers as learners. It only
// proposes Raft's single changes. No change gives a region a second voter, so a dead voter is demoted before its standby is
// promoted: if that region is lost between the two, the others still have quorum. Without such a replacement, a voter
// keeps its vote while it is one of three, or while any member has messages from it.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	// voterFailureTimeout is how long a voter may be without a current lease or a working disk before a standby replaces it. It exceeds a restart.
	voterFailureTimeout = 5 * time.Second
	// minPlacedVoterCount is the least number of voters that a demotion or a removal leaves beside a learner.
	minPlacedVoterCount = 2
	// minPlacedRegionCount is the number of regions from which one voter in each survives the loss of any.
	minPlacedRegionCount = 3
)

// placeVoters proposes at most one change. It requires a leader that has applied an entry of its term.
func (c *Core) placeVoters() {
	members, isPerRegion := c.log.membership.Members, c.served.HasVoterPerRegion
	proposeFirst := func(changeType raftpb.ConfChangeType, matches func(*peerv1.Member) bool) bool {
		i := slices.IndexFunc(members, matches)
		if i < 0 {
			return false
		}
		changed := members[i].CloneVT()
		changed.Learner = changeType == raftpb.ConfChangeAddLearnerNode
		changed.Standby = changed.Learner
		c.proposeMembership(changeType, changed)
		return true
	}
	switch {
	case isPerRegion && proposeFirst(raftpb.ConfChangeAddLearnerNode, c.isFailedVoter):
	case proposeFirst(raftpb.ConfChangeAddNode, c.isDueForPromotion):
	case isPerRegion:
		proposeFirst(raftpb.ConfChangeAddLearnerNode, c.isSurplus)
	}
}

// countVotersByRegion omits deleted controllers.
func (c *Core) countVotersByRegion() map[string]int {
	counts := make(map[string]int)
	for _, member := range c.log.membership.Members {
		if controller := c.findDesired(member); controller != nil && !member.Learner {
			counts[controller.Region]++
		}
	}
	return counts
}

func (c *Core) isDueForPromotion(member *peerv1.Member) bool {
	controller := c.findDesired(member)
	if controller == nil || !member.Learner {
		return false
	}
	isNeeded := !c.served.HasVoterPerRegion || c.countVotersByRegion()[controller.Region] == 0
	return isNeeded && c.canPromote(member)
}

func (c *Core) canPromote(member *peerv1.Member) bool {
	return member.Learner && c.isCurrent(member) && c.allowsPromotion()
}

// isFailedVoter reports whether member is a voter that a standby can replace, or one of more than three that every reachable member has lost.
func (c *Core) isFailedVoter(member *peerv1.Member) bool {
	peer, controller := c.findPeer(getController(member.RaftId)), c.findDesired(member)
	if peer == nil || controller == nil || !c.canDemote(member) {
		return false
	}
	hasTimedOut := func(since time.Duration) bool {
		return c.uptime-max(since, c.election.electedAt) >= voterFailureTimeout
	}
	hasReplacement := slices.ContainsFunc(c.log.membership.Members, func(other *peerv1.Member) bool {
		return c.findDesired(other).GetRegion() == controller.Region && c.canPromote(other)
	})
	if hasReplacement {
		return hasTimedOut(peer.currentAt)
	}
	// Two voters would need a forced recovery after the loss of either disk. See journal/voter-demotion.md.
	return c.countVoters(isAnyMember) > minPlacedRegionCount && hasTimedOut(peer.observedAt)
}

// isSurplus reports whether member should become a standby: a second voter of its region, or a learner that awaits no promotion.
// While the voters are in fewer than three regions, one of those is needed for quorum anyway, and further voters only add tolerance.
func (c *Core) isSurplus(member *peerv1.Member) bool {
	controller := c.findDesired(member)
	if controller == nil || member.Learner {
		return controller != nil && !member.Standby
	}
	counts := c.countVotersByRegion()
	if len(counts) < minPlacedRegionCount || counts[controller.Region] < 2 {
		return false
	}
	// The region must keep a voter that works.
	return c.canDemote(member) && c.countVoters(func(other *peerv1.Member) bool {
		return other != member && c.findDesired(other).GetRegion() == controller.Region && c.isServing(other)
	}) > 0
}

// canDemote reports whether member is a peer that votes, and the other voters have a serving majority.
func (c *Core) canDemote(member *peerv1.Member) bool {
	if member.Learner || member.RaftId == c.disk.metadata.RaftId {
		return false
	}
	remainingCount := c.countVoters(isAnyMember) - 1
	servingCount := c.countVoters(func(other *peerv1.Member) bool { return other != member && c.isServing(other) })
	return remainingCount >= minPlacedVoterCount && servingCount > remainingCount/2
}

// describeVoters returns Status.voters.
func (c *Core) describeVoters() *peerv1.Voters {
	var controllerIDs []uint32
	var hasStandby, hasSoleVoter bool
	for _, membership := range c.listLoggedMemberships() {
		voterIDs := buildConfState(membership).Voters
		for _, raftID := range voterIDs {
			controllerIDs = append(controllerIDs, uint32(getController(raftID)))
		}
		hasStandby = hasStandby || slices.ContainsFunc(membership.GetMembers(), (*peerv1.Member).GetStandby)
		hasSoleVoter = hasSoleVoter || len(voterIDs) == 1
	}
	switch {
	case !hasStandby:
		return nil
	case hasSoleVoter:
		controllerIDs = nil
	}
	slices.Sort(controllerIDs)
	return &peerv1.Voters{ControllerIds: slices.Compact(controllerIDs), LacksMajority: !c.hasReachableMajority()}
}

// describeCommittedVoters returns Status.committed_voters.
func (c *Core) describeCommittedVoters() *peerv1.Voters {
	return &peerv1.Voters{ControllerIds: c.listVoterIDs(), LacksMajority: !c.hasReachableMajority()}
}

// listVoterIDs returns the sorted controller IDs of the voters.
func (c *Core) listVoterIDs() (controllerIDs []uint32) {
	for _, member := range c.log.membership.GetMembers() {
		if !member.Learner {
			controllerIDs = append(controllerIDs, uint32(getController(member.RaftId)))
		}
	}
	slices.Sort(controllerIDs)
	return controllerIDs
}

// getReportedVoters returns the voters in status, or nil if its sender has no standby and the same voters as this member.
func (c *Core) getReportedVoters(status *peerv1.Status) *peerv1.Voters {
	committedIDs := status.GetCommittedVoters().GetControllerIds()
	if len(status.GetVoters().GetControllerIds()) > 0 || len(committedIDs) == 0 || slices.Equal(committedIDs, c.listVoterIDs()) {
		return status.GetVoters()
	}
	return status.CommittedVoters
}

// findLaterStatus returns that of the running peer with the latest configuration, or nil unless that is ahead of this member.
// A member that was away during a change still counts the earlier voters, one with an empty disk counts none, and no leader may be left to tell them.
func (c *Core) findLaterStatus() (latest *peerv1.Status) {
	latestIndex := c.log.scheduled.index
	for _, peer := range c.peers {
		if c.hasRecentStatus(peer) && peer.status.MembershipIndex > latestIndex {
			latestIndex, latest = peer.status.MembershipIndex, peer.status
		}
	}
	return latest
}

func (c *Core) findLaterVoters() *peerv1.Voters { return c.getReportedVoters(c.findLaterStatus()) }

// findLaterMember is findMember with the role that findLaterStatus gives, if this member has no quorum. heldRaftID is the one that the controller reports, or 0.
func (c *Core) findLaterMember(id ids.Controller, heldRaftID uint64) *peerv1.Member {
	member, later := c.findMember(id), c.findLaterStatus()
	voterIDs := c.getReportedVoters(later).GetControllerIds()
	if len(voterIDs) == 0 || c.hasQuorum() || member == nil && !slices.Contains(later.MemberIds, uint32(id)) {
		return member
	}
	isLearner := !slices.Contains(voterIDs, uint32(id))
	return &peerv1.Member{
		RaftId:  max(member.GetRaftId(), heldRaftID, buildRaftID(1, id)),
		Learner: isLearner, Standby: isLearner && (member.GetStandby() || c.served.HasVoterPerRegion),
	}
}
