package dialer

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxConclusiveDelay is how long a dial with a conclusive error waits for another router.
	maxConclusiveDelay = 750 * time.Millisecond
	// minDialTurnLength is long, because each turn can wait 10 ms or more for a processor that the application keeps busy.
	minDialTurnLength = 32
)

// DialRequest describes a new stream.
type DialRequest struct {
	Service string
	// Host is the name of the one identity that may accept the stream. It is set if and only if Service is addressable.
	Host string
	// Network is "tcp" or "udp".
	Network     string
	Destination string
	// EarlyData is retained until the dial ends. The caller must then write the part beyond Stream.GetWrittenSize.
	EarlyData []byte
	// IsIdempotent lets EarlyData reach several hosts.
	IsIdempotent bool
	// FailsOnRefusal ends the dial once every listener has refused it.
	FailsOnRefusal bool
	// OnlyRoute, if not nil, is the one route that the open takes.
	OnlyRoute *protocol.Route
}

// dial is one call of Dialer.Dial. After its turn it waits in its target or has a channel, and
// takes another channel only while no host can have received its exclusive data.
type dial struct {
	DialRequest
	target    *target
	startedAt clock.Instant
	// done is nil once the dial has ended.
	done    func(clock.Instant, *Channel, error)
	channel *Channel
	// heldChannel is nil, or the former channel, whose exclusive data the ingress claims not to have forwarded. The
	// dial can open no other.
	heldChannel *Channel
	// mayHaveDelivered says that early data has left the device, and that its listener has not refused it.
	mayHaveDelivered bool
	// tokenSerial numbers the token of channel's open.
	tokenSerial uint32
	// answerTimeout is the silence after which channel should end.
	answerTimeout time.Duration
	// isLeaving says that channel should end as soon as an offer has another listener.
	isLeaving bool
	// excluded holds the listeners that have failed this dial. awaitsOffer says that they all have, or that the ingress
	// must answer first.
	excluded    []uint64
	awaitsOffer bool
	// refusers holds the listeners that have refused this dial.
	refusers []uint64
	// hasRenewedOffer says that every offered listener has refused the dial, which then tries only those of one more offer.
	hasRenewedOffer bool
	// awaitsRanges says that a host has denied Destination, and that the ingress must first fetch the
	// service's newest addresses and ports, which then precede the next open. hasAwaitedRanges stays set.
	awaitsRanges, hasAwaitedRanges bool
	// denialCount counts the denials that a new token or offer might cure, and timeoutCount the unanswered opens.
	denialCount, timeoutCount int
	// err is the last failure, and isRefused says that it is a listener's refusal.
	err       error
	isRefused bool
	// heldErr ends the dial unless another router, which is being asked, can serve it.
	heldErr error
	// deferredAt is when a level first made the dial wait, or 0.
	deferredAt clock.Instant
	isCanceled bool
	// isHedge says that the dial is the hedge.attempt of another, and ends with its only open.
	hedge   hedge
	isHedge bool
}

func (r *DialRequest) validate() error {
	switch {
	case r.Network != endpoint.NetworkTCP && r.Network != endpoint.NetworkUDP:
		return apierror.New(apierror.InvalidArgument, `network is %q, expected "tcp" or "udp"`, r.Network)
	case len(r.EarlyData) > endpoint.MaxEarlyDataSize:
		return apierror.New(apierror.InvalidArgument, "early data size=%d exceeds limit=%d", len(r.EarlyData), endpoint.MaxEarlyDataSize)
	case len(r.Host) > maxHostSize || !utf8.ValidString(r.Host):
		return apierror.New(apierror.InvalidArgument, "host=%.64q must be UTF-8 of at most %d bytes", r.Host, maxHostSize)
	case len(r.Destination) > stream.MaxDestinationSize:
		return apierror.New(apierror.InvalidArgument, "destination is too long: size=%d limit=%d", len(r.Destination), stream.MaxDestinationSize)
	}
	return nil
}

// Dial calls done once a host has accepted the stream. Unless the early data is idempotent, at most one host
// receives it. If the error matches OUTCOME_UNKNOWN a host may have, and after any other error none has.
func (dialer *Dialer) Dial(now clock.Instant, request DialRequest, done func(*Channel, error)) reconcile.Cancel {
	if err := request.validate(); err != nil {
		done(nil, err)
		return func(clock.Instant, error) {}
	}
	dialer.selector.RecordStream(now)
	dialer.selector.RecordDial(request.Service, request.Host, false)
	d := &dial{DialRequest: request, target: dialer.getOrCreateTarget(targetKey{request.Service, request.Host})}
	d.done = func(_ clock.Instant, channel *Channel, err error) { done(channel, err) }
	if dialer.scheduler.TryStart(now, 0) {
		d.start(now, nil)
	} else {
		dialer.scheduler.Enqueue(now, overload.Task{Timeout: math.MaxInt64, Run: d.start})
	}
	return d.cancel
}

// start gives the dial its turn. refusal is nil unless the queue of Dialer.scheduler is full.
func (d *dial) start(now clock.Instant, refusal error) {
	dialer := d.target.dialer
	if dialer.IsClosed() {
		refusal = failure.ErrClosed
	}
	if refusal != nil || d.hasEnded() {
		d.fail(now, refusal)
		return
	}
	// removeIfUnused may have removed the target while the dial was queued.
	d.target, d.startedAt = dialer.getOrCreateTarget(d.target.targetKey), now
	d.awaitsOffer = dialer.canOpen() && d.shouldResolveFirst(now)
	if !d.tryOpen(now) {
		d.wait(now)
	}
	dialer.FinishInput(now)
}

func (d *dial) hasEnded() bool { return d.done == nil }

// wait leaves the dial to its target's next reconcile.
func (d *dial) wait(now clock.Instant) {
	d.target.waiting = append(d.target.waiting, d)
	d.target.resumeSteps()
	d.target.dialer.Invalidate(now)
}

func (d *dial) cancel(now clock.Instant, cause error) {
	t := d.target
	dialer := t.dialer
	if d.channel != nil {
		d.isCanceled = true
		d.channel.stream.Fail(now, dialer.session.ExplainCancellation(cause, d.err))
	} else if !d.hasEnded() {
		d.fail(now, dialer.session.ExplainCancellation(cause, cmp.Or(t.resolveErr, d.err, t.retry.Err)))
		t.waiting = slices.DeleteFunc(t.waiting, (*dial).hasEnded)
		// A resolve past the ingress's cache makes a controller log that no listener was reachable.
		if now >= t.nextReportAt && dialer.canOpen() && t.hasOnlyUnreachable() {
			t.nextReportAt = now.Add(failureReportInterval)
			dialer.selector.Ingress().SendResolve(now, new(reconcile.Retry), &wirev1.Resolve{Service: t.name, Host: t.host, SkipCache: true, HasFailed: true}, nil)
		}
	}
}

// finish does nothing if the dial has ended.
func (d *dial) finish(now clock.Instant, channel *Channel, err error) {
	if done := d.done; done != nil {
		d.done = nil
		d.channel = nil
		d.endHedge(now)
		done(now, channel, err)
	}
}

// fail ends a dial that has no channel, unless it has ended.
func (d *dial) fail(now clock.Instant, err error) {
	if d.hasEnded() {
		return
	}
	d.endHedge(now)
	err = d.explainOutcome(err)
	if d.heldChannel != nil {
		d.heldChannel.stream.Fail(now, err)
	}
	d.finish(now, nil, err)
}

// failIfFinal ends a waiting dial if err is final. A denial is at once, but another router may not share the ingress's
// other errors.
func (d *dial) failIfFinal(now clock.Instant, err error) {
	dialer := d.target.dialer
	d.heldErr = nil
	switch {
	case d.hasRenewedOffer && d.isRefused && !failure.IsDenial(err) && !dialer.IsClosed():
		d.fail(now, d.err)
	case !failure.IsFinal(err, now.Sub(d.startedAt)):
	case failure.IsConclusive(err) && d.awaitsOtherRouter(now):
		d.heldErr = err
	default:
		d.fail(now, err)
	}
}

// awaitsOtherRouter reports whether another router is being asked, and the dial may still wait for it.
func (d *dial) awaitsOtherRouter(now clock.Instant) bool {
	dialer := d.target.dialer
	isAsking := d.target.search.IsAsking() || dialer.selector.IsSeekingController(now)
	return isAsking && !dialer.PollDeadline(now, d.startedAt.Add(maxConclusiveDelay))
}

// mayOpen reports whether the dial waits for nothing but a listener.
func (d *dial) mayOpen() bool {
	t := d.target
	awaitsAnswer := d.awaitsOffer || d.awaitsRanges
	return !awaitsAnswer && t.dialer.canOpen() && !t.dialer.session.AwaitsKeys() && t.isAuthorized()
}

// tryOpen reports whether the dial has stopped waiting, because it has a channel, is deferred or has ended.
func (d *dial) tryOpen(now clock.Instant) bool {
	t := d.target
	for d.mayOpen() {
		listener := d.selectListener(now, d.excluded)
		if listener == nil {
			return d.handleExhaustion(now)
		}
		if listener = d.admit(now, listener); listener == nil {
			return true
		}
		switch err := d.open(now, listener); {
		case err == nil:
			return true
		case errors.Is(err, apierror.InvalidArgument) && listener.statement != nil:
			d.fail(now, err)
			return true
		default:
			d.excluded = append(d.excluded, listener.Binding)
			d.err = apierror.New(apierror.Unavailable, "listener binding=%x of service %q cannot be used: %v", listener.Binding, t.name, err)
			d.isRefused = false
		}
	}
	return false
}

// selectListener returns a listener that the dial may open and that excluded does not hold, or nil.
func (d *dial) selectListener(now clock.Instant, excluded []uint64) *offeredListener {
	if d.heldChannel == nil {
		return d.selectPreferredListener(now, excluded)
	}
	held := d.target.findOffered(d.heldChannel.remote.Binding)
	// A listener that has just closed or become unhealthy has no weight, and frees the data with its own refusal.
	if held == nil || d.target.isUnreachable(held.Binding) || slices.Contains(excluded, held.Binding) {
		return nil
	}
	return held
}

// handleExhaustion runs when no offered listener is left, and reports whether the dial has ended.
func (d *dial) handleExhaustion(now clock.Instant) bool {
	t := d.target
	if d.heldChannel != nil && d.isHeldListenerReplaced() {
		// A silence is often a false alarm.
		if t.isSilent(d.heldChannel.remote.Binding) && !t.dialer.PollDeadline(now, d.startedAt.Add(maxConclusiveDelay)) {
			return false
		}
		d.fail(now, d.err)
		return true
	}
	// A closed listener is no host, and no offer may have its successor yet.
	if d.isRefused && (d.hasSilentAlternative() || apierror.HasReason(d.err, apiv1.ErrorReason_ERROR_REASON_LISTENER_CLOSED)) {
		d.isRefused = false
	}
	// A refused token says nothing about the listener, and the dial is repeated with another.
	if d.FailsOnRefusal && d.isRefused && !failure.IsProofRefusal(d.err) {
		if d.hasRenewedOffer {
			d.fail(now, d.err)
			return true
		}
		// The offer, and the ingress's cache, may lack a listener that has started since.
		d.hasRenewedOffer, d.awaitsOffer = true, true
		t.resolve(now, now.Sub(t.cacheSkippedAt) >= minOfferAge || t.cacheSkippedAt == 0)
		return false
	}
	if t.hasOnlyUnreachable() {
		d.err = apierror.New(apierror.Unavailable, "no host of service %q answers", t.name)
		if t.host != "" {
			d.err = apierror.New(apierror.Unavailable, "host %q of service %q does not answer", t.host, t.name)
			t.requestOffer(now, d.err)
		}
		return false
	}
	d.awaitsOffer = true
	if len(d.excluded) > 0 {
		// The ingress's cache has had its chance if this offer is younger than the dial. It hears no news of a named host.
		t.skipsCache = t.skipsCache || t.offeredAt >= d.startedAt || t.host != ""
		t.requestOffer(now, d.err)
	} else if t.offered != nil {
		t.requestOffer(now, &apierror.Error{Code: apierror.NoTerminator, Message: "no listener accepts new streams", RetryAfter: routerselect.OverdueMargin})
	}
	return false
}

// hasSilentAlternative reports whether an unhealthy listener has refused the dial last, while an online one has yet to answer.
func (d *dial) hasSilentAlternative() bool {
	return apierror.HasReason(d.err, apiv1.ErrorReason_ERROR_REASON_TARGET_UNHEALTHY) && slices.ContainsFunc(d.target.offered, func(listener *offeredListener) bool {
		return listener.Weight > 0 && !listener.IsRetained && !slices.Contains(d.refusers, listener.Binding)
	})
}

// takeChannel returns the held channel, or else one with a new stream to listener.
func (d *dial) takeChannel(now clock.Instant, listener *offeredListener) (*Channel, error) {
	if held := d.heldChannel; held != nil {
		d.heldChannel = nil
		return held, nil
	}
	t := d.target
	dialer := t.dialer
	err := t.verifyListener(now, listener)
	if err != nil {
		return nil, err
	}
	options := endpoint.DialOptions{
		Listener: listener.statement, Network: d.Network, Destination: d.Destination,
		EarlyData: d.selectEarlyData(listener), MayTruncate: true,
	}
	if !dialer.session.ListsService(t.serviceID) {
		options.Grant = t.grant
	}
	channel := &Channel{route: Route{HostID: listener.statement.HostId}, hasEarlyData: len(options.EarlyData) > 0}
	if channel.stream, err = dialer.endpoint.Dial(options, channel); err != nil {
		return nil, err
	}
	channel.remote = t.addStream(listener)
	channel.timer.Fire = channel.handleTimer
	return channel, nil
}

func (d *dial) open(now clock.Instant, listener *offeredListener) error {
	t := d.target
	dialer := t.dialer
	ingress := dialer.selector.Ingress()
	channel, err := d.takeChannel(now, listener)
	if err != nil {
		return err
	}
	channel.dial = d
	d.channel = channel
	t.openingCount++
	t.resumeSteps()
	d.isLeaving = false
	d.tokenSerial = dialer.session.Serial()
	ingress.PresentToken()
	// This keeps the ingress from refusing the listener for its rank or its weight.
	if listener.Weight == 0 || t.hasBetterListener(now, listener) {
		ingress.SendResolve(now, new(reconcile.Retry), &wirev1.Resolve{Service: t.name, Host: t.host, Binding: listener.Binding, IsFallback: listener.Weight > 0}, nil)
	}
	roundTrip := channel.attach(now, ingress)
	d.scheduleHedge(now, roundTrip)
	d.answerTimeout = (routerselect.ReplyMargin + 3*roundTrip) << min(d.timeoutCount, routerselect.MaxDoublings)
	dialer.Timers.Schedule(&channel.timer, now.Add(d.answerTimeout))
	t.useCount = max(t.useCount, 0) + 1
	if t.useCount > maxOfferUseCount && now.Sub(t.resolvedAt) >= minOfferAge {
		t.resolve(now, false)
	}
	return nil
}

// isDecisionOverdue reports whether a host that has a dial without exclusive data, and has yet to confirm it, has not
// answered a repeated open.
func (d *dial) isDecisionOverdue() bool {
	return !d.isCommitted() && d.channel.stream.IsAnswered() && d.channel.stream.PingCount() > 0
}

// leaveListener ends an unanswered open if the service has another listener, now or in a later offer.
func (d *dial) leaveListener(now clock.Instant) {
	c, t := d.channel, d.target
	if c.stream.IsAnswered() && !d.isDecisionOverdue() {
		return
	}
	// The offer may predate a listener that the ingress already knows, and so will not announce.
	needsOffer := t.offered == nil || !d.isLeaving && t.offeredAt < now
	d.err, d.isLeaving = c.remote.newSilenceError(), true
	// A listener that has failed the dial before is still better than an unreachable one.
	if d.needsNewLocation() || c.remote.hasAlternative(d.excluded) || !d.isCommitted() && t.isUnreachable(c.remote.Binding) && c.remote.hasAlternative(nil) {
		c.stream.Fail(now, d.err)
	} else if needsOffer && t.dialer.canOpen() {
		t.resolve(now, false)
	}
}

// handleFailure runs when the stream of d.channel ends before a host has accepted it.
func (d *dial) handleFailure(now clock.Instant, err error) {
	t, channel := d.target, d.channel
	if isHostDenial(err) {
		err = &apierror.Error{Code: apierror.Unavailable, Message: "the host has lost its permission", Reason: apiv1.ErrorReason_ERROR_REASON_HOST_FORBIDDEN}
	}
	if d.Host != "" && apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_TARGET_UNHEALTHY) {
		err = d.newUnhealthyHostError()
	}
	open := d.recordFailure(now, err)
	decision := classifyFailure(open)
	if decision.isCachedDenial {
		d.denialCount++
		t.grant = nil
	}
	if decision.needsLogin {
		t.dialer.session.RecordRefusal(t.formatName(), d.tokenSerial)
	}
	switch decision.action {
	case retryNever:
		d.fail(now, err)
		return
	case retryAfterAdmission:
		d.postpone(now, now)
		return
	case retryAfterRanges:
		d.awaitsRanges, d.hasAwaitedRanges = true, true
	case retryReachableListener:
	case retryNextListener:
		d.excluded = append(d.excluded, channel.remote.Binding)
		if open.source == sourceUnknown {
			d.timeoutCount++
		}
	case retryNextRouter, retryAfterOffer:
		t.skipsCache = t.skipsCache || !errors.Is(err, apierror.Rejected)
		if t.offeredAt <= channel.attachedAt {
			t.offered = nil
			t.requestOffer(now, err)
		}
	}
	d.wait(now)
}

// recordFailure takes the channel from the dial, and describes how its open has failed.
func (d *dial) recordFailure(now clock.Instant, err error) failedOpen {
	t, channel := d.target, d.channel
	binding := channel.remote.Binding
	d.channel, d.err, d.isRefused = nil, err, channel.stream.IsRefused()
	source := sourceIngress
	if d.isRefused {
		source = sourceListener
	} else if channel.mayHaveReachedHost {
		source = sourceUnknown
	}
	if d.isRefused && !slices.Contains(d.refusers, binding) {
		d.refusers = append(d.refusers, binding)
	}
	if d.isRefused {
		d.recordFlowRefusal(now, binding, err)
	}
	if channel.hasSentEarlyData && !d.isRefused && d.heldChannel == nil {
		d.mayHaveDelivered = true
	}
	isOutcomeUnknown := d.mayHaveDelivered && d.hasExclusiveData()
	return failedOpen{
		err: err, source: source, denialCount: d.denialCount,
		isAbandoned:           isOutcomeUnknown || d.isCanceled || d.isHedge || t.dialer.IsClosed(),
		mayLackRanges:         d.Destination != "" && !d.hasAwaitedRanges,
		hasLevel:              t.dialer.hasLevel(now, binding),
		isListenerUnreachable: t.isUnreachable(binding),
		awaitsSearch:          t.search.IsAsking() && now.Sub(d.startedAt) < maxConclusiveDelay,
	}
}
