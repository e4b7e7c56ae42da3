package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// TestFirstDialReachesHostThroughDistantRouter has the same faults with a smaller partition.
func TestKnownIssueIngressWithHalfOfItsLinksMissesDistantRouter(t *testing.T) {
	s := newScript(t, addDistantClient, func(s *script) { s.regionLatency = 125 * time.Millisecond })
	s.host.crash(stateExited)
	s.runFor(20 * time.Second)
	s.expectRefusal(apierror.NoTerminator)
	s.runFor(10 * time.Second)
	s.partition(append(s.listRouters(1, 5, 6), s.controllers[1].process)...)
	s.host.restart()
	s.runFor(2 * time.Minute)
	first := s.dialAndWait(s.client, requestPattern)
	s.runFor(2 * time.Second)
	s.expectRequest(2 * time.Second)
	s.expectFailure(first.dialError != nil, "first dial: error = %v, although the client's second router reaches the host", first.dialError)
}

// TestStreamMovesToStandbyOnSmallerSideOfPartition has the same faults with a second router on the client's LAN.
func TestKnownIssueIngressWithHalfOfItsLinksStallsStreamWithoutStandby(t *testing.T) {
	var local, unused *device
	s := newScript(t, func(s *script) {
		unused = s.host
		s.client, s.host, local = s.addDevice("", 1, 4), s.addDevice("alpha", 3), s.addDevice("alpha", 1)
		s.client.hasRegion = true
	})
	unused.crash(stateExited)
	opened := s.openStreamToRemoteHost(local)
	s.partition(append(s.listRouters(1, 5, 6), s.controllers[1].process)...)
	stall := s.expectDelivery(opened.client, 20*time.Second)
	s.expectFailure(stall > moveBound, "the stream stalled for %s, although the client's second router reaches its host", stall)
}

// The standby has a path to the host through routers 7 and 8, which no controller hears. See journal/late-search.md.
func TestKnownIssueIdleStreamMissesStandbyWithSameControllers(t *testing.T) {
	var local *device
	s := newScript(t, func(s *script) {
		s.addRouter(lastTransitID)
		s.client, local = s.addDevice("", 1, 2), s.addDevice("alpha", 1)
		s.client.hasRegion = true
	})
	s.cut(s.listRouters(7), s.listRouters(3, 4), false)
	s.cut(s.listRouters(2), s.listRouters(8), false)
	opened := s.openStreamToRemoteHost(local)
	s.runFor(2 * time.Second)
	s.cut(slices.Concat(s.listRouters(1, 5, 6), s.listProcesses(isController)), s.listRouters(3, 4, 7, 8), false)
	s.runFor(30 * time.Second)
	s.expectFailure(opened.client.err != nil, "stream: error = %v, although the client's standby has a path to its host", opened.client.err)
}

// See journal/bugs/reset-counts-as-exit.md.
func TestKnownIssueMiddleboxResetCountsAsExitOfHost(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.runFor(5 * time.Second)
	for _, conn := range s.host.connections {
		conn.transmit(frame{kind: frameClose})
	}
	s.cut(s.listRouters(3, 4), []*process{s.host.process}, true)
	s.runFor(6 * time.Second)
	s.expectFailure(opened.client.err != nil, "stream: error = %v, although its host is running", opened.client.err)
}

// See journal/bugs/late-ingress-report.md.
func TestKnownIssueHostLearnsLateOfClientThatVanishedWithItsRouter(t *testing.T) {
	const expectedBound = 30 * time.Second
	for name, fail := range map[string]func(s *script){
		"failed":  func(s *script) { s.findRouter(1).crash(stateSilent) },
		"cut off": func(s *script) { s.partition(s.listRouters(1)...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.runFor(5 * time.Second)
			fail(s)
			s.client.crash(stateSilent)
			delay := s.waitUntil("the host resets the stream", protocol.AuditTimeout, func() bool { return opened.hosts[0].err != nil })
			s.expectFailure(delay > expectedBound, "the host reset the stream after %s, expected at most %s", delay, expectedBound)
		})
	}
}
