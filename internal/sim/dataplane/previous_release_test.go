package dataplane

import (
	"testing"
	"time"
)

// Only the minority has the feed. The routers start after the revocation, so no controller without a feed names it to them.
func TestStartedRouterObeysMajorityWithoutFeed(t *testing.T) {
	for name, revoke := range definiteRevocations {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) {
				s.oracle.hasHistoryGap = true
				s.controllers[0].lacksFeed, s.controllers[1].lacksFeed = true, true
			})
			s.expectRequest(time.Second)
			s.controllers[2].isolate()
			s.runFor(10 * time.Second)
			edges := s.listRouters(1, 2, 3, 4)
			for _, stopped := range edges {
				stopped.crash(stateExited)
			}
			revoke(s)
			for _, started := range edges {
				started.restart()
			}
			s.runFor(recoveryBound)
			s.expectRefusal(nil)
		})
	}
}
