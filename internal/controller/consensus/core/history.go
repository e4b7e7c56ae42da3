package core

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	// entryOverhead approximates the memory of an entry beyond its data.
	entryOverhead        = 200
	checkpointRetryDelay = 2 * time.Second
	// minCheckpointDuration is the time spent applying entries that counts as Config.MinCheckpointSize of growth.
	minCheckpointDuration = time.Second
)

type position struct{ index, term uint64 }

// isBehind compares the ends of two logs by Raft's rule.
func (p position) isBehind(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func getPosition(entry *peerv1.Entry) position { return position{entry.Index, entry.Term} }

// history holds the recent committed entries, whether Raft or a peer supplied
// them. It is the replica's only input, and may be ahead of the Raft log.
// Invariant: base.index <= Metadata.SnapshotIndex <= getTail().index.
type history struct {
	base    position
	entries []*peerv1.Entry

	// growth is the size of the entries since the last checkpoint started.
	growth int
	// applyDuration is how long those entries took to apply, which a restart would spend again.
	applyDuration time.Duration
	// checkpointGrowth is the growth at which the next checkpoint starts.
	checkpointGrowth int
	checkpointing    bool
	nextCheckpointAt clock.Instant
}

func (h *history) getTail() position {
	if len(h.entries) == 0 {
		return h.base
	}
	return getPosition(h.entries[len(h.entries)-1])
}

func (h *history) listAfter(index uint64) []*peerv1.Entry {
	return h.entries[sort.Search(len(h.entries), func(i int) bool { return h.entries[i].Index > index }):]
}

// findAtOrBefore returns the last position whose index is at most index, or base.
func (h *history) findAtOrBefore(index uint64) position {
	if count := len(h.entries) - len(h.listAfter(index)); count > 0 {
		return getPosition(h.entries[count-1])
	}
	return h.base
}

// extend appends those of entries that continue the tail, and returns them.
func (h *history) extend(entries []*peerv1.Entry) []*peerv1.Entry {
	oldCount := len(h.entries)
	for _, entry := range entries {
		previousIndex := entry.Index - 1
		if entry.Type == peerv1.EntryType_ENTRY_TYPE_EPOCH {
			previousIndex = entry.PreviousIndex
		}
		if previousIndex == h.getTail().index {
			h.entries = append(h.entries, entry)
			h.growth += len(entry.Data) + entryOverhead
		}
	}
	return slices.Clip(h.entries[oldCount:])
}

// loadHistory queues the replay of everything that was known to be committed.
// That covers every index ever served, because a Task waits for its batch.
func (c *Core) loadHistory(state *peerv1.LogBatch) error {
	metadata := c.disk.metadata
	c.history.base = position{metadata.SnapshotIndex, metadata.SnapshotTerm}
	committed := slices.Concat(state.Overlay, state.Entries[:c.log.scheduled.index-state.Base.Index])
	slices.SortStableFunc(committed, func(a, b *peerv1.Entry) int { return cmp.Compare(a.Index, b.Index) })
	entries := c.history.extend(committed)
	if tail := c.history.getTail(); len(committed) > 0 && tail.index < committed[len(committed)-1].Index || tail.index < c.log.scheduled.index {
		return fmt.Errorf("the log is corrupt: the committed entry after index=%d is missing", tail.index)
	}
	c.planCheckpoint(0)
	c.submitTask(Task{RestoreIndex: metadata.SnapshotIndex, Entries: entries, PruneIndex: metadata.SnapshotIndex}, nil)
	return nil
}

// planCheckpoint keeps the cost of snapshots proportional to the log's growth. Every
// member sees the same growth, so without the random part all would write at once,
// and no majority would be free to commit at full speed.
func (c *Core) planCheckpoint(snapshotSize int) {
	minGrowth := max(c.config.MinCheckpointSize, snapshotSize/2)
	c.history.checkpointGrowth = minGrowth + c.config.Random.IntN(minGrowth+1)
}

func (c *Core) startCheckpoint() {
	history := &c.history
	// A small entry, such as the edit of a broad policy, can take as long to replay as megabytes of others.
	growth := max(history.growth, int(float64(c.config.MinCheckpointSize)*float64(history.applyDuration)/float64(minCheckpointDuration)))
	if history.checkpointing || c.now < history.nextCheckpointAt || c.isSuspended() || growth < history.checkpointGrowth {
		return
	}
	history.checkpointing = true
	c.submitTask(Task{Checkpoint: true}, nil)
}

// HandleCheckpoint completes Task.Checkpoint, whose file of size bytes is durable if err is nil.
func (c *Core) HandleCheckpoint(header *peerv1.SnapshotHeader, size int, err error) {
	c.readClock()
	history := &c.history
	history.checkpointing = false
	if err != nil {
		c.config.Logger.Error("snapshot write failed", "error", err)
		history.nextCheckpointAt = c.now.Add(checkpointRetryDelay)
		return
	}
	previousIndex := c.disk.metadata.SnapshotIndex
	if header.Index <= previousIndex || c.isSuspended() {
		return
	}
	// The entries since the previous snapshot stay in memory for slow peers.
	history.base, history.entries = history.findAtOrBefore(previousIndex), slices.Clone(history.listAfter(previousIndex))
	c.compactLog(previousIndex)
	c.adoptSnapshot(header, size, Task{PruneIndex: header.Index})
}

// adoptSnapshot makes a durable snapshot file the start of replay, then submits task.
func (c *Core) adoptSnapshot(header *peerv1.SnapshotHeader, size int, task Task) {
	c.history.growth, c.history.applyDuration = 0, 0
	c.planCheckpoint(size)
	c.disk.metadata.SnapshotIndex, c.disk.metadata.SnapshotTerm = header.Index, header.Term
	c.markRewrite()
	c.runAfterSync(func() { c.submitTask(task, nil) })
}

// SnapshotIndex returns the snapshot file that peers may copy.
func (c *Core) SnapshotIndex() uint64 { return c.disk.metadata.SnapshotIndex }
