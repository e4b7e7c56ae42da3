package feed

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	policyKind       = wirev1.FeedKind_FEED_KIND_POLICY
	serviceKind      = wirev1.FeedKind_FEED_KIND_SERVICE
	routerKind       = wirev1.FeedKind_FEED_KIND_ROUTER
	terminatorKind   = wirev1.FeedKind_FEED_KIND_TERMINATOR
	hostSettingsKind = wirev1.FeedKind_FEED_KIND_HOST_SETTINGS
	clusterKind      = wirev1.FeedKind_FEED_KIND_CLUSTER
	kindCount        = clusterKind + 1
)

// recordKey orders the records by kind and then by ID, as in FeedRequest.scan_key.
type recordKey uint64

func newKey(kind wirev1.FeedKind, id uint32) recordKey { return recordKey(kind)<<32 | recordKey(id) }

func (k recordKey) kind() wirev1.FeedKind { return wirev1.FeedKind(k >> 32) }
func (k recordKey) id() uint32            { return uint32(k) }

// row is a wirev1.FeedRecord in half the memory. It is immutable.
type row struct {
	// rule is nil unless the record is a policy.
	rule                  *policy.Rule
	attributes            []string
	nameHash              uint32
	closesOnSessionExpiry bool
	// keyPrefix is nil unless the record is an enrolled edge router.
	keyPrefix *[routerKeyPrefixSize]byte
	// listener is nil unless the record is a terminator or host settings.
	listener *wirev1.FeedListener
	// cluster is nil unless the record is of clusterKind.
	cluster *wirev1.FeedCluster
	// hash is the record's term of the digest.
	hash uint64
	// changeIndex is the index of the record's last change in a Log that was no delta, or 0.
	changeIndex uint64
}

// newRow returns nil for a deletion. It shares memory with record.
func newRow(record *wirev1.FeedRecord, changeIndex uint64) *row {
	if record.IsDeleted {
		return nil
	}
	encoded, _ := record.MarshalVT() // The generated encoder has no failure case.
	hash := sha256.Sum256(encoded)
	created := &row{
		attributes: record.Attributes, nameHash: record.NameHash, closesOnSessionExpiry: record.CloseOnSessionExpiry,
		listener: record.Listener, cluster: record.Cluster, hash: binary.BigEndian.Uint64(hash[:]), changeIndex: changeIndex,
	}
	if record.Kind == policyKind {
		created.rule = decodeRule(record)
	}
	if len(record.KeyPrefix) == routerKeyPrefixSize {
		created.keyPrefix = (*[routerKeyPrefixSize]byte)(record.KeyPrefix)
	}
	return created
}

// getKeyPrefix accepts nil, for an absent record.
func (r *row) getKeyPrefix() []byte {
	if r == nil || r.keyPrefix == nil {
		return nil
	}
	return r.keyPrefix[:]
}

// getHash accepts nil, for an absent record.
func (r *row) getHash() uint64 {
	if r == nil {
		return 0
	}
	return r.hash
}

// encode returns a deletion for nil. The result shares memory with r.
func (r *row) encode(key recordKey) *wirev1.FeedRecord {
	record := &wirev1.FeedRecord{Kind: key.kind(), Id: key.id(), IsDeleted: r == nil}
	switch {
	case r == nil:
	case r.rule != nil:
		return EncodeRule(r.rule)
	default:
		record.Attributes, record.NameHash, record.CloseOnSessionExpiry = r.attributes, r.nameHash, r.closesOnSessionExpiry
		record.KeyPrefix, record.Listener, record.Cluster = r.getKeyPrefix(), r.listener, r.cluster
	}
	return record
}

// table holds the records of every FeedKind. Copying the struct makes an independent version.
type table struct {
	rows [kindCount]persistent.Vector[*row]
	// digest is as in FeedHead.
	digest uint64
	// listenerDigest is the part of digest that the terminators and the host settings add.
	listenerDigest uint64
}

// findRow returns nil for an absent record.
func (t *table) findRow(key recordKey) *row { return t.rows[key.kind()].Get(key.id()) }

// putRow takes nil for a deletion. It reports whether the record has changed.
func (t *table) putRow(owner persistent.Owner, key recordKey, stored *row) bool {
	previousHash := t.findRow(key).getHash()
	if previousHash == stored.getHash() {
		return false
	}
	t.digest += stored.getHash() - previousHash
	if key.kind() == terminatorKind || key.kind() == hostSettingsKind {
		t.listenerDigest += stored.getHash() - previousHash
	}
	t.rows[key.kind()].Set(owner, key.id(), stored)
	return true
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
	return &wirev1.FeedRecord{
		Kind: policyKind, Id: rule.ID, Action: rule.Action, Identities: rule.Identities.Encode(), Targets: rule.Targets.Encode(),
	}
}

func decodeRule(record *wirev1.FeedRecord) *policy.Rule {
	decodeSelector := func(selector *wirev1.FeedSelector) policy.Selector {
		return policy.Selector{All: selector.GetAll(), IDs: selector.GetIds(), AnyOf: selector.GetAnyOf(), AllOf: selector.GetAllOf()}
	}
	return &policy.Rule{ID: record.Id, Action: record.Action, Identities: decodeSelector(record.Identities), Targets: decodeSelector(record.Targets)}
}

// mayRemoveAccess reports whether policy.Check or AllowsDirectLink may deny with after what it allows with before. Either may be nil.
func mayRemoveAccess(before, after *row) bool {
	switch {
	case before == nil:
		return false
	case before.listener != nil:
		return hasLostTerminator(before.listener, after.getListener())
	case after == nil:
		return true
	case before.cluster != nil:
		return hasLostSigningKey(before.cluster, after.cluster)
	case after.rule != nil:
		old, current := before.rule, after.rule
		return current.Action != old.Action || !current.Identities.Covers(&old.Identities) || !current.Targets.Covers(&old.Targets)
	}
	needsNewSession := after.closesOnSessionExpiry && !before.closesOnSessionExpiry
	hasLostKey := before.keyPrefix != nil && !bytes.Equal(after.getKeyPrefix(), before.getKeyPrefix())
	return needsNewSession || hasLostKey || !policy.ContainsAll(after.attributes, before.attributes)
}
