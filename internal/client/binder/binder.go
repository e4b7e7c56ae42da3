// Package binder keeps a device's listeners bound through the best routers that accept them.
//
// A binding that works is withdrawn only after its replacement does. A listener keeps trying after
// a denial, so that its service returns with its policy.
package binder

import (
	"cmp"

	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/identity"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Binder holds a device's listeners. An input costs time for those that it affects, and not for all.
type Binder struct {
	*reconcile.Loop
	identity *identity.Identity
	selector *routerselect.Selector
	session  *session.Session
	endpoint *endpoint.Endpoint
	// reportFailure is nil, or takes the error of each failed bind.
	reportFailure func(err error)

	listeners ordered.Map[ids.Binding, *Listener]
	// queuedBinds wait for each attachment's window of requests.
	queuedBinds map[*routerselect.Attachment]*fifo.Queue[*binding]
	// isStale says that something has changed on which every listener depends: the session, the keys, or the order or
	// the state of routers.
	isStale bool
	// hasBeenDenied says that a bind has been denied, so that routers must announce each change that may permit it.
	hasBeenDenied bool
	// startingCount counts the listeners that await the outcome of Listen.
	startingCount int
	routerCount   int
	// addressableCount counts the listeners with isAddressable.
	addressableCount int
	// savedTrusts is from the listeners' checkpoints, until restoreTrust has used it or a controller has answered.
	savedTrusts []*wirev1.TrustCheckpoint
}

// New returns a Binder whose streams end at local. reportFailure may be nil, and must not block.
func New(
	loop *reconcile.Loop, owner *identity.Identity, selector *routerselect.Selector, current *session.Session,
	local *endpoint.Endpoint, reportFailure func(error),
) *Binder {
	return &Binder{
		Loop: loop, identity: owner, selector: selector, session: current, endpoint: local, reportFailure: reportFailure,
		queuedBinds: map[*routerselect.Attachment]*fifo.Queue[*binding]{}, routerCount: 1,
	}
}

// IsHost implements routerselect.Needs.
func (binder *Binder) IsHost() bool { return binder.listeners.Len() > 0 }

// IsActiveHost implements routerselect.Needs.
func (binder *Binder) IsActiveHost() bool {
	return binder.listeners.Len() > binder.addressableCount || binder.endpoint.HasHostedStream()
}

// HasStartingListener implements routerselect.Needs.
func (binder *Binder) HasStartingListener() bool { return binder.startingCount > 0 }

// GetRouterCount implements routerselect.Needs.
func (binder *Binder) GetRouterCount() int { return binder.routerCount }

// HasBeenDenied reports whether a bind has been denied, so that routers must announce each change that may permit it.
func (binder *Binder) HasBeenDenied() bool { return binder.hasBeenDenied }

// MarkStale makes the next step reconcile every listener. It follows a change of the session, the keys or the routers.
func (binder *Binder) MarkStale() { binder.isStale = true }

// Reconcile invalidates the listeners that are stale, and sends the binds that have waited.
func (binder *Binder) Reconcile(now clock.Instant) {
	binder.restoreTrust()
	if binder.isStale {
		binder.isStale = false
		binder.routerCount = 1
		for _, l := range binder.listeners.Values() {
			binder.routerCount = max(binder.routerCount, l.options.RouterCount)
			l.invalidate(now)
		}
	}
	for _, a := range binder.selector.Attachments() {
		binder.sendQueuedBinds(now, a)
	}
}

// queueBind sends the bind of b as soon as the window of requests allows.
func (binder *Binder) queueBind(now clock.Instant, b *binding) {
	if binder.queuedBinds[b.attachment] == nil {
		binder.queuedBinds[b.attachment] = new(fifo.Queue[*binding])
	}
	binder.queuedBinds[b.attachment].Push(b)
	binder.sendQueuedBinds(now, b.attachment)
}

// sendQueuedBinds fills the window of requests of a.
func (binder *Binder) sendQueuedBinds(now clock.Instant, a *routerselect.Attachment) {
	for queue := binder.queuedBinds[a]; queue != nil && !queue.IsEmpty() && !a.IsWindowFull(); {
		if b := queue.Pop(); b.isWithdrawn {
			b.retry.IsPending = false
		} else {
			b.sendBind(now)
		}
	}
}

// HandleMessage takes a message from a, and ignores one that concerns no binding.
func (binder *Binder) HandleMessage(now clock.Instant, a *routerselect.Attachment, message *wirev1.EdgeMessage) {
	switch message.Body.(type) {
	case *wirev1.EdgeMessage_Unbound, *wirev1.EdgeMessage_Rebind:
		id := ids.Binding(cmp.Or(message.GetUnbound().GetBinding(), message.GetRebind().GetBinding()))
		if l := binder.listeners.Get(id); l != nil && l.bindings.Has(a) {
			l.bindings.Get(a).handleNotice(now, message)
		}
	}
}

// HandleWelcome repeats the denied binds after a change of configuration, and the denied login that a staff host's binds need.
// The backoff starts anew, since the first controller to be asked may lack that change.
func (binder *Binder) HandleWelcome(now clock.Instant, event routerselect.WelcomeReceived) {
	if !binder.hasBeenDenied || event.Attachment.Welcome().GetViewIndex() <= event.Previous.GetViewIndex() {
		return
	}
	binder.session.RetryDeniedLogin()
	for _, l := range binder.listeners.Values() {
		if b := l.bindings.Get(event.Attachment); b != nil && failure.IsDenial(b.retry.Err) {
			b.retry.RestartBackoff()
			l.invalidate(now)
		}
	}
}

// HandleDisconnect forgets the bindings at a.
func (binder *Binder) HandleDisconnect(now clock.Instant, a *routerselect.Attachment) {
	for _, l := range binder.listeners.Values() {
		l.bindings.Delete(a)
		l.updateRouters(now)
	}
	delete(binder.queuedBinds, a)
	binder.isStale = true
}

// FailCalls ends the listeners that have not yet been bound, if err is final.
func (binder *Binder) FailCalls(now clock.Instant, err error) {
	for _, l := range binder.listeners.CloneValues() {
		l.failStart(now, err)
	}
}

// ReplaceBindings resets every stream with cause, and binds each listener anew.
func (binder *Binder) ReplaceBindings(now clock.Instant, cause error) {
	for _, l := range binder.listeners.CloneValues() {
		l.replaceEndpoint(now, cause)
	}
}

// FinishListeners ends every listener with cause.
func (binder *Binder) FinishListeners(now clock.Instant, cause error) {
	for _, l := range binder.listeners.CloneValues() {
		l.finish(now, cause)
	}
}
