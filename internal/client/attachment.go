package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// requestTimeout exceeds the time in which a router tries every controller. It doubles after each expiry, at most maxDoublings times.
	requestTimeout = 15 * time.Second
	maxDoublings   = 4
	// maxRequestCount is the window of unanswered binds and resumptions on one connection.
	maxRequestCount = 32
)

// Attachment is one connection to a router, from its first packet to its end.
// The ingress role and all listeners share it.
type Attachment struct {
	machine *Machine
	router  *router
	state   attachmentState
	// expectedBy is when an unfinished attempt stops delaying attempts at other routers. usedAt is when the connection was last needed, or 0.
	expectedBy, usedAt clock.Instant
	// conn and routerID are set by HandleConnected.
	conn     protocol.Conn
	routerID ids.Router
	// certificateExpiry is read before the handshake, so the certificate that the router saw ends no earlier.
	certificateExpiry time.Time
	keepalive

	// welcome is the last one, or nil. beacon is the last that any had, and arrived at beaconAt on Config.Clock.
	welcome  *wirev1.Welcome
	beacon   *wirev1.Beacon
	beaconAt clock.Instant
	// needsController says that a request that cannot wait has failed for want of one, last at controllerNeededAt.
	needsController    bool
	controllerNeededAt clock.Instant
	// confirmBy is when the router must have confirmed the session for which the device waits, or 0.
	confirmBy clock.Instant
	// sessionMissingAt is the first of the consecutive Welcomes in which a standby with a controller lacked the session, or 0.
	// isSessionRefused says that this has lasted closeTimeout, which is the only sign that policy forbids a standby.
	sessionMissingAt clock.Instant
	isSessionRefused bool
	// forwardedAt is when the router last passed on a segment, or another router's notice.
	forwardedAt clock.Instant
	// Until avoidedUntil the device prefers any other router.
	avoidedUntil clock.Instant
	// healthCheck spaces the resolves that test a router before it becomes the ingress, and hasOffered is their outcome.
	healthCheck retry
	hasOffered  bool
	// keysRetry spaces the requests for the key set that welcome announces.
	keysRetry retry
	// tokenSerial is the session.serial of the token that the router holds, or 0.
	tokenSerial uint32

	// load is the router's level, and listenerLoads holds those of the listeners behind it.
	load          overload.Limit
	listenerLoads map[uint64]*listenerLoad
	// saturatedAt is when load first deferred a dial, or 0 if one has since met no level. A deferral from spillAt on makes the device leave.
	saturatedAt, spillAt clock.Instant

	lastRequestID, lastChannel uint64
	requests                   ordered.Map[uint64, *request]
	timeoutDoublings           int
	channels                   ordered.Map[uint64, *Channel]
	// bindingCount counts the bindings that keep the connection open. queuedBinds wait for the window of requests.
	bindingCount int
	queuedBinds  fifo.Queue[*binding]
}

// replyHandler receives a reply, or the error that replaces it.
type replyHandler func(now clock.Instant, reply *wirev1.EdgeMessage, err error)

type request struct {
	// followsIngress says that any router could answer the request.
	followsIngress bool
	timeout        clock.Timer
	finish         replyHandler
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
	a.detectorConfig = liveness.Config{IdleInterval: protocol.DeviceKeepalive, MinMargin: probeMargin, CloseTimeout: closeTimeout}
	a.detector = liveness.NewDetector(&a.detectorConfig, now)
	a.detector.Latency.Observe(a.router.roundTrip)
	a.timer.Fire = a.handleTimer
	a.sendPing(now)
}

// HandleDisconnect reports that a connection, or the attempt to open it, has failed.
func (m *Machine) HandleDisconnect(now clock.Instant, a *Attachment, cause error) {
	a.disconnect(now, cause)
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
		var header protocol.ChannelHeader
		payload, err = header.Parse(payload)
		if channel := a.channels.Get(header.Channel); err == nil && channel != nil {
			channel.handleSegment(now, header.Route, flags, payload)
		}
	case protocol.FrameRouted:
		a.checksRepaidAt = 0
		// The router passes on what others sent, so an invalid frame is not its fault.
		_ = m.endpoint.HandleRouted(now, flags, payload)
	case protocol.FrameMessage:
		err = a.handleMessage(now, payload)
	}
	if err != nil {
		a.disconnect(now, err)
		m.selection.handleRemoval(now, a.router, err)
	}
	m.finishInput(now)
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
	case *wirev1.EdgeMessage_Routed, *wirev1.EdgeMessage_RouteFailed, *wirev1.EdgeMessage_Close:
		if channel := a.channels.Get(cmp.Or(message.GetRouted().GetChannel(), message.GetRouteFailed().GetChannel(), message.GetClose().GetChannel())); channel != nil {
			channel.handleNotice(now, message)
		}
	case *wirev1.EdgeMessage_Unbound, *wirev1.EdgeMessage_Rebind:
		if l := m.listeners.Get(ids.Binding(cmp.Or(message.GetUnbound().GetBinding(), message.GetRebind().GetBinding()))); l != nil && l.bindings.Has(a) {
			l.bindings.Get(a).handleNotice(now, message)
		}
	case *wirev1.EdgeMessage_Reachability:
		if a != m.selection.ingress {
			a.markUnreachableCircuits(now, body.Reachability)
		}
		for _, t := range m.targets.Select(func(t *target) bool {
			return a == m.selection.ingress && uint32(t.serviceID) == body.Reachability.GetServiceId()
		}) {
			t.setReachability(now, body.Reachability, true)
			m.invalidate(now)
		}
	case *wirev1.EdgeMessage_OfferOutdated:
		for _, t := range m.targets.Values() {
			if a == m.selection.ingress && uint32(t.serviceID) == body.OfferOutdated.GetServiceId() {
				t.offerState = offerOutdated
			}
		}
	case *wirev1.EdgeMessage_Load:
		a.handleLoad(now, body.Load)
	case *wirev1.EdgeMessage_LostRouters:
		m.endpoint.HandleLostRouters(now, body.LostRouters)
	}
	if pending := a.requests.Get(message.RequestId); pending != nil {
		pending.finish(now, message, a.convertError(now, message.GetError()))
	}
	return nil
}

func (a *Attachment) handleWelcome(now clock.Instant, requestID uint64, welcome *wirev1.Welcome) {
	m := a.machine
	if answersNewestPing := requestID != 0 && requestID == a.pingID; answersNewestPing {
		if a.isPingLate(now) {
			a.backlogEndsAt = now.Add(now.Sub(a.pingedAt))
		}
		a.pingID = 0
		// The bound keeps one pause of the router from slowing detection for minutes.
		sample := min(now.Sub(a.pingedAt), 2*a.detector.Timeout(now))
		a.detector.Latency.Observe(sample)
		m.selection.recordRoundTrip(now, a.router, min(sample, a.router.roundTrip))
	}
	if a.state == stateHandshaking {
		// The next reconcile raises the state.
		a.state = stateSilent
		a.recoveredAt = now
		a.router.retry.err = nil
		a.router.handshakeCount = 0
		if !welcome.GetDraining() {
			a.usedAt = now
		}
	}
	if welcome.GetKeySet().GetIndex() > a.welcome.GetKeySet().GetIndex() && m.endpoint.Trust().IsBehind(welcome.KeySet) {
		// All devices are told together.
		a.keysRetry.backgroundAt = now.Add(m.drawDuration(protocol.DeviceKeepalive, 0, 1))
	}
	if m.listeners.hasBeenDenied && welcome.GetViewIndex() > a.welcome.GetViewIndex() {
		a.retryDeniedBinds(now)
	}
	if s := &m.session; m.hasToken() && welcome.GetGrantIndex() > max(s.index, s.grantIndex) {
		// One write may concern every device, and a dial meanwhile gets a grant.
		s.grantIndex = welcome.GrantIndex
		s.refreshAt = min(s.refreshAt, m.config.Clock.Now().Add(m.drawDuration(attemptJitter, 1, 3)))
	}
	a.welcome = welcome
	a.checkStandbySession(now)
	// Leases end at every router together, so only a device that keeps asking searches for a valid one.
	isLeaseUnneeded := welcome.GetHasController() && now.Sub(a.controllerNeededAt) >= lingerTime
	a.needsController = a.needsController && !a.hasController() && !isLeaseUnneeded
	if welcome.GetBeacon() != nil {
		a.beacon = welcome.Beacon
		a.beaconAt = m.config.Clock.Now()
		m.renewal.checkCertificate(now, a)
	}
	m.view.announcedIndex = max(m.view.announcedIndex, welcome.GetViewIndex())
	if a == m.selection.ingress || m.selection.ingress == nil {
		m.directory.observeDigest(m, now, welcome.GetDirectoryDigest())
	}
	m.invalidate(now)
}

func (a *Attachment) sendMessage(message *wirev1.DeviceMessage) {
	a.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, message)
}

// sendRequest calls handle once, and keeps budget pending until then.
func (a *Attachment) sendRequest(now clock.Instant, budget *retry, message *wirev1.DeviceMessage, handle replyHandler) {
	m := a.machine
	a.lastRequestID++
	id := a.lastRequestID
	doublings := a.timeoutDoublings
	pending := &request{followsIngress: message.GetBind() == nil && message.GetPath() == nil}
	pending.finish = func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		a.requests.Delete(id)
		m.config.Timers.Cancel(&pending.timeout)
		budget.isPending = false
		handle(now, reply, err)
		m.invalidate(now)
	}
	pending.timeout.Fire = func(now clock.Instant) {
		a.timeoutDoublings = min(doublings+1, maxDoublings)
		pending.finish(now, nil, apierror.New(apierror.Unavailable, "router %q did not reply within %s", a.router.Name, requestTimeout<<doublings))
	}
	m.config.Timers.Schedule(&pending.timeout, now.Add(requestTimeout<<doublings))
	a.requests.Set(id, pending)
	message.RequestId = id
	budget.isPending = true
	a.sendMessage(message)
	delay := replyMargin
	if message.GetResolve() != nil {
		// The router's cache usually answers.
		delay = a.detector.Latency.Timeout(overdueMargin / 3)
	}
	a.expectBy(now, now.Add(max(delay, a.findAdmissionTimeout(now))))
}

// requireController reacts to the failure of a request that cannot wait. The
// device then leaves the router if its Welcome says that it has no controller.
func (a *Attachment) requireController(now clock.Instant, err error) {
	isUnanswered := errors.Is(err, apierror.Unavailable) || errors.Is(err, apierror.NotReady) || errors.Is(err, apierror.LeaseExpired) && a.machine.needsSessionNow()
	if isUnanswered && !errors.Is(err, errMoved) && a.isReady() {
		a.needsController, a.controllerNeededAt = true, now
		a.requestWelcome(now)
	}
}

// presentToken gives the router the session, unless it has it.
func (a *Attachment) presentToken() {
	if s := &a.machine.session; a.tokenSerial != s.serial && a.machine.hasResumptionToken() {
		a.tokenSerial = s.serial
		a.sendMessage(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Present{Present: &wirev1.Present{Token: s.token}}})
	}
}

// disconnect ends a. A nil cause means that nothing needs it, and is not a failure of its router.
func (a *Attachment) disconnect(now clock.Instant, cause error) {
	m := a.machine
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
		pending.finish(now, nil, errMoved)
	}
	for _, channel := range a.channels.CloneValues() {
		channel.handleLoss(now)
	}
	for _, l := range m.listeners.Values() {
		l.bindings.Delete(a)
		l.updateRouters(now)
	}
	m.listeners.isStale = true
	m.invalidate(now)
}
