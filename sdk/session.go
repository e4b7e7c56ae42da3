package sdk

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxBeaconAge lets a login use the beacon of the last keepalive, and so take one round trip.
	maxBeaconAge = clientKeepalive + 2*time.Second
	// A healthy controller renews its lease every second.
	degradedLeaseAge     = 5 * time.Second
	persistentRetryDelay = time.Minute
)

// session holds the token. Its times count suspend, so a device that wakes
// with an expired token logs in before it dials.
type session struct {
	client *Client
	login  sharedCall[string]

	// mutex is a leaf in every lock order.
	mutex    sync.Mutex
	token    string
	expiry   clock.Instant
	lifetime time.Duration
	refresh  *time.Timer
	// leaseError answers every login until leaseErrorExpiry, so that the rate of
	// refused logins does not grow with the rate of dials.
	leaseError       error
	leaseErrorExpiry clock.Instant
	// persistent keeps logging in even after the token has expired.
	persistent bool
}

// Reauthenticate discards the session and returns once it has a new one. Open
// connections are unaffected, and concurrent dials wait for that one login.
func (c *Client) Reauthenticate(ctx context.Context) error {
	c.session.mutex.Lock()
	c.session.token = ""
	c.session.mutex.Unlock()
	return c.Connect(ctx)
}

// keepInBackground maintains a session that nothing waits for. A host needs
// none, but only a login tells it to renew its certificate for a new CA.
func (s *session) keepInBackground() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.persistent && (clock.System{}).Now() >= s.expiry {
		s.scheduleRefresh(drawDuration(time.Second, 0, 1))
	}
	s.persistent = true
}

// getToken makes at most one login attempt, which concurrent callers share.
func (s *session) getToken(ctx context.Context) (string, error) {
	if current := s.loadToken(); current != "" {
		return current, nil
	}
	s.mutex.Lock()
	leaseError, expiry := s.leaseError, s.leaseErrorExpiry
	s.mutex.Unlock()
	if (clock.System{}).Now() < expiry {
		return "", leaseError
	}
	return s.login.start(s.logIn).wait(ctx)
}

// loadToken returns "" if there is no valid token.
func (s *session) loadToken() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if (clock.System{}).Now() >= s.expiry {
		return ""
	}
	return s.token
}

// logInWithView returns the view that comes with a new login, or nil if a login
// was already in progress.
func (s *session) logInWithView(ctx context.Context) (*wirev1.LookupReply, error) {
	var reply *wirev1.LoginReply
	_, err := s.login.start(func() (sessionToken string, err error) {
		reply, err = s.attemptLogin(true)
		return reply.GetToken(), err
	}).wait(ctx)
	if err != nil {
		return nil, err
	}
	return reply.GetView(), nil
}

// discardIfRefused forgets sessionToken if err says that the controller cannot
// verify it, and reports whether it does.
func (s *session) discardIfRefused(sessionToken string, err error) bool {
	if !isProofRefusal(err) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.token == sessionToken {
		s.token = ""
	}
	return true
}

// useToken calls operation with a token and the ingress connection. If the
// token is refused, it calls it once more with a new one.
func (s *session) useToken(ctx context.Context, operation func(through *connection, sessionToken string) error) error {
	for isRepeat := false; ; isRepeat = true {
		sessionToken, err := s.getToken(ctx)
		if err != nil {
			return err
		}
		err = s.client.ingress.useConnection(ctx, func(through *connection) error { return operation(through, sessionToken) })
		if !s.discardIfRefused(sessionToken, err) || isRepeat {
			return err
		}
	}
}

func (s *session) logIn() (string, error) {
	reply, err := s.attemptLogin(false)
	return reply.GetToken(), err
}

func (s *session) attemptLogin(withView bool) (*wirev1.LoginReply, error) {
	start := clock.System{}.Now()
	reply, err := s.requestLogin(withView)
	lifetime := time.Duration(reply.GetLifetimeMs()) * time.Millisecond
	elapsed := clock.System{}.Now().Sub(start)
	if observer := s.client.options.onLogin; observer != nil {
		observer(Login{Elapsed: elapsed, Err: err, Token: reply.GetToken(), Lifetime: lifetime, Index: reply.GetIndex()})
	}
	now := clock.System{}.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, ErrLeaseExpired) {
		s.leaseError, s.leaseErrorExpiry = err, now.Add(leaseRetryDelay)
	}
	if err != nil {
		if now < s.expiry {
			s.scheduleRefresh(drawDuration(s.lifetime, 0.01, 0.04))
		} else if s.persistent {
			s.scheduleRefresh(drawDuration(persistentRetryDelay, 0.5, 1))
		}
		return nil, err
	}
	s.token, s.expiry, s.lifetime = reply.Token, now.Add(lifetime-lifetime/100), lifetime
	s.scheduleRefresh(computeRefreshDelay(reply))
	return reply, nil
}

// computeRefreshDelay returns 50 to 80% of the token's lifetime. If the issuer
// has no quorum, the refresh comes no later than a uniform time at 70 to 95% of
// its lease, so that the last token outlasts the lease by as much as possible.
func computeRefreshDelay(reply *wirev1.LoginReply) time.Duration {
	delay := drawDuration(time.Duration(reply.LifetimeMs)*time.Millisecond, 0.5, 0.8)
	age := time.Duration(reply.LeaseAgeMs) * time.Millisecond
	limit := time.Duration(reply.LeaseLimitMs) * time.Millisecond
	if age >= min(degradedLeaseAge, limit*2/5) && age < limit*7/10 {
		delay = min(delay, drawDuration(limit, 0.7, 0.95)-age)
	}
	return delay
}

// scheduleRefresh requires mutex.
func (s *session) scheduleRefresh(delay time.Duration) {
	delay = max(delay, minRetryDelay)
	switch {
	case s.client.lifetime.Err() != nil:
	case s.refresh == nil:
		s.refresh = time.AfterFunc(delay, func() { s.login.start(s.logIn) })
	default:
		s.refresh.Reset(delay)
	}
}

func (s *session) stopRefresh() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refresh != nil {
		s.refresh.Stop()
	}
}

func (s *session) requestLogin(withView bool) (*wirev1.LoginReply, error) {
	ctx := s.client.lifetime
	request := &wirev1.LoginRequest{WithView: withView}
	if source := s.client.options.idTokenSource; source != nil {
		var err error
		if request.IdToken, err = source(ctx); err != nil {
			return nil, apierror.New(apierror.Unauthenticated, "get an ID token: %v", err)
		}
	}
	var reply *wirev1.LoginReply
	err := s.client.ingress.useConnection(ctx, func(through *connection) (err error) {
		if reply, err = s.sendLogin(through, request, maxBeaconAge); isProofRefusal(err) {
			// The cached beacon may be the cause.
			reply, err = s.sendLogin(through, request, 0)
		}
		if reply.GetRenewCertificate() {
			s.client.renewal.startIfDue(through, time.UnixMilli(request.Beacon.TimeMs), reply.RenewBeforeMs)
		}
		return err
	})
	return reply, err
}

// isProofRefusal reports whether a controller could not verify a token or a beacon.
func isProofRefusal(err error) bool {
	return errors.Is(err, apierror.Unauthenticated) || errors.Is(err, apierror.UnknownKey)
}

func (s *session) sendLogin(through *connection, request *wirev1.LoginRequest, beaconAge time.Duration) (*wirev1.LoginReply, error) {
	ctx, credentials := s.client.lifetime, s.client.credentials.Load()
	beacon, err := through.getBeacon(ctx, beaconAge)
	if err != nil {
		return nil, err
	}
	request.Beacon, request.Signature = beacon, token.SignLogin(credentials.Key, credentials.ClusterID, through.routerID, beacon)
	reply, err := through.request(ctx, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Login{Login: request}}, through.retired)
	if err != nil {
		return nil, err
	}
	if reply.GetLogin().GetToken() == "" {
		return nil, apierror.New(apierror.Internal, "router %q answered a login with no token", through.routerName)
	}
	return reply.GetLogin(), nil
}
