package dataplane

import (
	"testing"
	"time"
)

func TestOneSlowConnectCostsNoStandby(t *testing.T) {
	for _, delay := range []time.Duration{0, 15 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScript(t, func(s *script) { s.client.nextConnectDelays = map[*router]time.Duration{s.findRouter(2): delay} })
			s.expectRequest(time.Second)
			s.runFor(6 * time.Minute)
			s.crashControllers()
			s.runFor(10 * time.Second)
			s.findRouter(1).crash(stateSilent)
			s.expectRequest(5 * time.Second)
		})
	}
}
