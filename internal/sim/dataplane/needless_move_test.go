package dataplane

import (
	"testing"
	"time"
)

// Only the ingress has the ticket of the host that the client has dialed.
func TestKnownIssueClientMovesToStandbyWithoutController(t *testing.T) {
	s := newAddressableScript(t, func(s *script) { s.client = s.addDevice("", 3, 4) })
	s.expectHostRequest(s.host, time.Second)
	s.startFullOutage()
	s.runFor(5 * time.Second)
	previousCount := s.client.machine.Stats().IngressChanges
	s.client.dial("alpha", pattern{hostName: "unknown"})
	s.runFor(12 * time.Second)
	moveCount := s.client.machine.Stats().IngressChanges - previousCount
	s.expectFailure(moveCount > 0, "move_count=%d, although no router has a controller", moveCount)
}
