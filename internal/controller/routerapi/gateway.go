// Package routerapi serves routers' control connections: logins, lookups, tickets,
// routes and the ownership of circuits. It imports neither consensus nor storage, so a
// stalled disk or a lost quorum cannot delay it.
package routerapi

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi/schedule"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxWaitingRequests bounds the requests that wait for this controller to catch up.
	maxWaitingRequests = 8192
	// The pause after a step is about 16 times its duration, within these bounds. That limits its share of the
	// processors under a stream of writes, and leaves most of the 2 s revocation bound for the sweeps themselves.
	minStepPause = 25 * time.Millisecond
	maxStepPause = 500 * time.Millisecond
)

// Witness exchanges signed facts with consensus. Only ReadIndex may block.
type Witness interface {
	// DiskCounter may return nil.
	DiskCounter() *wirev1.DiskCounter
	// ClusterEpoch may return nil.
	ClusterEpoch() *wirev1.ClusterEpoch
	// ObserveRouter receives the report in each Hello, which may be nil, with signatures unverified.
	ObserveRouter(ids.Router, *wirev1.WitnessReport)
	// ReadProgress returns whether this controller leads, and the greatest index that it knows to be committed.
	ReadProgress() (isLeader bool, commitIndex uint64)
	// ReadIndex returns once the store includes every write that was acknowledged before the call, or fails for lack of quorum.
	ReadIndex(ctx context.Context) (uint64, error)
}

// Observer receives what routers report about devices and circuits. Its methods must not block,
// and may keep the messages but not modify them. The calls of one method for one router do not overlap.
type Observer interface {
	ObserveDevices(router ids.Router, report *wirev1.DeviceReport)
	// ObserveCircuits follows each report that the controller acknowledges. An ingress repeats one
	// whose acknowledgment it missed, perhaps to another controller.
	ObserveCircuits(router ids.Router, incarnation ids.Incarnation, report *wirev1.CircuitReport)
	ObserveTerminators(router ids.Router, report *wirev1.PresenceReport)
	// ObserveDisconnect follows the end of a control connection that no newer one has replaced,
	// with the time since its last byte.
	ObserveDisconnect(router ids.Router, silence time.Duration)
}

// Options configures a Gateway. Logger is optional.
type Options struct {
	Credentials *pki.Credentials
	Store       *store.Store
	Lease       decision.Lease
	Witness     Witness
	Blocks      BlockRelay
	Observer    Observer
	// Audit is called on the login and dial paths, and must not block.
	Audit  func(AuditEvent)
	Logger *slog.Logger
	// Incarnation is random for each start, and not 0.
	Incarnation ids.Incarnation
	ReadClock   func() clock.Instant
}

// Gateway is safe for concurrent use. Accept, Connection.Receive and the steps (RunTick, SendStatuses,
// CollectChanges, PushConfigs, PushBlocks, SweepCircuits) start no goroutine and never wait.
// Start runs the steps, and Serve the connections, on goroutines.
type Gateway struct {
	*decision.Authority
	options      Options
	network      *routing.Network
	scheduler    *schedule.Scheduler
	httpsSources [httpsLaneCount]source
	// uncompactedChanges is for routers of v0.4.1, which lack Changes.lost_egresses.
	changes, uncompactedChanges *changeLog
	feedPacer                   feedPacer
	lostPermissions             lostPermissions
	reads                       readQueue
	waitingRequests             *semaphore.Weighted
	beacon                      atomic.Pointer[wirev1.Beacon]
	// digests is as of the last tick.
	digests atomic.Pointer[routing.Digests]

	// statsMutex is a leaf. stats holds only the counters.
	statsMutex sync.Mutex
	stats      Stats

	// pushedPlan belongs to PushConfigs, pushedBlocks to PushBlocks, collectedAccessVersion to CollectChanges, tickedAt, digestTick and auditedSnapshot to RunTick, and sweptState and sweptAt to SweepCircuits.
	pushedPlan             *routing.Plan
	pushedBlocks           []*apiv1.PendingBlock
	collectedAccessVersion uint64
	auditedSnapshot        *store.Snapshot
	tickedAt, sweptAt      clock.Instant
	sweptState             decision.State
	digestTick             int64
	// extraSweeperCount is the number of goroutines that help a sweep of every record. It is 0 before Start.
	extraSweeperCount int
	staleConfigs      staleConfigs
	// records belongs to BuildRecordBatch, and hasProposedNeighbors to BuildNeighborUpdate.
	records              store.RecordIndex
	hasProposedNeighbors bool
	// wasLeader and nextUrgentLossAt belong to announceChanges.
	wasLeader        bool
	nextUrgentLossAt clock.Instant

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	shards [statusShardCount]statusShard

	// Lock order: mutex, then ingress.mutex, then the locks of routing.Network.
	mutex     sync.Mutex
	ingresses ordered.Map[ids.Router, *ingress]
}

// New returns a Gateway with no connections.
func New(options Options) *Gateway {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	g := &Gateway{
		Authority:          decision.New(options.Credentials, options.Store, options.Lease),
		options:            options,
		scheduler:          schedule.New(fmt.Sprintf("controller %q", options.Credentials.Name), options.ReadClock),
		network:            routing.NewNetwork(options.Credentials, options.ReadClock),
		changes:            newChangeLog(),
		uncompactedChanges: newChangeLog(),
		waitingRequests:    semaphore.NewWeighted(maxWaitingRequests),
		stats:              newStats(),
	}
	for index := range g.shards {
		g.shards[index].trigger = make(chan struct{}, 1)
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.sweptState = g.ReadState()
	g.digests.Store(&routing.Digests{})
	g.pushedPlan = g.network.UpdatePlan(g.options.Store.Current())
	return g
}

// Start runs the workers and the steps until Close.
func (g *Gateway) Start() {
	// One processor stays free to poll the network and to run consensus.
	g.tasks.Go(func() { g.scheduler.Run(g.ctx, max(2, runtime.GOMAXPROCS(0)-1)) })
	g.extraSweeperCount = max(0, runtime.GOMAXPROCS(0)/2-1)
	g.tasks.Go(g.runTickLoop)
	for index := range g.shards {
		g.tasks.Go(func() { g.runStatusLoop(&g.shards[index]) })
	}
	g.tasks.Go(func() { g.repeatStep(maxStepPause, g.PushBlocks) })
	g.tasks.Go(func() { g.repeatStep(maxStepPause, g.PushConfigs) })
	g.tasks.Go(func() { g.repeatStep(maxStepPause, g.SweepCircuits) })
	g.tasks.Go(func() { g.repeatStep(minStepPause, g.announceChanges) })
	g.tasks.Go(func() {
		g.repeatStep(minStepPause, func() { g.scheduler.AdjustInlineBudget(overload.MeasureInputDelay()) })
	})
}

// Close ends every connection and waits for the gateway's goroutines.
func (g *Gateway) Close() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.auditSilentIngresses()
	for _, conn := range g.listConnections() {
		conn.wire.Close()
	}
	g.tasks.Wait()
}

func (g *Gateway) listConnections() (connections []*Connection) {
	for index := range g.shards {
		connections = append(connections, g.shards[index].listConnections()...)
	}
	return connections
}

func (g *Gateway) listIngresses() []*ingress {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.ingresses.CloneValues()
}

// repeatStep relies on step costing next to nothing unless something has changed.
func (g *Gateway) repeatStep(maxPause time.Duration, step func()) {
	for g.ctx.Err() == nil {
		startedAt := time.Now()
		step()
		// Steps start at multiples of minStepPause, so that those of an idle controller share a wake-up.
		dueAt := time.Duration(clock.ReadProcessClock()) + min(16*time.Since(startedAt)+minStepPause, maxPause)
		g.waitUntil(clock.Instant(dueAt.Truncate(minStepPause)), nil)
	}
}
