package dataplane

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// skipOnFailedDial requires that a known issue makes a dial fail.
func (s *script) skipOnFailedDial(issue string) {
	s.t.Helper()
	s.expectRefusal(nil)
	s.t.Skip("expected failure: " + issue)
}

func TestKnownIssueMinorityRanksRestartedHost(t *testing.T) {
	acceptedCount := changeSettingsBeyondMinority(t, &apiv1.HostSettings{Precedence: apiv1.Precedence_PRECEDENCE_STANDBY})
	if acceptedCount == 0 {
		t.Fatal("the known issue no longer shows: accepted_count=0")
	}
	t.Skipf("expected failure: a host that the majority has made a standby has accepted_count=%d", acceptedCount)
}

func TestKnownIssueDistantRouterAnswersAfterFinalError(t *testing.T) {
	s := newScript(t, addDistantClient, func(s *script) { s.regionLatency = 125 * time.Millisecond })
	s.host.crash(stateExited)
	s.runFor(20 * time.Second)
	s.expectRefusal(apierror.NoTerminator)
	s.runFor(10 * time.Second)
	s.partition(append(s.listRouters(1, 5), s.controllers[1].process)...)
	s.host.restart()
	s.runFor(2 * time.Minute)
	if first := s.dialAndWait(s.client, requestPattern); !errors.Is(first.dialError, apierror.NoTerminator) {
		t.Fatalf("error = %v, expected the known issue's NO_TERMINATOR", first.dialError)
	}
	s.runFor(3 * time.Second)
	s.expectRequest(2 * time.Second)
	t.Skip("expected failure: the first dial gets NO_TERMINATOR although a router at a round trip of 250 ms reaches the host")
}

func TestKnownIssueStreamStallsWhileIngressReachesAnotherHost(t *testing.T) {
	const moveBound = 4 * time.Second
	var local *device
	s := newScript(t, addDistantClient, func(s *script) { local = s.addDevice("alpha", 1) })
	local.crash(stateExited)
	s.runFor(time.Second)
	opened := s.openStream(idlePattern)
	local.restart()
	s.runFor(10 * time.Second)
	// The client renews its offer, which then lists both hosts.
	for range 12 {
		s.expectRequest(time.Second)
	}
	s.partition(append(s.listRouters(1, 5), s.controllers[1].process)...)
	stall := s.expectDelivery(opened.client, 20*time.Second)
	if stall <= moveBound {
		t.Fatalf("the known issue no longer shows: stall=%s", stall)
	}
	t.Skipf("expected failure: the stream stalled for %s, over %s, although the client's second router reaches its host", stall, moveBound)
}

func TestKnownIssueRestartedRouterForgetsSessions(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.runFor(time.Minute)
	s.crashControllers()
	for _, restarted := range s.listRouters(1, 2) {
		restarted.crash(stateExited)
		restarted.restart()
		s.runFor(recoveryBound)
	}
	s.skipOnFailedDial("with no controller, a client loses its access once both of its routers have restarted")
}

func TestKnownIssueCutFollowsRestartOfHost(t *testing.T) {
	var local *device
	s := newScript(t, func(s *script) { local = s.addDevice("alpha", 1, 2) })
	s.expectRequest(time.Second)
	s.runFor(90 * time.Second)
	local.crash(stateExited)
	s.runFor(time.Second)
	local.restart()
	s.runFor(time.Second)
	s.partition(s.listRouters(1, 2)...)
	s.runFor(5 * time.Second)
	s.skipOnFailedDial("a site whose line is cut 1 s after its host has bound again does not reach that host")
}
