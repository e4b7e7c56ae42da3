package session

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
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

func (s *Session) isLoginDue(now clock.Instant) bool {
	isStaffHostStarting := s.config.NeedsIDToken && s.config.Needs.HasStartingListener()
	if len(s.refusers) > 0 || (s.NeedsSessionNow() || isStaffHostStarting) && !s.HasToken() {
		return s.retry.IsDue(s.Loop, now, true)
	}
	// A host needs no session, but only a login tells it of renew_before_ms. A staff identity needs a session to renew.
	isRenewalWaiting := s.config.NeedsIDToken && s.renewal.isDue
	hasWork := s.config.Needs.IsHost() || s.HasWatcher() || s.selector.Ingress().CircuitCount > 0
	isInUse := isRenewalWaiting || hasWork || s.HasToken()
	return isInUse && s.PollDeadline(now, now.Add(s.refreshAt.Sub(s.Clock.Now()))) && s.retry.IsDue(s.Loop, now, false)
}

// HandleIDToken answers Output.FetchIDToken.
func (s *Session) HandleIDToken(now clock.Instant, idToken string, err error) {
	s.step = loginNeedsBeacon
	s.idToken = idToken
	if err != nil && !s.IsClosed() {
		s.finishLogin(now, now, nil, fmt.Errorf("%w: %w", apierror.New(apierror.Unauthenticated, "get an ID token"), err))
	}
	s.Run(now)
}

func (s *Session) sendLogin(now clock.Instant, ingress *routerselect.Attachment) {
	beacon, beaconAt := ingress.Beacon()
	credentials := s.identity.Credentials()
	challenge := s.endpoint.Trust().NewChallenge()
	login := &wirev1.LoginRequest{
		Beacon: beacon, Signature: token.SignLogin(credentials.Key, credentials.ClusterID, ingress.RouterID(), beacon),
		IdToken: s.idToken, WithView: s.view.held == nil && s.view.partial == nil && s.view.isAwaited(), AcceptsViewPage: true,
		Nonce: challenge.Nonce, KeySetHash: challenge.KeySetHash, MinIndex: s.identity.KnownIndex(),
	}
	usesCachedBeacon := beaconAt < s.startedAt.Add(-time.Second)
	lookups, requestedAt := slices.Clone(s.view.waiting), now
	s.step = loginAwaitsReply
	outgoing := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Login{Login: login}}
	ingress.SendRequest(now, &s.retry, outgoing, func(now clock.Instant, message *wirev1.EdgeMessage, err error) {
		if failure.IsProofRefusal(err) {
			ingress.DiscardBeacon()
		}
		if errors.Is(err, failure.ErrMoved) || (failure.IsProofRefusal(err) && usesCachedBeacon) {
			s.step = loginNeedsBeacon
			return
		}
		reply := message.GetLogin()
		if err == nil {
			err = s.acceptLogin(now, ingress, challenge, reply)
		}
		if reply.GetRenewCertificate() {
			s.renewal.request(time.UnixMilli(beacon.TimeMs), reply.RenewBeforeMs)
		}
		if err != nil && !s.HasToken() {
			ingress.RequireController(now, err)
		}
		s.finishLogin(now, requestedAt, reply, err)
		if err != nil || reply.View == nil {
			return
		}
		// An incomplete or invalid view is left to a lookup.
		if isComplete, _ := s.view.store(s, reply.View, noServices, noServices); isComplete {
			s.view.waiting.SucceedCovered(lookups)
		}
	})
	s.config.HandleEvent(now, LoginSent{})
}

func (s *Session) acceptLogin(now clock.Instant, ingress *routerselect.Attachment, challenge secure.Challenge, reply *wirev1.LoginReply) error {
	verified, err := s.endpoint.Trust().AcceptLogin(challenge, reply.GetToken(), reply.GetKeySet())
	if err != nil {
		if len(s.identity.Credentials().RevokedIssuers) > 0 {
			// A restore may have undone the removal of the token's issuer.
			s.selector.RequestDirectory()
		}
		return apierror.New(apierror.Unavailable, "router %q answered a login with an invalid token: %v", ingress.Router().Name, err)
	}
	if s.endpoint.Trust().IsRevoked(verified.KeyID, reply.Index) {
		return apierror.New(apierror.Unavailable, "router %q answered a login from index=%d with a token whose signing key was removed since", ingress.Router().Name, reply.Index)
	}
	lifetime := time.Duration(reply.LifetimeMs) * time.Millisecond
	receivedAt := s.Clock.Now()
	issued := &issuedToken{
		token: reply.Token, index: reply.Index, keyID: verified.KeyID, serviceIDs: verified.ServiceIDs, grants: reply.Grants,
		isStaff: verified.IsStaff, expiresAt: receivedAt.Add(lifetime - lifetime/100),
	}
	s.refreshAt = receivedAt.Add(s.computeRefreshDelay(reply))
	ingress.RecordLogin()
	if time.Duration(reply.LeaseAgeMs)*time.Millisecond < degradedLeaseAge {
		// From here on, denials are judged by the index of a controller with quorum.
		s.identity.SetIndexLost(false)
	}
	// A controller that is behind lacks the latest grants, so its token waits for the end of the one that has them.
	if s.HasToken() && len(s.refusers) == 0 && reply.Index < s.index && !slices.Equal(verified.ServiceIDs, s.serviceIDs) {
		s.successor = issued
		return nil
	}
	s.adoptToken(now, issued)
	ingress.RecordToken(s.serial)
	return nil
}

func (s *Session) finishLogin(now, requestedAt clock.Instant, reply *wirev1.LoginReply, err error) {
	if s.step == loginAwaitsReply && failure.IsDenial(err) && !s.HasToken() {
		s.token = ""
	}
	// The source gets one chance to replace a refused ID token.
	mayReplaceIDToken := s.idToken != "" && errors.Is(err, apierror.Unauthenticated) && !errors.Is(s.retry.Err, apierror.Unauthenticated)
	s.step = loginIdle
	s.idToken = ""
	s.refusers = nil
	s.retry.Record(s.Loop, now, err)
	if err != nil && s.config.NeedsIDToken && !failure.IsDenial(err) {
		s.retry.BackgroundAt = max(s.retry.ForegroundAt, min(s.retry.BackgroundAt, now.Add(s.DrawDuration(maxStaffRetryDelay, 0.5, 1))))
	}
	s.config.HandleEvent(now, TrustChanged{})
	s.Invalidate(now)
	s.config.Output.ReportLogin(s.Clock.Now().Sub(s.startedAt), reply, err)
	if mayReplaceIDToken {
		return
	}
	if err != nil && !s.HasResumptionToken() {
		s.config.HandleEvent(now, LoginFailed{RequestedAt: requestedAt, Err: err})
	} else if err != nil && !s.HasToken() {
		s.waiting.Fail(now, requestedAt, err)
	}
}

// computeRefreshDelay returns 35 to 48% of the token's lifetime, so that a device that
// loses every controller keeps a token for more than half of it. If the issuer has no
// quorum, the refresh comes no later than a uniform time at 70 to 95% of its lease,
// so that the last token outlasts the lease by as much as possible.
func (s *Session) computeRefreshDelay(reply *wirev1.LoginReply) time.Duration {
	delay := s.DrawDuration(time.Duration(reply.LifetimeMs)*time.Millisecond, 0.35, 0.48)
	age := time.Duration(reply.LeaseAgeMs) * time.Millisecond
	limit := time.Duration(reply.LeaseLimitMs) * time.Millisecond
	if age >= min(degradedLeaseAge, limit*2/5) && age < limit*7/10 {
		delay = min(delay, s.DrawDuration(limit, 0.7, 0.95)-age)
	}
	return max(delay, minRefreshDelay)
}
