package session

import (
	"errors"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// keyRefresh keeps cluster time and the signing keys current where logins do not.
type keyRefresh struct {
	retry reconcile.Retry
	// isRequested says that a signature named an unknown key.
	isRequested bool
	// announcedRetries spaces the requests for the key set that each router announces.
	announcedRetries map[*routerselect.Attachment]*reconcile.Retry
}

func (k *keyRefresh) getOrCreateRetry(a *routerselect.Attachment) *reconcile.Retry {
	if k.announcedRetries[a] == nil {
		k.announcedRetries[a] = new(reconcile.Retry)
	}
	return k.announcedRetries[a]
}

// isFetchingFrom reports whether a has announced newer keys, and no request for them has failed.
func (k *keyRefresh) isFetchingFrom(s *Session, a *routerselect.Attachment) bool {
	return a != nil && s.endpoint.Trust().IsBehind(a.Welcome().GetKeySet()) && k.getOrCreateRetry(a).Err == nil
}

// KeysError returns the outcome of the last request for keys that no announcement has caused.
func (s *Session) KeysError() error { return s.keys.retry.Err }

// RequestKeys follows a signature that named an unknown key.
func (s *Session) RequestKeys(now clock.Instant) {
	s.keys.isRequested = true
	s.Invalidate(now)
}

// VerifyStatement returns the content of a listener's statement. It asks for the keys if it lacks the signer's.
func (s *Session) VerifyStatement(now clock.Instant, service string, encoded []byte) (*wirev1.ListenerStatement, error) {
	statement, err := s.endpoint.Trust().VerifyListener(service, encoded)
	if errors.Is(err, apierror.UnknownKey) {
		s.RequestKeys(now)
	}
	return statement, err
}

// VerifyListener returns the statement that holds for offered, or nil. host is as in Resolve.
func (s *Session) VerifyListener(now clock.Instant, service, host string, offered *wirev1.OfferedListener) (*wirev1.ListenerStatement, error) {
	statement, err := s.VerifyStatement(now, service, offered.Statement)
	if err == nil && offered.Successor != nil {
		statement, err = token.ApplySuccessor(statement, s.identity.Credentials().ClusterID, offered.Successor)
	}
	if err != nil {
		return nil, err
	} else if statement.Binding != offered.Binding {
		return nil, apierror.New(apierror.Unauthenticated, "the statement names binding=%x, expected %x", statement.Binding, offered.Binding)
	} else if statement.HostName != host {
		return nil, apierror.New(apierror.Unauthenticated, "the statement names host=%q, expected %q", statement.HostName, host)
	}
	return statement, nil
}

func (k *keyRefresh) reconcile(s *Session, now clock.Instant) {
	ingress := s.selector.Ingress()
	trust := s.endpoint.Trust()
	isHost := s.config.Needs.IsHost()
	usesKeys := func() bool { return isHost || s.HasToken() }
	maxAge := protocol.KeySetLifetime / 2
	if isHost {
		maxAge = protocol.KeySetRefreshInterval - protocol.DeviceKeepalive
	}
	age := trust.Age()
	isForeground := k.isRequested || age >= protocol.KeySetLifetime
	isNeeded := (isForeground || age >= maxAge) && usesKeys()
	if ingress != nil && isNeeded && k.retry.IsDue(s.Loop, now, isForeground) {
		k.isRequested = false
		s.sendKeysRequest(now, ingress, &k.retry)
	}
	// New keys are fetched before a signature needs them, when no controller may be left. The ingress may reach only
	// controllers that lack them.
	for _, a := range s.selector.Attachments() {
		if !trust.IsBehind(a.Welcome().GetKeySet()) {
			if budget := k.announcedRetries[a]; budget != nil {
				budget.Reset()
			}
			continue
		}
		budget := k.getOrCreateRetry(a)
		isShared := a != ingress && k.isFetchingFrom(s, ingress) && !ingress.IsSuspect()
		isAwaited := budget.Err == nil && (isHost || s.NeedsSessionNow())
		if usesKeys() && !isShared && budget.IsDue(s.Loop, now, isAwaited) {
			s.sendKeysRequest(now, a, budget)
		}
	}
}

// AwaitsKeys reports whether dials should wait for the first request for the keys that the ingress has announced. They
// may revoke the token.
func (s *Session) AwaitsKeys() bool {
	return s.keys.isFetchingFrom(s, s.selector.Ingress())
}

func (s *Session) sendKeysRequest(now clock.Instant, a *routerselect.Attachment, budget *reconcile.Retry) {
	trust := s.endpoint.Trust()
	challenge, announced := trust.NewChallenge(), a.Welcome().GetKeySet()
	request := &wirev1.KeysRequest{Nonce: challenge.Nonce, KeySetHash: challenge.KeySetHash, MinIndex: announced.GetIndex()}
	outgoing := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Keys{Keys: request}}
	a.SendRequest(now, budget, outgoing, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
		if err == nil {
			err = trust.AcceptKeys(challenge, reply.GetKeys())
			s.config.HandleEvent(now, TrustChanged{})
		}
		if err == nil && trust.IsBehind(announced) {
			err = apierror.New(apierror.StaleReplica, "the controller lacks the signing keys of index=%d", announced.Index)
		}
		if trust.Age() >= protocol.KeySetLifetime/2 {
			a.RequireController(now, err)
		}
		budget.Record(s.Loop, now, err)
	})
}
