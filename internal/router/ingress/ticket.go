package ingress

import (
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxPrefetchCount bounds the tickets that an ingress holds before it stops
	// prefetching. A ticket has at most 17 listeners of about 300 bytes.
	maxPrefetchCount   = 8192
	maxTicketBatchSize = 256
	// ticketRetention is how long a ticket outlives its last session and circuit.
	ticketRetention = 5 * time.Minute
)

// service is the cached ticket of one service. Times in ms are cluster time.
type service struct {
	id   ids.Service
	name string
	// index is the log index of the ticket, and 0 until the first arrives.
	index uint64
	// expiryMs is 0 for a ticket that must not be used.
	expiryMs int64
	// The ticket is refreshed after refreshMs, once a new one would expire after minNextExpiryMs.
	refreshMs, minNextExpiryMs int64
	presenceDigest             uint64
	closesOnSessionExpiry      bool
	statement                  serviceStatement
	// announcedDigest is the last presence digest that a controller announced, at announcedAt.
	announcedDigest uint64
	announcedAt     clock.Instant
	// listeners are those that the ticket lists.
	listeners []*listener
	// circuitCount includes the circuits to listeners that the ticket no longer lists.
	circuitCount int
	// usedAt is when the service was last found in a session.
	usedAt clock.Instant
}

// isOvertaken reports whether the ticket, which was requested at requestedAt, may be older than the last
// announcement. A status can pass a reply, and no controller repeats an announcement.
func (s *service) isOvertaken(requestedAt clock.Instant) bool {
	return s.announcedAt > requestedAt && s.announcedDigest != s.presenceDigest
}

// retainServices marks the services of set as used, and prefetches those without a ticket.
func (t *Ingress) retainServices(now clock.Instant, set *serviceSet) {
	for _, id := range set.serviceIDs {
		cached := t.services.Get(ids.Service(id))
		if cached == nil && !t.isCacheOff && t.services.Len() < maxPrefetchCount {
			cached = &service{id: ids.Service(id), announcedAt: t.uncachedChangeAt}
			t.services.Set(cached.id, cached)
			t.ticketRefreshes.Add(cached, now)
		}
		if cached != nil {
			cached.usedAt = now
		}
	}
}

func (t *Ingress) newTicketBatcher() *controllers.Batcher[*service] {
	return controllers.NewBatcher(t.pool, controllers.BatchOptions[*service]{
		Need: controllers.NeedDial, MaxSize: maxTicketBatchSize,
		IsLive: func(cached *service) bool { return t.services.Get(cached.id) == cached },
		NewRequest: func(services []*service) *wirev1.RouterMessage {
			request := new(wirev1.TicketRequest)
			for _, cached := range services {
				request.ServiceIds = append(request.ServiceIds, uint32(cached.id))
			}
			return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Tickets{Tickets: request}}
		},
		HandleReply: t.handleTicketReply,
		IsOvertaken: (*service).isOvertaken,
	})
}

func (t *Ingress) handleTicketReply(now clock.Instant, services []*service, message *wirev1.ControllerMessage) uint64 {
	reply := message.GetTickets()
	if reply == nil {
		return 0
	}
	for _, cached := range services {
		// A service that the reply omits does not exist at its index.
		if reply.Index >= cached.index {
			cached.expiryMs = 0
			cached.refreshMs = math.MaxInt64
		}
	}
	for _, ticket := range reply.Tickets {
		if cached := t.services.Get(ids.Service(ticket.ServiceId)); cached != nil && cached.expiryMs == 0 {
			t.storeTicket(now, reply.Index, ticket, nil)
		} else if cached != nil {
			t.ticketRefreshes.Defer(cached)
		}
	}
	t.storeRoutes(now, reply.Routes, false)
	return reply.Index
}

// storeTicket replaces the service's ticket. Circuits keep a listener that it no longer lists.
func (t *Ingress) storeTicket(now clock.Instant, index uint64, ticket *wirev1.Ticket, routes []*wirev1.RouteEntry) {
	cached := t.services.Get(ids.Service(ticket.ServiceId))
	if cached == nil {
		cached = &service{id: ids.Service(ticket.ServiceId), usedAt: now, announcedAt: t.uncachedChangeAt}
		t.services.Set(cached.id, cached)
	}
	nowMs := t.pool.ClusterTimeMs()
	lifetimeMs := max(1, ticket.ExpiryMs-nowMs)
	cached.name = ticket.ServiceName
	cached.index = index
	cached.expiryMs = ticket.ExpiryMs
	cached.refreshMs = nowMs + lifetimeMs/4 + t.Random.Int64N(1+lifetimeMs/5)
	cached.minNextExpiryMs = ticket.ExpiryMs + lifetimeMs/10
	cached.presenceDigest = ticket.PresenceDigest
	cached.closesOnSessionExpiry = ticket.CloseOnSessionExpiry
	t.servicesByName[cached.name] = cached
	previous := cached.listeners
	cached.listeners = make([]*listener, 0, len(ticket.Listeners))
	for _, listed := range ticket.Listeners {
		if stored := t.storeListener(now, cached, listed); stored != nil {
			cached.listeners = append(cached.listeners, stored)
		}
	}
	for _, old := range previous {
		if !slices.Contains(cached.listeners, old) {
			t.unlistListener(now, old)
		}
	}
	t.storeRoutes(now, routes, false)
	t.storeServiceStatement(now, cached, index, ticket.ServiceStatement)
	if t.pool.IsOutdatedAnswer(index) {
		t.ticketRefreshes.Defer(cached)
	}
}

// voidTicket makes the next open of the service ask a controller.
func (t *Ingress) voidTicket(now clock.Instant, cached *service) {
	cached.expiryMs = 0
	t.ticketRefreshes.Add(cached, now.Add(protocol.ReportInterval))
}

func (t *Ingress) recheckTickets(now clock.Instant, changes *wirev1.Changes) {
	for _, change := range changes.Presence {
		cached := t.services.Get(ids.Service(change.ServiceId))
		if cached == nil {
			t.uncachedChangeAt = now
			continue
		}
		cached.announcedDigest = change.PresenceDigest
		cached.announcedAt = now
		if cached.presenceDigest != change.PresenceDigest {
			t.ticketRefreshes.Add(cached, now)
		}
	}
	recheck := func(cached *service) {
		if cached != nil && (cached.index < changes.RevocationIndex || changes.RevocationIndex == 0) {
			t.ticketRefreshes.Add(cached, now)
		}
	}
	for _, id := range changes.Services {
		recheck(t.services.Get(ids.Service(id)))
	}
	if !changes.Everything && changes.Lost == nil && len(changes.Identities)+len(changes.Routers) == 0 {
		return
	}
	slices.Sort(changes.Identities)
	isAffected := func(listed *listener) bool {
		_, isHostNamed := slices.BinarySearch(changes.Identities, uint32(listed.host))
		key := listed.routes.key
		return isHostNamed || slices.Contains(changes.Routers, uint32(key[0])) || slices.Contains(changes.Routers, uint32(key[1]))
	}
	for _, cached := range t.services.Values() {
		if changes.Everything || protocol.ContainsIndex(changes.Lost, cached.index) || slices.ContainsFunc(cached.listeners, isAffected) {
			recheck(cached)
		}
	}
}

// HandleConfig voids the tickets of controllers that are no longer members.
func (t *Ingress) HandleConfig(now clock.Instant) {
	hasUnknownIssuer := func(listed *listener) bool {
		issuer, _, _ := token.ParsePass(listed.passes[0])
		return t.pool.FindController(issuer) == nil
	}
	for _, cached := range t.services.Values() {
		if slices.ContainsFunc(cached.listeners, hasUnknownIssuer) {
			t.voidTicket(now, cached)
		}
	}
}

// sweepCache refreshes the tickets that are due, and deletes what nothing uses.
func (t *Ingress) sweepCache(now clock.Instant) {
	for _, client := range t.clients.Values() {
		if set := client.session.services; set != nil && set.usedAt != now {
			set.usedAt = now
			t.retainServices(now, set)
		}
	}
	for _, unused := range t.serviceSets.Select(func(set *serviceSet) bool { return set.usedAt != now }) {
		t.serviceSets.Delete(unused.key)
	}
	for _, unused := range t.services.Select(func(cached *service) bool {
		return cached.circuitCount == 0 && now.Sub(cached.usedAt) >= ticketRetention
	}) {
		t.deleteService(now, unused)
	}
	nowMs := t.pool.ClusterTimeMs()
	nextExpiryMs := t.pool.Summarize().TicketExpiryMs
	for _, cached := range t.services.Values() {
		if nowMs >= cached.refreshMs && nextExpiryMs >= cached.minNextExpiryMs {
			t.ticketRefreshes.Add(cached, now)
		}
	}
}

func (t *Ingress) deleteService(now clock.Instant, unused *service) {
	for _, listed := range unused.listeners {
		t.unlistListener(now, listed)
	}
	if t.servicesByName[unused.name] == unused {
		delete(t.servicesByName, unused.name)
	}
	t.services.Delete(unused.id)
	t.ticketRefreshes.Remove(unused)
}
