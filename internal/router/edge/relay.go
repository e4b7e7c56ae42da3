package edge

import (
	"cmp"
	"time"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/address"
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

// relay sends the call's request to a controller in its turn. If the device is still connected, it calls call.Finish, which by default passes on the reply.
func (d *Device) relay(now clock.Instant, requestID uint64, call controllers.Call) {
	d.server.pool.JudgeBlocks(now, ids.Identity(d.identity.IdentityId), func(now clock.Instant) { d.sendCall(now, requestID, call) })
}

func (d *Device) sendCall(now clock.Instant, requestID uint64, call controllers.Call) {
	finish := call.Finish
	call.Device = d.identity
	call.Finish = func(now clock.Instant, reply *wirev1.ControllerMessage) {
		// The router then refuses a key that is over its budget, without a packet to a controller.
		if failure, shared := reply.GetError(), d.account; failure != shared.refusal && apierror.Code(failure.GetCode()) == apierror.Overloaded {
			shared.refusal, shared.retryAt = failure, now.Add(min(time.Duration(failure.RetryAfterMs)*time.Millisecond, overload.Lifetime))
		}
		if !d.isRemoved && finish != nil {
			finish(now, reply)
		} else if !d.isRemoved {
			d.forwardReply(requestID, reply)
		}
	}
	d.server.Scheduler.Submit(now, overload.NewRefusableTask(uint64(d.identity.IdentityId), call.Request.SizeVT(), func(now clock.Instant, shed error) {
		if refusal := cmp.Or(apierror.ToProto(shed), d.checkRequest(now)); refusal != nil {
			call.Finish(now, controllers.NewErrorReply(refusal))
		} else if !d.isRemoved {
			d.server.pool.Call(now, call)
		}
	}))
}

func (d *Device) relayLogin(now clock.Instant, requestID uint64, request *wirev1.LoginRequest) {
	request.Device = d.identity
	call := controllers.Call{Need: controllers.NeedLogin, MinIndex: request.MinIndex, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Login{Login: request}}}
	call.Finish = func(now clock.Instant, reply *wirev1.ControllerMessage) {
		if login := reply.GetLogin(); login != nil {
			d.client.HandleLogin(now, login)
			login.Confirmation = nil
		} else if apierror.Code(reply.GetError().GetCode()) == apierror.Unauthenticated {
			reply = d.replaceOutdatedBeacon(request.Beacon, reply)
		}
		d.forwardReply(requestID, reply)
		held := d.heldResolves
		d.heldResolves = nil
		d.loginCount--
		for _, message := range held {
			d.handleResolve(now, message, reply.GetError())
		}
	}
	d.loginCount++
	d.relay(now, requestID, call)
}

// replaceOutdatedBeacon returns refusal, unless the age of beacon may have caused it. After an outage this router may have given
// the device that beacon just now, and a denial would reset the device's streams. It then sends a new one, and returns UNAVAILABLE.
func (d *Device) replaceOutdatedBeacon(beacon *wirev1.Beacon, refusal *wirev1.ControllerMessage) *wirev1.ControllerMessage {
	welcome := d.server.newWelcome()
	offset := time.UnixMilli(welcome.Beacon.GetTimeMs()).Sub(time.UnixMilli(beacon.GetTimeMs())).Abs()
	if beacon == nil || welcome.Beacon == nil || offset < protocol.MaxBeaconAge/2 {
		return refusal
	}
	d.sendWelcome(0, welcome)
	return controllers.NewErrorReply(apierror.ToProto(apierror.New(apierror.Unavailable, "the login's beacon is outdated: offset=%s", offset)))
}

func (d *Device) forwardReply(requestID uint64, reply *wirev1.ControllerMessage) {
	message := new(wirev1.EdgeMessage)
	switch body := reply.Body.(type) {
	case *wirev1.ControllerMessage_Login:
		message.Body = &wirev1.EdgeMessage_Login{Login: body.Login}
	case *wirev1.ControllerMessage_Lookup:
		message.Body = &wirev1.EdgeMessage_Lookup{Lookup: body.Lookup}
	case *wirev1.ControllerMessage_Renew:
		message.Body = &wirev1.EdgeMessage_Renew{Renew: body.Renew}
	case *wirev1.ControllerMessage_Keys:
		message.Body = &wirev1.EdgeMessage_Keys{Keys: body.Keys}
	case *wirev1.ControllerMessage_Path:
		message.Body = &wirev1.EdgeMessage_Path{Path: body.Path}
	}
	d.reply(requestID, message, reply.GetError())
}

func (d *Device) relayBind(now clock.Instant, requestID uint64, request *wirev1.BindRequest) error {
	if len(request.Instance) > maxNameLength || !utf8.ValidString(request.Instance) {
		return apierror.New(apierror.InvalidArgument, "instance must be UTF-8 with length=%d at most %d", len(request.Instance), maxNameLength)
	}
	if len(request.HostRegion) > maxNameLength || !utf8.ValidString(request.HostRegion) {
		return apierror.New(apierror.InvalidArgument, "host_region must be UTF-8 with length=%d at most %d", len(request.HostRegion), maxNameLength)
	}
	if name := request.TargetProtocol; name != "" && name != address.TCP && name != address.UDP {
		return apierror.New(apierror.InvalidArgument, "target_protocol=%.16q, expected tcp, udp or none", name)
	}
	if expected := protocol.DeriveBinding(d.identity.PublicKey, request.HandshakeKey); ids.Binding(request.Binding) != expected {
		return apierror.New(apierror.InvalidArgument, "binding=%x does not follow from the keys: expected=%x", request.Binding, expected)
	}
	host := d.acquireHost(now)
	if len(d.pendingBinds) > 2*egress.MaxBindCount {
		clear(d.pendingBinds)
	}
	pending := cmp.Or(d.pendingBinds[request.Binding], new(pendingBind))
	d.pendingBinds[request.Binding] = pending
	request.Device = d.identity
	call := controllers.Call{MinIndex: request.MinIndex, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Bind{Bind: request}}}
	call.Finish = func(now clock.Instant, reply *wirev1.ControllerMessage) {
		grant, failure := d.resolveGrant(request, reply)
		if grant != nil && !pending.isCancelled {
			statement := newRetainedGrant(0, grant).statement
			failure = apierror.ToProto(d.server.egress.Bind(now, host, request.Service, &wirev1.Presence{
				ServiceId: grant.ServiceId, HostId: d.identity.IdentityId, HostKey: d.identity.PublicKey, Instance: request.Instance,
				Binding: request.Binding, Online: true, IsUnhealthy: request.IsUnhealthy, HandshakeKey: request.HandshakeKey, Proof: request.Proof,
				TargetProtocol: request.TargetProtocol, HostRegion: request.HostRegion, DistanceTier: request.DistanceTier, IsAddressable: statement.HostName != "",
			}, grant))
			if failure == nil {
				d.publishBind(now, request, grant, statement)
			}
		} else if failure != nil {
			d.server.egress.HandleBindRefusal(now, host, ids.Binding(request.Binding), failure)
		} else {
			failure = apierror.ToProto(apierror.New(apierror.Rejected, "binding=%x was unbound while its bind was unanswered", request.Binding))
		}
		d.reply(requestID, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Bind{Bind: grant}}, failure)
	}
	d.relay(now, requestID, call)
	return nil
}
