package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// successionBound is how long after its start a host serves again with no controller.
const successionBound = 5 * time.Second

func (s *script) restartHost(state processState) {
	s.host.crash(state)
	s.runFor(time.Second)
	s.host.restart()
	s.runFor(successionBound)
}

func TestRestartedHostServesWithNoController(t *testing.T) {
	for name, arrange := range map[string]func(s *script){
		"after an exit":        func(s *script) { s.restartHost(stateExited) },
		"after a silent crash": func(s *script) { s.restartHost(stateSilent); s.runFor(protocol.CloseTimeout) },
		"with its routers":     func(s *script) { s.restartRouters(3, 4); s.restartHost(stateExited) },
		"with the client's":    func(s *script) { s.restartHost(stateExited); s.restartRouters(1, 2) },
		"after a long stop":    func(s *script) { s.host.crash(stateExited); s.runFor(time.Minute); s.restartHost(stateExited) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			s.startFullOutage()
			for range 3 {
				arrange(s)
				s.openStream(idlePattern)
				s.expectRequest(time.Second)
			}
		})
	}
}

// The client's router has never used the listener, so no egress tells it of the restart. Early data would go to the predecessor.
func TestFirstDialFindsRestartedHostWithNoController(t *testing.T) {
	s := newScript(t, addBetaHost)
	s.client.dial("beta", requestPattern)
	s.startFullOutage()
	s.restartHost(stateExited)
	if opened := s.openStream(idlePattern); opened.dialedAt.Sub(opened.startedAt) > time.Second {
		t.Errorf("the dial took %s, expected at most 1s", opened.dialedAt.Sub(opened.startedAt))
	}
	s.expectRequest(time.Second)
}

// A controller signs the new binding, and the ingress reaches none that hears the egress.
func TestIngressFindsSuccessorThatOnlyOtherControllersList(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.cutNearestController(3, 4)
	s.cut(s.listRouters(1, 2), []*process{s.controllers[0].process, s.controllers[2].process}, false)
	s.runFor(10 * time.Second)
	s.restartHost(stateExited)
	s.expectRequest(time.Second)
}

func TestControllerListsSuccessorOnItsReturn(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.startFullOutage()
	s.restartHost(stateExited)
	opened := s.openStream(idlePattern)
	for _, c := range s.controllers {
		c.restart()
	}
	s.runFor(protocol.KeySetLifetime + time.Minute)
	s.expectDelivery(opened.client, time.Second)
	s.expectRequest(time.Second)
}

func TestRestartedHostNeedsControllerWithoutUsableCheckpoint(t *testing.T) {
	for name, spoil := range map[string]func(s *script){
		"reboot":                 func(s *script) { s.host.checkpoint.Trust.BootId += "-earlier" },
		"no file":                func(s *script) { s.host.checkpoint = nil },
		"expired":                func(s *script) { s.host.checkpoint.Trust.BootTimeNs -= int64(protocol.KeySetLifetime) },
		"another host's binding": func(s *script) { s.host.checkpoint.Binding = s.hosts[1].checkpoint.Binding },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.addDevice("alpha", 3, 4) })
			s.expectRequest(time.Second)
			s.startFullOutage()
			s.hosts[1].crash(stateExited)
			s.host.crash(stateExited)
			spoil(s)
			s.restartHost(stateExited)
			s.expectRefusal(nil)
			if s.host.listener != nil {
				t.Error("the host has bound")
			}
		})
	}
}

// The host is down during the withdrawal, so its checkpoint does not show it.
func TestRestartedHostRegainsNoWithdrawnBind(t *testing.T) {
	for name, withdraw := range map[string]func(s *script){
		"policy": func(s *script) { s.revoke(permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}) },
		"block":  func(s *script) { s.blockWithoutQuorum(s.host) },
	} {
		for informedName, uninformed := range map[string][]int{"egress": {1, 2}, "ingress": {3, 4}} {
			t.Run(name+" known to the "+informedName, func(t *testing.T) {
				s := newScript(t)
				s.expectRequest(time.Second)
				s.runFor(5 * time.Second)
				s.cut(s.listRouters(uninformed...), s.listProcesses(isController), false)
				s.host.crash(stateSilent)
				withdraw(s)
				s.startFullOutage()
				s.restartHost(stateExited)
				s.expectRefusal(nil)
			})
		}
	}
}

func TestRevokedHostRemovesItsCheckpoint(t *testing.T) {
	s := newScript(t)
	if s.expectRequest(time.Second); s.host.checkpoint == nil {
		t.Fatal("a bound host has no checkpoint")
	}
	s.revoke(permission{apiv1.Action_ACTION_BIND, s.host, "alpha"})
	if s.runFor(revocationBound); s.host.checkpoint != nil {
		t.Errorf("checkpoint=%v, expected none", s.host.checkpoint)
	}
}

// The nearest controller is gone, so the ticket would arrive only after the cut.
func TestSiteReachesHostThatRestartedAtCut(t *testing.T) {
	if _, err := dialAfterCutAtBind(t, func(s *script) { s.getNearestController().crash(stateExited) }); err != nil {
		t.Errorf("dial: error = %v, expected the host at the client's router", err)
	}
}

// The client's requests lack accepts_successors, as those of v0.4.1 do.
func TestClientOfPreviousReleaseGetsNoSuccessor(t *testing.T) {
	var other *device
	s := newScript(t, func(s *script) { other = s.addDevice("alpha", 3, 4) })
	s.client.filter = func(conn *connection, sent frame) {
		if message := new(wirev1.DeviceMessage); sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetResolve() != nil {
			message.GetResolve().AcceptsSuccessors = false
			sent.payload = encode(message)
		}
		conn.queue(sent)
	}
	s.expectRequests(10, time.Second)
	s.startFullOutage()
	s.restartHost(stateExited)
	for range 20 {
		if owner := s.openStream(idlePattern).hosts[0].owner; owner != other {
			t.Fatalf("%s accepted a stream, expected %s", owner.name, other.name)
		}
	}
	other.crash(stateExited)
	s.runFor(time.Second)
	s.expectRefusal(nil)
}
