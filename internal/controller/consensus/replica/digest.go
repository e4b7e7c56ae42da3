package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

const (
	historyHashSize = 16
	// maxCheckpointCount covers at least 2,048 terms.
	maxCheckpointCount = 4096
)

// Digest is a running hash of the applied entries, with a checkpoint at the
// first entry and the first proposal of each term. Two histories can diverge only
// where a leader starts, so those checkpoints compare members at any distance.
// A copy of the struct is an immutable view.
type Digest struct {
	// baseIndex is the entry at which the hash starts. It is 0 after a version 1 snapshot, until a restart.
	baseIndex uint64
	index     uint64
	hash      [historyHashSize]byte
	// checkpoints is in index order, and is not empty unless baseIndex is 0.
	checkpoints     []*peerv1.HistoryHash
	termHasProposal bool
}

// BaseIndex returns the entry at which the hash starts, or 0 if there is no hash.
func (d *Digest) BaseIndex() uint64 { return d.baseIndex }

func (d *Digest) restart(entry *peerv1.Entry) {
	*d = Digest{baseIndex: entry.Index}
	d.addEntry(entry, true)
}

func (d *Digest) addEntry(entry *peerv1.Entry, startsTerm bool) {
	if d.baseIndex == 0 {
		return
	}
	dataHash := sha256.Sum256(entry.Data)
	content := append(make([]byte, 0, 64), d.hash[:]...)
	content = binary.BigEndian.AppendUint64(content, entry.Index)
	content = binary.BigEndian.AppendUint64(content, entry.Term)
	chainHash := sha256.Sum256(append(content, dataHash[:]...))
	d.index = entry.Index
	d.hash = [historyHashSize]byte(chainHash[:])

	hasProposal := len(entry.Data) > 0
	if startsTerm || hasProposal && !d.termHasProposal {
		d.termHasProposal = hasProposal
		retained := d.checkpoints[max(len(d.checkpoints)+1-maxCheckpointCount, 0):]
		d.checkpoints = append(retained, d.buildCurrentHash()) //nolint:gocritic // An append never changes an element that a view holds.
	}
}

func (d *Digest) buildCurrentHash() *peerv1.HistoryHash {
	return &peerv1.HistoryHash{Index: d.index, Hash: slices.Clone(d.hash[:])}
}

// Summarize returns what a peer passes to Contradicts.
func (d *Digest) Summarize() *peerv1.HistoryDigest {
	if d.baseIndex == 0 {
		return new(peerv1.HistoryDigest)
	}
	return &peerv1.HistoryDigest{
		BaseIndex: d.baseIndex, Current: d.buildCurrentHash(), Checkpoint: d.checkpoints[len(d.checkpoints)-1], TermHasProposal: d.termHasProposal,
	}
}

// Contradicts reports whether neither history can be a prefix of the other.
// Of two diverged members, at least the one with the greater index finds that.
func (d *Digest) Contradicts(other *peerv1.HistoryDigest) bool {
	if d.baseIndex == 0 || other.GetBaseIndex() != d.baseIndex {
		return false
	}
	otherIndex := other.Current.GetIndex()
	if otherIndex == d.index {
		return !bytes.Equal(other.Current.GetHash(), d.hash[:])
	}
	commonIndex := min(otherIndex, d.index)
	coveredCount := sort.Search(len(d.checkpoints), func(i int) bool { return d.checkpoints[i].Index > commonIndex })
	if coveredCount == 0 || other.Checkpoint.GetIndex() > commonIndex {
		return false
	}
	return !d.checkpoints[coveredCount-1].EqualVT(other.Checkpoint)
}

func (d *Digest) writeHeader(header *peerv1.SnapshotHeader) {
	header.Digest = d.Summarize()
	header.EarlierCheckpoints = d.checkpoints[:max(len(d.checkpoints)-1, 0)]
}

func readDigest(header *peerv1.SnapshotHeader) Digest {
	stored := header.Digest
	if stored.GetBaseIndex() == 0 || stored.Checkpoint == nil {
		return Digest{}
	}
	digest := Digest{
		baseIndex: stored.BaseIndex, index: header.Index, termHasProposal: stored.TermHasProposal,
		checkpoints: append(slices.Clone(header.EarlierCheckpoints), stored.Checkpoint),
	}
	copy(digest.hash[:], stored.Current.GetHash())
	return digest
}
