package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/clock"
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
	isOvertaken := e.pool.Feed.MayHaveLost(entry.describeClient(), max(entry.checkedIndex, entry.claimedIndex))
	if len(entry.held) == 0 || !isOvertaken || e.pool.Feed.FindIdentity(entry.identity) != nil {
		return false
	}
	entry.recordRequest = &recordRequest{isPending: true}
	entry.recordRequest.timeout.Fire = func(now clock.Instant) { e.finishRecordRequest(now, entry) }
	e.Timers.Schedule(&entry.recordRequest.timeout, now.Add(recordTimeout))
	header := entry.newReturnHeader()
	header.Sequence = entry.held[0].flow.Circuit
	e.links.SendMessage(now, protocol.FlagUrgent, &header, &wirev1.CircuitMessage{RequestsClientRecord: true})
	return true
}

func (e *Egress) finishRecordRequest(now clock.Instant, entry *access) {
	entry.recordRequest.isPending = false
	e.Timers.Cancel(&entry.recordRequest.timeout)
	if e.isLive(entry) && entry.isHeld && entry.request == nil {
		e.settleAccess(now, entry, nil)
	}
}

// takeClientRecord takes the ingress's answer about entry.
func (e *Egress) takeClientRecord(now clock.Instant, entry *access, answer *wirev1.IdentityRecords) {
	isOfClient := len(answer.Records) == 1 && answer.Records[0].Id == uint32(entry.identity) && answer.Records[0].KeyPrefix == entry.keyPrefix
	if isOfClient && entry.recordRequest != nil && entry.recordRequest.isPending {
		entry.recordRequest.answer = answer
		e.finishRecordRequest(now, entry)
	}
}

// getClaimedRecord returns the ingress's answer, or nil.
func (a *access) getClaimedRecord() *wirev1.IdentityRecords {
	if a.recordRequest == nil {
		return nil
	}
	return a.recordRequest.answer
}
