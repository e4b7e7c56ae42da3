package controllers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/feed"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Feed keeps a router's replica at the greatest index that a controller has announced.
type Feed struct {
	*feed.Replica
	pool *Pool
	// source has the one unanswered request for a page, or is nil. requestCount identifies that request.
	source       *Session
	requestCount uint64
	// lastSource is asked again, because it may hold a reservation, unless hasFailed.
	lastSource *Session
	hasFailed  bool
	// timer runs fetchPage, at retryAt.
	timer   clock.Timer
	retryAt clock.Instant
	backoff liveness.Backoff

	// heardIndex is the greatest index of any notice, which has named the losses up to it.
	heardIndex             uint64
	lossHooks, changeHooks []func(now clock.Instant)
}

// newFeed restores the replica of an earlier start.
func newFeed(now clock.Instant, pool *Pool) *Feed {
	replica, err := feed.RestoreReplica(now, pool.feedFile.capture()())
	if err != nil {
		pool.Logger.Warn("the saved policy feed is invalid, and is fetched again", "error", err)
	}
	f := &Feed{Replica: replica, pool: pool, backoff: liveness.Backoff{Min: 100 * time.Millisecond, Max: 2 * time.Second}}
	f.timer.Fire = f.fetchPage
	pool.feedFile.capture = replica.Capture
	f.migrateDenials(now)
	pool.RunAtHeartbeat(f.supervise)
	return f
}

// RunAtLoss calls run after each loss is announced, and after each is applied. It may precede the handler of a reply, so run should only set a timer.
func (f *Feed) RunAtLoss(run func(now clock.Instant)) { f.lossHooks = append(f.lossHooks, run) }

// RunAtChange is RunAtLoss for every change of the replica's records.
func (f *Feed) RunAtChange(run func(now clock.Instant)) { f.changeHooks = append(f.changeHooks, run) }

func (f *Feed) supervise(now clock.Instant) {
	f.RemoveExpired(now)
	if !f.pool.HasIndex(f.LossIndex()) {
		// No controller could repeat the loss after a restart.
		f.pool.feedFile.flush()
	}
	f.fetchPage(now)
}

// handleStatus requires a ready status.
func (f *Feed) handleStatus(now clock.Instant, session *Session, status *wirev1.Status) {
	if status.Feed.GetPage().GetHead() != nil {
		f.handleNotice(now, session, status.Feed)
	} else if session.feedHead == nil && status.Changes != nil {
		f.suspectChanges(now, status.Changes)
	}
	f.RenewLease(status.Index, status.TicketExpiryMs)
}

// handleNotice takes that of a status or of an answer, which may pass each other.
func (f *Feed) handleNotice(now clock.Instant, session *Session, notice *wirev1.FeedNotice) {
	head := notice.Page.Head
	if head.Index >= session.feedHead.GetIndex() {
		session.feedHead = head
	}
	f.heardIndex = max(f.heardIndex, head.Index)
	f.saveLosses(notice.Losses)
	f.update(now, session.id, func() error { return f.ReceiveNotice(now, notice) })
	f.fetchPage(now)
}

// saveLosses must precede their addition to the replica. lost may be nil.
func (f *Feed) saveLosses(lost *wirev1.FeedLosses) {
	if lost.GetIndex() > f.Index() {
		f.pool.feedFile.addLosses(lost)
	}
}

// learnFromReply precedes the handler of reply, so that the replica knows whatever has decided it.
func (f *Feed) learnFromReply(now clock.Instant, session *Session, reply *wirev1.ControllerMessage) {
	if reply.FeedNotice.GetPage().GetHead() != nil && session.feedHead != nil {
		f.handleNotice(now, session, reply.FeedNotice)
	}
	f.LearnIdentities(reply.Identities)
}

// update saves what apply changes in the replica. It reports whether apply has succeeded.
func (f *Feed) update(now clock.Instant, source ids.Controller, apply func() error) bool {
	readLosses := func() [2]uint64 { return [2]uint64{f.LossIndex(), f.AppliedLossIndex()} }
	previousLosses, previousChangeIndex, previousDivergenceIndex := readLosses(), f.ChangeIndex(), f.DivergenceIndex()
	err := apply()
	if err != nil {
		f.pool.Logger.Warn("a controller's policy feed was not applied", "controller_id", source, "error", err)
	}
	hasDiverged := f.DivergenceIndex() != previousDivergenceIndex
	hasLoss := hasDiverged || readLosses() != previousLosses
	if hasLoss || f.ChangeIndex() != previousChangeIndex {
		f.pool.feedFile.markChanged(hasLoss)
		runHooks(now, f.changeHooks)
	}
	if hasLoss {
		runHooks(now, f.lossHooks)
	}
	if index := f.DivergenceIndex(); hasDiverged {
		// The new history announces no loss of what only the other one has allowed.
		f.pool.handler.HandleChanges(now, &wirev1.Changes{Everything: true, RevocationIndex: index})
	}
	return err == nil
}

func runHooks(now clock.Instant, hooks []func(now clock.Instant)) {
	for _, run := range hooks {
		run(now)
	}
}

// selectSource returns the best controller that is ahead of the replica, or nil.
func (f *Feed) selectSource() *Session {
	isAhead := func(session *Session) bool { return session.feedHead.GetIndex() > f.Index() }
	if !f.pool.hasResponsive(isAhead) {
		return nil
	}
	isPreferred := func(session *Session) bool { return (session == f.lastSource) != f.hasFailed }
	candidates := slices.DeleteFunc(f.pool.listResponsive(), func(session *Session) bool { return !isAhead(session) })
	return slices.MinFunc(candidates, func(a, b *Session) int {
		return cmp.Or(
			preferTrue(f.CanContinueAt(a.feedHead), f.CanContinueAt(b.feedHead)), preferTrue(isPreferred(a), isPreferred(b)),
			compareKnowledge(a, b), compareDistance(a, b),
		)
	})
}

// fetchPage asks for the next page, unless a responsive controller has yet to answer.
func (f *Feed) fetchPage(now clock.Instant) {
	if f.source != nil && f.source.IsResponsive() || now < f.retryAt && f.lastSource.IsResponsive() {
		return
	}
	source := f.selectSource()
	f.requestCount++
	if f.source = source; source == nil {
		return
	}
	requestCount := f.requestCount
	request := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Feed{Feed: f.NewRequest(source.feedHead)}}
	source.Request(now, request, func(now clock.Instant, reply *wirev1.ControllerMessage) {
		if requestCount == f.requestCount {
			f.handleReply(now, source, reply)
		}
	})
}

// handleReply takes nil if the connection has ended.
func (f *Feed) handleReply(now clock.Instant, source *Session, reply *wirev1.ControllerMessage) {
	f.source, f.lastSource, f.hasFailed, f.retryAt = nil, source, false, now
	page := reply.GetFeed()
	switch delayMs := reply.GetError().GetRetryAfterMs(); {
	case page != nil && f.update(now, source.id, func() error { return f.ReceivePage(now, page) }):
		f.backoff.Reset()
		if page.Head.GetIndex() > source.feedHead.Index {
			source.feedHead = page.Head
		}
		f.RenewLease(source.status.Index, source.status.TicketExpiryMs)
	case delayMs != 0:
		f.retryAt = now.Add(time.Duration(delayMs) * time.Millisecond)
	default:
		f.hasFailed, f.retryAt = true, now.Add(f.backoff.Next(f.pool.Random))
	}
	f.pool.Timers.Schedule(&f.timer, f.retryAt)
}

// FindDenial returns the replica's denial of access, if that is later than an allow from allowedIndex. claimed is as in Evaluate.
func (f *Feed) FindDenial(access Access, allowedIndex uint64, claimed *wirev1.IdentityRecords) (denial Denial, isDenied bool) {
	if allowedIndex == 0 || allowedIndex >= f.LossIndex() {
		return Denial{}, false
	}
	question := access.newQuestion(allowedIndex)
	decision := f.Evaluate(&question, claimed)
	denial = Denial{Index: decision.Index, IsRouterDenial: decision.Denial.IsRouterDenial(), IsSuspected: decision.Verdict == feed.Suspected}
	return denial, decision.Verdict == feed.Denied || decision.Verdict == feed.Suspected
}

// Decide returns the replica's verdict on a new request for access.
func (f *Feed) Decide(access Access) feed.Decision {
	return f.Evaluate(new(access.newQuestion(0)), nil)
}

// Allows reports whether the replica allows access, within its lease. nowMs is Pool.ClusterTimeMs, which costs a system call.
func (f *Feed) Allows(nowMs int64, access Access) bool {
	decision := f.Decide(access)
	return decision.Verdict == feed.Allowed && nowMs != 0 && nowMs < decision.ExpiryMs
}

// MayHaveLost is false only if nothing that the router knows of has removed access after allowedIndex.
func (f *Feed) MayHaveLost(access Access, allowedIndex uint64) bool {
	// The name has no part in the result, and its hash would take most of the time.
	access.ServiceName = ""
	return f.Replica.MayHaveLost(new(access.newQuestion(allowedIndex)))
}
