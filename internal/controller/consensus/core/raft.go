package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// A follower campaigns after one to two electionTimeouts without its leader.
	electionTimeout = time.Second
	// fastElectionTimeout applies when no leader is known. PreVote protects one that exists.
	fastElectionTimeout = 250 * time.Millisecond
	// snapshotRetryDelay is when a leader repeats an unanswered MsgSnap.
	snapshotRetryDelay = time.Second

	maxMessageSize     = 1 << 20
	maxInflightSize    = 32 << 20
	maxUncommittedSize = 128 << 20
	maxApplySize       = 16 << 20
)

// electionState replaces Raft's own election timer, which draws from a global
// random source and so cannot be replayed from a seed.
type electionState struct {
	leader          uint64
	isLeader        bool
	leaderContactAt clock.Instant
	campaignAt      clock.Instant
	// electedAt is the uptime at the last change of leader.
	electedAt time.Duration
	ballot    ballot
	// hasYielded means that the last campaign was given up for a rival's.
	hasYielded bool
	// ownAppend is the leader's last MsgAppResp to itself, until Raft has had all of it.
	ownAppend *raftpb.Message
}

// getController returns the controller that holds or held raftID.
func getController(raftID uint64) ids.Controller { return ids.Controller(raftID) }

func getGeneration(raftID uint64) uint32 { return uint32(raftID >> 32) }

func buildRaftID(generation uint32, controller ids.Controller) uint64 {
	return uint64(generation)<<32 | uint64(controller)
}

func (c *Core) startRaft() {
	hardState := c.disk.hardState
	assertNoError(c.log.SetHardState(&raftpb.HardState{
		Term: new(hardState.Term), Vote: new(hardState.Vote), Commit: new(hardState.Commit),
	}))
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.disk.metadata.RaftId,
		ElectionTick:              int(electionTimeout / TickInterval),
		HeartbeatTick:             int(heartbeatInterval / TickInterval),
		Storage:                   &c.log,
		Applied:                   c.log.scheduled.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageSize,
		MaxCommittedSizePerReady:  maxApplySize,
		MaxUncommittedEntriesSize: maxUncommittedSize,
		MaxInflightMsgs:           4096,
		MaxInflightBytes:          maxInflightSize,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(c.config.Logger),
	})
	assertNoError(err)
	c.raft = node
	c.resetElectionTimer(fastElectionTimeout)
}

func (c *Core) stopRaft() {
	c.raft, c.catchUp.snapshots = nil, nil
	// A later cluster epoch may never reach the term that an unapplied round waits for.
	c.renewal.rounds, c.renewal.unapplied = nil, nil
	c.election.leader, c.election.isLeader, c.election.ballot = 0, false, ballot{}
	c.election.ownAppend = nil
}

func (c *Core) getTerm() uint64 { return c.raft.BasicStatus().GetTerm() }

func (c *Core) resetElectionTimer(timeout time.Duration) {
	c.election.campaignAt = c.now.Add(timeout + time.Duration(c.config.Random.Int64N(int64(timeout))))
}

func (c *Core) tickRaft() {
	if c.raft == nil {
		return
	}
	// election.isLeader lags until the next Flush.
	if c.raft.BasicStatus().RaftState == raft.StateLeader {
		c.raft.Tick()
		c.resetElectionTimer(electionTimeout)
		for _, peer := range c.peers {
			if peer.snapshotTo != 0 && c.now.Sub(peer.snapshotSentAt) >= snapshotRetryDelay {
				c.raft.ReportSnapshot(peer.snapshotTo, raft.SnapshotFailure)
				peer.snapshotTo = 0
			}
		}
		return
	}
	c.raft.TickQuiesced() //nolint:staticcheck // It advances the leader lease of CheckQuorum without Raft's election timer.
	if c.now < c.election.campaignAt {
		return
	}
	c.resetElectionTimer(electionTimeout)
	_ = c.raft.ForgetLeader()
	c.election.hasYielded = false
	if member := c.findMember(c.config.Self); member != nil && !member.Learner && !c.isDiskStalled() && c.mayElect(c.log.getEnd()) {
		_ = c.raft.Campaign()
	}
}

// yieldToRival keeps this member from splitting the vote with the sender of preVote, which would cost another
// electionTimeout. A follower postpones its campaign. Of two pre-candidates, the one with the greater Raft ID gives up its own.
func (c *Core) yieldToRival(preVote *raftpb.Message) {
	status, plannedAt := c.raft.BasicStatus(), c.election.campaignAt
	if preVote.GetTerm() <= status.GetTerm() || (position{preVote.GetIndex(), preVote.GetLogTerm()}).isBehind(c.log.getEnd()) {
		return
	}
	switch {
	case status.RaftState == raft.StateFollower:
		c.resetElectionTimer(fastElectionTimeout)
		c.election.campaignAt = max(c.election.campaignAt, plannedAt)
	case status.RaftState == raft.StatePreCandidate && preVote.GetFrom() < status.ID:
		c.resetElectionTimer(fastElectionTimeout)
		c.election.hasYielded = true
	}
}

// HandleDisconnect reports that a peer closed its control connection. If that
// was the leader, the election need not wait for a timeout.
func (c *Core) HandleDisconnect(controller ids.Controller) {
	c.readClock()
	if peer := c.findPeer(controller); peer != nil {
		peer.isDisconnected = true
	}
	if c.raft != nil && getController(c.election.leader) == controller {
		_ = c.raft.ForgetLeader()
		c.election.campaignAt = c.now.Add(time.Duration(c.config.Random.Int64N(int64(2 * fastElectionTimeout))))
	}
}

func (c *Core) handleRaftMessage(envelope Message) {
	message := envelope.Raft
	if c.raft == nil || message.GetTo() != c.disk.metadata.RaftId || raft.IsLocalMsg(message.GetType()) {
		return
	}
	// The From of a MsgTransferLeader is the transferee.
	if getController(message.GetFrom()) != envelope.Peer && message.GetType() != raftpb.MsgTransferLeader {
		return
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeatResp:
		c.findOrAddPeer(envelope.Peer).respondedAt = c.uptime
	case raftpb.MsgHeartbeat:
		// A leader never announces more than the member has acknowledged.
		if message.GetCommit() > c.log.getLastIndex() {
			c.witness.isRolledBack = true
			c.discardIdentity("the leader holds an acknowledgement for entries that this disk lacks")
			return
		}
	case raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgTimeoutNow:
		// Their replies would queue without bound behind the stalled batch.
		if c.isDiskStalled() {
			return
		}
		isVoteRequest := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
		if isVoteRequest && !c.admitVoteRequest(message) {
			return
		}
		if message.GetType() == raftpb.MsgPreVote {
			c.yieldToRival(message)
		}
	case raftpb.MsgPreVoteResp:
		if c.election.hasYielded && !message.GetReject() {
			return
		}
	case raftpb.MsgVoteResp:
		if !c.admitVoteResponse(message) {
			return
		}
	case raftpb.MsgAppResp:
		c.findOrAddPeer(envelope.Peer).lane.observeAppendResponse(message)
	case raftpb.MsgReadIndex:
		if c.getSharedTime() == 0 {
			return
		}
	case raftpb.MsgReadIndexResp:
		c.recordLeaderTime(message, envelope.Body.TimeNs)
	}
	if message.GetType() == raftpb.MsgSnap && message.GetSnapshot().GetMetadata().GetIndex() > c.history.getTail().index {
		c.deferSnapshot(message)
		return
	}
	// Step fails only for a response from a removed member.
	_ = c.raft.Step(message)
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		if message.GetTerm() == c.getTerm() {
			c.election.leaderContactAt = c.now
			c.resetElectionTimer(electionTimeout)
		}
	case raftpb.MsgVote, raftpb.MsgTimeoutNow:
		if vote := c.raft.BasicStatus().GetVote(); vote == message.GetFrom() || vote == message.GetTo() && message.GetType() == raftpb.MsgTimeoutNow {
			c.resetElectionTimer(electionTimeout)
		}
	}
}

func (c *Core) handleReady(ready raft.Ready) {
	if state := ready.SoftState; state != nil {
		if state.Lead != c.election.leader && state.Lead != raft.None {
			c.config.Logger.Info("leader elected", "leader_id", getController(state.Lead), "term", c.getTerm())
			c.election.electedAt, c.renewal.roundSentAt = c.uptime, never
		}
		c.election.leader, c.election.isLeader = state.Lead, state.RaftState == raft.StateLeader
	}
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			c.appendToLog(message)
		case raft.LocalApplyThread:
			c.scheduleApply(message)
		default:
			c.sendRaftMessage(message)
		}
	}
	for _, state := range ready.ReadStates {
		c.confirmRound(state)
	}
}

func (c *Core) sendRaftMessage(message *raftpb.Message) {
	if message.GetTo() == c.disk.metadata.RaftId {
		if message.GetType() == raftpb.MsgAppResp {
			c.election.ownAppend = message
			c.acknowledgeOwnAppend()
		} else {
			_ = c.raft.Step(message)
		}
		return
	}
	receiver := c.findPeer(getController(message.GetTo()))
	if receiver == nil {
		return
	}
	body := new(peerv1.Message)
	if message.GetType() == raftpb.MsgSnap {
		receiver.snapshotTo, receiver.snapshotSentAt = message.GetTo(), c.now
	}
	if receiver.status != nil && (message.GetType() != raftpb.MsgApp || c.admitAppend(receiver, message)) {
		c.sendEnvelope(receiver, body, message)
	}
}

// deliverResponses passes on the responses to storage work of node, unless it has stopped since.
func (c *Core) deliverResponses(node *raft.RawNode, responses []*raftpb.Message) {
	if c.raft == node {
		for _, response := range responses {
			c.sendRaftMessage(response)
		}
	}
}

func (c *Core) appendToLog(message *raftpb.Message) {
	disk, node := &c.disk, c.raft
	if snapshot := message.Snapshot; snapshot != nil {
		membership := new(peerv1.Membership)
		assertNoError(membership.UnmarshalVT(snapshot.Data))
		base := position{snapshot.Metadata.GetIndex(), snapshot.Metadata.GetTerm()}
		c.log.reset(base, membership)
		c.markRewrite()
		c.updatePeers()
		c.runAfterSync(func() { c.submitTask(Task{}, func() { c.markApplied(node, base) }) })
	}
	if len(message.Entries) > 0 {
		assertNoError(c.log.Append(message.Entries))
		firstIndex := message.Entries[0].GetIndex()
		for len(disk.entries) > 0 && disk.entries[len(disk.entries)-1].Index >= firstIndex {
			disk.entries = disk.entries[:len(disk.entries)-1]
		}
		disk.entries, disk.dirty = append(disk.entries, convertEntries(message.Entries)...), true
	}
	if message.Term != nil {
		disk.hardState.Term, disk.hardState.Vote, disk.hardState.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
		disk.dirty = true
	}
	if len(message.Responses) > 0 {
		c.runAfterSync(func() { c.deliverResponses(node, message.Responses) })
	}
}

// scheduleApply publishes committed entries once the commit index is durable,
// so that a restart never serves a lower index.
func (c *Core) scheduleApply(message *raftpb.Message) {
	node, entries := c.raft, convertEntries(message.Entries)
	last := getPosition(entries[len(entries)-1])
	c.log.scheduled = last
	for _, entry := range entries {
		if entry.Type == peerv1.EntryType_ENTRY_TYPE_MEMBERSHIP {
			change, membership, err := decodeConfChange(entry.Data)
			assertNoError(err)
			node.ApplyConfChange(change)
			c.log.membership = membership
			c.nextReconcileAt = c.now
			c.updatePeers()
		}
	}
	task := Task{Entries: c.history.extend(entries)}
	c.runAfterSync(func() {
		c.submitTask(task, func() {
			c.markApplied(node, last)
			c.deliverResponses(node, message.Responses)
		})
	})
}

func (c *Core) markApplied(node *raft.RawNode, applied position) {
	if c.raft == node {
		c.log.applied = applied
	}
}

// hasApplied reports whether the served state includes index and an entry of term, through Raft.
func (c *Core) hasApplied(required position) bool {
	return c.log.applied.index >= required.index && c.log.applied.term >= required.term
}

// TransferLeader asks the leader to hand over to a voter. The attempt may fail silently.
func (c *Core) TransferLeader(controller ids.Controller) {
	c.readClock()
	if member := c.findMember(controller); c.raft != nil && member != nil {
		c.raft.TransferLeader(member.RaftId)
	}
}
