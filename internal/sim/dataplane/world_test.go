package dataplane

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	checkInterval = 250 * time.Millisecond
	// maxEventCount ends a run in which something repeats without a delay.
	maxEventCount = 5_000_000
)

var (
	serviceNames = []string{"alpha", "beta"}
	regionNames  = []string{"region-0", "region-1"}
	// sharedCredentials is nil until the first world.
	sharedCredentials *credentialCache
)

// world is one run. Routers 1 and 2 are the edge of one region, 3 and 4 of the other, and the rest are transit routers.
type world struct {
	// closesAfterReply makes the client of a stream that is not kept open call Close instead of CloseWrite.
	closesAfterReply bool
	// writeCounts, unless it is nil, counts the socket writes by the frame that caused each.
	writeCounts map[writeCause]int
	now         clock.Instant
	events      clock.Queue
	random      *rand.Rand
	credentials *credentialCache
	readBuffer  []byte
	// logf is nil unless the run is traced.
	logf         func(format string, arguments ...any)
	tracesFrames bool

	// limit is both session_ttl and max_isolation.
	limit         time.Duration
	regionLatency time.Duration
	isCacheOff    bool
	// hasProxies lets routers reach controllers through neighbors. Otherwise a cut between a router and a controller covers those paths too.
	hasProxies bool
	// isLargeCluster makes controllers announce listeners as late as they do to many routers.
	isLargeCluster bool
	// addressableService is one of serviceNames, or "".
	addressableService string

	processes               []*process
	controllers             []*controller
	routers                 []*router
	devices, clients, hosts []*device
	conditions              map[direction]*condition
	compromised             *router

	// log holds the committed entries. clusterEpoch is nil before a forced recovery.
	log          []logEntry
	clusterEpoch *wirev1.ClusterEpoch
	oracle       oracle
	blocks       []*pendingBlock
	permissions  []permission
	// revocations holds the permissions that are not in force.
	revocations map[permission]*revocation
	// settledAt is when the last grant to each device must have taken effect. routerLosers have lost the use of a router.
	settledAt    map[*device]clock.Instant
	routerLosers map[*device]bool
	listeners    map[ids.Binding]*device
	// issuers holds the controller whose ticket opened each circuit.
	issuers   []ids.Controller
	transfers []*transfer
	// segmentSenders holds the device that sent each segment.
	segmentSenders map[segmentTag]*device

	// isHealthy says that nothing fails, expectsDials that no dial may, and stallBound, unless it
	// is 0, that no stream may and how long a write may stay unread.
	isHealthy, expectsDials bool
	stallBound              time.Duration
	// isDataPlaneIntact says that no router, client or link between them fails.
	isDataPlaneIntact bool
	isWorkloadOver    bool

	// violated and failure describe the first failed check.
	violated invariant
	failure  error
	// counts says what the run has covered.
	counts       map[string]int
	eventCount   int
	longestDelay time.Duration
}

// newWorld returns controllers and routers that have not started.
func newWorld(t *testing.T, seed uint64) *world {
	if sharedCredentials == nil {
		cryptotest.SetGlobalRandom(t, 0)
		sharedCredentials = newCredentialCache()
	}
	cryptotest.SetGlobalRandom(t, seed)
	w := &world{
		now: clock.Instant(time.Second), random: rand.New(rand.NewPCG(seed, seed)), credentials: sharedCredentials, readBuffer: make([]byte, 32<<10),
		limit: lease.DefaultLimit, regionLatency: 20 * time.Millisecond,
		conditions: map[direction]*condition{}, revocations: map[permission]*revocation{}, settledAt: map[*device]clock.Instant{},
		routerLosers: map[*device]bool{}, listeners: map[ids.Binding]*device{}, segmentSenders: map[segmentTag]*device{}, counts: map[string]int{},
	}
	for id := 1; id <= controllerCount; id++ {
		w.addController(id)
	}
	for id := 1; id <= edgeCount+transitCount; id++ {
		w.addRouter(id)
	}
	return w
}

// startAll starts every process, and lets the hosts bind.
func (w *world) startAll() {
	w.commitInitialState()
	for _, p := range w.processes {
		p.restart()
	}
	var runChecks func()
	runChecks = func() {
		for _, r := range w.routers {
			r.checkPeriodically()
		}
		w.checkTransfers()
		w.schedule(checkInterval, runChecks)
	}
	runChecks()
	w.runFor(3 * time.Second)
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.events.Schedule(&clock.Timer{Fire: func(clock.Instant) { run() }}, w.now.Add(delay))
}

// runFor returns early after a failure.
func (w *world) runFor(duration time.Duration) {
	end := w.now.Add(duration)
	for w.failure == nil && w.events.Deadline() <= end {
		w.now = max(w.now, w.events.Deadline())
		w.events.Advance(w.now)
	}
	w.now = end
}

func (w *world) countEvent() {
	if w.eventCount++; w.eventCount > maxEventCount {
		w.fail(invariantLoad, "the run has taken %d steps", w.eventCount)
	}
}

// observeCrash forgets the circuits of a router that has crashed.
func (w *world) observeCrash(crashed *process) {
	w.counts["crashes"]++
	if crashed.router != nil {
		crashed.router.records = newRouterRecords()
	}
}

func (w *world) fail(violated invariant, format string, arguments ...any) {
	if w.failure == nil {
		w.violated = violated
		w.failure = fmt.Errorf("%s is violated at %s: %s", violated, time.Duration(w.now).Round(time.Millisecond), fmt.Sprintf(format, arguments...))
		w.trace("%v", w.failure)
		w.logf = nil
	}
}

func (w *world) trace(format string, arguments ...any) {
	if w.logf != nil {
		w.logf("%9.3f %s", time.Duration(w.now).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)+1))
}

func drawItem[Item any](w *world, items ...Item) Item { return items[w.random.IntN(len(items))] }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[Value any](value Value, err error) Value {
	check(err)
	return value
}
