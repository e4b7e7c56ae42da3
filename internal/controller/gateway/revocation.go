package gateway

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxSweepPause leaves most of the 2 s revocation bound for the sweeps themselves.
	maxSweepPause = 500 * time.Millisecond
	// revokeInterval is how often an unreleased revocation is repeated.
	revokeInterval = time.Second
	// recordsPerSweeper is what one processor scans in about a third of a second.
	recordsPerSweeper = 4_000_000
)

// newAccessCheck judges circuits of ingress, which is 0 if unknown.
func (g *Gateway) newAccessCheck(state *decision.State, ingress ids.Router) circuit.AccessCheck {
	plan := g.readPlan(state.Snapshot)
	return func(access decision.Access, egress ids.Router) decision.Verdict {
		access.Ingress = ingress
		// A deleted egress loses its links. That is no denial, so its streams can resume elsewhere.
		if state.Snapshot.Router(egress) != nil {
			access.Egress = egress
		}
		verdict := state.Recheck(&access)
		if verdict == decision.Allowed && access.Host.ID == 0 && !plan.HostsService(egress, access.Service) {
			return decision.Revoked
		}
		return verdict
	}
}

func (g *Gateway) revalidateAccesses(state *decision.State, egress ids.Router, revalidate *wirev1.RevalidateRequest) (*wirev1.RevalidateReply, error) {
	if err := state.CheckLease(lease.Maintain); err != nil {
		return nil, err
	}
	checkAccess := g.newAccessCheck(state, 0)
	reply := &wirev1.RevalidateReply{Index: state.Snapshot.Index()}
	for i, access := range revalidate.Accesses {
		if checkAccess(decision.DecodeAccess(access), egress) == decision.Revoked {
			reply.Denied = append(reply.Denied, uint32(i))
		}
	}
	return reply, nil
}

// changeTracker accumulates the scope of the next sweep. It is safe for concurrent use.
type changeTracker struct {
	authority *decision.Authority
	// mutex is a leaf.
	mutex    sync.Mutex
	observed decision.State
	scope    *decision.Scope
}

func newChangeTracker(authority *decision.Authority) *changeTracker {
	return &changeTracker{authority: authority, observed: authority.ReadState(), scope: &decision.Scope{}}
}

// observeState adds the changes since the last call. The more snapshots it
// sees, the fewer circuits a sweep checks only because they are new.
func (t *changeTracker) observeState() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.authority.ReadState()
	t.scope.AddChanges(&t.observed, &current)
	t.observed = current
}

// takeScope returns the scope of every change since the last call.
func (t *changeTracker) takeScope() *decision.Scope {
	t.observeState()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	scope := t.scope
	t.scope = &decision.Scope{}
	return scope
}

// runSweepLoop revokes the circuits that the tracked changes no longer allow.
func (g *Gateway) runSweepLoop(changes *changeTracker) {
	var sweptAt time.Time
	var recordCount atomic.Int64
	g.runOnChange(g.sweepTrigger, maxSweepPause, func() {
		scope := changes.takeScope()
		if scope.IsEmpty() && time.Since(sweptAt) < revokeInterval {
			return
		}
		sweptAt = time.Now()
		// A burst on many processors shows in the dials' p99, so a sweep takes only as many as it needs.
		sweeperCount := max(1, runtime.GOMAXPROCS(0)/2)
		if !scope.IsAll() {
			sweeperCount = min(sweeperCount, 1+int(recordCount.Load()/recordsPerSweeper))
		}
		recordCount.Store(0)
		ingresses := g.listIngresses()
		var sweepers sync.WaitGroup
		for part := range slices.Chunk(ingresses, 1+len(ingresses)/sweeperCount) {
			sweepers.Go(func() {
				for _, router := range part {
					recordCount.Add(int64(g.sweepIngress(router, scope)))
				}
			})
		}
		sweepers.Wait()
	})
}

func (g *Gateway) sweepIngress(router *ingress, scope *decision.Scope) (recordCount int) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	state := g.authority.ReadState()
	revoked, newCount := router.table.CollectRevoked(scope, state.Snapshot.Index(), g.newAccessCheck(&state, router.id))
	if newCount > 0 {
		g.countRevocations(state.Snapshot.Router(router.id).GetName(), newCount, state.Snapshot.Index())
	}
	for batch := range slices.Chunk(revoked, maxBatchLength) {
		// What does not fit now is sent by the next sweep.
		if router.conn == nil || router.conn.wire.QueueSize() > maxQueueSize {
			break
		}
		router.conn.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Revoke{
			Revoke: &wirev1.Revoke{Index: state.Snapshot.Index(), Circuits: batch},
		}})
	}
	return router.table.Len()
}

func (g *Gateway) countRevocations(routerName string, count int, index uint64) {
	g.metrics.revokedCircuits.Add(uint64(count))
	g.emitAudit(AuditEvent{Kind: AuditRevocation, Router: routerName, Count: count, Index: index})
}
