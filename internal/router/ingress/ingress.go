// Package ingress holds the circuits that start at a router, and the sessions,
// tickets and routes with which it opens them without waiting for a controller.
// It is sans-I/O.
package ingress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// sweepInterval is the time between two scans for expired circuits and cache entries.
const sweepInterval = 5 * time.Second

// Options configures an Ingress.
type Options struct {
	Pool  *controllers.Pool
	Links *link.Table
	// DisableCache makes every open ask a controller.
	DisableCache bool
	// Observer may be nil.
	Observer Observer
	// DialRouter starts one attempt at a link to peer, and must not block.
	DialRouter func(peer ids.Router, address string)
}

// Stats counts what an Ingress holds and has done.
type Stats struct {
	CircuitCount, TicketCount int
	// CacheHitCount and CacheMissCount count opens by whether they waited for a controller.
	CacheHitCount, CacheMissCount uint64
}

// Ingress is the ingress side of one start of a router.
type Ingress struct {
	*machine.Environment
	congestion    congestion
	pool          *controllers.Pool
	links         *link.Table
	isCacheOff    bool
	observer      Observer
	hitCount      uint64
	missCount     uint64
	lastSequence  uint64
	lastRequestID uint64

	clients           ordered.Map[*Client, *Client]
	clientsByIdentity map[ids.Identity]*identityState
	circuits          ordered.Map[uint64, *circuit]
	ownership         ownership

	serviceSets  ordered.Map[string, *serviceSet]
	tickets      *ticketCache
	listeners    map[ids.Binding]*listener
	routeEntries ordered.Map[routeKey, *routeEntry]
	watches      ordered.Map[ids.Service, *serviceWatch]
	probeCredit  liveness.Credit
	// avoidedRouters holds the hints for the next RouteRequest.
	avoidedRouters ordered.Map[ids.Router, uint32]
	// newLinksAt is when a controller last announced a new link, and linkUpAt when one of this router's came up or changed its length.
	newLinksAt, linkUpAt clock.Instant
	direct               directLinks

	sessionChecks  *controllers.Batcher[*Client]
	routeRefreshes *controllers.Batcher[*routeEntry]
	// wasAvailable is the pool's IsAvailable at the last HandleAvailability.
	wasAvailable bool
	// header and scratch are reused so that a frame costs no allocation.
	header  protocol.Header
	scratch [protocol.MaxHeaderSize]byte
}

// New returns an Ingress with no clients.
func New(now clock.Instant, environment *machine.Environment, options Options) *Ingress {
	t := &Ingress{
		Environment: environment, pool: options.Pool, links: options.Links, isCacheOff: options.DisableCache, observer: options.Observer,
		clientsByIdentity: map[ids.Identity]*identityState{}, listeners: map[ids.Binding]*listener{},
	}
	if t.observer == nil {
		t.observer = func(Event) {}
	}
	t.direct = directLinks{dial: options.DialRouter, addresses: map[ids.Router]string{}, attempts: map[ids.Router]*directAttempt{}}
	t.ownership.timer.Fire = t.sendReports
	t.ownership.backoff = liveness.Backoff{Min: protocol.ReportInterval, Max: protocol.CloseTimeout}
	t.sessionChecks = t.newSessionBatcher()
	t.tickets = newTicketCache(t.pool, t)
	t.routeRefreshes = t.newRouteBatcher()
	t.RunPeriodically(now, sweepInterval, t.sweep)
	return t
}

// Stats returns the current counts.
func (t *Ingress) Stats() Stats {
	return Stats{CircuitCount: t.circuits.Len(), TicketCount: t.tickets.byID.Len(), CacheHitCount: t.hitCount, CacheMissCount: t.missCount}
}

func (t *Ingress) sweep(now clock.Instant) {
	for _, expired := range t.circuits.Select(func(c *circuit) bool { return now.Sub(c.confirmedAt) >= protocol.AuditTimeout }) {
		t.abortCircuit(now, expired, newError(apierror.CircuitLost, "the listener has not confirmed the circuit for %s", protocol.AuditTimeout))
	}
	t.sweepServiceSets(now)
	t.tickets.sweep(now)
	t.sweepWatches(now)
	for _, known := range t.listeners {
		known.removeExpiredLoad(now)
	}
	for _, entry := range t.routeEntries.Values() {
		t.announceEntry(now, entry)
		if now.Sub(max(t.newLinksAt, t.linkUpAt)) < protocol.AuditInterval && t.areLinksStable(now) && (!entry.isComplete() || entry.hasDetour()) && entry.isNeeded() {
			t.routeRefreshes.AddOptional(entry)
		}
	}
}

// HandleAvailability moves the circuits to a fit owner. After a time with no
// controller it also refreshes every ticket, since news of hosts was missed.
func (t *Ingress) HandleAvailability(now clock.Instant) {
	t.superviseOwner(now)
	t.superviseDirectRoutes(now)
	isAvailable := t.pool.IsAvailable()
	if isAvailable && !t.wasAvailable {
		t.tickets.refreshAll(now, now.Add(t.DrawDuration(0, protocol.HeartbeatInterval)), t.tickets.byID.CloneValues())
	}
	t.wasAvailable = isAvailable
}

// HandleChanges asks again for every cached answer that changes names.
func (t *Ingress) HandleChanges(now clock.Instant, changes *wirev1.Changes) {
	t.recheckSessions(now, changes)
	t.enforceDenials(now, changes.Denials)
	t.tickets.applyPresence(now, changes.Presence)
	t.tickets.recheck(now, changes)
	t.recheckRoutes(now, changes)
}

// HandleBlock closes the circuits that identity has dialed or hosts.
func (t *Ingress) HandleBlock(now clock.Instant, identity ids.Identity) {
	for _, blocked := range t.circuits.Select(func(c *circuit) bool { return c.client.identity == identity || c.listener.host == identity }) {
		t.abortCircuit(now, blocked, newBlockedError(identity))
	}
}

// HandleBlockEnd stops using the cached answers about identity, which only its pending block overrode.
func (t *Ingress) HandleBlockEnd(now clock.Instant, identity ids.Identity) {
	if shared := t.clientsByIdentity[identity]; shared != nil {
		for _, client := range shared.clients {
			t.invalidateSession(now, client)
		}
	}
	isHosted := func(listed *listener) bool { return listed.host == identity }
	hosted := t.tickets.byID.Select(func(cached *service) bool { return slices.ContainsFunc(cached.listeners, isHosted) })
	for _, cached := range hosted {
		t.removeListeners(now, cached, isHosted)
	}
	t.tickets.refreshAll(now, now, hosted)
}

// HandleRemoval voids every ticket, after the cluster has removed this router.
func (t *Ingress) HandleRemoval() {
	for _, cached := range t.tickets.byID.Values() {
		cached.expiryMs = 0
	}
}

func newError(code apierror.Code, format string, arguments ...any) *apiv1.Error {
	return apierror.ToProto(apierror.New(code, format, arguments...))
}

func newBlockedError(identity ids.Identity) *apiv1.Error {
	return newError(apierror.PermissionDenied, "identity_id=%d is blocked", identity)
}
