package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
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
}

// listenerSet holds a Machine's listeners. An input costs time for those that it affects, and not for all.
type listenerSet struct {
	ordered.Map[ids.Binding, *Listener]
	// isStale says that something has changed on which every listener depends: the session, the keys, or the order or the state of routers.
	isStale bool
	// hasBeenDenied says that a bind has been denied, so that routers must announce each change that may permit it.
	hasBeenDenied bool
	// startingCount counts the listeners that await the outcome of Listen.
	startingCount int
	// routerCount is how many healthy attachments the device should have, apart from a standby.
	routerCount int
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
	machine *Machine
	options ListenOptions
	state   listenerState
	// changedAt is when the listener started, or began to drain. firstBoundAt is 0 before the first binding.
	changedAt, firstBoundAt clock.Instant
	// reportStart is the parameter done of Listen.
	reportStart func(*Listener, error)
	// endpoint and proof are replaced together after a revocation.
	endpoint *endpoint.Listener
	proof    []byte
	bindings ordered.Map[*Attachment, *binding]
	// index and serviceID are those of the newest bind, and revocation is the newest that a router has reported.
	index      uint64
	serviceID  ids.Service
	revocation revocation
	// err is the last failure of a bind.
	err error
	// timer runs reconcile.
	timer clock.Timer
}

// Listen calls done once the service is bound through at least one router.
func (m *Machine) Listen(now clock.Instant, options ListenOptions, done func(*Listener, error)) Cancel {
	err := m.validateCall(options.Service)
	if err == nil && options.RouterCount < 1 {
		err = apierror.New(apierror.InvalidArgument, "router count=%d is less than 1", options.RouterCount)
	}
	if err != nil {
		done(nil, err)
		return func(clock.Instant, error) {}
	}
	l := &Listener{machine: m, options: options, reportStart: done, changedAt: now}
	l.createEndpoint()
	if m.listeners.Len() == 1 && m.session.serial == 0 {
		m.session.refreshAt = m.config.Clock.Now().Add(m.drawDuration(attemptJitter, 0.1, 1))
	}
	l.timer.Fire = l.reconcile
	m.listeners.startingCount++
	m.listeners.routerCount = max(m.listeners.routerCount, options.RouterCount)
	m.selection.sortRouters()
	l.invalidate(now)
	m.finishInput(now)
	return func(now clock.Instant, cause error) {
		if l.state == listenerStarting {
			l.finish(now, m.joinLastError(cause, cmp.Or(l.err, m.keys.retry.err)))
		}
	}
}

func (l *Listener) createEndpoint() {
	m := l.machine
	credentials := m.Credentials()
	l.endpoint = m.endpoint.Listen(endpoint.ListenerConfig{Service: l.options.Service, Network: l.options.Network, Output: l, Accept: l.options.Accept})
	l.index, l.serviceID = 0, 0
	l.updateRefusal()
	l.proof = token.SignListener(credentials.Key, credentials.ClusterID, l.options.Service, l.endpoint.Binding(), l.endpoint.HandshakeKey())
	m.listeners.Set(l.endpoint.Binding(), l)
}

// Routers returns the sorted names of the routers that offer the listener.
func (l *Listener) Routers() (names []string) {
	for _, b := range l.bindings.Select(func(b *binding) bool { return b.isOffered() && l.state < listenerDraining }) {
		names = append(names, b.attachment.router.Name)
	}
	slices.Sort(names)
	return names
}

// StreamCount returns the number of streams that have not ended.
func (l *Listener) StreamCount() int { return l.endpoint.StreamCount() }

// Destinations returns the service's addresses and ports, as a controller has signed them.
func (l *Listener) Destinations() (addresses, ports []string) { return l.endpoint.Ranges() }

func (m *Machine) invalidateListeners(now clock.Instant) {
	m.listeners.isStale = true
	m.invalidate(now)
}

func (s *listenerSet) reconcile(now clock.Instant) {
	if s.isStale {
		s.isStale = false
		s.routerCount = 1
		for _, l := range s.Values() {
			s.routerCount = max(s.routerCount, l.options.RouterCount)
			l.invalidate(now)
		}
	}
}

// invalidate makes the listener and the Machine reconcile.
func (l *Listener) invalidate(now clock.Instant) {
	if l.state != listenerFinished {
		l.machine.config.Timers.Schedule(&l.timer, now)
		l.machine.invalidate(now)
	}
}

// pollDeadline reports whether deadline has passed, and otherwise reconciles the listener when it does.
func (l *Listener) pollDeadline(now, deadline clock.Instant) bool {
	if now < deadline {
		l.machine.config.Timers.ScheduleBy(&l.timer, deadline)
	}
	return now >= deadline
}

// reconcile may read only the listener's own state, and what listenerSet.isStale follows.
func (l *Listener) reconcile(now clock.Instant) {
	m := l.machine
	lacksSession := m.config.NeedsIDToken && !m.hasToken()
	if lacksSession && isDenial(m.session.retry.err) {
		l.failStart(now, m.session.retry.err)
	}
	// An open that is on its way gets a refusal that lets its early data go to another listener.
	if l.state == listenerDraining && l.endpoint.StreamCount() == 0 && l.pollDeadline(now, l.changedAt.Add(drainDelay)) {
		l.finish(now, ErrClosed)
	}
	if awaitsLogin := lacksSession && m.session.retry.err == nil; l.state != listenerFinished && !awaitsLogin && m.endpoint.Trust().IsValid() {
		l.reconcileBindings(now)
	}
	l.updateRouters(now)
}

// reconcileBindings binds through routers in order until RouterCount healthy ones
// have accepted, and withdraws the other bindings only once those work.
func (l *Listener) reconcileBindings(now clock.Instant) {
	s := &l.machine.selection
	var kept []*binding
	healthyCount, expectedCount := 0, 0
	for _, a := range s.attachments {
		isSurplus := healthyCount >= l.options.RouterCount || healthyCount+expectedCount >= l.options.RouterCount && !l.bindings.Get(a).isOffered()
		if !a.isReady() || isSurplus || a.isDismissed() && s.hasHealthy() {
			continue
		}
		b := l.maintainBinding(now, a)
		kept = append(kept, b)
		if a.isHealthy() && b.isOffered() {
			healthyCount++
		} else if a.isHealthy() && b.retry.err == nil {
			expectedCount++
		}
	}
	for _, b := range l.bindings.Values() {
		if !slices.Contains(kept, b) && (healthyCount > 0 || !b.isBound) {
			b.withdraw()
		}
	}
	isComplete := healthyCount >= l.options.RouterCount || expectedCount+s.expectedCount == 0
	if l.state == listenerStarting && l.firstBoundAt != 0 && (isComplete || l.pollDeadline(now, l.firstBoundAt.Add(2*replyMargin))) {
		l.state = listenerActive
		l.machine.listeners.startingCount--
		l.reportStart(l, nil)
	}
}

// updateRouters tells the endpoint which routers carry frames. Silent ones are left out while another answers.
func (l *Listener) updateRouters(now clock.Instant) {
	hasAnswering := slices.ContainsFunc(l.bindings.Values(), func(b *binding) bool { return b.isOffered() && !b.attachment.isSuspect() })
	routers := make([]ids.Router, 0, 4)
	for _, b := range l.bindings.Values() {
		if b.isBound && (!b.attachment.isSuspect() || !hasAnswering) {
			routers = append(routers, b.attachment.routerID)
		}
	}
	l.endpoint.SetRouters(now, routers)
}

// failStart ends a listener that has not yet been bound, if err is final.
func (l *Listener) failStart(now clock.Instant, err error) {
	if l.state == listenerStarting && isFinal(err, now.Sub(l.changedAt)) {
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
	l.machine.listeners.Delete(l.endpoint.Binding())
	l.endpoint.Close(now, cause)
	for _, b := range l.bindings.CloneValues() {
		b.withdraw()
		b.sendUnbind(&wirev1.Unbind{IsFinished: true})
		l.bindings.Delete(b.attachment)
	}
}

// replaceEndpoint resets the streams with cause, and continues under a new binding unless the listener is draining.
func (l *Listener) replaceEndpoint(now clock.Instant, cause error) {
	if l.state == listenerDraining {
		l.finish(now, cause)
	} else {
		l.closeEndpoint(now, cause)
		l.createEndpoint()
	}
}

// finish ends a listener that is not yet finished.
func (l *Listener) finish(now clock.Instant, cause error) {
	m := l.machine
	wasStarting := l.state == listenerStarting
	l.state = listenerFinished
	m.config.Timers.Cancel(&l.timer)
	l.closeEndpoint(now, cause)
	m.listeners.isStale = m.listeners.isStale || !slices.ContainsFunc(m.listeners.Values(), func(other *Listener) bool { return other.options.RouterCount >= l.options.RouterCount })
	if wasStarting {
		m.listeners.startingCount--
		l.reportStart(nil, cause)
	}
	if l.options.OnFinish != nil {
		l.options.OnFinish()
	}
	m.invalidate(now)
}

func (l *Listener) findAttachment(router ids.Router) *Attachment {
	return l.machine.selection.findAttachment(func(a *Attachment) bool { return a.routerID == router })
}

// SendRouted implements endpoint.ListenerOutput.
func (l *Listener) SendRouted(router ids.Router, flow protocol.Flow, flags protocol.Flags, header, body []byte) {
	if a := l.findAttachment(router); a != nil {
		a.conn.Send(flow, protocol.FrameRouted, flags, header, body)
	}
}

// RequestPath implements endpoint.ListenerOutput.
func (l *Listener) RequestPath(router ids.Router, path *wirev1.PathRequest) {
	if a := l.findAttachment(router); a != nil {
		message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Path{Path: path}}
		a.sendRequest(a.detector.ReceivedAt(), new(retry), message, func(now clock.Instant, reply *wirev1.EdgeMessage, _ error) {
			l.endpoint.HandlePathReply(now, reply.GetPath())
		})
	}
}

// HandleDrained implements endpoint.ListenerOutput.
func (l *Listener) HandleDrained(now clock.Instant) { l.invalidate(now) }
