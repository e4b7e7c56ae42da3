package dataplane

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// runWithStaleIngress runs body with a stream through router 1, which then reaches only the minority, or no controller.
func runWithStaleIngress(t *testing.T, body func(s *script, opened *transfer)) {
	for name, cutCount := range map[string]int{"minority": 2, "no controller": 3} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.runFor(3 * time.Second)
			s.controllers[2].isolate()
			s.cut(s.listRouters(1), s.listProcesses(isController)[:cutCount], false)
			s.runFor(10 * time.Second)
			body(s, opened)
		})
	}
}

func (s *script) getRouterPermission(routerID int) permission {
	return permission{apiv1.Action_ACTION_USE_ROUTER, s.client, s.findRouter(routerID).name}
}

func TestStreamLeavesForbiddenIngressThatMissedRevocation(t *testing.T) {
	runWithStaleIngress(t, func(s *script, opened *transfer) {
		s.revoke(s.getRouterPermission(1))
		s.runFor(time.Second)
		s.expectDelivery(opened.client, 5*time.Second)
		for range 20 {
			s.runFor(10 * time.Second)
			s.expectRequest(time.Second)
		}
	})
}

func TestDialLeavesForbiddenIngressThatMissedRevocation(t *testing.T) {
	runWithStaleIngress(t, func(s *script, opened *transfer) {
		s.client.runStep(func(now clock.Instant) { opened.channel.Stream().Fail(now, context.Canceled) })
		s.runFor(time.Second)
		s.revoke(s.getRouterPermission(1))
		s.runFor(time.Second)
		started := s.client.dial("alpha", pattern{replySize: 1000})
		s.waitUntil("a request is answered", 5*time.Second, func() bool { return started.client.hasReadEOF })
		s.expectRequest(time.Second)
	})
}

func TestDialLeavesIngressThatMissedEndOfDenial(t *testing.T) {
	for name, findLost := range map[string]func(s *script) permission{
		"dial":  (*script).getDialPermission,
		"block": func(s *script) permission { return permission{holder: s.client} },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStaleIngress(t, func(s *script, opened *transfer) {
				lost := findLost(s)
				s.withdrawAtLeader(lost)
				s.expectReset(3*time.Second, opened.client)
				s.runFor(2 * time.Second)
				s.grant(lost)
				s.runFor(2 * time.Second)
				for range 20 {
					s.expectRequest(2 * time.Second)
					s.runFor(10 * time.Second)
				}
			})
		})
	}
}

func TestDenialThatStaleIngressRepeatsStaysFinal(t *testing.T) {
	runWithStaleIngress(t, func(s *script, opened *transfer) {
		s.revoke(s.getDialPermission())
		s.expectReset(3*time.Second, opened.client)
		for range 10 {
			startedAt := s.now
			s.expectRefusal(apierror.PermissionDenied)
			if elapsed := s.now.Sub(startedAt); elapsed > time.Second {
				s.t.Fatalf("the denial took %s, expected at most 1s", elapsed)
			}
			s.runFor(2 * time.Second)
		}
	})
}

func TestStreamMovesToRouterThatHasFailedBefore(t *testing.T) {
	s := newScript(t, addDistantClient, func(s *script) { s.host = s.addDevice("alpha", 4) })
	s.findRouter(3).crash(stateExited)
	opened := s.openStream(idlePattern)
	s.runFor(20 * time.Second)
	s.findRouter(3).restart()
	s.runFor(40 * time.Second)
	s.revoke(s.getRouterPermission(1))
	s.runFor(3 * time.Second)
	s.expectDelivery(opened.client, time.Second)
}

func TestRefusalIsFinalWhileOtherRouterStillFails(t *testing.T) {
	for name, state := range map[string]processState{"exited": stateExited, "silent": stateSilent} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, addDistantClient)
			s.findRouter(3).crash(state)
			opened := s.openStream(idlePattern)
			s.runFor(20 * time.Second)
			s.revoke(s.getRouterPermission(1))
			s.expectReset(3*time.Second, opened.client)
			s.expectRefusal(apierror.PermissionDenied)
		})
	}
}

func TestFailoverUsesRouterThatIsPermittedAgain(t *testing.T) {
	for name, fail := range map[string]func(s *script){
		"isolated":  func(s *script) { s.partition(s.listRouters(2)...) },
		"silent":    func(s *script) { s.findRouter(2).crash(stateSilent) },
		"draining":  func(s *script) { s.commit(store.Put(s.findRouter(2).newObject(true))) },
		"partition": func(s *script) { s.partition(append(s.listRouters(2, 5), s.controllers[1].process)...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.revoke(s.getRouterPermission(1))
			s.runFor(3 * time.Second)
			s.expectDelivery(opened.client, time.Second)
			s.grant(s.getRouterPermission(1))
			s.runFor(20 * time.Second)
			fail(s)
			s.expectDelivery(opened.client, 5*time.Second)
			s.waitUntil("the client is at router-1", 5*time.Second, func() bool { return s.client.machine.Router() == "router-1" })
			s.expectRequest(time.Second)
		})
	}
}

func TestForbiddenRouterResetsNoStreamOfFailedIngress(t *testing.T) {
	for name, state := range map[string]processState{"exited": stateExited, "silent": stateSilent} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.revoke(s.getRouterPermission(1))
			s.runFor(5 * time.Second)
			s.expectDelivery(opened.client, time.Second)
			s.findRouter(2).crash(state)
			opened.client.write(100)
			started := s.client.dial("alpha", pattern{replySize: 1000})
			s.runFor(9 * time.Second)
			s.findRouter(2).restart()
			s.runFor(5 * time.Second)
			if opened.client.err != nil || errors.Is(started.dialError, apierror.PermissionDenied) {
				t.Fatalf("stream_error=%v dial_error=%v, expected both to wait for router-2", opened.client.err, started.dialError)
			}
			s.expectDelivery(opened.client, 10*time.Second)
		})
	}
}
