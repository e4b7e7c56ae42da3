package simulation

import (
	"crypto/ecdh"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	"github.com/wirrin-logistics/holdfast/internal/stream"
	"github.com/wirrin-logistics/holdfast/internal/token"
)

const (
	warmUpDuration   = 2 * time.Second
	faultDuration    = 45 * time.Second
	convergenceLimit = 60 * time.Second
	// backupLimit covers the detection of a silent transit router and a switch of path.
	backupLimit = 2 * time.Second

	serviceID          = 1
	maxControllerCount = 5
	routerIDLimit      = 9
)

// Clients use the first three edge routers, so some circuits start and end at one router.
var (
	edgeIDs      = []ids.Router{1, 2, 3, 4}
	hostingIDs   = edgeIDs[2:]
	transitIDs   = []ids.Router{5, 6, 7, 8}
	hostBindings = []uint64{101, 102}
)

// ticketKey is shared by all controllers and egresses, which saves deriving keys in each run.
var ticketKey = func() *token.TicketKey {
	private, err := ecdh.X25519().NewPrivateKey(make([]byte, 32))
	if err != nil {
		panic(err)
	}
	key, err := token.DeriveTicketKey(private, private.PublicKey().Bytes(), "simulation")
	if err != nil {
		panic(err)
	}
	return key
}()

// coverage counts each ownership.EventKind, and the further events below.
type coverage [coveredRestart + 1]int

const (
	coveredResumption = ownership.EventClosed + 1 + iota
	coveredRejection
	coveredRestart
)

// world is one run.
type world struct {
	*scheduler
	faultEnd clock.Instant
	// pathsStayIntact means that the run has only control-plane faults.
	pathsStayIntact                bool
	dropRate, replayRate, shedRate float64

	routers         [routerIDLimit]*router
	links           [routerIDLimit][routerIDLimit]*link
	linkList        []*link
	controllers     []*controller
	partitionCounts [routerIDLimit][maxControllerCount + 1]int
	// index is the committed log index, which each revocation raises.
	index, topologyVersion uint64
	// transfers is indexed by identity.
	transfers []*transfer

	// offered is true for a circuit that a host was offered, and false for one that was rejected.
	offered  map[string]bool
	buffer   [4096]byte
	coverage coverage
	failure  error
	// log is nil unless the run is traced.
	log func(format string, arguments ...any)
}

func (w *world) trace(format string, arguments ...any) {
	if w.log != nil {
		w.log("%12s "+format, append([]any{w.now.Sub(runStart)}, arguments...)...)
	}
}

func (w *world) fail(format string, arguments ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %s: %s", w.now.Sub(runStart), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) require(err error) {
	if err != nil {
		w.fail("%v", err)
	}
}

func (w *world) advance(duration time.Duration) {
	w.runUntil(w.now.Add(duration), func() bool { return w.failure != nil })
}

func (w *world) getClusterTime() time.Time {
	return time.Unix(1_800_000_000, 0).Add(w.now.Sub(runStart))
}

func (w *world) recordOffer(circuit string) {
	if offered, known := w.offered[circuit]; known {
		w.fail("circuit %s was opened after it had been opened=%t or rejected=%t", circuit, offered, !offered)
	}
	w.offered[circuit] = true
}

func (w *world) recordRejection(circuit string) {
	if w.offered[circuit] {
		w.fail("circuit %s was rejected after it delivered its first segment", circuit)
	}
	w.offered[circuit] = false
}

// runSeed returns the world at its end, or at its first failure.
func runSeed(seed uint64, log func(string, ...any)) *world {
	w := &world{scheduler: &scheduler{now: runStart, random: rand.New(rand.NewPCG(seed, 1))}, index: 1, offered: map[string]bool{}, log: log}
	w.buildNetwork()
	w.advance(warmUpDuration)

	w.faultEnd, w.pathsStayIntact = w.now.Add(faultDuration), w.drawChance(0.2)
	var dialTimes []time.Duration
	for index := range 4 + w.random.IntN(12) {
		started := &transfer{world: w, identity: ids.Identity(index), client: end{salt: 2 * index}, host: end{salt: 2*index + 1}, longLived: w.drawChance(0.5)}
		w.transfers, dialTimes = append(w.transfers, started), append(dialTimes, w.drawDuration(drawItem(w.scheduler, time.Second, faultDuration-time.Second)))
		w.schedule(dialTimes[index], started.start)
	}
	w.scheduleFaults(dialTimes)
	w.advance(faultDuration + convergenceLimit)

	lastCheck := drawItem(w.scheduler, w.checkBackupPaths, w.checkBackupPaths, w.checkReplacedBackups, w.checkIdleCircuits)
	for _, check := range []func(){w.checkStreams, w.checkTables, lastCheck} {
		if w.failure == nil {
			check()
		}
	}
	return w
}

// buildNetwork links each edge router to three of the four transit routers, which form a mesh.
func (w *world) buildNetwork() {
	for index := range 2 + w.random.IntN(maxControllerCount-1) {
		started := &controller{world: w, id: ids.Controller(index + 1), viewDelay: w.drawDuration(maxViewDelay), clockSkew: w.drawSkew(), peers: map[ids.Router]*routerView{}}
		w.controllers = append(w.controllers, started)
		w.schedule(w.drawDuration(time.Second), started.sweep)
	}
	for index, transit := range transitIDs {
		for _, other := range transitIDs[:index] {
			w.addLink(transit, other)
		}
	}
	for _, edge := range edgeIDs {
		for _, index := range w.random.Perm(len(transitIDs))[1:] {
			w.addLink(edge, transitIDs[index])
		}
		w.startRouter(edge)
	}
	for _, binding := range hostBindings {
		listener := &host{world: w, binding: binding, acceptor: stream.NewAcceptor("service")}
		listener.acceptor.SetTimeSource(w.scheduler)
		for _, id := range hostingIDs {
			listener.bind(id)
		}
	}
}
