package feed

import (
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// fragmentSize is the size from which a record is sent in parts, so that no page exceeds a control frame.
const fragmentSize = 1 << 20

// Source reads a Log, and keeps nothing about a router. Its results share memory with the Log.
type Source struct {
	Log *Log
	// Index is that of the snapshot that holds Log, and EpochStartIndex the first of its cluster epoch.
	Index, EpochStartIndex uint64
	// CommonIndex is as in FeedHead.
	CommonIndex uint64
}

// NewHead describes the feed. A new cluster epoch counts as a loss, because it may have undone a grant.
func (s Source) NewHead() *wirev1.FeedHead {
	return &wirev1.FeedHead{
		Index: s.Index, ChangeIndex: s.Log.changeIndex, LossIndex: max(s.Log.lossIndex, s.EpochStartIndex),
		Digest: s.Log.table.digest, CommonIndex: s.CommonIndex,
	}
}

// findCommonIndex returns the last index up to index that the history of head is known to contain, or 0.
func findCommonIndex(head *wirev1.FeedHead, index uint64) uint64 {
	switch {
	case !protocol.IsInEarlierEpoch(index, head.Index):
		return index
	case protocol.IsInEarlierEpoch(index, head.CommonIndex) || protocol.IsInEarlierEpoch(head.CommonIndex, index):
		return 0
	}
	return min(index, head.CommonIndex)
}

// NewNotice covers what follows heardIndex. It has the changes themselves if they fit in about maxSize bytes.
func (s Source) NewNotice(heardIndex uint64, maxSize int) *wirev1.FeedNotice {
	head := s.NewHead()
	notice := &wirev1.FeedNotice{AfterIndex: findCommonIndex(head, heardIndex), Page: &wirev1.FeedPage{Head: head}}
	start := position{afterIndex: notice.AfterIndex}.encode()
	// No digest of a router is known, so the request has one that differs.
	page := s.ReadPage(&wirev1.FeedRequest{Records: start, Identities: start, Digest: ^head.Digest}, maxSize)
	if page.Next == nil && page.SizeVT() <= 2*maxSize {
		notice.Page, notice.IsComplete = page, true
	}
	if notice.AfterIndex != 0 {
		lost := s.Log.listLosses(notice.AfterIndex)
		notice.Losses = lost.encode()
	}
	return notice
}

// ReadPage answers request with about maxSize bytes, or with one larger record.
func (s Source) ReadPage(request *wirev1.FeedRequest, maxSize int) *wirev1.FeedPage {
	reader := pageReader{
		Source: s, request: request, page: &wirev1.FeedPage{Head: s.NewHead()}, next: &wirev1.FeedRequest{}, remainingSize: maxSize,
		records: decodePosition(request.Records), identities: decodePosition(request.Identities),
		scanKey: recordKey(request.ScanKey),
	}
	reader.chooseStart()
	if isLast := reader.scanRecords() && reader.readRecordChanges() && reader.readIdentityChanges(); !isLast {
		next := reader.next
		next.Records, next.Identities, next.ScanKey = reader.records.encode(), reader.identities.encode(), uint64(reader.scanKey)
		reader.page.Next = next
	}
	return reader.page
}

// pageReader fills one page. A transfer scans the table while it changes, and then repeats the
// changes since the scan's start, so its result is the state at the index of its last page.
type pageReader struct {
	Source
	request, next *wirev1.FeedRequest
	page          *wirev1.FeedPage
	remainingSize int
	// These advance with each addition to page.
	records, identities position
	scanKey             recordKey
}

// chooseStart skips the records if the router has them, and starts a snapshot if the history does not reach its position.
func (r *pageReader) chooseStart() {
	switch afterIndex := r.records.afterIndex; {
	case r.request.Digest == r.Log.table.digest:
		r.records, r.scanKey = position{afterIndex: r.Index}, 0
	case afterIndex == 0 || afterIndex < r.Log.records.floor:
		r.records, r.scanKey, r.page.StartsSnapshot = position{afterIndex: r.Index}, newKey(policyKind, 0), true
	}
}

// scanRecords reports whether it has reached the end, as do readRecordChanges and readIdentityChanges.
func (r *pageReader) scanRecords() bool {
	if r.scanKey == 0 {
		return true
	}
	for key, next := range r.Log.table.scanRows(r.scanKey) {
		if r.scanKey = key; !r.addRow(key, next) {
			return false
		}
	}
	r.scanKey = 0
	return true
}

func (r *pageReader) readRecordChanges() bool {
	for before, entry := range r.Log.records.listEntries(r.records) {
		r.records = before
		if !r.addChange(entry) {
			return false
		}
	}
	r.records = position{afterIndex: r.Index}
	return true
}

// addChange reports whether the page has got what entry needs, which is nothing if a later entry sends the whole record.
func (r *pageReader) addChange(entry *historyEntry) bool {
	switch current := r.Log.table.findRow(entry.key); {
	case current != nil && current.changeIndex > entry.index:
		return true
	case current == nil || entry.policyDelta == nil:
		return r.addRow(entry.key, current)
	case r.remainingSize <= 0:
		return false
	}
	record := &wirev1.FeedRecord{Kind: policyKind, Id: entry.key.id(), PolicyDelta: entry.policyDelta}
	r.page.Records = append(r.page.Records, record)
	r.remainingSize -= record.SizeVT()
	return true
}

// addRow reports whether the page has got all of added, or its rest. added is nil for a deletion.
func (r *pageReader) addRow(key recordKey, added *row) bool {
	if r.remainingSize <= 0 {
		return false
	}
	record := added.encode(key)
	size := record.SizeVT()
	if size <= fragmentSize {
		r.page.Records = append(r.page.Records, record)
		r.remainingSize -= size
		return true
	}
	var offset int
	if added.hash == r.request.FragmentHash {
		offset = min(int(r.request.FragmentOffset), size)
	}
	encoded, _ := record.MarshalVT() // The generated encoder has no failure case.
	end := min(offset+fragmentSize, size)
	r.page.Fragment, r.page.FragmentOffset, r.remainingSize = encoded[offset:end], uint32(offset), 0
	if end < size {
		r.next.FragmentOffset, r.next.FragmentHash = uint32(end), added.hash
	}
	return end == size
}

func (r *pageReader) readIdentityChanges() bool {
	changes := &r.Log.identities
	if afterIndex := r.identities.afterIndex; afterIndex < changes.floor {
		r.identities, r.page.IdentityHorizon = position{afterIndex: changes.floor}, changes.floor
		r.page.IdentityChanges = r.Log.listLoadedLosses(afterIndex)
		if afterIndex < changes.overflowIndex {
			r.page.IdentityChanges = append(r.page.IdentityChanges, newOverflowChange(changes.overflowIndex))
		}
	}
	for before, entry := range changes.listEntries(r.identities) {
		if r.identities = before; r.remainingSize <= 0 {
			return false
		}
		r.page.IdentityChanges = append(r.page.IdentityChanges, entry.identity)
		r.remainingSize -= entry.identity.SizeVT()
	}
	return true
}

// EncodeIdentity returns the record of id. identity is zero if that is absent or has no key. The result shares memory with it.
func EncodeIdentity(id ids.Identity, identity policy.Identity) *wirev1.IdentityRecord {
	return &wirev1.IdentityRecord{
		Id: uint32(id), KeyPrefix: identity.KeyPrefix, Attributes: identity.Attributes,
		IsStaff: identity.RequiresSession, IsDisabled: identity.ID == 0 || identity.IsBlocked,
	}
}

// FindRecordIndex returns an index from which the record of an identity that got its key at keyIndex has not changed.
func (s Source) FindRecordIndex(keyIndex uint64) uint64 {
	return max(keyIndex, s.Log.identityIndex, s.EpochStartIndex)
}
