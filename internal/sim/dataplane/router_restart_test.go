package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// startFullOutage returns once every router has noticed that no controller is left.
func (s *script) startFullOutage() {
	s.runFor(5 * time.Second)
	s.crashControllers()
	s.runFor(3 * time.Second)
}

// restartRouters restarts the routers together, and waits for their recovery.
func (s *script) restartRouters(routerIDs ...int) {
	for _, restarted := range s.listRouters(routerIDs...) {
		restarted.crash(stateExited)
		restarted.restart()
	}
	s.runFor(recoveryBound)
}

func TestRestartedRouterKeepsSessions(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.runFor(time.Minute)
	s.crashControllers()
	s.restartRouters(1)
	s.restartRouters(2)
	s.expectRequest(2 * time.Second)
}

func TestStreamSurvivesRouterRestartsWithNoController(t *testing.T) {
	for _, routerIDs := range [][]int{{1, 2}, {3, 4}, {1, 2, 3, 4, 5, 6, 7}} {
		t.Run(fmt.Sprint("routers=", routerIDs), func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.startFullOutage()
			for range 2 {
				s.restartRouters(routerIDs...)
				s.expectDelivery(opened.client, recoveryBound)
				s.expectRequest(2 * time.Second)
			}
		})
	}
}

func TestRestartedRouterServesCutOffSite(t *testing.T) {
	s, idle := newSiteScript(t)
	s.cutSite()
	s.expectSiteRequest(3 * time.Second)
	s.runFor(3 * time.Second)
	s.restartRouters(1, 2)
	s.expectSiteRequest(recoveryBound)
	s.expectDelivery(idle.client, recoveryBound)
}

func TestRestartedRouterExtendsNoSession(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.startFullOutage()
	s.runFor(token.MaxSessionLifetime / 2)
	for _, stopped := range s.listRouters(1, 2) {
		stopped.crash(stateExited)
	}
	s.runFor(token.MaxSessionLifetime / 2)
	s.restartRouters(1, 2)
	s.runFor(rebindBound)
	s.expectRefusal(nil)
	if count := s.findRouter(1).node.Ingress.Stats().CacheHitCount + s.findRouter(2).node.Ingress.Stats().CacheHitCount; count > 0 {
		t.Errorf("the ingresses opened %d circuits, expected none", count)
	}
}

// Only the routers of one end hear of the withdrawal, and all of them restart.
func TestRestartedRouterRestoresNoWithdrawnAccess(t *testing.T) {
	for name, withdraw := range map[string]func(s *script){
		"dial":           func(s *script) { s.revoke(s.getDialPermission()) },
		"bind":           func(s *script) { s.revoke(permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}) },
		"blocked client": func(s *script) { s.blockWithoutQuorum(s.client) },
		"blocked host":   func(s *script) { s.blockWithoutQuorum(s.host) },
	} {
		for _, uninformed := range [][]int{{1, 2}, {3, 4}} {
			t.Run(fmt.Sprint(name, " uninformed=", uninformed), func(t *testing.T) {
				s := newScript(t)
				s.expectRequest(time.Second)
				s.runFor(5 * time.Second)
				s.cut(s.listRouters(uninformed...), s.listProcesses(isController), false)
				withdraw(s)
				s.startFullOutage()
				s.restartRouters(1, 2, 3, 4)
				s.runFor(rebindBound)
				s.expectRefusal(nil)
			})
		}
	}
}

func (s *script) blockWithoutQuorum(blocked *device) {
	for _, c := range s.controllers {
		c.isolate()
	}
	s.runFor(5 * time.Second)
	s.block(blocked, s.controllers[2])
}

// The routers stop during an outage, and start after a revocation. Their connections to the controllers are slow to open.
func TestRestartedRouterDiscardsCacheOnceControllerAnswers(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	edges := s.listRouters(1, 2, 3, 4)
	heal := s.cut(edges, s.listProcesses(isController), false)
	s.runFor(5 * time.Second)
	for _, stopped := range edges {
		stopped.crash(stateExited)
	}
	s.revoke(s.getDialPermission())
	s.schedule(2*time.Second, heal)
	for _, started := range edges {
		started.restart()
	}
	for range 3 {
		s.expectRefusal(nil)
		s.runFor(time.Second)
	}
	s.crashControllers()
	s.runFor(recoveryBound)
	s.expectRefusal(nil)
}

func TestRevocationReachesRestoredSession(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.runFor(5 * time.Second)
	heal := s.cut(s.listRouters(1, 2), s.listProcesses(isController), false)
	s.cut(s.listRouters(3, 4), s.listProcesses(isController), false)
	s.runFor(5 * time.Second)
	s.restartRouters(1, 2)
	opened := s.openStream(idlePattern)
	s.revoke(s.getDialPermission())
	heal()
	s.expectReset(revocationBound, opened.client, opened.hosts[0])
	s.expectRefusal(nil)
}
