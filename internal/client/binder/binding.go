package binder

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// binding is a listener's state at one router.
type binding struct {
	listener   *Listener
	attachment *routerselect.Attachment
	id         ids.Binding
	// serviceID is the one under which the router last accepted the bind, or 0.
	serviceID ids.Service
	// isBound says that the router forwards frames. isWithdrawn says that it
	// offers no terminator, and only carries the streams that it has.
	isBound, isWithdrawn bool
	retry                reconcile.Retry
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
func (l *Listener) maintainBinding(now clock.Instant, a *routerselect.Attachment) *binding {
	b := l.bindings.Get(a)
	if b == nil {
		b = &binding{listener: l, attachment: a, id: l.endpoint.Binding(), isWithdrawn: true}
		l.bindings.Set(a, b)
	}
	if b.isWithdrawn {
		b.isWithdrawn = false
		b.isBound = false
		a.BindingCount++
	}
	if failure.IsDenial(b.retry.Err) && !l.binder.hasBeenDenied {
		l.binder.hasBeenDenied = true
		l.binder.Invalidate(now)
	}
	hasNewToken := l.binder.session.SelectStaffToken() != "" && b.tokenSerial != l.binder.session.Serial()
	retryAt := b.retry.BackgroundAt
	if isForeground := !b.isBound && (l.state == listenerStarting || !failure.IsDenial(b.retry.Err)); isForeground {
		retryAt = b.retry.ForegroundAt
	}
	if (!b.isBound || hasNewToken || l.pollDeadline(now, b.refreshAt)) && !b.retry.IsPending && l.pollDeadline(now, retryAt) {
		b.retry.IsPending = true
		l.binder.queueBind(now, b)
	}
	return b
}

func (b *binding) sendBind(now clock.Instant) {
	l := b.listener
	binder := l.binder
	serial := binder.session.Serial()
	bind := &wirev1.BindRequest{
		Service: l.options.Service, Instance: l.options.Instance, Binding: uint64(b.id), IsUnhealthy: l.options.IsUnhealthy,
		HandshakeKey: l.endpoint.HandshakeKey(), Proof: l.proof, Token: binder.session.SelectStaffToken(), MinIndex: binder.identity.KnownIndex(),
		TargetProtocol: cmp.Or(l.options.Network, l.options.TargetProtocol), HostRegion: l.options.Region,
		DistanceTier: b.attachment.ComputeDistanceTier(), Predecessor: uint64(l.predecessor),
	}
	b.isBindOvertaken = false
	b.refreshAt = now.Add(binder.DrawDuration(protocol.KeySetRefreshInterval, 0.5, 1))
	outgoing := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Bind{Bind: bind}}
	b.attachment.SendRequest(now, &b.retry, outgoing, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		l.invalidate(now)
		if !b.isBindOvertaken && !errors.Is(err, failure.ErrMoved) {
			b.handleReply(now, reply.GetBind(), serial, err)
		} else if err == nil && b.isWithdrawn {
			// An Unbind that precedes the reply has no effect.
			b.sendUnbind(&wirev1.Unbind{IsFinished: l.bindings.Get(b.attachment) != b})
		}
	})
}

func (b *binding) handleReply(now clock.Instant, reply *wirev1.BindReply, serial uint32, err error) {
	l := b.listener
	binder := l.binder
	a := b.attachment
	b.serviceID = cmp.Or(ids.Service(reply.GetServiceId()), b.serviceID)
	if err != nil {
		l.recordRevocation(err)
	} else if err = l.acceptStatement(now, reply); failure.IsDenial(err) {
		b.isBound = false
		b.sendUnbind(&wirev1.Unbind{})
	}
	previous := b.retry.Err
	b.retry.Record(binder.Loop, now, err)
	if err != nil {
		if apierror.CodeOf(err) != apierror.CodeOf(previous) {
			binder.Logger.Warn("cannot bind service", "service", l.options.Service, "router", a.Router().Name, "error", err)
		}
		if binder.reportFailure != nil {
			binder.reportFailure(err)
		}
		l.err = err
		b.refreshAt = now
		if !b.isBound {
			a.RequireController(now, err)
		}
		// Controllers may refuse a token that has not expired, as after session_ttl was lowered.
		isSessionRefused := binder.session.NeedsIDToken() && errors.Is(err, apierror.Unauthenticated)
		isLoggingIn := isSessionRefused && binder.session.RenewToken(now, &b.retry, serial, err)
		if l.firstBoundAt == 0 && !isLoggingIn {
			l.failStart(now, err)
		}
		if l.isRevokedBy(err) {
			l.endpoint.EndSuspensions(now)
		}
		if b.hasReplacedService() && l.isRevokedBy(err) {
			// The withdrawal that would have told of this revocation was taken for that of the deleted service.
			l.replaceEndpoint(now, err)
		}
		return
	}
	if !b.isBound {
		binder.Logger.Info("bound service", "service", l.options.Service, "router", a.Router().Name)
		l.endpoint.AuditRouter(now, a.RouterID())
	}
	if l.state == listenerDraining {
		b.sendUnbind(&wirev1.Unbind{IsDraining: true})
	}
	if lifetime, _ := l.endpoint.MeasureRangesLifetime(); lifetime > 2*protocol.HeartbeatInterval {
		b.refreshAt = min(b.refreshAt, now.Add(lifetime/2))
	}
	b.isBound, l.isRefusedByEveryRouter, l.resumeDeadline = true, false, 0
	b.tokenSerial = serial
	a.RecordBind()
	l.firstBoundAt = cmp.Or(l.firstBoundAt, max(now, 1))
}

// acceptStatement verifies what a router says that a controller has decided.
func (l *Listener) acceptStatement(now clock.Instant, reply *wirev1.BindReply) error {
	binder := l.binder
	statement, err := binder.session.VerifyStatement(now, l.options.Service, reply.GetStatement())
	switch {
	case err != nil:
		return apierror.New(apierror.Unavailable, "verify the listener's statement: %v", err)
	case !l.isOwn(statement) && !l.isPredecessor(statement), !bytes.Equal(statement.DestinationsHash, token.HashDestinations(reply.Addresses, reply.Ports)):
		return apierror.New(apierror.Unavailable, "the statement for binding=%x does not match the listener or the reply's addresses and ports", statement.Binding)
	case l.revocation.overrides(statement, binder.endpoint.Trust().ClusterTime()):
		return l.revocation.cause
	}
	l.revocation = revocation{}
	if l.isOwn(statement) {
		l.signedBinding = l.endpoint.Binding()
	} else {
		l.signedBinding = cmp.Or(l.signedBinding, l.predecessor)
	}
	l.adoptSavedRanges(statement)
	l.updateRefusal()
	binder.identity.ObserveIndex(statement.Index)
	l.endpoint.AdoptRanges(&wirev1.ServiceStatement{
		Index: statement.Index, ExpiryMs: statement.ExpiryMs, Addresses: reply.Addresses, Ports: reply.Ports, ResumeTimeoutMs: statement.ResumeTimeoutMs,
	})
	if statement.Index >= l.index {
		l.index, l.serviceID = statement.Index, ids.Service(statement.ServiceId)
		l.endpoint.SetServiceID(l.serviceID)
		l.setAddressable(statement.HostName != "")
	}
	l.endpoint.ApplyServiceStatement(now, reply.ServiceStatement)
	return nil
}

func (l *Listener) isOwn(statement *wirev1.ListenerStatement) bool {
	return ids.Binding(statement.Binding) == l.endpoint.Binding() && bytes.Equal(statement.HandshakeKey, l.endpoint.HandshakeKey())
}

// handleNotice takes a Rebind or an Unbound. The listener keeps trying, so that the service returns with its policy.
func (b *binding) handleNotice(now clock.Instant, message *wirev1.EdgeMessage) {
	l := b.listener
	binder := l.binder
	l.invalidate(now)
	b.refreshAt = now
	if message.GetUnbound() == nil {
		return
	}
	err := cmp.Or[error](b.attachment.ConvertError(now, message.GetUnbound().Error), apierror.New(apierror.Unavailable, "the router withdrew the terminator"))
	if b.hasReplacedService() && failure.IsDenial(err) && message.GetUnbound().Error.Index != math.MaxUint64 {
		// The service was deleted and created again. Only a pending block, which has no index, concerns both.
		err = apierror.New(apierror.Unavailable, "the router withdrew a terminator of service_id=%d, which service_id=%d has replaced", b.serviceID, l.serviceID)
	}
	binder.Logger.Warn("service unbound", "service", l.options.Service, "router", b.attachment.Router().Name, "error", err)
	l.err = err
	b.isBound = false
	l.recordRevocation(err)
	b.retry.Record(binder.Loop, now, err)
	if message.GetUnbound().Error.GetReason() == apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN {
		// A bind that another router accepts from now on ends the deadline.
		l.resumeDeadline = now.Add(protocol.ResumeTimeout)
		l.refreshBindings()
	} else if failure.IsDenial(err) {
		l.replaceEndpoint(now, err)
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
	if a := b.attachment; a.IsReady() {
		a.Conn().SendMessage(protocol.Flow{}, flags, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Unbind{Unbind: unbind}})
	}
}

// withdraw removes the terminator, and lets the connection close.
func (b *binding) withdraw() {
	if !b.isWithdrawn {
		b.isWithdrawn = true
		b.isBindOvertaken = true
		b.attachment.BindingCount--
		b.sendUnbind(&wirev1.Unbind{})
	}
}
