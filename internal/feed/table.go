package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	policyKind  = wirev1.FeedKind_FEED_KIND_POLICY
	serviceKind = wirev1.FeedKind_FEED_KIND_SERVICE
	routerKind  = wirev1.FeedKind_FEED_KIND_ROUTER
	kindCount   = routerKind + 1
)

// recordKey orders the records by kind and then by ID, as in FeedRequest.scan_key.
type recordKey uint64

func newKey(kind wirev1.FeedKind, id uint32) recordKey { return recordKey(kind)<<32 | recordKey(id) }

func (k recordKey) kind() wirev1.FeedKind { return wirev1.FeedKind(k >> 32) }
func (k recordKey) id() uint32            { return uint32(k) }

// row is immutable.
type row struct {
	record *wirev1.FeedRecord
	// hash is the record's term of the digest.
	hash uint64
	// changeIndex is the index of the record's last change in a Log, or 0.
	changeIndex uint64
}

// table holds the policies, services and routers. Copying the struct makes an independent version.
type table struct {
	rows [kindCount]persistent.Vector[*row]
	// digest is as in FeedHead.
	digest uint64
}

// findRecord returns nil for an absent record.
func (t *table) findRecord(kind wirev1.FeedKind, id uint32) *wirev1.FeedRecord {
	if found := t.rows[kind].Get(id); found != nil {
		return found.record
	}
	return nil
}

// putRecord stores record, or applies its deletion.
func (t *table) putRecord(owner persistent.Owner, record *wirev1.FeedRecord, changeIndex uint64) {
	rows := &t.rows[record.Kind]
	if previous := rows.Get(record.Id); previous != nil {
		t.digest -= previous.hash
	}
	var stored *row
	if !record.IsDeleted {
		encoded, _ := record.MarshalVT() // The generated encoder has no failure case.
		hash := sha256.Sum256(encoded)
		stored = &row{record, binary.BigEndian.Uint64(hash[:]), changeIndex}
		t.digest += stored.hash
	}
	rows.Set(owner, record.Id, stored)
}

// scanRows yields the rows from firstKey on, in ascending order.
func (t *table) scanRows(firstKey recordKey) iter.Seq2[recordKey, *row] {
	return func(yield func(recordKey, *row) bool) {
		for kind := max(policyKind, firstKey.kind()); kind < kindCount; kind++ {
			for id, next := range t.rows[kind].Entries() {
				if key := newKey(kind, id); key >= firstKey && !yield(key, next) {
					return
				}
			}
		}
	}
}

// EncodeRule returns the record of a policy. It shares memory with rule.
func EncodeRule(rule *policy.Rule) *wirev1.FeedRecord {
	encodeSelector := func(selector *policy.Selector) *wirev1.FeedSelector {
		return &wirev1.FeedSelector{All: selector.All, Ids: selector.IDs, AnyOf: selector.AnyOf, AllOf: selector.AllOf}
	}
	return &wirev1.FeedRecord{
		Kind: policyKind, Id: rule.ID, Action: rule.Action, Identities: encodeSelector(&rule.Identities), Targets: encodeSelector(&rule.Targets),
	}
}

func decodeRule(record *wirev1.FeedRecord) *policy.Rule {
	decodeSelector := func(selector *wirev1.FeedSelector) policy.Selector {
		return policy.Selector{All: selector.GetAll(), IDs: selector.GetIds(), AnyOf: selector.GetAnyOf(), AllOf: selector.GetAllOf()}
	}
	return &policy.Rule{ID: record.Id, Action: record.Action, Identities: decodeSelector(record.Identities), Targets: decodeSelector(record.Targets)}
}

// mayRemoveAccess reports whether policy.Check may deny with after what it allows with before, which may be nil.
func mayRemoveAccess(before, after *wirev1.FeedRecord) bool {
	switch {
	case before == nil:
		return false
	case after.IsDeleted:
		return true
	case after.Kind == policyKind:
		old, current := decodeRule(before), decodeRule(after)
		return current.Action != old.Action || !current.Identities.Covers(&old.Identities) || !current.Targets.Covers(&old.Targets)
	}
	needsNewSession := after.CloseOnSessionExpiry && !before.CloseOnSessionExpiry
	return needsNewSession || !policy.ContainsAll(after.Attributes, before.Attributes)
}
