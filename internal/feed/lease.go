package feed

import (
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// RenewLease takes a controller's index and the expiry of what it issues. A replica that is behind it gains nothing.
func (r *Replica) RenewLease(index uint64, expiryMs int64) {
	if r.head != nil && index <= r.head.Index {
		r.expiryMs = max(r.expiryMs, expiryMs)
	}
}

// ExportLease returns what a replica with the same records lacks to decide as r does. It shares memory with r.
func (r *Replica) ExportLease() *wirev1.FeedLease {
	return &wirev1.FeedLease{Head: r.head, Losses: r.pending.encode(), ExpiryMs: r.expiryMs}
}

// RestoreLease takes ownership of lease, which may be nil. A replica that lacks a change of its head gains only the losses.
func (r *Replica) RestoreLease(lease *wirev1.FeedLease) {
	head := lease.GetHead()
	if head == nil || r.head == nil {
		return
	}
	hasSameRecords := head.ChangeIndex == r.head.ChangeIndex && head.Digest == r.head.Digest
	if hasSameRecords && head.Index > r.Index() && !protocol.IsInEarlierEpoch(r.Index(), head.Index) {
		r.head = head
	}
	r.AddLosses(lease.Losses)
	r.RenewLease(head.Index, lease.ExpiryMs)
}
