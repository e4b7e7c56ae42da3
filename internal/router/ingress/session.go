package ingress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const maxSessionBatchSize = 256

// session is what controllers have confirmed about one connection. Times in ms are cluster time.
type session struct {
	token string
	// hasNewToken says that no controller has seen token on this connection.
	hasNewToken bool
	// tokenIndex is the log index at which a controller last judged token.
	tokenIndex uint64
	// expiryMs is when the last confirmed token expires.
	expiryMs int64
	// hasLostKey says that the removal of the token's signing key has lowered expiryMs.
	hasLostKey bool
	// confirmation is nil while the session is unconfirmed. Its ServiceIds gain the services that a dial has allowed.
	confirmation *wirev1.Confirmation
	// index is the log index of the confirmation, and minIndex the greatest that the device has named.
	index, minIndex uint64
	// deniedIndex is the log index of the PERMISSION_DENIED that ended the confirmation, or 0.
	deniedIndex uint64
	// grantIndex is Welcome.grant_index.
	grantIndex uint64
	// needsRecheck says that a revocation may have followed the confirmation.
	needsRecheck bool
	// nameHash is Confirmation.identity_name_hash.
	nameHash uint32
	// isRequired says that the identity is staff.
	isRequired bool
	// resolvedService was granted by a controller at resolvedAt, and no open has used that yet.
	resolvedService ids.Service
	resolvedAt      clock.Instant
}

// allowsService also compares the name, because diverged histories may have given the ID of cached to two services.
func (s *session) allowsService(cached *service) bool {
	index, isListed := slices.BinarySearch(s.confirmation.GetServiceIds(), uint32(cached.id))
	return isListed && s.confirmation.ServiceNameHashes[index] == protocol.HashName(cached.name)
}

// addService lists allowed in the confirmation, and replaces any other service with its ID.
func (s *session) addService(allowed *service) {
	held := s.confirmation
	start, isListed := slices.BinarySearch(held.ServiceIds, uint32(allowed.id))
	end := start
	if isListed {
		end++
	}
	held.ServiceIds = slices.Replace(held.ServiceIds, start, end, uint32(allowed.id))
	held.ServiceNameHashes = slices.Replace(held.ServiceNameHashes, start, end, protocol.HashName(allowed.name))
}

// takeResolved lets one open use the answer to the Resolve before it, when the cache is off.
func (s *session) takeResolved(now clock.Instant, service ids.Service) bool {
	isFresh := s.resolvedService == service && now.Sub(s.resolvedAt) < protocol.HeartbeatInterval
	s.resolvedService = 0
	return isFresh
}

// SessionExpiryMs returns when the connection's confirmed token expires, in cluster time, or 0.
func (c *Client) SessionExpiryMs() int64 { return c.session.expiryMs }

// HasSession reports whether the connection can use cached tickets without a controller.
func (c *Client) HasSession() bool {
	return c.pool.ClusterTimeMs() < min(c.session.confirmation.GetExpiryMs(), c.session.expiryMs)
}

// GrantIndex returns the index at which the confirmation last gained a service, or 0.
func (c *Client) GrantIndex() uint64 { return c.session.grantIndex }

// Present makes sessionToken the connection's token, and has a controller confirm it.
func (c *Client) Present(now clock.Instant, sessionToken string) {
	if sessionToken == c.session.token {
		return
	}
	c.session.token = sessionToken
	c.session.hasNewToken = true
	if c.checkRequest(now) == nil {
		// A dial that follows at once confirms the session too.
		c.ingress.sessionChecks.Add(c, now.Add(protocol.ReportInterval/4))
	}
	if !c.pool.IsAvailable() {
		c.restoreSession(now)
	}
}

// HandleLogin adopts the token and the confirmation of a login that the router relayed.
func (c *Client) HandleLogin(now clock.Instant, reply *wirev1.LoginReply) {
	c.session.token, c.session.hasNewToken = reply.Token, true
	c.session.confirmToken(reply.Token, reply.Index, reply.Confirmation)
	c.storeConfirmation(now, reply.Index, reply.Confirmation)
}

// confirmToken precedes storeConfirmation for the answer to a request with checkedToken. The current token's
// expiry holds even if an earlier token lasts longer, as it does after session_ttl was lowered.
func (s *session) confirmToken(checkedToken string, index uint64, confirmation *wirev1.Confirmation) {
	switch {
	case confirmation.GetSessionExpiryMs() == 0:
	case checkedToken == s.token:
		if s.hasNewToken || index > s.tokenIndex {
			s.tokenIndex = index
		}
		s.expiryMs, s.hasNewToken, s.hasLostKey = confirmation.SessionExpiryMs, false, false
	case !s.hasNewToken:
		confirmation.SessionExpiryMs = 0
	}
}

// needsTokenCheck reports whether the token's signing key may have been removed since a controller judged it.
func (c *Client) needsTokenCheck() bool {
	return c.pool.MayHaveLostKeys(c.session.tokenIndex) && c.pool.ClusterTimeMs() < c.session.expiryMs
}

// storeConfirmation takes ownership of confirmation, and prefetches the tickets of its services.
func (c *Client) storeConfirmation(now clock.Instant, index uint64, confirmation *wirev1.Confirmation) {
	if c.isDetached || confirmation == nil {
		return
	}
	if len(confirmation.ServiceNameHashes) != len(confirmation.ServiceIds) {
		confirmation.ServiceIds, confirmation.ServiceNameHashes, confirmation.IsComplete = nil, nil, false
	}
	c.storeAttributeStatement(now, index, confirmation.AttributeStatement)
	session := &c.session
	session.nameHash, session.deniedIndex = confirmation.IdentityNameHash, 0
	session.expiryMs = max(session.expiryMs, confirmation.SessionExpiryMs)
	// A controller that is behind replaces no valid confirmation, and one at the same index shortens none.
	if held := session.confirmation; c.pool.ClusterTimeMs() >= held.GetExpiryMs() || index > session.index {
		if held != nil && slices.ContainsFunc(confirmation.ServiceIds, func(id uint32) bool { return !controllers.ContainsID(held.ServiceIds, id) }) {
			session.grantIndex = index
		}
		session.index, session.confirmation, session.isRequired = index, confirmation, confirmation.RequiresSession
		c.pool.Denials.Lift(controllers.Access{Party: c.getParty(), Router: c.Self}, index)
	} else if index == session.index {
		held.ExpiryMs = max(held.ExpiryMs, confirmation.ExpiryMs)
	}
	c.ingress.tickets.retain(now, session.confirmation.ServiceIds, !c.ingress.DisableTicketCache)
	if session.needsRecheck = c.pool.IsOutdatedAnswer(session.index) || c.needsTokenCheck(); session.needsRecheck {
		c.ingress.sessionChecks.Defer(c)
	} else if !session.hasNewToken {
		c.ingress.sessionChecks.Remove(c)
	}
	if c.OnConfirm != nil {
		c.OnConfirm()
	}
}

func (c *Client) needsConfirmation() bool {
	return !c.isDetached && (c.session.hasNewToken || c.session.confirmation != nil)
}

func newConfirmRequest(clients []*Client) *wirev1.RouterMessage {
	request := new(wirev1.ConfirmRequest)
	for _, client := range clients {
		check := &wirev1.SessionCheck{Device: client.device, MinIndex: client.session.index}
		if client.session.hasNewToken || client.needsTokenCheck() {
			check.Token = client.session.token
		}
		request.Sessions = append(request.Sessions, check)
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Confirm{Confirm: request}}
}

func handleConfirmReply(now clock.Instant, clients []*Client, request *wirev1.RouterMessage, message *wirev1.ControllerMessage) uint64 {
	reply := message.GetConfirm()
	if len(reply.GetSessions()) != len(clients) {
		for _, client := range clients {
			client.restoreSession(now)
		}
		return 0
	}
	for index, verdict := range reply.Sessions {
		clients[index].handleVerdict(now, request.GetConfirm().Sessions[index].Token, reply.Index, verdict)
	}
	return reply.Index
}

func (c *Client) handleVerdict(now clock.Instant, checkedToken string, index uint64, verdict *wirev1.SessionVerdict) {
	session, code := &c.session, apierror.Code(verdict.Error.GetCode())
	// UNAUTHENTICATED may concern only the token.
	mayConcernToken := checkedToken != "" && (code == apierror.Unauthenticated || code == apierror.UnknownKey)
	switch {
	case verdict.Confirmation != nil:
		session.confirmToken(checkedToken, index, verdict.Confirmation)
		c.storeConfirmation(now, index, verdict.Confirmation)
	case code == apierror.StaleReplica || code == apierror.Overloaded || mayConcernToken && checkedToken != session.token:
		c.ingress.sessionChecks.Defer(c)
	case mayConcernToken && code == apierror.Unauthenticated && !session.hasNewToken:
		// A confirmed token outlasts a lowered session_ttl. The next check has none, and so judges the identity.
		if session.tokenIndex = max(session.tokenIndex, index); c.needsTokenCheck() {
			c.ingress.sessionChecks.Defer(c)
		} else {
			c.ingress.sessionChecks.Add(c, now)
		}
	default:
		if code == apierror.PermissionDenied || code == apierror.Unauthenticated && !mayConcernToken {
			isRouterDenial := verdict.Error.Reason == apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN
			c.pool.Denials.Record(now, controllers.Access{Party: c.getParty(), Router: c.Self}, controllers.Denial{Index: index, IsRouterDenial: isRouterDenial})
		}
		if code == apierror.UnknownKey || mayConcernToken && c.needsTokenCheck() {
			// The circuits that need a session last only as long as a new login may take.
			if deadlineMs := c.pool.ClusterTimeMs() + protocol.DeviceKeepalive.Milliseconds(); deadlineMs < session.expiryMs {
				session.expiryMs, session.hasLostKey = deadlineMs, true
			}
		}
		// The next open asks a controller, which denies it or confirms the session again.
		session.confirmation, session.hasNewToken, session.deniedIndex = nil, false, 0
		if code == apierror.PermissionDenied {
			session.deniedIndex = index
		}
	}
}

// mayBeRevoked reports whether changes outdates the confirmation.
func (c *Client) mayBeRevoked(changes *wirev1.Changes) bool {
	shorter, longer := c.session.confirmation.GetServiceIds(), changes.Services
	if len(shorter) > len(longer) {
		shorter, longer = longer, shorter
	}
	isServiceNamed := slices.ContainsFunc(shorter, func(id uint32) bool { return controllers.ContainsID(longer, id) })
	return controllers.MayRevoke(changes, isServiceNamed || controllers.ContainsID(changes.Identities, c.identity) || controllers.ContainsID(changes.Routers, c.Self), c.session.index)
}

// invalidateSession makes the client's next open ask a controller.
func (c *Client) invalidateSession(now clock.Instant) {
	if c.session.confirmation != nil {
		c.session.confirmation.ExpiryMs = 0
	}
	c.ingress.sessionChecks.Add(c, now.Add(protocol.ReportInterval))
}

// queueOutdatedSessions has the sessions confirmed again that may have gained a service, or may be permitted again, so that no later outage finds either missing.
func (t *Ingress) queueOutdatedSessions(clock.Instant) {
	summary, _ := t.pool.Summarize()
	// Changes.lost covers what a recovery has undone.
	if summary.IsDialLeaseExpired || protocol.IsEpochStart(summary.ViewIndex) {
		return
	}
	for _, client := range t.clients.Values() {
		switch {
		case client.session.index < summary.ViewIndex && client.HasSession():
			t.sessionChecks.AddOptional(client)
		case client.mayBePermittedAgain(summary.ViewIndex):
			// A standby gets no open, and its device presents each token only once.
			client.session.hasNewToken = true
			t.sessionChecks.AddOptional(client)
		}
	}
}

// mayBePermittedAgain reports whether a write at viewIndex follows the denial of a token that is not known to have expired.
func (c *Client) mayBePermittedAgain(viewIndex uint64) bool {
	s := &c.session
	return s.deniedIndex != 0 && s.deniedIndex < viewIndex && s.token != "" && (s.expiryMs == 0 || c.pool.ClusterTimeMs() < s.expiryMs)
}

// scheduleSessionExpiries runs at each heartbeat, and covers the sessions that expire before the next. It
// includes those that have expired, since a service's setting and the controllers' leases may change.
func (t *Ingress) scheduleSessionExpiries(now clock.Instant) {
	nowMs := t.pool.ClusterTimeMs()
	for _, client := range t.clients.Values() {
		if remainingMs := client.session.expiryMs - nowMs; remainingMs <= protocol.HeartbeatInterval.Milliseconds() && (remainingMs > 0 || client.circuits.Len() > 0) {
			t.runAt(now.Add(time.Duration(max(remainingMs, 0))*time.Millisecond), client.enforceSessionExpiry)
		}
	}
}

func (c *Client) enforceSessionExpiry(now clock.Instant) {
	if nowMs := c.pool.ClusterTimeMs(); nowMs == 0 || nowMs < c.session.expiryMs {
		return
	}
	losesAll := c.session.isRequired && c.pool.IsSessionRequired(now)
	code := apierror.Unauthenticated
	if c.session.hasLostKey {
		// The device may still take its token for valid. A resumption makes it log in, and fails if it cannot.
		code = apierror.CircuitLost
	}
	for _, expired := range c.circuits.Select(func(each *circuit) bool { return losesAll || each.listener.closesOnSessionExpiry() }) {
		expired.abort(now, newError(code, "the session expired, and service %q or the identity requires one", expired.listener.service.name))
	}
}

func (l *listener) closesOnSessionExpiry() bool {
	return l.service.closesOnSessionExpiry || l.service.closeOnExpiryIndexes[l.binding] != 0
}

// recordCloseOnExpiry takes an egress's word for its own listener only.
func (l *listener) recordCloseOnExpiry(index uint64) {
	if s := l.service; index > max(s.index, s.closeOnExpiryIndexes[l.binding]) {
		if s.closeOnExpiryIndexes == nil {
			s.closeOnExpiryIndexes = map[ids.Binding]uint64{}
		}
		s.closeOnExpiryIndexes[l.binding] = index
	}
}
