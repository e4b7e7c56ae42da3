package dataplane

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// getNearestController returns the one that the client's routers prefer.
func (s *script) getNearestController() *controller { return s.controllers[1] }

func (s *script) cutNearestController(routerIDs ...int) (undo func()) {
	return s.cut(s.listRouters(routerIDs...), []*process{s.getNearestController().process}, false)
}

func restartProcess(p *process) {
	p.crash(stateExited)
	p.restart()
}

// expectRequests requires that each of count new streams, a second apart, completes within timeout.
func (s *script) expectRequests(count int, timeout time.Duration) {
	s.t.Helper()
	for range count {
		s.expectRequest(timeout)
		s.runFor(time.Second)
	}
}

func TestRestartedHostIsFoundBehindHalfConnectedController(t *testing.T) {
	runWithCacheOnAndOff(t, func(s *script) {
		s.expectRequest(time.Second)
		s.cutNearestController(3, 4)
		s.runFor(8 * time.Second)
		restartProcess(s.host.process)
		s.runFor(2 * time.Second)
		for range 3 {
			s.expectRequests(2, 500*time.Millisecond)
			s.editServiceAt(0)
		}
	})
}

// When the ingress first asks, the controller has not yet noticed that it no longer hears the host's routers.
func TestHostThatRestartsJustAfterControllersCutIsFound(t *testing.T) {
	for delay := 100 * time.Millisecond; delay < time.Second; delay += 200 * time.Millisecond {
		s := newScript(t)
		s.expectRequest(time.Second)
		s.cutNearestController(3, 4)
		s.runFor(delay)
		restartProcess(s.host.process)
		// Early data would end in OUTCOME_UNKNOWN, since the former process may have received it.
		started := s.client.dial("alpha", pattern{replySize: 64})
		s.waitUntil("the restarted host answers", 4*time.Second, func() bool { return started.client.hasReadEOF })
		s.expectRequests(3, 200*time.Millisecond)
	}
}

func TestRestartedControllerEmptiesNoTicket(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.crashControllers()
	s.runFor(4 * time.Second)
	s.cutNearestController(3, 4)
	s.getNearestController().restart()
	ticketCount := s.counts["requested tickets"]
	s.expectRequests(20, 200*time.Millisecond)
	if s.counts["requested tickets"] == ticketCount {
		t.Fatal("the ingress has not asked the restarted controller for a ticket")
	}
	s.crashControllers()
	s.expectRequests(5, 200*time.Millisecond)
	s.expectDelivery(opened.client, 200*time.Millisecond)
}

// The controller hears one of the host's routers, and that one then dies.
func TestHalfConnectedControllerRemovesNoEgress(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.crashControllers()
	s.runFor(4 * time.Second)
	s.cutNearestController(4)
	s.getNearestController().restart()
	s.runFor(15 * time.Second)
	s.crashControllers()
	s.findRouter(3).crash(stateSilent)
	s.expectRequests(3, time.Second)
}

// The ingress has never held the listener, and another client keeps dialing a service that has none.
func TestFailingDialsOfOthersStopNoSecondOpinion(t *testing.T) {
	s := newScript(t, addClients(1), func(s *script) { s.isCacheOff = true })
	s.cutNearestController(3, 4)
	restartProcess(s.getNearestController().process)
	s.runFor(8 * time.Second)
	for range 40 {
		s.clients[1].dial("beta", requestPattern)
		s.runFor(100 * time.Millisecond)
	}
	s.expectRequest(300 * time.Millisecond)
}

// The routes of the ticket fail, and the nearest controller hears no router that could replace them.
func TestRoutesComeFromControllerThatKnowsSome(t *testing.T) {
	s := newScript(t)
	// The client's other ingress would have routes of its own.
	s.findRouter(2).crash(stateExited)
	opened := s.openStream(idlePattern)
	s.cutNearestController(3, 4, 5, 6, 7)
	restartProcess(s.getNearestController().process)
	s.runFor(8 * time.Second)
	s.findHop(opened, 1).crash(stateSilent)
	s.expectDelivery(opened.client, 3*time.Second)
	s.runFor(2 * time.Second)
	// The stream survives the second failure only if the first has been replaced by now.
	s.crashControllers()
	s.findHop(opened, 1).crash(stateSilent)
	s.expectDelivery(opened.client, 3*time.Second)
	s.expectDelivery(opened.hosts[0], 3*time.Second)
	s.expectRequest(time.Second)
}

func TestListenersDeathAndReturnRefetchNoTicket(t *testing.T) {
	for name, stop := range map[string]func(s *script) (undo func()){
		"its routers lose their line": func(s *script) func() {
			return s.cut(s.listRouters(3, 4), s.listProcesses(func(p *process) bool { return isController(p) || isRouter(p) && p.router.id != 3 && p.router.id != 4 }), false)
		},
		"its routers lose it": func(s *script) func() { return s.cut([]*process{s.host.process}, s.listRouters(3, 4), false) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.addDevice("alpha", 2) })
			s.expectRequest(time.Second)
			s.runFor(5 * time.Second)
			ticketCount := s.counts["requested tickets"]
			undo := stop(s)
			s.expectRequests(30, 200*time.Millisecond)
			undo()
			s.expectRequests(10, 200*time.Millisecond)
			s.crashControllers()
			s.hosts[1].crash(stateExited)
			s.runFor(time.Second)
			started := s.client.dial("alpha", pattern{replySize: 64})
			s.waitUntil("the listener that has returned answers", time.Second, func() bool { return started.client.hasReadEOF })
			if count := s.counts["requested tickets"] - ticketCount; count > 1 {
				t.Errorf("ticket_count=%d, expected none before the last listener's exit", count)
			}
		})
	}
}

func TestSiteWithControllerUsesDirectLinks(t *testing.T) {
	s, idle := newSiteScript(t)
	local := s.getNearestController()
	local.isolate()
	s.cut(append(s.listRouters(1, 2), local.process), slices.Concat(s.listRouters(3, 4, 5, 6, 7), []*process{s.controllers[0].process, s.controllers[2].process}), false)
	s.runFor(10 * time.Second)
	s.expectSiteRequest(100 * time.Millisecond)
	s.expectDelivery(idle.hosts[0], 100*time.Millisecond)
	// Only the site's controller can give the new process a route.
	restartProcess(s.findRouter(1).process)
	s.runFor(5 * time.Second)
	s.expectSiteRequest(time.Second)
}

func TestHostsRefusalKeepsToken(t *testing.T) {
	for _, code := range []apierror.Code{apierror.Unauthenticated, apierror.UnknownKey} {
		s := newScript(t, addBetaHost)
		s.hosts[1].rejectionRate, s.hosts[1].rejectionCode = 1, code
		s.expectRequest(time.Second)
		s.crashControllers()
		s.runFor(4 * time.Second)
		refused := s.client.dial("beta", requestPattern)
		s.expectRequests(11, 200*time.Millisecond)
		if refused.dialError == nil || s.counts["rejected streams"] == 0 {
			t.Errorf("code=%v: dial error = %v after %d rejections", code, refused.dialError, s.counts["rejected streams"])
		}
	}
}

func (d *device) setHealthy(isHealthy bool) {
	d.runStep(func(now clock.Instant) { d.listener.SetHealthy(now, isHealthy) })
}

func TestHealthReturnsWithNoController(t *testing.T) {
	for _, isKnownToControllers := range []bool{false, true} {
		s := newScript(t)
		opened := s.openStream(idlePattern)
		if !isKnownToControllers {
			s.crashControllers()
		}
		s.host.setHealthy(false)
		s.runFor(4 * time.Second)
		s.expectRefusal(nil)
		s.crashControllers()
		s.expectDelivery(opened.client, 200*time.Millisecond)
		s.host.setHealthy(true)
		s.expectRequest(1500 * time.Millisecond)
	}
}

func TestUnhealthyHostGetsNoOpen(t *testing.T) {
	s := newScript(t, func(s *script) { s.addDevice("alpha", 1, 2) })
	s.expectRequest(time.Second)
	nearest := s.hosts[1]
	for _, isHealthy := range []bool{false, true} {
		nearest.setHealthy(isHealthy)
		s.runFor(2 * time.Second)
		s.expectRequests(2, time.Second)
		before := s.countWork()
		opened := s.openStream(requestPattern)
		if count := s.countWork().circuits - before.circuits; (opened.hosts[0].owner == nearest) != isHealthy || count != 1 {
			t.Errorf("is_healthy=%t: %s accepted the stream after %d opens", isHealthy, opened.hosts[0].owner.name, count)
		}
	}
	for _, host := range s.hosts {
		host.setHealthy(false)
	}
	s.runFor(11 * time.Second)
	if refused := s.dialAndWait(s.client, requestPattern); !errors.Is(refused.dialError, apierror.NoTerminator) {
		t.Errorf("dial error = %v with no healthy host, expected NO_TERMINATOR", refused.dialError)
	}
}

func TestServiceBeyondTokenNeedsNoController(t *testing.T) {
	usualNames := serviceNames
	t.Cleanup(func() { serviceNames = usualNames })
	serviceNames = []string{"beta"}
	for index := range 700 {
		serviceNames = append(serviceNames, fmt.Sprint("service-", index))
	}
	serviceNames = append(serviceNames, "alpha")
	s := newScript(t, addBetaHost)
	s.warmCache()
	s.crashControllers()
	s.runFor(4 * time.Second)
	s.expectRequests(3, 200*time.Millisecond)
}

// The ticket is prefetched, and keeps a usable listener. Its first dial must not go to the one that has changed.
func TestUnusedTicketFollowsChangeOfItsListener(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.addDevice("alpha", 1, 2)
		s.addDevice("beta", 3, 4)
	})
	s.client.dial("beta", requestPattern)
	s.runFor(5 * time.Second)
	s.hosts[1].setHealthy(false)
	s.runFor(2 * time.Second)
	before := s.countWork()
	opened := s.openStream(requestPattern)
	if count := s.countWork().circuits - before.circuits; opened.hosts[0].owner != s.host || count != 1 {
		t.Errorf("%s accepted the stream after %d opens, expected %s after 1", opened.hosts[0].owner.name, count, s.host.name)
	}
}
