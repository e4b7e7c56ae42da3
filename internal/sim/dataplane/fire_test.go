package dataplane

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// fireScript has a data center in region 0: the transit routers 5 and 6, the hosting routers 9 and 10, and
// nearHost, which serves alpha. Region 1 has the transit routers 7 and 8, and the script's own host.
type fireScript struct {
	*script
	nearHost *device
}

// remoteRequestTime is what a request to the other region takes, with some slack.
const remoteRequestTime = 70 * time.Millisecond

func newFireScript(t *testing.T, configure ...func(*script)) *fireScript {
	f := new(fireScript)
	f.script = newScript(t, append([]func(*script){func(s *script) {
		for id := lastTransitID; id <= maxRouterCount; id++ {
			s.addRouter(id)
		}
		f.nearHost = s.addDevice("alpha", 9, 10)
	}}, configure...)...)
	for _, client := range f.clients {
		f.dialAndWait(client, requestPattern)
	}
	f.runFor(2 * time.Second)
	return f
}

func (f *fireScript) crash(processes ...*process) {
	for _, each := range processes {
		each.crash(stateSilent)
	}
}

// burnDataCenter leaves the controllers of region 1, if the test has not crashed them.
func (f *fireScript) burnDataCenter() {
	f.crash(f.listProcesses(func(p *process) bool { return isController(p) && p.region == 0 })...)
	f.crash(append(f.listRouters(5, 6, 9, 10), f.nearHost.process)...)
}

// request repeats a dial after OUTCOME_UNKNOWN, as an application with an idempotent request does.
func (f *fireScript) request(client *device, timeout time.Duration) (answered *transfer, repeatCount int) {
	f.t.Helper()
	answered = client.dial("alpha", requestPattern)
	f.waitUntil("a request is answered", timeout, func() bool {
		if errors.Is(answered.dialError, apierror.OutcomeUnknown) {
			repeatCount++
			answered = client.dial("alpha", requestPattern)
		}
		return answered.client.hasReadEOF
	})
	return answered, repeatCount
}

// frameCounts counts the segments that clients send, and the messages that router 1 sends to a listener or to a device.
type frameCounts struct{ segments, circuitMessages, notices int }

func (f *fireScript) countFrames() *frameCounts {
	counts := new(frameCounts)
	for _, client := range f.clients {
		client.filter = func(conn *connection, sent frame) {
			if sent.kind == protocol.FrameChannel {
				counts.segments++
			}
			conn.queue(sent)
		}
	}
	f.findRouter(1).filter = func(conn *connection, sent frame) {
		var header protocol.Header
		message := new(wirev1.EdgeMessage)
		if _, err := header.Parse(sent.payload); sent.kind == protocol.FrameRouted && err == nil && header.Kind == protocol.KindMessage {
			counts.circuitMessages++
		} else if isDevice(conn.peer.owner) && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetReachability() != nil {
			counts.notices++
		}
		conn.queue(sent)
	}
	return counts
}

func runWithAndWithoutControllers(t *testing.T, configure func(*script), body func(t *testing.T, f *fireScript)) {
	for _, hasController := range []bool{true, false} {
		t.Run(fmt.Sprint("has_controller=", hasController), func(t *testing.T) {
			f := newFireScript(t, configure)
			if !hasController {
				f.crashControllers()
			}
			body(t, f)
		})
	}
}

func TestFirstDialAfterFireTakesOneDetectionAndOneMoreDial(t *testing.T) {
	runWithAndWithoutControllers(t, addClients(5), func(t *testing.T, f *fireScript) {
		f.burnDataCenter()
		before := f.countWork()
		if _, repeatCount := f.request(f.client, 260*time.Millisecond); repeatCount != 1 {
			t.Errorf("repeat_count=%d, expected 1", repeatCount)
		}
		// The ingress has learned of the death for every device.
		for _, client := range f.clients[1:] {
			if _, repeatCount := f.request(client, remoteRequestTime); repeatCount != 0 {
				t.Errorf("%s: repeat_count=%d, expected 0", client.name, repeatCount)
			}
		}
		f.expectWork(before, workCounts{circuits: 2 * len(f.clients), deviceRequests: len(f.clients), controllerRequests: 8})
	})
}

func TestDeadLinkIsOneFactForAllListenersBehindIt(t *testing.T) {
	var otherHost *device
	f := newFireScript(t, func(s *script) {
		otherHost = s.addDevice("beta", 9, 10)
		s.addDevice("beta", 3, 4)
	})
	f.client.dial("beta", requestPattern)
	f.runFor(time.Second)
	f.crashControllers()
	f.burnDataCenter()
	f.crash(otherHost.process)
	f.request(f.client, 260*time.Millisecond)
	started := f.client.dial("beta", requestPattern)
	f.waitUntil("a request to the other service is answered without a repeat", 200*time.Millisecond, func() bool { return started.client.hasReadEOF })
}

// The ingress has lost its links by then, and no controller has found the egresses lost.
func TestDialAfterLossOfNearestLinksDoesNotTryListenerBehindThem(t *testing.T) {
	var otherHost *device
	f := newFireScript(t, func(s *script) {
		otherHost = s.addDevice("beta", 9, 10)
		s.addDevice("beta", 3, 4)
	})
	f.client.dial("beta", requestPattern)
	f.runFor(time.Second)
	f.crashControllers()
	f.burnDataCenter()
	f.crash(otherHost.process)
	f.request(f.client, 260*time.Millisecond)
	started := f.client.dial("beta", requestPattern)
	f.waitUntil("a request to the other service is answered by its first open", remoteRequestTime, func() bool { return started.client.hasReadEOF })
}

func TestNothingIsSentTowardDeadListener(t *testing.T) {
	runWithAndWithoutControllers(t, addClients(9), func(t *testing.T, f *fireScript) {
		for _, client := range f.clients {
			for range 7 {
				client.dial("alpha", pattern{isKeptOpen: true, clientPeriod: 200 * time.Millisecond})
			}
		}
		f.runFor(time.Second)
		counts := f.countFrames()
		f.burnDataCenter()
		f.runFor(time.Second)
		before, segmentCount := f.countWork(), counts.segments
		// The surviving host refreshes its routers' addresses up to 32 s after its start, whatever happens to another listener.
		lookupCount := 0
		f.host.filter = func(conn *connection, sent frame) {
			if message := new(wirev1.DeviceMessage); sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetLookup().GetDirectory() {
				lookupCount++
			}
			conn.queue(sent)
		}
		f.runFor(12 * time.Second)
		if t.Logf("%+v", *counts); counts.segments > segmentCount || counts.notices > 2*len(f.clients) || counts.circuitMessages > 60 {
			t.Errorf("counts = %+v, expected no segment after the first %d, two notices for each device, and 60 probes", *counts, segmentCount)
		}
		f.expectWork(before, workCounts{deviceRequests: lookupCount, controllerRequests: 40})
	})
}

func TestPauseOfHostFailsNothing(t *testing.T) {
	f := newFireScript(t)
	opened := f.openStream(pattern{isKeptOpen: true, clientPeriod: 20 * time.Millisecond})
	f.stallBound = 400 * time.Millisecond
	f.nearHost.pause()
	f.schedule(300*time.Millisecond, f.nearHost.resume)
	var requests []*transfer
	for range 20 {
		requests = append(requests, f.client.dial("alpha", requestPattern))
		f.runFor(25 * time.Millisecond)
	}
	f.runFor(100 * time.Millisecond)
	for index, each := range requests {
		if !each.client.hasReadEOF {
			t.Errorf("request %d has no reply: error = %v", index, each.dialError)
		}
	}
	f.expectDelivery(opened.client, 20*time.Millisecond)
}

func TestBadLineOfIngressFailsNothing(t *testing.T) {
	for _, losesFrames := range []bool{false, true} {
		f := newFireScript(t, func(s *script) { s.client = s.addDevice("", 1) })
		opened := f.openStream(pattern{isKeptOpen: true, clientPeriod: 20 * time.Millisecond})
		heal := func() { f.findRouter(1).filter = nil }
		if losesFrames {
			// The probes are lost too, so no answer announces the return.
			f.findRouter(1).filter = func(conn *connection, sent frame) {
				if !isRouter(conn.peer.owner) {
					conn.queue(sent)
				}
			}
		} else {
			heal = f.cut(f.listRouters(1), f.listRouters(5, 6, 7, 8), false)
		}
		started := f.client.dial("alpha", requestPattern)
		f.runFor(time.Second)
		heal()
		f.waitUntil("the dial is answered", time.Second, func() bool { return started.client.hasReadEOF })
		f.expectDelivery(opened.client, 100*time.Millisecond)
	}
}

func TestDialWaitsForOnlyListenerWithoutPolling(t *testing.T) {
	f := newFireScript(t, func(s *script) { s.client = s.addDevice("", 1) })
	f.crashControllers()
	f.crash(f.host.process)
	f.nearHost.pause()
	for range 2 {
		f.client.dial("alpha", requestPattern)
		f.runFor(500 * time.Millisecond)
	}
	started := f.client.dial("alpha", requestPattern)
	f.runFor(100 * time.Millisecond)
	before := f.countWork()
	f.runFor(3 * time.Second)
	f.expectWork(before, workCounts{controllerRequests: 2})
	f.nearHost.resume()
	f.waitUntil("the dial is answered", 30*time.Millisecond, func() bool { return started.client.hasReadEOF })
}

func TestSitesOfLostRegionReachEachOther(t *testing.T) {
	for name, hostRouter := range map[string]int{"one site": 2, "two sites": 9} {
		t.Run(name, func(t *testing.T) {
			addSiteHost := func(s *script) {
				s.client = s.addDevice("", 1)
				s.addDevice("beta", hostRouter)
			}
			runWithAndWithoutControllers(t, addSiteHost, func(_ *testing.T, f *fireScript) {
				idle := f.client.dial("beta", idlePattern)
				f.runFor(time.Second)
				f.crash(f.listRouters(5, 6)...)
				f.expectSiteRequest(150 * time.Millisecond)
				f.expectDelivery(idle.hosts[0], 300*time.Millisecond)
				f.expectDelivery(idle.client, 300*time.Millisecond)
			})
		})
	}
}

func TestTransitRoutersDieAndReturnWithNoController(t *testing.T) {
	f := newFireScript(t)
	opened := f.openStream(pattern{isKeptOpen: true, clientPeriod: 50 * time.Millisecond, hostPeriod: 50 * time.Millisecond})
	f.crashControllers()
	f.stallBound = 600 * time.Millisecond
	expectRequests := func() {
		t.Helper()
		for range 8 {
			f.expectRequest(250 * time.Millisecond)
			f.runFor(500 * time.Millisecond)
		}
	}
	f.crash(f.listRouters(5, 6)...)
	expectRequests()
	// The egress that the remote route does not use restarts, and links again from its saved configuration.
	unused := f.findRouter(9 + 10 - int(f.findHop(opened, -1).id))
	unused.crash(stateExited)
	unused.restart()
	expectRequests()
	if links := unused.node.Links.ListUp(); len(links) != 2 {
		t.Errorf("%s has the links %v, expected two to the other region", unused.name, links)
	}
	for range 3 {
		for _, id := range []int{5, 6} {
			f.findRouter(id).restart()
			expectRequests()
		}
		f.crash(f.listRouters(5, 6)...)
		expectRequests()
	}
}

func TestRegionReturnsWhileRemoteUplinkIsDead(t *testing.T) {
	f := newFireScript(t)
	opened := f.openStream(pattern{isKeptOpen: true, clientPeriod: 50 * time.Millisecond})
	f.stallBound = 600 * time.Millisecond
	f.crash(f.listRouters(5, 6)...)
	f.runFor(5 * time.Second)
	f.crash(f.findHop(opened, 1).process)
	f.runFor(5 * time.Second)
	f.expectRequest(150 * time.Millisecond)
	for _, id := range []int{5, 6} {
		f.findRouter(id).restart()
		f.runFor(10 * time.Second)
		f.expectRequest(30 * time.Millisecond)
	}
	f.expectDelivery(opened.client, 15*time.Millisecond)
}

func TestStreamsLeaveSlowRouteAfterLossOfNearbyRouter(t *testing.T) {
	for name, shape := range map[string]pattern{
		"upload":   {isKeptOpen: true, clientPeriod: 50 * time.Millisecond},
		"download": {isKeptOpen: true, hostPeriod: 50 * time.Millisecond},
	} {
		for hop, lost := range map[int]string{1: "transit router", -1: "egress"} {
			t.Run(name+", "+lost, func(t *testing.T) {
				f := newFireScript(t)
				opened := f.openStream(shape)
				f.runFor(time.Second)
				f.crash(f.findHop(opened, hop).process)
				f.runFor(12 * time.Second)
				if region := f.findHop(opened, 1).region; region != 0 {
					t.Errorf("the stream crosses region %d, expected 0", region)
				}
				f.expectDelivery(opened.hosts[0], 15*time.Millisecond)
			})
		}
	}
}

func TestRouteThatIsSlowButAliveIsReplaced(t *testing.T) {
	f := newFireScript(t)
	slow := f.findHop(f.openStream(idlePattern), 1)
	slow.filter = func(conn *connection, sent frame) {
		if sent.kind == protocol.FrameRouted {
			f.schedule(80*time.Millisecond, func() { conn.queue(sent) })
		} else {
			conn.queue(sent)
		}
	}
	for range 10 {
		f.expectRequest(200 * time.Millisecond)
		f.runFor(time.Second)
	}
	f.expectRequest(30 * time.Millisecond)
	if path := f.openStream(idlePattern).channel.Route().Path.IDs(); slices.Contains(path, uint32(slow.id)) {
		t.Errorf("path = %v, expected one without %s", path, slow.name)
	}
}

func TestLossOfOneTransitRouterDelaysNoLaterDial(t *testing.T) {
	for name, lost := range map[string][]int{"one nearby router": {5}, "the other": {6}, "both": {5, 6}} {
		t.Run(name, func(t *testing.T) {
			f := newFireScript(t)
			f.crash(f.listRouters(lost...)...)
			f.runFor(10 * time.Second)
			// A probe before the open would double the 80 ms of a route through the other region.
			f.expectRequest(map[int]time.Duration{1: 15 * time.Millisecond, 2: 100 * time.Millisecond}[len(lost)])
		})
	}
}

func TestDialLeavesDeadListenerAlthoughItsOfferIsGone(t *testing.T) {
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 20 * time.Millisecond {
		f := newFireScript(t, func(s *script) { s.client = s.addDevice("", 1) })
		f.burnDataCenter()
		first := f.client.dial("alpha", requestPattern)
		f.runFor(delay)
		second := f.client.dial("alpha", requestPattern)
		f.waitUntil(fmt.Sprint("both dials have ended with delay=", delay), 400*time.Millisecond, func() bool {
			return (first.dialError != nil || first.client.hasReadEOF) && (second.dialError != nil || second.client.hasReadEOF)
		})
	}
}

// The host binds again within milliseconds of its egresses' restart, so their answers say nothing about it.
func TestEgressThatLacksListenerEndsNoDial(t *testing.T) {
	f := newFireScript(t)
	f.crashControllers()
	heal := f.cut(f.listRouters(9), []*process{f.nearHost.process}, false)
	f.findRouter(9).crash(stateExited)
	f.findRouter(9).restart()
	f.runFor(time.Second)
	defer heal()
	f.findRouter(10).pause()
	f.schedule(400*time.Millisecond, f.findRouter(10).resume)
	if _, repeatCount := f.request(f.client, time.Second); repeatCount != 0 {
		t.Errorf("repeat_count=%d, expected 0", repeatCount)
	}
}

func TestProbesOfLateIngressAreBounded(t *testing.T) {
	const duration, maxRate, maxBurst = 60 * time.Second, 20, 520
	f := newFireScript(t, func(s *script) {
		s.client = s.addDevice("", 1)
		for range 12 {
			s.addDevice("alpha", 9, 10)
		}
	})
	f.crashControllers()
	for range 60 {
		f.client.dial("alpha", pattern{isKeptOpen: true, clientPeriod: time.Second})
	}
	f.runFor(2 * time.Second)
	counts := f.countFrames()
	f.crash(f.listProcesses(func(p *process) bool { return isDevice(p) && p.device.service != "" })...)
	// Each return of a link is a reason to probe every listener again.
	for range duration / time.Second {
		f.findRouter(5).crash(stateExited)
		f.findRouter(5).restart()
		f.runFor(time.Second)
	}
	if t.Logf("%+v", *counts); counts.circuitMessages > maxBurst+maxRate*int(duration/time.Second) {
		t.Errorf("counts = %+v, expected at most %d probes and %d a second", *counts, maxBurst, maxRate)
	}
}

func TestDialLeavesDeadListenerForOneThatItsOfferLacks(t *testing.T) {
	var lateHost *device
	f := newFireScript(t, func(s *script) {
		s.client = s.addDevice("", 1)
		s.addDevice("beta", 9, 10)
		lateHost = s.addDevice("beta", 3, 4)
	})
	lateHost.crash(stateExited)
	f.runFor(10 * time.Second)
	f.client.dial("beta", requestPattern)
	f.runFor(time.Second)
	lateHost.restart()
	f.runFor(3 * time.Second)
	f.burnDataCenter()
	started := f.client.dial("beta", requestPattern)
	f.waitUntil("the dial ends", 300*time.Millisecond, func() bool { return errors.Is(started.dialError, apierror.OutcomeUnknown) })
}

func TestDialLeavesDeadListenerWhenAnotherAnswersAgain(t *testing.T) {
	var nearHost, farHost *device
	f := newFireScript(t, func(s *script) {
		s.client = s.addDevice("", 1)
		nearHost, farHost = s.addDevice("beta", 9, 10), s.addDevice("beta", 3, 4)
	})
	nearHost.crash(stateExited)
	f.runFor(10 * time.Second)
	f.client.dial("beta", pattern{isKeptOpen: true, clientPeriod: 50 * time.Millisecond})
	f.runFor(time.Second)
	nearHost.restart()
	f.runFor(10 * time.Second)
	f.client.dial("beta", requestPattern)
	f.runFor(time.Second)

	farHost.pause()
	f.runFor(500 * time.Millisecond)
	f.burnDataCenter()
	started := f.client.dial("beta", requestPattern)
	f.runFor(2 * time.Second)
	if started.dialError != nil {
		t.Fatalf("error=%v while no other listener answers, expected the dial to wait", started.dialError)
	}
	farHost.resume()
	f.waitUntil("the dial ends", 300*time.Millisecond, func() bool { return errors.Is(started.dialError, apierror.OutcomeUnknown) })
}

// An ingress cannot tell a new dial from a resumption, which may go to a listener of any rank.
func TestDialAfterEarlierResumptionAvoidsDeadListener(t *testing.T) {
	var other *device
	f := newFireScript(t, func(s *script) { s.client, other = s.addDevice("", 1), s.addDevice("", 1) })
	opened := f.openStream(idlePattern)
	f.findRouter(1).crash(stateExited)
	f.findRouter(1).restart()
	f.expectDelivery(opened.client, 2*time.Second)
	f.runFor(time.Minute)
	f.request(f.client, time.Second)
	f.runFor(time.Second)
	f.burnDataCenter()
	f.request(other, time.Second)
	if _, repeatCount := f.request(f.client, remoteRequestTime); repeatCount != 0 {
		t.Errorf("repeat_count=%d, expected 0", repeatCount)
	}
}

func TestNoRoutesAreAskedForLostEgresses(t *testing.T) {
	f := newFireScript(t, func(s *script) { s.client = s.addDevice("", 1) })
	f.client.dial("alpha", pattern{isKeptOpen: true, clientPeriod: 200 * time.Millisecond})
	f.runFor(time.Second)
	f.burnDataCenter()
	f.runFor(5 * time.Second)
	requestCount := 0
	f.findRouter(1).filter = func(conn *connection, sent frame) {
		message := new(wirev1.RouterMessage)
		if isController(conn.peer.owner) && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetRoutes() != nil {
			requestCount++
		}
		conn.queue(sent)
	}
	f.runFor(15 * time.Second)
	if requestCount > 0 {
		t.Errorf("request_count=%d, expected 0", requestCount)
	}
}

// The fallback router's ticket never listed the dead host, so only a controller can say that it is offline.
func TestDisplacedDevicesShareOneAnswerAboutDeadHost(t *testing.T) {
	const deviceCount = 10
	f := newFireScript(t, addClients(deviceCount-1))
	f.findRouter(2).crash(stateExited)
	streams := f.openIdleStreams(7)
	f.crash(f.findRouter(1).process)
	f.nearHost.crash(stateExited)
	f.runFor(time.Second)
	f.findRouter(2).restart()
	f.runFor(time.Second)
	before := f.countWork()
	for index, each := range streams {
		if index%7 == 0 {
			each.client.write(100)
			f.runFor(300 * time.Millisecond)
		}
	}
	f.runFor(8 * time.Second)
	if count := f.findRouter(2).node.Devices.Len(); count != deviceCount {
		t.Fatalf("device_count=%d at the fallback router, expected %d", count, deviceCount)
	}
	f.expectWork(before, workCounts{deviceRequests: 2 * deviceCount, controllerRequests: 2 * deviceCount, connections: 5 * deviceCount})
}

func TestSlowHostCausesFewProbes(t *testing.T) {
	f := newFireScript(t)
	f.nearHost.filter = func(conn *connection, sent frame) { f.schedule(100*time.Millisecond, func() { conn.queue(sent) }) }
	counts := f.countFrames()
	const requestCount = 30
	for range requestCount {
		f.expectRequest(time.Second)
		f.runFor(300 * time.Millisecond)
	}
	if t.Logf("%+v", *counts); counts.circuitMessages > requestCount {
		t.Errorf("counts = %+v, expected fewer probes than the %d requests", *counts, requestCount)
	}
}

// After a pause a transit router answers its own probe first, while those for the egresses are still on their way.
func TestPauseOfTransitRoutersFailsNoDial(t *testing.T) {
	for _, absent := range [][]int{nil, {6, 7}} {
		for pause := 100 * time.Millisecond; pause < 400*time.Millisecond; pause += 10 * time.Millisecond {
			s := newScript(t, func(s *script) { s.addDevice("alpha", 4) })
			for _, transit := range s.listRouters(absent...) {
				transit.crash(stateExited)
			}
			s.runFor(10 * time.Second)
			s.expectRequest(time.Second)
			s.runFor(2 * time.Second)
			for _, transit := range s.listRouters(5, 6, 7)[:3-len(absent)] {
				transit.pause()
				s.schedule(pause, transit.resume)
			}
			if dialed := s.dialAndWait(s.client, requestPattern); dialed.dialError != nil {
				t.Errorf("absent=%v pause=%s: %v", absent, pause, dialed.dialError)
			}
		}
	}
}
