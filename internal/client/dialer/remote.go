package dialer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxDetachedTime is how long a stream waits for a circuit, unless its service extends that.
	maxDetachedTime = time.Minute
	// absenceTimeout is how long a stream without a circuit waits for a listener that is offline.
	absenceTimeout = 15 * time.Second
	// lastCheckDelay is when that listener is looked for again, so that the answer precedes absenceTimeout.
	lastCheckDelay = absenceTimeout - time.Second
)

// remote is a listener to which the device has streams. Those that need a new
// circuit wait for one Resolve, and then resume in one batch.
type remote struct {
	target *target
	// The statement is that of the last dial, and names the service, the binding and the host.
	*wirev1.ListenerStatement
	// resumeTimeoutMs is the statement's, or the last that an ingress has reported.
	resumeTimeoutMs uint32
	// roundTrip is from the ingress to the egress.
	roundTrip   time.Duration
	streamCount int
	// writtenAt is the latest Channel.writtenAt.
	writtenAt clock.Instant

	// moving holds the streams that have no circuit or one through a former ingress.
	moving ordered.Map[*Channel, *Channel]
	// retry spaces the resolves. Only an answer from the listener resets it.
	retry reconcile.Retry
	// absentAt is when a resolve first found the listener offline, or 0. absenceSource gave that answer, and would
	// announce a return. absenceCause is the last such answer, from absenceConfirmedAt.
	absentAt, absenceConfirmedAt clock.Instant
	absenceSource                *routerselect.Attachment
	absenceCause                 error
	// search asks any routers, and egressSearch only the egresses that the ingress does not reach.
	search, egressSearch routerselect.Search
	// wasIdle says that no stream had just been written to when the failure of search began.
	wasIdle bool
}

// addStream counts a new stream to listener, whose statement is verified.
func (t *target) addStream(listener *offeredListener) *remote {
	r := t.remotes.Get(listener.Binding)
	if r == nil {
		r = &remote{target: t, egressSearch: routerselect.Search{AsksOnlyEgresses: true}}
		t.remotes.Set(listener.Binding, r)
	}
	r.ListenerStatement, r.resumeTimeoutMs = listener.statement, *cmp.Or(t.resumeTimeoutMs, &listener.statement.ResumeTimeoutMs)
	r.roundTrip = time.Duration(listener.RoundTripUs) * time.Microsecond
	r.absentAt = 0
	r.streamCount++
	return r
}

// setResumeTimeout takes nil from an ingress that does not report it.
func (t *target) setResumeTimeout(timeoutMs *uint32) {
	if t.resumeTimeoutMs = timeoutMs; timeoutMs == nil {
		return
	}
	for _, r := range t.remotes.Values() {
		r.resumeTimeoutMs = *timeoutMs
	}
}

func (r *remote) isMoving() bool { return r.moving.Len() > 0 }

// failDetached resets the streams that have no circuit, unless waiting may cure err.
func (r *remote) failDetached(now clock.Instant, err error) {
	for _, channel := range r.moving.Select(func(c *Channel) bool {
		return c.attachment == nil && (failure.IsDenial(err) || errors.Is(err, failure.ErrClosed))
	}) {
		channel.stream.Fail(now, err)
	}
}

func (r *remote) reconcile(now clock.Instant) {
	dialer := r.target.dialer
	isForeground := false
	for _, channel := range r.moving.CloneValues() {
		switch a := channel.attachment; {
		case !channel.needsCircuit():
			r.moving.Delete(channel)
		case r.absentAt != 0 && !channel.mayStillBeAnswered() && dialer.PollDeadline(now, r.absentAt.Add(channel.selectAbsenceTimeout())):
			channel.stream.Fail(now, fmt.Errorf("the host has been offline for %s: %w", now.Sub(r.absentAt).Round(time.Second), r.absenceCause))
		case r.absentAt != 0 && channel.dial != nil && channel.dial.isLeaving && !channel.stream.IsAnswered() && r.hasAlternative(nil):
			channel.stream.Fail(now, r.newSilenceError())
		case a != nil:
			isForeground = isForeground || channel.isQueued || !a.IsHealthy()
		case dialer.PollDeadline(now, channel.lostAt.Add(channel.computeDetachedTimeout())):
			cause := apierror.New(apierror.CircuitLost, "no circuit to service %q for %s", r.target.name, channel.computeDetachedTimeout())
			channel.stream.Fail(now, dialer.session.ExplainCancellation(cause, r.retry.Err))
		default:
			// An offline host has every device's streams waiting for it, so they ask rarely.
			isForeground = isForeground || r.absentAt == 0 || channel.mayHostSleep() && !channel.stream.IsDelivered()
		}
	}
	ingress := dialer.selector.Ingress()
	serial := dialer.session.Serial()
	canResolve := ingress != nil && !ingress.IsWindowFull() && dialer.session.HasResumptionToken()
	if !r.isMoving() || !canResolve || !r.retry.IsDue(dialer.Loop, now, isForeground) {
		return
	}
	needsProbe := r.needsProbe(ingress)
	resolve := &wirev1.Resolve{Service: r.target.name, Host: r.target.host, Binding: r.Binding, NeedsProbe: needsProbe, WatchesOffer: true}
	ingress.SendResolve(now, &r.retry, resolve, func(now clock.Instant, offer *wirev1.Offer, err error) {
		r.target.applyOffer(now, offer, err)
		if err == nil && (offer.GetLacksRoute() || needsProbe && !offer.GetIsProbeAnswered()) {
			err = r.newSilenceError()
		} else if err == nil {
			err = r.resume(now, ingress)
		}
		if err == nil || errors.Is(err, failure.ErrMoved) {
			return
		}
		ingress.RequireController(now, err)
		if r.isServedByOtherRouter(ingress) {
			// The listener is online, so absenceTimeout does not start.
			r.retry.Record(dialer.Loop, now, err)
		} else {
			r.recordFailure(now, ingress, err, offer.GetReachability() != nil)
		}
		if !dialer.session.RenewToken(now, &r.retry, serial, err) {
			r.failDetached(now, err)
		}
	})
}

// needsProbe reports whether the streams keep their circuits until the listener has answered a probe from ingress.
// An ingress that a search has chosen may be in another partition. One that replaces a router with no link may have
// none either, and if it has no controller, the token may expire before the streams have resumed.
func (r *remote) needsProbe(ingress *routerselect.Attachment) bool {
	channels := r.moving.Values()
	if slices.ContainsFunc(channels, func(c *Channel) bool { return c.attachment == nil || c.attachment.IsSuspect() }) {
		return false
	}
	leavesIsolatedRouter := slices.ContainsFunc(channels, func(c *Channel) bool {
		return c.attachment != ingress && c.attachment.Welcome().GetIsIsolated()
	})
	return r.target.dialer.selector.HasSearchedIngress() || leavesIsolatedRouter && !ingress.Welcome().GetHasController()
}

func (r *remote) resume(now clock.Instant, ingress *routerselect.Attachment) error {
	listener := r.target.findOffered(r.Binding)
	if isUnreachable := r.target.isUnreachable(r.Binding); listener == nil || isUnreachable && listener.IsRetained {
		return apierror.New(apierror.NoTerminator, "host_id=%d of service %q is offline", r.HostId, r.target.name)
	} else if isUnreachable {
		return r.newSilenceError()
	}
	r.roundTrip = time.Duration(listener.RoundTripUs) * time.Microsecond
	r.absentAt = 0
	r.retry.HasCausedLogin = false
	for _, channel := range r.moving.Select((*Channel).needsCircuit) {
		r.moving.Delete(channel)
		channel.attach(now, ingress)
	}
	return nil
}

// recordFailure delays the next resolve. The listener's absence starts with a new backoff, and ends if no controller
// can confirm it, or the device has been away. isWatched says that the ingress has sent a Reachability, and so will announce the listener's return.
func (r *remote) recordFailure(now clock.Instant, ingress *routerselect.Attachment, err error, isWatched bool) {
	if errors.Is(err, apierror.NoTerminator) || isWatched {
		// An earlier silence counts toward absenceTimeout only within one check, and not against resume_timeout_ms.
		isNewlyOffline := errors.Is(err, apierror.NoTerminator) && !errors.Is(r.absenceCause, apierror.NoTerminator)
		if r.absentAt == 0 || r.absenceSource.IsClosed() || isNewlyOffline && (r.hasHadLastCheck() || r.isResumable()) {
			r.absentAt, r.absenceSource = now, ingress
			r.retry.Reset()
		}
		r.absenceCause, r.absenceConfirmedAt = err, now
	} else if errors.Is(err, apierror.Unavailable) {
		r.absentAt = 0
	}
	r.retry.Record(r.target.dialer.Loop, now, err)
	if lastCheckAt := r.absentAt.Add(lastCheckDelay); r.absentAt != 0 && now < lastCheckAt {
		r.retry.BackgroundAt = min(r.retry.BackgroundAt, lastCheckAt)
		if isWatched {
			r.retry.ForegroundAt = lastCheckAt
			r.retry.BackgroundAt = lastCheckAt
		}
	}
}

func (r *remote) hasHadLastCheck() bool {
	return r.absenceConfirmedAt.Sub(r.absentAt) >= lastCheckDelay
}

// hasAlternative reports whether another listener could serve a dial that gives up on this one.
func (r *remote) hasAlternative(excluded []uint64) bool {
	return slices.ContainsFunc(r.target.offered, func(other *offeredListener) bool {
		isExcluded := other.Binding == r.Binding || slices.Contains(excluded, other.Binding)
		return !isExcluded && r.target.isUsable(other) && !other.IsRetained
	})
}

// isServedByOtherRouter reports whether streams wait to move to ingress, and each has a working circuit elsewhere.
func (r *remote) isServedByOtherRouter(ingress *routerselect.Attachment) bool {
	return r.isMoving() && !slices.ContainsFunc(r.moving.Values(), func(c *Channel) bool { return c.dial != nil || c.attachment == ingress || c.isCircuitFailing() })
}

// isCircuitFailing reports whether the stream has no circuit, or one on which its listener does not answer.
func (c *Channel) isCircuitFailing() bool {
	return c.attachment == nil || c.isReportedUnreachable || c.overdueAt != 0
}

// mayStillBeAnswered is false for a stream without a circuit, and for a dial to an offline listener through a silent router.
func (c *Channel) mayStillBeAnswered() bool {
	return c.attachment != nil && (c.dial == nil || c.attachment.IsHealthy() || !errors.Is(c.remote.absenceCause, apierror.NoTerminator))
}

// selectAbsenceTimeout returns how long the stream waits for a listener that is offline, or that only this ingress does
// not reach. A device that is away sees no return, so absenceTimeout applies only once the last check has been answered.
func (c *Channel) selectAbsenceTimeout() time.Duration {
	if c.dial != nil && (!c.dial.isCommitted() || c.remote.hasAlternative(c.dial.excluded)) {
		return 0
	}
	if errors.Is(c.remote.absenceCause, apierror.NoTerminator) && c.remote.hasHadLastCheck() && !c.mayHostSleep() {
		return absenceTimeout
	}
	return c.computeDetachedTimeout()
}

// mayHostSleep reports whether the stream outlasts the absence of its host, which is a device too if the service is addressable.
// A host that has come back with another listener has lost the stream.
func (c *Channel) mayHostSleep() bool {
	r := c.remote
	return c.isResumable() && r.HostName != "" && !r.hasAlternative(nil)
}

// isResumable reports whether the service extends the time for which its streams wait.
func (r *remote) isResumable() bool { return protocol.ComputeResumeExtension(r.resumeTimeoutMs) > 0 }

func (c *Channel) isResumable() bool { return c.dial == nil && c.remote.isResumable() }

// computeDetachedTimeout returns how long the stream waits for a circuit, which is at least as long as its host does.
func (c *Channel) computeDetachedTimeout() time.Duration {
	if c.dial != nil {
		return maxDetachedTime
	}
	return maxDetachedTime + protocol.ComputeResumeExtension(c.remote.resumeTimeoutMs)
}

func (r *remote) newSilenceError() error {
	return apierror.New(apierror.Unavailable, "host_id=%d of service %q does not answer", r.HostId, r.target.name)
}
