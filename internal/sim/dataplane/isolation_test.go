package dataplane

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// cutSite separates the routers 1 and 2 from every other router and from the controllers.
func (w *world) cutSite() (undo func()) {
	isOutside := func(p *process) bool { return isController(p) || isRouter(p) && p.router.id > 2 }
	return w.cut([]*process{w.routers[0].process, w.routers[1].process}, w.listProcesses(isOutside), false)
}

// cutLinks leaves an edge router its devices and its controllers.
func (w *world) cutLinks() (undo func()) {
	isTransit := func(p *process) bool { return isRouter(p) && p.router.isTransit() }
	return w.cut([]*process{drawItem(w, w.routers[:edgeCount]...).process}, w.listProcesses(isTransit), w.random.IntN(2) == 0)
}

// newSiteScript has a client that may use only router 1, and a host of beta that may use only router 2.
func newSiteScript(t *testing.T) (s *script, idle *transfer) {
	s = newScript(t, func(s *script) {
		s.client = s.addDevice("", 1)
		s.host = s.addDevice("beta", 2)
	})
	idle = s.client.dial("beta", idlePattern)
	s.runFor(2 * time.Second)
	return s, idle
}

func (s *script) expectSiteRequest(timeout time.Duration) {
	s.t.Helper()
	started := s.client.dial("beta", requestPattern)
	s.waitUntil("a request to the site's host is answered", timeout, func() bool { return started.client.hasReadEOF })
}

func TestCutOffSiteReachesHostAtAnotherRouter(t *testing.T) {
	s, idle := newSiteScript(t)
	heal := s.cutSite()
	s.expectSiteRequest(3 * time.Second)
	for range 5 {
		s.runFor(time.Minute)
		s.expectSiteRequest(20 * time.Millisecond)
	}
	s.expectDelivery(idle.hosts[0], 20*time.Millisecond)
	heal()
	for range 100 {
		s.runFor(200 * time.Millisecond)
		s.expectSiteRequest(time.Second)
	}
	s.expectDelivery(idle.hosts[0], time.Second)
	if s.findRouter(1).node.Links.HasLink(2) {
		t.Error("the direct link has outlived the outage")
	}
}

func TestHostSpeaksFirstAtCutOffSite(t *testing.T) {
	s, idle := newSiteScript(t)
	s.cutSite()
	s.runFor(2 * time.Minute)
	s.expectDelivery(idle.hosts[0], time.Second)
}

// Router 2 could know that router 1 was deleted, so it takes no certificate for proof.
func TestRouterWithControllerRefusesDirectLink(t *testing.T) {
	s, _ := newSiteScript(t)
	s.cut(s.listRouters(1), slices.Concat(s.listRouters(5, 6, 7), s.listProcesses(isController)), false)
	s.runFor(5 * time.Second)
	refused := s.client.dial("beta", requestPattern)
	s.runFor(time.Minute)
	if count := s.counts["direct link attempts"]; count == 0 || count > 25 || len(refused.hosts) > 0 {
		t.Errorf("attempt_count=%d host_count=%d, expected 1 to 25 attempts and no host", count, len(refused.hosts))
	}
}

func TestClientLeavesIngressThatCarriesNothing(t *testing.T) {
	withhold := func(s *script) {
		s.findRouter(1).filter = func(conn *connection, sent frame) {
			if sent.kind != protocol.FrameRouted && sent.kind != protocol.FrameChannel {
				conn.queue(sent)
			}
		}
	}
	for name, testCase := range map[string]struct {
		startFault func(s *script)
		bound      time.Duration
	}{
		"no link":              {func(s *script) { s.cut(s.listRouters(1), s.listRouters(5, 6, 7), false) }, time.Second},
		"no link hears it":     {func(s *script) { s.cut(s.listRouters(1), s.listRouters(5, 6, 7), true) }, 1500 * time.Millisecond},
		"hears no device":      {func(s *script) { s.cut([]*process{s.client.process}, s.listRouters(1), true) }, 2 * time.Second},
		"withholds each frame": {withhold, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for _, hostPeriod := range []time.Duration{0, 20 * time.Millisecond} {
				s := newScript(t)
				opened := s.openStream(pattern{isKeptOpen: true, hostPeriod: hostPeriod})
				s.runFor(2 * time.Second)
				testCase.startFault(s)
				started := s.client.dial("alpha", requestPattern)
				t.Logf("host_period=%s: delay=%s", hostPeriod, s.expectDelivery(opened.client, testCase.bound))
				s.waitUntil("the dial is answered", 100*time.Millisecond, func() bool { return started.client.hasReadEOF })
			}
		})
	}
}

func TestIdleClientLeavesIngressWithNoLink(t *testing.T) {
	for _, idleTime := range []time.Duration{0, time.Minute} {
		s := newScript(t)
		opened := s.openStream(idlePattern)
		s.runFor(time.Second)
		s.cut(s.listRouters(1), s.listRouters(5, 6, 7), false)
		s.runFor(idleTime)
		t.Logf("idle_time=%s: delay=%s", idleTime, s.expectDelivery(opened.hosts[0], 2*time.Second))
	}
}

// A paused host looks like a stalled ingress at every router.
func TestPausedHostCausesOneMoveAndOneReturn(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(pattern{isKeptOpen: true, clientPeriod: 100 * time.Millisecond})
	s.host.pause()
	s.runFor(7 * time.Second)
	s.host.resume()
	s.runFor(time.Minute)
	s.expectDelivery(opened.client, time.Second)
	if count, name := s.client.machine.Stats().IngressChanges, s.client.machine.Router(); count > 2 || name != "router-1" {
		t.Errorf("the client is at %s after %d changes, expected router-1 after at most 2", name, count)
	}
}

// Router 1 and the nearest host die together, while the client is idle and holds an offer.
func TestEarlyDataAvoidsHostThatDiedWithIngress(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.client = s.addDevice("", 1, 3)
		s.host = s.addDevice("alpha", 1, 2)
	})
	s.expectRequest(time.Second)
	s.runFor(2 * time.Second)
	for _, lost := range append(s.listRouters(1, 2), s.host.process) {
		lost.crash(stateSilent)
	}
	s.expectRequest(400 * time.Millisecond)
}

// The client has just heard its ingress, and so sends the early data at once. Its next ingress already knows of the host's death.
func TestEarlyDataAtDeadIngressDoesNotWaitForItsClose(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.client = s.addDevice("", 1, 3)
		s.host = s.addDevice("alpha", 1, 2)
	})
	s.expectRequest(time.Second)
	s.host.crash(stateExited)
	s.runFor(5 * time.Millisecond)
	s.findRouter(1).crash(stateSilent)
	sent := s.client.dial("alpha", requestPattern)
	s.waitUntil("the dial ends", time.Second, func() bool { return sent.dialError != nil })
	if !errors.Is(sent.dialError, apierror.OutcomeUnknown) {
		t.Errorf("error = %v, expected %v", sent.dialError, apierror.OutcomeUnknown)
	}
	s.expectRequest(100 * time.Millisecond)
}

func TestIngressCheckBoundsHostsFirstMessage(t *testing.T) {
	const interval = 300 * time.Millisecond
	for idleTime := 5 * time.Second; idleTime < 5*time.Second+interval; idleTime += interval / 6 {
		s := newScript(t, func(s *script) { s.client.ingressCheckInterval = interval })
		opened := s.openStream(idlePattern)
		s.runFor(idleTime)
		s.findRouter(1).crash(stateSilent)
		t.Logf("idle_time=%s: delay=%s", idleTime, s.expectDelivery(opened.hosts[0], interval+200*time.Millisecond))
	}
}

// The first router finds its links dead while the second still believes in its controllers, and can confirm no session.
func TestClientKeepsConfirmedSessionAtCutOffSite(t *testing.T) {
	for delay := time.Duration(0); delay < protocol.HeartbeatInterval; delay += 100 * time.Millisecond {
		s := newScript(t, func(s *script) { s.addDevice("beta", 1, 2) })
		s.expectRequest(time.Second)
		s.runFor(2*time.Second + delay)
		s.cutSite()
		s.client.dial("alpha", requestPattern)
		s.runFor(20 * time.Second)
		before := s.countWork()
		for range 4 {
			s.client.dial("alpha", requestPattern)
			s.runFor(15 * time.Second)
			s.expectSiteRequest(20 * time.Millisecond)
		}
		if count := s.countWork().connections - before.connections; count > 0 {
			t.Errorf("delay=%s: the devices opened %d connections during the outage, expected none", delay, count)
		}
	}
}

// The late answers to the probes of the first outage must not lengthen the links' timeouts.
func TestSecondLossOfLinksIsFoundAsFast(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	for _, isOneWay := range []bool{false, true, true, false} {
		heal := s.cut(s.listRouters(1), s.listRouters(5, 6, 7), isOneWay)
		s.expectDelivery(opened.client, 1500*time.Millisecond)
		s.runFor(3 * time.Second)
		heal()
		s.runFor(5 * time.Second)
		if name := s.client.machine.Router(); name != "router-1" {
			t.Fatalf("the client is at %s, expected router-1", name)
		}
	}
}

// One router of the site regains its controllers, and the direct link stays its only link. The case "none" shows that it still carries open streams.
func TestDirectLinkOutlastsNoRevocation(t *testing.T) {
	for name, revoke := range map[string]func(s *script, uninformed *router){
		"none":   func(*script, *router) {},
		"dial":   func(s *script, _ *router) { s.revoke(permission{apiv1.Action_ACTION_DIAL, s.client, "beta"}) },
		"bind":   func(s *script, _ *router) { s.revoke(permission{apiv1.Action_ACTION_BIND, s.host, "beta"}) },
		"block":  func(s *script, _ *router) { s.block(s.client, s.findLeader()) },
		"router": func(s *script, uninformed *router) { s.commit(newDeletion(apiv1.Kind_KIND_ROUTER, uninformed.name)) },
	} {
		for _, informedID := range []int{1, 2} {
			t.Run(fmt.Sprintf("%s, informed_router_id=%d", name, informedID), func(t *testing.T) {
				s, idle := newSiteScript(t)
				s.cut(s.listRouters(1, 2), s.listRouters(5, 6, 7), false)
				s.cut(s.listRouters(3-informedID), s.listProcesses(isController), false)
				heal := s.cut(s.listRouters(informedID), s.listProcesses(isController), false)
				s.runFor(20 * time.Second)
				s.expectSiteRequest(time.Second)
				s.expectDelivery(idle.client, time.Second)
				revoke(s, s.findRouter(3-informedID))
				s.runFor(time.Second)
				heal()
				s.waitUntil("the router has a controller", time.Minute, s.findRouter(informedID).node.Pool.IsAvailable)
				s.runFor(healthyRevocationBound)
				started := s.client.dial("beta", requestPattern)
				ends := slices.DeleteFunc([]*streamEnd{idle.client, idle.hosts[0]}, func(end *streamEnd) bool { return end.err != nil })
				for _, end := range ends {
					end.write(100)
				}
				s.runFor(time.Second)
				isDelivered := slices.ContainsFunc(ends, func(end *streamEnd) bool { return len(end.unread) == 0 })
				if isAllowed := name == "none"; isDelivered != isAllowed || len(started.hosts) > 0 && !isAllowed {
					t.Errorf("is_delivered=%t host_count=%d, expected is_allowed=%t", isDelivered, len(started.hosts), isAllowed)
				}
			})
		}
	}
}

// The line is cut before the client has a standby, or a dial whose service could test the second router.
func TestClientWithoutDialKeepsConfirmedSessionAtCutOffSite(t *testing.T) {
	s := newScript(t, func(s *script) { s.addDevice("beta", 1, 2) })
	s.client.crash(stateExited)
	s.client.restart()
	s.client.runStep(func(now clock.Instant) { s.client.machine.Connect(now, func(error) {}) })
	s.runFor(300 * time.Millisecond)
	s.cutSite()
	s.findRouter(1).runStep(s.findRouter(1).node.Links.ProbeLinks)
	s.runFor(20 * time.Second)
	s.expectSiteRequest(20 * time.Millisecond)
}
