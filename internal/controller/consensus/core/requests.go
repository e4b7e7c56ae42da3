package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	// MaxWriteDuration and maxReadDuration end a request even while there is quorum.
	MaxWriteDuration = 15 * time.Second
	maxReadDuration  = 3 * time.Second
	// forwardRetryDelay is the least time until a write is sent again to the same leader. The request table drops the duplicate.
	forwardRetryDelay = 3 * time.Second
	regionTimeout     = 500 * time.Millisecond

	maxRequestIDSize   = 256
	maxCommandSize     = 64 << 20
	maxOpenRequests    = 32768
	maxOpenSize        = 256 << 20
	maxRecordedResults = 16 << 20
)

// RequestKind says what a Request does after it has proved quorum.
type RequestKind uint8

const (
	// KindWrite applies Command unless ID already has an outcome.
	KindWrite RequestKind = iota
	// KindAbort returns the outcome of ID, and commits an abort if it has none.
	KindAbort
	// KindRead waits until every earlier write is served.
	KindRead
	// KindStepTime moves cluster time forward to TargetTime.
	KindStepTime
	// kindRestartHash starts the running hash of the log anew.
	kindRestartHash
)

// Request is an operation that needs quorum.
type Request struct {
	Kind    RequestKind
	ID      string
	Command []byte
	// ContentHash is stored with the outcome of a KindWrite.
	ContentHash uint64
	// TargetTime is for KindStepTime.
	TargetTime time.Time
	// QuorumTimeout, if positive, shortens the wait for the first proof of quorum, but not below what a round needs in this cluster.
	QuorumTimeout time.Duration
	// Done is called exactly once, during an input or Flush. It must not block or call the Core.
	Done func(Response)
}

// Response ends a Request. Err is set only if its outcome is not known to be committed.
type Response struct {
	Outcome       replica.Outcome
	RegionDurable bool
	Err           error
}

type requestPhase uint8

const (
	awaitingQuorum requestPhase = iota
	awaitingApply
	awaitingRegion
	finished
)

type openRequest struct {
	Request
	phase     requestPhase
	arrivedAt clock.Instant
	// firstRound is the first round that starts after the arrival.
	firstRound uint64
	// required is what a read waits for. A write waits for it before it is sent again.
	required position
	// A write may be in a log once proposal is set.
	proposal    []byte
	forwardTerm uint64
	// forwardMark is nonzero while the last forwarding may be in transit.
	forwardMark laneMark
	// changedAt is the last forwarding, then the time of the outcome.
	changedAt clock.Instant
	outcome   replica.Outcome
}

// requestState indexes open requests by phase. A list may still hold finished ones.
type requestState struct {
	all                         []*openRequest
	unproved, reads, regionWait []*openRequest
	unsent                      []*openRequest
	writes                      map[string][]*openRequest
	openCount, openSize         int
	needsRound                  bool
	// writableAtMs is the cluster time of this process's last proof of a quorum that can commit, or 0.
	// outageEndMs is that of the last one that followed over replica.RetentionMargin without any, or 0.
	writableAtMs, outageEndMs int64
	// lastStepMs is the greatest time of a step in the log of this member as the leader of lastStepTerm.
	lastStepMs   int64
	lastStepTerm uint64
}

// Submit starts request.
func (c *Core) Submit(request Request) {
	c.readClock()
	if err := c.admitRequest(request); err != nil {
		request.Done(Response{Err: err})
		return
	}
	state := &c.requests
	open := &openRequest{Request: request, arrivedAt: c.now, firstRound: c.renewal.sequence + 1}
	state.all, state.unproved = append(state.all, open), append(state.unproved, open)
	state.openCount, state.openSize, state.needsRound = state.openCount+1, state.openSize+len(request.Command), true
}

func (c *Core) admitRequest(request Request) error {
	switch {
	case request.Kind != KindRead && (request.ID == "" || len(request.ID) > maxRequestIDSize):
		return apierror.New(apierror.InvalidArgument, "request ID has size=%d, expected 1 to %d bytes", len(request.ID), maxRequestIDSize)
	case len(request.Command) > maxCommandSize:
		return apierror.New(apierror.InvalidArgument, "transaction is too large: size=%d limit=%d", len(request.Command), maxCommandSize)
	case c.isDiverged() || c.election.leader == raft.None && c.countSpareVoters(nil) < 0 && c.uptime >= peerTimeout:
		return c.explainRefusal(0)
	case c.requests.openCount >= maxOpenRequests || c.requests.openSize+len(request.Command) > maxOpenSize:
		return buildOverloadError("open requests: count=%d size=%d", c.requests.openCount, c.requests.openSize)
	case request.Kind != KindRead && c.served.RequestCount >= maxRecordedResults && !c.hasExpiredResults():
		return buildOverloadError("request IDs in the last hour: count=%d limit=%d", c.served.RequestCount, maxRecordedResults)
	}
	return nil
}

// hasExpiredResults reports whether the next write would shrink the request table.
func (c *Core) hasExpiredResults() bool {
	return c.getClusterTime()/int64(time.Millisecond) > c.served.NextExpiryMs
}

// observeOutageEnd runs at each proof of quorum, before it renews the lease.
func (c *Core) observeOutageEnd() {
	if c.isDiskStalled() || c.lacksWritableMajority((*peerv1.Status).GetDiskStalled) || c.lacksSecondDisk() {
		return
	}
	state, nowMs := &c.requests, c.getClusterTime()/int64(time.Millisecond)
	if state.writableAtMs == 0 {
		// An outage may have ended just before this start, unless a recent write has applied.
		state.writableAtMs = min(c.disk.metadata.Renewal.GetTimeNs()/int64(time.Millisecond), c.served.LastWrite.GetTimeMs())
	}
	if nowMs-state.writableAtMs > replica.RetentionMargin.Milliseconds() {
		state.outageEndMs = nowMs
	}
	state.writableAtMs = nowMs
}

// needsRetentionRestart reports whether a proposal at nowMs must restart the retention of outcomes, as a step of
// cluster time does. A write that commits at the end of an outage has the time of its start, so it looks older than it is.
func (c *Core) needsRetentionRestart(nowMs int64) bool {
	endMs := c.requests.outageEndMs
	return c.served.RequestCount > 0 && c.served.SteppedToMs < endMs && nowMs-endMs < replica.MinRequestRetention.Milliseconds()
}

func buildOverloadError(format string, values ...any) error {
	err := apierror.New(apierror.Overloaded, "too many "+format, values...)
	err.RetryAfter = 100 * time.Millisecond
	return err
}

// explainRefusal returns the error for a request that entered no log within waitDuration.
func (c *Core) explainRefusal(waitDuration time.Duration) *apierror.Error {
	if c.isDiverged() {
		return c.explainDivergence()
	}
	if !c.isReady() && slices.ContainsFunc(c.peers, func(peer *peer) bool { return c.hasRecentStatus(peer) && peer.status.Quorum }) {
		return apierror.New(apierror.NotReady, "the controller is joining the cluster")
	}
	if c.countSpareVoters(nil) >= 0 {
		return apierror.New(apierror.NoQuorum, "no leader confirmed a majority within timeout=%s", waitDuration)
	}
	cause := "no majority is reachable"
	if c.isAwaitingWitness() {
		cause = "no majority can vote, and this controller's disk is not verified (see `cluster status`)"
	}
	return apierror.New(apierror.NoQuorum, "%s: reachable_voters=%d voters=%d", cause, c.countVoters(c.isIntact), c.countVoters(isAnyMember))
}

func (c *Core) finishRequest(request *openRequest, response Response) {
	state := &c.requests
	if request.phase == awaitingApply && request.Kind != KindRead {
		if others := slices.DeleteFunc(state.writes[request.ID], func(other *openRequest) bool { return other == request }); len(others) > 0 {
			state.writes[request.ID] = others
		} else {
			delete(state.writes, request.ID)
		}
	}
	state.openCount, state.openSize = state.openCount-1, state.openSize-len(request.Command)
	request.phase, request.Command, request.proposal = finished, nil, nil
	request.Done(response)
}

// releaseRequests advances the requests that arrived before confirmed was sent.
func (c *Core) releaseRequests(confirmed round) {
	state := &c.requests
	lacksWritableMajority := len(state.unproved) > 0 && c.lacksWritableMajority((*peerv1.Status).GetDiskStalled)
	lacksSecondDisk := len(state.unproved) > 0 && c.lacksSecondDisk()
	for len(state.unproved) > 0 && state.unproved[0].firstRound <= confirmed.sequence {
		request := state.unproved[0]
		state.unproved = state.unproved[1:]
		switch {
		case request.phase == finished:
		case request.Kind == KindRead:
			request.phase, request.required = awaitingApply, confirmed.required
			state.reads = append(state.reads, request)
		case c.isDiskStalled():
			c.finishRequest(request, Response{Err: apierror.New(apierror.NotReady, "the controller's disk is full or stalled, and the write entered no log")})
		case lacksWritableMajority:
			c.finishRequest(request, Response{Err: apierror.New(apierror.NoQuorum, "no majority can store the write, because a disk is full or stalled (see `cluster status`)")})
		case lacksSecondDisk:
			c.finishRequest(request, Response{Err: apierror.New(apierror.NoQuorum, "a write needs two disks, and the only voter cannot rely on any other controller (see `cluster status`)")})
		default:
			c.startWrite(request)
		}
	}
	c.resolveReads()
}

func (c *Core) startWrite(request *openRequest) {
	state := &c.requests
	content := &peerv1.Proposal{
		RequestId: request.ID, TimeMs: c.getClusterTime() / int64(time.Millisecond),
		OriginId: uint32(c.config.Self), Abort: request.Kind != KindWrite, Command: request.Command, ContentHash: request.ContentHash,
		RestartHash: request.Kind == kindRestartHash, StepTime: request.Kind == KindStepTime,
	}
	if content.StepTime {
		content.TimeMs = max(content.TimeMs, request.TargetTime.UnixMilli())
	}
	content.StepTime = content.StepTime || c.needsRetentionRestart(content.TimeMs)
	proposal, err := content.MarshalVT()
	assertNoError(err)
	if state.writes == nil {
		state.writes = make(map[string][]*openRequest)
	}
	request.phase, request.proposal = awaitingApply, proposal
	state.writes[request.ID] = append(state.writes[request.ID], request)
	c.queueForward(request)
}

func (c *Core) queueForward(request *openRequest) {
	request.forwardTerm, request.forwardMark, request.changedAt = c.getTerm(), 0, c.now
	c.requests.unsent = append(c.requests.unsent, request)
}

// forwardWrites sends the queued writes to the leader, in few messages.
func (c *Core) forwardWrites() {
	for unsent := c.requests.unsent; len(unsent) > 0; {
		leader := c.findPeer(getController(c.election.leader))
		forward := &peerv1.Forward{Term: c.getTerm(), TimeMs: c.getClusterTime() / int64(time.Millisecond)}
		for size := 0; len(unsent) > 0 && size < maxMessageSize; unsent = unsent[1:] {
			if proposal := unsent[0].proposal; proposal != nil {
				forward.Proposals, size = append(forward.Proposals, proposal), size+len(proposal)
			}
			if leader != nil {
				unsent[0].forwardMark = leader.lane.getMark()
			}
		}
		if c.election.isLeader {
			c.proposeForwarded(forward)
		} else if leader != nil {
			c.sendMessage(leader, &peerv1.Message{Body: &peerv1.Message_Forward{Forward: forward}})
		}
	}
	c.requests.unsent = nil
}

func (c *Core) proposeForwarded(forward *peerv1.Forward) {
	if c.raft == nil || len(forward.GetProposals()) == 0 || forward.Term != c.getTerm() || c.isDiskStalled() ||
		c.getClusterTime()/int64(time.Millisecond)-forward.TimeMs > MaxWriteDuration.Milliseconds() {
		return
	}
	entries := make([]*raftpb.Entry, len(forward.Proposals))
	for i, proposal := range forward.Proposals {
		entries[i] = &raftpb.Entry{Data: c.raiseStepTime(proposal)}
	}
	// The origin repeats a dropped proposal, or reports OUTCOME_UNKNOWN.
	_ = c.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.disk.metadata.RaftId), Entries: entries})
}

// raiseStepTime returns the encoded proposal, with at least the time of every step in the log if it is marked as one.
// Each step replaces the last when it applies, so an earlier time would undo that step and its retention of outcomes.
func (c *Core) raiseStepTime(encoded []byte) []byte {
	state, proposal := &c.requests, new(peerv1.Proposal)
	if !c.election.isLeader || proposal.UnmarshalVT(encoded) != nil || !proposal.StepTime {
		return encoded
	}
	if state.lastStepTerm != c.getTerm() {
		firstIndex, err := c.log.FirstIndex()
		assertNoError(err)
		state.lastStepTerm, state.lastStepMs = c.getTerm(), 0
		for _, entry := range c.readLogAfter(max(c.served.Index, firstIndex-1)) {
			if earlier, _ := replica.DecodeProposal(entry); earlier.GetStepTime() {
				state.lastStepMs = max(state.lastStepMs, earlier.TimeMs)
			}
		}
	}
	state.lastStepMs = max(state.lastStepMs, c.served.SteppedToMs, proposal.TimeMs)
	proposal.TimeMs = state.lastStepMs
	encoded, err := proposal.MarshalVT()
	assertNoError(err)
	return encoded
}

func (c *Core) resolveReads() {
	state := &c.requests
	for len(state.reads) > 0 && (state.reads[0].phase == finished || c.hasApplied(state.reads[0].required)) {
		if request := state.reads[0]; request.phase != finished {
			c.finishRequest(request, Response{Outcome: replica.Outcome{Index: c.served.Index}})
		}
		state.reads = state.reads[1:]
	}
}

func (c *Core) resolveWrites(outcomes []replica.Outcome) {
	state := &c.requests
	for _, outcome := range outcomes {
		for _, request := range state.writes[outcome.RequestID] {
			request.phase, request.outcome, request.changedAt = awaitingRegion, outcome, c.now
			state.regionWait = append(state.regionWait, request)
		}
		delete(state.writes, outcome.RequestID)
	}
	c.resolveRegionWaits()
}

// resolveRegionWaits answers the applied writes that another region holds, or will not hold soon.
func (c *Core) resolveRegionWaits() {
	if len(c.requests.regionWait) == 0 {
		return
	}
	remoteIndex, remoteReachable := uint64(0), false
	for _, peer := range c.peers {
		if peer.isRegionKnown && peer.region != c.region && c.isReachable(peer) {
			remoteIndex, remoteReachable = max(remoteIndex, peer.index), true
		}
	}
	c.requests.regionWait = slices.DeleteFunc(c.requests.regionWait, func(request *openRequest) bool {
		outcome := request.outcome
		durable := remoteIndex >= outcome.Index
		if !durable && remoteReachable && c.now.Sub(request.changedAt) < regionTimeout {
			return false
		}
		c.finishRequest(request, Response{Outcome: outcome, RegionDurable: durable})
		return true
	})
}

func (c *Core) observePeerIndex(sender *peer, index uint64) {
	sender.index = max(sender.index, index)
	c.resolveRegionWaits()
}

func (c *Core) notifyOrigins(origins []ids.Controller) {
	for _, origin := range origins {
		if peer := c.findPeer(origin); peer != nil && peer.region != c.region && !c.isSuspended() {
			c.sendMessage(peer, &peerv1.Message{Body: &peerv1.Message_Applied{Applied: &peerv1.Applied{Index: c.served.Index}}})
		}
	}
}
