package ingress

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxPrefetchCount bounds the tickets that an ingress holds before it stops
	// prefetching. A ticket has at most maxListenerCount listeners of about 300 bytes.
	maxPrefetchCount   = 8192
	maxTicketBatchSize = 256
	// ticketRetention is how long a ticket outlives the last token whose identity may dial it, and its last circuit. So it outlives every session that may use it.
	ticketRetention = token.MaxSessionLifetime
	// inUseDuration is how long after its last dial a ticket counts as in use.
	inUseDuration = time.Minute
)

// service is the cached ticket of one service, or of one host of an addressable service. Times in ms are cluster time.
type service struct {
	cache *ticketCache
	ticketKey
	name string
	hostLocator
	// index is the greatest log index of any answer, and 0 until the first arrives.
	index uint64
	// rankedDigest is the feed's SettingsDigest at the last rankListeners.
	rankedDigest uint64
	// isRankOutdated says that a record has changed since then, which only holds unless isRankObserved.
	isRankOutdated bool
	// expiryMs is the latest of any answer, or 0 for a ticket that must not be used. Each listener has its own.
	expiryMs int64
	// The ticket is refreshed after refreshMs, once a new one would expire after minNextExpiryMs.
	refreshMs, minNextExpiryMs int64
	closesOnSessionExpiry      bool
	// closeOnExpiryIndexes holds each listener's CircuitMessage.close_on_session_expiry_index, while that exceeds index.
	closeOnExpiryIndexes map[ids.Binding]uint64
	statement            serviceStatement
	// isOutdated says that a listener was announced which the ticket lacks. It is refreshed from the next heartbeat on if it is in use, and otherwise from the next sweep.
	isOutdated bool
	// isIncomplete says that the last answer's controller does not hear an egress of some listener.
	isIncomplete bool
	// pendingRequestCount is the number of unanswered ticket requests that name the service.
	pendingRequestCount int
	listeners           []*listener
	serviceNews
	serviceWatch
	// circuitCount includes the circuits to listeners that the ticket no longer lists.
	circuitCount int
	// usedAt is when ticketRetention last began, dialedAt when a device last asked for the service,
	// and requestedAt when an observation of the ingress last caused a refresh.
	usedAt, dialedAt, requestedAt clock.Instant
}

// findListener returns the listener with binding if the ticket offers it.
func (s *service) findListener(binding ids.Binding) *listener {
	if found := s.cache.listeners[binding]; found != nil && found.service == s && found.isOffered() {
		return found
	}
	return nil
}

func (s *service) findBestRank() uint32 {
	best := uint32(unusableRank)
	for _, candidate := range s.listeners {
		best = min(best, candidate.computeRank())
	}
	return best
}

// needsOtherOpinion reports whether a controller that hears other routers may know more.
func (s *service) needsOtherOpinion() bool {
	return s.expiryMs != 0 && s.mayListHosts() && (s.isIncomplete || s.lacksNews(0) || s.findBestRank() >= retainedRank)
}

func (s *service) isInUse(now clock.Instant) bool {
	return s.circuitCount > 0 || s.dialedAt != 0 && now.Sub(s.dialedAt) < inUseDuration
}

// recordDial follows each use of the ticket by a device.
func (s *service) recordDial(now clock.Instant) {
	s.dialedAt = now
	s.usedAt = now
	s.rankIfOutdated(now)
	if s.isOutdated {
		s.cache.refreshes.AddDemanded(s)
	}
}

func (s *service) setOutdated(now clock.Instant, isOutdated bool) {
	if s.isOutdated = isOutdated; isOutdated && s.isInUse(now) {
		s.cache.refreshes.AddOptional(s)
	}
}

// requestAlternatives asks for a ticket whose listeners are unreachable or seem to have moved, at most once a heartbeat.
// While none is reachable, each controller that hears other routers is asked.
func (s *service) requestAlternatives(now clock.Instant) {
	if s.host != "" {
		s.locateHost(now)
	} else if now.Sub(s.requestedAt) >= protocol.HeartbeatInterval {
		s.requestedAt = now
		s.cache.refreshes.Add(s, now)
	}
}

// store merges answer into the ticket. An answer from a lesser index only adds listeners and withdraws them.
func (s *service) store(now clock.Instant, answer *ticketAnswer) {
	c := s.cache
	nowMs := s.cache.readTimeMs()
	deriveListedRecords(answer.Ticket)
	// Diverged histories have given the ID to two services. The history that an operator keeps gets the greater indexes.
	if s.name != "" && s.name != answer.ServiceName {
		if answer.index <= s.index {
			return
		}
		s.discard(now, answer.index)
	}
	if answer.index >= s.index || nowMs >= s.expiryMs {
		s.name, s.isAddressable = answer.ServiceName, answer.IsAddressable
		s.closesOnSessionExpiry = answer.CloseOnSessionExpiry
		// A controller that is behind may still give the name its previous ID.
		if named := c.byName[s.getName()]; named == nil || answer.index >= named.index || nowMs >= named.expiryMs {
			c.byName[s.getName()] = s
		}
	}
	lifetimeMs := max(1, answer.ExpiryMs-nowMs)
	s.index = max(s.index, answer.index)
	maps.DeleteFunc(s.closeOnExpiryIndexes, func(binding ids.Binding, index uint64) bool { return index <= s.index || c.listeners[binding] == nil })
	s.expiryMs = max(s.expiryMs, answer.ExpiryMs)
	s.refreshMs = nowMs + lifetimeMs/4 + c.Random.Int64N(1+lifetimeMs/5)
	s.minNextExpiryMs = answer.ExpiryMs + lifetimeMs/10
	for _, distance := range answer.Distances {
		c.distancesUs[distance.RegionHash] = distance.RoundTripUs
	}
	s.mergeListeners(now, answer)
	// The controller may have answered before it noticed what another has announced.
	s.setOutdated(now, s.isOutdated && s.lacksNews(now.Add(-lossNoticeTimeout)))
	if newer := c.pool.FindServiceStatement(s.id, answer.index); newer.Encoded != nil {
		s.storeStatement(now, newer.Index, newer.Encoded)
	} else {
		s.storeStatement(now, answer.index, answer.ServiceStatement)
	}
}

// discard ends the circuits and forgets the listeners, the statement and the name of a service that does not exist at index.
func (s *service) discard(now clock.Instant, index uint64) {
	reason := apierror.ToProto(apierror.New(apierror.PermissionDenied, "service %q belongs to a discarded history", s.name).WithIndex(index))
	for _, known := range s.listKnownListeners() {
		known.abortCircuits(now, reason)
	}
	s.statement = serviceStatement{}
	s.clearListing(now)
}

func (s *service) clearListing(now clock.Instant) {
	s.removeListeners(now, func(*listener) bool { return true })
	if s.cache.byName[s.getName()] == s {
		delete(s.cache.byName, s.getName())
	}
}

// ticketCache holds the tickets and their listeners, and decides when to ask the controllers about which service.
// Every such request is background work.
type ticketCache struct {
	*environment
	routes *routeTable
	byID   ordered.Map[ticketKey, *service]
	byName map[ticketName]*service
	// listeners includes those that no ticket lists any more, until their circuits have closed.
	listeners map[ids.Binding]*listener
	// listenerCounts counts them by host.
	listenerCounts map[ids.Identity]int
	refreshes      *controllers.Batcher[*service]
	// distancesUs holds the last RegionDistance of each region, so that listeners from different answers compare.
	distancesUs map[uint32]uint32
	losses      egressLosses
	// nowMs is the last readTimeMs, which precedes each use of a ticket. It spares each listener a reading of the clock.
	nowMs int64
}

func newTicketCache(routes *routeTable) *ticketCache {
	c := &ticketCache{environment: routes.environment, routes: routes, byName: map[ticketName]*service{}, listeners: map[ids.Binding]*listener{}, listenerCounts: map[ids.Identity]int{}}
	c.distancesUs, c.losses = map[uint32]uint32{}, egressLosses{}
	c.refreshes = controllers.NewBatcher(c.pool, controllers.BatchOptions[*service]{
		Need: controllers.NeedDial, MaxSize: maxTicketBatchSize, NewRequest: newTicketRequest, HandleReply: c.handleReply,
		IsLive: func(cached *service) bool { return c.byID.Has(cached.ticketKey) }, ReapplyNews: (*service).reapplyNews, IsIncomplete: (*service).needsOtherOpinion,
	})
	return c
}

func (c *ticketCache) readTimeMs() int64 {
	c.nowMs = c.pool.ClusterTimeMs()
	return c.nowMs
}

func (c *ticketCache) getOrCreate(now clock.Instant, key ticketKey) *service {
	if !c.byID.Has(key) {
		c.byID.Set(key, &service{cache: c, ticketKey: key, usedAt: now, requestedAt: -clock.Instant(protocol.HeartbeatInterval)})
		if key.host == "" {
			c.pool.Subscribe(now, key.id)
		}
	}
	return c.byID.Get(key)
}

// retain marks the services as used. If shouldPrefetch, it asks for those without a ticket.
func (c *ticketCache) retain(now clock.Instant, serviceIDs []uint32, shouldPrefetch bool) {
	for _, id := range serviceIDs {
		if cached := c.byID.Get(ticketKey{id: ids.Service(id)}); cached != nil {
			cached.usedAt = now
		} else if shouldPrefetch && c.byID.Len() < maxPrefetchCount {
			c.refreshes.Add(c.getOrCreate(now, ticketKey{id: ids.Service(id)}), now)
		}
	}
}

// refresh asks for services by deadline, and for those in use first.
func (c *ticketCache) refresh(now, deadline clock.Instant, services []*service) {
	// A Batcher takes the newest items first.
	slices.SortStableFunc(services, func(a, b *service) int { return ordered.CompareBools(a.isInUse(now), b.isInUse(now)) })
	for _, cached := range services {
		c.refreshes.Add(cached, deadline)
	}
}

func newTicketRequest(services []*service) *wirev1.RouterMessage {
	request := new(wirev1.TicketRequest)
	for _, cached := range services {
		cached.pendingRequestCount++
		request.ServiceIds = append(request.ServiceIds, uint32(cached.id))
		request.Hosts = append(request.Hosts, cached.host)
		request.Held = cached.appendHeld(request.Held)
	}
	if slices.Max(request.Hosts) == "" {
		request.Hosts = nil
	}
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Tickets{Tickets: request}}
}

func (c *ticketCache) handleReply(now clock.Instant, services []*service, request *wirev1.RouterMessage, message *wirev1.ControllerMessage) uint64 {
	for _, cached := range services {
		cached.pendingRequestCount--
	}
	reply := message.GetTickets()
	if reply == nil {
		return 0
	}
	unlisted := indexRecords(append(reply.HeldRecords, deriveHeldRecords(request.GetTickets().Held, reply.Verdicts)...))
	exists := map[ticketKey]bool{}
	for _, ticket := range reply.Tickets {
		if cached := c.byID.Get(getTicketKey(ticket)); cached != nil {
			exists[cached.ticketKey] = true
			cached.store(now, &ticketAnswer{Ticket: ticket, index: reply.Index, unlisted: unlisted})
		}
	}
	for _, cached := range services {
		// A controller that is behind may not know the service yet, so the sweep asks again. A later one has deleted it.
		if !exists[cached.ticketKey] && cached.index != 0 && reply.Index >= cached.index {
			cached.expiryMs, cached.refreshMs = 0, math.MaxInt64
		}
	}
	c.routes.store(now, reply.Routes, false)
	return reply.Index
}

// recheck asks again for the tickets that changes may have revoked.
func (c *ticketCache) recheck(now clock.Instant, changes *wirev1.Changes) {
	c.refresh(now, now, c.byID.Select(func(cached *service) bool {
		isNamed := controllers.ContainsID(changes.Services, cached.id)
		if isNamed || changes.Everything {
			cached.rankListeners(now)
		}
		return controllers.MayRevoke(changes, isNamed, cached.index) || slices.ContainsFunc(cached.listeners, func(listed *listener) bool {
			isEgressNamed := controllers.ContainsID(changes.Routers, listed.routes.key[0]) || controllers.ContainsID(changes.Routers, listed.routes.key[1])
			return controllers.MayRevoke(changes, isNamed || isEgressNamed || controllers.ContainsID(changes.Identities, listed.host), listed.index)
		})
	}))
}

// sweep refreshes the tickets that are due or that recent news may improve, and deletes those that nothing uses.
func (c *ticketCache) sweep(now clock.Instant) {
	c.losses.removeExpired(now)
	for _, cached := range c.byID.CloneValues() {
		cached.sweepWatch(now)
		if cached.rankedDigest != c.pool.Feed.SettingsDigest() {
			cached.rankListeners(now)
		}
		if cached.circuitCount == 0 && now.Sub(cached.usedAt) >= cached.selectRetention() {
			cached.clearListing(now)
			if c.byID.Delete(cached.ticketKey); cached.host == "" {
				c.pool.Unsubscribe(cached.id)
			}
			c.refreshes.Remove(cached)
		} else if cached.isOutdated && cached.expiryMs != 0 || cached.announcedAt != 0 && now.Sub(cached.announcedAt) < protocol.AuditInterval && cached.isImprovable(now) {
			c.refreshes.AddOptional(cached)
		}
	}
	nowMs := c.readTimeMs()
	_, nextExpiryMs := c.pool.Summarize()
	c.refresh(now, now, c.byID.Select(func(cached *service) bool {
		return nowMs >= cached.refreshMs && nextExpiryMs >= cached.minNextExpiryMs && cached.pendingRequestCount == 0
	}))
}

// HandleBind asks for a cached ticket that lacks a listener which has just bound at this router, before a controller announces it.
func (t *Ingress) HandleBind(now clock.Instant, statement *wirev1.ListenerStatement, binding ids.Binding) {
	cached, held := t.tickets.byID.Get(getStatementKey(statement)), t.tickets.listeners[binding]
	if cached != nil && (held == nil || held.service != cached) {
		t.tickets.refreshes.AddIfIdle(cached, now)
	}
}
