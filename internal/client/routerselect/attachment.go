package routerselect

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Attachment is one connection to a router, from its first packet to its end.
// The ingress role and all listeners share it.
type Attachment struct {
	selector *Selector
	router   *router
	state    attachmentState
	// expectedBy is when an unfinished attempt stops delaying attempts at other routers. usedAt is when the connection
	// was last needed, or 0.
	expectedBy, usedAt clock.Instant
	// conn and routerID are set by HandleConnected.
	conn     protocol.Conn
	routerID ids.Router
	// certificateExpiry is read before the handshake, so the certificate that the router saw ends no earlier.
	certificateExpiry time.Time
	keepalive
	slowness

	// welcome is the last one, or nil. beacon is the last that any had, and arrived at beaconAt on Loop.Clock.
	welcome  *wirev1.Welcome
	beacon   *wirev1.Beacon
	beaconAt clock.Instant
	// needsController says that a request that cannot wait has failed for want of one, last at controllerNeededAt.
	needsController    bool
	controllerNeededAt clock.Instant
	// confirmBy is when the router must have confirmed the session for which the device waits, or 0.
	confirmBy clock.Instant
	// sessionMissingAt is the first of the consecutive Welcomes in which a standby with a controller lacked the session, or 0.
	// isSessionRefused says that this has lasted protocol.DeviceCloseTimeout, which is the only sign that policy forbids a standby.
	sessionMissingAt clock.Instant
	isSessionRefused bool
	// forwardedAt is when the router last passed on a segment, or another router's notice.
	forwardedAt clock.Instant
	// Until avoidedUntil the device prefers any other router.
	avoidedUntil clock.Instant
	// healthCheck spaces the resolves that test a router before it becomes the ingress, and hasOffered is their outcome.
	healthCheck reconcile.Retry
	hasOffered  bool
	// tokenSerial numbers the token that the router holds, or 0.
	tokenSerial uint32

	// load is the router's level.
	load overload.Limit
	// saturatedAt is when load first deferred a dial, or 0 if one has since met no level. A deferral from spillAt on
	// makes the device leave.
	saturatedAt, spillAt clock.Instant

	lastRequestID    uint64
	requests         ordered.Map[uint64, *request]
	timeoutDoublings int
	// CircuitCount and BindingCount count what keeps the connection open. The dialer and the binder maintain them.
	CircuitCount, BindingCount int
}

// Router returns the name and the address of the router. It is safe for concurrent use.
func (a *Attachment) Router() pki.RouterAddress { return a.router.RouterAddress }

// RouterID returns the ID that the router's certificate names, or 0 before HandleConnected.
func (a *Attachment) RouterID() ids.Router { return a.routerID }

// RouterAddress is Router without a copy. The result is immutable.
func (a *Attachment) RouterAddress() *pki.RouterAddress { return &a.router.RouterAddress }

// Conn returns the connection, or nil before HandleConnected.
func (a *Attachment) Conn() protocol.Conn { return a.conn }

// Welcome returns the router's last one, or nil.
func (a *Attachment) Welcome() *wirev1.Welcome { return a.welcome }

// Beacon returns the last one, or nil, and when it arrived on Loop.Clock.
func (a *Attachment) Beacon() (*wirev1.Beacon, clock.Instant) { return a.beacon, a.beaconAt }

// DiscardBeacon follows a controller's refusal of the beacon.
func (a *Attachment) DiscardBeacon() { a.beacon = nil }

// CertificateExpiry returns a time at which the certificate that the router saw is still valid.
func (a *Attachment) CertificateExpiry() time.Time { return a.certificateExpiry }

// Load returns the router's level, from which each new dial takes.
func (a *Attachment) Load() *overload.Limit { return &a.load }

// ComputeDistanceTier returns BindRequest.distance_tier.
func (a *Attachment) ComputeDistanceTier() uint32 {
	if a.router.roundTrip == 0 {
		return 0
	}
	return uint32(computeTier(a.router.roundTrip)) + 1
}

// HandleConnected reports the end of the TLS handshake with the router whose certificate names routerID.
func (a *Attachment) HandleConnected(now clock.Instant, routerID ids.Router, conn protocol.Conn) {
	if a.state != stateHandshaking {
		conn.Close()
		return
	}
	a.conn = conn
	a.routerID = routerID
	a.detectorConfig = liveness.Config{IdleInterval: protocol.DeviceKeepalive, MinMargin: probeMargin, CloseTimeout: protocol.DeviceCloseTimeout}
	a.detector = liveness.NewDetector(&a.detectorConfig, now)
	a.detector.Latency.Observe(a.router.roundTrip)
	a.timer.Fire = a.handleTimer
	a.sendPing(now)
}

// HandleMessage takes a message from the router. An error must go to HandleViolation.
func (a *Attachment) HandleMessage(now clock.Instant, message *wirev1.EdgeMessage) error {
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
			a.selector.Invalidate(now)
		}
	case *wirev1.EdgeMessage_Load:
		a.handleLoad(now, body.Load)
	}
	a.finishRequest(now, message)
	return nil
}

// HandleViolation ends a connection on which the router has sent an invalid frame, or its last error.
func (a *Attachment) HandleViolation(now clock.Instant, cause error) {
	a.Disconnect(now, cause)
	a.selector.handleRemoval(now, a.router, cause)
}

func (a *Attachment) handleWelcome(now clock.Instant, requestID uint64, welcome *wirev1.Welcome) {
	s := a.selector
	if answersNewestPing := requestID != 0 && requestID == a.pingID; answersNewestPing {
		a.recordBacklog(now)
		a.pingID, a.replaceAt = 0, 0
		a.router.natTimeout.recordAnswer(a.silenceBeforePing)
		// The bound keeps one pause of the router from slowing detection for minutes.
		sample := min(now.Sub(a.pingedAt), 2*a.detector.Timeout(now))
		a.scorePing(now, welcome)
		a.detector.Latency.Observe(sample)
		s.recordRoundTrip(now, a.router, min(sample, a.router.roundTrip))
	}
	if a.state == stateHandshaking {
		// The next reconcile raises the state.
		a.state = stateSilent
		a.recoveredAt = now
		a.router.retry.Err = nil
		a.router.handshakeCount = 0
		a.router.natTimeout.recordConnection(now)
		if !welcome.GetDraining() {
			a.usedAt = now
		}
	}
	previous := a.welcome
	a.welcome = welcome
	if welcome.GetMaxKeepaliveMs() != previous.GetMaxKeepaliveMs() {
		a.drawIdleInterval()
	}
	s.config.HandleEvent(now, WelcomeReceived{Attachment: a, Previous: previous})
	a.checkStandbySession(now)
	a.updateSlowness(now)
	// Leases end at every router together, so only a device that keeps asking searches for a valid one.
	isLeaseUnneeded := welcome.GetHasController() && now.Sub(a.controllerNeededAt) >= LingerTime
	a.needsController = a.needsController && !a.hasController() && !isLeaseUnneeded
	if welcome.GetBeacon() != nil {
		a.beacon = welcome.Beacon
		a.beaconAt = s.Clock.Now()
		s.config.HandleEvent(now, BeaconReceived{Attachment: a})
	}
	if a == s.ingress || s.ingress == nil {
		s.directory.observeDigest(s, now, welcome.GetDirectoryDigest())
	}
	s.Invalidate(now)
}

func (a *Attachment) sendMessage(message *wirev1.DeviceMessage) {
	a.conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, message)
}

// PresentToken gives the router the session, unless it has it.
func (a *Attachment) PresentToken() {
	if token, serial := a.selector.needs.GetResumptionToken(); token != "" && a.tokenSerial != serial {
		a.tokenSerial = serial
		a.sendMessage(&wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Present{Present: &wirev1.Present{Token: token}}})
	}
}

// RecordToken records that the router holds the token that serial numbers, because it has relayed its login.
func (a *Attachment) RecordToken(serial uint32) { a.tokenSerial = serial }

// Disconnect ends a. A nil cause means that nothing needs it, and is not a failure of its router.
func (a *Attachment) Disconnect(now clock.Instant, cause error) {
	s := a.selector
	if a.state == stateClosed {
		return
	}
	s.removeAttachment(now, a, cause)
	a.state = stateClosed
	s.Timers.Cancel(&a.timer)
	if a.conn != nil {
		a.conn.Close()
	}
	for _, pending := range a.requests.CloneValues() {
		pending.finish(now, nil, failure.ErrMoved)
	}
	s.config.HandleEvent(now, Disconnected{Attachment: a})
	s.Invalidate(now)
}
