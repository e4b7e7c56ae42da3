package routerselect

import (
	"errors"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// requestTimeout exceeds the time in which a router tries every controller. It doubles after each expiry, at most
	// MaxDoublings times.
	requestTimeout = 15 * time.Second
	MaxDoublings   = 4
	// maxRequestCount is the window of unanswered binds and resumptions on one connection.
	maxRequestCount = 32
)

// replyHandler receives a reply, or the error that replaces it.
type replyHandler func(now clock.Instant, reply *wirev1.EdgeMessage, err error)

type request struct {
	// followsIngress says that any router could answer the request.
	followsIngress bool
	timeout        clock.Timer
	finish         replyHandler
}

// SendRequest calls handle once, and keeps budget pending until then.
func (a *Attachment) SendRequest(now clock.Instant, budget *reconcile.Retry, message *wirev1.DeviceMessage, handle replyHandler) {
	s := a.selector
	a.lastRequestID++
	id := a.lastRequestID
	doublings := a.timeoutDoublings
	pending := &request{followsIngress: message.GetBind() == nil && message.GetPath() == nil}
	pending.finish = func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		a.requests.Delete(id)
		s.Timers.Cancel(&pending.timeout)
		budget.IsPending = false
		handle(now, reply, err)
		s.Invalidate(now)
	}
	pending.timeout.Fire = func(now clock.Instant) {
		a.timeoutDoublings = min(doublings+1, MaxDoublings)
		pending.finish(now, nil, apierror.New(apierror.Unavailable, "router %q did not reply within %s", a.router.Name, requestTimeout<<doublings))
	}
	s.Timers.Schedule(&pending.timeout, now.Add(requestTimeout<<doublings))
	a.requests.Set(id, pending)
	message.RequestId = id
	budget.IsPending = true
	a.sendMessage(message)
	delay := ReplyMargin
	if message.GetResolve() != nil {
		// The router's cache usually answers.
		delay = a.detector.Latency.Timeout(OverdueMargin / 3)
	}
	a.expectBy(now, now.Add(max(delay, a.FindAdmissionTimeout(now))))
}

// SendResolve is SendRequest for a Resolve. handle may be nil.
func (a *Attachment) SendResolve(now clock.Instant, budget *reconcile.Retry, resolve *wirev1.Resolve, handle func(now clock.Instant, offer *wirev1.Offer, err error)) {
	s := a.selector
	s.stats.Resolves++
	resolve.MinIndex, resolve.AcceptsSuccessors = s.identity.KnownIndex(), true
	outgoing := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Resolve{Resolve: resolve}}
	a.SendRequest(now, budget, outgoing, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		s.identity.ObserveIndex(reply.GetOffer().GetIndex())
		if handle != nil {
			handle(now, reply.GetOffer(), err)
		}
	})
}

// finishRequest passes message to the request that it answers, if there is one.
func (a *Attachment) finishRequest(now clock.Instant, message *wirev1.EdgeMessage) {
	if pending := a.requests.Get(message.RequestId); pending != nil {
		pending.finish(now, message, a.ConvertError(now, message.GetError()))
	}
}

// IsWindowFull reports whether further binds and resumptions must wait for an answer.
func (a *Attachment) IsWindowFull() bool { return a.requests.Len() >= maxRequestCount }

// RequireController reacts to the failure of a request that cannot wait. The
// device then leaves the router if its Welcome says that it has no controller.
func (a *Attachment) RequireController(now clock.Instant, err error) {
	lacksLease := errors.Is(err, apierror.LeaseExpired) && a.selector.needs.NeedsSessionNow()
	isUnanswered := errors.Is(err, apierror.Unavailable) || errors.Is(err, apierror.NotReady) || lacksLease
	if isUnanswered && !errors.Is(err, failure.ErrMoved) && a.IsReady() {
		a.needsController, a.controllerNeededAt = true, now
		a.RequestWelcome(now)
	}
}

// ConvertError decodes an error from the router. A denial that
// another controller or another router may not repeat becomes UNAVAILABLE.
func (a *Attachment) ConvertError(now clock.Instant, message *apiv1.Error) error {
	s := a.selector
	err := apierror.FromProto(message)
	if !failure.IsDenial(err) {
		return err
	}
	if message.Index != 0 && message.Index < s.identity.KnownIndex() {
		return apierror.New(apierror.Unavailable, "a controller at index=%d, behind known_index=%d, answered %v", message.Index, s.identity.KnownIndex(), err)
	}
	if message.Reason == apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN && s.forbidRouter(now, a.router, err) {
		return apierror.New(apierror.Unavailable, "router %q answered %v", a.router.Name, err)
	}
	if message.Index != 0 && s.identity.IsIndexLost() {
		return apierror.New(apierror.Unavailable, "a controller at index=%d answered %v; it may be behind, because the identity's .state file "+
			"was damaged and the highest index seen is lost: delete that file to accept the answer", message.Index, err)
	}
	return err
}
