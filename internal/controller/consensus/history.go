package consensus

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/storage"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// ArchiveName is the subdirectory of the data directory that keeps a replaced or discarded History.
const ArchiveName = storage.ArchiveName

// History is the snapshot and the log of a member that is not running.
type History struct {
	directory   *storage.Directory
	credentials *pki.Credentials
	state       *peerv1.LogBatch
	// entries follow the snapshot. They include those not known to be committed, because another
	// member may have acknowledged them.
	entries []*peerv1.Entry
}

// Position is that of a log entry.
type Position struct{ Index, Term uint64 }

// Compare orders the ends of two logs by cluster epoch, and then by Raft's rule.
func (p Position) Compare(other Position) int {
	byEpoch := cmp.Compare(GetEpochNumber(p.Index), GetEpochNumber(other.Index))
	return cmp.Or(byEpoch, cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// OpenHistory locks the data directory at path until Close.
func OpenHistory(fs vfs.FS, path string, credentials *pki.Credentials) (*History, error) {
	directory, err := storage.Open(selectFS(fs), path)
	if err != nil {
		return nil, err
	}
	state, err := directory.ReadLog()
	if err == nil && state.GetMetadata().GetSnapshotIndex() == 0 {
		err = apierror.New(apierror.NotFound, "data directory %s holds no configuration", path)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	loaded, err := core.New(core.Config{
		ClusterID: credentials.ClusterID, Self: ids.Controller(credentials.ID), MinCheckpointSize: defaultCheckpointSize,
		Clock: clock.System{}, Random: newRandom(), Logger: slog.New(slog.DiscardHandler),
	}, state)
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return newHistory(directory, credentials, state, loaded.Flush().Tasks[0].Entries), nil
}

func newHistory(directory *storage.Directory, credentials *pki.Credentials, state *peerv1.LogBatch, committed []*peerv1.Entry) *History {
	h := &History{directory: directory, credentials: credentials, state: state, entries: committed}
	end, previous := h.findLast(isAnyEntry), Position{state.Base.Index, state.Base.Term}
	for offset, entry := range state.Entries {
		// The Raft log continues the committed entries only if it holds the last of them.
		if previous == end {
			h.entries = slices.Concat(committed, state.Entries[offset:])
			break
		}
		previous = Position{entry.Index, entry.Term}
	}
	return h
}

func isAnyEntry(*peerv1.Entry) bool { return true }

// findLast returns the position of the last entry that matches, or that of the snapshot.
func (h *History) findLast(isMatch func(*peerv1.Entry) bool) Position {
	for _, entry := range slices.Backward(h.entries) {
		if isMatch(entry) {
			return Position{entry.Index, entry.Term}
		}
	}
	return Position{h.state.Metadata.SnapshotIndex, h.state.Metadata.SnapshotTerm}
}

// Close unlocks the directory of OpenHistory.
func (h *History) Close() error { return h.directory.Close() }

// SnapshotIndex returns the index after which the entries start.
func (h *History) SnapshotIndex() uint64 { return h.state.Metadata.SnapshotIndex }

// LastIndex returns the index of the last entry, or that of the snapshot.
func (h *History) LastIndex() uint64 { return h.findLast(isAnyEntry).Index }

// FindLastWrite returns the position of the last entry with a command, or that of the snapshot.
func (h *History) FindLastWrite() Position {
	return h.findLast(func(entry *peerv1.Entry) bool {
		proposal, _ := replica.DecodeProposal(entry)
		return len(proposal.GetCommand()) > 0
	})
}

// HasDeterministicOutcomes reports whether the process that wrote the log gave each entry the
// outcome that a replay gives it.
func (h *History) HasDeterministicOutcomes() bool { return h.state.Base.HasDeterministicOutcomes }

// IsAdmitted reports whether the member has caught up since its disk was last empty.
func (h *History) IsAdmitted() bool { return h.state.Metadata.Admitted }

// Replay applies a History to one state machine.
type Replay struct {
	history *History
	machine StateMachine
	replica *replica.Replica
	pending []*peerv1.Entry
}

// StartReplay loads the snapshot into machine, which is empty.
func (h *History) StartReplay(machine StateMachine) (*Replay, error) {
	state := replica.New(h.credentials.ClusterID, ids.Controller(h.credentials.ID), machine)
	return &Replay{h, machine, state, h.entries}, loadSnapshot(h.directory, state, h.credentials.ClusterID, h.SnapshotIndex())
}

// ApplyThrough applies and publishes the remaining entries up to lastIndex.
func (r *Replay) ApplyThrough(lastIndex uint64) error {
	count := 0
	for count < len(r.pending) && r.pending[count].Index <= lastIndex {
		count++
	}
	_, err := r.replica.Apply(r.pending[:count])
	r.pending = r.pending[count:]
	return err
}

// DraftEpoch continues the replayed state in the next cluster epoch.
func (r *Replay) DraftEpoch() (*EpochDraft, error) {
	return newEpochDraft(r.replica, r.machine, r.history.credentials, r.history.state.Metadata.Epoch.GetNumber())
}

// Replace archives the history, and stores draft, which has at least one Append.
// After a crash the directory holds one of the two.
func (h *History) Replace(draft *EpochDraft) error {
	if err := h.directory.Archive(h.SnapshotIndex()); err != nil {
		return err
	}
	if _, err := writeSnapshot(h.directory, draft.replica.Capture()); err != nil {
		return err
	}
	return h.directory.WriteBatch(draft.batch)
}

// Discard archives the history, so that the member next joins as one with an empty disk. Its other files stay.
func (h *History) Discard() error {
	if err := h.directory.Archive(h.SnapshotIndex()); err != nil {
		return err
	}
	return h.directory.RemoveHistory()
}
