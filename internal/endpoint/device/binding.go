package device

import (
	"bytes"
	"cmp"
	"errors"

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
	// isBound says that the router forwards frames. isWithdrawn says that it
	// offers no terminator, and only carries the streams that it has.
	isBound, isWithdrawn bool
	retry                retry
	// isBlocked says that the binding is in attachment.blockedBindings.
	isBlocked bool
	// isBindOvertaken says that an Unbind has followed the unanswered bind, whose reply then proves nothing.
	isBindOvertaken bool
	// refreshAt is when a binding that works is repeated. tokenSerial numbers the token that it carried.
	refreshAt   clock.Instant
	tokenSerial uint32
}

// maintainBinding sends a bind through a if one is due. b is nil if there has been none.
func (l *Listener) maintainBinding(now clock.Instant, a *Attachment, b *binding) *binding {
	m := l.machine
	if b == nil {
		b = &binding{listener: l, attachment: a, id: l.id, isWithdrawn: true}
		l.bindings = append(l.bindings, b)
	}
	if b.isWithdrawn {
		b.isWithdrawn = false
		b.isBound = false
		a.bindingCount++
	}
	hasNewToken := m.selectStaffToken() != "" && b.tokenSerial != m.session.serial
	isDue := !b.isBound || hasNewToken || l.pollDeadline(now, b.refreshAt)
	retryAt := b.retry.backgroundAt
	if isForeground := !b.isBound && (l.started != nil || !isDenial(b.retry.err)); isForeground {
		retryAt = b.retry.foregroundAt
	}
	switch {
	case !isDue || b.retry.isPending || !l.pollDeadline(now, retryAt):
	case a.requests.Len() < maxRequestCount:
		b.sendBind(now)
	case !b.isBlocked:
		b.isBlocked = true
		a.blockedBindings.Push(b)
	}
	return b
}

func (b *binding) sendBind(now clock.Instant) {
	l := b.listener
	m := l.machine
	a := b.attachment
	bind := &wirev1.BindRequest{
		Service: l.options.Service, Instance: l.options.Instance, Binding: uint64(l.id),
		HandshakeKey: l.endpoint.HandshakeKey(), Proof: l.proof, Token: m.selectStaffToken(), MinIndex: m.knownIndex,
		IsUnhealthy: l.options.IsUnhealthy,
	}
	serial := m.session.serial
	b.retry.isPending = true
	b.isBindOvertaken = false
	b.refreshAt = now.Add(m.drawDuration(protocol.KeySetRefreshInterval, 0.5, 1))
	a.sendRequest(now, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Bind{Bind: bind}}, false, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		l.invalidate(now)
		isCurrent := l.findBinding(a) == b
		isNeeded := isCurrent && !b.isWithdrawn
		if isNeeded && !b.isBindOvertaken {
			b.handleReply(now, reply.GetBind(), serial, err)
			return
		}
		b.retry.isPending = false
		if err == nil && !isNeeded {
			// An Unbind that precedes the reply has no effect.
			b.sendUnbind(&wirev1.Unbind{IsFinished: !isCurrent})
		}
	})
}

func (b *binding) handleReply(now clock.Instant, reply *wirev1.BindReply, serial uint32, err error) {
	l := b.listener
	m := l.machine
	a := b.attachment
	if err != nil {
		l.recordRevocation(err)
	} else if err = l.acceptStatement(now, reply); isDenial(err) {
		b.isBound = false
		b.sendUnbind(&wirev1.Unbind{})
	}
	previous := b.retry.err
	b.retry.finish(m, now, err)
	if err == nil {
		if !b.isBound {
			m.config.Logger.Info("bound service", "service", l.options.Service, "router", a.router.Name)
		}
		if l.isDraining {
			b.sendUnbind(&wirev1.Unbind{IsDraining: true})
		}
		b.isBound = true
		b.tokenSerial = serial
		if lifetime, _ := l.endpoint.MeasureRangesLifetime(); lifetime > 2*protocol.HeartbeatInterval {
			b.refreshAt = min(b.refreshAt, now.Add(lifetime/2))
		}
		a.needsController = false
		a.router.forbidden = retry{}
		l.firstBoundAt = cmp.Or(l.firstBoundAt, max(now, 1))
		return
	}
	if errors.Is(err, errMoved) {
		return
	}
	if apierror.CodeOf(err) != apierror.CodeOf(previous) {
		m.config.Logger.Warn("cannot bind service", "service", l.options.Service, "router", a.router.Name, "error", err)
	}
	l.err = err
	b.refreshAt = now
	if !b.isBound {
		a.requireController(now, err)
	}
	if l.firstBoundAt == 0 {
		l.failStart(now, err)
	}
}

// acceptStatement verifies what a router says that a controller has decided.
func (l *Listener) acceptStatement(now clock.Instant, reply *wirev1.BindReply) error {
	m := l.machine
	statement, err := m.endpoint.Trust().VerifyListener(l.options.Service, reply.GetStatement())
	if errors.Is(err, apierror.UnknownKey) {
		m.requestKeys(now)
	}
	if err != nil {
		return apierror.New(apierror.Unavailable, "verify the listener's statement: %v", err)
	}
	isOwn := ids.Binding(statement.Binding) == l.id && bytes.Equal(statement.HandshakeKey, l.endpoint.HandshakeKey())
	if !isOwn || !bytes.Equal(statement.DestinationsHash, token.HashDestinations(reply.Addresses, reply.Ports)) {
		return apierror.New(apierror.Unavailable, "the statement for binding=%x does not match the listener or the reply's addresses and ports", statement.Binding)
	}
	if l.revocation.overrides(statement, m.endpoint.Trust().ClusterTime()) {
		return l.revocation.cause
	}
	l.revocation = revocation{}
	l.updateRefusal()
	m.knownIndex = max(m.knownIndex, statement.Index)
	l.endpoint.AdoptRanges(&wirev1.ServiceStatement{Index: statement.Index, ExpiryMs: statement.ExpiryMs, Addresses: reply.Addresses, Ports: reply.Ports})
	if statement.Index >= l.index {
		l.index = statement.Index
		l.endpoint.SetServiceID(ids.Service(statement.ServiceId))
	}
	return nil
}

// handleUnbound keeps trying, so that the service returns with its policy.
func (b *binding) handleUnbound(now clock.Instant, message *apiv1.Error) {
	l := b.listener
	m := l.machine
	err := cmp.Or[error](m.convertError(now, b.attachment, message), apierror.New(apierror.Unavailable, "the router withdrew the terminator"))
	m.config.Logger.Warn("service unbound", "service", l.options.Service, "router", b.attachment.router.Name, "error", err)
	l.err = err
	l.recordRevocation(err)
	b.isBound = false
	b.retry.postpone(m, now, err)
	l.invalidate(now)
	if !isDenial(err) || apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN) {
		return
	}
	if l.isDraining {
		l.finish(now, err)
		return
	}
	l.closeEndpoint(now, err)
	if err := l.createEndpoint(); err != nil {
		l.finish(now, err)
	}
}

// sendUnbind completes unbind and sends it.
func (b *binding) sendUnbind(unbind *wirev1.Unbind) {
	unbind.Binding = uint64(b.id)
	flags := protocol.FlagUrgent
	if unbind.IsFinished {
		// The streams' last segments go first.
		flags = protocol.FlagBackground
	}
	if a := b.attachment; a.state == stateReady {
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
