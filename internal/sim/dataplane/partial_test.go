package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const partialSeedCount = 60

var partialKinds = []runKind{
	{impairControllers, defaultLimits, usualPeriods},
	{reviveStaleController, defaultLimits, usualPeriods},
	{impairNearestController, defaultLimits, usualPeriods},
}

// TestPartialKnowledge runs controllers that are stale, restarted and half connected, above a data plane in which only hosts fail.
func TestPartialKnowledge(t *testing.T) {
	runSeeds(t, partialKinds, partialSeedCount, "successful dials", "failed dials", "known denials", "half-connected restarts", "stale survivors")
}

// dialSteadily makes every client dial about once a second, so that short outages show.
func (w *world) dialSteadily(period time.Duration) {
	w.isDataPlaneIntact = true
	for range int(period/time.Second) * len(w.clients) {
		w.schedule(w.drawDuration(0, period), func() {
			drawItem(w, w.clients...).dial(drawItem(w, serviceNames...), pattern{earlySize: drawItem(w, 0, 64), replySize: 64, isKeptOpen: w.random.IntN(8) == 0})
		})
	}
}

func impairControllers(w *world, period time.Duration) {
	w.dialSteadily(period)
	w.scheduleFaults(period, 1+w.random.IntN(3), w.restartHalfConnected, w.restartHalfConnected, w.cutFromHosts)
	w.scheduleFaults(period, w.random.IntN(4), w.stopController, w.isolateController, w.cutControl)
	w.scheduleFaults(period, 1+w.random.IntN(5), w.editService, w.editService, w.restartHost, w.revokePermission, w.blockDevice)
}

// impairNearestController half connects the controller that the ingresses prefer, for the rest of the period. It may be the only one.
func impairNearestController(w *world, period time.Duration) {
	w.dialSteadily(period)
	nearest, delay := w.controllers[1], w.drawDuration(0, period/4)
	w.schedule(delay, func() {
		if w.random.IntN(3) == 0 {
			w.controllers[0].crash(stateSilent)
			w.controllers[2].crash(stateSilent)
		}
		if w.random.IntN(2) == 0 {
			nearest.crash(stateExited)
			w.schedule(w.drawDuration(0, 4*time.Second), nearest.restart)
		}
		w.schedule(period-delay, w.cutFromSomeRouters(nearest))
	})
	w.scheduleFaults(period, 1+w.random.IntN(4), w.editService, w.editService, w.restartHost, w.restartHost, w.revokePermission)
}

// reviveStaleController stops one controller, changes policy without it, and then leaves it as the only one, or nearly.
func reviveStaleController(w *world, period time.Duration) {
	w.dialSteadily(period)
	stale := drawItem(w, w.controllers...)
	others := w.listProcesses(func(p *process) bool { return isController(p) && p != stale.process })
	undoIsolation := stale.isolate()
	if w.random.IntN(2) == 0 {
		// The routers carry this block to the others, who commit it. The stale controller never learns of that.
		blocked := drawItem(w, w.devices...)
		w.block(blocked, stale)
		w.schedule(w.drawDuration(3*time.Second, 5*time.Second), func() {
			w.grant(permission{holder: blocked})
			// A new connection or listener has no backoff to wait for.
			blocked.crash(stateExited)
			blocked.restart()
			w.settledAt[blocked] = w.now.Add(time.Second)
		})
	}
	w.schedule(100*time.Millisecond, func() { stale.crash(stateExited) })
	for range w.random.IntN(4) {
		w.schedule(w.drawDuration(time.Second, period/3), func() { drawItem[fault](w, w.revokePermission, w.blockDevice, w.editService)() })
	}
	w.schedule(w.drawDuration(period/3, period/2), func() {
		w.counts["stale survivors"]++
		for _, other := range others[w.random.IntN(2):] {
			other.crash(drawItem(w, stateSilent, stateExited))
		}
		w.schedule(w.drawDuration(0, 4*time.Second), stale.restart)
	})
	w.schedule(period, undoIsolation)
}

// cutFromHosts separates one controller from some routers that are not ingresses.
func (w *world) cutFromHosts() (undo func()) {
	return w.cutFromSomeRouters(drawItem(w, w.controllers...))
}

func (w *world) cutFromSomeRouters(c *controller) (undo func()) {
	var routers []*process
	for _, id := range drawItem(w, []int{3, 4}, []int{3, 4}, []int{3}, []int{4}, []int{2, 3, 4}, []int{3, 4, 5, 6, 7}) {
		routers = append(routers, w.routers[id-1].process)
	}
	return w.cut(routers, []*process{c.process}, false)
}

// restartHalfConnected restarts a controller that some routers then cannot reach.
func (w *world) restartHalfConnected() (undo func()) {
	restarted := drawItem(w, w.controllers...)
	w.counts["half-connected restarts"]++
	restarted.crash(stateExited)
	defer restarted.restart()
	return w.cutFromSomeRouters(restarted)
}

func (w *world) restartHost() (undo func()) {
	host := drawItem(w, w.hosts...)
	host.crash(stateExited)
	host.restart()
	return func() {}
}

// editService makes every ingress ask for a service's ticket again.
func (w *world) editService() (undo func()) {
	w.editServiceAt(w.random.IntN(len(serviceNames)))
	return func() {}
}

func (w *world) editServiceAt(index int) {
	w.commit(store.Put(&apiv1.Service{Id: uint32(index + 1), Name: serviceNames[index], Attributes: []string{fmt.Sprint("edit-", len(w.log))}}))
}
