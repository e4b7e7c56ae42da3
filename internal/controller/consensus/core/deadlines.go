package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// With one tick, each timeout leaves more than 250 ms of the promised second for the client's round trip.
const (
	// quorumTimeout is how long a request outlives its arrival or the last proof of quorum.
	quorumTimeout = 450 * time.Millisecond
	// inFlightTimeout replaces it for a forwarded write, whose last proof can be one
	// round interval and two round trips old while there is quorum.
	inFlightTimeout = 600 * time.Millisecond
	// slowQuorumTimeout replaces both while the leader and a majority are heard.
	slowQuorumTimeout = 650 * time.Millisecond
	// coveredRoundDuration is the longest ReadIndex round that these timeouts cover with a margin for jitter.
	coveredRoundDuration = 350 * time.Millisecond
	// maxDistantRoundDuration is the longest round that is put down to distance. A longer one leaves no time for an answer within a second.
	maxDistantRoundDuration = 750 * time.Millisecond
	// lostQuorumTimeout applies to a request that arrives after quorum is known to be lost.
	// A client that has just connected has spent three round trips by the time of the answer.
	lostQuorumTimeout = 100 * time.Millisecond
)

const (
	// maxElectionDuration is the time without a proof after which no election explains it.
	maxElectionDuration = 3 * electionTimeout
	// minPauseDuration is the gap between two ticks that counts as a pause of this process.
	minPauseDuration = 4 * TickInterval
	// resumeTimeout lets one round complete after a pause, in which no answer could be read.
	resumeTimeout = 200 * time.Millisecond
)

// observePause starts a resumeTimeout, unless quorum was already missing at the start of the previous one.
// A process that lacks CPU pauses again within each, and would otherwise refuse nothing.
func (c *Core) observePause() {
	lastContactAt := max(c.getMajorityHeardAt(), c.renewal.quorumAt)
	hadNoMajority := lastContactAt < c.resumedAt.Add(-quorumTimeout)
	hadNoProof := c.renewal.quorumAt < c.resumedAt.Add(-maxElectionDuration)
	if !hadNoMajority && !hadNoProof {
		c.resumedAt = c.now
	}
}

// expireRequests ends the requests that have run out of time, and repeats writes that may be lost.
func (c *Core) expireRequests() {
	state := &c.requests
	if len(state.all) == 0 {
		return
	}
	c.resolveRegionWaits()
	unsentLimit, inFlightLimit := c.selectTimeouts()
	isBlockedByDisk := c.hasDiskFailed() || c.lacksWritableMajority((*peerv1.Status).GetDiskFailed)
	for _, request := range state.all {
		if request.phase == awaitingQuorum || request.phase == awaitingApply {
			c.checkDeadline(request, unsentLimit, inFlightLimit, isBlockedByDisk)
		}
	}
	isFinished := func(request *openRequest) bool { return request.phase == finished }
	state.all, state.unproved = slices.DeleteFunc(state.all, isFinished), slices.DeleteFunc(state.unproved, isFinished)
	state.reads = slices.DeleteFunc(state.reads, isFinished)
}

// MeasureQuorumAge returns the time since the last proof of quorum while a request is open, and
// otherwise 0. It is 0 after a pause too, because no request times out then.
func (c *Core) MeasureQuorumAge() time.Duration {
	if c.requests.openCount == 0 || c.now.Sub(c.resumedAt) < resumeTimeout {
		return 0
	}
	return min(max(c.now.Sub(c.renewal.quorumAt)-c.getDistanceAllowance(), 0), MaxWriteDuration)
}

// getDistanceAllowance returns what the rounds of a distant cluster add to the age of every proof.
// It is 0 once the leader or the majority falls silent, so it delays no answer after the loss of a region.
func (c *Core) getDistanceAllowance() time.Duration {
	if c.renewal.roundDuration > maxDistantRoundDuration || !c.hearsLeader() || c.hasLostMajority() {
		return 0
	}
	return max(c.renewal.roundDuration-coveredRoundDuration, 0)
}

func (c *Core) hearsLeader() bool {
	return c.election.leader != raft.None && c.now.Sub(c.getLastHeard(c.election.leader)) < quorumTimeout
}

// hasLostMajority is false for a follower that hears only its leader, while that still proves quorum.
func (c *Core) hasLostMajority() bool {
	heardAt := c.getMajorityHeardAt()
	return c.now.Sub(heardAt) >= quorumTimeout && c.renewal.quorumAt < heardAt.Add(statusInterval+TickInterval)
}

// getMajorityHeardAt returns the latest time since which a majority of voters has been heard, or never.
func (c *Core) getMajorityHeardAt() clock.Instant {
	var heardAts []clock.Instant
	for _, member := range c.log.membership.GetMembers() {
		if !member.Learner {
			heardAts = append(heardAts, c.getLastHeard(member.RaftId))
		}
	}
	if len(heardAts) == 0 {
		return never
	}
	slices.Sort(heardAts)
	return heardAts[(len(heardAts)-1)/2]
}

// selectTimeouts tells a slow cluster from a lost one by who has been heard. That proves no quorum.
func (c *Core) selectTimeouts() (unsentLimit, inFlightLimit time.Duration) {
	if c.countVoters(isAnyMember) == 0 {
		return quorumTimeout, inFlightTimeout
	}
	hearsMajority, allowance := c.now.Sub(c.getMajorityHeardAt()) < quorumTimeout, c.getDistanceAllowance()
	// This covers a member that hears its peers while they cannot hear it.
	proofOverdue := c.now.Sub(c.renewal.quorumAt) >= maxElectionDuration && c.uptime-c.election.electedAt >= maxElectionDuration
	switch {
	case c.hasLostMajority() && c.uptime >= peerTimeout || proofOverdue:
		return lostQuorumTimeout, inFlightTimeout
	case hearsMajority && c.hearsLeader():
		return slowQuorumTimeout + allowance, slowQuorumTimeout + allowance
	default:
		return quorumTimeout + allowance, inFlightTimeout + allowance
	}
}

// getLastHeard returns when the holder of raftID last sent a message, or never.
func (c *Core) getLastHeard(raftID uint64) clock.Instant {
	if raftID == c.disk.metadata.RaftId {
		return c.now
	}
	if peer := c.findPeer(getController(raftID)); peer != nil && peer.status.GetRaftId() == raftID {
		return peer.messageAt
	}
	return never
}

// suggestRetry sets RetryAfter of a timeout if a majority is still heard, so that the leader may resume or be replaced at any moment.
func (c *Core) suggestRetry(timeout *apierror.Error) *apierror.Error {
	if c.now.Sub(c.getMajorityHeardAt()) < quorumTimeout && c.hasQuorum() {
		timeout.RetryAfter = busyRoundInterval
	}
	return timeout
}

func (c *Core) checkDeadline(request *openRequest, unsentLimit, inFlightLimit time.Duration, isBlockedByDisk bool) {
	elapsed := c.now.Sub(request.arrivedAt)
	unprovedFor := c.now.Sub(max(request.arrivedAt, c.renewal.quorumAt))
	// A proved read that waits for the log gets a proof only every busyRoundInterval.
	if request.QuorumTimeout > 0 && request.phase == awaitingQuorum {
		unsentLimit = min(unsentLimit, max(request.QuorumTimeout, lostQuorumTimeout, c.renewal.roundDuration*3/2))
	}
	var err *apierror.Error
	switch {
	case c.now.Sub(c.resumedAt) < resumeTimeout:
	case request.proposal == nil && unprovedFor >= unsentLimit:
		err = c.suggestRetry(c.explainRefusal(unsentLimit))
	case request.proposal == nil && (elapsed >= maxReadDuration || request.phase == awaitingApply && c.isDiskStalled()):
		err = apierror.New(apierror.StaleReplica, "the controller is behind the leader: index=%d required_index=%d", c.served.Index, request.required.index)
	case request.proposal == nil:
	case unprovedFor >= inFlightLimit:
		err = c.suggestRetry(apierror.New(apierror.OutcomeUnknown, "quorum was lost while the write was in flight; it may commit later"))
	case isBlockedByDisk:
		err = apierror.New(apierror.OutcomeUnknown, "a disk failed or stalled while the write was in flight; it may commit later")
		if !c.lacksWritableMajority((*peerv1.Status).GetDiskStalled) {
			// Only this member is blocked, so another can tell the outcome.
			err.RetryAfter = busyRoundInterval
		}
	case c.lacksSecondDisk():
		err = apierror.New(apierror.OutcomeUnknown, "the last controller beside the only voter failed while the write was in flight; it may commit later")
	case elapsed >= MaxWriteDuration:
		err = apierror.New(apierror.OutcomeUnknown, "the write was not applied within timeout=%s; it may commit later", MaxWriteDuration)
	case c.raft != nil && c.getTerm() == request.forwardTerm && c.now.Sub(request.changedAt) < forwardRetryDelay:
		// A large write may be in the log but slow to apply, and a duplicate would add to that work.
		request.required.index = c.log.getLastIndex()
	case c.raft != nil && c.getTerm() == request.forwardTerm && request.forwardMark != 0:
		// The write may be on its way to the leader, or on its way back as an entry.
		request.required.index = c.log.getLastIndex()
		if leader := c.findPeer(getController(c.election.leader)); leader != nil && c.pollLane(leader, request.forwardMark) {
			request.forwardMark = 0
		}
	case c.election.leader != raft.None && c.renewal.quorumAt > request.changedAt &&
		(c.getTerm() != request.forwardTerm || c.hasApplied(request.required)):
		c.queueForward(request)
	}
	if err != nil {
		c.finishRequest(request, Response{Err: err})
	}
}
