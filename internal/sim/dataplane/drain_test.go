package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
)

// With two transit routers the draining one remains the second route, and may be the faster one.
func TestNewCircuitsAvoidDrainingTransitRouter(t *testing.T) {
	for _, transitCount := range []int{2, 3} {
		t.Run(fmt.Sprint("transit_count=", transitCount), func(t *testing.T) {
			s := newScript(t)
			for _, stopped := range s.routers[edgeCount+transitCount:] {
				stopped.crash(stateExited)
			}
			s.runFor(10 * time.Second)
			drained := s.findHop(s.openStream(idlePattern), 1)
			others := s.listProcesses(func(p *process) bool { return isRouter(p) && p.router.isTransit() && p != drained.process })
			for _, slower := range others {
				s.findCondition(s.findRouter(1).process, slower).queueDelay = 5 * time.Millisecond
			}
			usesDrained := func() bool {
				return slices.Contains(s.openStream(idlePattern).channel.Route().Path.IDs(), uint32(drained.id))
			}

			if transitCount > 2 {
				// The ingress hears of the change long before it gets a new route.
				for _, c := range s.controllers {
					s.findCondition(s.findRouter(1).process, c.process).queueDelay = 1500 * time.Millisecond
				}
			}
			s.commit(store.Put(drained.newObject(true)))
			s.runFor(time.Second)
			for index := range 50 {
				if usesDrained() {
					t.Fatalf("circuit %d crosses the draining %s", index, drained.name)
				}
				s.runFor(200 * time.Millisecond)
			}
			if transitCount > 2 {
				return
			}
			s.commit(store.Put(drained.newObject(false)))
			s.waitUntil("new circuits use the router again", 3*time.Second, usesDrained)

			// It still serves when nothing else does.
			s.commit(store.Put(drained.newObject(true)))
			s.runFor(5 * time.Second)
			for _, other := range others {
				other.crash(stateSilent)
			}
			s.expectRequest(500 * time.Millisecond)
		})
	}
}

// countCircuitsAt returns the count that an operator sees.
func (s *script) countCircuitsAt(r *router) int {
	return int(s.controllers[0].gateway.ListRouters()[r.id-1].CircuitCount)
}

func TestOpenStreamsLeaveDrainingTransitRouter(t *testing.T) {
	runDrainOfOpenStream(t, 4*time.Second)
}

// With these seeds a controller offers to replace the stream's own route, and to let the other drain.
func TestStreamLeavesReplacedRouteOfDrainingRouter(t *testing.T) {
	for _, seed := range []string{"11", "18"} {
		t.Setenv("HOLDFAST_SEED", seed)
		runDrainOfOpenStream(t, 10*time.Second)
	}
}

func runDrainOfOpenStream(t *testing.T, timeout time.Duration) {
	for _, transitCount := range []int{2, 3} {
		for name, shape := range map[string]pattern{"idle": idlePattern, "download": {isKeptOpen: true, hostPeriod: 20 * time.Millisecond}} {
			t.Run(fmt.Sprintf("%s transit_count=%d", name, transitCount), func(t *testing.T) {
				s := newScript(t)
				for _, stopped := range s.routers[edgeCount+transitCount:] {
					stopped.crash(stateExited)
				}
				s.runFor(10 * time.Second)
				opened := s.openStream(shape)
				drained := s.findHop(opened, 1)
				s.waitUntil("the transit router counts the circuit", 2*time.Second, func() bool { return s.countCircuitsAt(drained) == 1 })
				s.commit(store.Put(drained.newObject(true)))
				s.waitUntil("the count falls to 0", timeout, func() bool { return s.countCircuitsAt(drained) == 0 })
				s.runFor(time.Second)
				opened.hosts[0].write(100)
				s.runFor(100 * time.Millisecond)
				if path := opened.channel.Route().Path; path.Index(drained.id) >= 0 {
					t.Errorf("path=%v crosses the draining %s", path.IDs(), drained.name)
				}
			})
		}
	}
}

func TestIngressThatMissedTheNoticeAvoidsDrainingRouter(t *testing.T) {
	s := newScript(t)
	s.runFor(20 * time.Second)
	drained := s.findHop(s.openStream(idlePattern), 1)
	s.runFor(20 * time.Second)
	heal := s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.runFor(9 * time.Second)
	s.commit(store.Put(drained.newObject(true)))
	s.runFor(3 * time.Second)
	heal()
	s.runFor(8 * time.Second)
	s.expectNewCircuitsAvoid(drained)
}

// expectNewCircuitsAvoid makes drained the fastest transit router, and opens circuits for 10 s.
func (s *script) expectNewCircuitsAvoid(drained *router) {
	s.t.Helper()
	for _, slower := range s.listProcesses(func(p *process) bool { return isRouter(p) && p != drained.process }) {
		s.findCondition(s.findRouter(1).process, slower).queueDelay = 5 * time.Millisecond
	}
	for index := range 50 {
		if path := s.openStream(idlePattern).channel.Route().Path; path.Index(drained.id) >= 0 {
			s.t.Fatalf("circuit %d with path=%v crosses the draining %s", index, path.IDs(), drained.name)
		}
		s.runFor(200 * time.Millisecond)
	}
}

// The leader announces the drain, and the ingress asks its nearest controller, which has not applied it yet.
func TestLaggingControllerDoesNotUndoDrain(t *testing.T) {
	s := newScript(t)
	s.runFor(20 * time.Second)
	drained := s.findHop(s.openStream(idlePattern), 1)
	s.getNearestController().isolationCount++
	s.commit(store.Put(drained.newObject(true)))
	s.runFor(time.Second)
	s.expectNewCircuitsAvoid(drained)
}

// The remaining controller applies the drain and its end in one step, so its own configuration for the router never changes.
func TestRouterLearnsOfRevertedDrainFromAnotherController(t *testing.T) {
	s := newScript(t)
	drained, lagging := s.findRouter(2), s.controllers[2]
	lagging.isolationCount++
	s.commit(store.Put(drained.newObject(true)))
	s.waitUntil("the router drains", time.Second, func() bool { return drained.node.Pool.Config().Draining })
	s.cut(s.listRouters(2), []*process{s.controllers[0].process, s.controllers[1].process}, false)
	s.commit(store.Put(drained.newObject(false)))
	s.runFor(2 * time.Second)
	lagging.isolationCount--
	s.waitUntil("the drain ends", 5*time.Second, func() bool { return !drained.node.Pool.Config().Draining })
}

// The ingress has moved the streams off a dead egress by itself, so their devices still select that route. Its replacement drains.
func TestStreamsDoNotReturnToDrainingRouter(t *testing.T) {
	for seed := 1; seed <= 20; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Setenv("HOLDFAST_SEED", fmt.Sprint(seed))
			s := newScript(t, addClients(2))
			s.routers[edgeCount+2].crash(stateExited)
			s.runFor(10 * time.Second)
			first := s.openStream(idlePattern)
			var downloads []*transfer
			for _, client := range s.clients {
				downloads = append(downloads, s.dialAndWait(client, pattern{isKeptOpen: true, hostPeriod: 100 * time.Millisecond}))
			}
			s.runFor(time.Duration(seed) * 700 * time.Millisecond)
			drained := s.findHop(first, 1)
			s.findHop(first, -1).crash(stateSilent)
			s.commit(store.Put(drained.newObject(true)))
			s.runFor(8 * time.Second)
			for range 200 {
				if s.runFor(100 * time.Millisecond); s.countCircuitsAt(drained) > 0 {
					t.Fatalf("the draining %s has circuit_count=%d, expected 0", drained.name, s.countCircuitsAt(drained))
				}
			}

			// The draining router still serves when nothing else does.
			s.findHop(downloads[0], 1).crash(stateSilent)
			for _, download := range downloads {
				s.expectDelivery(download.client, time.Second)
			}
		})
	}
}
