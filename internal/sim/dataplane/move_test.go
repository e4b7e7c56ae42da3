package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// countDeviceChecks counts the dials and checks of identities that r sends to controllers from now on.
func countDeviceChecks(r *router) *int {
	count := new(int)
	r.filter = func(conn *connection, sent frame) {
		message := new(wirev1.RouterMessage)
		if conn.peer.owner.controller != nil && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil {
			*count += len(message.GetRevalidate().GetAccesses())
			if message.GetDial() != nil {
				*count++
			}
		}
		conn.queue(sent)
	}
	return count
}

func TestNewConnectionNeedsNoController(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.client = s.addDevice("", 1)
		s.addDevice("beta", 3, 4)
	})
	streams := []*transfer{s.client.dial("alpha", idlePattern), s.client.dial("beta", idlePattern)}
	s.runFor(2 * time.Second)
	checkCount := countDeviceChecks(s.findRouter(1))
	s.client.connections[0].Close()
	for _, each := range streams {
		each.client.write(100)
	}
	for _, each := range streams {
		s.expectDelivery(each.client, time.Second)
	}
	if s.runFor(time.Second); *checkCount != 0 {
		t.Errorf("check_count=%d for a connection with streams to 2 services, expected 0", *checkCount)
	}
}

// announceLevel makes r precede each answer to a device with a level of interval, for as long as isSaturated.
func announceLevel(r *router, interval time.Duration, isSaturated func() bool) {
	load := &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Load{Load: &wirev1.Load{IntervalUs: uint32(interval.Microseconds()), Node: r.name}}}
	r.filter = func(conn *connection, sent frame) {
		if peer := conn.peer.owner.device; peer != nil && peer.service == "" && isSaturated() {
			conn.queue(frame{kind: protocol.FrameMessage, flags: protocol.FlagUrgent, payload: encode(load)})
		}
		conn.queue(sent)
	}
}

func countStreamsAt(ingress *router, streams []*transfer) (count int) {
	for _, each := range streams {
		if each.client.err == nil && each.hasIngress(ingress.name) {
			count++
		}
	}
	return count
}

func (s *script) countIngressChanges() (count int) {
	for _, client := range s.clients {
		count += int(client.machine.Stats().IngressChanges)
	}
	return count
}

// newIdleScript has 20 clients at router 1, with 3 idle streams each.
func newIdleScript(t *testing.T) (s *script, streams []*transfer) {
	s = newScript(t, addClients(19))
	streams = s.openIdleStreams(3)
	s.runFor(3 * protocol.DeviceKeepalive)
	return s, streams
}

func TestIdleStreamsMoveAtOnceToRouterWithSpareCapacity(t *testing.T) {
	s, streams := newIdleScript(t)
	before, checkCount := s.countWork(), countDeviceChecks(s.findRouter(2))
	s.findRouter(1).crash(stateExited)
	s.waitUntil("every stream has moved", protocol.MaxBackgroundDelay+100*time.Millisecond, func() bool { return countStreamsAt(s.findRouter(2), streams) == len(streams) })
	if work := s.countWork(); *checkCount != 0 || work.circuits-before.circuits != len(streams) || work.deviceRequests-before.deviceRequests != len(s.clients) {
		t.Errorf("check_count=%d, and the work went from %+v to %+v, expected no check, one circuit for each stream and one request for each client", *checkCount, before, work)
	}
}

func TestIdleStreamsWaitOnlyForBackgroundDelay(t *testing.T) {
	s, streams := newIdleScript(t)
	for _, p := range s.processes {
		p.filter = func(conn *connection, sent frame) {
			conn.queue(sent)
			conn.flushBackground()
		}
	}
	s.findRouter(1).crash(stateExited)
	s.waitUntil("every stream has moved", 100*time.Millisecond, func() bool { return countStreamsAt(s.findRouter(2), streams) == len(streams) })
}

// The fallback needs about 6 s for the idle streams, and serves a stream with data and new dials meanwhile.
func TestIdleStreamsYieldAtSaturatedRouter(t *testing.T) {
	s := newScript(t, addClients(19))
	streams := s.openIdleStreams(60)
	s.runFor(3 * protocol.DeviceKeepalive)
	fallback := s.findRouter(2)
	fallback.cpu.frameCost = 600 * time.Microsecond
	before, frameCount := s.countWork(), fallback.cpu.frameCount
	s.findRouter(1).crash(stateExited)
	s.runFor(2 * time.Second)
	waiting := slices.DeleteFunc(slices.Clone(streams), func(each *transfer) bool { return each.hasIngress(fallback.name) })
	if len(waiting) < len(streams)/2 {
		t.Fatalf("%d of %d streams wait, expected a saturated router", len(waiting), len(streams))
	}
	last := len(waiting) - 1
	s.expectDelivery(waiting[last].client, 400*time.Millisecond)
	s.expectRequest(400 * time.Millisecond)
	// The hosts speak first on streams that have not moved.
	written := waiting[last-20 : last]
	for _, each := range written {
		each.hosts[0].write(100)
	}
	s.waitUntil("every stream has moved", 18*time.Second, func() bool { return countStreamsAt(fallback, streams) == len(streams) })
	s.runFor(time.Second)
	if slices.ContainsFunc(written, func(each *transfer) bool { return len(each.hosts[0].unread) > 0 }) {
		t.Error("a host's data is unread after the move")
	}
	work, frameCount := s.countWork(), fallback.cpu.frameCount-frameCount
	if work.circuits-before.circuits != len(streams)+2 || work.deviceRequests-before.deviceRequests > 3*len(s.clients) || frameCount > 8*len(streams) {
		t.Errorf("frame_count=%d, and the work went from %+v to %+v, expected one circuit and 8 frames for each stream, and 3 requests for each client", frameCount, before, work)
	}
}

// The fallback needs longer than protocol.IdleMoveTimeout for the idle streams. Only the queue of new opens raises a level.
func TestIdleStreamsJoinNewOpensAfterTimeout(t *testing.T) {
	s := newScript(t, addClients(19))
	streams := s.openIdleStreams(60)
	s.runFor(3 * protocol.DeviceKeepalive)
	fallback := s.findRouter(2)
	fallback.cpu.frameCost = 1800 * time.Microsecond
	levelCount, refusalCount := 0, 0
	fallback.filter = func(conn *connection, sent frame) {
		if message := new(wirev1.EdgeMessage); isDevice(conn.peer.owner) && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil {
			if message.GetLoad().GetIntervalUs() != 0 {
				levelCount++
			} else if message.GetClose() != nil {
				refusalCount++
			}
		}
		conn.queue(sent)
	}
	s.findRouter(1).crash(stateExited)
	s.runFor(protocol.IdleMoveTimeout)
	waitingCount := len(streams) - countStreamsAt(fallback, streams)
	if waitingCount < len(streams)/10 || levelCount+refusalCount > 0 {
		t.Fatalf("waiting_count=%d level_count=%d refusal_count=%d before the timeout, expected a backlog with no level and no refusal", waitingCount, levelCount, refusalCount)
	}
	s.waitUntil("every stream has moved", protocol.ResumeTimeout-protocol.IdleMoveTimeout, func() bool { return countStreamsAt(fallback, streams) == len(streams) })
	if levelCount == 0 {
		t.Errorf("waiting_count=%d resumptions raised no level, expected that they join the queue of new opens", waitingCount)
	}
}

// A middlebox resets every connection of a router, which then needs over 10 s for the resumptions.
func TestStreamsOutlastResetAtSaturatedRouter(t *testing.T) {
	s := newScript(t, func(s *script) {
		for range 19 {
			s.addDevice("", 1)
		}
	})
	s.clients = s.clients[1:]
	streams := s.openIdleStreams(60)
	s.runFor(protocol.DeviceKeepalive)
	s.findRouter(1).cpu.frameCost = 1300 * time.Microsecond
	for _, client := range s.clients {
		conn := client.connections[0]
		conn.transmit(frame{kind: frameClose})
		conn.peer.transmit(frame{kind: frameClose})
	}
	s.runFor(40 * time.Second)
	if count := len(s.listSurvivors()); count != len(streams) {
		t.Errorf("%d of %d streams are open, expected all", count, len(streams))
	}
}

func TestHostKeepsStreamsOfDeadIngress(t *testing.T) {
	for name, restartDelay := range map[string]time.Duration{"stays dead": time.Hour, "restarts": 4 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			idle, written := s.openStream(idlePattern), s.openStream(idlePattern)
			s.runFor(17 * time.Second)
			heal := s.cut([]*process{s.client.process}, s.listRouters(1, 2), false)
			s.findRouter(1).crash(stateSilent)
			s.schedule(restartDelay, s.findRouter(1).restart)
			written.hosts[0].write(100)
			s.runFor(44 * time.Second)
			heal()
			s.expectDelivery(written.hosts[0], 6*time.Second)
			s.expectDelivery(idle.client, time.Second)
		})
	}
}

// The clients' router returns while their idle streams wait to move, and every client then dials at once.
func TestRouterReturnsDuringMove(t *testing.T) {
	s, streams := newIdleScript(t)
	before := s.countWork()
	s.findRouter(1).crash(stateExited)
	s.runFor(protocol.MaxBackgroundDelay / 2)
	s.findRouter(1).restart()
	var requests []*transfer
	for _, client := range s.clients {
		requests = append(requests, client.dial("alpha", requestPattern))
	}
	s.waitUntil("every request is answered", 200*time.Millisecond, func() bool {
		return !slices.ContainsFunc(requests, func(each *transfer) bool { return !each.client.hasReadEOF })
	})
	s.runFor(2 * time.Minute)
	if count, changeCount := countStreamsAt(s.findRouter(1), streams), s.countIngressChanges(); count != len(streams) || changeCount != 2*len(s.clients) {
		t.Errorf("%d of %d streams are back after change_count=%d, expected all after one move and one return of each client", count, len(streams), changeCount)
	}
	if count := s.countWork().circuits - before.circuits - len(requests); count > 2*len(streams) {
		t.Errorf("circuit_count=%d for %d streams, expected at most two for each", count, len(streams))
	}
}

// A router is saturated while it has more clients than its capacity.
func TestClientsSpillFromSaturatedRouter(t *testing.T) {
	const clientCount = 20
	for name, testCase := range map[string]struct {
		capacities             [2]int
		minSpilled, maxSpilled int
		maxLaterChangeCount    int
	}{
		"the next router has room": {[2]int{12, clientCount}, 7, 12, clientCount},
		"both are saturated":       {[2]int{-1, -1}, 0, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, addClients(clientCount-1))
			countClients := func(r *router) int {
				return len(slices.DeleteFunc(slices.Clone(s.clients), func(client *device) bool { return client.machine.Router() != r.name }))
			}
			isLoaded := true
			for index, capacity := range testCase.capacities {
				announceLevel(s.routers[index], 1200*time.Millisecond, func() bool { return isLoaded && countClients(s.routers[index]) > capacity })
			}
			runLoad := func(duration time.Duration) (changeCount int) {
				changeCount = s.countIngressChanges()
				for range duration / time.Second {
					for _, client := range s.clients {
						client.dial("alpha", pattern{earlySize: 1, replySize: 1})
						s.runFor(time.Second / clientCount)
					}
				}
				return s.countIngressChanges() - changeCount
			}
			runLoad(15 * time.Second)
			if count := countClients(s.findRouter(2)); count < testCase.minSpilled || count > testCase.maxSpilled {
				t.Errorf("spilled_count=%d, expected %d to %d", count, testCase.minSpilled, testCase.maxSpilled)
			}
			if count := runLoad(2 * time.Minute); count > 2 {
				t.Errorf("change_count=%d in the next 2 minutes, expected at most 2", count)
			}
			// Each spilled client tries to return once in about 4 minutes, and may displace another.
			if count := runLoad(3 * time.Minute); count > testCase.maxLaterChangeCount {
				t.Errorf("change_count=%d in 3 more minutes, expected at most %d", count, testCase.maxLaterChangeCount)
			}
			isLoaded = false
			if s.runFor(6 * time.Minute); countClients(s.findRouter(1)) != clientCount {
				t.Errorf("%d of %d clients are back after the load", countClients(s.findRouter(1)), clientCount)
			}
		})
	}
}

func TestStandbyTakesOverAtCutOffSite(t *testing.T) {
	for name, state := range map[string]processState{"silent": stateSilent, "exited": stateExited} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(s *script) { s.addDevice("beta", 1, 2) })
			idle := s.client.dial("beta", idlePattern)
			// The standby gets the client's second token too.
			s.runFor(6 * time.Minute)
			s.cutSite()
			s.runFor(time.Minute)
			s.findRouter(1).crash(state)
			s.expectSiteRequest(time.Second)
			s.expectDelivery(idle.client, time.Second)
		})
	}
}

// hasIngress reports whether the stream's last answered circuit entered at the named router.
func (t *transfer) hasIngress(name string) bool {
	ingress := t.channel.Route().Ingress
	return ingress != nil && ingress.Name == name
}
