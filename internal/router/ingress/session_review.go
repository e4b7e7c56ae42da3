package ingress

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// reviewDelay lets changes of the feed share one pass over the sessions.
	reviewDelay = 100 * time.Millisecond
	// Each heartbeat lists the services of at most maxListingCount sessions. A gain causes a login, so it stops
	// after minGainCount gains, and one more for each gainDivisor sessions.
	maxListingCount = 256
	minGainCount    = 3
	gainDivisor     = 128
	// maxIdentityBatchSize keeps the records and statements of a reply within one frame.
	maxIdentityBatchSize = 64
)

// reviewSessions brings every session up to the replica.
func (t *Ingress) reviewSessions(now clock.Instant) {
	for _, client := range t.clients.Values() {
		client.verifyToken(now)
		if client.session.expiryMs != 0 && client.session.reviewedVersion != t.pool.Feed.Version() {
			client.reviewSession(now)
		}
		client.announceSession()
		client.announceAttributes(now)
	}
}

// reviewSession requires a verified token.
func (c *Client) reviewSession(now clock.Instant) {
	s, replica := &c.session, c.pool.Feed
	if s.reviewedVersion = replica.Version(); replica.Index() == 0 {
		return
	}
	// The circuits that need a session last only as long as a new login may take.
	nowMs := c.pool.ClusterTimeMs()
	if deadlineMs := nowMs + protocol.DeviceKeepalive.Milliseconds(); c.isSigningKeyRemoved() && deadlineMs < s.expiryMs {
		s.expiryMs, s.hasLostKey = deadlineMs, true
	}
	record, isValid := replica.FindRecord(c.identity)
	s.isRequired = s.isRequired || record.RequiresSession
	if nowMs != 0 && replica.Index() >= s.tokenIndex {
		limitMs := s.issuedAtMs + token.ComputeMaxLifetime(replica.SessionTTL()).Milliseconds()
		if s.isRequired && s.expiryMs > limitMs {
			// Only the token stands for the provider's word. The replica judges any other identity at each open.
			limitMs = min(limitMs, nowMs)
		}
		s.usableUntilMs = min(s.usableUntilMs, s.expiryMs, limitMs)
	}
	if c.recordAttributeLoss(now); !isValid || c.lacksAttributeStatement() {
		c.ingress.identityChecks.Add(c, now)
	}
}

// listOutdatedServices runs at each heartbeat, so that no later outage finds a ticket or a grant of a new service missing.
func (t *Ingress) listOutdatedServices(now clock.Instant) {
	clients := t.clients.Values()
	listingCount, gainCount := maxListingCount, minGainCount+len(clients)/gainDivisor
	for range clients {
		t.listingCursor = (t.listingCursor + 1) % len(clients)
		client := clients[t.listingCursor]
		if client.session.listedVersion == t.pool.Feed.Version() || !client.mayUseRouter() {
			continue
		}
		if listingCount--; client.listServices(now) {
			gainCount--
		}
		if listingCount == 0 || gainCount == 0 {
			return
		}
	}
}

// listServices prefetches the tickets of the services that the identity may dial. It reports whether one of them is new.
func (c *Client) listServices(now clock.Instant) (hasGained bool) {
	s, replica := &c.session, c.pool.Feed
	if !c.mayUseRouter() {
		s.listedVersion = 0
		return false
	}
	if s.listedVersion != replica.Version() {
		record, _ := replica.FindRecord(c.identity)
		listed := replica.ListServices(record.Entity, token.MaxGrantedServices)
		// Without an earlier list, only the token could tell what is new.
		isNew := s.serviceIDs != nil && !policy.ContainsAll(s.serviceIDs, listed)
		if hasGained = isNew && replica.ChangeIndex() > s.tokenIndex; hasGained {
			s.grantIndex = replica.ChangeIndex()
		}
		s.serviceIDs, s.listedVersion, s.listedAt = append([]uint32{}, listed...), replica.Version(), now
	}
	c.ingress.tickets.retain(now, s.serviceIDs, !c.DisableTicketCache)
	if c.announceSession(); !s.hasTickets {
		c.Timers.ScheduleBy(&c.ingress.reviewTimer, now.Add(reviewDelay))
	}
	return hasGained
}

// isAwaited reports whether the ticket with id has been asked for, and has not arrived.
func (c *ticketCache) isAwaited(id uint32) bool {
	cached := c.byID.Get(ticketKey{id: ids.Service(id)})
	return cached != nil && cached.index == 0
}

// newIdentityChecks returns the Batcher that asks for what the feed does not carry: a record that the replica
// cannot derive from a token, and the signed statement that tells a host of a lost attribute.
func newIdentityChecks(pool *controllers.Pool) *controllers.Batcher[*Client] {
	return controllers.NewBatcher(pool, controllers.BatchOptions[*Client]{
		MaxSize: maxIdentityBatchSize, NewRequest: newIdentityRequest, HandleReply: handleIdentityReply,
		IsLive: func(c *Client) bool { return !c.isDetached },
	})
}

func newIdentityRequest(clients []*Client) *wirev1.RouterMessage {
	request := new(wirev1.RevalidateRequest)
	for _, c := range clients {
		request.Accesses = append(request.Accesses, &wirev1.Access{
			IdentityId: uint32(c.identity), IdentityKeyPrefix: c.keyPrefix, Index: c.session.tokenIndex, RequestsAttributes: c.shared.requestsStatement,
		})
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: request}}
}

func handleIdentityReply(now clock.Instant, clients []*Client, _ *wirev1.RouterMessage, message *wirev1.ControllerMessage) uint64 {
	reply := message.GetRevalidate()
	for _, c := range clients {
		if reply != nil && !c.isDetached {
			c.storeAttributeStatement(now, reply.Index, reply.AttributeStatements[uint32(c.identity)])
			c.listServices(now)
		}
	}
	return reply.GetIndex()
}
