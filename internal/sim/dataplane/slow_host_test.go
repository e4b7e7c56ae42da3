package dataplane

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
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

// The first stall cannot be told from the host's death.
func TestPlainDialsStayWithSlowHostBesideStandby(t *testing.T) {
	const interval = 20 * time.Millisecond
	shape := pattern{requestSize: 64, replySize: 64}
	for _, rate := range []slowness{quotaSlowness, graySlowness, {runningShare: 0.13, minStall: 1300 * time.Millisecond, maxStall: 1300 * time.Millisecond}} {
		s := newStandbyHostScript(t)
		s.host.slowDown(rate)
		s.dialFor(2*avoidanceTimeout, interval, shape)
		dials := s.dialFor(10*time.Second, interval, shape)
		if s.expectSuccess(dials); countOffered(dials, s.hosts[1]) > 0 {
			t.Errorf("%+v: the standby got %d of %d dials, expected none", rate, countOffered(dials, s.hosts[1]), len(dials))
		}
	}
}

func TestDialTakesStandbyIfHostAnswersOnlyProbes(t *testing.T) {
	s := newStandbyHostScript(t)
	for _, egress := range s.listRouters(3, 4) {
		egress.filter = func(conn *connection, sent frame) {
			var header protocol.Header
			if _, err := header.Parse(sent.payload); conn.peer.owner != s.host.process || sent.kind != protocol.FrameRouted || err != nil || header.Kind != protocol.KindOpen {
				conn.queue(sent)
			}
		}
	}
	dials := s.dialFor(time.Second, 100*time.Millisecond, pattern{requestSize: 64, replySize: 64})
	if longest := slices.Max(s.expectSuccess(dials)); longest > 2500*time.Millisecond {
		t.Errorf("a dial took %s, expected at most 2.5s", longest)
	}
}

// newStandbyHostScript adds a second host of alpha with the precedence standby.
func newStandbyHostScript(t *testing.T) *script {
	s := newTwoHostScript(t, 4, 3)
	s.commit(store.Put(&apiv1.HostSettings{Service: "alpha", Host: s.hosts[1].name, Precedence: apiv1.Precedence_PRECEDENCE_STANDBY}))
	s.runFor(2 * time.Second)
	return s
}
