package dataplane

import (
	"fmt"
	"testing"
	"time"
)

// The only host, and the only ingress, have capacity, and deliver late.
func TestLatenessRefusesNoDial(t *testing.T) {
	faults := map[string]func(*script) (undo func()){
		"host runs 80ms of 800ms": func(s *script) func() {
			return s.host.slowDown(slowness{runningShare: 0.1, minStall: 720 * time.Millisecond, maxStall: 721 * time.Millisecond})
		},
		"host has random stalls": func(s *script) func() { return s.host.slowDown(graySlowness) },
		"host loses 5% of its packets": func(s *script) func() {
			return s.host.losePackets(0.05, s.listRouters(3, 4))
		},
		"ingress loses 5% of its packets": func(s *script) func() {
			return s.findRouter(1).losePackets(0.05, s.listRouters(5, 6, 7))
		},
	}
	for name, startFault := range faults {
		for _, rate := range []float64{20, 400} {
			t.Run(fmt.Sprintf("%s rate=%g", name, rate), func(t *testing.T) {
				s := newLoadScript(t)
				s.limitCapacity(20_000, s.host.process)
				s.disableLoadCheck()
				undo := startFault(s)
				offered := s.offerLoad(s.clients, rate, 6*time.Second)
				undo()
				s.expectAllDials("while answers are late", offered, dialTimeout)
			})
		}
	}
}
