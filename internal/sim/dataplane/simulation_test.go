package dataplane

import (
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

const (
	defaultSeedCount = 300
	// raceSeedCount is small, because the race detector makes a seed ten times slower and finds nothing on one goroutine.
	raceSeedCount   = 12
	maxFailureCount = 20
	// shortLimit lets a run outlast both limits.
	shortLimit = 10 * time.Second
)

// profile schedules the faults of one kind of run, and says which promises hold during them.
type profile func(w *world, period time.Duration)

// runKind is a profile with the settings that suit it.
type runKind struct {
	scheduleFaults profile
	limits         []time.Duration
	periods        []time.Duration
}

var (
	defaultLimits = []time.Duration{lease.DefaultLimit}
	mixedLimits   = []time.Duration{lease.DefaultLimit, lease.DefaultLimit, shortLimit}
	usualPeriods  = []time.Duration{30 * time.Second}
	runKinds      = []runKind{
		{changePolicy, defaultLimits, usualPeriods},
		{failControllers, defaultLimits, usualPeriods},
		{failOneRouterAtATime, defaultLimits, usualPeriods},
		// The long period outlasts every timeout of an established stream.
		{failEverything, mixedLimits, []time.Duration{5 * time.Second, 30 * time.Second, 90 * time.Second}},
		{outlastLimits, []time.Duration{shortLimit}, usualPeriods},
		{compromiseOneRouter, mixedLimits, usualPeriods},
	}
)

func changePolicy(w *world, period time.Duration) {
	w.isHealthy = true
	w.expectsDials = true
	w.stallBound = time.Second
	w.scheduleFaults(period, 1+w.random.IntN(6), w.revokePermission, w.revokePermission, w.blockDevice, w.replaceListener, w.drainRouter)
}

// failControllers may also crash a transit router, which two disjoint routes must hide without any controller.
func failControllers(w *world, period time.Duration) {
	w.expectsDials = !w.isCacheOff
	w.stallBound = time.Second
	w.scheduleFaults(period, 1+w.random.IntN(8), w.stopController, w.stopController, w.isolateController, w.cutControl, w.delayControl)
	w.scheduleFaults(period, w.random.IntN(2), func() (undo func()) { return w.stopProcess(drawItem(w, w.routers[edgeCount:]...).process) })
}

// failOneRouterAtATime leaves every stream a path, and two controllers to repair it.
func failOneRouterAtATime(w *world, period time.Duration) {
	const slot = 15 * time.Second
	w.expectsDials = true
	w.stallBound = 2 * time.Second
	w.scheduleFaults(period, w.random.IntN(2), w.stopController, w.isolateController)
	w.scheduleFaults(period, w.random.IntN(2), w.replaceListener)
	for start := time.Duration(0); start+slot <= period; start += slot {
		w.schedule(start, func() {
			w.scheduleFaults(slot*2/3, 1, w.stopRouter, w.stopRouter, w.cutTCPConnection, w.cutConnection, w.cutLinks, w.resetConnection, w.drainRouter)
		})
	}
}

func failEverything(w *world, period time.Duration) {
	for _, host := range w.hosts {
		host.rejectionRate = drawItem(w, 0, 0, 0.3)
	}
	w.scheduleFaults(period, 1+w.random.IntN(14),
		w.stopController, w.isolateController, w.cutControl, w.strandRouter, w.removeSomeController, w.splitRegions,
		w.stopRouter, w.stopRouter, w.stopRouter, w.stopDevice, w.stopDevice, w.cutProcess, w.cutConnection, w.cutConnection,
		w.degradeConnection, w.degradeConnection, w.resetConnection, w.revokePermission, w.revokePermission, w.blockDevice,
		w.replaceListener, w.drainRouter, w.delayControl, w.cutSite, w.cutLinks)
}

// outlastLimits revokes permissions behind the back of some routers, for longer than both limits.
func outlastLimits(w *world, period time.Duration) {
	for range 1 + w.random.IntN(3) {
		selected := drawItem[fault](w, w.strandRouter, w.cutControl)
		w.schedule(w.drawDuration(0, period/10), func() { w.schedule(period*9/10, selected()) })
		w.schedule(w.drawDuration(0, period/5), func() { w.revokePermission() })
	}
	w.scheduleFaults(period, w.random.IntN(4), w.stopRouter, w.stopDevice, w.blockDevice, w.resetConnection)
}

func compromiseOneRouter(w *world, period time.Duration) {
	w.schedule(period, w.compromiseRouter(drawItem(w, w.routers...), drawItem(w, 0.05, 0.3, 1)))
	w.scheduleFaults(period, w.random.IntN(5), w.stopDevice, w.stopRouter, w.resetConnection, w.revokePermission, w.isolateController)
}

func (w *world) drawPattern() pattern {
	shape := pattern{
		earlySize:   drawItem(w, 0, 0, 64, 256, 256, 5000),
		requestSize: drawItem(w, 0, 0, 100, 100, 40_000),
		replySize:   drawItem(w, 0, 1000, 1000, 1000, 100_000),
		isKeptOpen:  w.random.IntN(3) == 0,
	}
	if shape.isKeptOpen {
		shape.clientPeriod = drawItem(w, 0, 0, 500*time.Millisecond, 4*time.Second)
		shape.hostPeriod = drawItem(w, 0, 0, 500*time.Millisecond, 7*time.Second)
	}
	return shape
}

// addDevices gives the service alpha two hosts and beta one. Most clients and hosts are in different regions.
func (w *world) addDevices() {
	for _, service := range []string{"alpha", "alpha", "beta"} {
		w.addDevice(service, drawItem(w, []int{3, 4}, []int{4, 3}, []int{3, 4, 2}, []int{2, 3})...)
	}
	for range 2 {
		w.addDevice("", drawItem(w, []int{1, 2}, []int{2, 1}, []int{1, 3})...)
	}
}

func runSeed(t *testing.T, kinds []runKind, seed uint64, isTraced bool, configure ...func(*world)) *world {
	w := newWorld(t, seed)
	if isTraced {
		w.enableTrace()
	}
	kind := kinds[seed%uint64(len(kinds))]
	period := drawItem(w, kind.periods...)
	w.limit = drawItem(w, kind.limits...)
	w.isCacheOff = w.random.IntN(4) == 0
	w.isLargeCluster = w.random.IntN(2) == 0
	w.regionLatency = drawItem(w, 2*time.Millisecond, 20*time.Millisecond, 45*time.Millisecond)
	w.addDevices()
	for _, change := range configure {
		change(w)
	}
	w.startAll()
	for _, client := range w.clients {
		client.dialAnyHost(drawItem(w, serviceNames...), pattern{isKeptOpen: true})
		client.dialAnyHost(drawItem(w, serviceNames...), w.drawPattern())
	}
	w.runFor(time.Second)
	kind.scheduleFaults(w, period)
	for range 5 + w.random.IntN(20) {
		w.schedule(w.drawDuration(0, period), func() {
			if client := drawItem(w, w.clients...); client.state == stateRunning {
				started := client.dialAnyHost(drawItem(w, serviceNames...), w.drawPattern())
				if delay := w.drawDuration(0, drawItem(w, 100*time.Millisecond, 10*time.Second)); w.random.IntN(8) == 0 {
					w.schedule(delay, func() {
						if !w.isWorkloadOver {
							started.abort()
						}
					})
				}
			}
		})
	}
	w.runFor(period)
	w.isWorkloadOver = true
	w.checkAfterFaults()
	if seed/uint64(len(kinds))%8 == 0 {
		w.checkAccesses()
	}
	return w
}

// checkAfterFaults ends every fault, and runs the checks of liveness.
func (w *world) checkAfterFaults() {
	if w.failure != nil {
		return
	}
	endedAt := w.now
	w.restoreAll()
	recoveredAt := endedAt.Add(recoveryBound)
	for _, settledAt := range w.settledAt {
		recoveredAt = max(recoveredAt, settledAt)
	}
	w.runFor(recoveredAt.Sub(w.now))
	w.checkRecovery()
	w.runFor(leakBound - 2*protocol.HeartbeatInterval - w.now.Sub(endedAt))
	w.checkLeaks()
	w.finishStreams()
}

func (w *world) enableTrace() {
	w.logf = func(format string, arguments ...any) { fmt.Printf(format+"\n", arguments...) }
	w.tracesFrames = os.Getenv("HOLDFAST_TRACE") == "frames"
}

func readSetting(t *testing.T, name string, fallback uint64) (value uint64, isSet bool) {
	text, isSet := os.LookupEnv(name)
	if !isSet {
		return fallback, false
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		t.Fatalf("%s=%q: %v", name, text, err)
	}
	return value, true
}

func TestSimulation(t *testing.T) {
	runSeeds(t, runKinds, defaultSeedCount,
		"successful dials", "failed dials", "completed streams", "reset streams", "surviving streams", "rejected streams", "path switches",
		"takeovers", "obeyed commands", "revocations", "removed controllers", "crashes", "tampered frames", "forged opens",
	)
}

// runSeeds also requires that a run of at least usualSeedCount seeds has had each of requiredCounts.
func runSeeds(t *testing.T, kinds []runKind, usualSeedCount uint64, requiredCounts ...string) {
	runWorlds(t, usualSeedCount, requiredCounts, func(seed uint64, isTraced bool) *world { return runSeed(t, kinds, seed, isTraced) })
}

func runWorlds(t *testing.T, usualSeedCount uint64, requiredCounts []string, runWorld func(seed uint64, isTraced bool) *world) {
	firstSeed, _ := readSetting(t, "HOLDFAST_FIRST_SEED", 0)
	seedCount := usualSeedCount
	if info, _ := debug.ReadBuildInfo(); info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		seedCount = raceSeedCount
	}
	seedCount, _ = readSetting(t, "HOLDFAST_SEEDS", seedCount)
	onlySeed, isTraced := readSetting(t, "HOLDFAST_SEED", 0)
	if isTraced {
		firstSeed = onlySeed
		seedCount = 1
	}
	totals := map[string]int{}
	for seed := firstSeed; seed < firstSeed+seedCount && totals["failed seeds"] < maxFailureCount; seed++ {
		finished := runWorld(seed, isTraced)
		if finished.failure != nil {
			totals["failed seeds"]++
			totals["violations of "+string(finished.violated)]++
			t.Errorf("HOLDFAST_SEED=%d: %v", seed, finished.failure)
		}
		totals["seeds"]++
		totals["steps"] += finished.eventCount
		for name, count := range finished.counts {
			totals[name] += count
		}
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%s: %d", name, totals[name])
	}
	for _, name := range requiredCounts {
		if totals[name] == 0 && seedCount >= usualSeedCount {
			t.Errorf("%d seeds had no %s", seedCount, name)
		}
	}
}

func TestSeedReproducesRun(t *testing.T) {
	firstSeed, _ := readSetting(t, "HOLDFAST_FIRST_SEED", 0)
	seedCount, _ := readSetting(t, "HOLDFAST_SEEDS", uint64(len(runKinds)))
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		first, second := runSeed(t, runKinds, seed, false), runSeed(t, runKinds, seed, false)
		if first.eventCount != second.eventCount || !maps.Equal(first.counts, second.counts) || first.random.Uint64() != second.random.Uint64() {
			t.Errorf("seed=%d: the first run took %d steps, and the second %d", seed, first.eventCount, second.eventCount)
		}
	}
}
