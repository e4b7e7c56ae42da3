// Package session keeps a device's token, signing keys, view and certificate current.
//
// It adopts a token or a key only after verifying it, since routers are not trusted. It discards a token only when that
// expires or a controller refuses it, so a failed login takes away nothing.
package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/identity"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxBeaconAge lets a login use the beacon of the last keepalive, and so take one round trip.
	maxBeaconAge = protocol.IdleKeepalive + protocol.KeepaliveGrace/2
	// maxStaffRetryDelay bounds the backoff of a staff login. Routers end the circuits and binds
	// of staff who have no session protocol.DeviceKeepalive after an outage.
	maxStaffRetryDelay = protocol.DeviceKeepalive / 2
	// degradedLeaseAge shows a lost quorum, because a healthy controller renews its lease every second.
	degradedLeaseAge = 5 * time.Second
	// minRefreshDelay keeps a very short token from causing a loop of logins.
	minRefreshDelay = 250 * time.Millisecond
)

// Config is what a Session needs to start.
type Config struct {
	// NeedsIDToken makes each login start with Output.FetchIDToken.
	NeedsIDToken bool
	// ReadSavedRootID, if set, names the root of the last certificate that is durably saved. It must not block.
	ReadSavedRootID func() pki.RootID
	Output          Output
	Needs           Needs
	// HandleEvent is called as each event happens.
	HandleEvent func(now clock.Instant, event Event)
}

// Session holds the token. Its instants are on Loop.Clock, so a device that
// wakes with an expired token logs in before it dials.
type Session struct {
	*reconcile.Loop
	config   Config
	identity *identity.Identity
	selector *routerselect.Selector
	endpoint *endpoint.Endpoint
	keys     keyRefresh
	view     view
	renewal  renewal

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
	// refusers holds the services whose host has refused token since the last login ended. A host is no
	// authority for the token, which stays valid for other services, and for these if the login fails.
	refusers []string
	// successor is nil, or a later token from a controller that was behind index.
	successor *issuedToken

	step loginStep
	// startedAt and idToken belong to the attempt in progress.
	startedAt clock.Instant
	idToken   string
	retry     reconcile.Retry
	waiting   reconcile.WaitList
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

// New returns a Session that gives its tokens and keys to local.
func New(loop *reconcile.Loop, owner *identity.Identity, selector *routerselect.Selector, local *endpoint.Endpoint, config Config) *Session {
	s := &Session{Loop: loop, config: config, identity: owner, selector: selector, endpoint: local}
	s.keys.announcedRetries = map[*routerselect.Attachment]*reconcile.Retry{}
	s.ResetRenewal()
	return s
}

// Serial returns the number of the present token, from 1, or 0 before the first.
func (s *Session) Serial() uint32 { return s.serial }

// LoginError returns the outcome of the last login.
func (s *Session) LoginError() error { return s.retry.Err }

// NeedsIDToken reports whether the identity is a person's, who needs a session to bind.
func (s *Session) NeedsIDToken() bool { return s.config.NeedsIDToken }

// GetResumptionToken implements routerselect.Needs.
func (s *Session) GetResumptionToken() (token string, serial uint32) {
	if s.HasResumptionToken() {
		token = s.token
	}
	return token, s.serial
}

// NeedsSessionNow implements routerselect.Needs.
func (s *Session) NeedsSessionNow() bool {
	return len(s.waiting) > 0 || s.view.isAwaited() || s.config.Needs.HasWaitingDial()
}

// RecordRefusal follows a host of service, which may also name that host, that has refused the token that serial numbers, and makes a login due.
func (s *Session) RecordRefusal(service string, serial uint32) {
	if s.serial == serial && !s.IsRefusedBy(service) {
		s.refusers = append(s.refusers, service)
	}
}

// IsRefusedBy reports whether the dials of service should wait for the login that RecordRefusal has made due.
func (s *Session) IsRefusedBy(service string) bool { return slices.Contains(s.refusers, service) }

// SpreadFirstLogin delays the login of a device that has had none, and that nobody waits for.
func (s *Session) SpreadFirstLogin() {
	if s.serial == 0 {
		s.refreshAt = s.Clock.Now().Add(s.DrawDuration(routerselect.AttemptJitter, 0.1, 1))
	}
}

// RetryDeniedLogin follows a change of configuration, which may permit a person's login.
func (s *Session) RetryDeniedLogin() {
	if s.config.NeedsIDToken && failure.IsDenial(s.retry.Err) {
		s.retry.RestartBackoff()
	}
}

// ResetLogin lets the next login start at once.
func (s *Session) ResetLogin() { s.retry.Reset() }

// HandleIngressChange lets a login that a caller waits for try the new ingress at once.
func (s *Session) HandleIngressChange(now clock.Instant) { s.retry.ForegroundAt = now }

// HandleWelcome takes the news of keys, grants and views from a router.
func (s *Session) HandleWelcome(now clock.Instant, event routerselect.WelcomeReceived) {
	welcome := event.Attachment.Welcome()
	if welcome.GetKeySet().GetIndex() > event.Previous.GetKeySet().GetIndex() && s.endpoint.Trust().IsBehind(welcome.KeySet) {
		// All devices are told together.
		s.keys.getOrCreateRetry(event.Attachment).BackgroundAt = now.Add(s.DrawDuration(protocol.DeviceKeepalive, 0, 1))
	}
	if s.HasToken() && welcome.GetGrantIndex() > max(s.index, s.grantIndex) {
		// One write may concern every device, and a dial meanwhile gets a grant.
		s.grantIndex = welcome.GrantIndex
		s.refreshAt = min(s.refreshAt, s.Clock.Now().Add(s.DrawDuration(routerselect.AttemptJitter, 1, 3)))
	}
	if welcome.GetViewIndex() > s.view.announcedIndex && failure.IsDenial(s.view.retry.Err) {
		// The write may have ended the denial.
		s.view.retry.RestartBackoff()
	}
	s.view.announcedIndex = max(s.view.announcedIndex, welcome.GetViewIndex())
}

// HandleDisconnect forgets a.
func (s *Session) HandleDisconnect(a *routerselect.Attachment) { delete(s.keys.announcedRetries, a) }

// FailCalls ends the calls for which err, the outcome of a request from requestedAt, is final.
func (s *Session) FailCalls(now, requestedAt clock.Instant, err error) {
	s.waiting.Fail(now, requestedAt, err)
	s.view.waiting.Fail(now, requestedAt, err)
}

// Connect ends once the device has an ingress and a session.
func (s *Session) Connect(now clock.Instant, done func(error)) reconcile.Cancel {
	return s.waiting.Add(s.Loop, now, func(cause error) error { return s.ExplainCancellation(cause, s.retry.Err) }, done)
}

// Reauthenticate is Connect with a new session. Until it ends, only open streams use the old token.
func (s *Session) Reauthenticate(now clock.Instant, done func(error)) reconcile.Cancel {
	s.reauthenticationCount++
	s.suspendedSerial, s.successor, s.refreshAt = s.serial, nil, 0
	cancel := s.Connect(now, func(err error) {
		s.reauthenticationCount--
		done(err)
	})
	return func(now clock.Instant, cause error) {
		cancel(now, cause)
		s.Invalidate(now)
	}
}

// HasToken reports whether new work has a token.
func (s *Session) HasToken() bool {
	return s.HasResumptionToken() && (s.reauthenticationCount == 0 || s.serial != s.suspendedSerial)
}

// HasResumptionToken reports whether open streams have a token.
func (s *Session) HasResumptionToken() bool {
	return s.token != "" && s.Clock.Now() < s.expiresAt
}

// SelectStaffToken returns the token that binds and renewals carry, or "".
func (s *Session) SelectStaffToken() string {
	if s.isStaff && s.HasToken() {
		return s.token
	}
	return ""
}

// DiscardToken forgets the token that serial numbers, unless a later one has replaced it. It follows a controller's refusal.
func (s *Session) DiscardToken(now clock.Instant, serial uint32) {
	if s.serial == serial {
		s.token = ""
		s.successor = nil
		s.refreshAt = 0
	}
	s.Invalidate(now)
}

// FindGrant returns the login's grant for service, or nil. It stands in for a grant that no controller is there to give.
func (s *Session) FindGrant(service ids.Service) []byte {
	for _, encoded := range s.grants {
		if grant := new(wirev1.Grant); secure.ParseUnverified(encoded, grant) && token.GrantsService(grant, service) {
			return encoded
		}
	}
	return nil
}

// ListsService reports whether the token proves the permission to dial service.
func (s *Session) ListsService(service ids.Service) bool {
	_, isListed := slices.BinarySearch(s.serviceIDs, service)
	return isListed
}

// Reconcile presents the token, and starts the login and the request for keys that are due.
func (s *Session) Reconcile(now clock.Instant) {
	s.reconcileLogin(now)
	s.keys.reconcile(s, now)
}

// ReconcileView starts the lookup that is due.
func (s *Session) ReconcileView(now clock.Instant) { s.view.reconcile(s, now) }

// ReconcileCertificate starts the renewal that is due.
func (s *Session) ReconcileCertificate(now clock.Instant) { s.renewal.reconcile(s, now) }

func (s *Session) reconcileLogin(now clock.Instant) {
	ingress := s.selector.Ingress()
	if ingress == nil {
		return
	}
	if s.successor != nil && !s.HasToken() {
		s.adoptToken(now, s.successor)
	}
	// Each step runs this, and HasToken costs a system call.
	if s.endpoint.Trust().IsRevoked(s.keyID, s.index) && s.HasToken() {
		s.DiscardToken(now, s.serial)
	}
	if len(s.waiting) > 0 && s.HasToken() {
		s.waiting.Succeed()
	}
	for _, a := range s.selector.Attachments() {
		// A router without a controller may have retained the session of an earlier connection.
		if a == ingress || a == s.selector.Standby() || a.CircuitCount > 0 || a.IsReady() && !a.Welcome().GetHasController() {
			a.PresentToken()
		}
	}
	if s.step == loginIdle && s.isLoginDue(now) {
		s.step = loginNeedsBeacon
		s.startedAt = s.Clock.Now()
		if s.config.NeedsIDToken {
			s.step = loginAwaitsIDToken
			s.config.Output.FetchIDToken()
		}
	}
	switch beacon, beaconAt := ingress.Beacon(); {
	case s.step != loginNeedsBeacon && s.step != loginAwaitsBeacon:
	case beacon != nil && s.Clock.Now().Sub(beaconAt) < maxBeaconAge:
		s.sendLogin(now, ingress)
	case s.step == loginNeedsBeacon:
		s.step = loginAwaitsBeacon
		ingress.RequestWelcome(now)
	case !ingress.HasPendingPing():
		ingress.RecordMissingBeacon()
		s.finishLogin(now, now, nil, apierror.New(apierror.Unavailable, "router %q has not reached a controller", ingress.Router().Name))
	}
}

func (s *Session) adoptToken(now clock.Instant, issued *issuedToken) {
	s.issuedToken, s.successor = *issued, nil
	s.serial++
	s.identity.ObserveIndex(issued.index)
	s.endpoint.SetToken(issued.token)
	s.config.HandleEvent(now, TokenAdopted{})
}

// RenewToken discards the token that serial numbers if err, the outcome of a request of budget, refuses it, but not
// twice in a row. It reports whether it did.
func (s *Session) RenewToken(now clock.Instant, budget *reconcile.Retry, serial uint32, err error) bool {
	budget.HasCausedLogin = !budget.HasCausedLogin && failure.IsProofRefusal(err)
	if budget.HasCausedLogin {
		s.DiscardToken(now, serial)
	}
	return budget.HasCausedLogin
}

// ExplainCancellation explains a cancellation by the first step that is failing. ownError is that of the operation's own step.
func (s *Session) ExplainCancellation(cause, ownError error) error {
	var loginError error
	if !s.HasToken() && s.NeedsSessionNow() {
		loginError = s.retry.Err
	}
	last := cmp.Or(s.selector.FindFailure(), loginError, ownError)
	if last == nil {
		return cause
	}
	if failure.IsDenial(last) {
		// A final denial would have ended the operation.
		last = apierror.New(apierror.Unavailable, "the request was being repeated after %v", last)
	}
	return fmt.Errorf("%w; last error: %w", cause, last)
}
