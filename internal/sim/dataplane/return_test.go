package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// While the egress is down, the ingress collects hints against its links. The egress has only one,
// so a hint that outlives the restart leaves it without a route.
func TestRestartedEgressCarriesOpensAgain(t *testing.T) {
	for _, id := range []int{3, 4} {
		for _, requestCount := range []int{2, 10, 20} {
			t.Run(fmt.Sprintf("egress=%d request_count=%d", id, requestCount), func(t *testing.T) {
				s := newScript(t)
				for _, transit := range s.routers[5:] {
					s.cut(s.listRouters(id), []*process{transit.process}, false)
				}
				s.runFor(15 * time.Second)
				s.expectRequest(time.Second)
				s.findRouter(id).crash(stateExited)
				for range requestCount {
					s.client.dial("alpha", requestPattern)
					s.runFor(100 * time.Millisecond)
				}
				s.findRouter(id).restart()
				s.runFor(time.Second)
				// The other copy of the open is late, so the host answers through the restarted egress if that has a route.
				s.findCondition(s.findRouter(3+4-id).process, s.host.process).queueDelay = 200 * time.Millisecond
				opened := s.openStream(requestPattern)
				s.waitUntil("the reply arrives", time.Second, func() bool { return opened.client.hasReadEOF })
				if s.findHop(opened, -1) != s.findRouter(id) {
					t.Errorf("path = %v, expected the restarted egress", opened.channel.Route().Path)
				}
			})
		}
	}
}

// In a large cluster the news of the egress's links takes up to protocol.StatusInterval, so the route must outlast the outage.
func TestRestartedEgressNeedsNoNewRoute(t *testing.T) {
	for seed := range 10 {
		t.Setenv("HOLDFAST_SEED", fmt.Sprint(seed))
		s := newScript(t, func(s *script) { s.isLargeCluster = true })
		s.expectRequest(time.Second)
		s.runFor(5*time.Second + s.drawDuration(0, time.Second))
		egress := s.findRouter(3)
		egress.crash(stateExited)
		s.client.dial("alpha", requestPattern)
		s.runFor(2 * time.Second)
		egress.restart()
		restartedAt := s.now
		hasUsedEgress := func(each *transfer) bool {
			return each.startedAt >= restartedAt && each.channel != nil && s.findHop(each, -1) == egress
		}
		for !slices.ContainsFunc(s.transfers, hasUsedEgress) {
			if elapsed := s.now.Sub(restartedAt); elapsed > 200*time.Millisecond {
				t.Fatalf("seed=%d: no reply has crossed the egress %s after its start", seed, elapsed)
			}
			for _, route := range []protocol.Route{protocol.RouteFirst, protocol.RouteSecond} {
				s.client.dial("alpha", pattern{earlySize: 256, replySize: 1000, onlyRoute: &route})
			}
			s.runFor(25 * time.Millisecond)
		}
	}
}
