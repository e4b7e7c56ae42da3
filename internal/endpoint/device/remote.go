package device

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxDetachedTime is how long a stream waits for a circuit.
	maxDetachedTime = time.Minute
	// absenceTimeout is how long a stream without a circuit waits for a listener that is offline.
	absenceTimeout = 15 * time.Second
)

// remote is a listener to which the device has streams. Those that need a new
// circuit wait for one Resolve, and then resume in one batch.
type remote struct {
	target    *target
	serviceID ids.Service
	binding   ids.Binding
	hostID    uint32
	// roundTrip is from the ingress to the egress.
	roundTrip   time.Duration
	streamCount int

	// moving holds the streams that have no circuit or one through a former ingress.
	moving ordered.Map[*Channel, *Channel]
	// retry spaces the resolves. Only an answer from the listener resets it.
	retry retry
	// lossCause is why the last circuit ended.
	lossCause error
	// absentAt is when a resolve first found the listener offline, or 0. absenceCause is that answer.
	absentAt     clock.Instant
	absenceCause error
	tokenRetry   tokenRetry
}

// addStream counts a new stream to listener, whose statement is verified.
func (t *target) addStream(listener *offeredListener) *remote {
	r := t.remotes.Get(listener.binding)
	if r == nil {
		r = &remote{target: t, serviceID: t.serviceID, binding: listener.binding, hostID: listener.statement.HostId}
		t.remotes.Set(r.binding, r)
	}
	r.roundTrip = listener.roundTrip
	r.absentAt = 0
	r.streamCount++
	return r
}

func (r *remote) removeStream(c *Channel) {
	r.removeMoving(c)
	r.streamCount--
	if r.streamCount == 0 {
		r.target.remotes.Delete(r.binding)
	}
}

func (r *remote) removeMoving(c *Channel) {
	r.moving.Delete(c)
	if r.moving.Len() == 0 {
		r.target.machine.movingRemotes.Delete(r)
	}
}

func (r *remote) recordAnswer() {
	r.retry.reset()
	r.absentAt = 0
	r.lossCause = nil
}

// recordFailure delays the next batch once, however many circuits of the last one fail.
func (r *remote) recordFailure(now clock.Instant, err error) {
	if r.moving.Len() == 0 {
		r.retry.postpone(r.target.machine, now, err)
	}
}

// failDetached resets the streams that have no circuit.
func (r *remote) failDetached(now clock.Instant, cause error) {
	for _, channel := range r.moving.Select((*Channel).isDetached) {
		channel.stream.Fail(now, cause)
	}
}

func (m *Machine) reconcileRemote(now clock.Instant, r *remote) {
	ingress := m.selection.ingress
	isForeground := false
	for _, channel := range r.moving.CloneValues() {
		isWaiting := channel.isDetached()
		switch {
		case !isWaiting && !channel.needsCircuit():
			r.removeMoving(channel)
		case !isWaiting:
			isForeground = isForeground || channel.isQueued || !channel.attachment.isHealthy(now)
		case r.absentAt != 0 && m.pollDeadline(now, r.absentAt.Add(channel.selectAbsenceTimeout())):
			channel.stream.Fail(now, fmt.Errorf("the host has been offline for %s: %w", now.Sub(r.absentAt).Round(time.Second), r.absenceCause))
		case channel.isDetached() && m.pollDeadline(now, channel.lostAt.Add(maxDetachedTime)):
			cause := apierror.New(apierror.CircuitLost, "no circuit to service %q for %s", r.target.name, maxDetachedTime)
			channel.stream.Fail(now, m.joinLastError(cause, cmp.Or(r.retry.err, r.lossCause)))
		default:
			// An offline host has every device's streams waiting for it, so they ask rarely.
			isForeground = isForeground || r.absentAt == 0
		}
	}
	canResolve := ingress != nil && ingress.requests.Len() < maxRequestCount && m.hasToken()
	if r.moving.Len() == 0 || !canResolve || !r.retry.isDue(m, now, isForeground) {
		return
	}
	serial := m.session.serial
	r.retry.isPending = true
	resolve := &wirev1.Resolve{Service: r.target.name, Binding: uint64(r.binding)}
	m.sendResolve(now, ingress, resolve, func(now clock.Instant, offer *wirev1.Offer, err error) {
		r.retry.isPending = false
		if errors.Is(err, apierror.NoTerminator) {
			r.target.offered = nil
		}
		if err == nil {
			r.target.acceptOffer(now, offer, serial, false)
			err = r.resume(now, ingress)
		}
		if err != nil && !errors.Is(err, errMoved) {
			ingress.requireController(now, err)
			r.handleResolveError(now, serial, err, offer.GetReachability() != nil)
		}
	})
}

func (r *remote) resume(now clock.Instant, ingress *Attachment) error {
	listener := r.target.findOffered(r.binding)
	if isUnreachable := r.target.isUnreachable(r.binding); listener == nil || isUnreachable && listener.isRetained {
		return apierror.New(apierror.NoTerminator, "host_id=%d of service %q is offline", r.hostID, r.target.name)
	} else if isUnreachable {
		return r.newSilenceError()
	}
	r.roundTrip = listener.roundTrip
	r.absentAt = 0
	r.tokenRetry = false
	for _, channel := range r.moving.CloneValues() {
		r.removeMoving(channel)
		if channel.needsCircuit() {
			channel.attach(now, ingress)
		}
	}
	return nil
}

func (r *remote) handleResolveError(now clock.Instant, serial uint32, err error, isWatched bool) {
	m := r.target.machine
	r.recordAbsence(now, err, isWatched)
	r.retry.postpone(m, now, err)
	// The listener is looked for again just before its streams are reset. Until then an ingress that has sent a Reachability announces its return.
	if lastCheckAt := r.absentAt.Add(absenceTimeout - time.Second); r.absentAt != 0 && now < lastCheckAt {
		if isWatched || lastCheckAt < r.retry.backgroundAt {
			r.retry.backgroundAt = lastCheckAt
		}
		if isWatched {
			r.retry.foregroundAt = lastCheckAt
		}
	}
	if !r.tokenRetry.start(m, now, serial, err) && isDenial(err) {
		r.failDetached(now, err)
	}
}

// recordAbsence starts the listener's absence with a new backoff, and ends it if no controller can confirm it.
func (r *remote) recordAbsence(now clock.Instant, err error, isWatched bool) {
	switch {
	case errors.Is(err, apierror.NoTerminator) || isWatched:
		if r.absentAt == 0 {
			r.absentAt = now
			r.retry.reset()
		}
		r.absenceCause = err
	case errors.Is(err, apierror.Unavailable):
		r.absentAt = 0
	}
}

// hasAlternative reports whether another listener could serve a dial that gives up on this one.
func (r *remote) hasAlternative(excluded []ids.Binding) bool {
	other := r.target.selectListener(append(slices.Clip(excluded), r.binding))
	return other != nil && !other.isRetained
}

// selectAbsenceTimeout returns how long the stream waits for a listener that is offline, or that only this ingress does not reach.
func (c *Channel) selectAbsenceTimeout() time.Duration {
	if c.dial != nil && (len(c.dial.EarlyData) == 0 || c.remote.hasAlternative(c.dial.excluded)) {
		return 0
	}
	if errors.Is(c.remote.absenceCause, apierror.NoTerminator) {
		return absenceTimeout
	}
	return maxDetachedTime
}

func (r *remote) newSilenceError() error {
	return apierror.New(apierror.Unavailable, "host_id=%d of service %q does not answer", r.hostID, r.target.name)
}
