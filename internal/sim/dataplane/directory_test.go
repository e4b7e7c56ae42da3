package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// newLatePermissionScript has a client that knows only router 1, and has just been permitted router 2.
func newLatePermissionScript(t *testing.T) *script {
	s := newScript(t, func(s *script) {
		s.client = s.addDevice("", 1)
		s.client.routerNames = nil
	})
	s.runFor(40 * time.Second)
	s.permitRouter(s.client, 2)
	return s
}

func (s *script) permitRouter(d *device, routerID int) {
	added := permission{apiv1.Action_ACTION_USE_ROUTER, d, s.findRouter(routerID).name}
	s.permissions = append(s.permissions, added)
	s.commit(store.Put(added.newPolicy()))
}

func TestDrainMovesDeviceToNewlyPermittedRouter(t *testing.T) {
	s := newLatePermissionScript(t)
	opened := s.openStream(pattern{isKeptOpen: true, clientPeriod: time.Second})
	s.commit(store.Put(s.findRouter(1).newObject(true)))
	s.waitUntil("the stream moves", 40*time.Second, func() bool { return s.findHop(opened, 0) == s.findRouter(2) })
}

func TestDeviceWithOneRouterLearnsOfAnother(t *testing.T) {
	s := newLatePermissionScript(t)
	s.openStream(idlePattern)
	s.waitUntil("the client knows both routers", 10*time.Minute, func() bool { return len(s.client.machine.Credentials().Routers) == 2 })
}

func TestHostBindsThroughRouterThatReplacesForbiddenOne(t *testing.T) {
	for name, test := range map[string]struct{ grantDelay, timeout time.Duration }{
		"together":    {0, 35 * time.Second},
		"later grant": {time.Minute, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.host.routerNames = nil })
			s.runFor(40 * time.Second)
			s.revoke(permission{apiv1.Action_ACTION_USE_ROUTER, s.host, s.findRouter(3).name})
			s.runFor(test.grantDelay)
			s.permitRouter(s.host, 2)
			s.waitUntil("the host binds through router-2", test.timeout, func() bool {
				return slices.Equal(s.host.listener.Routers(), []string{"router-2", "router-4"})
			})
		})
	}
}

func TestClientGetsStandbyThatReplacesForbiddenOne(t *testing.T) {
	for _, removedID := range []int{1, 2} {
		t.Run(fmt.Sprint("removed_id=", removedID), func(t *testing.T) {
			s := newScript(t, func(s *script) { s.client.routerNames = nil })
			s.openStream(idlePattern)
			s.runFor(40 * time.Second)
			s.permitRouter(s.client, 3)
			s.revoke(s.getRouterPermission(removedID))
			s.runFor(time.Minute)
			s.crashControllers()
			s.runFor(10 * time.Second)
			s.findRouter(3 - removedID).crash(stateSilent)
			s.expectRequest(5 * time.Second)
		})
	}
}

func TestHostBindsAgainThroughRouterThatIsPermittedAgain(t *testing.T) {
	// The host is connected to the forbidden router for half of the time, so the delays vary the phase of its lookup.
	for delay := 40 * time.Second; delay < 42*time.Second; delay += time.Second {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			s := newScript(t, func(s *script) { s.host.routerNames = nil })
			s.runFor(delay)
			s.revoke(permission{apiv1.Action_ACTION_USE_ROUTER, s.host, s.findRouter(3).name})
			s.runFor(11 * time.Minute)
			s.permitRouter(s.host, 3)
			s.waitUntil("the host binds through router-3", 15*time.Second, func() bool { return slices.Contains(s.host.listener.Routers(), "router-3") })
		})
	}
}

func TestClientGetsStandbyThatIsPermittedAgain(t *testing.T) {
	for name, edit := range map[string]func(s *script){
		"both forbidden": func(s *script) {
			s.revoke(s.getRouterPermission(2))
			s.revoke(s.getRouterPermission(3))
			s.runFor(time.Minute)
			s.permitRouter(s.client, 2)
		},
		"replaced twice": func(s *script) {
			s.revoke(s.getRouterPermission(2))
			s.runFor(time.Minute)
			s.permitRouter(s.client, 2)
			s.revoke(s.getRouterPermission(3))
		},
		"former ingress stays forbidden": func(s *script) {
			s.revoke(s.getRouterPermission(1))
			s.runFor(10 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.client = s.addDevice("", 1, 2, 3) })
			s.openStream(idlePattern)
			s.runFor(40 * time.Second)
			edit(s)
			s.runFor(time.Minute)
			s.crashControllers()
			s.runFor(10 * time.Second)
			s.routers[slices.IndexFunc(s.routers, func(r *router) bool { return r.name == s.client.machine.Router() })].crash(stateSilent)
			s.expectRequest(5 * time.Second)
		})
	}
}

func TestDeviceWithOnePermittedRouterAsksRarely(t *testing.T) {
	for _, isNamed := range []bool{false, true} {
		t.Run(fmt.Sprint("is_named=", isNamed), func(t *testing.T) {
			s := newScript(t, func(s *script) {
				if s.client = s.addDevice("", 1, 2, 3); !isNamed {
					s.client.routerNames, s.host.routerNames = nil, nil
				}
			})
			s.openStream(idlePattern)
			s.runFor(40 * time.Second)
			s.revoke(s.getRouterPermission(2))
			s.revoke(s.getRouterPermission(3))
			s.revoke(permission{apiv1.Action_ACTION_USE_ROUTER, s.host, s.findRouter(3).name})
			s.runFor(2 * time.Minute)
			attemptCount, lookupCount := s.client.machine.Stats().ConnectionAttempts, s.counts["directory lookups"]
			s.runFor(5 * time.Minute)
			attemptCount, lookupCount = s.client.machine.Stats().ConnectionAttempts-attemptCount, s.counts["directory lookups"]-lookupCount
			if attemptCount > 0 || lookupCount > len(s.devices) {
				t.Errorf("attempt_count=%d lookup_count=%d in 5 minutes, expected no attempt and at most one lookup for each device", attemptCount, lookupCount)
			}
		})
	}
}

func TestMovedRouterIsFoundBehindHalfConnectedController(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	moved := s.findRouter(2)
	s.cutNearestController(2)
	restartProcess(moved.process)
	moved.node.Address = "moved"
	hasNewAddress := func() bool {
		return slices.Contains(s.client.machine.Credentials().Routers, pki.RouterAddress{Name: moved.name, Address: "moved"})
	}
	s.waitUntil("the client learns the address", time.Minute, hasNewAddress)

	// Another router moves, and only the controller with the old address answers.
	s.controllers[0].crash(stateSilent)
	s.controllers[2].crash(stateSilent)
	restartProcess(s.findRouter(4).process)
	s.findRouter(4).node.Address = "other"
	if s.runFor(time.Minute); !hasNewAddress() {
		t.Errorf("routers=%v, expected the new address", s.client.machine.Credentials().Routers)
	}
}

// The half-connected controller's old digest is the last that the client's ingress receives.
func TestReconnectedControllerHidesNoMovedRouter(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.runFor(time.Minute)
	stale, moved := s.getNearestController(), s.findRouter(2)
	s.cutNearestController(2)
	restartProcess(moved.process)
	moved.node.Address = "moved"
	s.runFor(1500 * time.Millisecond)
	for _, conn := range slices.Clone(stale.connections) {
		conn.peer.transmit(frame{kind: frameClose})
		conn.transmit(frame{kind: frameClose})
	}
	s.waitUntil("the client learns the address", time.Minute, func() bool {
		return slices.Contains(s.client.machine.Credentials().Routers, pki.RouterAddress{Name: moved.name, Address: "moved"})
	})
}
