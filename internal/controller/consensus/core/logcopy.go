package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// logCopyTimeout is how long a reachable peer that does not supply its log counts as available.
const logCopyTimeout = 3 * time.Second

// logCopyState ends an election that waits for a peer with a later log which cannot win: its disk is full, or it
// does not know of its promotion. The other voters copy that log, which is a prefix of some leader's, like every Raft log.
type logCopyState struct {
	// leaderlessTickCount counts the ticks since a leader was last known. A pause of the process adds nothing to it.
	leaderlessTickCount int
	nonce               uint64
	requestCount        int
	retryAt             clock.Instant
	// firstAskedAt holds each peer that was asked since a leader was last known.
	firstAskedAt map[ids.Controller]clock.Instant
}

func (p *peer) getLogEnd() position {
	return position{p.status.GetLastLogIndex(), p.status.GetLastLogTerm()}
}

// canSupplyLog reports whether an election that waits for peer's log is still likely to end.
func (c *Core) canSupplyLog(peer *peer) bool {
	askedAt, wasAsked := c.logCopy.firstAskedAt[peer.id]
	return c.isReachable(peer) && (!wasAsked || c.now.Sub(askedAt) < logCopyTimeout)
}

// requestLogCopy runs at each tick. The peers with a later log take turns.
func (c *Core) requestLogCopy() {
	state := &c.logCopy
	if c.raft == nil || c.election.leader != raft.None {
		*state = logCopyState{}
		return
	}
	state.leaderlessTickCount++
	if state.leaderlessTickCount < int(maxElectionDuration/TickInterval) || state.requestCount > 0 && c.now < state.retryAt ||
		c.isDiskStalled() || !c.hasReachableMajority() {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(c.peers), func(peer *peer) bool {
		// A peer with quorum has a leader, and catch-up may be copying some of the same entries.
		return !c.isReachable(peer) || peer.status.Quorum || peer.index > c.history.getTail().index || !c.log.getEnd().isBehind(peer.getLogEnd())
	})
	if len(sources) == 0 {
		return
	}
	if state.requestCount == 0 {
		state.nonce, state.firstAskedAt = c.drawNonce(), make(map[ids.Controller]clock.Instant)
	}
	source, after := sources[state.requestCount%len(sources)], c.log.scheduled
	// The source may have compacted the entries that catch-up has shown to be committed.
	if committed := c.history.getTail(); after.index < committed.index {
		if term, err := c.log.Term(committed.index); err == nil && term == committed.term {
			after = committed
		}
	}
	state.requestCount, state.retryAt = state.requestCount+1, c.now.Add(tailRetryDelay)
	if _, wasAsked := state.firstAskedAt[source.id]; !wasAsked {
		state.firstAskedAt[source.id] = c.now
	}
	c.sendMessage(source, &peerv1.Message{Body: &peerv1.Message_TailRequest{
		TailRequest: &peerv1.TailRequest{Nonce: state.nonce, AfterIndex: after.index, AfterTerm: after.term, IncludesCommitted: true},
	}})
}

// adoptLog replaces the end of the Raft log with the entries of reply, which follow a committed position of it, if they end later.
func (c *Core) adoptLog(sender *peer, reply *peerv1.TailReply) {
	entries, hardState := reply.Entries, c.disk.hardState
	if c.raft == nil || c.raft.BasicStatus().Lead != raft.None || len(entries) == 0 {
		return
	}
	end := getPosition(entries[len(entries)-1])
	if !c.log.getEnd().isBehind(end) || end.index <= hardState.Commit {
		return
	}
	entries = entries[slices.IndexFunc(entries, func(entry *peerv1.Entry) bool {
		term, err := c.log.Term(entry.Index)
		return entry.Index > c.log.scheduled.index && (err != nil || term != entry.Term)
	}):]
	if entries[0].Index <= hardState.Commit {
		return
	}
	c.config.Logger.Info("no leader was elected; copying a peer's later log", "peer_id", sender.id, "log_index", end.index)
	term, vote := max(hardState.Term, end.term), hardState.Vote
	// A leader of this term may hold an acknowledgement for a replaced entry.
	if entries[0].Index <= c.log.getLastIndex() {
		term = max(term, hardState.Term+1)
	}
	// The vote is spent for the reason that acceptDisk gives.
	if term > hardState.Term {
		vote = c.disk.metadata.RaftId
	}
	// Raft requires that a log with two membership changes knows the first to be committed.
	commit := max(hardState.Commit, min(reply.RaftCommitIndex, end.index))
	c.stopRaft()
	c.appendToLog(&raftpb.Message{Entries: convertToRaftEntries(entries), Term: &term, Vote: &vote, Commit: &commit})
	c.startRaft()
}
