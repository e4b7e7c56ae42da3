package edge

import (
	"cmp"
	"time"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/egress"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// checkRequest returns why the device may not cause a request to a controller now, or nil.
func (d *Device) checkRequest(now clock.Instant) *apiv1.Error {
	if identity := ids.Identity(d.identity.IdentityId); d.server.pool.IsBlocked(identity) {
		return apierror.ToProto(apierror.New(apierror.PermissionDenied, "identity_id=%d is blocked", identity))
	}
	if now < d.account.retryAt {
		return d.account.refusal
	}
	return nil
}

// relay sends the call's request to a controller, and passes on the reply, or the error of accept, which may be nil.
// It then calls call.Finish, if that is set and the device is still connected.
func (d *Device) relay(now clock.Instant, requestID uint64, call controllers.Call, accept func(clock.Instant, *wirev1.ControllerMessage) error) {
	finish := call.Finish
	call.Device = d.identity
	call.Finish = func(now clock.Instant, reply *wirev1.ControllerMessage) {
		if d.isRemoved {
			return
		}
		failure := reply.GetError()
		if failure != nil {
			d.account.recordFailure(now, failure)
		} else if accept != nil {
			failure = apierror.ToProto(accept(now, reply))
		}
		if failure != nil {
			d.replyError(requestID, failure)
		} else {
			d.reply(requestID, convertReply(reply))
		}
		if finish != nil {
			finish(now, reply)
		}
	}
	d.server.Scheduler.Submit(now, overload.Task{Key: uint64(d.identity.IdentityId), Size: call.Request.SizeVT(), Timeout: overload.RefusalTimeout, Run: func(now clock.Instant, shed error) {
		if refusal := cmp.Or(apierror.ToProto(shed), d.checkRequest(now)); refusal != nil {
			call.Finish(now, controllers.NewErrorReply(refusal))
		} else if !d.isRemoved {
			d.server.pool.Call(now, call)
		}
	}})
}

// recordFailure makes the router refuse a key that is over its budget, without a packet to a controller.
func (a *account) recordFailure(now clock.Instant, failure *apiv1.Error) {
	if failure != a.refusal && apierror.Code(failure.Code) == apierror.Overloaded {
		a.refusal, a.retryAt = failure, now.Add(min(time.Duration(failure.RetryAfterMs)*time.Millisecond, overload.Lifetime))
	}
}

func (d *Device) relayLogin(now clock.Instant, requestID uint64, request *wirev1.LoginRequest) {
	request.Device = d.identity
	call := controllers.Call{Need: controllers.NeedLogin, MinIndex: request.MinIndex, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Login{Login: request}}}
	call.Finish = func(now clock.Instant, reply *wirev1.ControllerMessage) { d.finishLogin(now, reply.GetError()) }
	d.loginCount++
	d.relay(now, requestID, call, func(now clock.Instant, reply *wirev1.ControllerMessage) error {
		if login := reply.GetLogin(); login != nil {
			d.server.ingress.HandleLogin(now, d.client, login)
			login.Confirmation = nil
		}
		return nil
	})
}

func convertReply(reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
	message := new(wirev1.EdgeMessage)
	switch body := reply.Body.(type) {
	case *wirev1.ControllerMessage_Login:
		message.Body = &wirev1.EdgeMessage_Login{Login: body.Login}
	case *wirev1.ControllerMessage_Lookup:
		message.Body = &wirev1.EdgeMessage_Lookup{Lookup: body.Lookup}
	case *wirev1.ControllerMessage_Renew:
		message.Body = &wirev1.EdgeMessage_Renew{Renew: body.Renew}
	case *wirev1.ControllerMessage_Bind:
		message.Body = &wirev1.EdgeMessage_Bind{Bind: body.Bind}
	case *wirev1.ControllerMessage_Keys:
		message.Body = &wirev1.EdgeMessage_Keys{Keys: body.Keys}
	case *wirev1.ControllerMessage_Path:
		message.Body = &wirev1.EdgeMessage_Path{Path: body.Path}
	}
	return message
}

func (d *Device) checkBind(request *wirev1.BindRequest) error {
	if len(request.Instance) > maxNameLength || !utf8.ValidString(request.Instance) {
		return apierror.New(apierror.InvalidArgument, "instance must be UTF-8 with length=%d at most %d", len(request.Instance), maxNameLength)
	}
	if expected := protocol.DeriveBinding(d.identity.PublicKey, request.HandshakeKey); ids.Binding(request.Binding) != expected {
		return apierror.New(apierror.InvalidArgument, "binding=%x does not follow from the keys: expected=%x", request.Binding, expected)
	}
	return nil
}

func (d *Device) relayBind(now clock.Instant, requestID uint64, request *wirev1.BindRequest) {
	if err := d.checkBind(request); err != nil {
		d.replyError(requestID, apierror.ToProto(err))
		return
	}
	host := d.acquireHost()
	if len(d.pendingBinds) > 2*egress.MaxBindCount {
		clear(d.pendingBinds)
	}
	pending := cmp.Or(d.pendingBinds[request.Binding], new(pendingBind))
	d.pendingBinds[request.Binding] = pending
	request.Device = d.identity
	call := controllers.Call{MinIndex: request.MinIndex, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Bind{Bind: request}}}
	d.relay(now, requestID, call, func(now clock.Instant, reply *wirev1.ControllerMessage) error {
		grant := reply.GetBind()
		if grant == nil || pending.isCancelled {
			return apierror.New(apierror.Rejected, "binding=%x was unbound while its bind was unanswered", request.Binding)
		}
		return d.server.egress.Bind(now, host, &wirev1.Presence{
			ServiceId: grant.ServiceId, HostId: d.identity.IdentityId, HostKey: d.identity.PublicKey, Instance: request.Instance,
			Binding: request.Binding, Online: true, IsUnhealthy: request.IsUnhealthy, HandshakeKey: request.HandshakeKey, Proof: request.Proof,
		}, grant)
	})
}
