// Package gateway serves routers' control connections: logins, lookups, tickets,
// routes and the ownership of circuits. It imports neither consensus nor storage, so a
// stalled disk or a lost quorum cannot delay it.
package gateway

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
	"github.com/wirrin-logistics/holdfast/internal/controller/decision"
	"github.com/wirrin-logistics/holdfast/internal/controller/gateway/schedule"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// maxWaitingRequests bounds the requests that wait for this controller to catch up.
const maxWaitingRequests = 8192

// Witness exchanges signed facts with consensus. No method may block.
type Witness interface {
	// DiskCounter may return nil.
	DiskCounter() *wirev1.DiskCounter
	// ClusterEpoch may return nil.
	ClusterEpoch() *wirev1.ClusterEpoch
	// ObserveRouter receives the report in each Hello, which may be nil, with signatures unverified.
	ObserveRouter(ids.Router, *wirev1.WitnessReport)
	// ReadProgress returns whether this controller leads, and the greatest index that it knows to be committed.
	ReadProgress() (isLeader bool, commitIndex uint64)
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

// Options configures a Gateway. Observer, Audit and Logger are optional.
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
// Start runs the steps, and ServeConn the connections, on goroutines.
type Gateway struct {
	*decision.Authority
	options         Options
	network         *routing.Network
	scheduler       *schedule.Scheduler
	httpsSources    [httpsLaneCount]source
	directory       directoryCache
	changes         changeLog
	waitingRequests *semaphore.Weighted
	beacon          atomic.Pointer[wirev1.Beacon]
	// digests is as of the last tick.
	digests atomic.Pointer[routing.Digests]
	metrics metrics

	// planMutex is a leaf.
	planMutex sync.Mutex
	plan      *routing.Plan

	// pushedPlan belongs to PushConfigs, collectedAccessVersion to CollectChanges, tickedAt to RunTick and sweep to SweepCircuits.
	pushedPlan             *routing.Plan
	collectedAccessVersion uint64
	tickedAt               clock.Instant
	sweep                  sweepProgress

	configTrigger, sweepTrigger, statusTrigger trigger
	configStale                                atomic.Bool

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// Lock order: mutex, then ingress.mutex, then the locks of routing.Network.
	mutex       sync.Mutex
	connections ordered.Map[*Connection, *Connection]
	ingresses   ordered.Map[ids.Router, *ingress]
	duplicates  map[ids.Router]duplicate
}

// trigger wakes a background loop. Signals that arrive during a round share the next.
type trigger chan struct{}

func (t trigger) signal() {
	select {
	case t <- struct{}{}:
	default:
	}
}

// New returns a Gateway with no connections.
func New(options Options) *Gateway {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	g := &Gateway{
		Authority: decision.New(options.Credentials, options.Store, options.Lease),
		options:   options,
		scheduler: schedule.New(fmt.Sprintf("controller %q", options.Credentials.Name), options.ReadClock),
		network: routing.NewNetwork(routing.Options{
			Controller:  ids.Controller(options.Credentials.ID),
			ClusterID:   options.Credentials.ClusterID,
			ExchangeKey: options.Credentials.ExchangeKey(),
			ReadClock:   options.ReadClock,
		}),
		changes:         changeLog{presence: map[uint32]logged[*wirev1.ServiceChange]{}},
		waitingRequests: semaphore.NewWeighted(maxWaitingRequests),
		configTrigger:   make(trigger, 1),
		sweepTrigger:    make(trigger, 1),
		statusTrigger:   make(trigger, 1),
		duplicates:      map[ids.Router]duplicate{},
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.sweep.state = g.ReadState()
	g.digests.Store(&routing.Digests{})
	g.network.SetRouters(g.options.Store)
	return g
}

// Start runs the workers and the steps until Close.
func (g *Gateway) Start() {
	// One processor stays free to poll the network and to run consensus.
	g.tasks.Go(func() { g.scheduler.Run(g.ctx, max(2, runtime.GOMAXPROCS(0)-1)) })
	g.sweep.maxSweeperCount = runtime.GOMAXPROCS(0) / 2
	g.tasks.Go(g.runStatusLoop)
	g.tasks.Go(func() { g.runOnChange(g.configTrigger, maxConfigPause, g.PushConfigs) })
	g.tasks.Go(g.runChangeLoop)
	g.tasks.Go(g.runBlockLoop)
	g.tasks.Go(func() { g.runOnChange(g.sweepTrigger, maxSweepPause, g.SweepCircuits) })
}

// Close ends every connection and waits for the gateway's goroutines.
func (g *Gateway) Close() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	for _, conn := range g.listConnections() {
		conn.wire.Close()
	}
	g.tasks.Wait()
}

// SetBlocks replaces the set of identities that are blocked without a commit.
// New requests are denied when it returns, and live circuits close soon after.
func (g *Gateway) SetBlocks(identities []ids.Identity) {
	g.Authority.SetBlocks(identities)
	g.sweepTrigger.signal()
}

func (g *Gateway) listConnections() []*Connection {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.connections.CloneValues()
}

func (g *Gateway) listIngresses() []*ingress {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.ingresses.CloneValues()
}

// runOnChange calls round after each change of the store, each signal, and at
// least once a second. A pause of 16 times the last round's duration, at
// most maxPause, bounds its share of the processors under a stream of writes.
func (g *Gateway) runOnChange(wake trigger, maxPause time.Duration, round func()) {
	const minPause = 10 * time.Millisecond
	for g.ctx.Err() == nil {
		changed, startedAt := g.options.Store.Changed(), time.Now()
		round()
		select {
		case <-time.After(min(minPause+16*time.Since(startedAt), maxPause)):
		case <-g.ctx.Done():
		}
		select {
		case <-changed:
		case <-wake:
		case <-time.After(time.Second):
		case <-g.ctx.Done():
		}
	}
}
