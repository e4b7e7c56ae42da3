package dataplane

import (
	"testing"
	"time"
)

// skipOnFailedDial requires that a known issue makes a dial fail.
func (s *script) skipOnFailedDial(issue string) {
	s.t.Helper()
	s.expectRefusal(nil)
	s.t.Skip("expected failure: " + issue)
}

func TestKnownIssueRestartedRouterForgetsSessions(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.runFor(time.Minute)
	s.crashControllers()
	for _, restarted := range s.listRouters(1, 2) {
		restarted.crash(stateExited)
		restarted.restart()
		s.runFor(recoveryBound)
	}
	s.skipOnFailedDial("with no controller, a client loses its access once both of its routers have restarted")
}

// See journal/bug-stream-stalls-at-cut-off-site.md.
func TestKnownIssueSiteWithoutControllerServesNoNewClient(t *testing.T) {
	const cutDuration = 10 * time.Second
	s, opened, _ := openStreamToLastSite(t)
	s.schedule(cutDuration, s.partition(s.listRouters(3, 4)...))
	stall := s.expectDelivery(opened.client, 2*cutDuration)
	s.expectFailure(stall >= cutDuration, "the stream stalled for %s, although its client reaches the host's routers", stall)
}
