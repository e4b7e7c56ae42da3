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

// siteDialRate is that of an ingress with 3,000 devices, in dials a second. It exceeds overload.MinOpenRate.
const siteDialRate = 150

// newBusySiteScript returns after the clients of router 1 have dialed 20 hosts behind transit routers at siteDialRate for 3 s.
func newBusySiteScript(t *testing.T) (s *script, clients []*device) {
	const deviceCount, hostCount = 300, 20
	s = newScript(t, func(s *script) {
		s.client = s.addDevice("", 1)
		for range deviceCount {
			s.addDevice("", 1)
		}
	}, addHosts(hostCount-1))
	clients = s.clients[1:]
	for _, client := range clients {
		client.dial("alpha", smallRequest)
	}
	s.runFor(2 * time.Second)
	s.offerLoad(clients, siteDialRate, 3*time.Second)
	s.disableLoadCheck()
	return s, clients
}

func TestStarvedIngressAdmitsItsEarlierDialRate(t *testing.T) {
	for _, passDuration := range []time.Duration{60 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(fmt.Sprint("pass=", passDuration), func(t *testing.T) {
			s, clients := newBusySiteScript(t)
			stop := s.findRouter(1).interleaveProcessor(passDuration)
			offered := s.offerLoad(clients, siteDialRate, 8*time.Second)
			stop()
			s.expectAllDials("while the ingress is starved", offered, dialTimeout)
		})
	}
}

// The answers arrive late and evenly, as they do from a full transit line, while the ingress's timers are on time.
func TestLateLinkReaderOfIngressThrottlesNoPath(t *testing.T) {
	const delayStep, stepCount = 10 * time.Millisecond, 80
	s, clients := newBusySiteScript(t)
	var offered []*transfer
	for range stepCount {
		s.findRouter(1).cpu.linkReaderDelay += delayStep
		offered = append(offered, s.offerLoad(clients, siteDialRate, 5*delayStep)...)
	}
	offered = append(offered, s.offerLoad(clients, siteDialRate, 4*time.Second)...)
	s.expectAllDials("while the link readers are late", offered, dialTimeout)
}
