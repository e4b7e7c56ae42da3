package core

// With HasVoterPerRegion the leader keeps one voter in each region, and the other controllers as learners. It only
// proposes Raft's single changes. No change gives a region a second voter, so a dead voter is demoted before its standby is
// promoted: if that region is lost between the two, the others still have quorum.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	// voterFailureTimeout is how long a voter may be without a current lease or a working disk before it is demoted. It exceeds a restart.
	voterFailureTimeout = 5 * time.Second
	// minPlacedVoterCount keeps each write on two disks.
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
	return isNeeded && c.isCurrent(member) && c.isMembershipSaved()
}

func (c *Core) isFailedVoter(member *peerv1.Member) bool {
	peer := c.findPeer(getController(member.RaftId))
	return peer != nil && c.uptime-max(peer.currentAt, c.election.electedAt) >= voterFailureTimeout && c.canDemote(member)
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

// findLaterVoters returns the voters of the reachable peer with the latest configuration, or nil unless that is ahead of this member.
// A voter that was demoted while it was away still counts itself, and no leader may be left to tell it.
func (c *Core) findLaterVoters() (voters *peerv1.Voters) {
	latestIndex := c.log.scheduled.index
	for _, peer := range c.peers {
		if c.isReachable(peer) && peer.status.MembershipIndex > latestIndex {
			latestIndex, voters = peer.status.MembershipIndex, peer.status.Voters
		}
	}
	return voters
}

// applyLaterRole returns member with the role that findLaterVoters gives it, if this member has no quorum. heldRaftID is the one that it reports.
func (c *Core) applyLaterRole(member *peerv1.Member, heldRaftID uint64) *peerv1.Member {
	voterIDs := c.findLaterVoters().GetControllerIds()
	if member == nil || len(voterIDs) == 0 || c.hasQuorum() {
		return member
	}
	isStandby := !slices.Contains(voterIDs, uint32(getController(member.RaftId)))
	return &peerv1.Member{RaftId: max(member.RaftId, heldRaftID), Learner: isStandby, Standby: isStandby}
}
