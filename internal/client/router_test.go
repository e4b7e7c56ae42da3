package client

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	testService         = "wms"
	testServiceID       = 5
	testTokenLifetime   = 10 * time.Minute
	controllerRoundTrip = 70 * time.Millisecond
)

var (
	testEpoch  = time.Unix(1_800_000_000, 0)
	testRoot   = must(pki.NewRoot(testEpoch))
	testIssuer = must(testRoot.IssueController(1, "east", nil, testEpoch))
	testKey    = token.SigningKey{ID: token.KeyID{Controller: 1, Key: 1}, Private: testIssuer.SigningKey(1)}
	testKeySet = &wirev1.KeySet{Keys: []*wirev1.PublicSigningKey{{ControllerId: 1, KeyId: 1, PublicKey: testKey.Private[32:]}}}
	certified  = must(token.CertifyKeySet(testIssuer, testKeySet))
)

// testController holds what the scripted routers share.
type testController struct {
	index  uint64
	isDown bool
	// listsService says whether tokens list the service.
	listsService bool
	// leaseAge is that of the controller that answers a login.
	leaseAge        time.Duration
	directory       *apiv1.Directory
	directoryDigest uint64
	requiredRootID  uint64
	// intercept, if set, may replace the answer to a request.
	intercept func(*wirev1.DeviceMessage) *wirev1.EdgeMessage
	// received holds every message from a device.
	received    []*wirev1.DeviceMessage
	terminators []*testTerminator
	// closeFlags holds the flags of every CloseChannel from a device.
	closeFlags []protocol.Flags
	// circuits is indexed by sequence - 1.
	circuits []*testCircuit
	// lostBinding, unless 0, is a listener whose circuits are lost as soon as they open.
	lostBinding ids.Binding
}

type testTerminator struct {
	conn      *testConn
	binding   ids.Binding
	statement []byte
}

type testCircuit struct {
	conn    *testConn
	channel uint64
	binding ids.Binding
}

func (n *testNetwork) getTime() time.Time { return testEpoch.Add(time.Duration(n.now)) }

func (n *testNetwork) countReceived(matches func(*wirev1.DeviceMessage) bool) (count int) {
	for _, message := range n.received {
		if matches(message) {
			count++
		}
	}
	return count
}

func (n *testNetwork) closeConn(c *testConn) {
	c.isClosed = true
	n.terminators = slices.DeleteFunc(n.terminators, func(bound *testTerminator) bool { return bound.conn == c })
}

func (c *testConn) reply(requestID uint64, message *wirev1.EdgeMessage) {
	message.RequestId = requestID
	c.sendDown(protocol.FrameMessage, 0, encodeMessage(message))
}

func (c *testConn) closeChannel(channel uint64, err error, isUnsent bool) {
	c.reply(0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Close{Close: &wirev1.CloseChannel{Channel: channel, Error: apierror.ToProto(err), IsUnsent: isUnsent}}})
}

// reportLostEgress gives the verdict of an ingress on each circuit whose listener has no other egress than lost.
func (n *testNetwork) reportLostEgress(lost *testRouter) {
	for _, circuit := range n.circuits {
		hasEgress := slices.ContainsFunc(n.terminators, func(bound *testTerminator) bool { return bound.binding == circuit.binding && bound.conn.router != lost })
		if !hasEgress && circuit.conn.router != lost && !circuit.conn.isClosed {
			failed := &wirev1.RouteFailed{Channel: circuit.channel, Route: uint32(protocol.RouteBoth)}
			circuit.conn.reply(0, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_RouteFailed{RouteFailed: failed}})
		}
	}
}

func newErrorMessage(err error) *wirev1.EdgeMessage {
	return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Error{Error: apierror.ToProto(err)}}
}

func (n *testNetwork) handleFrame(c *testConn, frameType protocol.FrameType, flags protocol.Flags, payload []byte) {
	switch frameType {
	case protocol.FrameChannel:
		n.forwardSegment(c, flags, payload)
	case protocol.FrameRouted:
		n.returnSegment(c, flags, payload)
	default:
		message := new(wirev1.DeviceMessage)
		n.requireNoError(message.UnmarshalVT(payload))
		n.received = append(n.received, message)
		if message.GetClose() != nil {
			n.closeFlags = append(n.closeFlags, flags)
		}
		n.handleMessage(c, message)
	}
}

func (n *testNetwork) forwardSegment(c *testConn, flags protocol.Flags, payload []byte) {
	var channel protocol.ChannelHeader
	segment := must(channel.Parse(payload))
	c.lastChannel = max(c.lastChannel, channel.Channel)
	if channel.IsOpen && channel.Binding == n.lostBinding {
		c.closeChannel(channel.Channel, apierror.CircuitLost, false)
		return
	}
	index := slices.IndexFunc(n.circuits, func(each *testCircuit) bool { return each.conn == c && each.channel == channel.Channel })
	if index < 0 && channel.IsOpen && !channel.IsRepeat {
		if !slices.ContainsFunc(n.terminators, func(bound *testTerminator) bool { return bound.binding == channel.Binding }) {
			c.closeChannel(channel.Channel, apierror.Rejected, true)
			return
		}
		index = len(n.circuits)
		n.circuits = append(n.circuits, &testCircuit{c, channel.Channel, channel.Binding})
	}
	egress := slices.IndexFunc(n.terminators, func(bound *testTerminator) bool { return index >= 0 && bound.binding == n.circuits[index].binding })
	if egress < 0 {
		return
	}
	bound := n.terminators[egress]
	credentials := c.device.Credentials()
	header := protocol.Header{
		Path: must(protocol.NewPath(slices.Compact([]ids.Router{c.router.id, bound.conn.router.id})...)), Kind: protocol.KindSegment, Binding: bound.binding,
		Identity: ids.Identity(credentials.ID), KeyPrefix: token.KeyPrefix(credentials.PublicKey()), Sequence: uint64(index + 1),
	}
	if channel.IsOpen {
		header.Kind = protocol.KindOpen
	}
	bound.conn.sendDown(protocol.FrameRouted, flags, append(header.Append(nil), segment...))
}

func (n *testNetwork) returnSegment(c *testConn, flags protocol.Flags, payload []byte) {
	var header protocol.Header
	body := must(header.Parse(payload))
	if header.Kind == protocol.KindMessage {
		request := new(wirev1.CircuitMessage)
		n.requireNoError(request.UnmarshalVT(body))
		reply := header.NewReply(protocol.KindMessage)
		audited := &wirev1.CircuitMessage{RequestId: request.RequestId, Body: &wirev1.CircuitMessage_AuditReply{AuditReply: &wirev1.AuditReply{}}}
		c.sendDown(protocol.FrameRouted, 0, append(reply.Append(nil), encodeMessage(audited)...))
	} else if circuit := n.circuits[header.Sequence-1]; !circuit.conn.isClosed {
		channel := protocol.ChannelHeader{Channel: circuit.channel}
		circuit.conn.sendDown(protocol.FrameChannel, flags, append(channel.Append(nil), body...))
	}
}

func (n *testNetwork) handleMessage(c *testConn, message *wirev1.DeviceMessage) {
	hasController := !n.isDown && !c.router.lacksController
	switch {
	case message.GetPing() != nil:
		welcome := &wirev1.Welcome{Beacon: &wirev1.Beacon{TimeMs: n.getTime().UnixMilli()}, HasController: hasController, DirectoryDigest: n.directoryDigest}
		welcome.RequiredRootId = n.requiredRootID
		c.reply(message.RequestId, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Welcome{Welcome: welcome}})
	case message.GetUnbind() != nil:
		n.removeTerminator(c, ids.Binding(message.GetUnbind().Binding))
	case message.GetPresent() != nil:
		c.token = message.GetPresent().Token
	case message.RequestId == 0:
	case message.GetResolve() != nil && c.isLoggingIn:
		c.heldResolves = append(c.heldResolves, func() { n.handleMessage(c, message) })
	case message.GetResolve() != nil && len(n.terminators) > 0 && !message.GetResolve().SkipCache:
		c.reply(message.RequestId, n.decide(c, message))
	case !hasController:
		c.reply(message.RequestId, newErrorMessage(apierror.Unavailable))
	default:
		c.isLoggingIn = c.isLoggingIn || message.GetLogin() != nil
		n.schedule(controllerRoundTrip, func() {
			if c.isClosed {
				return
			}
			c.reply(message.RequestId, n.decide(c, message))
			if message.GetLogin() != nil {
				c.isLoggingIn = false
				for ; len(c.heldResolves) > 0; c.heldResolves = c.heldResolves[1:] {
					c.heldResolves[0]()
				}
			}
		})
	}
}

func (n *testNetwork) removeTerminator(c *testConn, id ids.Binding) {
	n.terminators = slices.DeleteFunc(n.terminators, func(bound *testTerminator) bool { return bound.conn == c && bound.binding == id })
}

func (n *testNetwork) decide(c *testConn, message *wirev1.DeviceMessage) *wirev1.EdgeMessage {
	if n.intercept != nil {
		if reply := n.intercept(message); reply != nil {
			return reply
		}
	}
	if c.router.isForbidden {
		return newErrorMessage(&apierror.Error{Code: apierror.PermissionDenied, Reason: apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN})
	}
	switch body := message.Body.(type) {
	case *wirev1.DeviceMessage_Login:
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Login{Login: n.issueSession(c.device.Credentials(), body.Login)}}
	case *wirev1.DeviceMessage_Keys:
		return n.answerKeys(body.Keys)
	case *wirev1.DeviceMessage_Bind:
		return n.bind(c, body.Bind)
	case *wirev1.DeviceMessage_Resolve:
		if c.router.lacksLinks {
			return newErrorMessage(apierror.NoPath)
		}
		return n.offer(c.device.Credentials(), body.Resolve)
	case *wirev1.DeviceMessage_Lookup:
		return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Lookup{Lookup: &wirev1.LookupReply{View: must(proto.Marshal(n.directory))}}}
	}
	return newErrorMessage(apierror.Unavailable)
}

func (n *testNetwork) issueSession(credentials *pki.Credentials, login *wirev1.LoginRequest) *wirev1.LoginReply {
	issued := token.Session{
		ClusterID: credentials.ClusterID, IdentityID: ids.Identity(credentials.ID), IdentityName: credentials.Name, PublicKey: credentials.PublicKey(),
		IssuedAt: n.getTime(), ExpiresAt: n.getTime().Add(testTokenLifetime), IsStaff: login.IdToken != "", Nonce: login.Nonce, KeySetHash: token.HashKeySet(testKeySet),
	}
	if n.listsService {
		issued.ServiceIDs = []ids.Service{testServiceID}
	}
	key, keySet := testKey, certified
	if n.revokedKey != nil {
		key = *n.revokedKey
		keys := &wirev1.KeySet{Keys: []*wirev1.PublicSigningKey{testKeySet.Keys[0], {ControllerId: 1, KeyId: key.ID.Key, PublicKey: key.Private[32:]}}}
		keySet = must(token.CertifyKeySet(testIssuer, keys))
		issued.KeySetHash = token.HashKeySet(keys)
	}
	reply := &wirev1.LoginReply{Token: must(token.IssueSession(key, issued)), LifetimeMs: uint32(testTokenLifetime.Milliseconds()), Index: n.index, KeySet: keySet}
	reply.LeaseAgeMs = uint32(n.leaseAge.Milliseconds())
	if login.WithView {
		reply.View = newViewMessage(n.index, testService).GetLookup()
	}
	return reply
}

func newViewMessage(index uint64, service string) *wirev1.EdgeMessage {
	encoded := encodeMessage(&wirev1.ServiceView{Services: []*wirev1.ServiceEntry{{Name: service}}})
	return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Lookup{Lookup: &wirev1.LookupReply{Index: index, Digest: token.HashView(encoded), View: encoded}}}
}

func (n *testNetwork) answerKeys(request *wirev1.KeysRequest) *wirev1.EdgeMessage {
	statement := &wirev1.TimeStatement{Nonce: request.Nonce, TimeMs: n.getTime().UnixMilli(), KeySetHash: token.HashKeySet(testKeySet)}
	return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Keys{Keys: &wirev1.KeysReply{Time: token.SignTimeStatement(testKey, testIssuer.ClusterID, statement), KeySet: certified}}}
}

func (n *testNetwork) bind(c *testConn, request *wirev1.BindRequest) *wirev1.EdgeMessage {
	statement := token.Encode(token.SignListenerStatement(testKey, testIssuer.ClusterID, &wirev1.ListenerStatement{
		ServiceId: testServiceID, ServiceName: testService, HostId: c.device.Credentials().ID, Binding: request.Binding,
		HandshakeKey: request.HandshakeKey, ExpiryMs: n.getTime().Add(20 * time.Minute).UnixMilli(), Index: n.index,
	}))
	n.removeTerminator(c, ids.Binding(request.Binding))
	n.terminators = append(n.terminators, &testTerminator{c, ids.Binding(request.Binding), statement})
	return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Bind{Bind: &wirev1.BindReply{ServiceId: testServiceID, Statement: statement}}}
}

// offer ranks listeners by age.
func (n *testNetwork) offer(credentials *pki.Credentials, resolve *wirev1.Resolve) *wirev1.EdgeMessage {
	if len(n.terminators) == 0 {
		return newErrorMessage(apierror.New(apierror.NoTerminator, "no host"))
	}
	offer := &wirev1.Offer{ServiceId: testServiceID, Index: n.index, IsWatched: n.watchesOffers}
	for _, bound := range n.terminators {
		if !slices.ContainsFunc(offer.Listeners, func(listed *wirev1.OfferedListener) bool { return ids.Binding(listed.Binding) == bound.binding }) {
			offer.Listeners = append(offer.Listeners, &wirev1.OfferedListener{Binding: uint64(bound.binding), Statement: bound.statement, Weight: 1, Rank: uint32(len(offer.Listeners)), IsRetained: bound.conn.router.state == routerUnreachable})
		}
	}
	if resolve.SkipCache && !n.listsService {
		offer.Grant = token.Encode(token.SignGrantStatement(testKey, testIssuer.ClusterID, &wirev1.Grant{
			IdentityId: credentials.ID, PublicKey: credentials.PublicKey(), ServiceId: testServiceID, ExpiryMs: n.getTime().Add(testTokenLifetime).UnixMilli(),
		}))
	}
	return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Offer{Offer: offer}}
}
