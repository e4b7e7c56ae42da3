package dataplane

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// newCostlyHostScript adds a second host of alpha with a higher cost. The first host has the router 3, and the second has 4.
func newCostlyHostScript(t *testing.T) *script {
	s := newScript(t, func(s *script) {
		s.host.routerNames = s.host.routerNames[:1]
		s.addDevice("alpha", 4)
	})
	s.commit(store.Put(&apiv1.HostSettings{Service: "alpha", Host: s.hosts[1].name, Cost: 10}))
	s.runFor(2 * time.Second)
	s.expectRequest(time.Second)
	return s
}

// loseUplinkPackets makes every link of the router 3 lose fraction of its packets.
func (s *script) loseUplinkPackets(fraction float64) (undo func()) {
	return s.findRouter(3).losePackets(fraction, s.listProcesses(func(p *process) bool { return p.router != nil && p.router.isTransit() }))
}

func TestDialsLeaveHostWhoseRoutesAreAllLossyAndReturn(t *testing.T) {
	const interval = 20 * time.Millisecond
	s := newCostlyHostScript(t)
	s.dialFor(time.Second, interval, requestPattern)
	undo := s.loseUplinkPackets(0.1)
	s.dialFor(reactionTime, interval, requestPattern)
	during := s.dialFor(20*time.Second, interval, requestPattern)
	if longest := slices.Max(s.expectSuccess(during)); longest > timelyLatency || countOffered(during, s.host) > 0 {
		t.Errorf("%d of %d dials took the lossy routes, and the longest took %s, expected none and at most %s", countOffered(during, s.host), len(during), longest, timelyLatency)
	}
	undo()
	s.dialFor(time.Minute, time.Second, requestPattern)
	after := s.dialFor(time.Second, interval, requestPattern)
	if s.expectSuccess(after); countOffered(after, s.host) < len(after) {
		t.Errorf("the first host got %d of %d dials after the loss, expected all", countOffered(after, s.host), len(after))
	}
}

// Until its links count as slow, the ingress takes a retransmission timeout on both routes for the loss of the host.
func TestKnownIssueOnsetOfLossEndsEarlyDials(t *testing.T) {
	var s *script
	count := 0
	for seed := 1; count == 0 && seed <= 10; seed++ {
		t.Setenv("HOLDFAST_SEED", strconv.Itoa(seed))
		s = newCostlyHostScript(t)
		s.loseUplinkPackets(0.25)
		dials := s.dialFor(reactionTime, 20*time.Millisecond, requestPattern)
		s.runFor(dialTimeout)
		count = countUnknownOutcomes(dials)
	}
	s.expectFailure(count > 0, "%d dials end in OUTCOME_UNKNOWN before the lossy routes count as slow", count)
}
