package feed

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxDistinctChanges bounds the different changes of identities that one edit lists. The others are opaque.
	maxDistinctChanges = 4096
	// maxChangeRanges bounds the ranges of one IdentityChange, so that it fits in a page.
	maxChangeRanges = 1024
)

// Log is the feed at one log index: its records, and their latest changes. Copying the struct makes an
// independent version, which is safe for concurrent reads. The zero value is the feed of the empty state.
type Log struct {
	table               table
	records, identities history
	// changeIndex and lossIndex are as in FeedHead.
	changeIndex, lossIndex uint64
	// No identity has changed after identityIndex.
	identityIndex uint64
	// recentLosses is immutable. loadedLosses is its value in the snapshot that the log was loaded from.
	recentLosses, loadedLosses []*apiv1.IdentityLosses
}

// LoadLog returns the feed of a state whose history is unknown. No policy, service or
// router has changed after recordIndex, and no identity after identityIndex. lost is from RecentLosses.
func LoadLog(records []*wirev1.FeedRecord, recordIndex, identityIndex uint64, lost []*apiv1.IdentityLosses) Log {
	changeIndex := max(recordIndex, identityIndex)
	loaded := Log{changeIndex: changeIndex, lossIndex: changeIndex, identityIndex: identityIndex, recentLosses: lost, loadedLosses: lost}
	loaded.records.floor, loaded.identities.floor = recordIndex, identityIndex
	owner := persistent.NewOwner()
	for _, record := range records {
		loaded.table.putRow(owner, newKey(record.Kind, record.Id), newRow(record, 0))
	}
	return loaded
}

// Edit adds one transaction to a Log, at a cost in proportion to the objects that it is given.
// Every controller must give it the same objects in the same order.
type Edit struct {
	log    *Log
	owner  persistent.Owner
	index  uint64
	timeMs int64
	// groups is in order of first use. groupsByKey is keyed by the encoded change, and key is its buffer.
	groups      []*identityGroup
	groupsByKey map[string]*identityGroup
	key         []byte
}

// identityGroup holds the identities that an edit changes in the same way.
type identityGroup struct {
	change  *wirev1.IdentityChange
	members idRanges
}

// StartEdit modifies l in place. timeMs is the cluster time of the transaction at index.
func (l *Log) StartEdit(owner persistent.Owner, index uint64, timeMs int64) Edit {
	l.identities.dropBefore(owner, timeMs-changeRetention.Milliseconds())
	return Edit{log: l, owner: owner, index: index, timeMs: timeMs}
}

// PutRecord takes ownership of record. It ignores one that is unchanged.
func (e *Edit) PutRecord(record *wirev1.FeedRecord) {
	key := newKey(record.Kind, record.Id)
	if before, after := e.log.table.findRow(key), newRow(record, e.index); e.log.table.putRow(e.owner, key, after) {
		delta := findPolicyDelta(before, after)
		if delta != nil {
			after.changeIndex = before.changeIndex
		}
		e.addEntry(&e.log.records, &historyEntry{key: key, isLoss: mayRemoveAccess(before, after), policyDelta: delta})
	}
}

func (e *Edit) addEntry(changes *history, entry *historyEntry) {
	entry.index, entry.timeMs = e.index, e.timeMs
	changes.addEntry(e.owner, entry)
	if e.log.changeIndex = e.index; entry.isLoss {
		e.log.lossIndex = e.index
	}
}

// ChangeIdentity requires ascending IDs. It ignores an identity that had no key, because no router has a record of it.
func (e *Edit) ChangeIdentity(before, after policy.Identity) {
	if before.ID == 0 {
		return
	}
	change := wirev1.IdentityChange{IsDisabled: true, IsLoss: true}
	if after.ID != 0 && !describeChange(&change, before, after) {
		return
	}
	group := e.findGroup(&change)
	group.members = group.members.appendID(before.ID)
}

// describeChange overwrites change, and reports whether there is one.
func describeChange(change *wirev1.IdentityChange, before, after policy.Identity) bool {
	change.IsDisabled, change.IsStaff = after.IsBlocked, after.RequiresSession
	change.AddedAttributes = policy.Subtract(after.Attributes, before.Attributes)
	change.RemovedAttributes = policy.Subtract(before.Attributes, after.Attributes)
	isRekeyed := after.KeyPrefix != before.KeyPrefix
	if isRekeyed {
		change.KeyPrefix = after.KeyPrefix
	}
	isNewlyBlocked, isNewlyStaff := after.IsBlocked && !before.IsBlocked, after.RequiresSession && !before.RequiresSession
	change.IsLoss = isRekeyed || isNewlyBlocked || isNewlyStaff || len(change.RemovedAttributes) > 0
	hasNewFlags := after.IsBlocked != before.IsBlocked || after.RequiresSession != before.RequiresSession
	return change.IsLoss || hasNewFlags || len(change.AddedAttributes) > 0
}

// findGroup does not retain change.
func (e *Edit) findGroup(change *wirev1.IdentityChange) *identityGroup {
	size := change.SizeVT()
	e.key = slices.Grow(e.key[:0], size)[:size]
	_, _ = change.MarshalToSizedBufferVT(e.key) // The generated encoder has no failure case.
	if group := e.groupsByKey[string(e.key)]; group != nil {
		return group
	}
	if len(e.groups) >= maxDistinctChanges && !change.IsOpaque {
		return e.findGroup(&wirev1.IdentityChange{IsOpaque: true, IsLoss: change.IsLoss})
	}
	if e.groupsByKey == nil {
		e.groupsByKey = map[string]*identityGroup{}
	}
	group := &identityGroup{change: change.CloneVT()}
	e.groups, e.groupsByKey[string(e.key)] = append(e.groups, group), group
	return group
}

// Finish adds the changes of identities.
func (e *Edit) Finish() {
	var lost idRanges
	for _, group := range e.groups {
		if e.log.identityIndex = e.index; group.change.IsLoss {
			lost = append(lost, group.members...)
		}
		for members := range slices.Chunk(group.members, maxChangeRanges) {
			change := group.change.CloneVT()
			change.Index, change.Ranges = e.index, members.encode()
			e.addEntry(&e.log.identities, &historyEntry{isLoss: change.IsLoss, identity: change})
		}
	}
	if len(lost) > 0 {
		e.addRecentLosses(lost)
	}
}

// newOverflowChange stands for losses up to index that have been dropped.
func newOverflowChange(index uint64) *wirev1.IdentityChange {
	return &wirev1.IdentityChange{Index: index, Ranges: everyID.encode(), IsLoss: true, IsOpaque: true}
}
