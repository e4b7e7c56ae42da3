package device

import (
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxBeaconAge lets a login use the beacon of the last keepalive, and so take one round trip.
	maxBeaconAge = protocol.DeviceKeepalive + protocol.KeepaliveGrace/2
	// maxStaffRetryDelay bounds the backoff of a staff login. Routers end the circuits and binds
	// of staff who have no session protocol.DeviceKeepalive after an outage.
	maxStaffRetryDelay = protocol.DeviceKeepalive / 2
	// degradedLeaseAge shows a lost quorum, because a healthy controller renews its lease every second.
	degradedLeaseAge = 5 * time.Second
	// minRefreshDelay keeps a very short token from causing a loop of logins.
	minRefreshDelay = 250 * time.Millisecond
)

// Login is the outcome of one login or refresh attempt.
type Login struct {
	// Elapsed is the time since the attempt started.
	Elapsed time.Duration
	// Err is nil on success. The fields below are set only then.
	Err error
	// Token is the session's JWT. Do not log it.
	Token    string
	Lifetime time.Duration
	// Index is the log index at which the controller decided.
	Index uint64
}

type loginStep uint8

const (
	loginIdle loginStep = iota
	loginAwaitsIDToken
	loginNeedsBeacon
	// loginAwaitsBeacon lasts until the ingress has a fresh beacon, or has answered a ping without one.
	loginAwaitsBeacon
	loginAwaitsReply
)

// session holds the token. Its instants are on Config.Clock, so a device that
// wakes with an expired token logs in before it dials.
type session struct {
	issuedToken
	// serial numbers the tokens from 1.
	serial uint32
	// refreshAt is when the next login is due although nobody waits for it.
	refreshAt clock.Instant

	// isRefused says that a host has refused token, and that no login has ended since.
	isRefused bool
	// successor is nil, or a later token from a controller that was behind index.
	successor *issuedToken

	step loginStep
	// startedAt and idToken belong to the attempt in progress.
	startedAt clock.Instant
	idToken   string
	retry     retry
	waiting   waitList
}

// issuedToken is the content of a verified LoginReply.
type issuedToken struct {
	token      string
	index      uint64
	serviceIDs []ids.Service
	// grants list the services beyond those. Only a host verifies them.
	grants    [][]byte
	isStaff   bool
	expiresAt clock.Instant
}

// Connect ends once the device has an ingress and a session.
func (m *Machine) Connect(now clock.Instant, done func(error)) Cancel {
	return m.addOperation(now, &m.session.waiting, &m.session.retry, done)
}

// Reauthenticate is Connect with a new session.
func (m *Machine) Reauthenticate(now clock.Instant, done func(error)) Cancel {
	m.discardToken(now, m.session.serial)
	return m.Connect(now, done)
}

func (m *Machine) hasToken() bool {
	return m.session.token != "" && m.config.Clock.Now() < m.session.expiresAt
}

// renewToken follows a host's refusal of the token that serial numbers. A host is no authority
// for the token, which stays valid for other services, and for this one if the login fails.
func (t *target) renewToken(now clock.Instant, serial uint32) {
	if s := &t.machine.session; s.serial == serial {
		s.isRefused = true
		t.refusedSerial = serial
	}
	t.machine.invalidate(now)
}

func (t *target) awaitsLogin() bool {
	s := &t.machine.session
	return s.isRefused && t.refusedSerial == s.serial
}

// discardToken forgets the token that serial numbers, unless a later one has replaced it. It follows a controller's refusal.
func (m *Machine) discardToken(now clock.Instant, serial uint32) {
	if s := &m.session; s.serial == serial {
		s.token = ""
		s.successor = nil
		s.refreshAt = 0
	}
	m.invalidate(now)
}

// tokenRetry says that the last failure of one kind of request has caused a login.
type tokenRetry bool

// start discards the token that serial numbers if err refuses it, but not twice in a row. It reports whether it did.
func (r *tokenRetry) start(m *Machine, now clock.Instant, serial uint32, err error) bool {
	if *r = !*r && tokenRetry(isProofRefusal(err)); *r {
		m.discardToken(now, serial)
	}
	return bool(*r)
}

// findGrant returns the login's grant for service, or nil. It stands in for a grant that no controller is there to give.
func (s *session) findGrant(service ids.Service) []byte {
	for _, encoded := range s.grants {
		if grant := new(wirev1.Grant); secure.ParseUnverified(encoded, grant) && token.GrantsService(grant, service) {
			return encoded
		}
	}
	return nil
}

func (s *session) listsService(service ids.Service) bool {
	_, isListed := slices.BinarySearch(s.serviceIDs, service)
	return isListed
}

// needsSessionNow reports whether an application waits for something that needs a session.
func (m *Machine) needsSessionNow() bool {
	return len(m.session.waiting) > 0 || m.activeTargets.Len() > 0 || m.movingRemotes.Len() > 0 || m.needsFirstView()
}

func (m *Machine) reconcileSession(now clock.Instant) {
	s := &m.session
	ingress := m.selection.ingress
	if ingress == nil {
		return
	}
	if s.successor != nil && !m.hasToken() {
		m.adoptToken(s.successor)
	}
	hasToken := m.hasToken()
	if hasToken {
		s.waiting.succeed()
		for _, a := range m.selection.attachments {
			if a == ingress || a.channels.Len() > 0 {
				a.presentToken()
			}
		}
	}
	if s.step == loginIdle && m.isLoginDue(now, hasToken) {
		s.startedAt = m.config.Clock.Now()
		s.step = loginNeedsBeacon
		if m.config.NeedsIDToken {
			s.step = loginAwaitsIDToken
			m.output.FetchIDToken()
		}
	}
	if s.step == loginNeedsBeacon || s.step == loginAwaitsBeacon {
		m.sendLogin(now, ingress)
	}
}

func (m *Machine) isLoginDue(now clock.Instant, hasToken bool) bool {
	s := &m.session
	isStaffHostStarting := m.config.NeedsIDToken && m.listeners.startingCount > 0
	if s.isRefused || !hasToken && (m.needsSessionNow() || isStaffHostStarting) {
		return s.retry.isDue(m, now, true)
	}
	// A host needs no session, but only a login tells it to renew its certificate for a new CA.
	isInUse := m.listeners.Len() > 0 || len(m.view.watchers) > 0 || m.selection.ingress.channels.Len() > 0
	if !hasToken && !isInUse {
		return false
	}
	return m.pollDeadline(now, now.Add(s.refreshAt.Sub(m.config.Clock.Now()))) && s.retry.isDue(m, now, false)
}

// HandleIDToken answers Output.FetchIDToken.
func (m *Machine) HandleIDToken(now clock.Instant, idToken string, err error) {
	if m.isClosed {
		return
	}
	if err != nil {
		m.finishLogin(now, nil, apierror.New(apierror.Unauthenticated, "get an ID token: %v", err))
	} else {
		m.session.idToken = idToken
		m.session.step = loginNeedsBeacon
	}
	m.invalidate(now)
	m.finishInput(now)
}

func (m *Machine) sendLogin(now clock.Instant, ingress *Attachment) {
	s := &m.session
	beacon := ingress.beacon
	if beacon == nil || m.config.Clock.Now().Sub(ingress.beaconAt) >= maxBeaconAge {
		if s.step == loginNeedsBeacon {
			s.step = loginAwaitsBeacon
			ingress.requestWelcome(now)
		} else if ingress.pingID == 0 {
			ingress.needsController = true
			m.finishLogin(now, nil, apierror.New(apierror.Unavailable, "router %q has not reached a controller", ingress.router.Name))
		}
		return
	}
	credentials := m.Credentials()
	challenge := m.endpoint.Trust().NewChallenge()
	login := &wirev1.LoginRequest{
		Beacon: beacon, Signature: token.SignLogin(credentials.Key, credentials.ClusterID, ingress.routerID, beacon),
		IdToken: s.idToken, WithView: m.coverFirstView(), Nonce: challenge.Nonce, KeySetHash: challenge.KeySetHash, MinIndex: m.knownIndex,
	}
	usesCachedBeacon := ingress.beaconAt < s.startedAt.Add(-time.Second)
	s.step = loginAwaitsReply
	message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Login{Login: login}}
	ingress.sendRequest(now, message, true, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		if isProofRefusal(err) {
			ingress.beacon = nil
		}
		if errors.Is(err, errMoved) || (isProofRefusal(err) && usesCachedBeacon) {
			s.step = loginNeedsBeacon
			return
		}
		if err == nil {
			err = m.acceptLogin(ingress, challenge, reply.GetLogin())
		}
		if reply.GetLogin().GetRenewCertificate() {
			m.requestRenewal(time.UnixMilli(beacon.TimeMs), reply.GetLogin().RenewBeforeMs)
		}
		if err != nil && !m.hasToken() {
			ingress.requireController(now, err)
		}
		m.finishLogin(now, reply.GetLogin(), err)
	})
	// The router holds these until the login has confirmed the session.
	for _, active := range m.activeTargets.Values() {
		if len(active.offered) == 0 && !active.retry.isPending && !m.hasToken() {
			active.resolve(now, false)
		}
	}
}

func (m *Machine) acceptLogin(ingress *Attachment, challenge secure.Challenge, reply *wirev1.LoginReply) error {
	verified, err := m.endpoint.Trust().AcceptLogin(challenge, reply.GetToken(), reply.GetKeySet())
	if err != nil {
		return apierror.New(apierror.Unavailable, "router %q answered a login with an invalid token: %v", ingress.router.Name, err)
	}
	s := &m.session
	lifetime := time.Duration(reply.LifetimeMs) * time.Millisecond
	receivedAt := m.config.Clock.Now()
	issued := &issuedToken{
		token: reply.Token, index: reply.Index, serviceIDs: verified.ServiceIDs, grants: reply.Grants,
		isStaff: verified.IsStaff, expiresAt: receivedAt.Add(lifetime - lifetime/100),
	}
	s.refreshAt = receivedAt.Add(m.computeRefreshDelay(reply))
	ingress.router.forbidden = retry{}
	// A controller that is behind lacks the latest grants, so its token waits for the end of the one that has them.
	if m.hasToken() && !s.isRefused && reply.Index < s.index && !slices.Equal(verified.ServiceIDs, s.serviceIDs) {
		s.successor = issued
		return nil
	}
	m.adoptToken(issued)
	ingress.tokenSerial = s.serial
	return nil
}

func (m *Machine) adoptToken(issued *issuedToken) {
	s := &m.session
	s.issuedToken, s.successor = *issued, nil
	s.serial++
	m.knownIndex = max(m.knownIndex, issued.index)
	m.endpoint.SetToken(issued.token)
	m.removeExpiredTargets()
}

func (m *Machine) finishLogin(now clock.Instant, reply *wirev1.LoginReply, err error) {
	s := &m.session
	s.step = loginIdle
	s.idToken = ""
	s.isRefused = false
	s.retry.finish(m, now, err)
	if err != nil && m.config.NeedsIDToken && !isDenial(err) {
		s.retry.backgroundAt = max(s.retry.foregroundAt, min(s.retry.backgroundAt, now.Add(m.drawDuration(maxStaffRetryDelay, 0.5, 1))))
	}
	m.invalidate(now)
	outcome := Login{Elapsed: m.config.Clock.Now().Sub(s.startedAt), Err: err}
	if err == nil {
		outcome.Token = reply.Token
		outcome.Lifetime = time.Duration(reply.LifetimeMs) * time.Millisecond
		outcome.Index = reply.Index
	}
	m.output.ReportLogin(outcome)
	switch {
	case err == nil:
		m.acceptLoginView(reply.View)
	case !m.hasToken():
		m.failCalls(now, err)
		if isDenial(err) {
			for _, moving := range m.movingRemotes.CloneValues() {
				moving.failDetached(now, err)
			}
		}
	}
}

// computeRefreshDelay returns 35 to 48% of the token's lifetime, so that a device that
// loses every controller keeps a token for more than half of it. If the issuer has no
// quorum, the refresh comes no later than a uniform time at 70 to 95% of its lease,
// so that the last token outlasts the lease by as much as possible.
func (m *Machine) computeRefreshDelay(reply *wirev1.LoginReply) time.Duration {
	delay := m.drawDuration(time.Duration(reply.LifetimeMs)*time.Millisecond, 0.35, 0.48)
	age := time.Duration(reply.LeaseAgeMs) * time.Millisecond
	limit := time.Duration(reply.LeaseLimitMs) * time.Millisecond
	if age >= min(degradedLeaseAge, limit*2/5) && age < limit*7/10 {
		delay = min(delay, m.drawDuration(limit, 0.7, 0.95)-age)
	}
	return max(delay, minRefreshDelay)
}

// keyRefresh keeps cluster time and the signing keys current where logins do not.
type keyRefresh struct {
	retry retry
	// isRequested says that a signature named an unknown key.
	isRequested bool
}

func (m *Machine) requestKeys(now clock.Instant) {
	m.keys.isRequested = true
	m.invalidate(now)
}

func (m *Machine) reconcileKeys(now clock.Instant) {
	k := &m.keys
	ingress := m.selection.ingress
	isHosting := m.listeners.Len() > 0
	if ingress == nil || (!isHosting && !m.hasToken()) {
		return
	}
	trust := m.endpoint.Trust()
	maxAge := protocol.KeySetLifetime / 2
	if isHosting {
		maxAge = protocol.KeySetRefreshInterval - protocol.DeviceKeepalive
	}
	age := trust.Age()
	isForeground := k.isRequested || age >= protocol.KeySetLifetime
	if (age < maxAge && !isForeground) || !k.retry.isDue(m, now, isForeground) {
		return
	}
	challenge := trust.NewChallenge()
	k.isRequested = false
	k.retry.isPending = true
	message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Keys{Keys: &wirev1.KeysRequest{Nonce: challenge.Nonce, KeySetHash: challenge.KeySetHash}}}
	ingress.sendRequest(now, message, true, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		if err == nil {
			err = trust.AcceptKeys(challenge, reply.GetKeys())
		}
		if err != nil && trust.Age() >= protocol.KeySetLifetime/2 {
			ingress.requireController(now, err)
		}
		k.retry.finish(m, now, err)
	})
}
