package binder

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// drainDelay is the least time for which a closed listener stays bound.
const drainDelay = 2 * time.Second

// ListenOptions describes a listener.
type ListenOptions struct {
	Service  string
	Instance string
	// Region is BindRequest.host_region.
	Region string
	// RouterCount is the number of routers to bind through.
	RouterCount int
	// IsUnhealthy is the state until the first SetHealthy.
	IsUnhealthy bool
	// Network and Accept are as in endpoint.ListenerConfig.
	Network string
	Accept  func(now clock.Instant, stream *endpoint.Stream)
	// TargetProtocol is BindRequest.target_protocol if Network is empty.
	TargetProtocol string
	// OnFinish, if set, is called when the listener has ended for good.
	OnFinish func()
	// Checkpoint is the last argument of SaveCheckpoint for the same service and instance, in any process. It may be nil.
	Checkpoint *wirev1.ListenerCheckpoint
	// SaveCheckpoint, if set, must not block, nor modify its argument. That is nil if the last one must be removed.
	SaveCheckpoint func(*wirev1.ListenerCheckpoint)
}

// listenerState only ever increases.
type listenerState uint8

const (
	// listenerStarting lasts until the outcome of Listen is known.
	listenerStarting listenerState = iota
	listenerActive
	listenerDraining
	listenerFinished
)

// Listener keeps a service bound through the best RouterCount routers that
// accept it. It implements endpoint.ListenerOutput.
type Listener struct {
	binder  *Binder
	options ListenOptions
	state   listenerState
	// changedAt is when the listener started, or began to drain. firstBoundAt is 0 before the first binding.
	changedAt, firstBoundAt clock.Instant
	// reportStart is the parameter done of Listen.
	reportStart func(*Listener, error)
	// endpoint and proof are replaced together after a revocation.
	endpoint *endpoint.Listener
	proof    []byte
	bindings ordered.Map[*routerselect.Attachment, *binding]
	// index and serviceID are those of the newest bind, and revocation is the newest that a router has reported.
	index      uint64
	serviceID  ids.Service
	revocation revocation
	// resumeDeadline is protocol.ResumeTimeout after policy last took a router away, or 0 once a bind has succeeded since.
	resumeDeadline clock.Instant
	// isRefusedByEveryRouter says that policy has left the host no router since its last bind.
	isRefusedByEveryRouter bool
	// isAddressable is from the newest bind of endpoint, and is false before the first.
	isAddressable bool
	checkpointState
	// err is the last failure of a bind.
	err error
	// timer runs reconcile.
	timer clock.Timer
}

// Listen calls done once the service is bound through at least one router.
func (binder *Binder) Listen(now clock.Instant, options ListenOptions, done func(*Listener, error)) reconcile.Cancel {
	if options.RouterCount < 1 {
		done(nil, apierror.New(apierror.InvalidArgument, "router count=%d is less than 1", options.RouterCount))
		return func(clock.Instant, error) {}
	}
	l := &Listener{binder: binder, options: options, reportStart: done, changedAt: now}
	l.createEndpoint()
	l.loadCheckpoint()
	if binder.listeners.Len() == 1 {
		binder.session.SpreadFirstLogin()
	}
	l.timer.Fire = l.reconcile
	binder.startingCount++
	binder.routerCount = max(binder.routerCount, options.RouterCount)
	binder.selector.SortRouters()
	l.invalidate(now)
	binder.FinishInput(now)
	return func(now clock.Instant, cause error) {
		if l.state == listenerStarting {
			l.finish(now, binder.session.ExplainCancellation(cause, cmp.Or(l.err, binder.session.KeysError())))
		}
	}
}

func (l *Listener) createEndpoint() {
	binder := l.binder
	credentials := binder.identity.Credentials()
	l.endpoint = binder.endpoint.Listen(endpoint.ListenerConfig{
		Service: l.options.Service, Network: l.options.Network, Output: l, Accept: l.acceptStream, HandleRanges: l.saveCheckpoint,
	})
	l.index, l.serviceID = 0, 0
	l.updateRefusal()
	l.proof = token.SignListener(credentials.Key, credentials.ClusterID, l.options.Service, l.endpoint.Binding(), l.endpoint.HandshakeKey())
	binder.listeners.Set(l.endpoint.Binding(), l)
}

func (l *Listener) acceptStream(now clock.Instant, stream *endpoint.Stream) {
	if l.isAddressable {
		l.binder.selector.RecordStream(now)
	}
	l.options.Accept(now, stream)
}

func (l *Listener) setAddressable(isAddressable bool) {
	if isAddressable && !l.isAddressable {
		l.binder.addressableCount++
	} else if !isAddressable && l.isAddressable {
		l.binder.addressableCount--
	}
	l.isAddressable = isAddressable
}

// Routers returns the sorted names of the routers that offer the listener.
func (l *Listener) Routers() (names []string) {
	for _, b := range l.bindings.Select(func(b *binding) bool { return b.isOffered() && l.state < listenerDraining }) {
		names = append(names, b.attachment.Router().Name)
	}
	slices.Sort(names)
	return names
}

// StreamCount returns the number of streams that have not ended.
func (l *Listener) StreamCount() int { return l.endpoint.StreamCount() }

// Destinations returns the service's addresses and ports, as a controller has signed them.
func (l *Listener) Destinations() (addresses, ports []string) { return l.endpoint.Ranges() }

// invalidate makes the listener reconcile, and the loop run.
func (l *Listener) invalidate(now clock.Instant) {
	if l.state != listenerFinished {
		l.binder.Timers.Schedule(&l.timer, now)
		l.binder.Invalidate(now)
	}
}

// pollDeadline reports whether deadline has passed, and otherwise reconciles the listener when it does.
func (l *Listener) pollDeadline(now, deadline clock.Instant) bool {
	if now < deadline {
		l.binder.Timers.ScheduleBy(&l.timer, deadline)
	}
	return now >= deadline
}

// reconcile may read only the listener's own state, and what Binder.isStale follows.
func (l *Listener) reconcile(now clock.Instant) {
	binder := l.binder
	lacksSession := binder.session.NeedsIDToken() && !binder.session.HasToken()
	if lacksSession && failure.IsDenial(binder.session.LoginError()) {
		l.failStart(now, binder.session.LoginError())
	}
	// An open that is on its way gets a refusal that lets its early data go to another listener.
	if l.state == listenerDraining && l.endpoint.StreamCount() == 0 && l.pollDeadline(now, l.changedAt.Add(drainDelay)) {
		l.finish(now, failure.ErrClosed)
	}
	awaitsLogin := lacksSession && binder.session.LoginError() == nil
	if l.state != listenerFinished && !awaitsLogin && binder.endpoint.Trust().IsValid() {
		l.reconcileBindings(now)
		l.saveCheckpoint()
	}
	l.updateRouters(now)
	l.enforceResumeDeadline(now)
}

// reconcileBindings binds through routers in order until RouterCount healthy ones
// have accepted, and withdraws the other bindings only once those work.
func (l *Listener) reconcileBindings(now clock.Instant) {
	s := l.binder.selector
	var kept []*binding
	healthyCount, expectedCount := 0, 0
	for _, a := range s.Attachments() {
		isSurplus := healthyCount >= l.options.RouterCount || healthyCount+expectedCount >= l.options.RouterCount && !l.bindings.Get(a).isOffered()
		if !a.IsReady() || isSurplus || a.IsDismissed() && s.HasHealthy() {
			continue
		}
		b := l.maintainBinding(now, a)
		kept = append(kept, b)
		if a.IsHealthy() && b.isOffered() {
			healthyCount++
		} else if a.IsHealthy() && b.retry.Err == nil {
			expectedCount++
		}
	}
	for _, b := range l.bindings.Values() {
		if !slices.Contains(kept, b) && (healthyCount > 0 || !b.isBound) {
			b.withdraw()
		}
	}
	isComplete := healthyCount >= l.options.RouterCount || expectedCount+s.ExpectedCount() == 0
	if l.state == listenerStarting && l.firstBoundAt != 0 && (isComplete || l.pollDeadline(now, l.firstBoundAt.Add(2*routerselect.ReplyMargin))) {
		l.state = listenerActive
		l.binder.startingCount--
		l.reportStart(l, nil)
	}
}

// updateRouters tells the endpoint which routers carry frames. Silent ones are left out while another answers.
func (l *Listener) updateRouters(now clock.Instant) {
	hasAnswering := slices.ContainsFunc(l.bindings.Values(), func(b *binding) bool { return b.isOffered() && !b.attachment.IsSuspect() })
	routers, isAudited := make([]ids.Router, 0, 4), false
	for _, b := range l.bindings.Values() {
		if b.isBound && (!b.attachment.IsSuspect() || !hasAnswering) {
			routers = append(routers, b.attachment.RouterID())
			// Only v0.4.1 announces no such limit.
			isAudited = isAudited || b.attachment.Welcome().GetMaxKeepaliveMs() != 0
		}
	}
	l.endpoint.SetSuspensionAudited(isAudited || len(routers) == 0)
	l.endpoint.SetRouters(now, routers)
}

// LacksLeasedController implements endpoint.ListenerOutput.
func (l *Listener) LacksLeasedController() bool {
	hasRouter := false
	for _, b := range l.bindings.Values() {
		if b.isBound && protocol.HasLeasedController(b.attachment.Welcome()) {
			return false
		}
		hasRouter = hasRouter || b.isBound
	}
	return hasRouter
}

// failStart ends a listener that has not yet been bound, if err is final.
func (l *Listener) failStart(now clock.Instant, err error) {
	if l.state == listenerStarting && failure.IsFinal(err, now.Sub(l.changedAt)) {
		l.finish(now, err)
	}
}

// Close ends the offer of the listener. It stays bound until its streams have ended, so that they can resume.
func (l *Listener) Close(now clock.Instant) {
	if l.state == listenerActive {
		l.state = listenerDraining
		l.changedAt = now
		for _, b := range l.bindings.Values() {
			b.sendUnbind(&wirev1.Unbind{IsDraining: true})
		}
		l.endpoint.Drain(now)
	}
}

// closeEndpoint resets the streams, and makes every router forget the binding.
func (l *Listener) closeEndpoint(now clock.Instant, cause error) {
	l.binder.listeners.Delete(l.endpoint.Binding())
	l.setAddressable(false)
	l.endpoint.Close(now, cause)
	for _, b := range l.bindings.CloneValues() {
		b.withdraw()
		b.sendUnbind(&wirev1.Unbind{IsFinished: true})
		l.bindings.Delete(b.attachment)
	}
}

// replaceEndpoint resets the streams with cause, and continues under a new binding unless the listener is draining.
func (l *Listener) replaceEndpoint(now clock.Instant, cause error) {
	l.discardCheckpoint()
	if l.state == listenerDraining {
		l.finish(now, cause)
	} else {
		l.closeEndpoint(now, cause)
		l.createEndpoint()
	}
}

// finish ends a listener that is not yet finished.
func (l *Listener) finish(now clock.Instant, cause error) {
	binder := l.binder
	wasStarting := l.state == listenerStarting
	l.state = listenerFinished
	binder.Timers.Cancel(&l.timer)
	l.closeEndpoint(now, cause)
	needsAsManyRouters := func(other *Listener) bool { return other.options.RouterCount >= l.options.RouterCount }
	binder.isStale = binder.isStale || !slices.ContainsFunc(binder.listeners.Values(), needsAsManyRouters)
	if wasStarting {
		binder.startingCount--
		l.reportStart(nil, cause)
	}
	if l.options.OnFinish != nil {
		l.options.OnFinish()
	}
	binder.Invalidate(now)
}

func (l *Listener) findAttachment(router ids.Router) *routerselect.Attachment {
	return l.binder.selector.FindAttachment(func(a *routerselect.Attachment) bool { return a.RouterID() == router })
}

// SendRouted implements endpoint.ListenerOutput.
func (l *Listener) SendRouted(router ids.Router, flow protocol.Flow, flags protocol.Flags, header, body []byte) {
	if a := l.findAttachment(router); a != nil {
		a.Conn().Send(flow, protocol.FrameRouted, flags, header, body)
	}
}

// RequestPath implements endpoint.ListenerOutput.
func (l *Listener) RequestPath(router ids.Router, path *wirev1.PathRequest) {
	if a := l.findAttachment(router); a != nil {
		message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Path{Path: path}}
		a.SendRequest(a.ReceivedAt(), new(reconcile.Retry), message, func(now clock.Instant, reply *wirev1.EdgeMessage, _ error) {
			l.endpoint.HandlePathReply(now, reply.GetPath())
		})
	}
}

// HandleDrained implements endpoint.ListenerOutput.
func (l *Listener) HandleDrained(now clock.Instant) { l.invalidate(now) }
