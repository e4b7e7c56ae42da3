package feed

import (
	"iter"
	"sort"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// historySlotCount exceeds the number of entries that fit in maxHistorySize.
const historySlotCount = 2 * maxHistorySize / changeOverhead

// historyEntry is immutable. It has a key in the history of records, and an identity change in that of identities.
type historyEntry struct {
	index    uint64
	timeMs   int64
	key      recordKey
	isLoss   bool
	identity *wirev1.IdentityChange
	// policyDelta is nil unless it describes the whole change of the record.
	policyDelta *wirev1.FeedPolicyDelta
}

func (e *historyEntry) measureSize() int {
	return changeOverhead + e.identity.SizeVT() + e.policyDelta.SizeVT()
}

// history is a queue of the latest changes, in log order. Copying the struct makes an independent version.
type history struct {
	entries persistent.Vector[*historyEntry]
	// start and end are the sequence numbers of the first entry, and of the next.
	start, end uint64
	size       int
	// floor is an index after which no change is missing.
	floor uint64
	// overflowIndex is that of the last loss that was dropped for want of space, or 0.
	overflowIndex uint64
}

func (h *history) getEntry(sequence uint64) *historyEntry {
	return h.entries.Get(uint32(sequence % historySlotCount))
}

func (h *history) addEntry(owner persistent.Owner, entry *historyEntry) {
	h.entries.Set(owner, uint32(h.end%historySlotCount), entry)
	h.end++
	for h.size += entry.measureSize(); h.size > maxHistorySize; {
		if dropped := h.dropFirst(owner); dropped.isLoss {
			h.overflowIndex = dropped.index
		}
	}
}

func (h *history) dropFirst(owner persistent.Owner) *historyEntry {
	dropped := h.getEntry(h.start)
	h.entries.Set(owner, uint32(h.start%historySlotCount), nil)
	h.start++
	h.size -= dropped.measureSize()
	h.floor = dropped.index
	return dropped
}

// dropBefore drops the entries from before timeMs, in cluster time.
func (h *history) dropBefore(owner persistent.Owner, timeMs int64) {
	for h.start < h.end && h.getEntry(h.start).timeMs < timeMs {
		h.dropFirst(owner)
	}
}

// position is a wirev1.FeedPosition. Every controller that has all entries after afterIndex gives it the same meaning.
type position struct {
	afterIndex uint64
	skipCount  uint32
}

func decodePosition(message *wirev1.FeedPosition) position {
	return position{message.GetAfterIndex(), message.GetSkipCount()}
}

func (p position) encode() *wirev1.FeedPosition {
	return &wirev1.FeedPosition{AfterIndex: p.afterIndex, SkipCount: p.skipCount}
}

// listEntries yields the entries from first on, each with the position that precedes it.
func (h *history) listEntries(first position) iter.Seq2[position, *historyEntry] {
	return func(yield func(position, *historyEntry) bool) {
		isAfterFirst := func(offset int) bool { return h.getEntry(h.start+uint64(offset)).index > first.afterIndex }
		offset := sort.Search(int(h.end-h.start), isAfterFirst)
		next := first
		for sequence := h.start + uint64(offset) + uint64(first.skipCount); sequence < h.end; sequence++ {
			entry := h.getEntry(sequence)
			if entry.index != next.afterIndex+1 {
				next = position{afterIndex: entry.index - 1}
			}
			if !yield(next, entry) {
				return
			}
			next.skipCount++
		}
	}
}
