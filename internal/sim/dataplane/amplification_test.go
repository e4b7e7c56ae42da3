package dataplane

import (
	"slices"
	"testing"
	"time"
)

// workCounts is what devices and routers have attempted.
type workCounts struct{ circuits, deviceRequests, controllerRequests, connections int }

func (s *script) countWork() workCounts {
	return workCounts{s.counts["requested circuits"], s.counts["device requests"], s.counts["controller requests"], s.counts["connection attempts"]}
}

// expectWork requires that the work since before is within limit.
func (s *script) expectWork(before, limit workCounts) {
	s.t.Helper()
	after := s.countWork()
	done := workCounts{
		after.circuits - before.circuits, after.deviceRequests - before.deviceRequests,
		after.controllerRequests - before.controllerRequests, after.connections - before.connections,
	}
	s.t.Logf("work: %+v", done)
	isWithinLimit := done.circuits <= limit.circuits && done.deviceRequests <= limit.deviceRequests &&
		done.controllerRequests <= limit.controllerRequests && done.connections <= limit.connections
	if !isWithinLimit {
		s.t.Errorf("work = %+v, expected at most %+v", done, limit)
	}
}

func addClients(count int) func(*script) {
	return func(s *script) {
		for range count {
			s.addDevice("", 1, 2)
		}
	}
}

func (s *script) openIdleStreams(countPerClient int) (streams []*transfer) {
	for _, client := range s.clients {
		for range countPerClient {
			streams = append(streams, client.dial("alpha", idlePattern))
		}
	}
	s.runFor(2 * time.Second)
	if count := len(s.listSurvivors()); count != len(streams) {
		s.t.Fatalf("%d of %d streams are open", count, len(streams))
	}
	return streams
}

func TestStreamsOfDeadHostDoNotRedialAlone(t *testing.T) {
	for name, state := range map[string]processState{"silent": stateSilent, "exited": stateExited} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, addClients(3))
			streams := s.openIdleStreams(600)
			before := s.countWork()
			s.host.crash(state)
			s.waitUntil("every stream is reset", leakBound, func() bool {
				return !slices.ContainsFunc(streams, func(each *transfer) bool { return each.client.err == nil })
			})
			s.expectWork(before, workCounts{deviceRequests: 25 * len(s.clients), controllerRequests: 50 * len(s.clients)})
		})
	}
}

func TestPauseOfSitesRoutersCausesFewConnections(t *testing.T) {
	s := newScript(t, addClients(maxDeviceCount-2))
	for _, client := range s.clients {
		client.dial("alpha", pattern{isKeptOpen: true, clientPeriod: 500 * time.Millisecond})
	}
	s.runFor(2 * time.Second)
	before := s.countWork()
	s.stallBound = 5 * time.Second
	for _, id := range []int{1, 2} {
		s.findRouter(id).pause()
		s.schedule(4*time.Second, s.findRouter(id).resume)
	}
	s.runFor(20 * time.Second)
	count := len(s.clients)
	s.expectWork(before, workCounts{connections: count, circuits: 2 * count, deviceRequests: 2 * count, controllerRequests: 2 * count})
}

// The closes of a site that has lost power must not queue behind each other at the ingress.
func TestLostClientsAreReportedTogether(t *testing.T) {
	s := newScript(t, addClients(maxDeviceCount-2))
	var streams []*transfer
	for _, client := range s.clients {
		streams = append(streams, client.dial("alpha", idlePattern))
		s.runFor(30 * time.Millisecond)
	}
	s.runFor(time.Second)
	for _, client := range s.clients {
		client.crash(stateSilent)
	}
	s.runFor(28 * time.Second)
	for _, each := range streams {
		s.expectReset(0, each.hosts[0])
	}
	if count := s.counts["closes to a listener"]; count > 2*4 {
		t.Errorf("%d messages closed the circuits of %d clients, expected at most 4 on each route", count, len(streams))
	}
}

// Each side's routers reach only their own controllers, and the links stay up.
func TestSplitControlPlaneHidesNoHost(t *testing.T) {
	runWithCacheOnAndOff(t, func(s *script) {
		s.expectRequest(time.Second)
		for region := range regionNames {
			s.cut(s.listProcesses(func(p *process) bool { return isRouter(p) && p.region == region }),
				s.listProcesses(func(p *process) bool { return isController(p) && p.region != region }), false)
		}
		s.controllers[1].isolate()
		before := s.countWork()
		const count = 100
		for index := range count {
			if index == count/2 {
				// A cold client, at an ingress with an empty cache.
				for _, restarted := range []*process{s.client.process, s.findRouter(1).process} {
					restarted.crash(stateExited)
					restarted.restart()
				}
				s.runFor(2 * time.Second)
			}
			s.expectRequest(time.Second)
			s.runFor(500 * time.Millisecond)
		}
		// The client connects once after its restart, and each of its two starts opens a standby.
		s.expectWork(before, workCounts{circuits: count, deviceRequests: count / 2, controllerRequests: 4 * count, connections: 3})
	})
}

// A router that lacks CPU loses links. If every ingress scanned its routes for each, more of them would lack CPU.
func TestLostLinkIsAnnouncedOnlyWhereRoutesMayCrossIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		edgeIndex, transitIndex int
		isBroadcast             bool
	}{"ingress": {0, 1, false}, "egress": {-1, -2, true}} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			opened := s.openStream(pattern{isKeptOpen: true, clientPeriod: 100 * time.Millisecond})
			s.runFor(5 * time.Second)
			edge, transit := s.findHop(opened, testCase.edgeIndex), s.findHop(opened, testCase.transitIndex)
			s.cut([]*process{edge.process}, []*process{transit.process}, false)
			s.runFor(15 * time.Second)
			s.expectRequest(time.Second)
			for _, each := range s.routers {
				count := s.counts[lostLinkCountPrefix+each.name]
				t.Logf("router=%s status_count=%d", each.name, count)
				if isExpected := testCase.isBroadcast || each == edge || each == transit; count > 0 != isExpected {
					t.Errorf("router=%s got %d statuses with lost links, expected any: %t", each.name, count, isExpected)
				}
			}
		})
	}
}
