package dataplane

import (
	"fmt"
	"testing"
	"time"
)

// Refusing the few dials of such an ingress would free none of its processor.
func TestIngressThatOthersStarveRefusesNoDial(t *testing.T) {
	const deviceCount = 80
	for _, testCase := range []struct {
		passDuration time.Duration
		rate         float64
	}{{300 * time.Millisecond, 40}, {600 * time.Millisecond, 20}, {time.Second, 10}, {time.Second, 40}} {
		t.Run(fmt.Sprintf("pass=%s rate=%g", testCase.passDuration, testCase.rate), func(t *testing.T) {
			s := newScript(t, func(s *script) {
				s.client = s.addDevice("", 1)
				for range deviceCount {
					s.addDevice("", 1)
				}
			})
			clients := s.clients[1:]
			for _, client := range clients {
				client.dial("alpha", smallRequest)
			}
			s.offerLoad(clients, 4, 3*time.Second)
			s.disableLoadCheck()
			stop := s.findRouter(1).shareProcessor(testCase.passDuration)
			offered := s.offerLoad(clients, testCase.rate, 8*time.Second)
			stop()
			s.expectAllDials("while the ingress is starved", offered, dialTimeout)
		})
	}
}
