package dataplane

import (
	"fmt"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// dropNetwork cuts target off for long enough that it closes its connections.
func (w *world) dropNetwork(target *device, duration time.Duration) {
	heal := w.cut([]*process{target.process}, w.listProcesses(isRouter), false)
	w.runFor(duration)
	heal()
}

func TestDeviceReconnectsWithNoController(t *testing.T) {
	for _, isHost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_host=", isHost), func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			s.runFor(5 * time.Second)
			s.crashControllers()
			for _, duration := range []time.Duration{12 * time.Second, 30 * time.Second} {
				s.dropNetwork(map[bool]*device{false: s.client, true: s.host}[isHost], duration)
				s.runFor(recoveryBound)
				s.expectRequest(2 * time.Second)
			}
		})
	}
}

// The permission ends while its holder is away, and the controllers die before it returns.
func TestReconnectingRestoresNoRevokedPermission(t *testing.T) {
	for _, isHost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_host=", isHost), func(t *testing.T) {
			s := newScript(t)
			s.expectRequest(time.Second)
			lost := s.getDialPermission()
			if isHost {
				lost = permission{apiv1.Action_ACTION_BIND, s.host, "alpha"}
			}
			s.schedule(25*time.Second, func() { s.revoke(lost) })
			s.schedule(27*time.Second, s.crashControllers)
			s.dropNetwork(lost.holder, 30*time.Second)
			s.runFor(recoveryBound)
			s.expectRefusal(nil)
			if isHost && s.findRouter(3).node.Egress.TerminatorCount() > 0 {
				t.Error("router-3 has a terminator, expected none")
			}
		})
	}
}

func TestHostReconnectsAfterLosingAnotherPermission(t *testing.T) {
	var unrelated permission
	s := newScript(t, func(s *script) {
		unrelated = permission{apiv1.Action_ACTION_BIND, s.host, "beta"}
		s.permissions = append(s.permissions, unrelated)
	})
	s.revoke(unrelated)
	s.expectRequest(time.Second)
	s.runFor(5 * time.Second)
	s.crashControllers()
	s.dropNetwork(s.host, 12*time.Second)
	s.runFor(recoveryBound)
	s.expectRequest(2 * time.Second)
}
