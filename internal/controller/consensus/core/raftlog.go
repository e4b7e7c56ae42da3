package core

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// raftLog is the raft.Storage. It is updated as soon as Raft asks, and Raft
// learns about durability from the responses that wait for the disk.
type raftLog struct {
	*raft.MemoryStorage
	// scheduled is the last committed position that Raft has handed over, and
	// membership is the configuration there.
	scheduled  position
	membership *peerv1.Membership
	// applied is the last such position that the replica has published.
	applied position
	// lastChangeIndex is at least the index of the last change of membership in the log.
	lastChangeIndex uint64
}

// Append is that of MemoryStorage, and maintains lastChangeIndex.
func (l *raftLog) Append(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			l.lastChangeIndex = entry.GetIndex()
		}
	}
	return l.MemoryStorage.Append(entries)
}

// Snapshot returns only a position and a membership. Its receiver copies the
// state through catch-up before it passes the message to Raft.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	data, err := l.membership.MarshalVT()
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{
		Index: new(l.scheduled.index), Term: new(l.scheduled.term), ConfState: buildConfState(l.membership),
	}}, err
}

// InitialState returns the configuration at scheduled, which is Raft's Config.Applied.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState, _, err := l.MemoryStorage.InitialState()
	return hardState, buildConfState(l.membership), err
}

func (l *raftLog) getLastIndex() uint64 {
	index, err := l.LastIndex()
	assertNoError(err)
	return index
}

func (l *raftLog) getEnd() position {
	index := l.getLastIndex()
	term, err := l.Term(index)
	assertNoError(err)
	return position{index, term}
}

// reset empties the log. The Raft node keeps its pointer to l.
func (l *raftLog) reset(base position, membership *peerv1.Membership) {
	l.MemoryStorage, l.scheduled, l.membership = raft.NewMemoryStorage(), base, membership
	assertNoError(l.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.index, Term: &base.term}}))
}

// assertNoError is for calls that fail only if this package breaks an invariant.
func assertNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func buildConfState(membership *peerv1.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.GetMembers() {
		if member.Learner {
			state.Learners = append(state.Learners, member.RaftId)
		} else {
			state.Voters = append(state.Voters, member.RaftId)
		}
	}
	return state
}

func convertEntries(entries []*raftpb.Entry) []*peerv1.Entry {
	converted := make([]*peerv1.Entry, len(entries))
	for i, entry := range entries {
		converted[i] = &peerv1.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data}
		if entry.GetType() == raftpb.EntryConfChange {
			converted[i].Type = peerv1.EntryType_ENTRY_TYPE_MEMBERSHIP
		}
	}
	return converted
}

func convertToRaftEntries(entries []*peerv1.Entry) []*raftpb.Entry {
	converted := make([]*raftpb.Entry, len(entries))
	for i, entry := range entries {
		converted[i] = &raftpb.Entry{Index: &entry.Index, Term: &entry.Term, Data: entry.Data}
		if entry.Type == peerv1.EntryType_ENTRY_TYPE_MEMBERSHIP {
			converted[i].Type = raftpb.EntryConfChange.Enum()
		}
	}
	return converted
}

func decodeConfChange(data []byte) (*raftpb.ConfChange, *peerv1.Membership, error) {
	change, membership := new(raftpb.ConfChange), new(peerv1.Membership)
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, nil, err
	}
	return change, membership, membership.UnmarshalVT(change.Context)
}

func (c *Core) loadLog(state *peerv1.LogBatch) error {
	log, commitIndex := &c.log, state.HardState.Commit
	log.reset(position{state.Base.Index, state.Base.Term}, state.Base.Membership)
	for _, entry := range state.Entries {
		if entry.Index <= commitIndex {
			log.scheduled = getPosition(entry)
		}
		if entry.Type != peerv1.EntryType_ENTRY_TYPE_MEMBERSHIP {
			continue
		}
		_, membership, err := decodeConfChange(entry.Data)
		if err != nil {
			return fmt.Errorf("the log is corrupt: decode the membership at index=%d: %w", entry.Index, err)
		}
		if entry.Index <= commitIndex {
			log.membership = membership
		}
	}
	if log.scheduled.index != commitIndex {
		return fmt.Errorf("the log is corrupt: commit_index=%d is outside base_index=%d with entry_count=%d",
			commitIndex, state.Base.Index, len(state.Entries))
	}
	log.applied = log.scheduled
	return log.Append(convertToRaftEntries(state.Entries))
}

// replaceLog stops Raft and discards its log and vote. That is safe only
// together with giving up the Raft ID. Committed entries stay in the history.
func (c *Core) replaceLog(base position, membership *peerv1.Membership) {
	c.stopRaft()
	c.log.reset(base, membership)
	c.log.applied = position{}
	hardState := c.disk.hardState
	hardState.Term, hardState.Vote, hardState.Commit = base.term, 0, base.index
	c.markRewrite()
	c.updatePeers()
}

func (c *Core) readLogAfter(index uint64) []*peerv1.Entry {
	lastIndex := c.log.getLastIndex()
	if index >= lastIndex {
		return nil
	}
	entries, err := c.log.Entries(index+1, lastIndex+1, math.MaxUint64)
	assertNoError(err)
	return convertEntries(entries)
}

// listLoggedMemberships returns the current membership, and the later ones in the log, which may be uncommitted.
func (c *Core) listLoggedMemberships() []*peerv1.Membership {
	memberships := []*peerv1.Membership{c.log.membership}
	if c.log.lastChangeIndex <= c.log.scheduled.index {
		return memberships
	}
	for _, entry := range c.readLogAfter(c.log.scheduled.index) {
		if entry.Type == peerv1.EntryType_ENTRY_TYPE_MEMBERSHIP {
			_, membership, err := decodeConfChange(entry.Data)
			assertNoError(err)
			memberships = append(memberships, membership)
		}
	}
	return memberships
}

func (c *Core) compactLog(index uint64) {
	firstIndex, err := c.log.FirstIndex()
	assertNoError(err)
	if index = min(index, c.log.applied.index); index >= firstIndex {
		assertNoError(c.log.Compact(index))
	}
}
