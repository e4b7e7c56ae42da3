package routerapi

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// revokeInterval is how often a revocation is repeated until its circuit has ended.
const revokeInterval = time.Second

// ingress holds what outlives one control connection of a router.
type ingress struct {
	id           ids.Router
	duplicateLog rate.Sometimes
	// heardAt is the clock.Instant of the last receipt that a tick has seen.
	heardAt atomic.Int64

	// A report reads its decision.State and records its circuits under one hold of
	// mutex, so a sweep either sees the records or preceded that state.
	mutex sync.Mutex
	table *circuit.Table
	// conn is nil while the router is disconnected, since disconnectedAt. It is also read without mutex.
	conn           atomic.Pointer[Connection]
	disconnectedAt clock.Instant
}

func (r *ingress) measureSilence(now clock.Instant) time.Duration {
	return now.Sub(clock.Instant(r.heardAt.Load()))
}

// applyCircuitReport makes this controller the owner of the reported circuits.
func (c *Connection) applyCircuitReport(_ *decision.State, message *wirev1.RouterMessage) (*wirev1.ControllerMessage, error) {
	g, router, report := c.gateway, c.ingress, message.GetCircuits()
	router.mutex.Lock()
	defer router.mutex.Unlock()
	state := g.ReadState()
	if err := cmp.Or(checkBatchLength("circuits", len(report.Circuits)+len(report.Ended), maxCircuitCount), state.CheckLease(lease.Maintain)); err != nil {
		return nil, err
	}
	if router.conn.Load() != c {
		return nil, apierror.New(apierror.Unavailable, "a newer connection of router %q has replaced this one", c.peer.Name)
	}
	outcome, err := router.table.Apply(report, &state)
	if err != nil {
		return nil, err
	}
	c.hasStatedEpoch = true
	g.updateStats(func(stats *Stats) {
		stats.OpenedCircuits += uint64(outcome.OpenedCount)
		stats.ReroutedCircuits += uint64(outcome.ReroutedCount)
		stats.DelegatedCircuits += uint64(outcome.DelegatedCount)
	})
	if outcome.DelegatedCount > 0 {
		g.options.Audit(AuditEvent{Kind: AuditTakeover, Router: c.peer.Name, Count: outcome.DelegatedCount, Index: state.Snapshot.Index()})
	}
	g.options.Observer.ObserveCircuits(c.id, router.table.Incarnation(), report)
	reply := &wirev1.CircuitReply{IsDigestWrong: outcome.IsDigestWrong}
	if denied := outcome.Denied; denied.Len() > 0 {
		g.countRevocations(c.peer.Name, denied.Len(), state.Snapshot.Index())
		reply.Revoke = takeRevokeBatch(&denied, state.Snapshot.Index(), ids.Epoch(report.Epoch))
	}
	return &wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Circuits{Circuits: reply}}, nil
}

// observeEpoch drops the records of an ingress that has chosen another owner. It skips a table that is
// being swept, so that the reader never waits. The next heartbeat repeats the epoch.
func (c *Connection) observeEpoch(epoch ids.Epoch) {
	if router := c.ingress; router.mutex.TryLock() {
		defer router.mutex.Unlock()
		if router.conn.Load() == c {
			router.table.AdvanceEpoch(epoch)
			c.hasStatedEpoch = true
		}
	}
}

// maxSerialSweepDuration is how long a sweep runs on one goroutine. One service or router may have most of the circuits.
const maxSerialSweepDuration = 250 * time.Millisecond

// SweepCircuits revokes the circuits that the changes since its last call no longer allow. Calls must not overlap.
func (g *Gateway) SweepCircuits() {
	current, now := g.ReadState(), g.options.ReadClock()
	scope := decision.NewScope(&g.sweptState, &current)
	if g.sweptState = current; scope.IsEmpty() && now.Sub(g.sweptAt) < revokeInterval {
		return
	}
	g.sweptAt = now
	var sweepers errgroup.Group
	sweepers.SetLimit(g.extraSweeperCount)
	for _, router := range g.listIngresses() {
		// A burst on many processors shows in the dials' p99. One is enough if scope skips most records.
		isBroad := scope.IsAll || g.options.ReadClock().Sub(now) >= maxSerialSweepDuration
		if !isBroad || !sweepers.TryGo(func() error { g.sweepIngress(router, scope); return nil }) {
			g.sweepIngress(router, scope)
		}
	}
	_ = sweepers.Wait()
}

func (g *Gateway) sweepIngress(router *ingress, scope *decision.Scope) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	state := g.ReadState()
	index := state.Snapshot.Index()
	denied, newCount := router.table.Sweep(scope, &state)
	if newCount > 0 {
		g.countRevocations(state.Snapshot.Router(router.id).GetName(), newCount, index)
	}
	// What does not fit now is sent by the next sweep.
	for conn := router.conn.Load(); denied.Len() > 0 && conn != nil && conn.wire.QueueSize() < 4*maxReplyBacklog; {
		revoke := takeRevokeBatch(&denied, index, router.table.Epoch())
		conn.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revoke{Revoke: revoke}})
	}
}

// takeRevokeBatch moves up to maxCircuitCount sequences of each list of denied into a command.
func takeRevokeBatch(denied *circuit.Denied, index uint64, epoch ids.Epoch) *wirev1.Revoke {
	revoke := &wirev1.Revoke{Index: index, Epoch: uint64(epoch)}
	revoke.Sequences, denied.Revoked = splitBatch(denied.Revoked)
	revoke.HostSequences, denied.RevokedHosts = splitBatch(denied.RevokedHosts)
	revoke.ResumableSequences, denied.Detached = splitBatch(denied.Detached)
	revoke.Sequences = slices.Concat(revoke.Sequences, revoke.HostSequences)
	return revoke
}

func splitBatch(sequences []uint64) (batch, remaining []uint64) {
	length := min(len(sequences), maxCircuitCount)
	return sequences[:length], sequences[length:]
}

func (g *Gateway) countRevocations(routerName string, count int, index uint64) {
	g.updateStats(func(stats *Stats) { stats.RevokedCircuits += uint64(count) })
	g.options.Audit(AuditEvent{Kind: AuditRevocation, Router: routerName, Count: count, Index: index})
}
