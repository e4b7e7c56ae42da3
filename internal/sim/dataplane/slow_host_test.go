package dataplane

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestRefusalOfUnhealthyHostDoesNotEndDialOfSlowHost(t *testing.T) {
	for _, stall := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 700 * time.Millisecond, time.Second, 2 * time.Second} {
		s := newScript(t, func(s *script) { s.addDevice("alpha", 1, 2) })
		s.expectRequest(time.Second)
		s.hosts[1].setHealthy(false)
		s.runFor(2 * time.Second)
		s.expectRequests(2, time.Second)
		s.host.pause()
		shape := requestPattern
		shape.earlySize, shape.failsOnRefusal = 0, true
		dialed := s.client.dial("alpha", shape)
		s.runFor(stall)
		s.host.resume()
		s.runFor(3 * time.Second)
		if dialed.channel == nil {
			t.Errorf("stall=%s: dial error = %v after %s, expected the healthy host to accept", stall, dialed.dialError, dialed.dialedAt.Sub(dialed.startedAt))
		}
		s.host.rejectionRate = 1
		if refused := s.dialAndWait(s.client, shape); !errors.Is(refused.dialError, apierror.Rejected) || s.now.Sub(refused.startedAt) > time.Second {
			t.Errorf("error=%v after %s, expected REJECTED within 1 s once both hosts refuse", refused.dialError, s.now.Sub(refused.startedAt))
		}
	}
}

func TestOnlyRefusalOfUnhealthyHostHasReasonTargetUnhealthy(t *testing.T) {
	s := newScript(t)
	s.host.rejectionRate = 1
	shape := requestPattern
	shape.failsOnRefusal = true
	for _, isHealthy := range []bool{true, false, true} {
		s.host.setHealthy(isHealthy)
		err := s.dialAndWait(s.client, shape).dialError
		if !errors.Is(err, apierror.Rejected) || apierror.HasReason(err, apiv1.ErrorReason_ERROR_REASON_TARGET_UNHEALTHY) == isHealthy {
			t.Errorf("is_healthy=%t: error = %v, expected REJECTED, with reason TARGET_UNHEALTHY only if the host is unhealthy", isHealthy, err)
		}
		s.runFor(2 * time.Second)
	}
}
