package core

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/majority"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Role is a controller's part in Raft.
type Role string

// A controller moves from RoleJoining through RoleLearner to RoleVoter. With one voter in each region, it moves between RoleStandby and RoleVoter.
const (
	RoleVoter   Role = "voter"
	RoleLearner Role = "learner"
	RoleStandby Role = "standby"
	RoleJoining Role = "joining"
)

// MemberStatus is what this controller knows about one controller.
type MemberStatus struct {
	ID                    ids.Controller
	Name, Region, Address string
	Role                  Role
	Reachable, Ready      bool
	// HasLostVoter means that Raft still counts as a voter an identity that this joining controller no longer holds.
	HasLostVoter bool
	// DiskStalled means that a reachable member stores no write.
	DiskStalled bool
	// Index is the served index when the controller was last heard.
	Index uint64
	// Suspension is why a reachable member takes no part in Raft.
	Suspension peerv1.Suspension
	// IsVerifyingDisk means that a reachable member has just started, and may not vote yet.
	IsVerifyingDisk bool
	// SilentNames are the controllers from which a reachable peer receives nothing, although this one reaches them.
	SilentNames []string
	// RemovalPending means that the controller is deleted, and still a member of Raft.
	RemovalPending bool
	// HasRivalEpoch means that the controller's last Status had another cluster epoch of the same number.
	HasRivalEpoch bool
	// MaxRevision is the Config.MaxRevision of a reachable member, and otherwise 0.
	MaxRevision uint32
	// DataDirectory is set for this controller, and for a reachable one without quorum.
	DataDirectory string
}

// Status is this controller's view of the cluster. It needs no quorum.
type Status struct {
	// Leader is 0 if none is known.
	Leader             ids.Controller
	Term, Index, Epoch uint64
	DiskStalled        bool
	// IsFirstStart means that no earlier process has used the disk, and IsDiskRolledBack that the disk is an old copy.
	IsFirstStart, IsDiskRolledBack bool
	// HasOldMembership means that the disk lacks a change of members that Config.SavedMembership holds.
	HasOldMembership bool
	// MembershipRecordError is why the last Effects.SaveMembership failed, or nil.
	MembershipRecordError error
	// LacksSecondDisk means that this controller is the only voter, and commits nothing until it reaches a learner.
	LacksSecondDisk bool
	// FailureTolerance is how many more voters may fail. It is negative without a majority.
	FailureTolerance int
	Members          []MemberStatus
	// Divergence names both sides if this controller's committed history differs from a peer's.
	Divergence string
	// TimeOffset is cluster time minus the median wall clock, or 0 if unknown.
	TimeOffset time.Duration
	// AwaitsKeyRevocation means that this controller is not ready until it has revoked the signing keys.
	AwaitsKeyRevocation bool
	// HasWallConflict means that cluster time cannot start, because no two wall clocks agree.
	HasWallConflict bool
}

// Status returns the current view.
func (c *Core) Status() Status {
	c.readClock()
	status := Status{
		Leader: getController(c.election.leader), Term: c.disk.hardState.Term, Index: c.served.Index,
		Epoch: c.Epoch().GetNumber(), DiskStalled: c.isDiskStalled(), FailureTolerance: c.computeFailureTolerance(),
		IsFirstStart: c.witness.isFirstStart(), IsDiskRolledBack: c.witness.isRolledBack, HasOldMembership: c.hasOldMembership(),
		Divergence: c.describeDivergence(), TimeOffset: c.measureTimeOffset(),
		AwaitsKeyRevocation: c.awaitsKeyRevocation(),
		HasWallConflict:     c.time.hasWallConflict && c.time.source != timeFromCluster,

		MembershipRecordError: c.record.err, LacksSecondDisk: c.lacksSecondDisk(),
	}
	for _, controller := range c.listControllers() {
		id := ids.Controller(controller.Id)
		entry := MemberStatus{ID: id, Name: controller.Name, Region: controller.Region, Address: controller.Address}
		var raftID uint64
		isHeard := true
		if id == c.config.Self {
			entry.Reachable, entry.Ready, entry.Index, raftID = true, c.isReady(), c.served.Index, c.disk.metadata.RaftId
			entry.Suspension, entry.DiskStalled = c.getSuspension(), status.DiskStalled
			entry.MaxRevision, entry.DataDirectory = c.config.MaxRevision, c.config.DataDirectory
			entry.IsVerifyingDisk = c.isVerifyingDisk()
		} else if peer := c.findPeer(id); peer != nil && peer.status != nil {
			entry.Reachable, entry.Index, raftID = c.isReachable(peer) && !peer.isDisconnected, peer.index, peer.status.RaftId
			entry.Ready = entry.Reachable && peer.status.Ready
			if entry.Reachable {
				entry.Suspension, entry.DiskStalled = peer.status.Suspension, peer.status.DiskStalled
				entry.MaxRevision, entry.DataDirectory = peer.status.MaxRevision, peer.status.DataDirectory
				entry.IsVerifyingDisk, entry.SilentNames = peer.status.IsVerifyingDisk, c.listSilentNames(controller)
			}
		} else {
			isHeard = false
		}
		entry.RemovalPending = len(c.served.Controllers) > 0 && findController(c.served.Controllers, id) == nil
		if peer := c.findPeer(id); peer != nil {
			entry.HasRivalEpoch = peer.rival
		}
		member := c.findLaterMember(id, raftID)
		if !isHeard {
			raftID = member.GetRaftId()
		}
		entry.Role = getRole(member, raftID)
		entry.HasLostVoter = entry.Role == RoleJoining && member != nil && !member.Learner
		status.Members = append(status.Members, entry)
	}
	return status
}

// listSilentNames returns MemberStatus.SilentNames. It omits the time that a new process needs to connect.
func (c *Core) listSilentNames(receiver *wirev1.ControllerInfo) (names []string) {
	isEstablished := func(controller *wirev1.ControllerInfo) bool {
		peer := c.findPeer(ids.Controller(controller.Id))
		return c.isReachable(peer) && !peer.isDisconnected && peer.uptime >= witnessWait
	}
	for _, sender := range c.served.Controllers {
		if c.isSilent(sender, receiver) && isEstablished(sender) && isEstablished(receiver) {
			names = append(names, sender.Name)
		}
	}
	return names
}

// computeFailureTolerance counts as spare only a voter that is connected, has quorum and can write, and without which the others
// still reach each other, because an operator restarts the next controller on this figure.
func (c *Core) computeFailureTolerance() int {
	var serving []*wirev1.ControllerInfo
	for _, member := range c.log.membership.GetMembers() {
		if !member.Learner && c.isServing(member) {
			serving = append(serving, member.Controller)
		}
	}
	return min(c.countSpareVoters(nil), max(0, majority.CountSpare(serving, c.countVoters(isAnyMember), c.isSilent)))
}

func getRole(member *peerv1.Member, heldRaftID uint64) Role {
	switch {
	case member == nil || member.RaftId != heldRaftID:
		return RoleJoining
	case member.Standby:
		return RoleStandby
	case member.Learner:
		return RoleLearner
	default:
		return RoleVoter
	}
}

// Progress returns whether this member leads, and the greatest index that it knows to be committed.
func (c *Core) Progress() (isLeader bool, commitIndex uint64) {
	return c.election.isLeader, max(c.disk.hardState.Commit, c.history.getTail().index)
}
