package edge

import (
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/control"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxKeepaliveMs = 60_000
	// maxRequestCount bounds one device's pending logins, lookups and binds.
	maxRequestCount = 256
	channelSize     = 8
	// maxNameLength bounds what a device can make a router announce.
	maxNameLength = 253
	// maxRequestSize bounds what a device can make a router hold and relay, apart
	// from a first segment. A login also has room for an ID token.
	maxRequestSize = 4 << 10
	maxLoginSize   = 20 << 10
)

// session is one device's connection.
type session struct {
	server *Server
	conn   *wire.Conn
	// identity is immutable.
	identity     *wirev1.Device
	device       ownership.Device
	keepaliveMs  atomic.Uint32
	requestCount atomic.Int32
}

// SendSegment drops the segment if the device reads too slowly.
func (s *session) SendSegment(channel uint64, segment []byte) {
	var header [channelSize]byte
	binary.BigEndian.PutUint64(header[:], channel)
	_ = s.conn.Send(wire.FrameSegment, header[:], segment)
}

// SendMessage disconnects a device that reads too slowly.
func (s *session) SendMessage(message *wirev1.EdgeMessage) { _ = s.conn.SendMessage(message) }

// readFrames returns when the connection fails or the device violates the protocol.
func (s *session) readFrames() {
	for {
		frameType, payload, err := s.conn.ReadFrame()
		if err != nil {
			s.device.ClosedByPeer = errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
			return
		}
		if frameType == wire.FrameSegment && len(payload) >= channelSize && len(payload) <= channelSize+wire.MaxSegmentSize {
			s.server.circuits.SendSegment(&s.device, binary.BigEndian.Uint64(payload), payload[channelSize:])
			continue
		}
		message := new(wirev1.DeviceMessage)
		if frameType != wire.FrameMessage || message.UnmarshalVT(payload) != nil {
			return
		}
		if s.admitMessage(message, len(payload)) {
			s.handleMessage(message)
		}
	}
}

// admitMessage refuses an oversized request, and reports whether to handle message.
func (s *session) admitMessage(message *wirev1.DeviceMessage, size int) bool {
	limit := maxRequestSize + len(message.GetOpen().GetSegment())
	if message.GetLogin() != nil {
		limit = maxLoginSize
	}
	if size <= limit || message.GetClose() != nil {
		return true
	}
	err := apierror.New(apierror.InvalidArgument, "the request is too large: size=%d limit=%d", size, limit)
	if open := message.GetOpen(); open != nil {
		s.device.SendClose(open.Channel, apierror.ToProto(err))
	} else {
		s.reply(message.RequestId, newErrorMessage(err))
	}
	return false
}

func (s *session) handleMessage(message *wirev1.DeviceMessage) {
	circuits, requestID := s.server.circuits, message.RequestId
	switch body := message.Body.(type) {
	case *wirev1.DeviceMessage_Ping:
		if keepaliveMs := body.Ping.KeepaliveMs; keepaliveMs != 0 {
			s.keepaliveMs.Store(min(keepaliveMs, maxKeepaliveMs))
		}
		s.reply(requestID, s.server.newWelcome())
	case *wirev1.DeviceMessage_Open:
		circuits.Dial(&s.device, s.identity, body.Open)
	case *wirev1.DeviceMessage_Close:
		circuits.CloseChannel(&s.device, body.Close.Channel, body.Close.Error)
	case *wirev1.DeviceMessage_Stalled:
		circuits.HandleStall(&s.device, body.Stalled.Channel)
	case *wirev1.DeviceMessage_Login:
		s.relayLogin(requestID, body.Login)
	case *wirev1.DeviceMessage_Lookup:
		body.Lookup.Device = s.identity
		s.relay(requestID, control.NeedDial, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Lookup{Lookup: body.Lookup}},
			func(reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
				return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Lookup{Lookup: reply.GetLookup()}}
			})
	case *wirev1.DeviceMessage_Renew:
		body.Renew.Device = s.identity
		s.relay(requestID, control.NeedLogin, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Renew{Renew: body.Renew}},
			func(reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
				return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Renew{Renew: reply.GetRenew()}}
			})
	case *wirev1.DeviceMessage_Bind:
		s.relayBind(requestID, body.Bind)
	case *wirev1.DeviceMessage_Unbind:
		circuits.Unbind(&s.device, ids.Binding(body.Unbind.Binding))
	default:
		if requestID != 0 {
			s.reply(requestID, newErrorMessage(apierror.New(apierror.InvalidArgument, "this router does not know the request's type")))
		}
	}
}

func (s *session) relayLogin(requestID uint64, request *wirev1.LoginRequest) {
	request.Device = s.identity
	s.relay(requestID, control.NeedLogin, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Login{Login: request}},
		func(reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
			s.server.circuits.ExtendSession(&s.device, time.Duration(reply.GetLogin().GetLifetimeMs())*time.Millisecond)
			return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Login{Login: reply.GetLogin()}}
		})
}

func (s *session) relayBind(requestID uint64, request *wirev1.Bind) {
	if request.Binding == 0 || len(request.Instance) > maxNameLength || !utf8.ValidString(request.Instance) {
		s.reply(requestID, newErrorMessage(apierror.New(apierror.InvalidArgument,
			"binding=%d must be nonzero, and instance must be UTF-8 with length=%d at most %d", request.Binding, len(request.Instance), maxNameLength)))
		return
	}
	message := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Bind{Bind: &wirev1.BindRequest{Device: s.identity, Service: request.Service}}}
	s.relay(requestID, control.NeedNothing, message, func(reply *wirev1.ControllerMessage) *wirev1.EdgeMessage {
		granted := reply.GetBind()
		if err := s.server.circuits.Bind(&s.device, &wirev1.Presence{
			ServiceId: granted.GetServiceId(), HostId: s.identity.IdentityId, HostKey: s.identity.PublicKey,
			Instance: request.Instance, Binding: request.Binding,
		}, granted.GetIndex()); err != nil {
			return newErrorMessage(err)
		}
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Bind{Bind: granted}}
	})
}

// relay sends request to a controller, and answers the device with the error or
// with the result of convert.
func (s *session) relay(requestID uint64, need control.Need, request *wirev1.RouterMessage, convert func(*wirev1.ControllerMessage) *wirev1.EdgeMessage) {
	if s.requestCount.Add(1) > maxRequestCount {
		s.requestCount.Add(-1)
		s.reply(requestID, newErrorMessage(&apierror.Error{
			Code: apierror.Overloaded, Message: "the device has too many pending requests", RetryAfter: 100 * time.Millisecond,
		}))
		return
	}
	s.server.pool.Call(control.Call{
		Need: need, MinIndex: request.GetLookup().GetMinIndex(),
		NewRequest: func(ids.Controller) *wirev1.RouterMessage { return &wirev1.RouterMessage{Body: request.Body} },
		Finish: func(_ ids.Controller, reply *wirev1.ControllerMessage) {
			s.requestCount.Add(-1)
			if failure := reply.GetError(); failure != nil {
				s.reply(requestID, newErrorMessage(apierror.FromProto(failure)))
			} else {
				s.reply(requestID, convert(reply))
			}
		},
	})
}

func (s *session) reply(requestID uint64, message *wirev1.EdgeMessage) {
	message.RequestId = requestID
	s.SendMessage(message)
}

func newErrorMessage(err error) *wirev1.EdgeMessage {
	return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Error{Error: apierror.ToProto(err)}}
}
