package dataplane

import (
	"context"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestStreamSurvivesOutageOfRunningHost(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(5 * time.Second)
	undo := s.cut([]*process{s.host.process}, s.listRouters(3, 4), false)
	s.runFor(15 * time.Second)
	undo()
	s.runFor(10 * time.Second)
	s.expectDelivery(opened.client, time.Second)
}

func TestStreamSurvivesOrderlyRestartOfHostsRouters(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(5 * time.Second)
	// A stopping router closes its devices' connections, accepts no others, and keeps its links for a moment.
	stopping := s.listRouters(3, 4)
	undo := s.cut([]*process{s.host.process}, stopping, true)
	for _, each := range stopping {
		each.runStep(func(now clock.Instant) { each.router.node.Devices.RemoveAll(now) })
	}
	s.runFor(time.Second)
	undo()
	for _, each := range stopping {
		each.crash(stateExited)
		s.schedule(5*time.Second, each.restart)
	}
	s.runFor(15 * time.Second)
	s.expectDelivery(opened.client, time.Second)
}

// newOmittedHostScript opens a stream to the usual host, and then fills the ticket with nearer ones.
func newOmittedHostScript(t *testing.T) (*script, *transfer) {
	s := newScript(t, func(s *script) {
		s.host = s.addDevice("alpha", 3, 4, 2)
		for range 16 {
			s.addDevice("alpha", 1)
		}
	})
	others := s.listProcesses(func(p *process) bool { return isDevice(p) && p.device.service != "" && p.device != s.host })
	for _, other := range others {
		other.crash(stateExited)
	}
	s.runFor(5 * time.Second)
	opened := s.openStream(idlePattern)
	for _, other := range others[1:] {
		other.restart()
	}
	s.runFor(10 * time.Second)
	return s, opened
}

func TestStreamFollowsHostThatFullTicketOmits(t *testing.T) {
	s, opened := newOmittedHostScript(t)
	for _, id := range []int{3, 4} {
		s.commit(store.Put(s.findRouter(id).newObject(true)))
		s.runFor(25 * time.Second)
		s.expectDelivery(opened.client, 5*time.Second)
	}
}

func TestExitOfHostThatFullTicketOmitsResetsStream(t *testing.T) {
	s, opened := newOmittedHostScript(t)
	s.host.crash(stateExited)
	opened.client.write(100)
	s.expectReset(4*time.Second, opened.client)
}

func TestResumptionLetsNoDialReachDisabledHost(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScript(t, func(s *script) { s.addDevice("alpha", 3, 4) })
			settings := &apiv1.HostSettings{Service: "alpha", Host: s.host.name, Precedence: apiv1.Precedence_PRECEDENCE_PREFERRED}
			s.commit(store.Put(settings.CloneVT()))
			s.runFor(3 * time.Second)
			opened := s.openStream(idlePattern)
			s.expectDelivery(opened.client, time.Second)
			s.findRouter(1).crash(stateExited)
			s.expectDelivery(opened.client, 2*time.Second)
			s.runFor(delay)
			settings.Disabled = true
			s.commit(store.Put(settings))
			s.runFor(2 * time.Second)
			if s.openStream(idlePattern).hosts[0].owner == s.host {
				t.Error("a new stream has reached the disabled host")
			}
			s.findRouter(1).restart()
			s.runFor(5 * time.Second)
			s.findRouter(2).crash(stateExited)
			s.expectDelivery(opened.client, 2*time.Second)
		})
	}
}

func TestStreamResumesWithFirstRouteOfRestartedIngress(t *testing.T) {
	s := newScript(t, func(s *script) { s.client = s.addDevice("", 1) })
	opened := s.openStream(idlePattern)
	ingress := s.findRouter(1)
	undo := s.cut(s.listRouters(1), s.listProcesses(func(p *process) bool { return isRouter(p) && p.router != ingress }), false)
	ingress.crash(stateExited)
	s.runFor(time.Second)
	ingress.restart()
	s.runFor(2 * time.Second)
	undo()
	s.expectDelivery(opened.client, 3*time.Second)
}

func TestLossOfHostsLastRouterResetsStreamAtOnce(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(time.Second)
	s.revoke(permission{apiv1.Action_ACTION_USE_ROUTER, s.host, "router-3"})
	s.runFor(healthyRevocationBound)
	s.expectDelivery(opened.client, time.Second)
	s.runFor(time.Second)
	s.revoke(permission{apiv1.Action_ACTION_USE_ROUTER, s.host, "router-4"})
	s.expectReset(healthyRevocationBound, opened.client)
}

func TestStreamResumesWhileReauthenticateFails(t *testing.T) {
	for name, isCanceled := range map[string]bool{"waiting": false, "canceled": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.runFor(time.Minute)
			s.crashControllers()
			s.runFor(5 * time.Second)
			s.client.runStep(func(now clock.Instant) {
				cancel := s.client.machine.Reauthenticate(now, func(err error) {
					if err == nil {
						t.Error("Reauthenticate has succeeded with no controller")
					}
				})
				if isCanceled {
					s.client.runAfter(2*time.Second, func(now clock.Instant) { cancel(now, context.Canceled) })
				}
			})
			s.runFor(3 * time.Second)
			s.findHop(opened, 0).crash(stateExited)
			s.expectDelivery(opened.client, 2*time.Second)
			if isCanceled {
				s.expectRequest(time.Second)
			}
		})
	}
}

func TestRemovalOfIngressResetsStreamThatHasLostItsCircuit(t *testing.T) {
	s := newScript(t, func(s *script) { s.client = s.addDevice("", 1) })
	opened := s.openStream(idlePattern)
	s.crashControllers()
	ingress := s.findRouter(1)
	ingress.crash(stateExited)
	ingress.restart()
	s.runFor(5 * time.Second)
	if opened.client.stream.IsAttached() || opened.client.err != nil {
		t.Fatalf("error = %v, expected a stream that waits for a circuit", opened.client.err)
	}
	ingress.runStep(func(clock.Instant) { ingress.node.Ingress.AnnounceRemoval() })
	s.expectReset(time.Second, opened.client)
}
