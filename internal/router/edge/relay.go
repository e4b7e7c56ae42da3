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

// relay sends the call's request to a controller, and answers the device with the error or with the result of convert.
// It then calls call.Finish, if that is set and the device is still connected.
func (d *Device) relay(now clock.Instant, requestID uint64, call controllers.Call, convert func(clock.Instant, *wirev1.ControllerMessage) *wirev1.EdgeMessage) {
	finish := call.Finish
	call.Device = d.identity
	call.Finish = func(now clock.Instant, reply *wirev1.ControllerMessage) {
		if d.isRemoved {
			return
		}
		if failure := reply.GetError(); failure != nil {
			d.account.recordFailure(now, failure)
			d.replyError(requestID, failure)
		} else {
			d.reply(requestID, convert(now, reply))
		}
		if finish != nil {
			finish(now, reply)
		}
	}
	d.server.Scheduler.Submit(now, overload.Task{Key: uint64(d.identity.IdentityId), Size: call.Request.SizeVT(), Timeout: overload.RefusalTimeout, Run: func(now clock.Instant, shed error) {
		if refusal := cmp.Or(apierror.ToProto(shed), d.checkRequest(now)); refusal != nil {
			call.Finish(now, &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Error{Error: refusal}})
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
	d.relay(now, requestID, call, func(now clock.Instant, reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
		login := reply.GetLogin()
		if login != nil {
			d.server.ingress.HandleLogin(now, d.client, login)
			login.Confirmation = nil
		}
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Login{Login: login}}
	})
}

func (d *Device) relayLookup(now clock.Instant, requestID uint64, request *wirev1.LookupRequest) {
	request.Device = d.identity
	call := controllers.Call{Need: controllers.NeedDial, MinIndex: request.MinIndex, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: request}}}
	d.relay(now, requestID, call, func(_ clock.Instant, reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Lookup{Lookup: reply.GetLookup()}}
	})
}

func (d *Device) relayRenew(now clock.Instant, requestID uint64, request *wirev1.RenewRequest) {
	request.Device = d.identity
	call := controllers.Call{Need: controllers.NeedLogin, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Renew{Renew: request}}}
	d.relay(now, requestID, call, func(_ clock.Instant, reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Renew{Renew: reply.GetRenew()}}
	})
}

func (d *Device) relayKeys(now clock.Instant, requestID uint64, request *wirev1.KeysRequest) {
	d.relay(now, requestID, controllers.Call{Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Keys{Keys: request}}}, ConvertHostReply)
}

func (d *Device) relayPath(now clock.Instant, requestID uint64, request *wirev1.PathRequest) {
	request.Device = d.identity
	d.relay(now, requestID, controllers.Call{Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Path{Path: request}}}, ConvertHostReply)
}

// ConvertHostReply converts a controller's answer to a KeysRequest or a PathRequest, which may be an error.
func ConvertHostReply(_ clock.Instant, reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
	switch body := reply.Body.(type) {
	case *wirev1.ControllerMessage_Keys:
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Keys{Keys: body.Keys}}
	case *wirev1.ControllerMessage_Path:
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Path{Path: body.Path}}
	default:
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Error{Error: reply.GetError()}}
	}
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
	d.relay(now, requestID, call, func(now clock.Instant, reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
		grant := reply.GetBind()
		var err error = apierror.New(apierror.Rejected, "binding=%x was unbound while its bind was unanswered", request.Binding)
		if grant != nil && !pending.isCancelled {
			err = d.server.egress.Bind(now, host, &wirev1.Presence{
				ServiceId: grant.ServiceId, HostId: d.identity.IdentityId, HostKey: d.identity.PublicKey, Instance: request.Instance,
				Binding: request.Binding, Online: true, IsUnhealthy: request.IsUnhealthy, HandshakeKey: request.HandshakeKey, Proof: request.Proof,
			}, grant)
		}
		if err != nil {
			return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Error{Error: apierror.ToProto(err)}}
		}
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Bind{Bind: grant}}
	})
}
