package endpoint

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A router may know of a lost attribute that no controller within its reach can sign. Its unsigned record therefore removes
// attributes too, but adds none, and reaches only the streams that the router could also end with a Denied.
// Each audit names the attributes that a stream still has, so a record or a statement that was lost is sent again.

const (
	// attributeRecordLifetime outlasts the wait of the open that a record precedes.
	attributeRecordLifetime = 30 * time.Second
	// maxAttributeRecordCount bounds each generation of an attributeRecordTable.
	maxAttributeRecordCount = 1 << 15
)

type attributeRecordKey struct {
	// source is zero for a record about suspended streams.
	source     associationKey
	identity   ids.Identity
	keyPrefix  uint64
	isComplete bool
}

type attributeRecord struct {
	*wirev1.AttributeRecord
	// expiresAt is on Config.Clock.
	expiresAt clock.Instant
}

// attributeRecordTable holds a listener's latest records, in two generations, until the streams have taken them.
type attributeRecordTable struct {
	current, previous map[attributeRecordKey]attributeRecord
	// rotatesAt is on Config.Clock.
	rotatesAt clock.Instant
	// unapplied holds the sources whose streams timer has yet to visit.
	unapplied ordered.Map[associationKey, associationKey]
	timer     clock.Timer
}

// findRecord returns nil if key has no record, or one that has expired.
func (t *attributeRecordTable) findRecord(source clock.Clock, key attributeRecordKey) *wirev1.AttributeRecord {
	found, isFound := t.current[key]
	if !isFound {
		found, isFound = t.previous[key]
	}
	if !isFound || source.Now() >= found.expiresAt {
		return nil
	}
	return found.AttributeRecord
}

// addRecord keeps the record with the greater index.
func (t *attributeRecordTable) addRecord(source clock.Clock, key attributeRecordKey, added *wirev1.AttributeRecord) {
	if added.Index < t.findRecord(source, key).GetIndex() {
		return
	}
	now := source.Now()
	if t.current == nil || now >= t.rotatesAt || len(t.current) >= maxAttributeRecordCount {
		t.current, t.previous, t.rotatesAt = map[attributeRecordKey]attributeRecord{}, t.current, now.Add(attributeRecordLifetime)
	}
	t.current[key] = attributeRecord{added, now.Add(attributeRecordLifetime)}
}

// storeAttributeRecords takes those of a message with header.
func (l *Listener) storeAttributeRecords(now clock.Instant, header *protocol.Header, records []*wirev1.AttributeRecord) {
	if len(records) == 0 {
		return
	}
	table, source := &l.attributeRecords, getAssociationKey(header)
	if header.IsLocalMessage() {
		source = associationKey{}
	}
	for _, record := range records {
		if len(record.AttributeHashes) <= protocol.MaxAttributeCount {
			table.addRecord(l.endpoint.config.Clock, attributeRecordKey{source, ids.Identity(record.IdentityId), record.KeyPrefix, record.IsComplete}, record)
		}
	}
	if header.Sequence == 0 {
		table.unapplied.Set(source, source)
		l.endpoint.config.Timers.ScheduleBy(&table.timer, now.Add(attributeSweepDelay))
	} else if host := l.findStream(header); host != nil {
		// The open's copy on the other route has arrived first.
		host.reviewAttributes(now, map[attributeRequestKey]bool{})
	}
}

// applyAttributeRecords visits the streams of each source that has sent a record.
func (l *Listener) applyAttributeRecords(now clock.Instant) {
	sources, isRequested := l.attributeRecords.unapplied.Values(), map[attributeRequestKey]bool{}
	l.attributeRecords.unapplied = ordered.Map[associationKey, associationKey]{}
	review := func(now clock.Instant, host *hostEnd) { host.reviewAttributes(now, isRequested) }
	for _, source := range sources {
		if found := l.associations.Get(source); found != nil {
			found.visitStreams(now, review)
		}
	}
	if !slices.Contains(sources, associationKey{}) {
		return
	}
	for _, caller := range l.endpoint.suspensions.callers.Select(func(caller *suspendedCaller) bool { return caller.listener == l }) {
		for _, each := range caller.streams.CloneValues() {
			review(now, each.host)
		}
	}
}

// adoptRecords removes the attributes that the listener's records withdraw from the stream, and reports whether there is a new one.
func (c *Conn) adoptRecords(host *hostEnd) (hasLost bool) {
	l := host.listener
	if l.attributeRecords.current == nil {
		return false
	}
	adoptFrom := func(source associationKey) {
		for _, isComplete := range [...]bool{true, false} {
			key := attributeRecordKey{source, host.caller.Identity, host.caller.KeyPrefix, isComplete}
			hasLost = c.adoptRecord(host, l.attributeRecords.findRecord(l.endpoint.config.Clock, key)) || hasLost
		}
	}
	if host.association != nil {
		adoptFrom(host.association.associationKey)
	}
	if l.endpoint.suspensions.contains(host) {
		adoptFrom(associationKey{})
	}
	return hasLost
}

// adoptRecord ignores nil. It also ignores a record from before the circuit, since the ingress may know that the attribute has returned.
func (c *Conn) adoptRecord(host *hostEnd, record *wirev1.AttributeRecord) (hasLost bool) {
	if record.GetIndex() <= host.caller.Index || record.GetIndex() < host.index {
		return false
	}
	lost := selectAttributes(host.caller, func(attribute string) bool {
		return slices.Contains(record.AttributeHashes, protocol.HashAttribute(attribute)) != record.IsComplete
	})
	_, withdrawn := c.attributes.findLost(host.caller)
	if lost&^withdrawn == 0 {
		return false
	}
	state := c.getOrCreateAttributes()
	if withdrawn == 0 {
		state.withdrawnIndex = 0
	}
	state.withdrawn, state.withdrawnIndex = withdrawn|lost, max(state.withdrawnIndex, record.Index)
	return true
}

// describeAttributes returns what an audit says of the stream's attributes.
func (h *hostEnd) describeAttributes() (held protocol.HeldAttributes) {
	if h.getAttributes().visitKept(h.caller, func(attribute string) { held.Digest += protocol.DigestAttribute(attribute) }) != 0 {
		held.TokenIndex = h.caller.Index
	}
	return held
}
