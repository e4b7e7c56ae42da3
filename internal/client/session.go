package client

import (
	"errors"
	"fmt"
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
	// reauthenticationCount counts the calls of Reauthenticate that wait for a token after suspendedSerial.
	reauthenticationCount int
	suspendedSerial       uint32
	// refreshAt is when the next login is due although nobody waits for it.
	refreshAt clock.Instant

	// grantIndex is the greatest Welcome.grant_index that has made a login due.
	grantIndex uint64
	// refusers holds the targets whose host has refused token since the last login ended. A host is no
	// authority for the token, which stays valid for other services, and for these if the login fails.
	refusers []*target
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
	keyID      token.KeyID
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

// Reauthenticate is Connect with a new session. Until it ends, only open streams use the old token.
func (m *Machine) Reauthenticate(now clock.Instant, done func(error)) Cancel {
	s := &m.session
	s.reauthenticationCount++
	s.suspendedSerial, s.successor, s.refreshAt = s.serial, nil, 0
	cancel := m.Connect(now, func(err error) {
		s.reauthenticationCount--
		done(err)
	})
	return func(now clock.Instant, cause error) {
		cancel(now, cause)
		m.invalidate(now)
	}
}

// hasToken reports whether new work has a token.
func (m *Machine) hasToken() bool {
	return m.hasResumptionToken() && (m.session.reauthenticationCount == 0 || m.session.serial != m.session.suspendedSerial)
}

func (m *Machine) hasResumptionToken() bool {
	return m.session.token != "" && m.config.Clock.Now() < m.session.expiresAt
}

// selectStaffToken returns the token that binds and renewals carry, or "".
func (m *Machine) selectStaffToken() string {
	if m.session.isStaff && m.hasToken() {
		return m.session.token
	}
	return ""
}

// discardToken forgets the token that serial numbers, unless a later one has replaced it. It follows a controller's refusal.
func (s *session) discardToken(m *Machine, now clock.Instant, serial uint32) {
	if s.serial == serial {
		s.token = ""
		s.successor = nil
		s.refreshAt = 0
	}
	m.invalidate(now)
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

func (s *session) reconcile(m *Machine, now clock.Instant) {
	selection := &m.selection
	if selection.ingress == nil {
		return
	}
	if s.successor != nil && !m.hasToken() {
		s.adoptToken(m, s.successor)
	}
	if m.hasToken() && m.endpoint.Trust().IsRevoked(s.keyID, s.index) {
		s.discardToken(m, now, s.serial)
	}
	if m.hasToken() {
		s.waiting.succeed()
	}
	for _, a := range selection.attachments {
		// A router without a controller may have retained the session of an earlier connection.
		if a == selection.ingress || a == selection.standby || a.channels.Len() > 0 || a.isReady() && !a.welcome.GetHasController() {
			a.presentToken()
		}
	}
	if s.step == loginIdle && s.isLoginDue(m, now) {
		s.step = loginNeedsBeacon
		s.startedAt = m.config.Clock.Now()
		if m.config.NeedsIDToken {
			s.step = loginAwaitsIDToken
			m.output.FetchIDToken()
		}
	}
	switch ingress := selection.ingress; {
	case s.step != loginNeedsBeacon && s.step != loginAwaitsBeacon:
	case ingress.beacon != nil && m.config.Clock.Now().Sub(ingress.beaconAt) < maxBeaconAge:
		s.sendLogin(m, now, ingress)
	case s.step == loginNeedsBeacon:
		s.step = loginAwaitsBeacon
		ingress.requestWelcome(now)
	case ingress.pingID == 0:
		ingress.needsController = true
		s.finishLogin(m, now, now, nil, apierror.New(apierror.Unavailable, "router %q has not reached a controller", ingress.router.Name))
	}
}

func (s *session) isLoginDue(m *Machine, now clock.Instant) bool {
	isStaffHostStarting := m.config.NeedsIDToken && m.listeners.startingCount > 0
	if len(s.refusers) > 0 || !m.hasToken() && (m.needsSessionNow() || isStaffHostStarting) {
		return s.retry.isDue(m, now, true)
	}
	// A host needs no session, but only a login tells it of renew_before_ms. A staff identity needs a session to renew.
	isInUse := m.config.NeedsIDToken && m.renewal.isDue || m.hasToken() || m.isHost() || len(m.view.watchers) > 0 || m.selection.ingress.channels.Len() > 0
	return isInUse && m.pollDeadline(now, now.Add(s.refreshAt.Sub(m.config.Clock.Now()))) && s.retry.isDue(m, now, false)
}

// HandleIDToken answers Output.FetchIDToken.
func (m *Machine) HandleIDToken(now clock.Instant, idToken string, err error) {
	m.session.step = loginNeedsBeacon
	m.session.idToken = idToken
	if err != nil && !m.isClosed {
		m.session.finishLogin(m, now, now, nil, fmt.Errorf("%w: %w", apierror.New(apierror.Unauthenticated, "get an ID token"), err))
	}
	m.reconcile(now)
}

func (s *session) sendLogin(m *Machine, now clock.Instant, ingress *Attachment) {
	beacon := ingress.beacon
	credentials := m.Credentials()
	challenge := m.endpoint.Trust().NewChallenge()
	login := &wirev1.LoginRequest{
		Beacon: beacon, Signature: token.SignLogin(credentials.Key, credentials.ClusterID, ingress.routerID, beacon),
		IdToken: s.idToken, WithView: m.view.held == nil && m.view.isAwaited(), Nonce: challenge.Nonce, KeySetHash: challenge.KeySetHash, MinIndex: m.knownIndex,
	}
	usesCachedBeacon := ingress.beaconAt < s.startedAt.Add(-time.Second)
	lookups, requestedAt := slices.Clone(m.view.waiting), now
	s.step = loginAwaitsReply
	ingress.sendRequest(now, &s.retry, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Login{Login: login}}, func(now clock.Instant, message *wirev1.EdgeMessage, err error) {
		if isProofRefusal(err) {
			ingress.beacon = nil
		}
		if errors.Is(err, errMoved) || (isProofRefusal(err) && usesCachedBeacon) {
			s.step = loginNeedsBeacon
			return
		}
		reply := message.GetLogin()
		if err == nil {
			err = s.acceptLogin(m, ingress, challenge, reply)
		}
		if reply.GetRenewCertificate() {
			m.renewal.request(time.UnixMilli(beacon.TimeMs), reply.RenewBeforeMs)
		}
		if err != nil && !m.hasToken() {
			ingress.requireController(now, err)
		}
		s.finishLogin(m, now, requestedAt, reply, err)
		// A missing or invalid view is left to a lookup.
		if err == nil && m.view.store(m, reply.View, nil) == nil {
			m.view.finishLookups(lookups)
		}
	})
	// The router holds these until the login has confirmed the session.
	for _, active := range m.activeTargets {
		if len(active.waiting) > 0 && len(active.offered) == 0 && !m.hasToken() {
			active.resolve(now, false)
		}
	}
}

func (s *session) acceptLogin(m *Machine, ingress *Attachment, challenge secure.Challenge, reply *wirev1.LoginReply) error {
	verified, err := m.endpoint.Trust().AcceptLogin(challenge, reply.GetToken(), reply.GetKeySet())
	if err != nil {
		if len(m.Credentials().RevokedIssuers) > 0 {
			// A restore may have undone the removal of the token's issuer.
			m.directory.fetchAt = 0
		}
		return apierror.New(apierror.Unavailable, "router %q answered a login with an invalid token: %v", ingress.router.Name, err)
	}
	if m.endpoint.Trust().IsRevoked(verified.KeyID, reply.Index) {
		return apierror.New(apierror.Unavailable, "router %q answered a login from index=%d with a token whose signing key was removed since", ingress.router.Name, reply.Index)
	}
	lifetime := time.Duration(reply.LifetimeMs) * time.Millisecond
	receivedAt := m.config.Clock.Now()
	issued := &issuedToken{
		token: reply.Token, index: reply.Index, keyID: verified.KeyID, serviceIDs: verified.ServiceIDs, grants: reply.Grants,
		isStaff: verified.IsStaff, expiresAt: receivedAt.Add(lifetime - lifetime/100),
	}
	s.refreshAt = receivedAt.Add(m.computeRefreshDelay(reply))
	ingress.router.forbiddenAt = 0
	// A controller that is behind lacks the latest grants, so its token waits for the end of the one that has them.
	if m.hasToken() && len(s.refusers) == 0 && reply.Index < s.index && !slices.Equal(verified.ServiceIDs, s.serviceIDs) {
		s.successor = issued
		return nil
	}
	s.adoptToken(m, issued)
	ingress.tokenSerial = s.serial
	return nil
}

func (s *session) adoptToken(m *Machine, issued *issuedToken) {
	s.issuedToken, s.successor = *issued, nil
	s.serial++
	m.knownIndex = max(m.knownIndex, issued.index)
	m.endpoint.SetToken(issued.token)
	m.listeners.isStale = true
	// The device forgets the services that it has not dialed since the previous login.
	for _, each := range m.targets.CloneValues() {
		if each.useCount < 0 {
			each.removeIfUnused()
		}
		each.useCount = -1
		each.grant = nil
	}
}

func (s *session) finishLogin(m *Machine, now, requestedAt clock.Instant, reply *wirev1.LoginReply, err error) {
	if s.step == loginAwaitsReply && isDenial(err) && !m.hasToken() {
		s.token = ""
	}
	// The source gets one chance to replace a refused ID token.
	mayReplaceIDToken := s.idToken != "" && errors.Is(err, apierror.Unauthenticated) && !errors.Is(s.retry.err, apierror.Unauthenticated)
	s.step = loginIdle
	s.idToken = ""
	s.refusers = nil
	s.retry.record(m, now, err)
	if err != nil && m.config.NeedsIDToken && !isDenial(err) {
		s.retry.backgroundAt = max(s.retry.foregroundAt, min(s.retry.backgroundAt, now.Add(m.drawDuration(maxStaffRetryDelay, 0.5, 1))))
	}
	m.invalidateListeners(now)
	m.output.ReportLogin(m.config.Clock.Now().Sub(s.startedAt), reply, err)
	if mayReplaceIDToken {
		return
	}
	if err != nil && !m.hasResumptionToken() {
		m.failCalls(now, requestedAt, err)
	} else if err != nil && !m.hasToken() {
		s.waiting.fail(now, requestedAt, err)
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

// verifyListener returns the statement of binding, or nil. It asks for the keys if it lacks the signer's.
func (m *Machine) verifyListener(now clock.Instant, service string, binding ids.Binding, encoded []byte) (*wirev1.ListenerStatement, error) {
	statement, err := m.endpoint.Trust().VerifyListener(service, encoded)
	if errors.Is(err, apierror.UnknownKey) {
		m.requestKeys(now)
	}
	if err != nil {
		return nil, err
	} else if ids.Binding(statement.Binding) != binding {
		return nil, apierror.New(apierror.Unauthenticated, "the statement names binding=%x, expected %x", statement.Binding, binding)
	}
	return statement, nil
}

func (k *keyRefresh) reconcile(m *Machine, now clock.Instant) {
	ingress := m.selection.ingress
	trust := m.endpoint.Trust()
	maxAge := protocol.KeySetLifetime / 2
	if m.isHost() {
		maxAge = protocol.KeySetRefreshInterval - protocol.DeviceKeepalive
	}
	isForeground := k.isRequested || trust.Age() >= protocol.KeySetLifetime
	isNeeded := (m.isHost() || m.hasToken()) && (isForeground || trust.Age() >= maxAge)
	if ingress != nil && isNeeded && k.retry.isDue(m, now, isForeground) {
		k.isRequested = false
		ingress.sendKeysRequest(now, &k.retry)
	}
	// New keys are fetched before a signature needs them, when no controller may be left. The ingress may reach only controllers that lack them.
	for _, a := range m.selection.attachments {
		if !trust.IsBehind(a.welcome.GetKeySet()) {
			a.keysRetry.reset()
			continue
		}
		isShared := ingress != nil && a != ingress && ingress.keysRetry.err == nil && !ingress.isSuspect() && trust.IsBehind(ingress.welcome.GetKeySet())
		if (m.isHost() || m.hasToken()) && !isShared && a.keysRetry.isDue(m, now, a.keysRetry.err == nil && (m.isHost() || m.needsSessionNow())) {
			a.sendKeysRequest(now, &a.keysRetry)
		}
	}
}

// awaitsKeys reports whether dials should wait for the first request for the keys that the ingress has announced. They may revoke the token.
func (m *Machine) awaitsKeys() bool {
	a := m.selection.ingress
	return a != nil && a.keysRetry.err == nil && m.endpoint.Trust().IsBehind(a.welcome.GetKeySet())
}

func (a *Attachment) sendKeysRequest(now clock.Instant, budget *retry) {
	m := a.machine
	trust := m.endpoint.Trust()
	challenge, announced := trust.NewChallenge(), a.welcome.GetKeySet()
	request := &wirev1.KeysRequest{Nonce: challenge.Nonce, KeySetHash: challenge.KeySetHash, MinIndex: announced.GetIndex()}
	a.sendRequest(now, budget, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Keys{Keys: request}}, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		if err == nil {
			err = trust.AcceptKeys(challenge, reply.GetKeys())
			m.listeners.isStale = true
		}
		if err == nil && trust.IsBehind(announced) {
			err = apierror.New(apierror.StaleReplica, "the controller lacks the signing keys of index=%d", announced.Index)
		}
		if trust.Age() >= protocol.KeySetLifetime/2 {
			a.requireController(now, err)
		}
		budget.record(m, now, err)
	})
}
