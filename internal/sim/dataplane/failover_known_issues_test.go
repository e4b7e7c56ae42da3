package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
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

// The routes of the standby avoid the draining router 7, and it builds no spare route to a host that is offline.
func TestKnownIssueIdleStreamMissesStandbyWhoseRoutesAvoidItsPath(t *testing.T) {
	s, opened := partitionBesideStandby(t, func(s *script) { s.commit(store.Put(s.findRouter(7).newObject(true))) })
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
