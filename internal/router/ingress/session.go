package ingress

import (
	"bytes"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A connection may have verificationBurst tokens verified at once, and then one in each verificationInterval.
const (
	verificationBurst    = 10
	verificationInterval = 100 * time.Millisecond
)

// session is what the token of one connection proves. What its identity may do follows from the replica.
type session struct {
	// token is the last that the device has presented or was issued. isUnverified says that the fields below are from an earlier one, or unset.
	token        string
	isUnverified bool
	// attemptedVersion is the feed's Version when token last failed to verify, or 0. nextVerificationAt enforces verificationInterval.
	attemptedVersion   uint64
	nextVerificationAt clock.Instant

	// These are in cluster time. The token opens circuits until usableUntilMs, which is earlier if session_ttl has been lowered.
	issuedAtMs, expiryMs, usableUntilMs int64
	// tokenIndex is the log index of the login. At keyIndex, the key with keyID was committed.
	tokenIndex, keyIndex uint64
	keyID                token.KeyID
	// attributes are those of the token.
	attributes []string
	// hasLostKey says that the key has since been removed.
	hasLostKey bool
	// nameHash is the protocol.HashName of the identity.
	nameHash uint32
	// isRequired says that the identity is staff.
	isRequired bool

	// minIndex is the greatest log index that the device has named.
	minIndex uint64
	// reviewedVersion is the feed's Version at the last reviewSession, and listedVersion at the last listServices.
	reviewedVersion, listedVersion uint64
	// serviceIDs is the result of that, and grantIndex is Welcome.grant_index.
	serviceIDs []uint32
	grantIndex uint64
	// hasTickets says that the device has used a ticket of serviceIDs, that all have arrived, or that a controller has been
	// heard since listedAt and so will send them. A device would leave a router that only waits for a slow controller.
	hasTickets bool
	listedAt   clock.Instant
	// resolvedService was granted by a controller at resolvedIndex and resolvedAt, and no open has used that yet.
	resolvedService ids.Service
	resolvedIndex   uint64
	resolvedAt      clock.Instant
}

// SessionExpiryMs returns when the connection's verified token expires, in cluster time, or 0.
func (c *Client) SessionExpiryMs() int64 { return c.session.expiryMs }

// HasSession reports whether the device may rely on this router without a controller.
func (c *Client) HasSession() bool { return c.session.hasTickets && c.mayUseRouter() }

func (c *Client) mayUseRouter() bool {
	nowMs := c.pool.ClusterTimeMs()
	return c.hasValidToken(nowMs) && c.pool.Feed.Allows(nowMs, controllers.Access{Party: c.getParty(), Router: c.Self})
}

func (c *Client) hasValidToken(nowMs int64) bool {
	return nowMs < c.session.usableUntilMs && !c.isSigningKeyRemoved()
}

func (c *Client) isSigningKeyRemoved() bool {
	return c.pool.Feed.Index() >= c.session.keyIndex && c.pool.Feed.FindSigningKey(c.session.keyID) == nil
}

// GrantIndex returns the index at which the identity last gained a service, or 0.
func (c *Client) GrantIndex() uint64 { return c.session.grantIndex }

// Present makes sessionToken the connection's token. Until it is verified, the session is that of the previous one.
func (c *Client) Present(now clock.Instant, sessionToken string) {
	if s := &c.session; sessionToken != s.token {
		s.token, s.isUnverified, s.attemptedVersion = sessionToken, true, 0
		c.verifyToken(now)
	}
}

// HandleLogin adopts the token of a login that the router relayed.
func (c *Client) HandleLogin(now clock.Instant, reply *wirev1.LoginReply) {
	c.session.token, c.session.isUnverified = reply.Token, true
	c.trustToken(now, reply.Token, reply.Index)
}

// trustToken takes the word of a controller that has issued or verified encoded at index.
func (c *Client) trustToken(now clock.Instant, encoded string, index uint64) {
	if !c.session.isUnverified || encoded != c.session.token {
		return
	}
	if claims, err := token.ParseSession(encoded); err == nil {
		c.adoptSession(now, &claims, index)
	}
}

// verifyToken tries each token once for each version of the feed, which may bring its key.
func (c *Client) verifyToken(now clock.Instant) {
	s, replica := &c.session, c.pool.Feed
	isDue := s.isUnverified && s.attemptedVersion != replica.Version()
	if !isDue || now < s.nextVerificationAt {
		return
	}
	nowMs := c.pool.ClusterTimeMs()
	if nowMs == 0 {
		return
	}
	s.attemptedVersion = replica.Version()
	s.nextVerificationAt = max(s.nextVerificationAt, now.Add(-(verificationBurst-1)*verificationInterval)).Add(verificationInterval)
	claims, err := token.VerifySession(s.token, c.ClusterID, replica.FindSigningKey)
	if err == nil {
		err = token.CheckSessionTime(claims.IssuedAt, claims.ExpiresAt, time.UnixMilli(nowMs), token.ComputeMaxLifetime(replica.SessionTTL()))
	}
	isHolder := claims.IdentityID == c.identity && bytes.Equal(claims.PublicKey, c.device.PublicKey)
	if err == nil && isHolder && nowMs <= c.device.CertificateExpiryMs {
		c.adoptSession(now, &claims, replica.Index())
	}
}

// adoptSession takes the claims of the connection's token, whose key was committed at keyIndex. Its
// expiry holds even if an earlier token lasts longer, as it does after session_ttl was lowered.
func (c *Client) adoptSession(now clock.Instant, claims *token.Session, keyIndex uint64) {
	s := &c.session
	s.isUnverified, s.hasLostKey, s.attributes = false, false, claims.Attributes
	s.expiryMs, s.tokenIndex, s.keyIndex, s.keyID = claims.ExpiresAt.UnixMilli(), claims.Index, keyIndex, claims.KeyID
	s.issuedAtMs, s.usableUntilMs, s.nameHash, s.isRequired = claims.IssuedAt.UnixMilli(), s.expiryMs, protocol.HashName(claims.IdentityName), claims.IsStaff
	c.pool.Feed.LearnSession(claims)
	c.reviewSession(now)
	c.listServices(now)
}

func (c *Client) announceSession() {
	if s := &c.session; !s.hasTickets && s.serviceIDs != nil {
		s.hasTickets = c.pool.HasHeardSince(s.listedAt) || !slices.ContainsFunc(s.serviceIDs, c.ingress.tickets.isAwaited)
	}
	if c.OnSessionChange != nil && !c.isDetached {
		c.OnSessionChange()
	}
}
