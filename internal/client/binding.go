package client

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// binding is a listener's state at one router.
type binding struct {
	listener   *Listener
	attachment *Attachment
	id         ids.Binding
	// serviceID is the one under which the router last accepted the bind, or 0.
	serviceID ids.Service
	// isBound says that the router forwards frames. isWithdrawn says that it
	// offers no terminator, and only carries the streams that it has.
	isBound, isWithdrawn bool
	retry                retry
	// isBindOvertaken says that an Unbind has followed the unanswered bind, whose reply then proves nothing.
	isBindOvertaken bool
	// refreshAt is when a binding that works is repeated. tokenSerial numbers the token that it carried.
	refreshAt   clock.Instant
	tokenSerial uint32
}

// isOffered is false for nil.
func (b *binding) isOffered() bool { return b != nil && b.isBound && !b.isWithdrawn }

// hasReplacedService reports whether the router last accepted the bind under another service ID than that of the newest bind.
func (b *binding) hasReplacedService() bool {
	return b.serviceID != 0 && b.listener.serviceID != 0 && b.serviceID != b.listener.serviceID
}

// maintainBinding returns the binding at a, and queues a bind if one is due.
func (l *Listener) maintainBinding(now clock.Instant, a *Attachment) *binding {
	b := l.bindings.Get(a)
	if b == nil {
		b = &binding{listener: l, attachment: a, id: l.endpoint.Binding(), isWithdrawn: true}
		l.bindings.Set(a, b)
	}
	if b.isWithdrawn {
		b.isWithdrawn = false
		b.isBound = false
		a.bindingCount++
	}
	if set := &l.machine.listeners; isDenial(b.retry.err) && !set.hasBeenDenied {
		set.hasBeenDenied = true
		l.machine.invalidate(now)
	}
	hasNewToken := l.machine.selectStaffToken() != "" && b.tokenSerial != l.machine.session.serial
	retryAt := b.retry.backgroundAt
	if isForeground := !b.isBound && (l.state == listenerStarting || !isDenial(b.retry.err)); isForeground {
		retryAt = b.retry.foregroundAt
	}
	if (!b.isBound || hasNewToken || l.pollDeadline(now, b.refreshAt)) && !b.retry.isPending && l.pollDeadline(now, retryAt) {
		b.retry.isPending = true
		a.queuedBinds.Push(b)
		a.sendQueuedBinds(now)
	}
	return b
}

// retryDeniedBinds follows a change of configuration, and also repeats the denied login that a staff host's binds need.
// The backoff starts anew, since the first controller to be asked may lack that change.
func (a *Attachment) retryDeniedBinds(now clock.Instant) {
	if login := &a.machine.session.retry; a.machine.config.NeedsIDToken && isDenial(login.err) {
		login.restartBackoff()
	}
	for _, l := range a.machine.listeners.Values() {
		if b := l.bindings.Get(a); b != nil && isDenial(b.retry.err) {
			b.retry.restartBackoff()
			l.invalidate(now)
		}
	}
}

// sendQueuedBinds fills the window of requests.
func (a *Attachment) sendQueuedBinds(now clock.Instant) {
	for !a.queuedBinds.IsEmpty() && a.requests.Len() < maxRequestCount {
		if b := a.queuedBinds.Pop(); b.isWithdrawn {
			b.retry.isPending = false
		} else {
			b.sendBind(now)
		}
	}
}

func (b *binding) sendBind(now clock.Instant) {
	l := b.listener
	m := l.machine
	serial := m.session.serial
	bind := &wirev1.BindRequest{
		Service: l.options.Service, Instance: l.options.Instance, Binding: uint64(b.id), IsUnhealthy: l.options.IsUnhealthy,
		HandshakeKey: l.endpoint.HandshakeKey(), Proof: l.proof, Token: m.selectStaffToken(), MinIndex: m.knownIndex,
		TargetProtocol: cmp.Or(l.options.Network, l.options.TargetProtocol), HostRegion: l.options.Region,
	}
	if roundTrip := b.attachment.router.roundTrip; roundTrip != 0 {
		bind.DistanceTier = uint32(computeTier(roundTrip)) + 1
	}
	b.isBindOvertaken = false
	b.refreshAt = now.Add(m.drawDuration(protocol.KeySetRefreshInterval, 0.5, 1))
	b.attachment.sendRequest(now, &b.retry, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Bind{Bind: bind}}, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		l.invalidate(now)
		if !b.isBindOvertaken && !errors.Is(err, errMoved) {
			b.handleReply(now, reply.GetBind(), serial, err)
		} else if err == nil && b.isWithdrawn {
			// An Unbind that precedes the reply has no effect.
			b.sendUnbind(&wirev1.Unbind{IsFinished: l.bindings.Get(b.attachment) != b})
		}
	})
}

func (b *binding) handleReply(now clock.Instant, reply *wirev1.BindReply, serial uint32, err error) {
	l := b.listener
	m := l.machine
	a := b.attachment
	b.serviceID = cmp.Or(ids.Service(reply.GetServiceId()), b.serviceID)
	if err != nil {
		l.recordRevocation(err)
	} else if err = l.acceptStatement(now, reply); isDenial(err) {
		b.isBound = false
		b.sendUnbind(&wirev1.Unbind{})
	}
	previous := b.retry.err
	b.retry.record(m, now, err)
	if err != nil {
		if apierror.CodeOf(err) != apierror.CodeOf(previous) {
			m.config.Logger.Warn("cannot bind service", "service", l.options.Service, "router", a.router.Name, "error", err)
		}
		if m.config.ReportFailure != nil {
			m.config.ReportFailure(err)
		}
		l.err = err
		b.refreshAt = now
		if !b.isBound {
			a.requireController(now, err)
		}
		// Controllers may refuse a token that has not expired, as after session_ttl was lowered.
		isLoggingIn := m.config.NeedsIDToken && errors.Is(err, apierror.Unauthenticated) && b.retry.renewToken(m, now, serial, err)
		if l.firstBoundAt == 0 && !isLoggingIn {
			l.failStart(now, err)
		}
		if b.hasReplacedService() && l.isRevokedBy(err) {
			// The withdrawal that would have told of this revocation was taken for that of the deleted service.
			l.replaceEndpoint(now, err)
		}
		return
	}
	if !b.isBound {
		m.config.Logger.Info("bound service", "service", l.options.Service, "router", a.router.Name)
	}
	if l.state == listenerDraining {
		b.sendUnbind(&wirev1.Unbind{IsDraining: true})
	}
	if lifetime, _ := l.endpoint.MeasureRangesLifetime(); lifetime > 2*protocol.HeartbeatInterval {
		b.refreshAt = min(b.refreshAt, now.Add(lifetime/2))
	}
	b.isBound = true
	b.tokenSerial = serial
	a.needsController = false
	a.router.forbiddenAt = 0
	l.firstBoundAt = cmp.Or(l.firstBoundAt, max(now, 1))
}

// acceptStatement verifies what a router says that a controller has decided.
func (l *Listener) acceptStatement(now clock.Instant, reply *wirev1.BindReply) error {
	m := l.machine
	statement, err := m.verifyListener(now, l.options.Service, l.endpoint.Binding(), reply.GetStatement())
	switch {
	case err != nil:
		return apierror.New(apierror.Unavailable, "verify the listener's statement: %v", err)
	case !bytes.Equal(statement.HandshakeKey, l.endpoint.HandshakeKey()) || !bytes.Equal(statement.DestinationsHash, token.HashDestinations(reply.Addresses, reply.Ports)):
		return apierror.New(apierror.Unavailable, "the statement for binding=%x does not match the listener or the reply's addresses and ports", statement.Binding)
	case l.revocation.overrides(statement, m.endpoint.Trust().ClusterTime()):
		return l.revocation.cause
	}
	l.revocation = revocation{}
	l.updateRefusal()
	m.knownIndex = max(m.knownIndex, statement.Index)
	l.endpoint.AdoptRanges(&wirev1.ServiceStatement{Index: statement.Index, ExpiryMs: statement.ExpiryMs, Addresses: reply.Addresses, Ports: reply.Ports})
	if statement.Index >= l.index {
		l.index, l.serviceID = statement.Index, ids.Service(statement.ServiceId)
		l.endpoint.SetServiceID(l.serviceID)
	}
	return nil
}

// handleNotice takes a Rebind or an Unbound. The listener keeps trying, so that the service returns with its policy.
func (b *binding) handleNotice(now clock.Instant, message *wirev1.EdgeMessage) {
	l := b.listener
	m := l.machine
	l.invalidate(now)
	b.refreshAt = now
	if message.GetUnbound() == nil {
		return
	}
	err := cmp.Or[error](b.attachment.convertError(now, message.GetUnbound().Error), apierror.New(apierror.Unavailable, "the router withdrew the terminator"))
	if b.hasReplacedService() && isDenial(err) && message.GetUnbound().Error.Index != math.MaxUint64 {
		// The service was deleted and created again. Only a pending block, which has no index, concerns both.
		err = apierror.New(apierror.Unavailable, "the router withdrew a terminator of service_id=%d, which service_id=%d has replaced", b.serviceID, l.serviceID)
	}
	m.config.Logger.Warn("service unbound", "service", l.options.Service, "router", b.attachment.router.Name, "error", err)
	l.err = err
	b.isBound = false
	l.recordRevocation(err)
	b.retry.record(m, now, err)
	if !isDenial(err) || apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN) {
		return
	}
	l.replaceEndpoint(now, err)
}

// sendUnbind completes unbind and sends it.
func (b *binding) sendUnbind(unbind *wirev1.Unbind) {
	unbind.Binding = uint64(b.id)
	flags := protocol.FlagUrgent
	if unbind.IsFinished {
		// The streams' last segments go first.
		flags = protocol.FlagBackground
	}
	if a := b.attachment; a.isReady() {
		a.conn.SendMessage(protocol.Flow{}, flags, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Unbind{Unbind: unbind}})
	}
}

// withdraw removes the terminator, and lets the connection close.
func (b *binding) withdraw() {
	if !b.isWithdrawn {
		b.isWithdrawn = true
		b.isBindOvertaken = true
		b.attachment.bindingCount--
		b.sendUnbind(&wirev1.Unbind{})
	}
}
