package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/majority"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// reconcileInterval spaces attempts. Raft refuses a change while another is unapplied.
const reconcileInterval = 500 * time.Millisecond

func (c *Core) findMember(id ids.Controller) *peerv1.Member {
	for _, member := range c.log.membership.GetMembers() {
		if getController(member.RaftId) == id {
			return member
		}
	}
	return nil
}

// findDesired returns the Controller object of member, or nil if that is deleted.
func (c *Core) findDesired(member *peerv1.Member) *wirev1.ControllerInfo {
	return findController(c.served.Controllers, getController(member.RaftId))
}

// listEligibleMembers returns the members of Raft, except for learners that are deleted and so will never vote.
func (c *Core) listEligibleMembers() []*peerv1.Member {
	return slices.DeleteFunc(slices.Clone(c.log.membership.GetMembers()), func(member *peerv1.Member) bool {
		return member.Learner && c.findDesired(member) == nil
	})
}

func (c *Core) listMemberIDs() []uint32 {
	var memberIDs []uint32
	for _, member := range c.listEligibleMembers() {
		memberIDs = append(memberIDs, uint32(getController(member.RaftId)))
	}
	return memberIDs
}

// listPossibleVoters returns the desired and the attested members, and those of the latest Raft configuration
// that this member or a peer holds. Any of them may have become a voter after an old disk was copied.
func (c *Core) listPossibleVoters() []ids.Controller {
	index, memberIDs := c.getLatestMembership()
	for _, peer := range c.peers {
		if peer.status.GetMembershipIndex() > index {
			index, memberIDs = peer.status.MembershipIndex, peer.status.MemberIds
		}
	}
	voters := append(convertControllerIDs(memberIDs), c.config.Self)
	for _, controller := range c.appendAttested(c.served.Controllers) {
		voters = append(voters, ids.Controller(controller.Id))
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

func isAnyMember(*peerv1.Member) bool { return true }

func (c *Core) countVoters(matches func(*peerv1.Member) bool) int {
	count := 0
	for _, member := range c.log.membership.GetMembers() {
		if !member.Learner && matches(member) {
			count++
		}
	}
	return count
}

// isIntact reports whether member is reachable, still holds its Raft ID and is not suspended.
func (c *Core) isIntact(member *peerv1.Member) bool {
	return c.reportsSuspension(member, peerv1.Suspension_SUSPENSION_NONE)
}

// reportsSuspension reports whether member is reachable, still holds its Raft ID and is in the given state.
func (c *Core) reportsSuspension(member *peerv1.Member, suspension peerv1.Suspension) bool {
	if member.RaftId == c.disk.metadata.RaftId {
		return c.getSuspension() == suspension
	}
	peer := c.findPeer(getController(member.RaftId))
	return c.isReachable(peer) && !peer.isDisconnected && peer.status.RaftId == member.RaftId && peer.status.Suspension == suspension
}

// countSpareVoters returns the intact voters beyond a majority, as if excluded were not a member.
func (c *Core) countSpareVoters(excluded *peerv1.Member) int {
	voterCount := c.countVoters(func(member *peerv1.Member) bool { return member != excluded })
	return c.countVoters(func(member *peerv1.Member) bool { return member != excluded && c.isIntact(member) }) - (voterCount/2 + 1)
}

// CheckRemoval returns an error if the voters that remain without the named controllers
// have no reachable majority, or are one that lacks a replacement or a second disk. Otherwise it returns
// the controllers on which the removal depends, which a concurrent removal must not take.
func (c *Core) CheckRemoval(names []string) (required []*wirev1.ControllerInfo, err error) {
	c.readClock()
	var vacatedRegions []string
	var reachable, unreachable []string
	for _, member := range c.log.membership.GetMembers() {
		switch controller := c.findDesired(member); {
		case controller == nil || member.Learner:
		case slices.Contains(names, controller.Name):
			vacatedRegions = append(vacatedRegions, controller.Region)
		case c.isIntact(member) && !c.hasStalledDisk(member):
			reachable, required = append(reachable, controller.Name), append(required, controller)
		default:
			unreachable = append(unreachable, controller.Name)
		}
	}
	isRemoved := func(controller *wirev1.ControllerInfo) bool { return slices.Contains(names, controller.Name) }
	remaining := slices.DeleteFunc(slices.Clone(c.served.Controllers), isRemoved)
	findKeptLearner := func(matches func(*wirev1.ControllerInfo) bool) *wirev1.ControllerInfo {
		for _, member := range c.listEligibleMembers() {
			if controller := c.findDesired(member); member.Learner && !isRemoved(controller) && matches(controller) && c.isServing(member) {
				return controller
			}
		}
		return nil
	}
	removesLearner := slices.ContainsFunc(c.listEligibleMembers(), func(member *peerv1.Member) bool { return member.Learner && isRemoved(c.findDesired(member)) })
	switch {
	// The state machine refuses to remove the last controller.
	case len(remaining) == 0 || len(vacatedRegions) == 0 && (!removesLearner || len(remaining) == 1):
		return nil, nil
	case len(vacatedRegions) == 0 && len(reachable)+len(unreachable) >= minPlacedVoterCount:
	case len(vacatedRegions) == 0:
		secondDisk := findKeptLearner(func(*wirev1.ControllerInfo) bool { return true })
		if secondDisk == nil {
			return nil, apierror.New(apierror.Conflict, "removing %q would leave the only voter without a second disk; first start another controller, "+
				"and wait until `cluster status` shows it as ready, or remove the controllers that are down", names)
		}
		required = append(required, secondDisk)
	case len(reachable)+len(unreachable) == 0:
		return nil, apierror.New(apierror.Conflict, "removing %q would leave no voter; start another controller, and wait until `cluster status` shows that it votes", names)
	case len(reachable) <= len(unreachable):
		return nil, apierror.New(apierror.Conflict, "removing %q would leave no majority: reachable_voters=%q unreachable_voters=%q; first start or remove a voter that is unreachable or has a stalled disk",
			names, reachable, unreachable)
	case majority.CountSpare(required, len(reachable)+len(unreachable), c.isSilent) < 0:
		return nil, apierror.New(apierror.Conflict, "removing %q would leave no majority, because the voters %q do not reach each other; first restore the network between them", names, reachable)
	case len(reachable) < minPlacedVoterCount && len(remaining) > 1:
		replacement := findKeptLearner(func(learner *wirev1.ControllerInfo) bool { return slices.Contains(vacatedRegions, learner.Region) })
		if replacement == nil {
			return nil, apierror.New(apierror.Conflict, "removing %q would leave %q as the only voter beside other controllers; "+
				"first start a controller that can replace it and wait until `cluster status` shows that as ready, or remove the controllers that do not vote", names, reachable[0])
		}
		required = append(required, replacement)
	}
	return required, nil
}

// isSilent reports whether the peer receiver has said that it gets no message from sender.
func (c *Core) isSilent(sender, receiver *wirev1.ControllerInfo) bool {
	peer := c.findPeer(ids.Controller(receiver.Id))
	return peer != nil && slices.Contains(peer.status.GetSilentIds(), sender.Id)
}

// hasStalledDisk requires an intact member.
func (c *Core) hasStalledDisk(member *peerv1.Member) bool {
	if member.RaftId == c.disk.metadata.RaftId {
		return c.isDiskStalled()
	}
	return c.findPeer(getController(member.RaftId)).status.DiskStalled
}

// isCurrent reports whether member is a peer that has recently renewed its lease.
func (c *Core) isCurrent(member *peerv1.Member) bool {
	peer := c.findPeer(getController(member.RaftId))
	return peer != nil && c.isIntact(member) && peer.status.Quorum && !peer.status.DiskStalled
}

// isServing is isCurrent for any member, this one included.
func (c *Core) isServing(member *peerv1.Member) bool {
	if member.RaftId == c.disk.metadata.RaftId {
		return c.hasQuorum() && !c.isDiskStalled()
	}
	return c.isCurrent(member)
}

// canJoin reports whether the member asks for a Raft ID. It copies the state
// first, so that it can soon vote once its old ID is removed.
func (c *Core) canJoin() bool {
	return c.disk.metadata.RaftId == 0 && c.served.Index > 0 && GetEpochNumber(c.served.Index) == c.disk.metadata.Epoch.GetNumber()
}

// observeMembership adopts a Raft ID that was committed for this process, or
// gives up one that was removed.
func (c *Core) observeMembership(status *peerv1.Status) {
	metadata := c.disk.metadata
	switch {
	case metadata.RaftId != 0 && status.NextGeneration > getGeneration(metadata.RaftId) && status.YourRaftId != metadata.RaftId:
		c.discardIdentity("its Raft ID was removed from the cluster")
	case c.canJoin() && status.YourJoinToken == c.joinToken:
		c.config.Logger.Info("joined as a learner", "generation", getGeneration(status.YourRaftId))
		metadata.RaftId = status.YourRaftId
		c.joinToken = c.drawNonce()
		c.replaceLog(position{}, nil)
		c.adoptNewIdentity()
		c.startRaft()
	}
}

// reconcileMembers makes the leader move Raft one step toward the committed Controller objects.
func (c *Core) reconcileMembers() {
	if !c.election.isLeader || c.now < c.nextReconcileAt || len(c.served.Controllers) == 0 {
		return
	}
	isNotStarved := func(member *peerv1.Member) bool { return !c.findPeer(getController(member.RaftId)).status.Starved }
	mustTransfer := c.isDiskStalled() || findController(c.served.Controllers, c.config.Self) == nil
	if (mustTransfer || c.tickDelay >= leaderTickDelayLimit) && c.transferToCurrentVoter(isNotStarved) || mustTransfer && c.transferToCurrentVoter(isAnyMember) {
		return
	}
	if !c.hasApplied(position{term: c.getTerm()}) {
		return
	}
	for _, member := range c.log.membership.Members {
		id := getController(member.RaftId)
		switch {
		case id == c.config.Self:
		case findController(c.served.Controllers, id) == nil:
			if c.countSpareVoters(member) >= 0 && !c.leavesVoterBesideLearners(member) {
				c.proposeMembership(raftpb.ConfChangeRemoveNode, member)
				return
			}
		case c.requestsNewRaftID(member):
			c.disk.metadata.ReplacedRaftId = member.RaftId
			c.markMetadataDirty()
			c.proposeMembership(raftpb.ConfChangeRemoveNode, member)
			return
		}
	}
	for _, controller := range c.served.Controllers {
		id := ids.Controller(controller.Id)
		if peer := c.findPeer(id); c.findMember(id) == nil && c.isJoining(peer) {
			c.proposeMembership(raftpb.ConfChangeAddLearnerNode, &peerv1.Member{
				RaftId:  buildRaftID(c.log.membership.NextGeneration, id),
				Learner: true, Standby: c.served.HasVoterPerRegion, JoinToken: peer.status.JoinToken, Controller: controller,
			})
			return
		}
	}
	c.placeVoters()
}

// requestsNewRaftID reports whether member's controller is reachable, and has lost the Raft ID of member.
func (c *Core) requestsNewRaftID(member *peerv1.Member) bool {
	peer := c.findPeer(getController(member.RaftId))
	return c.isReachable(peer) && peer.status.JoinToken != 0 && peer.status.JoinToken != member.JoinToken
}

// leavesVoterBesideLearners reports whether the removal of member would leave one voter, and a learner. Raft would then
// commit the entries that only that voter has stored, so a promotion must come first.
func (c *Core) leavesVoterBesideLearners(member *peerv1.Member) bool {
	return !member.Learner && c.countVoters(isAnyMember) == minPlacedVoterCount && slices.ContainsFunc(c.listEligibleMembers(), (*peerv1.Member).GetLearner)
}

// transferToCurrentVoter starts a transfer to a current voter that matches, and reports whether there is one.
func (c *Core) transferToCurrentVoter(matches func(*peerv1.Member) bool) bool {
	var candidates []uint64
	for _, member := range c.log.membership.Members {
		if !member.Learner && c.isCurrent(member) && c.findDesired(member) != nil && matches(member) {
			candidates = append(candidates, member.RaftId)
		}
	}
	if len(candidates) == 0 {
		return false
	}
	c.nextReconcileAt = c.now.Add(2 * electionTimeout)
	c.raft.TransferLeader(candidates[c.config.Random.IntN(len(candidates))])
	return true
}

func (c *Core) proposeMembership(changeType raftpb.ConfChangeType, member *peerv1.Member) {
	c.nextReconcileAt = c.now.Add(reconcileInterval)
	current := c.log.membership
	next := &peerv1.Membership{Members: slices.Clone(current.Members), NextGeneration: max(current.NextGeneration, getGeneration(member.RaftId)+1)}
	// A change of role keeps the order, and so the MembershipRecord.
	switch i := slices.IndexFunc(next.Members, func(other *peerv1.Member) bool { return other.RaftId == member.RaftId }); {
	case changeType == raftpb.ConfChangeRemoveNode:
		next.Members = slices.Delete(next.Members, i, i+1)
	case i >= 0:
		next.Members[i] = member
	default:
		next.Members = append(next.Members, member)
	}
	context, err := next.MarshalVT()
	assertNoError(err)
	c.config.Logger.Info("proposing a membership change", "change", changeType, "member", member.Controller.GetName())
	// A dropped proposal is repeated after reconcileInterval.
	_ = c.raft.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: new(member.RaftId), Context: context})
}
