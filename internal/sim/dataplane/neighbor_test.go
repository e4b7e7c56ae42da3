package dataplane

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// proxyBound is how long after losing its last current controller a router has one through a neighbor.
const proxyBound = 15 * time.Second

func enableProxies(s *script) { s.hasProxies = true }

// dialProxy opens a connection that the faults of both hops and of the neighbor delay.
func (r *router) dialProxy(neighborID ids.Router, controllerID ids.Controller) {
	if !r.hasProxies {
		return
	}
	r.counts["proxy attempts"]++
	neighbor, c := r.routers[neighborID-1], r.controllers[controllerID-1]
	hops, startCount := new(condition), neighbor.startCount
	var follow func(clock.Instant)
	follow = func(clock.Instant) {
		wasCut := hops.cutCount > 0
		if hops.cutCount = 0; r.isCut(r.process, neighbor.process) || r.isCut(neighbor.process, c.process) || neighbor.state != stateRunning {
			hops.cutCount = 1
		} else if wasCut {
			r.retransmit()
		}
		for _, conn := range r.connections {
			if conn.condition == hops && (neighbor.state == stateExited || neighbor.startCount != startCount) {
				conn.Close()
				return
			}
		}
		if slices.ContainsFunc(r.connections, func(conn *connection) bool { return conn.condition == hops }) {
			r.runAfter(50*time.Millisecond, follow)
		}
	}
	ignore := func(clock.Instant, error) {}
	serve := func(now clock.Instant, conn *connection) {
		r.serveControl(now, c, conn, r.node.Pool.AddProxied, new(liveness.Backoff), ignore)
	}
	dialer{from: r.process, to: c.process, condition: hops, handleConnected: serve, handleFailure: ignore}.startHandshake(transport.HandshakeTimeout)
	follow(0)
}

func TestRouterOfMinorityLearnsOfRestoredAccessThroughNeighbor(t *testing.T) {
	withdrawPermission := func(s *script, lost permission) func() {
		s.revoke(lost)
		return func() { s.grant(lost) }
	}
	for name, test := range map[string]struct {
		minorityRouterIDs []int
		withdraw          func(s *script) (restore func())
	}{
		"dial policy": {[]int{1, 2}, func(s *script) func() { return withdrawPermission(s, s.getDialPermission()) }},
		"bind policy": {[]int{3, 4}, func(s *script) func() {
			return withdrawPermission(s, permission{apiv1.Action_ACTION_BIND, s.host, "alpha"})
		}},
		"service": {[]int{3, 4}, func(s *script) func() {
			s.deleteWithPolicies(apiv1.Kind_KIND_SERVICE, "alpha")
			return s.recreateService
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, enableProxies)
			s.expectRequest(time.Second)
			restore := test.withdraw(s)
			s.runFor(3 * time.Second)
			endIsolation := s.controllers[2].isolate()
			endCut := s.cut(s.listRouters(test.minorityRouterIDs...), s.listProcesses(isController)[:2], false)
			s.runFor(10 * time.Second)
			restore()
			s.runFor(30 * time.Second)
			s.expectRequest(time.Second)
			endIsolation()
			endCut()
			s.runFor(revocationBound)
			s.expectRequest(time.Second)
		})
	}
}

func TestHostLeavesForbiddenRouterThatReachesNoControllerDirectly(t *testing.T) {
	var unused *device
	s := newScript(t, enableProxies, func(s *script) { unused, s.host = s.host, s.addDevice("alpha", 3, 4, 2) })
	unused.crash(stateExited)
	s.runFor(20 * time.Second)
	s.cut(s.listRouters(3, 4), s.listProcesses(isController), false)
	s.runFor(10 * time.Second)
	s.expectRequest(time.Second)
	if s.host.isConnected(s.findRouter(2).process) {
		t.Fatal("the host uses router-2 before the revocation")
	}
	for _, routerID := range []int{3, 4} {
		s.revoke(permission{apiv1.Action_ACTION_USE_ROUTER, s.host, s.findRouter(routerID).name})
	}
	s.runFor(time.Minute)
	s.expectRequest(time.Second)
}

func TestProxiedConnectionOutlastsItsNeighborAndEndsWithTheCut(t *testing.T) {
	s := newScript(t, enableProxies)
	opened := s.openStream(idlePattern)
	heal := s.cut(s.listRouters(1, 2, 3, 4), s.listProcesses(isController), false)
	pool := s.findRouter(1).node.Pool
	for _, transitID := range []int{5, 6} {
		s.runFor(proxyBound)
		s.findRouter(transitID).crash(stateSilent)
	}
	s.runFor(proxyBound)
	s.revoke(s.getDialPermission())
	s.expectReset(revocationBound, opened.client, opened.hosts[0])
	heal()
	s.waitUntil("the router has only direct connections", proxyBound, pool.IsComplete)
}

func TestRoutersThatReachDifferentControllersGetOneInCommon(t *testing.T) {
	s := newScript(t, enableProxies)
	controllers := s.listProcesses(isController)
	s.cut(s.listRouters(1, 2), controllers[2:], false)
	s.cut(s.listRouters(3, 4), controllers[:2], false)
	s.runFor(proxyBound)
	ingressIDs, egressIDs := s.findRouter(1).node.Pool.ListHeardIDs(clock.Never), s.findRouter(3).node.Pool.ListHeardIDs(clock.Never)
	if !slices.ContainsFunc(ingressIDs, func(id uint32) bool { return slices.Contains(egressIDs, id) }) {
		t.Errorf("the ingress hears controllers %v and the egress %v, expected one in common", ingressIDs, egressIDs)
	}
	s.expectRequest(time.Second)
}

func TestRoutersThatReachDifferentSurvivorsFindNewHost(t *testing.T) {
	for name, cutDelay := range map[string]time.Duration{"with the quorum": 0, "after the first query": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, enableProxies)
			s.host.crash(stateExited)
			s.controllers[0].crash(stateSilent)
			s.controllers[1].isolate()
			s.runFor(cutDelay)
			controllers := s.listProcesses(isController)
			s.cut(s.listRouters(1, 2), controllers[2:], false)
			s.cut(s.listRouters(3, 4), controllers[:2], false)
			s.host.restart()
			s.runFor(2 * proxyBound)
			s.expectRequest(time.Second)
		})
	}
}

// The router's query precedes the end of its direct connections, and either lists them or is answered before that end.
func TestCutAfterLossOfQuorumDelaysNoProxy(t *testing.T) {
	for delay := time.Duration(0); delay < 6*time.Second; delay += 500 * time.Millisecond {
		s := newScript(t, enableProxies)
		endIsolations := []func(){s.controllers[0].isolate(), s.controllers[1].isolate()}
		s.runFor(3*time.Second + delay)
		s.cut(s.listRouters(1), s.listProcesses(isController), false)
		for _, endIsolation := range endIsolations {
			endIsolation()
		}
		s.runFor(3 * time.Second)
		s.waitUntil("the router has a controller within 8 s of the cut", 5*time.Second, s.findRouter(1).node.Pool.IsAvailable)
	}
}

func TestReturnOfControllersCausesNoProxyAttempt(t *testing.T) {
	s := newScript(t, enableProxies)
	controllers := s.listProcesses(isController)
	healEdges, healTransits := s.cut(s.listRouters(1, 2, 3, 4), controllers[:2], false), s.cut(s.listProcesses(isRouter)[4:], controllers[:2], false)
	s.runFor(time.Minute)
	healTransits()
	s.runFor(time.Second)
	healEdges()
	if s.runFor(time.Minute); s.counts["proxy attempts"] != 0 {
		t.Errorf("attempt_count=%d, although the direct connections returned a second after the neighbors'", s.counts["proxy attempts"])
	}
}

func TestLossOfQuorumCausesNoProxyAttempt(t *testing.T) {
	s := newScript(t, enableProxies)
	s.expectRequest(time.Second)
	s.controllers[0].crash(stateSilent)
	s.controllers[1].crash(stateSilent)
	s.controllers[2].isolate()
	if s.runFor(time.Minute); s.counts["proxy attempts"] != 0 {
		t.Errorf("attempt_count=%d, although no router reaches a current controller", s.counts["proxy attempts"])
	}
}

func TestProxiedConnectionsBreakNoInvariant(t *testing.T) {
	var kinds []runKind
	for _, kind := range slices.Concat(runKinds, partialKinds) {
		scheduleFaults := kind.scheduleFaults
		kind.scheduleFaults = func(w *world, period time.Duration) {
			w.hasProxies = true
			scheduleFaults(w, period)
		}
		kinds = append(kinds, kind)
	}
	runSeeds(t, kinds, 60, "proxy attempts")
}

func (s *script) rebootRouters(routerIDs ...int) {
	for _, rebooted := range s.listRouters(routerIDs...) {
		rebooted.router.rebootCount++
	}
	s.restartRouters(routerIDs...)
}

func TestRebootedRouterTakesTimeFromNeighbor(t *testing.T) {
	for _, routerIDs := range [][]int{{1, 2}, {3, 4}, {1, 2, 3, 4, 5, 6}} {
		t.Run(fmt.Sprint("routers=", routerIDs), func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			s.startFullOutage()
			for _, restart := range []func(...int){s.rebootRouters, s.restartRouters, s.rebootRouters} {
				restart(routerIDs...)
				s.openStream(idlePattern)
			}
		})
	}
}

func TestRebootedRouterServesNothingWithoutNeighborThatStayedUp(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.startFullOutage()
	s.rebootRouters(5, 6, 7)
	s.rebootRouters(1, 2)
	s.expectRefusal(nil)
}

// Only the neighbors hear of the withdrawal. The host's routers would let the open pass.
func TestRebootedRouterServesNothingIfNeighborKnowsMore(t *testing.T) {
	for name, withdraw := range map[string]func(s *script){
		"policy": func(s *script) { s.revoke(s.getDialPermission()) },
		"block":  func(s *script) { s.blockWithoutQuorum(s.client) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			s.cut(s.listRouters(1, 2, 3, 4), s.listProcesses(isController), false)
			s.runFor(5 * time.Second)
			withdraw(s)
			s.startFullOutage()
			s.rebootRouters(1, 2)
			s.expectRefusal(nil)
		})
	}
}

// falsifyTime makes the router tell its neighbors timeMs.
func (r *router) falsifyTime(timeMs int64) {
	r.filter = func(conn *connection, sent frame) {
		var header protocol.Header
		message := new(wirev1.CircuitMessage)
		if body, err := header.Parse(sent.payload); err == nil && header.Kind == protocol.KindMessage && message.UnmarshalVT(body) == nil && message.NeighborStatus != nil {
			r.counts["false times"]++
			message.NeighborStatus.TimeMs = timeMs
			sent.payload = append(header.Append(nil), encode(message)...)
		}
		conn.queue(sent)
	}
}

// Router 5 reports a false time, and the others the true one.
func TestLyingNeighborExtendsNoSession(t *testing.T) {
	reportOutageStart := func(nowMs int64) int64 { return nowMs + time.Minute.Milliseconds() }
	for name, test := range map[string]struct {
		computeTimeMs func(nowMs int64) int64
		// isFirst cuts the links to the other neighbors until the cache is restored.
		isFirst bool
	}{
		"the start of the outage":           {reportOutageStart, false},
		"before any other neighbor answers": {reportOutageStart, true},
		"a time that overflows":             {func(int64) int64 { return math.MaxInt64 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			s.startFullOutage()
			liar := s.findRouter(5)
			liar.falsifyTime(test.computeTimeMs(liar.node.Pool.ClusterTimeMs()))
			for _, stopped := range s.listRouters(1, 2) {
				stopped.crash(stateExited)
			}
			s.runFor(token.MaxSessionLifetime)
			if test.isFirst {
				heal := s.cut(s.listRouters(1, 2), s.listRouters(6, 7), false)
				s.rebootRouters(1, 2)
				heal()
				s.runFor(recoveryBound)
			} else {
				s.rebootRouters(1, 2)
			}
			if timeMs, trueMs := s.findRouter(1).node.Pool.ClusterTimeMs(), liar.node.Pool.ClusterTimeMs(); timeMs < trueMs || s.counts["false times"] == 0 {
				t.Errorf("time_ms=%d after false_time_count=%d, expected at least %d and some false times", timeMs, s.counts["false times"], trueMs)
			}
		})
	}
}

// Every neighbor reports a time within the client's session, which has expired.
func TestLyingNeighborsOpenNoStreamForExpiredSession(t *testing.T) {
	for _, routerIDs := range [][]int{{1, 2}, {3, 4}, {1, 2, 3, 4}} {
		t.Run(fmt.Sprint("routers=", routerIDs), func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			s.startFullOutage()
			for _, liar := range s.listRouters(5, 6, 7) {
				liar.router.falsifyTime(liar.router.node.Pool.ClusterTimeMs() + time.Minute.Milliseconds())
			}
			for _, stopped := range s.listRouters(routerIDs...) {
				stopped.crash(stateExited)
			}
			s.runFor(protocol.KeySetLifetime)
			s.rebootRouters(routerIDs...)
			if s.findRouter(routerIDs[0]).node.Pool.ClusterTimeMs() == 0 {
				t.Fatal("the rebooted router has taken no time")
			}
			s.expectRefusal(nil)
		})
	}
}
