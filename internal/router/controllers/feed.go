package controllers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/feed"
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

	sweepHooks []func(now clock.Instant)
	// sweptIndex is the replica's Index when sweepHooks last ran.
	sweptIndex uint64
	// unreplicatedIndex is the greatest index of a controller that has no feed.
	unreplicatedIndex uint64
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
	pool.RunAtHeartbeat(f.supervise)
	return f
}

// RunWhenUnenforced calls run once the replica holds a loss that no responsive controller has, and so none enforces.
func (f *Feed) RunWhenUnenforced(run func(now clock.Instant)) {
	f.sweepHooks = append(f.sweepHooks, run)
}

func (f *Feed) supervise(now clock.Instant) {
	f.RemoveExpired(now)
	if lossIndex := f.AppliedLossIndex(); lossIndex > f.sweptIndex && !f.pool.HasIndex(lossIndex) {
		f.sweptIndex = f.Index()
		// No controller could repeat the loss after a restart.
		f.pool.feedFile.flush()
		for _, run := range f.sweepHooks {
			run(now)
		}
	}
	f.fetchPage(now)
}

// handleStatus requires a ready status.
func (f *Feed) handleStatus(now clock.Instant, session *Session, status *wirev1.Status) {
	if notice := status.Feed; notice.GetPage().GetHead() != nil {
		session.feedHead = notice.Page.Head
		f.update(now, session, func() error { return f.ReceiveNotice(now, notice) })
		f.fetchPage(now)
	} else if session.feedHead == nil {
		f.unreplicatedIndex = max(f.unreplicatedIndex, status.Index)
	}
	f.RenewLease(status.Index, status.TicketExpiryMs)
}

// update saves what apply changes in the replica. It reports whether apply has succeeded.
func (f *Feed) update(now clock.Instant, session *Session, apply func() error) bool {
	readLosses := func() [2]uint64 { return [2]uint64{f.LossIndex(), f.AppliedLossIndex()} }
	previousLosses, previousChangeIndex, previousDivergenceIndex := readLosses(), f.ChangeIndex(), f.DivergenceIndex()
	err := apply()
	if err != nil {
		f.pool.Logger.Warn("a controller's policy feed was not applied", "controller_id", session.id, "error", err)
	}
	if hasLoss := readLosses() != previousLosses; hasLoss || f.ChangeIndex() != previousChangeIndex {
		f.pool.feedFile.markChanged(hasLoss)
	}
	if index := f.DivergenceIndex(); index != previousDivergenceIndex {
		// The new history announces no loss of what only the other one has allowed.
		f.pool.handler.HandleChanges(now, &wirev1.Changes{Everything: true, RevocationIndex: index})
	}
	return err == nil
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
	case page != nil && f.update(now, source, func() error { return f.ReceivePage(now, page) }):
		f.backoff.Reset()
		if page.Head.GetIndex() > source.feedHead.Index {
			source.feedHead = page.Head
		}
	case delayMs != 0:
		f.retryAt = now.Add(time.Duration(delayMs) * time.Millisecond)
	default:
		f.hasFailed, f.retryAt = true, now.Add(f.backoff.Next(f.pool.Random))
	}
	f.pool.Timers.Schedule(&f.timer, f.retryAt)
}

// learnFromTokens takes the records of the clients that reply allows from their session tokens, which
// the controller has issued or verified. That is for a controller without a feed, whose reply has none.
func (f *Feed) learnFromTokens(request *wirev1.RouterMessage, reply *wirev1.ControllerMessage) {
	if reply.GetIdentities() != nil {
		return
	}
	switch {
	case reply.GetLogin() != nil:
		f.learnFromToken(reply.GetLogin().Token)
	case reply.GetDial() != nil:
		f.learnFromToken(request.GetDial().GetToken())
	}
	checks := request.GetConfirm().GetSessions()
	for index, verdict := range reply.GetConfirm().GetSessions() {
		if verdict.Confirmation != nil && index < len(checks) {
			f.learnFromToken(checks[index].Token)
		}
	}
}

func (f *Feed) learnFromToken(encoded string) {
	session, err := token.ParseSession(encoded)
	if err != nil {
		return
	}
	f.LearnIdentities(&wirev1.IdentityRecords{
		Head: &wirev1.FeedHead{Index: session.Index, ChangeIndex: session.Index},
		Records: []*wirev1.IdentityRecord{{
			Id: uint32(session.IdentityID), KeyPrefix: token.KeyPrefix(session.PublicKey), Attributes: session.Attributes, IsStaff: session.IsStaff,
		}},
	})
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
