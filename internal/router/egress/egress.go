// Package egress passes frames between links and the listeners that are bound
// at a router. It holds terminators and accesses, and nothing for a circuit. It is sans-I/O.
package egress

import (
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Egress is the egress side of one start of a router.
type Egress struct {
	*machine.Environment
	pool  *controllers.Pool
	links *link.Table
	// passKeys caches the keys of the current configuration's controllers.
	passKeys map[ids.Controller]*token.PassKey

	terminators ordered.Map[ids.Binding, *terminator]
	// exited holds the latest bindings that their hosts have closed. It is emptied at MaxTerminatorCount of them.
	exited map[ids.Binding]bool
	// unannouncedExits holds the exits that exitTimer sends to the ingresses.
	unannouncedExits map[ids.Binding]bool
	exitTimer        clock.Timer
	// successors holds the terminators by their predecessors. hostedPredecessors is from RestoreHostedBindings.
	successors         map[ids.Binding]*terminator
	hostedPredecessors map[hostedKey]ids.Binding
	// bindCounts holds the number of terminators of each host key.
	bindCounts map[uint64]int
	// unreported holds the changes that presenceTimer sends to the controllers.
	unreported    []*wirev1.Presence
	presenceTimer clock.Timer
	// presenceVersion is that of the last change.
	presenceVersion uint64
	// hasOnlyAddressable is as in PresenceReport.
	hasOnlyAddressable bool
	// recentLosses holds the latest lost routers, oldest first.
	recentLosses []routerLoss
	// slowHosts holds the hosts whose score is avoided.
	slowHosts ordered.Map[*Host, *Host]

	accesses ordered.Map[accessKey, *access]
	// The current sweep has yet to see the first unsweptCount accesses.
	sweepTimer   clock.Timer
	unsweptCount int
	// ingressCounts holds the number of accesses of each ingress.
	ingressCounts map[ids.Router]int
	// heldSize is the bytes of all frames that wait for a check.
	heldSize int
	// heldChecks has the accesses whose frames wait, so that they never queue behind checks.
	checks, heldChecks *controllers.Batcher[*access]
	// lossTimer runs enforceLosses, which has covered the feed up to enforcedIndex.
	lossTimer     clock.Timer
	enforcedIndex uint64

	// scratch is reused so that a frame costs no allocation.
	scratch [protocol.MaxHeaderSize]byte
}

// New returns an Egress with no terminators.
func New(now clock.Instant, environment *machine.Environment, pool *controllers.Pool, links *link.Table) *Egress {
	e := &Egress{
		Environment: environment, pool: pool, links: links,
		passKeys: map[ids.Controller]*token.PassKey{}, bindCounts: map[uint64]int{}, exited: map[ids.Binding]bool{},
		ingressCounts: map[ids.Router]int{}, unannouncedExits: map[ids.Binding]bool{},
	}
	e.successors = map[ids.Binding]*terminator{}
	e.presenceTimer.Fire = e.reportChanges
	e.exitTimer.Fire = e.announceExits
	e.sweepTimer.Fire = e.sweepAccesses
	e.checks, e.heldChecks = e.newChecks(), e.newHeldChecks()
	e.pool.RunAtHeartbeat(e.enforceSessions)
	e.lossTimer.Fire = e.enforceLosses
	e.pool.Feed.RunAtLoss(func(now clock.Instant) { e.Timers.ScheduleBy(&e.lossTimer, now) })
	e.Timers.Schedule(&e.sweepTimer, now.Add(e.DrawDuration(0, protocol.AuditInterval/2)))
	return e
}

// AccessCount returns the number of (identity, listener, ingress) entries.
func (e *Egress) AccessCount() int { return e.accesses.Len() }

// TerminatorCount returns the number of bindings.
func (e *Egress) TerminatorCount() int { return e.terminators.Len() }

// HandleConfig forgets the keys of the previous configuration.
func (e *Egress) HandleConfig() { clear(e.passKeys) }

// HandleChanges tells the hosts of lost routers, and of changes to their services.
func (e *Egress) HandleChanges(now clock.Instant, changes *wirev1.Changes) {
	e.announceLostRouters(now, changes.LostRouters)
	if !changes.Everything && changes.Lost == nil && len(changes.Services) == 0 {
		return
	}
	for _, bound := range e.terminators.Values() {
		isNamed := changes.Everything || controllers.ContainsID(changes.Services, bound.presence.ServiceId)
		if isNamed || protocol.ContainsIndex(changes.Lost, bound.own.checkedIndex) {
			bound.requestRebind()
		}
	}
}

// decrementCount deletes a count that reaches 0.
func decrementCount[Key comparable](counts map[Key]int, key Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

// HandleRemoval withdraws every terminator, after the cluster has removed this router.
func (e *Egress) HandleRemoval(now clock.Instant) {
	for _, bound := range e.terminators.CloneValues() {
		e.withdrawTerminator(now, bound, controllers.Denial{IsRouterDenial: true}.NewError())
	}
}
