package ingress

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxPrefetchCount bounds the tickets that an ingress holds before it stops
	// prefetching. A ticket has at most maxListenerCount listeners of about 300 bytes.
	maxPrefetchCount   = 8192
	maxTicketBatchSize = 256
	// ticketRetention is how long a ticket outlives its last session and circuit.
	ticketRetention = 5 * time.Minute
	// inUseDuration is how long after its last dial a ticket counts as in use.
	inUseDuration = time.Minute
	// announcementTimeout is how long a controller may answer as if it heard a router that it has lost.
	announcementTimeout = protocol.CloseTimeout + 2*protocol.HeartbeatInterval
)

// service is the cached ticket of one service. Times in ms are cluster time.
type service struct {
	id   ids.Service
	name string
	// index is the greatest log index of any answer, and 0 until the first arrives.
	index uint64
	// expiryMs is the latest of any answer, or 0 for a ticket that must not be used. Each listener has its own.
	expiryMs int64
	// The ticket is refreshed after refreshMs, once a new one would expire after minNextExpiryMs.
	refreshMs, minNextExpiryMs int64
	presenceDigest             uint64
	closesOnSessionExpiry      bool
	statement                  serviceStatement
	// announcedDigest is the last presence digest that a controller announced, at announcedAt.
	announcedDigest uint64
	announcedAt     clock.Instant
	// isOutdated says that a listener was announced which the ticket lacks. It is refreshed while it is in use.
	isOutdated bool
	// isIncomplete says that the last answer's controller does not hear an egress of some listener.
	isIncomplete bool
	listeners    []*listener
	// withdrawn holds the protocol.HashTerminator of the latest terminators that their routers have withdrawn.
	withdrawn []uint64
	// circuitCount includes the circuits to listeners that the ticket no longer lists.
	circuitCount int
	// usedAt is when the service was last found in a session, dialedAt when a device last asked for it, and
	// requestedAt when an observation of the ingress last caused a refresh.
	usedAt, dialedAt, requestedAt clock.Instant
}

// isOvertaken reports whether the ticket, which was requested at requestedAt, may be older than the last
// announcement. A status can pass a reply, and no controller repeats an announcement.
func (s *service) isOvertaken(requestedAt clock.Instant) bool {
	return s.announcedAt > requestedAt && s.announcedDigest != s.presenceDigest
}

func (s *service) isInUse(now clock.Instant) bool {
	return s.circuitCount > 0 || s.dialedAt != 0 && now.Sub(s.dialedAt) < inUseDuration
}

// listenerTable is the part of an Ingress that holds the listeners of the tickets.
type listenerTable interface {
	// mergeListeners applies one controller's answer to cached.listeners.
	mergeListeners(now clock.Instant, cached *service, answer *ticketAnswer)
	// applyAnnouncement reports whether a listener stays usable, and whether change has a terminator that cached lacks.
	applyAnnouncement(now clock.Instant, cached *service, change *wirev1.ServiceChange) (isUsable, hasNews bool)
	removeListeners(now clock.Instant, cached *service, isRemoved func(*listener) bool)
	storeRoutes(now clock.Instant, entries []*wirev1.RouteEntry, wasRequested bool)
	findBestRank(cached *service) uint32
}

// ticketCache decides when to ask the controllers about which service. Every such request is background work.
type ticketCache struct {
	pool      *controllers.Pool
	listeners listenerTable
	byID      ordered.Map[ids.Service, *service]
	byName    map[string]*service
	refreshes *controllers.Batcher[*service]
	// uncachedChangeAt is when a controller last announced the listeners of a service that byID lacked.
	uncachedChangeAt clock.Instant
	// nowMs is the last readTimeMs, which precedes each use of a ticket. It spares each listener a reading of the clock.
	nowMs int64
}

func newTicketCache(pool *controllers.Pool, listeners listenerTable) *ticketCache {
	c := &ticketCache{pool: pool, listeners: listeners, byName: map[string]*service{}}
	c.refreshes = controllers.NewBatcher(pool, controllers.BatchOptions[*service]{
		Need: controllers.NeedDial, MaxSize: maxTicketBatchSize, NewRequest: newTicketRequest, HandleReply: c.handleReply,
		IsLive:       func(cached *service) bool { return c.byID.Get(cached.id) == cached },
		IsOvertaken:  (*service).isOvertaken,
		IsIncomplete: c.isIncomplete,
	})
	return c
}

func (c *ticketCache) readTimeMs() int64 {
	c.nowMs = c.pool.ClusterTimeMs()
	return c.nowMs
}

// isIncomplete reports whether a controller that hears other routers may know more about cached.
func (c *ticketCache) isIncomplete(cached *service) bool {
	lacksAnnounced := cached.announcedDigest != 0 && cached.announcedDigest != cached.presenceDigest
	return cached.expiryMs != 0 && (cached.isIncomplete || lacksAnnounced || c.listeners.findBestRank(cached) >= retainedRank)
}

func (c *ticketCache) getOrCreate(now clock.Instant, id ids.Service) *service {
	cached := c.byID.Get(id)
	if cached == nil {
		cached = &service{id: id, usedAt: now, announcedAt: c.uncachedChangeAt, requestedAt: -clock.Instant(protocol.HeartbeatInterval)}
		c.byID.Set(id, cached)
		c.pool.Subscribe(now, id)
	}
	return cached
}

// retain marks the services as used. If shouldPrefetch, it asks for those without a ticket.
func (c *ticketCache) retain(now clock.Instant, serviceIDs []uint32, shouldPrefetch bool) {
	for _, id := range serviceIDs {
		if cached := c.byID.Get(ids.Service(id)); cached != nil {
			cached.usedAt = now
		} else if shouldPrefetch && c.byID.Len() < maxPrefetchCount {
			c.refreshes.Add(c.getOrCreate(now, ids.Service(id)), now)
		}
	}
}

// recordDial follows each use of cached by a device.
func (c *ticketCache) recordDial(now clock.Instant, cached *service) {
	cached.dialedAt = now
	c.setOutdated(now, cached, cached.isOutdated)
}

func (c *ticketCache) setOutdated(now clock.Instant, cached *service, isOutdated bool) {
	if cached.isOutdated = isOutdated; isOutdated && cached.isInUse(now) {
		c.refreshes.AddOptional(cached)
	}
}

// requestAlternatives asks for a ticket whose listeners are unreachable or seem to have moved, at most once a heartbeat.
// While none is reachable, each controller that hears other routers is asked.
func (c *ticketCache) requestAlternatives(now clock.Instant, cached *service) {
	if now.Sub(cached.requestedAt) >= protocol.HeartbeatInterval {
		cached.requestedAt = now
		c.refreshes.Add(cached, now)
	}
}

// refreshWhere asks for the selected tickets by deadline, and for those in use first.
func (c *ticketCache) refreshWhere(now, deadline clock.Instant, isSelected func(*service) bool) {
	c.refreshAll(now, deadline, c.byID.Select(isSelected))
}

func (c *ticketCache) refreshAll(now, deadline clock.Instant, services []*service) {
	// A Batcher takes the newest items first.
	slices.SortStableFunc(services, func(a, b *service) int { return ordered.CompareBools(a.isInUse(now), b.isInUse(now)) })
	for _, cached := range services {
		c.refreshes.Add(cached, deadline)
	}
}

func newTicketRequest(services []*service) *wirev1.RouterMessage {
	request := new(wirev1.TicketRequest)
	for _, cached := range services {
		request.ServiceIds = append(request.ServiceIds, uint32(cached.id))
		request.Held = appendHeld(request.Held, cached)
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Tickets{Tickets: request}}
}

func (c *ticketCache) handleReply(now clock.Instant, services []*service, request *wirev1.RouterMessage, message *wirev1.ControllerMessage) uint64 {
	reply := message.GetTickets()
	if reply == nil {
		return 0
	}
	verdicts := indexVerdicts(request.GetTickets().Held, reply.Verdicts)
	exists := map[ids.Service]bool{}
	for _, ticket := range reply.Tickets {
		if cached := c.byID.Get(ids.Service(ticket.ServiceId)); cached != nil {
			exists[cached.id] = true
			c.store(now, cached, &ticketAnswer{Ticket: ticket, index: reply.Index, verdicts: verdicts})
		}
	}
	for _, cached := range services {
		// A controller that is behind may not know the service yet, so the sweep asks again. A later one has deleted it.
		if !exists[cached.id] && cached.index != 0 && reply.Index >= cached.index {
			cached.expiryMs, cached.refreshMs = 0, math.MaxInt64
		}
	}
	c.listeners.storeRoutes(now, reply.Routes, false)
	return reply.Index
}

// store merges answer into cached. An answer from a lesser index only adds listeners and withdraws them.
func (c *ticketCache) store(now clock.Instant, cached *service, answer *ticketAnswer) {
	nowMs := c.readTimeMs()
	if answer.index >= cached.index || nowMs >= cached.expiryMs {
		cached.name = answer.ServiceName
		cached.closesOnSessionExpiry = answer.CloseOnSessionExpiry
		c.byName[cached.name] = cached
	}
	lifetimeMs := max(1, answer.ExpiryMs-nowMs)
	cached.index = max(cached.index, answer.index)
	cached.expiryMs = max(cached.expiryMs, answer.ExpiryMs)
	cached.refreshMs = nowMs + lifetimeMs/4 + c.pool.Random.Int64N(1+lifetimeMs/5)
	cached.minNextExpiryMs = answer.ExpiryMs + lifetimeMs/10
	cached.presenceDigest = answer.PresenceDigest
	// The controller may have answered before it noticed what another has announced.
	c.setOutdated(now, cached, cached.isOutdated && answer.PresenceDigest != cached.announcedDigest && now.Sub(cached.announcedAt) < announcementTimeout)
	c.listeners.mergeListeners(now, cached, answer)
	if c.pool.IsOutdatedAnswer(answer.index) {
		c.refreshes.Defer(cached)
	}
}

// applyPresence asks for no ticket that keeps a usable listener, unless it is in use and lacks a new one.
func (c *ticketCache) applyPresence(now clock.Instant, changes []*wirev1.ServiceChange) {
	var unusable []*service
	for _, change := range changes {
		cached := c.byID.Get(ids.Service(change.ServiceId))
		if cached == nil {
			c.uncachedChangeAt = now
			continue
		}
		cached.announcedDigest, cached.announcedAt = change.PresenceDigest, now
		isUsable, hasNews := c.listeners.applyAnnouncement(now, cached, change)
		c.setOutdated(now, cached, hasNews)
		if !isUsable && (hasNews || cached.presenceDigest != change.PresenceDigest) {
			unusable = append(unusable, cached)
		}
	}
	c.refreshAll(now, now, unusable)
}

// recheck asks again for the tickets that changes may have revoked. Its lists are ascending.
func (c *ticketCache) recheck(now clock.Instant, changes *wirev1.Changes) {
	if !changes.Everything && changes.Lost == nil && len(changes.Identities)+len(changes.Services)+len(changes.Routers) == 0 {
		return
	}
	revocationIndex := cmp.Or(changes.RevocationIndex, math.MaxUint64)
	c.refreshWhere(now, now, func(cached *service) bool {
		_, isServiceNamed := slices.BinarySearch(changes.Services, uint32(cached.id))
		isNamed := changes.Everything || isServiceNamed
		return (isNamed || protocol.ContainsIndex(changes.Lost, cached.index)) && cached.index < revocationIndex || slices.ContainsFunc(cached.listeners, func(listed *listener) bool {
			_, isHostNamed := slices.BinarySearch(changes.Identities, uint32(listed.host))
			isEgressNamed := slices.ContainsFunc(changes.Routers, func(id uint32) bool { return slices.Contains(listed.routes.key[:], ids.Router(id)) })
			return (isNamed || isHostNamed || isEgressNamed || protocol.ContainsIndex(changes.Lost, listed.index)) && listed.index < revocationIndex
		})
	})
}

// sweep refreshes the tickets that are due, and deletes those that nothing uses.
func (c *ticketCache) sweep(now clock.Instant) {
	for _, unused := range c.byID.Select(func(cached *service) bool {
		return cached.circuitCount == 0 && now.Sub(cached.usedAt) >= ticketRetention
	}) {
		c.listeners.removeListeners(now, unused, func(*listener) bool { return true })
		if c.byName[unused.name] == unused {
			delete(c.byName, unused.name)
		}
		c.byID.Delete(unused.id)
		c.pool.Unsubscribe(unused.id)
		c.refreshes.Remove(unused)
	}
	nowMs, nextExpiryMs := c.readTimeMs(), c.pool.Summarize().TicketExpiryMs
	c.refreshWhere(now, now, func(cached *service) bool { return nowMs >= cached.refreshMs && nextExpiryMs >= cached.minNextExpiryMs })
}
