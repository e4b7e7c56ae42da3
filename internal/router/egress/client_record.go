package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// The feed judges an access by its client's record, which comes with a controller's verdict. Without one the egress
// asks the ingress. That record can only deny, and only its own access, so it needs no more trust than a frame's index.

// recordTimeout is how long held frames wait for an ingress, which may be of a release that does not answer.
const recordTimeout = protocol.StatusInterval

// recordRequest is an access's one request for its client's record.
type recordRequest struct {
	timeout clock.Timer
	// answer is nil until it arrives.
	answer    *wirev1.IdentityRecords
	isPending bool
}

// awaitClientRecord reports whether the held frames of entry must wait for its ingress.
func (e *Egress) awaitClientRecord(now clock.Instant, entry *access) bool {
	if entry.recordRequest != nil {
		return entry.recordRequest.isPending
	}
	isOvertaken := max(entry.checkedIndex, entry.claimedIndex) < e.pool.Feed.LossIndex()
	if len(entry.held) == 0 || !isOvertaken || e.pool.Feed.FindIdentity(entry.identity) != nil {
		return false
	}
	entry.recordRequest = &recordRequest{isPending: true}
	entry.recordRequest.timeout.Fire = func(now clock.Instant) { e.finishRecordRequest(now, entry) }
	e.Timers.Schedule(&entry.recordRequest.timeout, now.Add(recordTimeout))
	e.recordRequestCount++
	header := entry.newReturnHeader()
	header.Sequence = entry.held[0].flow.Circuit
	e.links.SendMessage(now, protocol.FlagUrgent, &header, &wirev1.CircuitMessage{RequestsClientRecord: true})
	return true
}

func (e *Egress) finishRecordRequest(now clock.Instant, entry *access) {
	entry.recordRequest.isPending = false
	e.Timers.Cancel(&entry.recordRequest.timeout)
	if e.recordRequestCount--; e.isLive(entry) && entry.isHeld {
		e.settleWithoutVerdict(now, entry)
	}
}

// takeClientRecord reports whether a frame from an ingress is the answer to a request for a record.
func (e *Egress) takeClientRecord(now clock.Instant, header *protocol.Header, body []byte) bool {
	if e.recordRequestCount == 0 || header.Kind != protocol.KindMessage {
		return false
	}
	message := new(wirev1.CircuitMessage)
	if message.UnmarshalVT(body) != nil || len(message.ClientRecord.GetRecords()) != 1 {
		return false
	}
	record := message.ClientRecord.Records[0]
	entry := e.accesses.Get(accessKey{
		binding: header.Binding, keyPrefix: record.KeyPrefix, identity: ids.Identity(record.Id), ingress: header.Ingress(),
	})
	if entry != nil && entry.recordRequest != nil && entry.recordRequest.isPending {
		entry.recordRequest.answer = message.ClientRecord
		e.finishRecordRequest(now, entry)
	}
	return true
}

// getClaimedRecord returns the ingress's answer, or nil.
func (a *access) getClaimedRecord() *wirev1.IdentityRecords {
	if a.recordRequest == nil {
		return nil
	}
	return a.recordRequest.answer
}
