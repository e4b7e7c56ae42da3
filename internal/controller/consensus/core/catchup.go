package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	// catchUpDelay is how long a member is without a leader before it copies from peers.
	catchUpDelay         = 500 * time.Millisecond
	catchUpTimeout       = time.Second
	maxCatchUpSize       = 4 << 20
	maxDeferredSnapshots = 4
)

// catchUpState copies committed state from a peer into the history. The copy
// gives no lease, and Raft's log, commit index and configuration do not change.
type catchUpState struct {
	// retryAt is the earliest time for the next request.
	retryAt clock.Instant
	// source is the peer whose reply to the request before requestMark is awaited, or nil.
	source      *peer
	requestMark laneMark
	// fetchEpochTag is the cluster epoch of the snapshot being fetched.
	fetching      bool
	fetchEpochTag uint64
	// snapshots are MsgSnaps that wait for the history to reach their index, oldest first.
	snapshots []*raftpb.Message
}

func (c *Core) deferSnapshot(message *raftpb.Message) {
	state := &c.catchUp
	state.snapshots = append(state.snapshots[:min(len(state.snapshots), maxDeferredSnapshots-1)], message)
	c.requestCatchUp()
}

// stepDeferredSnapshots passes Raft the latest MsgSnap that the history covers.
func (c *Core) stepDeferredSnapshots() {
	var covered *raftpb.Message
	c.catchUp.snapshots = slices.DeleteFunc(c.catchUp.snapshots, func(message *raftpb.Message) bool {
		if message.GetSnapshot().GetMetadata().GetIndex() > c.history.getTail().index {
			return false
		}
		covered = message
		return true
	})
	if covered != nil {
		_ = c.raft.Step(covered)
	}
}

func (c *Core) requestCatchUp() {
	state, tail := &c.catchUp, c.history.getTail()
	c.stepDeferredSnapshots()
	hasLeader := c.raft != nil && (c.election.isLeader || c.now.Sub(c.election.leaderContactAt) < catchUpDelay)
	if hasLeader && len(state.snapshots) == 0 || state.fetching || c.now < state.retryAt ||
		c.served.Index < tail.index || c.isDiskStalled() || c.isSuspended() {
		return
	}
	if c.isReachable(state.source) && !c.differsFrom(state.source.id) && !c.pollLane(state.source, state.requestMark) {
		return
	}
	var source *peer
	for _, peer := range c.peers {
		// A peer without quorum may be about to be fenced, and an empty disk that copied it would be too.
		// A sole voter that leads may need that disk for its quorum.
		isCurrent := peer.status.GetQuorum() || peer.status.GetIsSoleVoter() && peer.status.HasRenewedSinceStart
		if !c.isReachable(peer) || c.differsFrom(peer.id) || peer.index <= tail.index || tail.index == 0 && !isCurrent {
			continue
		}
		if source == nil || peer.catchUpAskedAt < source.catchUpAskedAt {
			source = peer
		}
	}
	if source == nil {
		return
	}
	state.retryAt, source.catchUpAskedAt = c.now.Add(catchUpTimeout), c.now
	state.source, state.requestMark = source, source.lane.getMark()
	c.sendMessage(source, &peerv1.Message{Body: &peerv1.Message_CatchUpRequest{
		CatchUpRequest: &peerv1.CatchUpRequest{AfterIndex: tail.index, AfterTerm: tail.term},
	}})
}

func (c *Core) answerCatchUp(sender *peer, request *peerv1.CatchUpRequest) {
	after, reply := position{request.GetAfterIndex(), request.GetAfterTerm()}, new(peerv1.CatchUpReply)
	switch {
	// Only a recent Status shows that the sender's history is a prefix of this one.
	case after.index >= c.served.Index || !c.hasRecentStatus(sender):
	case after.index < c.history.base.index:
		reply.NeedsSnapshot = true
	case c.history.findAtOrBefore(after.index) != after:
		reply.Diverged = true
	default:
		size := 0
		for _, entry := range c.history.listAfter(after.index) {
			if entry.Index > c.served.Index || size >= maxCatchUpSize {
				break
			}
			reply.Entries, size = append(reply.Entries, entry), size+len(entry.Data)+entryOverhead
		}
	}
	if len(reply.Entries) == 0 || c.admitReply(sender, &sender.lane.catchUpReply, after) {
		c.sendMessage(sender, &peerv1.Message{Body: &peerv1.Message_CatchUpReply{CatchUpReply: reply}})
	}
}

func (c *Core) handleCatchUpReply(sender *peer, reply *peerv1.CatchUpReply) {
	state := &c.catchUp
	if state.source == sender {
		state.source = nil
	}
	switch {
	case reply.GetDiverged() && GetEpochNumber(c.history.getTail().index) == c.disk.metadata.Epoch.GetNumber():
		c.recordDivergence(sender)
	case reply.GetDiverged():
		c.fence("it holds committed entries that the recovered cluster lacks")
	case reply.GetNeedsSnapshot() && !state.fetching:
		state.fetching, state.fetchEpochTag, c.effects.FetchFrom = true, c.EpochTag(), sender.id
	default:
		if c.appendOverlay(reply.GetEntries(), nil) {
			state.retryAt, sender.catchUpAskedAt = c.now, never
			c.stepDeferredSnapshots()
		}
	}
}

// appendOverlay stores and then serves the committed entries that continue the
// history, runs continuation, and reports whether there are any.
func (c *Core) appendOverlay(entries []*peerv1.Entry, continuation func()) bool {
	added := c.history.extend(entries)
	if len(added) == 0 {
		return false
	}
	c.disk.overlay, c.disk.dirty = append(c.disk.overlay, added...), true
	c.runAfterSync(func() { c.submitTask(Task{Entries: added}, continuation) })
	return true
}

// HandleFetched completes Effects.FetchFrom, whose verified file of size bytes is durable if err is nil.
func (c *Core) HandleFetched(header *peerv1.SnapshotHeader, size int, err error) {
	c.readClock()
	state := &c.catchUp
	state.fetching = false
	if err != nil {
		c.config.Logger.Warn("snapshot transfer failed", "error", err)
		return
	}
	if state.fetchEpochTag != c.EpochTag() || c.isSuspended() || c.isDiverged() || header.Index <= c.history.getTail().index {
		return
	}
	c.config.Logger.Info("copied a peer's snapshot", "log_index", header.Index, "size", size)
	state.retryAt = c.now
	c.history.base, c.history.entries = position{header.Index, header.Term}, nil
	c.adoptSnapshot(header, size, Task{RestoreIndex: header.Index, PruneIndex: header.Index})
	c.stepDeferredSnapshots()
}
