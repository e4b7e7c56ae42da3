package feed

import (
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Replica is a router's copy of the feed. Its index never decreases. It is not safe for concurrent use.
type Replica struct {
	// head is nil until the first transfer ends.
	head    *wirev1.FeedHead
	records indexedTable
	changes identityChanges
	known   knownIdentities
	// applied holds the latest losses of records up to head.
	applied lossHistory
	// services is nil until ListServices needs it, and after each change of a service.
	services *serviceIndex
	// pending names the losses after head that have been announced.
	pending losses
	// expiryMs is the latest ticket expiry of a controller that was not ahead of head, in cluster time.
	expiryMs int64
	// transfer is nil unless a request for a page has been built since the last one ended.
	transfer *transfer
	// isDiverged says that the last transfer ended with another digest than its controller's.
	isDiverged bool
	// divergenceIndex is the index at which the records of another history last replaced those of r, or 0.
	divergenceIndex uint64
	undone          undoneGains
}

// Index returns the log index of the state that r equals, or 0.
func (r *Replica) Index() uint64 { return r.head.GetIndex() }

// LossIndex returns an index from which every answer of a controller is at least as recent as each loss that r knows of.
func (r *Replica) LossIndex() uint64 { return max(r.head.GetLossIndex(), r.pending.index) }

// AppliedLossIndex is LossIndex without the losses that have only been announced.
func (r *Replica) AppliedLossIndex() uint64 { return r.head.GetLossIndex() }

// DivergenceIndex returns the index at which r last changed to a diverged history, or 0. No loss names what that removed.
func (r *Replica) DivergenceIndex() uint64 { return r.divergenceIndex }

// ChangeIndex returns an index after which the replica's state has no change.
func (r *Replica) ChangeIndex() uint64 { return r.head.GetChangeIndex() }

// Version rises with each change of what r decides from, and is 0 while r is empty.
func (r *Replica) Version() uint64 {
	return max(r.head.GetChangeIndex(), r.head.GetLossIndex(), r.divergenceIndex)
}

// ReceiveNotice applies a notice that continues r. If r is then still behind it, the caller must fetch pages.
// An error concerns only the notice's page.
func (r *Replica) ReceiveNotice(now clock.Instant, notice *wirev1.FeedNotice) (err error) {
	head := notice.GetPage().GetHead()
	if head.GetIndex() <= r.Index() {
		return nil
	}
	if started := r.startTransfer(head); notice.IsComplete && notice.AfterIndex <= started.request.Records.AfterIndex {
		err = r.addPage(now, started, notice.Page)
	}
	r.AddLosses(notice.Losses)
	return err
}

// AddLosses makes the records that lost names count as absent until r reaches its index. lost may be nil.
func (r *Replica) AddLosses(lost *wirev1.FeedLosses) {
	if lost.GetIndex() > r.Index() {
		r.pending.addMessage(lost)
	}
}

// CanContinueAt reports whether a transfer is in progress, and a controller that has announced head can continue it.
func (r *Replica) CanContinueAt(head *wirev1.FeedHead) bool {
	return r.transfer != nil && r.transfer.canContinueAt(head)
}

// NewRequest returns the request for a controller that has announced head, which is ahead of r.
func (r *Replica) NewRequest(head *wirev1.FeedHead) *wirev1.FeedRequest {
	if !r.CanContinueAt(head) {
		r.transfer = r.startTransfer(head)
	}
	r.transfer.request.Digest = r.transfer.records.digest
	return r.transfer.request
}

// ReceivePage takes the answer to the last NewRequest. After an error the next request starts again.
func (r *Replica) ReceivePage(now clock.Instant, page *wirev1.FeedPage) error {
	current := r.transfer
	if current == nil {
		return nil
	}
	err := r.addPage(now, current, page)
	if err != nil || current.request == nil {
		r.transfer = nil
	}
	return err
}

// isContinuedBy reports whether the history of head is known to have every change that r has.
func (r *Replica) isContinuedBy(head *wirev1.FeedHead) bool {
	return findCommonIndex(head, r.Index()) >= r.head.GetChangeIndex()
}

// startTransfer starts at r's index if it can, and otherwise at 0.
func (r *Replica) startTransfer(head *wirev1.FeedHead) *transfer {
	start := position{afterIndex: findCommonIndex(head, r.Index())}
	isReset := r.isDiverged || !r.isContinuedBy(head)
	if isReset {
		start = position{}
	}
	return &transfer{
		owner: persistent.NewOwner(), records: r.records, isReset: isReset, head: head, attributeLists: map[string][]string{},
		request: &wirev1.FeedRequest{Records: start.encode(), Identities: start.encode()},
	}
}

func (r *Replica) addPage(now clock.Instant, current *transfer, page *wirev1.FeedPage) error {
	if err := current.addPage(page); err != nil || current.request != nil || current.head.Index <= r.Index() {
		return err
	}
	if !current.isReset && !r.isContinuedBy(current.head) {
		return fmt.Errorf("the replica has gained a change at index=%d, which the history of index=%d may lack", r.head.ChangeIndex, current.head.Index)
	}
	err := current.checkDigest()
	if r.isDiverged && err == nil {
		r.divergenceIndex = current.head.Index
	}
	if r.isDiverged = err != nil; err == nil {
		r.commitTransfer(now, current)
	}
	return err
}

func (r *Replica) commitTransfer(now clock.Instant, finished *transfer) {
	head, heldIndex := finished.head, findCommonIndex(finished.head, r.Index())
	startsEpoch := protocol.IsInEarlierEpoch(r.Index(), head.Index)
	switch {
	case startsEpoch:
		r.known.forgetUndone(heldIndex, head.Index)
	case finished.isReset:
		r.known = knownIdentities{}
	}
	if finished.isReset {
		r.recordUndoneGains(now, head.Index, heldIndex)
		r.changes, heldIndex = identityChanges{}, 0
	}
	if finished.identityHorizon > heldIndex {
		r.changes.horizon = finished.identityHorizon
	}
	for _, change := range finished.identityChanges {
		if change.Index > heldIndex {
			r.changes.addChange(now, change)
		}
	}
	if startsEpoch || finished.isReset {
		// A transfer that started earlier has the wrong base.
		r.transfer = nil
	} else {
		head = r.continueHead(head)
	}
	r.applied.addSpan(heldIndex, finished.head.LossIndex, finished.lostRows)
	if finished.hasChangedServices {
		r.services = nil
	}
	if hasLowerLimit(r.records.findCluster(), finished.records.findCluster()) {
		r.expiryMs = 0
	}
	if r.head, r.records = head, finished.records; r.pending.index <= head.Index {
		r.pending = losses{}
	}
}

// continueHead returns next with the change index and the loss index of r, unless next has a later one than r's index.
// Both are upper bounds, which differ between controllers after a restart. A router scans its state whenever one changes.
func (r *Replica) continueHead(next *wirev1.FeedHead) *wirev1.FeedHead {
	next = next.CloneVT()
	if next.ChangeIndex <= r.Index() {
		next.ChangeIndex = r.ChangeIndex()
	}
	if next.LossIndex <= r.Index() {
		next.LossIndex = r.AppliedLossIndex()
	}
	return next
}

// RemoveExpired must be called at least once a minute.
func (r *Replica) RemoveExpired(now clock.Instant) {
	r.changes.removeExpired(now)
	r.known.removeExpired(now)
	if now >= r.undone.expiresAt {
		r.undone = undoneGains{}
	}
}

// Capture returns a function that builds the saved form of r as of this call. The function may run on any goroutine.
func (r *Replica) Capture() func() *wirev1.SavedFeed {
	head, records, pending, horizon := r.head, r.records.table, r.pending.encode(), r.changes.horizon
	overflow, changes := r.changes.overflow, slices.Clone(r.changes.queue)
	return func() *wirev1.SavedFeed {
		page := &wirev1.FeedPage{Head: head, StartsSnapshot: true, IdentityHorizon: horizon}
		for key, next := range records.scanRows(0) {
			page.Records = append(page.Records, next.encode(key))
		}
		if overflow != nil {
			page.IdentityChanges = append(page.IdentityChanges, overflow.IdentityChange)
		}
		for _, change := range changes {
			page.IdentityChanges = append(page.IdentityChanges, change.IdentityChange)
		}
		return &wirev1.SavedFeed{FormatVersion: FormatVersion, Page: page, Losses: pending}
	}
}

// RestoreReplica takes ownership of saved, which may be nil. The result has no lease. After an error it has no records either.
func RestoreReplica(now clock.Instant, saved *wirev1.SavedFeed) (*Replica, error) {
	restored := new(Replica)
	head := saved.GetPage().GetHead()
	err := restored.ReceiveNotice(now, &wirev1.FeedNotice{Page: saved.GetPage(), IsComplete: head != nil})
	restored.AddLosses(saved.GetLosses())
	return restored, err
}
