package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// witnessWait is how long routers get to reconnect to a restarted member.
	witnessWait = 2 * time.Second
	// unknownAgeWait is how long a rebooted member answers NOT_READY, which callers
	// retry, before LEASE_EXPIRED. It covers an election and a cold start of cluster time.
	unknownAgeWait = 8 * time.Second
	// minCounterGap exceeds the batches of one process lifetime.
	minCounterGap = 1 << 36
	// maxCounterGaps bounds Metadata.CounterGaps for a member that keeps restarting unverified.
	maxCounterGaps = 64
	// firstStartWait is how long peers get to reach a sole voter whose disk has never been started, and may be an old copy.
	firstStartWait = time.Second
)

// witnessState tracks whether this disk has lost writes that others have heard of.
type witnessState struct {
	// gaps outlives Metadata.CounterGaps, so that a late witness still counts. It is never empty.
	gaps []*peerv1.CounterGap
	// vouched means that the operator has attested that the disk is no old copy. No witness
	// can, because the member may have made later writes while that witness was cut off.
	vouched bool
	// isRolledBack means that a witness or the leader has heard of a write that this disk lacks.
	isRolledBack bool
	// verified means that the member may vote.
	verified bool
	// bareMajorityAt is the uptime at which enough peers for a quorum had been heard, if hasBareMajority.
	bareMajorityAt  time.Duration
	hasBareMajority bool
	// listeningSince is the uptime from which routers could connect. It is negative if they could during the replay.
	listeningSince time.Duration
}

// isFirstStart reports whether the disk has never been verified, and so holds no vote or acknowledgement.
func (w *witnessState) isFirstStart() bool { return w.gaps[0].Start == 0 }

// loadWitnesses skips a random range of counters. Otherwise new writes on an
// old disk would soon reach the value that a late witness shows.
func (c *Core) loadWitnesses() {
	metadata, hardState := c.disk.metadata, c.disk.hardState
	for _, counter := range metadata.Witnessed {
		c.findOrAddPeer(ids.Controller(counter.ControllerId)).counter = counter
	}
	metadata.Witnessed = nil
	gap := &peerv1.CounterGap{Start: hardState.DiskCounter, End: hardState.DiskCounter + minCounterGap + c.config.Random.Uint64N(minCounterGap)}
	if len(metadata.CounterGaps) >= maxCounterGaps {
		metadata.CounterGaps = slices.Delete(metadata.CounterGaps, 1, 2)
	}
	metadata.CounterGaps = append(metadata.CounterGaps, gap)
	c.witness = witnessState{gaps: metadata.CounterGaps}
	c.disk.counter = c.buildCounter()
	hardState.DiskCounter = gap.End
}

func (c *Core) listWitnessed() []*wirev1.DiskCounter {
	var counters []*wirev1.DiskCounter
	for _, peer := range c.peers {
		if peer.counter != nil {
			counters = append(counters, peer.counter)
		}
	}
	return counters
}

func compareIdentities(a, b *wirev1.DiskCounter) int {
	return cmp.Or(cmp.Compare(a.GetClusterEpoch(), b.GetClusterEpoch()), cmp.Compare(a.GetRaftId(), b.GetRaftId()))
}

func compareCounters(a, b *wirev1.DiskCounter) int {
	return cmp.Or(compareIdentities(a, b), cmp.Compare(a.GetCounter(), b.GetCounter()))
}

func (c *Core) recordCounter(sender *peer, counter *wirev1.DiskCounter) {
	if ids.Controller(counter.GetControllerId()) != sender.id {
		return
	}
	if compareCounters(counter, sender.counter) > 0 {
		sender.counter = counter
		if member := c.findMember(sender.id); member != nil && !member.Learner {
			c.recordPeerWrite()
		}
	}
	if counter.Voting && compareCounters(counter, sender.votingCounter) > 0 {
		sender.votingCounter = counter
	}
}

// checkWitness takes the greatest counter that a witness has ever heard from this
// member, and the last voting counter that it has heard since its own start. Either may be nil.
func (c *Core) checkWitness(greatest, voting *wirev1.DiskCounter) {
	for _, heard := range []*wirev1.DiskCounter{greatest, voting} {
		if c.lacksCounter(heard) {
			c.witness.isRolledBack = true
			c.discardIdentity(fmt.Sprintf("a witness heard raft_id=%x counter=%d, but this disk started at raft_id=%x counter=%d",
				heard.RaftId, heard.Counter, c.disk.metadata.RaftId, c.witness.gaps[0].Start))
			return
		}
	}
}

// lacksCounter reports whether heard is of a write that this disk has lost.
func (c *Core) lacksCounter(heard *wirev1.DiskCounter) bool {
	if ids.Controller(heard.GetControllerId()) != c.config.Self {
		return false
	}
	own := c.buildCounter()
	isSkipped := func(gap *peerv1.CounterGap) bool { return gap.Start < heard.Counter && heard.Counter < gap.End }
	return compareCounters(heard, own) > 0 || compareIdentities(heard, own) == 0 && slices.ContainsFunc(c.witness.gaps, isSkipped)
}

// discardIdentity stops voting and serving until the member has rejoined under
// a new Raft ID. The log is kept until then, for a forced recovery.
func (c *Core) discardIdentity(reason string) {
	metadata := c.disk.metadata
	if metadata.RaftId == 0 && !metadata.Admitted {
		return
	}
	c.config.Logger.Warn("this member stops voting and serving until it has rejoined", "reason", reason)
	c.stopRaft()
	metadata.RaftId, metadata.Admitted, metadata.Renewal = 0, false, nil
	c.renewal.renewed = false
	c.joinToken = c.drawNonce()
	c.markMetadataDirty()
}

// verifyDisk starts Raft once a lost acknowledgement or vote could do no harm. Either the peers
// that were heard include a member of every majority, whose logs and terms then bound this
// member's votes, or the operator has vouched for the disk and routers have had time to object.
func (c *Core) verifyDisk() {
	witness := &c.witness
	if witness.verified || c.disk.metadata.RaftId == 0 || c.isDiverged() {
		return
	}
	heardCount, holderCount := c.countPossibleVoters(func(peer *peer) bool { return peer.status != nil }), c.countPossibleVoters(c.isLogHolder)
	if holderCount+1 > c.countVoters(isAnyMember)/2 && !witness.hasBareMajority {
		witness.hasBareMajority = true
		witness.bareMajorityAt = c.uptime
	}
	controllerCount := len(c.listPossibleVoters())
	heardAll := heardCount+1 >= controllerCount && heardCount > 0
	// A cluster of one has only routers as witnesses, and none on its first start.
	startsAlone := witness.isFirstStart() && c.countVoters(isAnyMember) == 1 && c.uptime >= firstStartWait
	routersHadTime := witness.hasBareMajority && c.uptime-witness.bareMajorityAt >= witnessWait
	if c.intersectsEveryMajority(c.isLogHolder) || heardAll || c.isMembershipConfirmed() || startsAlone || routersHadTime && (witness.vouched || controllerCount == 1) {
		c.acceptDisk()
	}
}

// isMembershipConfirmed reports whether every other member of Raft was heard with the same members. No other controller can
// then have become a voter, unless this member could commit alone. After a recovery, the excluded controllers are not needed.
func (c *Core) isMembershipConfirmed() bool {
	return c.countVoters(isAnyMember) > 1 && !slices.ContainsFunc(c.log.membership.GetMembers(), func(member *peerv1.Member) bool {
		peer := c.findPeer(getController(member.RaftId))
		return member.RaftId != c.disk.metadata.RaftId &&
			(peer == nil || peer.status.GetRaftId() != member.RaftId || !slices.Equal(peer.status.MemberIds, c.listMemberIDs()))
	})
}

func (c *Core) countPossibleVoters(matches func(*peer) bool) int {
	voters, count := c.listPossibleVoters(), 0
	for _, peer := range c.peers {
		if slices.Contains(voters, peer.id) && matches(peer) {
			count++
		}
	}
	return count
}

// isLogHolder reports whether peer was heard with the Raft ID of a voter.
func (c *Core) isLogHolder(peer *peer) bool {
	return peer.status.GetRaftId() != 0 && !c.findMember(peer.id).GetLearner()
}

// intersectsEveryMajority reports whether every majority includes a peer that matches.
func (c *Core) intersectsEveryMajority(matches func(*peer) bool) bool {
	controllerCount := len(c.listPossibleVoters())
	return c.countPossibleVoters(matches) >= controllerCount-controllerCount/2
}

// acceptDisk starts Raft in the greatest term of any peer, and with its vote in that
// term spent, because the disk may have lost a vote that a peer has counted.
func (c *Core) acceptDisk() {
	hardState := c.disk.hardState
	for _, peer := range c.peers {
		if term := peer.status.GetTerm(); peer.status.GetRaftId() != 0 && (term > hardState.Term || term == hardState.Term && hardState.Vote == 0) {
			hardState.Term = term
			hardState.Vote = c.disk.metadata.RaftId
		}
	}
	c.markVerified()
	c.startRaft()
}

func (c *Core) markVerified() {
	c.witness.verified = true
	c.disk.metadata.CounterGaps = nil
	c.markMetadataDirty()
}

// mayElect reports whether a candidate whose log ends at logEnd is as up to date as each peer was at
// this member's start. Until the member has caught up with a leader, those logs stand in for entries
// that its disk may have lost. A peer that cannot supply its log no longer counts if the operator
// has vouched, or if the peers that the candidate matches include a member of every majority.
func (c *Core) mayElect(logEnd position) bool {
	isAhead := func(peer *peer) bool { return logEnd.isBehind(peer.firstLogEnd) }
	if c.renewal.hasRenewedSinceStart || !slices.ContainsFunc(c.peers, isAhead) {
		return true
	}
	return !slices.ContainsFunc(c.peers, func(peer *peer) bool { return isAhead(peer) && c.canSupplyLog(peer) }) &&
		(c.witness.vouched || c.coversEveryMajority(logEnd))
}

// coversEveryMajority reports whether a log that ends at logEnd holds every write that a majority stored before this member's start.
func (c *Core) coversEveryMajority(logEnd position) bool {
	return c.intersectsEveryMajority(func(peer *peer) bool {
		return c.isLogHolder(peer) && peer.firstLogEnd.index > 0 && !logEnd.isBehind(peer.firstLogEnd)
	})
}

// isAwaitingWitness reports whether only more members or TrustDisk can let this member vote.
func (c *Core) isAwaitingWitness() bool {
	if c.witness.vouched || c.disk.metadata.RaftId == 0 || c.uptime < witnessWait {
		return false
	}
	if !c.witness.verified {
		return len(c.listPossibleVoters()) > 1
	}
	return !c.renewal.hasRenewedSinceStart && !c.coversEveryMajority(c.log.getEnd()) && slices.ContainsFunc(c.peers, func(peer *peer) bool {
		return !c.isReachable(peer) && c.log.getEnd().isBehind(peer.firstLogEnd)
	})
}

// TrustDisk takes the operator's word that this disk is not an old copy, and reports whether that was needed.
func (c *Core) TrustDisk() bool {
	c.readClock()
	isNeeded := !c.witness.vouched && !c.renewal.hasRenewedSinceStart && c.disk.metadata.RaftId != 0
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

// SetListeningTime says for how long routers have been able to connect. ObserveRouter must have had all their reports.
func (c *Core) SetListeningTime(duration time.Duration) {
	c.witness.listeningSince = c.uptime - duration
}

// isReady reports whether the member serves. After a start, either a renewal
// proves that its state covers all that it served before, or routers have had
// time to object. Peers alone may not have heard the last counter.
func (c *Core) isReady() bool {
	metadata, renewal := c.disk.metadata, &c.renewal
	switch {
	case !metadata.Admitted || metadata.FenceReason != "":
		return false
	case !renewal.renewed:
		return c.uptime >= unknownAgeWait
	case renewal.resumed:
		return c.uptime-c.witness.listeningSince >= witnessWait
	default:
		return true
	}
}

// DiskCounter returns the counter to announce, unsigned. The pointer changes with the value.
func (c *Core) DiskCounter() *wirev1.DiskCounter { return c.disk.counter }
