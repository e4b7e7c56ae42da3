// Package egress passes frames between links and the listeners that are bound
// at a router. It holds terminators and accesses, and nothing for a circuit. It is sans-I/O.
package egress

import (
	"math"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/link"
	"github.com/wirrin-logistics/holdfast/internal/router/machine"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxCheckBatchSize = 4096
	// maxHeldBatchSize keeps a request short enough for the signaling class.
	maxHeldBatchSize = 256
	// maxLossReportDelay is how long the report of a lost router waits for a status, and then in the background class.
	maxLossReportDelay = protocol.StatusInterval + protocol.MaxBackgroundDelay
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
	// slowHosts holds the hosts whose score is avoided.
	slowHosts ordered.Map[*Host, *Host]

	accesses ordered.Map[accessKey, *access]
	// The current sweep has yet to see the first unsweptCount accesses.
	sweepTimer   clock.Timer
	unsweptCount int
	// accessCounts holds the number of accesses of each dialing identity, and ingressCounts of each ingress.
	accessCounts  map[ids.Identity]int
	ingressCounts map[ids.Router]int
	// heldSize is the bytes of all frames that wait for a check.
	heldSize int
	// recordRequestCount is the number of accesses that wait for their ingress.
	recordRequestCount int
	// heldChecks has the accesses whose frames wait, so that they never queue behind checks.
	checks, heldChecks *controllers.Batcher[*access]
	history            revocationHistory
	lossTimer          clock.Timer

	// scratch is reused so that a frame costs no allocation.
	scratch [protocol.MaxHeaderSize]byte
}

// New returns an Egress with no terminators.
func New(now clock.Instant, environment *machine.Environment, pool *controllers.Pool, links *link.Table) *Egress {
	e := &Egress{
		Environment: environment, pool: pool, links: links,
		passKeys: map[ids.Controller]*token.PassKey{}, bindCounts: map[uint64]int{}, exited: map[ids.Binding]bool{},
		accessCounts: map[ids.Identity]int{}, ingressCounts: map[ids.Router]int{}, unannouncedExits: map[ids.Binding]bool{},
	}
	e.successors = map[ids.Binding]*terminator{}
	e.presenceTimer.Fire = e.reportChanges
	e.exitTimer.Fire = e.announceExits
	e.sweepTimer.Fire = e.sweepAccesses
	e.checks, e.heldChecks = e.newChecks(maxCheckBatchSize, false), e.newChecks(maxHeldBatchSize, true)
	e.pool.RunAtHeartbeat(e.enforceSessions)
	e.lossTimer.Fire = e.enforceFeed
	e.pool.Feed.RunAtLoss(func(now clock.Instant) { e.Timers.ScheduleBy(&e.lossTimer, now.Add(time.Second)) })
	e.Timers.Schedule(&e.sweepTimer, now.Add(e.DrawDuration(0, protocol.AuditInterval/2)))
	return e
}

// AccessCount returns the number of (identity, listener, ingress) entries.
func (e *Egress) AccessCount() int { return e.accesses.Len() }

// TerminatorCount returns the number of bindings.
func (e *Egress) TerminatorCount() int { return e.terminators.Len() }

// HandleConfig forgets the keys of the previous configuration.
func (e *Egress) HandleConfig() { clear(e.passKeys) }

// HandleChanges checks again whatever changes names, and tells the hosts what concerns them.
func (e *Egress) HandleChanges(now clock.Instant, changes *wirev1.Changes) {
	e.history.record(changes)
	if len(changes.LostRouters) > 0 {
		for _, lost := range changes.LostRouters {
			if lost.SilenceMs != 0 {
				lost.SilenceMs += uint32(maxLossReportDelay.Milliseconds())
			}
		}
		message := &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_LostRouters{LostRouters: &wirev1.LostRouters{Routers: changes.LostRouters}}}
		for _, bound := range e.terminators.Select(func(bound *terminator) bool { return bound == bound.host.terminators.Values()[0] }) {
			bound.host.conn.SendMessage(protocol.Flow{}, protocol.FlagBackground, message)
		}
	}
	if e.terminators.Len() == 0 || !changes.Everything && changes.Lost == nil && len(changes.Identities)+len(changes.Services)+len(changes.Routers) == 0 {
		return
	}
	isAffected := func(bound *terminator) bool {
		return changes.Everything || controllers.ContainsID(changes.Routers, e.Self) ||
			controllers.ContainsID(changes.Services, bound.presence.ServiceId) || controllers.ContainsID(changes.Identities, bound.presence.HostId)
	}
	isLost := func(entry *access) bool { return protocol.ContainsIndex(changes.Lost, entry.checkedIndex) }
	affected := e.terminators.Select(func(bound *terminator) bool { return isAffected(bound) || isLost(&bound.own) })
	for _, bound := range affected {
		if bound.presence.HostId != 0 && controllers.MayRevoke(changes, true, bound.own.checkedIndex) {
			e.queueCheck(&bound.own, now)
		}
		if changes.Everything || controllers.ContainsID(changes.Services, bound.presence.ServiceId) || isLost(&bound.own) {
			bound.requestRebind()
		} else if controllers.MayRevoke(changes, true, bound.own.checkedIndex) {
			// The router drops the answer that it has retained for this bind, so the host binds again if the check allows it.
			bound.isStatementOutdated = true
		}
		e.enforceHostDenial(now, bound)
	}
	hasNamedIdentity := slices.ContainsFunc(changes.Identities, func(id uint32) bool { return e.accessCounts[ids.Identity(id)] > 0 })
	if len(affected) == 0 && len(changes.Routers) == 0 && !hasNamedIdentity && changes.Lost == nil {
		return
	}
	for _, entry := range e.accesses.Values() {
		isNamed := isAffected(entry.terminator) || controllers.ContainsID(changes.Identities, entry.identity) || controllers.ContainsID(changes.Routers, entry.ingress)
		switch {
		case entry.denial != nil || !controllers.MayRevoke(changes, isNamed, entry.checkedIndex) || !e.isLive(entry):
		case !e.enforceClientDenial(now, entry):
			e.queueCheck(entry, now)
		}
	}
}

// decrementCount deletes a count that reaches 0.
func decrementCount[Key comparable](counts map[Key]int, key Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

// HandleBlock withdraws the terminators of identity, and resets the circuits that it has dialed.
func (e *Egress) HandleBlock(now clock.Instant, identity ids.Identity) {
	reason := newBlockedError(identity)
	for _, bound := range e.terminators.Select(func(bound *terminator) bool { return ids.Identity(bound.presence.HostId) == identity }) {
		e.withdrawTerminator(now, bound, reason)
	}
	for _, entry := range e.accesses.Select(func(entry *access) bool { return entry.identity == identity }) {
		e.denyAccess(now, entry, reason)
	}
}

// HandleBlockEnd leaves the accesses of identity to committed state, which settled its last pending block at index.
func (e *Egress) HandleBlockEnd(now clock.Instant, identity ids.Identity, index uint64) {
	e.history.record(&wirev1.Changes{RevocationIndex: index, Identities: []uint32{uint32(identity)}})
	if e.accessCounts[identity] == 0 {
		return
	}
	for _, entry := range e.accesses.Select(func(entry *access) bool { return entry.identity == identity && entry.denial != nil }) {
		entry.denial = controllers.Denial{Index: index}.NewError()
		entry.checkedIndex = max(entry.checkedIndex, index)
		e.queueCheck(entry, now)
	}
}

// HandleRemoval withdraws every terminator, after the cluster has removed this router.
func (e *Egress) HandleRemoval(now clock.Instant) {
	for _, bound := range e.terminators.CloneValues() {
		e.withdrawTerminator(now, bound, controllers.Denial{IsRouterDenial: true}.NewError())
	}
}

// newBlockedError has the greatest index, since a pending block overrides every grant.
func newBlockedError(identity ids.Identity) *apiv1.Error {
	return apierror.ToProto(apierror.New(apierror.PermissionDenied, "identity_id=%d is blocked", identity).WithIndex(math.MaxUint64))
}
