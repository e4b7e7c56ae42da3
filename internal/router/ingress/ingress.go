// Package ingress holds the circuits that start at a router. It opens one without a controller if the
// device has a valid token, the replica of the policy feed allows it, and a ticket and a route are cached.
// It is sans-I/O.
package ingress

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// sweepInterval is the time between two scans for expired circuits and cache entries.
const sweepInterval = 5 * time.Second

// Stats counts what an Ingress holds and has done.
type Stats struct {
	CircuitCount, TicketCount int
	// CacheHitCount and CacheMissCount count opens by whether they waited for a controller.
	CacheHitCount, CacheMissCount uint64
	// Epoch is the current ownership epoch.
	Epoch ids.Epoch
}

// Ingress is the ingress side of one start of a router. It passes the router's events to its parts.
type Ingress struct {
	*environment
	Circuits *CircuitTable
	tickets  *ticketCache
	routes   *routeTable

	clients        ordered.Map[*Client, *Client]
	identities     map[ids.Identity]*identityState
	identityChecks *controllers.Batcher[*Client]
	// reviewTimer runs reviewSessions. listingCursor is the index in clients at which listOutdatedServices has stopped.
	reviewTimer   clock.Timer
	listingCursor int
	// lossTimer runs enforceLosses, which has covered the feed up to enforcedIndex.
	lossTimer     clock.Timer
	enforcedIndex uint64
	refusals      *fairtable.Table[ids.Identity, refusalKey, refusal]
	// hasNewRefusal says that refusals has gained one since saveRefusals.
	hasNewRefusal bool

	// transitCounts holds the number of circuits whose path crosses each transit router.
	transitCounts map[ids.Router]int

	// routerLoads holds the levels of other routers, by the path to each.
	routerLoads         map[protocol.Path]overload.Report
	hitCount, missCount uint64
	// members is from the last HandleConfig.
	members []*wirev1.ControllerInfo
	// wasAvailable is the pool's IsAvailable at the last HandleAvailability, and wasAvailableAtSweep its value at the last sweep.
	wasAvailable, wasAvailableAtSweep bool
}

// New returns an Ingress with no clients. observer may be nil.
func New(now clock.Instant, router *machine.Environment, pool *controllers.Pool, links *link.Table, observer Observer) *Ingress {
	shared := &environment{Environment: router, pool: pool, links: links}
	t := &Ingress{
		environment: shared, Circuits: newCircuitTable(shared, observer), routes: newRouteTable(shared), transitCounts: map[ids.Router]int{},
		identities: map[ids.Identity]*identityState{}, routerLoads: map[protocol.Path]overload.Report{},
		identityChecks: newIdentityChecks(pool), refusals: fairtable.New[ids.Identity, refusalKey, refusal](maxRefusalCount),
	}
	t.tickets = newTicketCache(t.routes)
	t.reviewTimer.Fire, t.lossTimer.Fire = t.reviewSessions, t.enforceLosses
	t.pool.Feed.RunAtChange(func(now clock.Instant) { t.Timers.ScheduleBy(&t.reviewTimer, now.Add(reviewDelay)) })
	t.pool.Feed.RunAtLoss(func(now clock.Instant) { t.Timers.ScheduleBy(&t.lossTimer, now.Add(ownerGrace)) })
	t.pool.RunAtHeartbeat(t.reviewSessions)
	t.pool.RunAtHeartbeat(t.scheduleSessionExpiries)
	t.pool.RunAtHeartbeat(t.listOutdatedServices)
	t.pool.RunAtHeartbeat(t.moveDrainingCircuits)
	t.pool.RunAtHeartbeat(shared.closeTimes.dropExpired)
	t.restoreRefusals(now)
	t.pool.RunAtHeartbeat(t.saveRefusals)
	t.RunPeriodically(now, sweepInterval, t.sweep)
	return t
}

// Stats returns the current counts.
func (t *Ingress) Stats() Stats {
	return Stats{CircuitCount: t.Circuits.bySequence.Len(), TicketCount: t.tickets.byID.Len(), CacheHitCount: t.hitCount, CacheMissCount: t.missCount, Epoch: t.Circuits.epoch}
}

func (t *Ingress) sweep(now clock.Instant) {
	for _, expired := range t.Circuits.bySequence.Select(func(c *circuit) bool { return now.Sub(c.confirmedAt) >= protocol.AuditTimeout }) {
		expired.abort(now, newError(apierror.CircuitLost, "the listener has not confirmed the circuit for %s", protocol.AuditTimeout))
	}
	t.probeIdleListeners(now)
	t.routes.probeSilentEntries(now, now.Add(-protocol.HeartbeatInterval))
	t.removeEndedRefusals(now)
	t.retainHostedTickets(now)
	t.tickets.sweep(now)
	t.removeExpiredLoads(now)
	t.routes.sweep(now)
	t.routes.announceChanges(now)
}

// probeIdleListeners finds a partition that no segment would show: one that has taken both routes of a listener, or every controller.
func (t *Ingress) probeIdleListeners(now clock.Instant) {
	hasLostControllers := t.wasAvailableAtSweep && !t.wasAvailable
	t.wasAvailableAtSweep = t.wasAvailable
	isWorking := func(each route) bool { return each.path.Len() > 0 && !each.hasFailed() }
	for _, entry := range t.routes.entries.Select(func(entry *routeEntry) bool {
		return hasLostControllers || !slices.ContainsFunc(entry.routes[:], isWorking)
	}) {
		for _, user := range entry.users.Select((*listener).hasCircuits) {
			user.probeIfUnused(now)
		}
	}
}

// HandleAvailability moves the circuits to a fit owner. After a time with no
// controller it also refreshes every ticket and route, since news of hosts and links was missed.
func (t *Ingress) HandleAvailability(now clock.Instant) {
	t.Circuits.superviseOwner(now)
	t.routes.superviseDirectRoutes(now)
	t.UpdateSlowLinks(now)
	if t.pool.IsAvailable() && !t.wasAvailable {
		t.tickets.refresh(now, now.Add(t.DrawDuration(0, protocol.HeartbeatInterval)), t.tickets.byID.CloneValues())
		t.routes.refreshAll()
	}
	t.wasAvailable = t.pool.IsAvailable()
}

// HandleChanges asks again for every ticket and route that changes names.
func (t *Ingress) HandleChanges(now clock.Instant, changes *wirev1.Changes) {
	t.tickets.applyPresence(now, changes)
	// Most writes name only identities, of which an ingress knows few.
	hasKnownIdentity := slices.ContainsFunc(changes.Identities, func(id uint32) bool { return t.tickets.listenerCounts[ids.Identity(id)] > 0 })
	if hasKnownIdentity || changes.Everything || changes.Lost != nil || len(changes.Services)+len(changes.Routers) > 0 {
		t.tickets.recheck(now, changes)
	}
	t.routes.recheck(now, changes)
}

// HandleConfig applies the drains of transit routers, and voids the passes of controllers that are no longer members.
func (t *Ingress) HandleConfig(now clock.Instant) {
	t.routes.setDrainingRouters(now, t.pool.Config().GetDrainingTransitIds())
	previous := t.members
	t.members = t.pool.Config().GetControllers()
	if slices.EqualFunc(previous, t.members, (*wirev1.ControllerInfo).EqualVT) {
		return
	}
	hasUnknownIssuer := func(held terminator) bool {
		issuer, _, isWellFormed := token.ParsePass(held.pass)
		return isWellFormed && t.pool.FindController(issuer) == nil
	}
	for _, cached := range t.tickets.byID.Values() {
		for _, listed := range cached.listeners {
			if slices.ContainsFunc(listed.terminators, hasUnknownIssuer) {
				listed.expiryMs, cached.expiryMs = 0, 0
				t.tickets.refreshes.Add(cached, now.Add(protocol.ReportInterval))
			}
		}
	}
}

// HandleLinkState handles a change of one of this router's own links.
func (t *Ingress) HandleLinkState(now clock.Instant, state *wirev1.LinkState) {
	if peer := ids.Router(state.PeerId); state.Up {
		t.routes.handleLinkUp(now)
	} else {
		t.links.ProbeLinks(now)
		t.links.MarkSilentLinks(now)
		t.routes.suspectEgresses(now, 0)
		t.routes.restoreDisplacedRoutes(now, peer)
		t.routes.failLink(now, protocol.Hop{From: t.Self, To: peer})
		t.routes.probeSilentEntries(now, now)
	}
	t.routes.superviseDirectRoutes(now)
}

// DisconnectAndReport closes every device's connection, which ends its circuits, and reports the ended ones at once.
// A stopping router repeats it until isDone: nothing is left, or no controller can take it.
func (t *Ingress) DisconnectAndReport(now clock.Instant) (isDone bool) {
	for _, client := range t.clients.CloneValues() {
		client.conn.Close()
	}
	t.Circuits.superviseOwner(now)
	ends := &t.Circuits.ends
	return t.clients.Len() == 0 && (ends.acknowledgedCount == len(ends.entries) && !ends.hasGap() || !t.pool.IsAvailable())
}

func newError(code apierror.Code, format string, arguments ...any) *apiv1.Error {
	return apierror.ToProto(apierror.New(code, format, arguments...))
}
