package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// The client keeps its offer, whose listener the ingress no longer knows.
func TestDialsFollowRepeatedRestartsOfHost(t *testing.T) {
	s := newAddressableScript(t, func(s *script) { s.addDevice("", 1, 2) })
	other := s.clients[len(s.clients)-1]
	for delay := time.Duration(0); delay < 3*time.Minute; delay = 2*delay + 20*time.Millisecond {
		s.openStream(nameHost(s.host, idlePattern))
		s.host.crash(stateExited)
		s.host.checkpoint = nil
		s.host.restart()
		s.waitUntil("the host has bound", 5*time.Second, func() bool { return s.host.listener != nil })
		if started := s.dialAndWait(other, nameHost(s.host, pattern{})); started.dialError != nil {
			t.Fatalf("dial of the other client: %v", started.dialError)
		}
		s.runFor(delay)
		s.expectHostRequest(s.host, time.Second)
	}
}

func TestCallerWithoutPermissionLearnsNothingWithoutControllers(t *testing.T) {
	s := newAddressableScript(t, func(s *script) { s.addDevice("alpha", 1, 2) })
	s.expectHostRequest(s.host, time.Second)
	s.revoke(s.getDialPermission())
	s.runFor(2 * time.Second)
	s.crashControllers()
	s.runFor(10 * time.Second)
	expected := s.dialAndWait(s.client, pattern{hostName: "nobody"}).dialError
	for _, host := range s.hosts {
		if err := s.dialAndWait(s.client, nameHost(host, pattern{})).dialError; err == nil || apierror.CodeOf(err) != apierror.CodeOf(expected) {
			t.Errorf("dial of %s: error = %v, expected %v", host.name, err, expected)
		}
	}
}
