package core

// A disk may be an old copy after any start, and so may the disks of any number of peers. A restarted member
// therefore votes only for a log that is as up to date as that of some member which holds each write that it may
// have forgotten. It has heard such a member if it has heard every member.
//
// If the peers that have renewed their lease since their own start include a member of every majority, it may follow
// a leader, and votes once it has caught up with that. Their logs do not bound its vote: a leader that it has not heard
// may still count an acknowledgement that it has forgotten, and complete that majority later.
//
// Beside standbys, a majority of the controllers proves nothing, and every controller is more than it needs. It has
// then heard enough once all but one of the latest configuration's voters are peers that have renewed their lease since their own start.
// A sole voter takes part in every commit, so such a peer is enough by itself.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// firstStartWait is how long peers get to reach a sole voter whose disk has never been started, and may be an old copy.
const firstStartWait = time.Second

// testimony is what a peer's Statuses in this process and cluster epoch prove about the time before this process.
type testimony struct {
	raftID uint64
	// logEnd is from the first Status with raftID or, if isCurrent, from the first that showed that.
	logEnd position
	// term is the greatest term heard.
	term uint64
	// isCurrent means that the peer had renewed its lease since its own start, so logEnd is not that of an old copy.
	isCurrent bool
	// voters is from the last Status that showed a renewal, and votersLogEnd the end of the log then.
	voters       *peerv1.Voters
	votersLogEnd position
	// isSoleVoter is from that Status too.
	isSoleVoter bool
}

// recordTestimony must precede the replacement of peer.status.
func (p *peer) recordTestimony(status *peerv1.Status) {
	logEnd := position{status.LastLogIndex, status.LastLogTerm}
	if p.status == nil || status.RaftId != p.testimony.raftID {
		p.testimony = testimony{raftID: status.RaftId, logEnd: logEnd, term: p.testimony.term}
	}
	if status.RaftId == 0 {
		return
	}
	p.testimony.term = max(p.testimony.term, status.Term)
	if !status.HasRenewedSinceStart && !status.Quorum {
		return
	}
	p.testimony.voters, p.testimony.votersLogEnd = status.Voters, logEnd
	p.testimony.isSoleVoter = status.IsSoleVoter
	if !p.testimony.isCurrent {
		p.testimony.logEnd, p.testimony.isCurrent = logEnd, true
	}
}

func isHeard(p *peer) bool { return p.status != nil }

// verifyDisk starts Raft once a lost acknowledgement or vote could do no harm.
func (c *Core) verifyDisk() {
	witness := &c.witness
	if witness.verified || c.disk.metadata.RaftId == 0 || c.isDiverged() {
		return
	}
	if c.countPossibleVoters(c.isLogHolder)+1 > c.countVoters(isAnyMember)/2 && !witness.hasBareMajority {
		witness.hasBareMajority, witness.bareMajorityAt = true, c.uptime
	}
	routersHadTime := witness.hasBareMajority && c.uptime-witness.bareMajorityAt >= witnessWait
	// A cluster of one has only routers as witnesses, and none on its first start.
	isAlone := len(c.listPossibleVoters()) == 1 && routersHadTime || c.isFirstStartOfSoleVoter() && c.uptime >= firstStartWait
	if isAlone || witness.vouched && routersHadTime || c.hasCurrentWitnesses() || c.includesEveryMember(isHeard) {
		witness.needsNoTestimony = isAlone
		c.acceptDisk()
	}
}

func (c *Core) isFirstStartOfSoleVoter() bool {
	return c.witness.isFirstStart() && c.countVoters(isAnyMember) == 1 && !c.hasOldMembership()
}

// hasCurrentWitnesses reports whether every majority includes a heard peer whose disk is no old copy.
// A peer that knows of a standby does not count, and enough witnesses include one that holds the first demotion.
func (c *Core) hasCurrentWitnesses() bool {
	voterCount := len(c.listPossibleVoters())
	isWitness := func(p *peer) bool { return c.isLogHolder(p) && p.testimony.isCurrent && p.testimony.voters == nil }
	return c.countPossibleVoters(isWitness) >= voterCount-voterCount/2
}

// coversVoters reports whether all but one of the voters that source names are current peers that match, and hold no later configuration
// with another voter. Each commit needs two voters, so they hold every write and every change. If this member votes, it is the one.
func (c *Core) coversVoters(source *peer, matches func(*peer) bool) bool {
	if source.testimony.isSoleVoter {
		return matches(source)
	}
	voterIDs := source.testimony.voters.GetControllerIds()
	confirmsVoters := func(t testimony) bool {
		reportedIDs := t.voters.GetControllerIds()
		hasOtherVoter := slices.ContainsFunc(reportedIDs, func(id uint32) bool { return !slices.Contains(voterIDs, id) })
		return t.votersLogEnd.isBehind(source.testimony.votersLogEnd) || len(reportedIDs) > 0 && !hasOtherVoter
	}
	confirmingCount := 0
	for _, p := range c.peers {
		isConfirming := p.testimony.isCurrent && confirmsVoters(p.testimony)
		if slices.Contains(voterIDs, uint32(p.id)) && isConfirming && matches(p) {
			confirmingCount++
		}
	}
	return len(voterIDs) > 0 && confirmingCount >= len(voterIDs)-1
}

// includesEveryMember reports whether every other member, or beside standbys all but one voter, was heard and matches. They
// then include an intact holder of each write and vote from before this process, unless every holder has lost it.
func (c *Core) includesEveryMember(matches func(*peer) bool) bool {
	if slices.ContainsFunc(c.peers, func(source *peer) bool { return c.coversVoters(source, matches) }) {
		return true
	}
	possibleVoters := c.listPossibleVoters()
	isMissing := func(id ids.Controller) bool {
		p := c.findPeer(id)
		return id != c.config.Self && (p == nil || !isHeard(p) || !matches(p))
	}
	if c.isMembershipConfirmed() {
		possibleVoters = convertControllerIDs(c.listMemberIDs())
	}
	return len(possibleVoters) > 1 && !slices.ContainsFunc(possibleVoters, isMissing)
}

// isMembershipConfirmed reports whether every other member of Raft was heard with the same members, in its log and
// its credentials. No other controller can then have joined, because each change is stored by two members.
// After a recovery, the excluded controllers are therefore not needed.
func (c *Core) isMembershipConfirmed() bool {
	memberIDs := c.listMemberIDs()
	disagrees := func(member *peerv1.Member) bool {
		if member.RaftId == c.disk.metadata.RaftId {
			return c.hasOldMembership()
		}
		p := c.findPeer(getController(member.RaftId))
		return p == nil || p.status.GetRaftId() != member.RaftId || !slices.Equal(p.status.MemberIds, memberIDs)
	}
	return len(memberIDs) > 1 && !c.hasUnconfirmedSecondDisk() && !slices.ContainsFunc(c.listEligibleMembers(), disagrees)
}

// hasUnconfirmedSecondDisk reports whether a sole voter may have committed with a controller that is no member here:
// the log adds a learner, or a standby that has lost its disk has no new Raft ID yet.
func (c *Core) hasUnconfirmedSecondDisk() bool {
	addsMember := func(membership *peerv1.Membership) bool {
		return membership.NextGeneration > c.log.membership.NextGeneration
	}
	return c.countVoters(isAnyMember) == 1 && (c.isReplacingRaftID() || slices.ContainsFunc(c.listLoggedMemberships(), addsMember))
}

func (c *Core) countPossibleVoters(matches func(*peer) bool) int {
	voters, count := c.listPossibleVoters(), 0
	for _, p := range c.peers {
		if slices.Contains(voters, p.id) && matches(p) {
			count++
		}
	}
	return count
}

// isLogHolder reports whether p was heard with the Raft ID of a voter. A peer with a later configuration knows of its promotion.
func (c *Core) isLogHolder(p *peer) bool {
	isPromoted := p.status.GetMembershipIndex() > c.log.scheduled.index && slices.Contains(p.status.CommittedVoters.GetControllerIds(), uint32(p.id))
	return p.status.GetRaftId() != 0 && (isPromoted || !c.findMember(p.id).GetLearner())
}

// acceptDisk starts Raft in the greatest term of any peer, and with its vote in that
// term spent, because the disk may have lost a vote that a peer has counted.
func (c *Core) acceptDisk() {
	hardState := c.disk.hardState
	for _, p := range c.peers {
		if term := p.testimony.term; term > hardState.Term || term == hardState.Term && hardState.Vote == 0 {
			hardState.Term, hardState.Vote = term, c.disk.metadata.RaftId
		}
	}
	c.markVerified()
	c.startRaft()
}

// adoptNewIdentity follows the assignment of a Raft ID under which nothing was ever acknowledged.
func (c *Core) adoptNewIdentity() {
	c.witness.needsNoTestimony, c.renewal.hasRenewedSinceStart = true, false
	c.markVerified()
}

func (c *Core) markVerified() {
	c.witness.verified = true
	c.disk.metadata.CounterGaps = nil
	c.markMetadataDirty()
}

// mayElect reports whether this member may vote for a candidate whose log ends at logEnd. Until it has caught up with
// a leader, its peers' logs stand in for entries that its disk may have lost. A peer with a later log is disregarded
// only if it cannot supply that log, and the operator has vouched for the disk.
func (c *Core) mayElect(logEnd position) bool {
	if c.renewal.hasRenewedSinceStart || c.witness.needsNoTestimony {
		return true
	}
	isCovered := func(p *peer) bool { return !logEnd.isBehind(p.testimony.logEnd) }
	if slices.ContainsFunc(c.peers, func(p *peer) bool { return !isCovered(p) && c.canSupplyLog(p) }) {
		return false
	}
	// A peer without a Raft ID reports no log, and may be the second disk of committed entries.
	lacksCommitted := slices.ContainsFunc(c.peers, func(p *peer) bool { return logEnd.index < p.index })
	return c.witness.vouched || !lacksCommitted && c.includesEveryMember(isCovered)
}

// isVerifyingDisk returns Status.is_verifying_disk.
func (c *Core) isVerifyingDisk() bool {
	return !c.witness.verified && !c.witness.vouched && c.disk.metadata.RaftId != 0 && c.uptime < witnessWait
}

// isAwaitingWitness reports whether only more members or TrustDisk can let this member vote.
func (c *Core) isAwaitingWitness() bool {
	if c.witness.vouched || c.disk.metadata.RaftId == 0 || c.uptime < witnessWait {
		return false
	}
	if !c.witness.verified {
		return len(c.listPossibleVoters()) > 1
	}
	if c.election.leader != raft.None {
		return false
	}
	bestLogEnd := c.log.getEnd()
	for _, p := range c.peers {
		if c.canSupplyLog(p) && bestLogEnd.isBehind(p.getLogEnd()) {
			bestLogEnd = p.getLogEnd()
		}
	}
	return !c.mayElect(bestLogEnd)
}

// hasReachableMajority reports whether the intact voters are a majority together with those that await a witness.
func (c *Core) hasReachableMajority() bool {
	unverifiedCount := c.countVoters(func(member *peerv1.Member) bool {
		return c.reportsSuspension(member, peerv1.Suspension_SUSPENSION_UNVERIFIED_DISK)
	})
	return c.countSpareVoters(nil)+unverifiedCount >= 0
}

// TrustDisk takes the operator's word that this disk is not an old copy, and reports whether that was needed.
func (c *Core) TrustDisk() bool {
	c.readClock()
	isTrusted := c.witness.vouched || c.witness.needsNoTestimony || c.renewal.hasRenewedSinceStart
	isNeeded := !isTrusted && c.disk.metadata.RaftId != 0
	if isNeeded {
		c.config.Logger.Warn("the operator vouches for this member's disk")
		c.witness.vouched = true
		c.nextStatusAt = c.now
	}
	return isNeeded
}

func (c *Core) getSuspension() peerv1.Suspension {
	switch {
	case c.isDiverged():
		return peerv1.Suspension_SUSPENSION_DIVERGED
	case c.isAwaitingWitness():
		return peerv1.Suspension_SUSPENSION_UNVERIFIED_DISK
	default:
		return peerv1.Suspension_SUSPENSION_NONE
	}
}
