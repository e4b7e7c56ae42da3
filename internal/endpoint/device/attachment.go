package device

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/fifo"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// hostKeepalive replaces protocol.DeviceKeepalive on a connection that carries a binding.
	hostKeepalive = 2 * time.Second
	// probeMargin is the least time beyond the round trip that the answer to a ping may take.
	// It can be short, because a device moves only if another router answers first.
	probeMargin = 100 * time.Millisecond
	// closeTimeout is how long a silent router keeps its connection. Others are tried long before.
	closeTimeout = 8 * time.Second
	// overdueMargin is the least silence of a router that causes a ping.
	overdueMargin = 60 * time.Millisecond
	// replyMargin is the least time after which the reply to a request or an open is late.
	replyMargin = 250 * time.Millisecond
	// A router that passes nothing on gets checkBurst such pings, and then one in each checkInterval.
	checkInterval = 2 * time.Second
	checkBurst    = 3
	// requestTimeout exceeds the time in which a router tries every controller. It doubles after each expiry.
	requestTimeout      = 15 * time.Second
	maxRequestDoublings = 4
	// maxRequestCount is the window of unanswered binds and resumptions on one connection.
	maxRequestCount = 32
)

// attachmentState is the stage of a connection. A ready one has its roles from routerSelector, and its health from isHealthy.
//
//	stateConnecting --TCP--> stateHandshaking --TLS, Welcome--> stateReady
//	any --disconnect--> stateClosed
type attachmentState uint8

const (
	stateConnecting attachmentState = iota
	stateHandshaking
	stateReady
	stateClosed
)

// Attachment is one connection to a router, from its first packet to its end.
// The ingress role and all listeners share it.
type Attachment struct {
	machine *Machine
	router  *router
	state   attachmentState
	// isPolled says that a host wants this router back at once.
	isPolled bool
	// conn, routerID and certificateExpiry, which the router saw, are set by HandleConnected.
	conn              protocol.Conn
	routerID          ids.Router
	certificateExpiry time.Time
	// expectedBy is when an unfinished attempt stops delaying attempts at other routers.
	expectedBy clock.Instant
	// healthyAt is when the attachment last became ready or recovered, and usedAt when it was last needed, or 0.
	healthyAt, usedAt clock.Instant

	timer          clock.Timer
	detector       liveness.Detector
	detectorConfig liveness.Config
	// isSuspect follows the detector, since suspectAt. isAwaited says that
	// something that the router should have sent is overdue.
	isSuspect, isAwaited bool
	suspectAt            clock.Instant
	// pingID is the newest ping, sent at pingedAt, or 0 once it is answered.
	pingID   uint64
	pingedAt clock.Instant
	// checksRepaidAt is when the router may again get checkBurst pings.
	checksRepaidAt clock.Instant
	// announced holds the settings of the last ping.
	announced pingSettings

	// welcome is the last one, or nil. beacon is the last that any had, and arrived at beaconAt on Config.Clock.
	welcome  *wirev1.Welcome
	beacon   *wirev1.Beacon
	beaconAt clock.Instant
	// needsController says that a request that cannot wait has failed for want of one.
	needsController bool
	// forwardedAt is when the router last passed on a segment, or another router's notice. Until avoidedUntil the device prefers any other.
	forwardedAt, avoidedUntil clock.Instant
	// healthCheck spaces the resolves that test a router before it becomes the ingress, and hasOffered is their outcome.
	healthCheck retry
	hasOffered  bool
	// tokenSerial is the session.serial of the token that the router holds, or 0.
	tokenSerial uint32

	// load is the router's level, and listenerLoads holds those of the listeners behind it.
	load          overload.Limit
	listenerLoads map[ids.Binding]*listenerLoad
	// saturatedAt is when load first deferred a dial, or 0 if one has since met no level. A deferral from spillAt on makes the device leave.
	saturatedAt, spillAt clock.Instant

	lastRequestID, lastChannel uint64
	requests                   ordered.Map[uint64, *request]
	timeoutDoublings           int
	channels                   ordered.Map[uint64, *Channel]
	// bindingCount counts the bindings that keep the connection open.
	bindingCount int
	// blockedBindings holds the bindings whose bind waits for the window of requests.
	blockedBindings fifo.Queue[*binding]
}

type pingSettings struct {
	keepalive  time.Duration
	isWatching bool
}

// replyHandler receives a reply, or the error that replaces it.
type replyHandler func(now clock.Instant, reply *wirev1.EdgeMessage, err error)

type request struct {
	id       uint64
	deadline clock.Instant
	// followsIngress says that any router could answer the request.
	followsIngress bool
	handle         replyHandler
}

// Router returns the name and the address of the router. It is safe for concurrent use.
func (a *Attachment) Router() pki.RouterAddress { return a.router.RouterAddress }

// HandleConnected reports the end of the TLS handshake with the router whose certificate names routerID.
func (m *Machine) HandleConnected(now clock.Instant, a *Attachment, routerID ids.Router, conn protocol.Conn) {
	if a.state != stateHandshaking {
		conn.Close()
		return
	}
	a.conn = conn
	a.routerID = routerID
	a.certificateExpiry = m.readCertificateExpiry()
	a.detectorConfig = liveness.Config{IdleInterval: protocol.DeviceKeepalive, MinMargin: probeMargin, CloseTimeout: closeTimeout}
	a.detector = liveness.NewDetector(&a.detectorConfig, now)
	a.detector.Latency.Observe(a.router.roundTrip)
	a.timer.Fire = a.handleTimer
	a.sendPing(now)
	a.scheduleTimer()
}

// HandleDisconnect reports that a connection, or the attempt to open it, has failed.
func (m *Machine) HandleDisconnect(now clock.Instant, a *Attachment, cause error) {
	m.disconnect(now, a, cause)
	m.finishInput(now)
}

// HandleFrame takes a frame from the router, and does not retain payload.
func (m *Machine) HandleFrame(now clock.Instant, a *Attachment, frameType protocol.FrameType, flags protocol.Flags, payload []byte) {
	if a.state == stateClosed {
		return
	}
	a.recordReceipt(now, now)
	var err error
	switch frameType {
	case protocol.FrameChannel:
		err = a.handleChannelFrame(now, flags, payload)
	case protocol.FrameRouted:
		a.checksRepaidAt = 0
		// The router passes on what others sent, so an invalid frame is not its fault.
		_ = m.endpoint.HandleRouted(now, flags, payload)
	case protocol.FrameMessage:
		err = a.handleMessage(now, payload)
	}
	if err != nil {
		m.disconnect(now, a, err)
	}
	m.finishInput(now)
}

func (a *Attachment) handleChannelFrame(now clock.Instant, flags protocol.Flags, payload []byte) error {
	var header protocol.ChannelHeader
	segment, err := header.Parse(payload)
	if channel := a.channels.Get(header.Channel); err == nil && channel != nil {
		channel.handleSegment(now, header.Route, flags, segment)
	}
	return err
}

func (a *Attachment) handleMessage(now clock.Instant, payload []byte) error {
	m := a.machine
	message := new(wirev1.EdgeMessage)
	if err := message.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode a message: %w", err)
	}
	switch body := message.Body.(type) {
	case *wirev1.EdgeMessage_Error:
		if message.RequestId == 0 {
			return apierror.FromProto(body.Error)
		}
	case *wirev1.EdgeMessage_Welcome:
		a.handleWelcome(now, message.RequestId, body.Welcome)
	case *wirev1.EdgeMessage_Login:
		if !a.requests.Has(message.RequestId) {
			// The router has adopted the token of a login that the device gave up, and must be given the device's own again.
			a.tokenSerial = 0
			m.invalidate(now)
		}
	case *wirev1.EdgeMessage_Routed:
		if channel := a.channels.Get(body.Routed.GetChannel()); channel != nil {
			channel.handleRouted(body.Routed)
		}
	case *wirev1.EdgeMessage_RouteFailed:
		if channel := a.channels.Get(body.RouteFailed.GetChannel()); channel != nil {
			channel.handleRouteFailed(now, protocol.Route(min(body.RouteFailed.Route, uint32(protocol.RouteBoth))))
		}
	case *wirev1.EdgeMessage_Reachability:
		m.handleReachability(now, a, body.Reachability)
	case *wirev1.EdgeMessage_Close:
		if channel := a.channels.Get(body.Close.GetChannel()); channel != nil {
			channel.handleClose(now, body.Close)
		}
	case *wirev1.EdgeMessage_Unbound:
		if bound := m.findBinding(a, ids.Binding(body.Unbound.GetBinding())); bound != nil {
			bound.handleUnbound(now, body.Unbound.Error)
		}
	case *wirev1.EdgeMessage_Rebind:
		if bound := m.findBinding(a, ids.Binding(body.Rebind.GetBinding())); bound != nil {
			bound.refreshAt = now
			bound.listener.invalidate(now)
		}
	case *wirev1.EdgeMessage_Load:
		a.handleLoad(now, body.Load)
	case *wirev1.EdgeMessage_LostRouters:
		m.endpoint.HandleLostRouters(now, body.LostRouters)
	}
	if pending := a.requests.Get(message.RequestId); pending != nil {
		a.finishRequest(now, pending, message, m.convertError(now, a, message.GetError()))
	}
	return nil
}

func (a *Attachment) handleWelcome(now clock.Instant, requestID uint64, welcome *wirev1.Welcome) {
	m := a.machine
	if requestID != 0 && requestID == a.pingID {
		a.pingID = 0
		// The bound keeps one pause of the router from slowing detection for minutes.
		sample := min(now.Sub(a.pingedAt), 2*a.detector.Timeout(now))
		a.detector.Latency.Observe(sample)
		m.selection.recordRoundTrip(now, a.router, min(sample, a.router.roundTrip))
	}
	if a.state == stateHandshaking {
		a.state = stateReady
		a.healthyAt = now
		if !welcome.GetDraining() {
			a.usedAt = now
		}
		a.router.retry.err = nil
		a.router.handshakeCount = 0
	}
	a.welcome = welcome
	a.needsController = a.needsController && !a.hasController()
	if welcome.GetBeacon() != nil {
		a.beacon = welcome.Beacon
		a.beaconAt = m.config.Clock.Now()
		m.checkCertificate(now, a)
	}
	m.view.announcedIndex = max(m.view.announcedIndex, welcome.GetViewIndex())
	if a == m.selection.ingress || m.selection.ingress == nil {
		m.observeDirectoryDigest(now, welcome.GetDirectoryDigest())
	}
	m.invalidate(now)
}

func (a *Attachment) sendMessage(message *wirev1.DeviceMessage) {
	a.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, message)
}

// sendRequest calls handle once. A request that follows the ingress ends with errMoved when that changes.
func (a *Attachment) sendRequest(now clock.Instant, message *wirev1.DeviceMessage, followsIngress bool, handle replyHandler) {
	a.lastRequestID++
	message.RequestId = a.lastRequestID
	deadline := now.Add(requestTimeout << a.timeoutDoublings)
	a.requests.Set(message.RequestId, &request{id: message.RequestId, deadline: deadline, followsIngress: followsIngress, handle: handle})
	a.sendMessage(message)
	delay := replyMargin
	if message.GetResolve() != nil {
		// The router's cache usually answers.
		delay = a.detector.Latency.Timeout(overdueMargin / 3)
	}
	a.expectBy(now, now.Add(delay))
}

func (a *Attachment) finishRequest(now clock.Instant, pending *request, reply *wirev1.EdgeMessage, err error) {
	a.requests.Delete(pending.id)
	pending.handle(now, reply, err)
	a.machine.invalidate(now)
}

// requireController reacts to the failure of a request that cannot wait. The
// device then leaves the router if its Welcome says that it has no controller.
func (a *Attachment) requireController(now clock.Instant, err error) {
	isUnanswered := errors.Is(err, apierror.Unavailable) || errors.Is(err, apierror.NotReady)
	if isUnanswered && !errors.Is(err, errMoved) && a.state == stateReady {
		a.needsController = true
		a.requestWelcome(now)
	}
}

// presentToken gives the router the session, unless it has it.
func (a *Attachment) presentToken() {
	current := &a.machine.session
	if a.tokenSerial != current.serial && a.machine.hasToken() {
		a.tokenSerial = current.serial
		a.sendMessage(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Present{Present: &wirev1.Present{Token: current.token}}})
	}
}

// disconnect ends a. A nil cause means that nothing needs it, and is not a failure of its router.
func (m *Machine) disconnect(now clock.Instant, a *Attachment, cause error) {
	if a.state == stateClosed {
		return
	}
	m.selection.removeAttachment(now, a, cause)
	a.state = stateClosed
	m.config.Timers.Cancel(&a.timer)
	if a.conn != nil {
		a.conn.Close()
	}
	for _, pending := range a.requests.CloneValues() {
		a.finishRequest(now, pending, nil, errMoved)
	}
	for _, channel := range a.channels.CloneValues() {
		channel.handleLoss(now, cmp.Or[error](a.router.retry.err, errMoved))
	}
	for _, listener := range m.listeners.Values() {
		listener.removeBinding(now, a)
	}
	m.invalidate(now)
}
