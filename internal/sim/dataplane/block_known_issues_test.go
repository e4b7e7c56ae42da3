package dataplane

import (
	"testing"
	"time"
)

// liftBlockBeyondEgress leaves router 3, one of the host's two, with a pending block of the client that the
// other routers have seen end. Router 3 reaches only the minority's controller until heal is called.
func (s *script) liftBlockBeyondEgress() (heal func()) {
	s.t.Helper()
	s.expectRequest(time.Second)
	minority := s.controllers[2]
	minority.isolate()
	heal = s.cut(s.listRouters(3), s.listProcesses(isController)[:2], false)
	s.runFor(10 * time.Second)
	s.block(s.client, minority)
	s.runFor(2 * time.Second)
	s.grant(permission{holder: s.client})
	s.runFor(3 * time.Second)
	for _, routerID := range []int{1, 2, 4} {
		if pool := s.findRouter(routerID).node.Pool; pool.IsBlocked(s.client.id) || !pool.HasEndedBlock(s.client.id) {
			s.t.Fatalf("router_id=%d has not seen the block end", routerID)
		}
	}
	return heal
}

// countFailedStreams returns how many of dialCount streams fail to open, or are reset at either end within a second.
func (s *script) countFailedStreams(dialCount int) (failureCount int) {
	s.t.Helper()
	for range dialCount {
		opened := s.dialAndWait(s.client, idlePattern)
		s.runFor(time.Second)
		if opened.dialError != nil || opened.client.err != nil || opened.hosts[len(opened.hosts)-1].err != nil {
			failureCount++
		}
	}
	return failureCount
}

// See journal/bugs/cut-off-egress-enforces-lifted-block.md.
func TestKnownIssueCutOffEgressEnforcesLiftedBlock(t *testing.T) {
	const dialCount = 10
	s := newScript(t)
	heal := s.liftBlockBeyondEgress()
	failureCount := s.countFailedStreams(dialCount)
	heal()
	s.runFor(10 * time.Second)
	if healedCount := s.countFailedStreams(dialCount); healedCount > 0 {
		t.Fatalf("failure_count=%d of %d streams after the egress has reached the majority, expected 0", healedCount, dialCount)
	}
	s.expectFailure(failureCount > 0, "failure_count=%d of %d streams, although their ingress has seen the block end", failureCount, dialCount)
}
