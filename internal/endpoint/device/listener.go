package device

import (
	"cmp"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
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
	// RouterCount is the number of routers to bind through.
	RouterCount int
	// IsUnhealthy is the state until the first SetHealthy.
	IsUnhealthy bool
	// Network and Accept are as in endpoint.ListenerConfig.
	Network string
	Accept  func(now clock.Instant, stream *endpoint.Stream)
	// OnFinish, if set, is called when the listener has ended for good.
	OnFinish func()
}

// Listener keeps a service bound through the best RouterCount routers that
// accept it. It implements endpoint.ListenerOutput.
type Listener struct {
	machine *Machine
	options ListenOptions
	// endpoint, id and proof are replaced together after a revocation.
	endpoint *endpoint.Listener
	id       ids.Binding
	proof    []byte
	bindings []*binding
	// index is that of the newest bind.
	index uint64

	// revocation is the newest that a router has reported.
	revocation revocation

	// started is non-nil until the outcome of Listen is known. firstBoundAt is 0 before the first binding.
	started                 func(*Listener, error)
	startedAt, firstBoundAt clock.Instant
	// err is the last failure of a bind.
	err error
	// isDraining is set by Close, at closedAt.
	isDraining bool
	closedAt   clock.Instant
	// timer runs reconcile.
	timer clock.Timer
}

// Listen calls done once the service is bound through at least one router.
func (m *Machine) Listen(now clock.Instant, options ListenOptions, done func(*Listener, error)) Cancel {
	err := validateServiceName(options.Service)
	if options.RouterCount < 1 {
		err = apierror.New(apierror.InvalidArgument, "router count=%d is less than 1", options.RouterCount)
	}
	if m.isClosed {
		err = ErrClosed
	}
	l := &Listener{machine: m, options: options, started: done, startedAt: now}
	if err == nil {
		err = l.createEndpoint()
	}
	if err != nil {
		done(nil, err)
		return func(clock.Instant, error) {}
	}
	if m.listeners.Len() == 0 && m.session.serial == 0 {
		m.session.refreshAt = m.config.Clock.Now().Add(m.drawDuration(attemptJitter, 0.1, 1))
	}
	for _, r := range m.selection.routers {
		// A host needs several routers, so it tries a forbidden one again sooner than a client does.
		r.forbidden.backgroundAt = min(r.forbidden.backgroundAt, now.Add(lingerTime))
	}
	l.timer.Fire = l.reconcile
	m.listeners.add(l)
	m.start(now)
	m.selection.sortRouters()
	l.invalidate(now)
	m.finishInput(now)
	return func(now clock.Instant, cause error) {
		if l.started != nil {
			l.finish(now, m.joinLastError(cause, cmp.Or(l.err, m.keys.retry.err)))
		}
	}
}

func (l *Listener) createEndpoint() error {
	m := l.machine
	created, err := m.endpoint.Listen(endpoint.ListenerConfig{Service: l.options.Service, Network: l.options.Network, Output: l, Accept: l.options.Accept})
	if err != nil {
		return err
	}
	credentials := m.Credentials()
	l.endpoint = created
	l.index = 0
	l.id = created.Binding()
	l.updateRefusal()
	l.proof = token.SignListener(credentials.Key, credentials.ClusterID, l.options.Service, l.id, created.HandshakeKey())
	return nil
}

func (m *Machine) findBinding(a *Attachment, id ids.Binding) *binding {
	for _, l := range m.listeners.Values() {
		if l.id == id {
			return l.findBinding(a)
		}
	}
	return nil
}

func (l *Listener) findBinding(a *Attachment) *binding {
	if index := slices.IndexFunc(l.bindings, func(b *binding) bool { return b.attachment == a }); index >= 0 {
		return l.bindings[index]
	}
	return nil
}

// Routers returns the sorted names of the routers that offer the listener.
func (l *Listener) Routers() []string {
	var names []string
	for _, b := range l.bindings {
		if b.isOffered() && !l.isDraining {
			names = append(names, b.attachment.router.Name)
		}
	}
	slices.Sort(names)
	return names
}

// StreamCount returns the number of streams that have not ended.
func (l *Listener) StreamCount() int { return l.endpoint.StreamCount() }

// Destinations returns the service's addresses and ports, as a controller has signed them.
func (l *Listener) Destinations() (addresses, ports []string) { return l.endpoint.Ranges() }

func (b *binding) isOffered() bool { return b.isBound && !b.isWithdrawn }

// reconcile may read only the listener's own state, and what listenerInputs and attachmentInputs describe.
func (l *Listener) reconcile(now clock.Instant) {
	m := l.machine
	if !m.listeners.Has(l) {
		return
	}
	m.config.Timers.Cancel(&l.timer)
	awaitsLogin := m.config.NeedsIDToken && !m.hasToken() && m.session.retry.err == nil
	if m.config.NeedsIDToken && !m.hasToken() && isDenial(m.session.retry.err) {
		l.failStart(now, m.session.retry.err)
	}
	// An open that is on its way gets a refusal that lets its early data go to another listener.
	if l.isDraining && l.endpoint.StreamCount() == 0 && l.pollDeadline(now, l.closedAt.Add(drainDelay)) {
		l.finish(now, ErrClosed)
	}
	if m.listeners.Has(l) && !awaitsLogin && m.endpoint.Trust().IsValid() {
		l.reconcileBindings(now)
	}
	l.updateRouters(now)
}

// reconcileBindings binds through routers in order until RouterCount healthy ones
// have accepted, and withdraws the other bindings only once those work.
func (l *Listener) reconcileBindings(now clock.Instant) {
	m := l.machine
	var kept []*binding
	healthyCount, expectedCount := 0, 0
	for _, r := range m.selection.routers {
		a := r.attachment
		if a == nil || a.state != stateReady || healthyCount >= l.options.RouterCount {
			continue
		}
		b := l.findBinding(a)
		isUnsuitable := a.isDismissed(now)
		isSurplus := healthyCount+expectedCount >= l.options.RouterCount && (b == nil || !b.isOffered())
		if isSurplus || (isUnsuitable && m.selection.findHealthy(now) != nil) {
			continue
		}
		b = l.maintainBinding(now, a, b)
		kept = append(kept, b)
		switch {
		case !a.isHealthy(now):
		case b.isOffered():
			healthyCount++
		case b.retry.err == nil:
			expectedCount++
		}
	}
	for _, b := range l.bindings {
		if !slices.Contains(kept, b) && (healthyCount > 0 || !b.isBound) {
			b.withdraw()
		}
	}
	isComplete := healthyCount >= l.options.RouterCount || expectedCount+m.selection.expectedCount == 0
	if l.started != nil && l.firstBoundAt != 0 && (isComplete || l.pollDeadline(now, l.firstBoundAt.Add(2*replyMargin))) {
		l.reportStart(l, nil)
	}
}

func (l *Listener) removeBinding(now clock.Instant, a *Attachment) {
	l.bindings = slices.DeleteFunc(l.bindings, func(b *binding) bool { return b.attachment == a })
	l.updateRouters(now)
	l.invalidate(now)
}

// updateRouters tells the endpoint which routers carry frames. Silent ones are left out while another answers.
func (l *Listener) updateRouters(now clock.Instant) {
	hasAnswering := slices.ContainsFunc(l.bindings, func(b *binding) bool { return b.isOffered() && !b.attachment.isSuspect })
	routers := make([]ids.Router, 0, 4)
	for _, b := range l.bindings {
		if b.isBound && (!b.attachment.isSuspect || !hasAnswering) {
			routers = append(routers, b.attachment.routerID)
		}
	}
	l.endpoint.SetRouters(now, routers)
}

func (l *Listener) reportStart(result *Listener, err error) {
	if done := l.started; done != nil {
		l.started = nil
		l.machine.listeners.startingCount--
		done(result, err)
	}
}

// failStart ends a listener that has not yet been bound, if err is final.
func (l *Listener) failStart(now clock.Instant, err error) {
	if l.started != nil && isFinal(err, now.Sub(l.startedAt)) {
		l.finish(now, err)
	}
}

// Close ends the offer of the listener. It stays bound until its streams have ended, so that they can resume.
func (l *Listener) Close(now clock.Instant) {
	if l.isDraining || !l.machine.listeners.Has(l) {
		return
	}
	l.isDraining = true
	l.closedAt = now
	for _, b := range l.bindings {
		b.sendUnbind(&wirev1.Unbind{IsDraining: true})
	}
	l.endpoint.Drain(now)
}

// closeEndpoint resets the streams, and makes every router forget the binding.
func (l *Listener) closeEndpoint(now clock.Instant, cause error) {
	l.endpoint.Close(now, cause)
	for _, b := range l.bindings {
		b.withdraw()
		b.sendUnbind(&wirev1.Unbind{IsFinished: true})
	}
	l.bindings = nil
}

func (l *Listener) finish(now clock.Instant, cause error) {
	m := l.machine
	if !m.listeners.Has(l) {
		return
	}
	m.listeners.remove(l)
	m.config.Timers.Cancel(&l.timer)
	l.closeEndpoint(now, cause)
	l.reportStart(nil, cause)
	if l.options.OnFinish != nil {
		l.options.OnFinish()
	}
	m.invalidate(now)
}

// SendRouted implements endpoint.ListenerOutput.
func (l *Listener) SendRouted(router ids.Router, flow protocol.Flow, flags protocol.Flags, header, body []byte) {
	if a := l.machine.findAttachment(router); a != nil {
		a.conn.Send(flow, protocol.FrameRouted, flags, header, body)
	}
}

// RequestPath implements endpoint.ListenerOutput.
func (l *Listener) RequestPath(router ids.Router, path *wirev1.PathRequest) {
	a := l.machine.findAttachment(router)
	if a == nil {
		return
	}
	message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Path{Path: path}}
	a.sendRequest(a.detector.ReceivedAt(), message, false, func(now clock.Instant, reply *wirev1.EdgeMessage, _ error) {
		l.endpoint.HandlePathReply(now, reply.GetPath())
	})
}

// HandleDrained implements endpoint.ListenerOutput.
func (l *Listener) HandleDrained(now clock.Instant) { l.invalidate(now) }
