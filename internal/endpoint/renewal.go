package endpoint

import (
	"maps"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// A listener that has promised a secure.RenewalSecret keeps it until its expiry, and a device uses it only
// with a token that expires earlier. So a renewal needs no fallback, and can carry early data.

const (
	// maxRenewalsPerIdentity and maxRenewalCount bound the secrets at one endpoint's listeners. Past them, a listener promises none.
	maxRenewalsPerIdentity = 4096
	maxRenewalCount        = 1 << 20
	// maxDialedRenewalCount bounds the secrets of a device, which has one for each listener.
	maxDialedRenewalCount = 4096
)

// dialedRenewals holds a device's secrets, by the listener's handshake key.
type dialedRenewals map[string]secure.RenewalSecret

// isRenewable reports whether secret outlasts every token that was issued by clusterTime.
func isRenewable(secret *secure.RenewalSecret, clusterTime time.Time) bool {
	return secret.ExpiryMs > clusterTime.Add(token.MaxSessionLifetime).UnixMilli()
}

func (r dialedRenewals) removeExpired(clusterTime time.Time) {
	maps.DeleteFunc(r, func(_ string, secret secure.RenewalSecret) bool { return !isRenewable(&secret, clusterTime) })
}

// startSession returns a renewal if the device has a secret for the listener with handshakeKey, and else a handshake.
func (e *Endpoint) startSession(handshakeKey string, grant []byte) (*secure.ClientSession, error) {
	credentials := e.config.Credentials()
	secret, isFound := e.renewals[handshakeKey]
	delete(e.renewals, handshakeKey)
	if isFound && secret.IsFor(credentials.PublicKey()) && isRenewable(&secret, e.trust.ClusterTime()) {
		return secret.Renew(e.token, grant)
	}
	return secure.NewClientSession(credentials, e.token, grant, []byte(handshakeKey))
}

// saveRenewalSecret keeps what the listener with handshakeKey has promised. secret may be nil.
func (e *Endpoint) saveRenewalSecret(handshakeKey string, secret *secure.RenewalSecret) {
	if secret == nil || len(e.renewals) >= maxDialedRenewalCount {
		return
	}
	if e.renewals == nil {
		e.renewals = dialedRenewals{}
	}
	secret.ExpiryMs = min(secret.ExpiryMs, e.trust.ClusterTime().Add(secure.RenewalLifetime).UnixMilli())
	e.renewals[handshakeKey] = *secret
}

// promisedRenewal is a secret at a listener, and the identity that it is charged to.
type promisedRenewal struct {
	secure.RenewalSecret
	identity ids.Identity
}

// promisedRenewals holds a listener's secrets. Its zero value is empty.
type promisedRenewals struct {
	byHandshake map[secure.SessionID]*promisedRenewal
	// queue holds the values of byHandshake, oldest first.
	queue fifo.Queue[*promisedRenewal]
}

// measureRetention returns the time until the listener gives the secret up.
func (r *promisedRenewal) measureRetention(clusterTime time.Time) time.Duration {
	return time.UnixMilli(r.ExpiryMs).Add(sessionRetention).Sub(clusterTime)
}

// selectOpener returns what decrypts a first handshake message, or nil for the renewal of an unknown or expired secret.
func (l *Listener) selectOpener(message []byte) helloOpener {
	handshake, isRenewal := secure.ParseRenewal(message)
	if !isRenewal {
		return l.key
	}
	if promised := l.renewals.byHandshake[handshake]; promised != nil && promised.measureRetention(l.endpoint.trust.ClusterTime()) > 0 {
		return promised.RenewalSecret
	}
	return nil
}

// promiseRenewal keeps the secret that follows a new session, if the limits allow, and adds the promise to its reply.
// A renewal replaces its secret even if its token is refused.
func (l *Listener) promiseRenewal(created *session, hello *secure.Hello) {
	e := l.endpoint
	if !hello.IsRenewal && (created.caller == nil || !hello.RequestsRenewal) {
		return
	}
	next := hello.DeriveRenewalSecret(e.trust.ClusterTime())
	promised := l.renewals.byHandshake[next.Handshake]
	switch {
	case hello.IsRenewal && promised != nil:
		promised.RenewalSecret = next
	case hello.IsRenewal, promised != nil, !isWithinShare(created.account.renewalCount, maxRenewalsPerIdentity, e.usage.renewalCount, maxRenewalCount):
		return
	default:
		if l.renewals.byHandshake == nil {
			l.renewals.byHandshake = map[secure.SessionID]*promisedRenewal{}
		}
		promised = &promisedRenewal{next, created.account.identity}
		l.renewals.byHandshake[next.Handshake] = promised
		l.renewals.queue.Push(promised)
		e.charge(promised.identity, usage{renewalCount: 1})
	}
	if created.reply != nil {
		created.reply.PromiseRenewal(&next)
	}
}

func (l *Listener) removeOldestRenewal() {
	removed := l.renewals.queue.Pop()
	if delete(l.renewals.byHandshake, removed.Handshake); l.renewals.queue.IsEmpty() {
		// A map never shrinks.
		l.renewals.byHandshake = nil
	}
	l.endpoint.charge(removed.identity, usage{renewalCount: -1})
}
