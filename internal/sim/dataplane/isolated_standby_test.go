package dataplane

import (
	"fmt"
	"testing"
	"time"
)

// The ingress and the standby lose their links together, and the ingress may report that first. The token expires
// before the links return, so only the stream's first circuit can carry it.
func TestStreamKeepsCircuitWhileIngressAndStandbyHaveNoLink(t *testing.T) {
	const limit = 10 * time.Second
	for _, clientPeriod := range []time.Duration{0, 200 * time.Millisecond} {
		for delay := 3 * time.Second; delay <= 7*time.Second; delay += time.Second {
			t.Run(fmt.Sprintf("client_period=%s,delay=%s", clientPeriod, delay), func(t *testing.T) {
				s := newScript(t, func(s *script) { s.limit = limit })
				opened := s.openStream(pattern{isKeptOpen: true, clientPeriod: clientPeriod})
				s.runFor(6 * time.Second)
				for _, c := range s.controllers {
					c.crash(stateExited)
				}
				s.runFor(delay)
				transitRouters := s.listRouters(5, 6, 7)
				for _, transit := range transitRouters {
					transit.crash(stateExited)
				}
				s.runFor(limit)
				for _, transit := range transitRouters {
					transit.restart()
				}
				s.expectDelivery(opened.client, 5*time.Second)
			})
		}
	}
}

func TestStreamMovesToStandbyWithLinksAndNoController(t *testing.T) {
	for name, isOneWay := range map[string]bool{"no link": false, "no link hears it": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.startFullOutage()
			s.runFor(20 * time.Second)
			s.expectDelivery(opened.client, time.Second)
			s.cut(s.listRouters(1), s.listRouters(5, 6, 7), isOneWay)
			t.Logf("delay=%s", s.expectDelivery(opened.client, 1500*time.Millisecond))
		})
	}
}
