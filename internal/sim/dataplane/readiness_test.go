package dataplane

import (
	"testing"
	"time"
)

// readinessBound is how long after the last fault the network must be ready for the loss of a region.
const readinessBound = 30 * time.Second

// TestEarlierFaultsLeaveNoDependence ends a history of random faults, and then takes every controller and one region's transit routers.
// Whatever the faults have left in the caches, each client must reach each service, and each stream must go on.
func TestEarlierFaultsLeaveNoDependence(t *testing.T) {
	firstSeed, _ := readSetting(t, "HOLDFAST_FIRST_SEED", 1000)
	seedCount, _ := readSetting(t, "HOLDFAST_SEEDS", 100)
	onlySeed, isTraced := readSetting(t, "HOLDFAST_SEED", 0)
	if isTraced {
		firstSeed, seedCount = onlySeed, 1
	}
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		w := newWorld(t, seed)
		if isTraced {
			w.enableTrace()
		}
		w.runFaultHistory()
		w.loseRegionAndControllers(int(seed % 2))
		if w.failure != nil {
			t.Errorf("HOLDFAST_SEED=%d: %v", seed, w.failure)
		}
	}
}

func (w *world) runFaultHistory() {
	const period = 30 * time.Second
	w.isLargeCluster = w.random.IntN(2) == 0
	w.regionLatency = drawItem(w, 2*time.Millisecond, 20*time.Millisecond, 45*time.Millisecond)
	w.addDevices()
	w.startAll()
	w.scheduleFaults(period, 1+w.random.IntN(10), w.stopController, w.isolateController, w.cutControl, w.strandRouter, w.splitRegions, w.stopRouter, w.stopRouter,
		w.stopRouter, w.cutProcess, w.cutConnection, w.degradeConnection, w.resetConnection, w.replaceListener, w.drainRouter, w.delayControl, w.cutSite, w.cutLinks)
	for range w.random.IntN(10) {
		w.schedule(w.drawDuration(0, period), func() { drawItem(w, w.clients...).dial(drawItem(w, serviceNames...), idlePattern) })
	}
	w.runFor(period)
	w.restoreAll()
	w.runFor(recoveryBound)
	// A host that a dial has left may still hold its end, and finishStreams cannot tell that from the chosen host's.
	for _, each := range w.transfers {
		if len(each.hosts) > 1 {
			each.abort()
		}
	}
	// A client that has never had a session needs a controller for its first.
	for _, client := range w.clients {
		client.dial(drawItem(w, serviceNames...), idlePattern)
	}
	w.runFor(readinessBound - recoveryBound)
}

func (w *world) loseRegionAndControllers(region int) {
	for _, lost := range w.listProcesses(func(p *process) bool {
		return isController(p) || isRouter(p) && p.router.isTransit() && p.region == region
	}) {
		lost.crash(stateSilent)
	}
	w.checkRecovery()
	w.finishStreams()
}
