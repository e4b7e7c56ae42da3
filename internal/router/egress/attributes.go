package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// An egress tells a host of a client's lost attribute when it learns of it, before each open that a token with that attribute
// could make, and whenever an audit still names it.

var passFollowsAttributes = []byte(protocol.PassFollowsAttributes)

func (a *access) getCaller() policy.Party {
	return policy.Party{ID: a.identity, KeyPrefix: a.keyPrefix}
}

// sendAttributes sends the client's record, if the replica has one. sequence is 0 unless it precedes the open of that circuit.
func (e *Egress) sendAttributes(entry *access, sequence uint64) (isSent bool) {
	record := e.pool.Feed.DescribeAttributes(entry.getCaller())
	if record == nil || entry.path.Len() == 0 {
		return false
	}
	header := entry.newHostHeader()
	header.Sequence = sequence
	e.sendHostMessage(entry.terminator, header, &wirev1.CircuitMessage{AttributeRecords: []*wirev1.AttributeRecord{record}})
	return true
}

// precedeOpen sends the client's record if a token may predate a loss, and then marks open, which may outlive that message.
func (e *Egress) precedeOpen(entry *access, open *protocol.Header) {
	if e.pool.Feed.FindAttributeWithdrawal(entry.identity) != 0 && e.sendAttributes(entry, open.Sequence) {
		open.Pass = passFollowsAttributes
	}
}

// announceAttributeLoss sends each loss once for the streams that are open.
func (e *Egress) announceAttributeLoss(entry *access) {
	if index := e.pool.Feed.FindAttributeWithdrawal(entry.identity); index > entry.announcedLossIndex && e.sendAttributes(entry, 0) {
		entry.announcedLossIndex = index
	}
}

// auditAttributes returns the record that corrects held, or nil.
func (e *Egress) auditAttributes(now clock.Instant, entry *access, held protocol.HeldAttributes) *wirev1.AttributeRecord {
	replica := e.pool.Feed
	if !replica.MayHaveOutdated(entry.getCaller(), held) {
		return nil
	}
	// A host of an earlier release takes only a statement, and no host takes a record from before the index that an ingress has claimed.
	if replica.FindAttributeLoss(entry.identity) > held.TokenIndex {
		e.requestStatement(now, entry)
	}
	record := replica.DescribeAttributes(entry.getCaller())
	if !record.GetIsComplete() {
		entry.audited = entry.audited.Merge(held)
		e.checks.Add(entry, now.Add(protocol.ReportInterval))
	}
	return record
}

// judgeAuditedAttributes follows a verdict, which brings the client's record.
func (e *Egress) judgeAuditedAttributes(entry *access) {
	if e.pool.Feed.MayHaveOutdated(entry.getCaller(), entry.audited) {
		e.sendAttributes(entry, 0)
	}
	entry.audited = protocol.HeldAttributes{}
	e.announceAttributeLoss(entry)
}

// requestStatement has a controller sign the client's attributes, which recordVerdict passes on.
func (e *Egress) requestStatement(now clock.Instant, entry *access) {
	entry.requestsAttributes = true
	e.checks.Add(entry, now.Add(protocol.ReportInterval/4))
}
