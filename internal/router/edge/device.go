package edge

import (
	"crypto/sha256"
	"time"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/egress"
	"github.com/wirrin-logistics/holdfast/internal/router/ingress"
	"github.com/wirrin-logistics/holdfast/internal/system/stack"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxNameLength and maxVersionLength bound what a device can make a router announce.
	maxNameLength    = 253
	maxVersionLength = 64
	// maxRequestSize bounds what a device can make a router hold and relay, apart from a token.
	maxRequestSize = 4 << 10
	// maxMessageSize has room for a session token or an ID token.
	maxMessageSize      = maxRequestSize + token.MaxSessionSize
	maxHeldResolveCount = 256
)

// Device is one device's connection.
type Device struct {
	server        *Server
	conn          protocol.Conn
	identity      *wirev1.Device
	keyPrefix     uint64
	account       *account
	sourceAddress string
	client        *ingress.Client
	// host is nil until the device first binds or sends as a host.
	host *egress.Host
	// pendingBinds holds the recent binds, so that an answer that follows an unbind binds nothing.
	pendingBinds map[uint64]*pendingBind
	// lookupTokenHash is zero, or that of the last token whose lookup got a page.
	lookupTokenHash [sha256.Size]byte
	// loginCount is the number of unanswered logins, for which heldResolves wait.
	loginCount   int
	heldResolves []*wirev1.DeviceMessage
	// queuedOpens holds the channels whose open waits for its turn.
	queuedOpens map[uint64]struct{}
	// sentLoad is the last Load that the device was sent, at loadSentAt.
	sentLoad   *wirev1.Load
	loadSentAt clock.Instant

	// The next three fields are from the device's pings.
	keepalive  time.Duration
	version    string
	isWatching bool
	// rootID names the root of the certificate that the device has saved, or else has presented.
	rootID pki.RootID
	// hasAnnouncedSession and announcedGrantIndex are from the last Welcome.
	hasAnnouncedSession bool
	announcedGrantIndex uint64
	// mayHaveLostAccess says that a change since the last Welcome has named the identity.
	mayHaveLostAccess bool
	// reportedExpiryMs is the session's expiry as of the last sweep.
	reportedExpiryMs int64
	isRemoved        bool
}

// pendingBind is shared by the unanswered binds of one binding.
type pendingBind struct{ isCancelled bool }

// Receive handles a frame from device, and removes a device that violates the protocol.
func (s *Server) Receive(now clock.Instant, device *Device, frameType protocol.FrameType, flags protocol.Flags, payload []byte) {
	if !device.isRemoved && !device.handleFrame(now, frameType, flags, payload) {
		s.Remove(now, device, false)
	}
}

func (d *Device) handleFrame(now clock.Instant, frameType protocol.FrameType, flags protocol.Flags, payload []byte) (isValid bool) {
	switch frameType {
	case protocol.FrameChannel:
		var header protocol.ChannelHeader
		segment, err := header.Parse(payload)
		if err == nil {
			d.handleSegment(now, flags, &header, segment)
		}
		return err == nil
	case protocol.FrameRouted:
		return d.server.egress.HandleHostFrame(now, d.acquireHost(now), flags, payload)
	case protocol.FrameMessage:
		message := new(wirev1.DeviceMessage)
		if message.UnmarshalVT(payload) != nil {
			return false
		}
		if err := d.handleMessage(now, message, len(payload)); err != nil {
			d.reply(message.RequestId, nil, apierror.ToProto(err))
		}
		return true
	}
	return false
}

func (d *Device) acquireHost(now clock.Instant) *egress.Host {
	if d.host == nil {
		d.host = egress.NewHost(d.conn)
		d.server.egress.SetHostIdle(now, d.host, d.isIdle())
		d.pendingBinds = map[uint64]*pendingBind{}
	}
	return d.host
}

// handleMessage returns the error of a request that is invalid. size is that of its encoding.
func (d *Device) handleMessage(now clock.Instant, message *wirev1.DeviceMessage, size int) error {
	tokenSize := len(message.GetLogin().GetIdToken()) + len(message.GetPresent().GetToken()) + len(message.GetLookup().GetToken()) +
		len(message.GetBind().GetToken()) + len(message.GetRenew().GetToken())
	if limit := min(maxRequestSize+tokenSize, maxMessageSize); size > limit && message.GetClose() == nil {
		return apierror.New(apierror.InvalidArgument, "the request is too large: size=%d limit=%d", size, limit)
	}
	requestID := message.RequestId
	switch body := message.Body.(type) {
	case *wirev1.DeviceMessage_Ping:
		// A device pings for as long as its opens wait.
		d.server.Scheduler.ShedExpired(now, uint64(d.identity.IdentityId))
		d.sendLoad(now)
		d.SetRootID(now, pki.RootID(body.Ping.GetSavedRootId()))
		d.handlePing(now, requestID, body.Ping)
	case *wirev1.DeviceMessage_Present:
		// Verification needs 9 KiB of stack, which would double that of each device's reader.
		stack.RunOnTemporary(func() { d.client.Present(now, body.Present.GetToken()) })
	case *wirev1.DeviceMessage_Resolve:
		d.sendLoad(now)
		d.handleResolve(now, message, nil)
	case *wirev1.DeviceMessage_Close:
		delete(d.queuedOpens, body.Close.GetChannel())
		d.client.CloseChannel(now, body.Close)
	case *wirev1.DeviceMessage_Unbind:
		d.handleUnbind(now, body.Unbind)
	case *wirev1.DeviceMessage_Login:
		d.relayLogin(now, requestID, body.Login)
	case *wirev1.DeviceMessage_Lookup:
		d.relayLookup(now, requestID, body.Lookup)
	case *wirev1.DeviceMessage_Renew:
		body.Renew.Device = d.identity
		d.relay(now, requestID, controllers.Call{Need: controllers.NeedLogin, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Renew{Renew: body.Renew}}})
	case *wirev1.DeviceMessage_Bind:
		return d.relayBind(now, requestID, body.Bind)
	case *wirev1.DeviceMessage_Keys:
		d.relay(now, requestID, controllers.Call{MinIndex: body.Keys.MinIndex, Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Keys{Keys: body.Keys}}})
	case *wirev1.DeviceMessage_Path:
		body.Path.Device = d.identity
		d.relay(now, requestID, controllers.Call{Request: &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Path{Path: body.Path}}})
	default:
		return apierror.New(apierror.InvalidArgument, "this router does not know the request's type")
	}
	return nil
}

// handleResolve holds a Resolve that follows the login which will give the connection its session. loginFailure is that login's error.
func (d *Device) handleResolve(now clock.Instant, message *wirev1.DeviceMessage, loginFailure *apiv1.Error) {
	switch {
	case loginFailure != nil:
		d.reply(message.RequestId, nil, loginFailure)
	case d.loginCount > 0 && len(d.heldResolves) < maxHeldResolveCount && d.client.SessionExpiryMs() <= d.server.pool.ClusterTimeMs():
		d.heldResolves = append(d.heldResolves, message)
	default:
		d.server.listLocalListeners(now, message.GetResolve().GetService(), message.GetResolve().GetHost())
		d.client.Resolve(now, message.GetResolve(), func(offer *wirev1.Offer, failure *apiv1.Error) {
			d.reply(message.RequestId, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Offer{Offer: offer}}, failure)
		})
	}
}

func (d *Device) handlePing(now clock.Instant, requestID uint64, ping *wirev1.Ping) {
	if ping.KeepaliveMs != 0 {
		d.keepalive = min(time.Duration(ping.KeepaliveMs)*time.Millisecond, protocol.MaxKeepalive)
	}
	if d.host != nil {
		d.server.egress.SetHostIdle(now, d.host, d.isIdle())
	}
	if d.version == "" && ping.Version != "" && len(ping.Version) <= maxVersionLength && utf8.ValidString(ping.Version) {
		d.version = ping.Version
		d.server.unreported.Set(d.keyPrefix, d)
	}
	d.isWatching = d.isWatching || ping.Watch
	if requestID != 0 {
		d.sendWelcome(requestID, d.server.newWelcome())
	}
}

// isIdle reports whether the device has announced the keepalive of one without a stream.
func (d *Device) isIdle() bool { return d.keepalive > protocol.DeviceKeepalive }

// SetRootID records the root of the device's certificate for the controllers, unless id is 0.
func (d *Device) SetRootID(now clock.Instant, id pki.RootID) {
	if id != 0 && id != d.rootID {
		d.rootID = id
		d.server.unreported.Set(d.keyPrefix, d)
		d.server.Timers.ScheduleBy(&d.server.reportTimer, now.Add(presenceDelay))
	}
}

// selectReportedRootID prefers a superseded root of any connection with the same key, because one report stands for them all.
func (d *Device) selectReportedRootID(required pki.RootID) pki.RootID {
	for _, other := range d.account.devices {
		if other.rootID.IsSupersededBy(required) {
			return other.rootID
		}
	}
	return d.rootID
}

func (d *Device) handleUnbind(now clock.Instant, request *wirev1.Unbind) {
	if pending := d.pendingBinds[request.Binding]; pending != nil && !request.IsDraining {
		pending.isCancelled = true
		delete(d.pendingBinds, request.Binding)
	}
	if d.host != nil {
		d.server.egress.Unbind(now, d.host, request)
	}
}

// reply sends failure, if there is one and the request has an ID, or else message: a view in the data class, since it may be large, and anything else as signaling.
func (d *Device) reply(requestID uint64, message *wirev1.EdgeMessage, failure *apiv1.Error) {
	flags := protocol.FlagUrgent
	switch {
	case failure != nil && requestID == 0:
		return
	case failure != nil:
		message = &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Error{Error: failure}}
	case message.GetLookup() != nil || message.GetLogin().GetView() != nil:
		flags = 0
	}
	message.RequestId = requestID
	d.conn.SendMessage(protocol.Flow{}, flags, message)
}
