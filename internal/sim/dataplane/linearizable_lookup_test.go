package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/client/session"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

func (s *script) expectLinearizableList(addedCount int) {
	s.t.Helper()
	var list *session.ServiceList
	s.client.runStep(func(now clock.Instant) {
		s.client.machine.LookupLinearizable(now, func(result *session.ServiceList, err error) {
			check(err)
			list = result
		})
	})
	s.waitUntil("the lookup has ended", 2*time.Second, func() bool { return list != nil })
	if expected := len(serviceNames) + addedCount; len(list.Services) != expected {
		s.t.Errorf("service_count=%d, expected %d", len(list.Services), expected)
	}
}

// Each controller in turn misses the grant, so one of them is the ingress's nearest.
func TestLinearizableLookupHasGrantThatControllerLacks(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	for index, behind := range s.controllers {
		s.runFor(10 * time.Second)
		heal := behind.isolate()
		s.addListedServices(index, 1)
		s.expectLinearizableList(index + 1)
		heal()
	}
}

func TestLinearizableLookupEndsWithoutQuorum(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	for _, c := range s.controllers {
		c.isolate()
	}
	s.runFor(5 * time.Second)
	s.expectLinearizableList(0)
}
