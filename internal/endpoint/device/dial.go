package device

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const maxServiceNameSize = 1024

// DialRequest describes a new stream.
type DialRequest struct {
	Service string
	// Network is "tcp" or "udp".
	Network     string
	Destination string
	// EarlyData is retained until the dial ends.
	EarlyData []byte
	// FailsOnRefusal ends the dial once every listener has refused it.
	FailsOnRefusal bool
	// OnlyRoute, if not nil, is the one route that the open takes.
	OnlyRoute *protocol.Route
}

// dial is one call of Machine.Dial. It waits in its target or has a channel, and
// takes another channel only while no host can have received its early data.
type dial struct {
	DialRequest
	target    *target
	startedAt clock.Instant
	// done is nil once the dial has ended.
	done    func(*Channel, error)
	channel *Channel
	// isLeaving says that channel should end as soon as an offer has another listener.
	isLeaving bool
	// timer runs while channel is unanswered.
	timer clock.Timer
	// excluded holds the listeners that have failed this dial. awaitsOffer says that they all have, or that the ingress must answer first.
	excluded    []ids.Binding
	awaitsOffer bool
	// denialCount counts the denials that a new token or offer might cure, and timeoutCount the unanswered opens.
	denialCount, timeoutCount int
	// err is the last failure, and isRefused says that it is a listener's refusal.
	err       error
	isRefused bool
	// deferredAt is when a level first made the dial wait, or 0.
	deferredAt clock.Instant
	// cancelCause is set by Cancel.
	cancelCause error
}

func validateServiceName(service string) error {
	if service == "" || len(service) > maxServiceNameSize {
		return apierror.New(apierror.InvalidArgument, "service name size=%d is not in 1..%d", len(service), maxServiceNameSize)
	}
	return nil
}

func (r *DialRequest) validate() error {
	if r.Network != endpoint.NetworkTCP && r.Network != endpoint.NetworkUDP {
		return apierror.New(apierror.InvalidArgument, `network is %q, expected "tcp" or "udp"`, r.Network)
	}
	if len(r.EarlyData) > endpoint.MaxEarlyDataSize {
		return apierror.New(apierror.InvalidArgument, "early data size=%d exceeds limit=%d", len(r.EarlyData), endpoint.MaxEarlyDataSize)
	}
	if len(r.Destination) > stream.MaxDestinationSize {
		return apierror.New(apierror.InvalidArgument, "destination is too long: size=%d limit=%d", len(r.Destination), stream.MaxDestinationSize)
	}
	return validateServiceName(r.Service)
}

// Dial calls done once a host has accepted the stream. At most one host receives the early
// data. If the error matches OUTCOME_UNKNOWN a host may have, and after any other error none has.
func (m *Machine) Dial(now clock.Instant, request DialRequest, done func(*Channel, error)) Cancel {
	err := request.validate()
	if m.isClosed {
		err = ErrClosed
	}
	if err != nil {
		done(nil, err)
		return func(clock.Instant, error) {}
	}
	m.start(now)
	m.selection.healthCheckService = cmp.Or(m.selection.healthCheckService, request.Service)
	d := &dial{DialRequest: request, target: m.getOrCreateTarget(request.Service), startedAt: now, done: done}
	d.timer.Fire = d.handleTimeout
	d.awaitsOffer = m.canOpen() && d.shouldResolveFirst(now)
	if !m.canOpen() || !d.target.isAuthorized() || !d.tryOpen(now) {
		d.target.addWaiting(d)
		m.invalidate(now)
	}
	m.finishInput(now)
	return d.cancel
}

// shouldResolveFirst reports whether the ingress must answer before it gets the early data. If it has failed
// together with the listener, the dial can then take another of each, and does not end in OUTCOME_UNKNOWN.
// That costs a round trip to the ingress, so it is done only where that is short. See journal/region-loss.md.
func (d *dial) shouldResolveFirst(now clock.Instant) bool {
	t := d.target
	s := &t.machine.selection
	hasAlternatives := len(t.offered) > 1 && len(s.routers) > 1
	isIngressNear := s.ingress.detector.Latency.Minimum() <= 2*nearRoundTrip
	isIngressUnproven := now.Sub(s.ingress.detector.ReceivedAt()) > overdueMargin
	return len(d.EarlyData) > 0 && hasAlternatives && isIngressNear && isIngressUnproven && t.retry.err == nil
}

func (d *dial) cancel(now clock.Instant, cause error) {
	if d.done == nil {
		return
	}
	t := d.target
	last := d.err
	if d.channel == nil && t.retry.err != nil {
		last = t.retry.err
	}
	d.cancelCause = t.machine.joinLastError(cause, last)
	if d.channel != nil {
		d.channel.stream.Fail(now, d.cancelCause)
		return
	}
	t.removeWaiting(func(other *dial) bool { return other == d })
	t.reportUnreachable(now)
	d.finish(nil, d.cancelCause)
}

func (d *dial) finish(channel *Channel, err error) {
	done := d.done
	d.done = nil
	d.target.machine.config.Timers.Cancel(&d.timer)
	done(channel, err)
}

// handleOffer lets the dial try the listeners again if none of them is new.
func (d *dial) handleOffer() {
	if !d.awaitsOffer {
		return
	}
	d.awaitsOffer = false
	hasNewListener := slices.ContainsFunc(d.target.offered, func(listener offeredListener) bool {
		return listener.weight > 0 && !slices.Contains(d.excluded, listener.binding)
	})
	if !hasNewListener {
		d.excluded = nil
	}
}

// tryOpen reports whether the dial has stopped waiting, because it has a channel, is deferred or has ended.
func (d *dial) tryOpen(now clock.Instant) bool {
	t := d.target
	for !d.awaitsOffer {
		listener := t.selectListener(d.excluded)
		if listener == nil {
			return d.handleExhaustion(now)
		}
		if listener = d.admit(now, listener); listener == nil {
			return true
		}
		err := d.open(now, listener)
		if err == nil {
			return true
		}
		if errors.Is(err, apierror.InvalidArgument) && listener.statement != nil {
			d.finish(nil, err)
			return true
		}
		if errors.Is(err, apierror.UnknownKey) {
			t.machine.requestKeys(now)
		}
		d.excluded = append(d.excluded, listener.binding)
		d.err = apierror.New(apierror.Unavailable, "listener binding=%x of service %q cannot be used: %v", listener.binding, t.name, err)
		d.isRefused = false
	}
	return false
}

// handleExhaustion runs when no offered listener is left, and reports whether the dial has ended.
func (d *dial) handleExhaustion(now clock.Instant) bool {
	t := d.target
	// A refused token says nothing about the listener, and the dial is repeated with another.
	if d.FailsOnRefusal && d.isRefused && !isProofRefusal(d.err) {
		d.finish(nil, d.err)
		return true
	}
	if t.hasOnlyUnreachable() {
		d.err = apierror.New(apierror.Unavailable, "no host of service %q answers", t.name)
		return false
	}
	d.awaitsOffer = true
	if len(d.excluded) > 0 {
		// The ingress's cache has had its chance if this offer is younger than the dial.
		t.skipsCache = t.skipsCache || t.offeredAt >= d.startedAt
		t.requestOffer(now, d.err)
	} else if t.offered != nil {
		t.requestOffer(now, &apierror.Error{Code: apierror.NoTerminator, Message: "no listener accepts new streams", RetryAfter: overdueMargin})
	}
	return false
}

func (d *dial) open(now clock.Instant, listener *offeredListener) error {
	t := d.target
	m := t.machine
	if err := t.verifyListener(listener); err != nil {
		return err
	}
	options := endpoint.DialOptions{Listener: listener.statement, Network: d.Network, Destination: d.Destination, EarlyData: d.EarlyData}
	if !m.session.listsService(t.serviceID) {
		options.Grant = t.grant
	}
	channel := &Channel{dial: d, tokenSerial: m.session.serial}
	stream, err := m.endpoint.Dial(options, channel)
	if err != nil {
		return err
	}
	channel.stream = stream
	channel.remote = t.addStream(listener)
	d.channel, d.isLeaving = channel, false
	ingress := m.selection.ingress
	ingress.presentToken()
	if t.isOutranked(listener) {
		// This keeps the ingress from refusing the listener for its rank.
		m.sendResolve(now, ingress, &wirev1.Resolve{Service: t.name, Binding: uint64(listener.binding)}, func(clock.Instant, *wirev1.Offer, error) {})
	}
	roundTrip := channel.attach(now, ingress)
	m.config.Timers.Schedule(&d.timer, now.Add((replyMargin+3*roundTrip)<<min(d.timeoutCount, maxRequestDoublings)))
	t.recordUse(now)
	return nil
}

// handleTimeout covers a host that answers probes and no opens. Early data waits, since the host may have it.
func (d *dial) handleTimeout(now clock.Instant) {
	if len(d.EarlyData) == 0 {
		d.leaveListener(now)
	} else if !d.channel.stream.IsAnswered() {
		d.err = d.channel.remote.newSilenceError()
	}
}

// leaveListener ends an unanswered open if the service has another listener, now or in a later offer.
func (d *dial) leaveListener(now clock.Instant) {
	c, t := d.channel, d.target
	if c.stream.IsAnswered() {
		return
	}
	// The offer may predate a listener that the ingress already knows, and so will not announce.
	needsOffer := t.offered == nil || !d.isLeaving && t.offeredAt < now
	d.err, d.isLeaving = c.remote.newSilenceError(), true
	if c.remote.hasAlternative(d.excluded) {
		c.stream.Fail(now, d.err)
	} else if needsOffer && !t.retry.isPending && t.machine.canOpen() {
		t.resolve(now, false)
	}
}

// handleFailure runs when the stream of d.channel ends before a host has accepted it.
func (d *dial) handleFailure(now clock.Instant, err error) {
	t := d.target
	m := t.machine
	channel := d.channel
	d.channel = nil
	d.err = err
	d.isRefused = channel.stream.IsRefused()
	m.config.Timers.Cancel(&d.timer)
	switch {
	case len(d.EarlyData) > 0 && channel.mayHaveReachedHost && !d.isRefused:
		d.finish(nil, fmt.Errorf("%w: a host may have received the early data: %w", apierror.OutcomeUnknown, err))
		return
	case d.cancelCause != nil || m.isClosed:
		d.finish(nil, err)
		return
	case isFinalRefusal(err):
		d.finish(nil, err)
		return
	case d.isShed(now, channel.remote.binding, err):
		d.postpone(now, now)
		return
	case d.isDenied(now, channel, err):
		d.finish(nil, err)
		return
	case !d.isRefused && t.isUnreachable(channel.remote.binding):
	case d.isRefused && !isProofRefusal(err), channel.mayHaveReachedHost && !d.isRefused:
		d.excluded = append(d.excluded, channel.remote.binding)
		if !d.isRefused {
			d.timeoutCount++
		}
	default:
		// The offer, the grant or the token is out of date.
		t.skipsCache = t.skipsCache || !errors.Is(err, apierror.Rejected)
		if t.offeredAt <= channel.attachedAt {
			t.offered = nil
			t.requestOffer(now, err)
		}
	}
	t.addWaiting(d)
	m.invalidate(now)
}

// isDenied reports whether err is final. The first denial that rests on a cached
// offer, grant or token is not: the dial is repeated with new ones.
func (d *dial) isDenied(now clock.Instant, channel *Channel, err error) bool {
	if !isDenial(err) && !isProofRefusal(err) {
		return false
	}
	if d.isRefused && !isProofRefusal(err) {
		return true
	}
	d.denialCount++
	d.target.grant = nil
	if errors.Is(err, apierror.UnknownKey) {
		// The host asks for the keys by itself, unless the token's key has been removed.
		if d.denialCount%4 == 0 {
			d.target.renewToken(now, channel.tokenSerial)
		}
		return false
	}
	if d.isRefused && d.denialCount == 1 {
		d.target.renewToken(now, channel.tokenSerial)
	}
	return d.denialCount > 1
}
