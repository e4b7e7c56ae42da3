package dialer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// An offer that has served maxOfferUseCount dials and is older than minOfferAge is
	// refreshed beside the next dial, so that a busy client finds new hosts.
	maxOfferUseCount = 8
	minOfferAge      = time.Second
	// failureReportInterval bounds the requests that the failed dials of one service cause.
	failureReportInterval = time.Minute
)

// offerState says whether an offer still shows what the ingress knows.
type offerState uint8

const (
	// offerUnwatched is that of an offer whose changes the ingress does not announce.
	offerUnwatched offerState = iota
	offerWatched
	offerOutdated
)

// target is a service, or one host of an addressable service, that the device dials. All its dials share one offer and one retry budget.
type target struct {
	dialer *Dialer
	targetKey
	// serviceID and offered are from the last offer, which arrived at offeredAt.
	serviceID  ids.Service
	offered    []*offeredListener
	offeredAt  clock.Instant
	offerState offerState
	// reachability is the last that the present ingress has sent, or nil.
	reachability *wirev1.Reachability
	// useCount counts the dials since then. It is negative if there has been none since the last login.
	useCount int
	// resolvedAt is when the last resolve was sent, and cacheSkippedAt the last that skipped the ingress's cache.
	resolvedAt, cacheSkippedAt clock.Instant
	// nextReportAt is the earliest time of the next resolve that reports a failed dial.
	nextReportAt clock.Instant
	// grant lasts until the next token.
	grant []byte
	// remotes holds the listeners that have streams.
	remotes ordered.Map[uint64, *remote]
	// resumeTimeoutMs is the last that an ingress has reported, or nil.
	resumeTimeoutMs *uint32
	flowRefusals    []flowRefusal

	// waiting holds the dials that have no channel, oldest first.
	waiting  []*dial
	deferred deferredDials
	// openingCount counts the dials that have a channel.
	openingCount int
	// retry spaces the resolves. Only an accepted stream resets it.
	retry reconcile.Retry
	// skipsCache says that the next resolve should reach a controller.
	skipsCache bool
	// resolveErr is the outcome of the last resolve at the present ingress.
	resolveErr error
	search     routerselect.Search
	// retentionTimer removes the target of a named host.
	retentionTimer clock.Timer
}

type offeredListener struct {
	*wirev1.OfferedListener
	// statement is nil until the signed one has been verified.
	statement *wirev1.ListenerStatement
}

func (dialer *Dialer) getOrCreateTarget(key targetKey) *target {
	found := dialer.targets.Get(key)
	if found == nil {
		found = &target{dialer: dialer, targetKey: key}
		found.deferred.timer.Fire = found.releaseDials
		dialer.targets.Set(key, found)
		found.resumeSteps()
	}
	return found
}

func (t *target) removeIfUnused() {
	if len(t.waiting)+len(t.deferred.dials) == 0 && t.remotes.Len() == 0 && !t.retry.IsPending {
		t.dialer.targets.Delete(t.targetKey)
		t.dialer.steppedTargets.Delete(t)
		t.dialer.Timers.Cancel(&t.retentionTimer)
	}
}

func (t *target) findOffered(binding uint64) *offeredListener {
	for _, listener := range t.offered {
		if listener.Binding == binding {
			return listener
		}
	}
	return nil
}

// isWaiting reports whether a dial or a stream waits for a circuit.
func (t *target) isWaiting() bool {
	return len(t.waiting) > 0 || slices.ContainsFunc(t.remotes.Values(), (*remote).isMoving)
}

// failDials ends the waiting dials for which err, the outcome of a request from requestedAt, is final.
func (t *target) failDials(now, requestedAt clock.Instant, err error) {
	for _, d := range t.waiting {
		if !failure.IsOutdatedDenial(err, requestedAt, d.startedAt) {
			d.failIfFinal(now, err)
		}
	}
	t.waiting = slices.DeleteFunc(t.waiting, (*dial).hasEnded)
}

// isAuthorized reports whether a host can verify that the device may dial t.
func (t *target) isAuthorized() bool {
	return t.grant != nil || t.dialer.session.ListsService(t.serviceID)
}

func (t *target) reconcile(now clock.Instant) {
	dialer := t.dialer
	for _, r := range t.remotes.Select((*remote).isMoving) {
		r.reconcile(now)
	}
	if dialer.canOpen() && !dialer.session.AwaitsKeys() && !dialer.session.IsRefusedBy(t.formatName()) {
		t.waiting = slices.DeleteFunc(t.waiting, func(d *dial) bool { return d.tryOpen(now) })
		if len(t.waiting) > 0 && !t.awaitsReturn() && t.retry.IsDue(dialer.Loop, now, true) {
			t.resolve(now, t.skipsCache || (t.serviceID != 0 && !t.isAuthorized()))
		}
	}
	for _, d := range t.waiting {
		if d.heldErr != nil {
			d.failIfFinal(now, d.heldErr)
		}
	}
	t.waiting = slices.DeleteFunc(t.waiting, (*dial).hasEnded)
}

// requestOffer makes the dials that can use none of the offered listeners wait for the next offer.
func (t *target) requestOffer(now clock.Instant, cause error) {
	if !t.retry.IsPending && now >= t.retry.ForegroundAt && t.retry.ForegroundAt <= t.offeredAt {
		t.retry.Record(t.dialer.Loop, now, cause)
	}
}

// discardOffer lets the waiting dials, and the streams whose listener may have returned, ask again at once.
func (t *target) discardOffer(now clock.Instant) {
	t.offered = nil
	t.clearFailure()
	t.retry.ForegroundAt = now
	for _, r := range t.remotes.Values() {
		if r.absentAt != 0 && !t.isUnreachable(r.Binding) {
			r.retry.Reset()
		}
	}
}

func (t *target) clearFailure() {
	t.resolveErr = nil
	for _, d := range t.waiting {
		d.heldErr = nil
	}
}

// resolve asks the ingress for an offer, unless the target already waits for one.
func (t *target) resolve(now clock.Instant, skipsCache bool) {
	if t.retry.IsPending {
		return
	}
	dialer := t.dialer
	ingress := dialer.selector.Ingress()
	followsLogin := !dialer.session.HasToken()
	serial := dialer.session.Serial()
	t.resolvedAt = now
	t.skipsCache = false
	denied := slices.DeleteFunc(slices.Clone(t.waiting), func(d *dial) bool { return !d.awaitsRanges })
	skipsCache = skipsCache || len(denied) > 0
	if skipsCache {
		t.cacheSkippedAt = now
	}
	resolve := &wirev1.Resolve{Service: t.name, Host: t.host, SkipCache: skipsCache, PrefersLeader: len(denied) > 0, WatchesOffer: true}
	ingress.SendResolve(now, &t.retry, resolve, func(now clock.Instant, offer *wirev1.Offer, err error) {
		for _, d := range denied {
			d.awaitsRanges = errors.Is(err, failure.ErrMoved)
		}
		t.applyOffer(now, offer, err)
		t.failOpensIfOffline(now, err)
		if err == nil && skipsCache && !t.isAuthorized() {
			// No controller has answered.
			t.grant = dialer.session.FindGrant(t.serviceID)
		}
		if err == nil && (skipsCache || t.serviceID == 0) && !t.isAuthorized() {
			err = apierror.New(apierror.Unavailable, "the offer for service %q has no grant", t.name)
		}
		if !errors.Is(err, failure.ErrMoved) && (len(t.waiting) > 0 || !slices.ContainsFunc(t.offered, t.isUsable)) {
			t.resolveErr = err
		}
		// If only the refresh of an offer fails, the ingress judges the next open itself.
		hasLoginFailed := followsLogin && (!dialer.session.HasToken() || failure.IsProofRefusal(err))
		if err == nil || len(t.waiting) == 0 || errors.Is(err, failure.ErrMoved) || hasLoginFailed {
			return
		}
		ingress.RequireController(now, err)
		t.retry.Record(dialer.Loop, now, err)
		t.superviseSearches(now)
		if !dialer.session.RenewToken(now, &t.retry, serial, err) {
			t.failDials(now, t.resolvedAt, err)
		}
		if t.serviceID == 0 {
			t.removeIfUnused()
		}
	})
}

// applyOffer takes the outcome of a resolve. It keeps what is known about the listeners that offer repeats.
func (t *target) applyOffer(now clock.Instant, offer *wirev1.Offer, err error) {
	if errors.Is(err, apierror.NoTerminator) {
		t.offered = nil
	}
	if err != nil {
		return
	}
	offered := make([]*offeredListener, len(offer.GetListeners()))
	for index, entry := range offer.GetListeners() {
		offered[index] = &offeredListener{OfferedListener: entry}
		if known := t.findOffered(entry.Binding); known != nil && bytes.Equal(known.Statement, entry.Statement) {
			offered[index].statement = known.statement
		}
	}
	if serviceID := ids.Service(offer.GetServiceId()); serviceID != t.serviceID || len(offer.GetGrant()) > 0 {
		t.serviceID = serviceID
		t.grant = offer.GetGrant()
	}
	t.offered = offered
	t.setResumeTimeout(offer.ResumeTimeoutMs)
	t.clearFailure()
	t.offeredAt, t.offerState = now, offerUnwatched
	if offer.GetIsWatched() {
		t.offerState = offerWatched
	}
	t.useCount = 0
	t.retry.HasCausedLogin = false
	t.setReachability(now, offer.GetReachability(), false)
	for _, d := range t.waiting {
		// A dial tries the same listeners again only if none is new.
		isUntried := func(l *offeredListener) bool { return t.isUsable(l) && !slices.Contains(d.excluded, l.Binding) }
		isLastOffer := d.hasRenewedOffer && d.isRefused
		if d.awaitsOffer && !isLastOffer && !slices.ContainsFunc(offered, isUntried) {
			d.excluded = nil
		}
		d.awaitsOffer = false
	}
}

func (t *target) isUsable(listener *offeredListener) bool {
	return listener.Weight > 0 && !t.isUnreachable(listener.Binding)
}

// verifyListener sets listener.statement.
func (t *target) verifyListener(now clock.Instant, listener *offeredListener) (err error) {
	if listener.statement == nil {
		listener.statement, err = t.dialer.session.VerifyListener(now, t.name, t.host, listener.OfferedListener)
	}
	if err == nil && ids.Service(listener.statement.ServiceId) != t.serviceID {
		return apierror.New(apierror.Unauthenticated, "the statement names service_id=%d, expected %d", listener.statement.ServiceId, t.serviceID)
	}
	return err
}
