package dataplane

import (
	"testing"
	"time"
)

// Only the ingress has the ticket of the host that the client has dialed.
func TestClientDoesNotMoveToStandbyWithoutController(t *testing.T) {
	s := newAddressableScript(t, func(s *script) { s.client = s.addDevice("", 3, 4) })
	s.expectHostRequest(s.host, time.Second)
	s.startFullOutage()
	s.runFor(5 * time.Second)
	previousCount := s.client.machine.Stats().IngressChanges
	s.client.dial("alpha", pattern{hostName: "unknown"})
	s.runFor(12 * time.Second)
	if moveCount := s.client.machine.Stats().IngressChanges - previousCount; moveCount > 0 {
		t.Errorf("move_count=%d, although no router has a controller", moveCount)
	}
	s.expectHostRequest(s.host, time.Second)
}
