package dataplane

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// TestSimulation checks liveness after its faults have ended. These runs check it while theirs last.

const (
	lastingSeedCount = 200
	// settleBound covers a device's longest backoff, and connectBound its search for another router.
	settleBound  = 35 * time.Second
	connectBound = 5 * time.Second
)

func (w *world) canExchange(a, b *process) bool {
	return a.state == stateRunning && b.state == stateRunning && !w.isCut(a, b)
}

// canReachController is true for a direct connection, and for one through a transit router that r dials.
func (w *world) canReachController(r *router, c *controller) bool {
	return w.canExchange(r.process, c.process) || w.hasProxies && slices.ContainsFunc(w.routers, func(neighbor *router) bool {
		return r.dialedPeers[uint32(neighbor.id)] && w.canExchange(r.process, neighbor.process) && w.canExchange(neighbor.process, c.process)
	})
}

// hasUsablePath judges by the faults alone: every router of a working path from client to host can reach some controller with a valid lease.
func (w *world) hasUsablePath(client, host *device) bool {
	return slices.ContainsFunc(w.controllers, func(c *controller) bool {
		heard := slices.DeleteFunc(slices.Clone(w.routers), func(r *router) bool { return !w.canReachController(r, c) })
		isAttached := func(d *device, r *router) bool {
			return slices.Contains(d.routerNames, r.name) && w.canExchange(d.process, r.process)
		}
		reached := slices.DeleteFunc(slices.Clone(heard), func(r *router) bool { return !isAttached(client, r) })
		for index, ingressCount := 0, len(reached); index < len(reached); index++ {
			from := reached[index]
			for _, to := range heard {
				if (from.isTransit() || index < ingressCount && to.isTransit()) && w.canExchange(from.process, to.process) && !slices.Contains(reached, to) {
					reached = append(reached, to)
				}
			}
		}
		return w.now.Sub(c.renewedAt) < w.limit/2 && slices.ContainsFunc(reached, func(r *router) bool { return isAttached(host, r) })
	})
}

// lastingRun is a world whose faults never end.
type lastingRun struct {
	*world
	// isCacheEnough says that only controllers have failed, so that what routers hold must serve every dial.
	isCacheEnough bool
	// interrupted holds the devices that have had no path for a time.
	interrupted []*device
}

func (r *lastingRun) mustConnect(client, host *device) bool {
	return r.isCacheEnough || r.hasUsablePath(client, host)
}

// silenceControllers lets a client need a controller before every router has noticed.
func (r *lastingRun) silenceControllers() {
	r.trace("the controllers fall silent")
	r.cut([]*process{drawItem(r.world, r.routers[:2]...).process}, r.listProcesses(isController), false)
	r.runFor(r.drawDuration(0, 4*time.Second))
	for _, c := range r.controllers {
		c.pause()
	}
	client := drawItem(r.world, r.clients...)
	client.runStep(func(now clock.Instant) {
		cancel := client.machine.Lookup(now, func(*session.ServiceList, error) {})
		client.runAfter(dialTimeout, func(now clock.Instant) { cancel(now, context.DeadlineExceeded) })
	})
}

// splitControllers leaves some edge routers only the minority, which misses an unrelated revocation.
func (r *lastingRun) splitControllers() {
	r.trace("the controllers split")
	minority := drawItem(r.world, r.controllers...)
	minority.isolate()
	r.cut(r.listProcesses(func(p *process) bool { return isRouter(p) && !p.router.isTransit() && r.random.IntN(2) == 0 }),
		r.listProcesses(func(p *process) bool { return isController(p) && p != minority.process }), false)
	r.revoke(permission{apiv1.Action_ACTION_DIAL, r.devices[len(r.devices)-1], "beta"})
}

// separateSurvivors ends the quorum, leaves each edge router one controller, and gives each host a listener that no ticket lists.
func (r *lastingRun) separateSurvivors() {
	r.trace("the edge routers reach different survivors")
	for _, c := range r.controllers {
		c.isolate()
	}
	for _, edge := range r.routers[:edgeCount] {
		kept := r.drawProcess(isController)
		r.cut([]*process{edge.process}, r.listProcesses(func(p *process) bool { return isController(p) && p != kept }), false)
	}
	r.isCacheEnough = false
	for _, host := range r.hosts {
		host.crash(stateExited)
		host.checkpoint = nil
		host.restart()
	}
}

func (r *lastingRun) partitionEdgeRouter() {
	r.isCacheEnough = false
	inside := []*process{drawItem(r.world, r.routers[:edgeCount]...).process, drawItem(r.world, r.routers[edgeCount:]...).process, r.drawProcess(isController)}
	r.partition(inside[:1+r.random.IntN(len(inside))]...)
}

func (r *lastingRun) isolateEdgeRouters() {
	r.trace("edge routers lose their links")
	r.isCacheEnough = false
	r.cut(r.listProcesses(func(p *process) bool { return isRouter(p) && !p.router.isTransit() && r.random.IntN(2) == 0 }),
		r.listProcesses(func(p *process) bool { return isRouter(p) && p.router.isTransit() }), false)
}

func (r *lastingRun) crashRouter() {
	r.isCacheEnough = false
	r.drawProcess(isRouter).crash(drawItem(r.world, stateSilent, stateExited))
}

func (r *lastingRun) restartHost() {
	r.isCacheEnough = false
	host := drawItem(r.world, r.hosts...)
	host.crash(stateExited)
	host.restart()
}

func (r *lastingRun) interruptDevice() {
	target := drawItem(r.world, slices.Concat(r.clients, r.hosts)...)
	r.interrupted = append(r.interrupted, target)
	r.dropNetwork(target, 12*time.Second)
}

func (r *lastingRun) checkDials() {
	for _, client := range r.clients {
		for _, service := range serviceNames {
			if !slices.ContainsFunc(r.listHosts(service), func(host *device) bool { return r.mustConnect(client, host) }) {
				continue
			}
			started := client.dial(service, pattern{replySize: 64})
			if r.runFor(connectBound); !started.client.hasReadEOF {
				r.fail(invariantRecovery, "%s has a path to %s, and stream %d is not complete: dial_error=%v", client.name, service, started.number, started.dialError)
			}
			r.counts["required dials"]++
		}
	}
}

// checkStream relies on faults only accumulating: a path that exists now has existed throughout.
func (r *lastingRun) checkStream(opened *transfer) {
	client, host := opened.client, opened.hosts[0]
	if !host.isAlive() || !r.mustConnect(client.owner, host.owner) || slices.Contains(r.interrupted, client.owner) || slices.Contains(r.interrupted, host.owner) {
		return
	}
	sender := drawItem(r.world, client, host)
	sender.write(100)
	writtenAt := r.now
	if r.runFor(connectBound); len(sender.unread) > 0 && sender.unread[0].writtenAt <= writtenAt {
		r.fail(invariantContinuity, "%v has a path, and its write is unread: client_error=%v host_error=%v", sender, client.err, host.err)
	}
	r.counts["required streams"]++
}

func runLastingFaults(w *world) {
	w.limit = drawItem(w, mixedLimits...)
	w.isLargeCluster = w.random.IntN(2) == 0
	for _, service := range []string{"alpha", "alpha", "beta"} {
		w.addDevice(service, drawItem(w, []int{3, 4}, []int{4}, []int{2, 3}, []int{1, 2})...)
	}
	for range 2 {
		w.addDevice("", drawItem(w, []int{1, 2}, []int{1, 3}, []int{2, 1, 4})...).hasRegion = true
	}
	// The last device only holds a permission to revoke.
	w.addDevice("", 1)
	w.clients = w.clients[:2]
	w.startAll()
	var streams []*transfer
	for _, client := range w.clients {
		streams = append(streams, client.dial(drawItem(w, serviceNames...), pattern{isKeptOpen: true, clientPeriod: drawItem(w, 0, 500*time.Millisecond)}))
	}
	w.runFor(drawItem(w, 10*time.Second, 70*time.Second))

	r := &lastingRun{world: w, isCacheEnough: w.limit != shortLimit}
	if w.hasProxies && w.random.IntN(2) == 0 {
		r.separateSurvivors()
	}
	for range 1 + w.random.IntN(3) {
		drawItem(w, r.silenceControllers, r.splitControllers, r.splitControllers, r.partitionEdgeRouter, r.partitionEdgeRouter,
			r.isolateEdgeRouters, r.crashRouter, r.restartHost, r.restartHost, r.interruptDevice)()
		w.runFor(w.drawDuration(0, 8*time.Second))
	}
	w.runFor(settleBound)
	for _, opened := range streams {
		r.checkStream(opened)
	}
	r.checkDials()
}

func TestLastingFaultsLeaveUsablePathsInUse(t *testing.T) {
	runLastingWorlds(t, lastingSeedCount, false)
}

func TestLastingFaultsLeaveHostsReachableThroughNeighbors(t *testing.T) {
	runLastingWorlds(t, lastingSeedCount/2, true)
}

func runLastingWorlds(t *testing.T, seedCount uint64, hasProxies bool) {
	runWorlds(t, seedCount, []string{"required dials", "required streams"}, func(seed uint64, isTraced bool) *world {
		w := newWorld(t, seed)
		w.hasProxies = hasProxies
		if isTraced {
			w.enableTrace()
		}
		runLastingFaults(w)
		return w
	})
}

func TestSeedsThatMissedAUsablePath(t *testing.T) {
	for _, seed := range []uint64{560, 923, 950, 1405, 1568, 2105, 2261, 2384, 2386, 7004, 5130980} {
		w := newWorld(t, seed)
		if runLastingFaults(w); w.failure != nil {
			t.Errorf("seed=%d: %v", seed, w.failure)
		}
	}
}
