package simulation

import (
	"fmt"
	"testing"
	"time"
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
