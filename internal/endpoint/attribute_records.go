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
	// sender is 0, except in the key of an entry that has only a sequence.
	sender routerRoles
}

// routerRoles is a set of the routers at the ends of a circuit.
type routerRoles uint8

const (
	roleIngress routerRoles = 1 << iota
	roleEgress
)

// findAttributeSenders returns the routers that have preceded an open with the caller's attributes.
func findAttributeSenders(flags protocol.Flags, open *protocol.Header) (senders routerRoles) {
	if flags&protocol.FlagFollowsAttributes != 0 {
		senders |= roleIngress
	}
	if string(open.Pass) == protocol.PassFollowsAttributes {
		senders |= roleEgress
	}
	return senders
}

type attributeRecord struct {
	*wirev1.AttributeRecord
	// sequence is the greatest of the circuits whose open the key's sender has preceded.
	sequence uint64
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

// findRecord returns the zero value if key has no entry, or one that has expired.
func (t *attributeRecordTable) findRecord(source clock.Clock, key attributeRecordKey) attributeRecord {
	found, isFound := t.current[key]
	if !isFound {
		found, isFound = t.previous[key]
	}
	if !isFound || source.Now() >= found.expiresAt {
		return attributeRecord{}
	}
	return found
}

// addRecord keeps the greater index or sequence, and renews the entry either way.
func (t *attributeRecordTable) addRecord(source clock.Clock, key attributeRecordKey, added attributeRecord) {
	if held := t.findRecord(source, key); added.GetIndex() < held.GetIndex() || added.sequence < held.sequence {
		added = held
	}
	now := source.Now()
	if t.current == nil || now >= t.rotatesAt || len(t.current) >= maxAttributeRecordCount {
		t.current, t.previous, t.rotatesAt = map[attributeRecordKey]attributeRecord{}, t.current, now.Add(attributeRecordLifetime)
	}
	added.expiresAt = now.Add(attributeRecordLifetime)
	t.current[key] = added
}

// recordPrecededOpen notes a message with attributes that precedes an open. It must precede storeAttributeRecords, so that the table drops this note first.
func (l *Listener) recordPrecededOpen(header *protocol.Header, message *wirev1.CircuitMessage) {
	key := attributeRecordKey{source: getAssociationKey(header), identity: header.Identity, sender: roleIngress}
	switch records := message.AttributeRecords; {
	case header.Sequence == 0 || len(records)+len(message.AttributeStatement) == 0:
		return
	case header.Identity == 0 && len(records) > 0:
		key.identity, key.sender = ids.Identity(records[0].IdentityId), roleEgress
	}
	l.attributeRecords.addRecord(l.endpoint.config.Clock, key, attributeRecord{sequence: header.Sequence})
}

// lacksAttributes reports whether a message that has preceded open was lost. That of a later circuit is at least as recent.
func (l *Listener) lacksAttributes(open *pendingOpen) bool {
	lacksMessage := func(sender routerRoles) bool {
		key := attributeRecordKey{source: getAssociationKey(&open.header), identity: open.header.Identity, sender: sender}
		return open.attributeSenders&sender != 0 && l.attributeRecords.findRecord(l.endpoint.config.Clock, key).sequence < open.header.Sequence
	}
	return open.attributeSenders != 0 && (lacksMessage(roleIngress) || lacksMessage(roleEgress))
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
			key := attributeRecordKey{source: source, identity: ids.Identity(record.IdentityId), keyPrefix: record.KeyPrefix, isComplete: record.IsComplete}
			table.addRecord(l.endpoint.config.Clock, key, attributeRecord{AttributeRecord: record})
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
			key := attributeRecordKey{source: source, identity: host.caller.Identity, keyPrefix: host.caller.KeyPrefix, isComplete: isComplete}
			hasLost = c.adoptRecord(host, l.attributeRecords.findRecord(l.endpoint.config.Clock, key).AttributeRecord) || hasLost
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
