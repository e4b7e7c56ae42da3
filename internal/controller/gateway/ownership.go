package gateway

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxSweepPause leaves most of the 2 s revocation bound for the sweeps themselves.
	maxSweepPause = 500 * time.Millisecond
	// revokeInterval is how often a revocation is repeated until its circuit has ended.
	revokeInterval = time.Second
)

// ingress holds what outlives one control connection of a router.
type ingress struct {
	id ids.Router

	// A report reads its decision.State and records its circuits under one hold of
	// mutex, so a sweep either sees the records or preceded that state.
	mutex sync.Mutex
	table *circuit.Table
	// conn is nil while the router is disconnected, since disconnectedAt.
	conn           *Connection
	disconnectedAt clock.Instant
}

// applyCircuitReport makes this controller the owner of the reported circuits.
func (c *Connection) applyCircuitReport(report *wirev1.CircuitReport) (*wirev1.CircuitReply, error) {
	g, router := c.gateway, c.ingress
	router.mutex.Lock()
	defer router.mutex.Unlock()
	state := g.ReadState()
	if err := cmp.Or(checkBatchLength("circuits", len(report.Circuits)+len(report.Ended), maxCircuitCount), state.CheckLease(lease.Maintain)); err != nil {
		return nil, err
	}
	if router.conn != c {
		return nil, apierror.New(apierror.Unavailable, "a newer connection of router %q has replaced this one", c.peer.Name)
	}
	outcome, err := router.table.Apply(report, &state)
	if err != nil {
		return nil, err
	}
	g.metrics.openedCircuits.Add(uint64(outcome.OpenedCount))
	g.metrics.reroutedCircuits.Add(uint64(outcome.ReroutedCount))
	if outcome.DelegatedCount > 0 {
		g.metrics.delegatedCircuits.Add(uint64(outcome.DelegatedCount))
		g.emitAudit(AuditEvent{Kind: AuditTakeover, Router: c.peer.Name, Count: outcome.DelegatedCount, Index: state.Snapshot.Index()})
	}
	if g.options.Observer != nil {
		g.options.Observer.ObserveCircuits(c.id, router.table.Incarnation(), report)
	}
	reply := &wirev1.CircuitReply{IsDigestWrong: outcome.IsDigestWrong}
	if denied := outcome.Denied; denied.Len() > 0 {
		g.countRevocations(c.peer.Name, denied.Len(), state.Snapshot.Index())
		reply.Revoke = &wirev1.Revoke{Index: state.Snapshot.Index(), Epoch: report.Epoch, Sequences: denied.Revoked, ResumableSequences: denied.Detached}
	}
	return reply, nil
}

// observeEpoch drops the records of an ingress that has chosen another owner. It skips a table that is
// being swept, so that the reader never waits. The next heartbeat repeats the epoch.
func (c *Connection) observeEpoch(epoch ids.Epoch) {
	if router := c.ingress; router.mutex.TryLock() {
		defer router.mutex.Unlock()
		if router.conn == c {
			router.table.AdvanceEpoch(epoch)
		}
	}
}

// sweepProgress describes the last sweep.
type sweepProgress struct {
	state     decision.State
	startedAt clock.Instant
	// maxSweeperCount is the number of goroutines for a sweep that checks every record. It is 0 before Start.
	maxSweeperCount int
}

// SweepCircuits revokes the circuits that the changes since its last call no longer allow. Calls must not overlap.
func (g *Gateway) SweepCircuits() {
	current, last := g.ReadState(), &g.sweep
	scope := decision.NewScope(&last.state, &current)
	last.state = current
	if scope.IsEmpty() && g.options.ReadClock().Sub(last.startedAt) < revokeInterval {
		return
	}
	last.startedAt = g.options.ReadClock()
	sweepIngresses := func(part []*ingress) {
		for _, router := range part {
			g.sweepIngress(router, scope)
		}
	}
	// A burst on many processors shows in the dials' p99. One is enough if scope skips most records.
	ingresses := g.listIngresses()
	if !scope.IsAll || last.maxSweeperCount <= 1 {
		sweepIngresses(ingresses)
		return
	}
	var sweepers sync.WaitGroup
	for part := range slices.Chunk(ingresses, 1+len(ingresses)/last.maxSweeperCount) {
		sweepers.Go(func() { sweepIngresses(part) })
	}
	sweepers.Wait()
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
	for denied.Len() > 0 && router.conn != nil && router.conn.wire.QueueSize() < 4*maxReplyBacklog {
		revoke := &wirev1.Revoke{Index: index, Epoch: uint64(router.table.Epoch())}
		revoke.Sequences, denied.Revoked = splitBatch(denied.Revoked)
		revoke.ResumableSequences, denied.Detached = splitBatch(denied.Detached)
		router.conn.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revoke{Revoke: revoke}})
	}
}

func splitBatch(sequences []uint64) (batch, remaining []uint64) {
	length := min(len(sequences), maxCircuitCount)
	return sequences[:length], sequences[length:]
}

func (g *Gateway) countRevocations(routerName string, count int, index uint64) {
	g.metrics.revokedCircuits.Add(uint64(count))
	g.emitAudit(AuditEvent{Kind: AuditRevocation, Router: routerName, Count: count, Index: index})
}
