package ingress

import (
	"encoding/binary"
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

// serviceSet is a sorted list of services, shared by the sessions that may dial exactly those.
type serviceSet struct {
	key        string
	serviceIDs []uint32
	// usedAt is when the set was added, or a sweep last found it in a session.
	usedAt clock.Instant
}

// session is what controllers have confirmed about one connection. Times in ms are cluster time.
type session struct {
	token string
	// hasNewToken says that no controller has seen token on this connection.
	hasNewToken bool
	// expiryMs is when the last confirmed token expires, and confirmedUntilMs the confirming controller's limit.
	expiryMs, confirmedUntilMs int64
	// index is the log index of the confirmation, and minIndex the greatest that the device has named.
	index, minIndex uint64
	// services is nil while the session is unconfirmed. extraServices holds
	// services that a dial has allowed, and that the confirmation had no room for.
	services      *serviceSet
	extraServices map[ids.Service]struct{}
	// isComplete says that services had room for all.
	isComplete bool
	// isRequired says that the identity is staff.
	isRequired bool
	// timer enforces the session's expiry on open circuits. It is scheduled while the client has any.
	timer clock.Timer
	// resolvedService was granted by a controller at resolvedAt, and no open has used that yet.
	resolvedService ids.Service
	resolvedAt      clock.Instant
}

func (s *session) allowsService(service ids.Service) bool {
	if s.services == nil {
		return false
	}
	_, isListed := slices.BinarySearch(s.services.serviceIDs, uint32(service))
	_, isExtra := s.extraServices[service]
	return isListed || isExtra
}

func (s *session) allowService(service ids.Service) {
	if s.services == nil || s.allowsService(service) {
		return
	}
	if s.extraServices == nil {
		s.extraServices = map[ids.Service]struct{}{}
	}
	s.extraServices[service] = struct{}{}
}

// takeResolved lets one open use the answer to the Resolve before it, when the cache is off.
func (s *session) takeResolved(now clock.Instant, service ids.Service) bool {
	isFresh := s.resolvedService == service && now.Sub(s.resolvedAt) < protocol.HeartbeatInterval
	s.resolvedService = 0
	return isFresh
}

// SessionExpiryMs returns when the connection's confirmed token expires, in cluster time, or 0.
func (c *Client) SessionExpiryMs() int64 { return c.session.expiryMs }

// Present makes sessionToken the connection's token, and has a controller confirm it.
func (t *Ingress) Present(now clock.Instant, client *Client, sessionToken string) {
	if sessionToken == client.session.token {
		return
	}
	client.session.token = sessionToken
	client.session.hasNewToken = true
	if client.checkRequest(now) == nil {
		// A dial that follows at once confirms the session too.
		t.sessionChecks.Add(client, now.Add(protocol.ReportInterval/4))
	}
}

// HandleLogin adopts the token and the confirmation of a login that the router relayed.
func (t *Ingress) HandleLogin(now clock.Instant, client *Client, reply *wirev1.LoginReply) {
	client.session.token = reply.Token
	t.storeConfirmation(now, client, reply.Index, reply.Confirmation)
}

func (t *Ingress) storeConfirmation(now clock.Instant, client *Client, index uint64, confirmation *wirev1.Confirmation) {
	if client.isDetached || confirmation == nil {
		return
	}
	t.storeAttributeStatement(now, client, index, confirmation.AttributeStatement)
	session := &client.session
	if confirmation.SessionExpiryMs > session.expiryMs {
		session.expiryMs = confirmation.SessionExpiryMs
		session.hasNewToken = false
		t.Timers.Schedule(&session.timer, now.Add(t.measureRemainingLifetime(session)))
	}
	// A controller that is behind replaces no valid confirmation, and one at the same index shortens none.
	isValid := session.services != nil && t.pool.ClusterTimeMs() < session.confirmedUntilMs
	if !isValid || index > session.index {
		t.recordDroppedServices(now, client, index, confirmation)
		session.index, session.confirmedUntilMs, session.isRequired = index, confirmation.ExpiryMs, confirmation.RequiresSession
		session.services, session.extraServices, session.isComplete = t.internServices(now, confirmation.ServiceIds), nil, confirmation.IsComplete
		t.pool.Denials.Lift(controllers.Access{Party: client.getParty(), Router: t.Self}, index)
	} else if index == session.index {
		session.confirmedUntilMs = max(session.confirmedUntilMs, confirmation.ExpiryMs)
	}
	if t.pool.IsOutdatedAnswer(session.index) {
		t.sessionChecks.Defer(client)
	} else if !session.hasNewToken {
		t.sessionChecks.Remove(client)
	}
}

// internServices returns the shared set for serviceIDs, and prefetches the tickets of a new one.
func (t *Ingress) internServices(now clock.Instant, serviceIDs []uint32) *serviceSet {
	key := make([]byte, 0, 4*len(serviceIDs))
	for _, id := range serviceIDs {
		key = binary.BigEndian.AppendUint32(key, id)
	}
	set := t.serviceSets.Get(string(key))
	if set == nil {
		set = &serviceSet{key: string(key), serviceIDs: serviceIDs, usedAt: now}
		t.serviceSets.Set(set.key, set)
		t.tickets.retain(now, serviceIDs, !t.isCacheOff)
	}
	return set
}

func (t *Ingress) newSessionBatcher() *controllers.Batcher[*Client] {
	return controllers.NewBatcher(t.pool, controllers.BatchOptions[*Client]{
		Need: controllers.NeedDial, MaxSize: maxSessionBatchSize,
		IsLive: func(client *Client) bool {
			return !client.isDetached && (client.session.hasNewToken || client.session.services != nil)
		},
		NewRequest: newConfirmRequest,
		HandleReply: func(now clock.Instant, clients []*Client, _ *wirev1.RouterMessage, reply *wirev1.ControllerMessage) uint64 {
			return t.handleConfirmReply(now, clients, reply)
		},
	})
}

// sendFirstCheck confirms a connection once, for all the resolves that a device sends after a change of ingress.
func (t *Ingress) sendFirstCheck(now clock.Instant, client *Client, started *dial) {
	t.sessionChecks.Remove(client)
	clients := []*Client{client}
	t.pool.Call(now, controllers.Call{
		Need: controllers.NeedDial, MinIndex: client.session.minIndex, Device: client.device, Request: newConfirmRequest(clients),
		Finish: func(now clock.Instant, reply *wirev1.ControllerMessage) {
			if client.isDetached {
				return
			}
			if t.handleConfirmReply(now, clients, reply) == 0 {
				t.sessionChecks.Add(client, now)
			}
			t.finishDial(now, client, started, reply)
		},
	})
}

func newConfirmRequest(clients []*Client) *wirev1.RouterMessage {
	request := new(wirev1.ConfirmRequest)
	for _, client := range clients {
		check := &wirev1.SessionCheck{Device: client.device, MinIndex: client.session.index}
		if client.session.hasNewToken {
			check.Token = client.session.token
		}
		request.Sessions = append(request.Sessions, check)
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Confirm{Confirm: request}}
}

func (t *Ingress) handleConfirmReply(now clock.Instant, clients []*Client, message *wirev1.ControllerMessage) uint64 {
	reply := message.GetConfirm()
	if len(reply.GetSessions()) != len(clients) {
		return 0
	}
	for index, verdict := range reply.Sessions {
		client := clients[index]
		switch code := apierror.Code(verdict.Error.GetCode()); {
		case verdict.Confirmation != nil:
			t.storeConfirmation(now, client, reply.Index, verdict.Confirmation)
		case code == apierror.StaleReplica || code == apierror.Overloaded:
			t.sessionChecks.Defer(client)
		default:
			// UNAUTHENTICATED may concern only the token.
			if code == apierror.PermissionDenied || code == apierror.Unauthenticated && !client.session.hasNewToken {
				isRouterDenial := verdict.Error.Reason == apiv1.ErrorReason_ERROR_REASON_ROUTER_FORBIDDEN
				t.pool.Denials.Record(now, controllers.Access{Party: client.getParty(), Router: t.Self}, controllers.Denial{Index: reply.Index, IsRouterDenial: isRouterDenial})
			}
			// The next open asks a controller, which denies it or confirms the session again.
			client.session.services = nil
			client.session.hasNewToken = false
		}
	}
	return reply.Index
}

func (t *Ingress) recheckSessions(now clock.Instant, changes *wirev1.Changes) {
	recheck := func(client *Client) {
		if client.session.index < changes.RevocationIndex || changes.RevocationIndex == 0 {
			t.sessionChecks.Add(client, now)
		}
	}
	for _, identity := range changes.Identities {
		if shared := t.clientsByIdentity[ids.Identity(identity)]; shared != nil {
			for _, client := range shared.clients {
				recheck(client)
			}
		}
	}
	affectsAll := changes.Everything || slices.Contains(changes.Routers, uint32(t.Self))
	if !affectsAll && len(changes.Services) == 0 && changes.Lost == nil {
		return
	}
	isSetAffected := map[*serviceSet]bool{}
	for _, client := range t.clients.Values() {
		isAffected, isKnown := isSetAffected[client.session.services]
		if !isKnown || client.session.extraServices != nil {
			isAffected = slices.ContainsFunc(changes.Services, func(id uint32) bool { return client.session.allowsService(ids.Service(id)) })
		}
		if client.session.extraServices == nil {
			isSetAffected[client.session.services] = isAffected
		}
		if affectsAll || isAffected || protocol.ContainsIndex(changes.Lost, client.session.index) {
			recheck(client)
		}
	}
}

// sweepServiceSets keeps the tickets of each set that a session has, and deletes the other sets.
func (t *Ingress) sweepServiceSets(now clock.Instant) {
	for _, client := range t.clients.Values() {
		if set := client.session.services; set != nil && set.usedAt != now {
			set.usedAt = now
			t.tickets.retain(now, set.serviceIDs, !t.isCacheOff)
		}
	}
	for _, unused := range t.serviceSets.Select(func(set *serviceSet) bool { return set.usedAt != now }) {
		t.serviceSets.Delete(unused.key)
	}
}

// invalidateSession makes the client's next open ask a controller.
func (t *Ingress) invalidateSession(now clock.Instant, client *Client) {
	client.session.confirmedUntilMs = 0
	t.sessionChecks.Add(client, now.Add(protocol.ReportInterval))
}

// measureRemainingLifetime returns the time until the session expires, or until the next status if cluster time is unknown.
func (t *Ingress) measureRemainingLifetime(session *session) time.Duration {
	nowMs := t.pool.ClusterTimeMs()
	if nowMs == 0 {
		return protocol.StatusInterval
	}
	return time.Duration(session.expiryMs-nowMs) * time.Millisecond
}

// enforceSessionExpiry is the session's timer. It repeats while the session is
// expired, since a service's setting and the controllers' leases may change.
func (t *Ingress) enforceSessionExpiry(now clock.Instant, client *Client) {
	session := &client.session
	if remaining := t.measureRemainingLifetime(session); remaining > 0 {
		t.Timers.Schedule(&session.timer, now.Add(remaining))
		return
	}
	losesAll := session.isRequired && t.pool.IsSessionRequired(now)
	for _, expired := range client.circuits.Select(func(c *circuit) bool { return losesAll || c.listener.service.closesOnSessionExpiry }) {
		t.abortCircuit(now, expired, newError(apierror.Unauthenticated, "the session expired, and service %q or the identity requires one", expired.listener.service.name))
	}
	if client.circuits.Len() > 0 {
		t.Timers.Schedule(&session.timer, now.Add(protocol.HeartbeatInterval))
	}
}
