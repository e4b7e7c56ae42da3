package feed

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxCorrectionCount keeps the records of one message within protocol.MaxSegmentSize.
const maxCorrectionCount = 64

// undoneGains names the identities whose tokens may have an attribute that only a replaced history has given them.
type undoneGains struct {
	// index is that of the replica after the replacement, or 0.
	index      uint64
	identities idRanges
	expiresAt  clock.Instant
}

// recordUndoneGains precedes the replacement of r by the state at index, whose history has the changes up to commonIndex.
func (r *Replica) recordUndoneGains(now clock.Instant, index, commonIndex uint64) {
	if r.head == nil {
		return
	}
	identities := slices.Clone(r.undone.identities)
	for _, change := range r.changes.queue {
		if change.Index > commonIndex && (change.IsOpaque || len(change.AddedAttributes) > 0) {
			identities = append(identities, change.members...)
		}
	}
	if commonIndex == 0 || commonIndex < r.changes.horizon || !protocol.IsInEarlierEpoch(r.Index(), index) {
		identities = everyID
	}
	r.undone = undoneGains{index: index, identities: slices.Clone(identities).cover(maxLossRanges), expiresAt: now.Add(changeRetention)}
}

// MayHaveUndoneGain reports whether a valid token of id may have an attribute that a restore or a recovery has undone.
func (r *Replica) MayHaveUndoneGain(id ids.Identity) bool {
	return r.undone.identities.contains(uint32(id))
}

// FindAttributeWithdrawal is FindAttributeLoss that also counts the gains which a restore or a recovery may have undone.
// That may be every identity, so it should cause no request to a controller.
func (r *Replica) FindAttributeWithdrawal(id ids.Identity) uint64 {
	if r.MayHaveUndoneGain(id) {
		return max(r.undone.index, r.FindAttributeLoss(id))
	}
	return r.FindAttributeLoss(id)
}

// FindAttributeLoss returns the last index at which id may have lost an attribute that a valid token has, or 0.
func (r *Replica) FindAttributeLoss(id ids.Identity) uint64 {
	if r.changes.attributeLossIndex <= r.changes.horizon {
		return 0
	}
	var lossIndex, scannedIndex uint64
	known := r.known.findIdentity(uint32(id))
	if known != nil {
		lossIndex, scannedIndex = known.attributeLossIndex, known.scannedIndex
	}
	for _, change := range r.changes.listChanges(uint32(id), scannedIndex) {
		// Without a record, an opaque change makes the identity suspected instead.
		if change.mayRemoveAttribute() && (known != nil || !change.IsOpaque) {
			lossIndex = change.Index
		}
	}
	if known != nil {
		known.attributeLossIndex, known.scannedIndex = lossIndex, r.Index()
	}
	if lossIndex <= r.changes.horizon {
		return 0
	}
	return lossIndex
}

// DescribeAttributes returns the attributes of caller at the replica's index or, without its record, those that it
// is certain to lack. It returns nil if r knows neither.
func (r *Replica) DescribeAttributes(caller policy.Party) *wirev1.AttributeRecord {
	record, isValid := r.FindRecord(caller.ID)
	attributes := record.Attributes
	if !isValid {
		attributes = r.changes.listRemovedAttributes(uint32(caller.ID))
	}
	if isValid && record.KeyPrefix != caller.KeyPrefix || !isValid && len(attributes) == 0 {
		return nil
	}
	described := &wirev1.AttributeRecord{IdentityId: uint32(caller.ID), KeyPrefix: caller.KeyPrefix, Index: r.Index(), IsComplete: isValid}
	for _, attribute := range attributes[max(0, len(attributes)-protocol.MaxAttributeCount):] {
		described.AttributeHashes = append(described.AttributeHashes, protocol.HashAttribute(attribute))
	}
	return described
}

// listRemovedAttributes returns those that a change has removed from id, and that none can have added since. The latest is last.
func (c *identityChanges) listRemovedAttributes(id uint32) (removed []string) {
	for _, change := range c.listChanges(id, c.horizon) {
		removed = slices.DeleteFunc(removed, func(attribute string) bool {
			return change.IsOpaque || slices.Contains(change.AddedAttributes, attribute)
		})
		removed = append(removed, change.RemovedAttributes...)
	}
	return removed
}

// MayHaveOutdated is false if held has no attribute that caller lacks at the replica's index. It compares the attributes
// themselves, so the age of a loss does not matter, nor whether an edit or a restore has caused it.
func (r *Replica) MayHaveOutdated(caller policy.Party, held protocol.HeldAttributes) bool {
	if held.TokenIndex == 0 || held.TokenIndex >= r.AppliedLossIndex() {
		return false
	}
	record, isValid := r.FindRecord(caller.ID)
	var digest uint64
	for _, attribute := range record.Attributes {
		digest += protocol.DigestAttribute(attribute)
	}
	return !isValid || digest != held.Digest
}

// AttributeCorrections collects the answer to an audit. The zero value is empty.
type AttributeCorrections struct {
	records ordered.Map[policy.Party, *wirev1.AttributeRecord]
}

// Add ignores nil, and keeps one record of each caller.
func (c *AttributeCorrections) Add(record *wirev1.AttributeRecord) {
	if record != nil {
		c.records.Set(policy.Party{ID: ids.Identity(record.IdentityId), KeyPrefix: record.KeyPrefix}, record)
	}
}

// BuildMessages returns the records in as many messages as they need.
func (c *AttributeCorrections) BuildMessages() (messages []*wirev1.CircuitMessage) {
	for records := range slices.Chunk(c.records.Values(), maxCorrectionCount) {
		messages = append(messages, &wirev1.CircuitMessage{AttributeRecords: records})
	}
	return messages
}
