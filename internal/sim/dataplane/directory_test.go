package dataplane

import (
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
	added := permission{apiv1.Action_ACTION_USE_ROUTER, s.client, s.findRouter(2).name}
	s.permissions = append(s.permissions, added)
	s.commit(store.Put(added.newPolicy()))
	return s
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
