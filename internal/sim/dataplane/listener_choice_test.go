package dataplane

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/score"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// avoidanceTimeout is the time in which dials must leave a slow host.
const avoidanceTimeout = 2 * time.Second

// quotaSlowness is that of a process which runs for 80 ms of each 800 ms.
var quotaSlowness = slowness{runningShare: 0.1, minStall: 720 * time.Millisecond, maxStall: 720 * time.Millisecond}

// newTwoHostScript adds a second host of alpha. It is as near as the first if it has the routers 3 and 4.
func newTwoHostScript(t *testing.T, routerIDs ...int) *script {
	s := newScript(t, func(s *script) { s.addDevice("alpha", routerIDs...) })
	s.expectRequest(time.Second)
	return s
}

// dialFor has the client dial once in each interval, and does not wait for the outcomes.
func (s *script) dialFor(duration, interval time.Duration, shape pattern) (dials []*transfer) {
	for range duration / interval {
		dials = append(dials, s.client.dial("alpha", shape))
		s.runFor(interval)
	}
	return dials
}

// countOffered returns how many of dials have reached host.
func countOffered(dials []*transfer, host *device) (count int) {
	for _, each := range dials {
		if slices.ContainsFunc(each.hosts, func(end *streamEnd) bool { return end.owner == host }) {
			count++
		}
	}
	return count
}

// expectSuccess waits for dials, and returns the time that each took in ascending order.
func (s *script) expectSuccess(dials []*transfer) (durations []time.Duration) {
	s.t.Helper()
	for _, each := range dials {
		if s.waitUntil("the dial ends", dialTimeout+time.Second, func() bool { return each.dialedAt != 0 }); each.dialError != nil {
			s.t.Fatalf("the dial at %s failed: %v", time.Duration(each.startedAt), each.dialError)
		}
		durations = append(durations, each.dialedAt.Sub(each.startedAt))
	}
	slices.Sort(durations)
	return durations
}

func (r *router) listAvoidances() (avoidances []*wirev1.Avoidance) {
	r.runStep(func(now clock.Instant) { avoidances = r.node.Egress.ListAvoidances(now) })
	return avoidances
}

func TestEarlyDialsLeaveSlowHostAndReturnGradually(t *testing.T) {
	for name, startFault := range map[string]func(s *script) (undo func()){
		"stalls": func(s *script) func() { return s.host.slowDown(graySlowness) },
		"quota":  func(s *script) func() { return s.host.slowDown(quotaSlowness) },
		"loss":   func(s *script) func() { return s.host.losePackets(0.2, s.listProcesses(isRouter)) },
	} {
		t.Run(name, func(t *testing.T) {
			const interval = 20 * time.Millisecond
			s := newTwoHostScript(t, 4, 3)
			s.dialFor(time.Second, interval, requestPattern)
			undo := startFault(s)
			first := s.dialFor(avoidanceTimeout, interval, requestPattern)
			later := s.dialFor(10*time.Second, interval, requestPattern)
			if s.expectSuccess(slices.Concat(first, later)); countOffered(later, s.host) > 0 {
				t.Errorf("the slow host got %d of %d dials after %s, expected none", countOffered(later, s.host), len(later), avoidanceTimeout)
			}
			reported := s.findRouter(3).listAvoidances()
			if len(reported) != 1 || reported[0].Kind != wirev1.AvoidedKind_AVOIDED_KIND_HOST || reported[0].Id != uint32(s.host.id) {
				t.Errorf("avoidances = %v, expected host_id=%d", reported, s.host.id)
			}
			undo()
			s.waitUntil("an egress finds the host healthy", 20*time.Second, func() bool {
				return len(s.findRouter(3).listAvoidances()) == 0 || len(s.findRouter(4).listAvoidances()) == 0
			})
			early, late := s.dialFor(score.ReturnDuration/2, interval, requestPattern), s.dialFor(score.ReturnDuration/2, interval, requestPattern)
			full := s.dialFor(score.ReturnDuration/2, interval, requestPattern)
			s.expectSuccess(slices.Concat(early, late, full))
			counts := []int{countOffered(early, s.host), countOffered(late, s.host), countOffered(full, s.host)}
			if counts[0] > len(early)/8 || !slices.IsSorted(counts) || counts[2] < len(full)*2/5 {
				t.Errorf("the recovered host got %v of %d dials in three periods, expected a rise from few to half", counts, len(full))
			}
		})
	}
}

func TestIdleSlowHostGetsNoDialWhenTheNearestHostDies(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.addDevice("alpha", 4, 3)
		s.addDevice("alpha", 1, 2)
	})
	slow, nearest := s.host, s.hosts[2]
	s.expectRequest(time.Second)
	slow.slowDown(graySlowness)
	if before := s.dialFor(10*time.Second, time.Second, requestPattern); countOffered(before, nearest) != len(before) {
		t.Fatalf("the nearest host got %d of %d dials, expected all", countOffered(before, nearest), len(before))
	}
	nearest.crash(stateExited)
	after := s.dialFor(5*time.Second, 20*time.Millisecond, requestPattern)
	// Early data that left before the ingress knew of the crash has an unknown outcome.
	if s.expectSuccess(after[5:]); countOffered(after, slow) > 0 {
		t.Errorf("the slow host got %d of %d dials, expected none", countOffered(after, slow), len(after))
	}
}

func TestDialsOfServiceWithOnlySlowHostsAreLateAndSucceed(t *testing.T) {
	for _, hostCount := range []int{1, 2} {
		s := newScript(t, func(s *script) {
			for range hostCount - 1 {
				s.addDevice("alpha", 4, 3)
			}
		})
		for _, host := range s.hosts {
			host.slowDown(graySlowness)
		}
		s.expectSuccess(s.dialFor(20*time.Second, 20*time.Millisecond, requestPattern))
	}
}

func TestDialsAndStreamsLeaveSlowHostingRouter(t *testing.T) {
	s := newScript(t)
	established := s.openStream(pattern{isKeptOpen: true, clientPeriod: 50 * time.Millisecond})
	slow := s.findHop(established, -1)
	slow.slowDown(graySlowness)
	s.dialFor(avoidanceTimeout, 20*time.Millisecond, requestPattern)
	established.hosts[0].longestDelay = 0
	later := s.dialFor(10*time.Second, 20*time.Millisecond, requestPattern)
	const limit = 100 * time.Millisecond
	if longest := slices.Max(s.expectSuccess(later)); longest > limit || established.hosts[0].longestDelay > limit {
		t.Errorf("a dial took %s and a write %s, expected at most %s", longest, established.hosts[0].longestDelay, limit)
	}
	if index := slices.IndexFunc(later, func(each *transfer) bool { return s.findHop(each, -1) == slow }); index >= 0 {
		t.Errorf("dial %d took the slow router", index)
	}
}

func TestOneStallOfHostChangesNoRank(t *testing.T) {
	s := newTwoHostScript(t, 4, 3)
	s.dialFor(time.Second, 20*time.Millisecond, requestPattern)
	s.host.pause()
	s.runFor(graySlowness.maxStall)
	s.host.resume()
	s.runFor(time.Second)
	after := s.dialFor(2*time.Second, 20*time.Millisecond, requestPattern)
	if s.expectSuccess(after); countOffered(after, s.host) < len(after)/3 {
		t.Errorf("the host got %d of %d dials after one stall, expected half", countOffered(after, s.host), len(after))
	}
}

func TestWeightDividesDialsWithinOneRank(t *testing.T) {
	s := newTwoHostScript(t, 4, 3)
	for _, weight := range []uint32{9, 1, 3} {
		s.commit(store.Put(&apiv1.HostSettings{Service: "alpha", Host: s.host.name, Weight: &weight}))
		s.runFor(2 * time.Second)
		dials := s.dialFor(5*time.Second, 10*time.Millisecond, requestPattern)
		s.expectSuccess(dials)
		if share, expected := float64(countOffered(dials, s.host))/float64(len(dials)), float64(weight)/float64(weight+1); math.Abs(share-expected) > 0.07 {
			t.Errorf("weight=%d beside the default got share=%.2f, expected %.2f", weight, share, expected)
		}
	}
}

func TestHealthyHostWithHigherCostReplacesSlowHost(t *testing.T) {
	const interval = 20 * time.Millisecond
	s := newTwoHostScript(t, 4, 3)
	s.commit(store.Put(&apiv1.HostSettings{Service: "alpha", Host: s.hosts[1].name, Cost: 1000}))
	s.runFor(2 * time.Second)
	undo := s.host.slowDown(graySlowness)
	s.dialFor(avoidanceTimeout, interval, requestPattern)
	during := s.dialFor(5*time.Second, interval, requestPattern)
	undo()
	s.runFor(25 * time.Second)
	after := s.dialFor(time.Second, interval, requestPattern)
	if s.expectSuccess(slices.Concat(during, after)); countOffered(during, s.host) > 0 || countOffered(after, s.hosts[1]) > 0 {
		t.Errorf("the slow host got %d dials, and the other %d after its recovery, expected none", countOffered(during, s.host), countOffered(after, s.hosts[1]))
	}
}

// The stalls are long enough for an avoidance and a hedge, and too short for the ingress to find the host silent.
func TestSlownessOutweighsCostAndNoPrecedence(t *testing.T) {
	const interval = 20 * time.Millisecond
	shortStalls := slowness{runningShare: 0.1, minStall: 90 * time.Millisecond, maxStall: 90 * time.Millisecond}
	for name, testCase := range map[string]struct {
		first, second apiv1.Precedence
		isReplaced    bool
	}{
		"cost":      {isReplaced: true},
		"preferred": {first: apiv1.Precedence_PRECEDENCE_PREFERRED},
		"standby":   {second: apiv1.Precedence_PRECEDENCE_STANDBY},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTwoHostScript(t, 4, 3)
			s.commit(store.Put(
				&apiv1.HostSettings{Service: "alpha", Host: s.host.name, Precedence: testCase.first},
				&apiv1.HostSettings{Service: "alpha", Host: s.hosts[1].name, Precedence: testCase.second, Cost: 1000}))
			s.runFor(2 * time.Second)
			undo := s.host.slowDown(shortStalls)
			first := s.dialFor(2*avoidanceTimeout, interval, pattern{requestSize: 64, replySize: 64})
			during := s.dialFor(5*time.Second, interval, requestPattern)
			if len(s.findRouter(3).listAvoidances()) == 0 {
				t.Fatal("avoidance_count=0, expected the slow host")
			}
			undo()
			s.runFor(25 * time.Second)
			after := s.dialFor(time.Second, interval, requestPattern)
			all := slices.Concat(first, during, after)
			if s.expectSuccess(all); !testCase.isReplaced && countOffered(all, s.hosts[1]) > 0 {
				t.Errorf("the host with the worse precedence got %d of %d dials, expected none", countOffered(all, s.hosts[1]), len(all))
			}
			if testCase.isReplaced && countOffered(during, s.host)+countOffered(after, s.hosts[1]) > 0 {
				t.Errorf("the slow host got %d dials, and the other %d after its recovery, expected none", countOffered(during, s.host), countOffered(after, s.hosts[1]))
			}
		})
	}
}

func TestHedgeGoesToNoWorsePrecedence(t *testing.T) {
	s := newTwoHostScript(t, 4, 3)
	s.commit(store.Put(&apiv1.HostSettings{Service: "alpha", Host: s.hosts[1].name, Precedence: apiv1.Precedence_PRECEDENCE_STANDBY}))
	s.runFor(2 * time.Second)
	s.expectRequest(time.Second)
	s.host.pause()
	dials := s.dialFor(120*time.Millisecond, 120*time.Millisecond, pattern{requestSize: 64, replySize: 64})
	s.host.resume()
	if s.expectSuccess(dials); countOffered(dials, s.hosts[1]) > 0 {
		t.Error("the standby got the dial, expected only the host that stalled")
	}
}

func TestRestartOfEgressSendsNoDialToSlowHost(t *testing.T) {
	s := newTwoHostScript(t, 4, 3)
	s.host.slowDown(graySlowness)
	s.dialFor(2*avoidanceTimeout, 20*time.Millisecond, requestPattern)
	var dials []*transfer
	for index := range 8 {
		egress := s.findRouter(3 + index%2)
		restartProcess(egress.process)
		s.waitUntil("the hosts bind", 20*time.Second, func() bool { return egress.node.Egress.TerminatorCount() == 2 })
		dials = append(dials, s.dialFor(6*time.Second, 20*time.Millisecond, requestPattern)...)
	}
	if s.expectSuccess(dials); countOffered(dials, s.host) > 0 {
		t.Errorf("the slow host got %d of %d dials, expected none", countOffered(dials, s.host), len(dials))
	}
}

func TestLateOpenIsHedgedUnlessItsDataIsExclusive(t *testing.T) {
	const stall, limit = 600 * time.Millisecond, 170 * time.Millisecond
	for name, testCase := range map[string]struct {
		shape    pattern
		isHedged bool
	}{
		"plain":      {pattern{requestSize: 256, replySize: 64}, true},
		"idempotent": {pattern{earlySize: 256, replySize: 64, isIdempotent: true}, true},
		"early":      {requestPattern, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTwoHostScript(t, 4, 3)
			s.commit(store.Put(&apiv1.HostSettings{Service: "alpha", Host: s.hosts[1].name, Cost: 10}))
			s.runFor(2 * time.Second)
			s.expectRequest(time.Second)
			s.host.pause()
			dials := s.dialFor(stall, stall, testCase.shape)
			s.host.resume()
			duration := s.expectSuccess(dials)[0]
			if isHedged := countOffered(dials, s.hosts[1]) == 1; isHedged != testCase.isHedged || isHedged && duration > limit {
				t.Errorf("is_hedged=%t and duration=%s, expected is_hedged=%t, and then at most %s", isHedged, duration, testCase.isHedged, limit)
			}
			s.runFor(time.Second)
			if count := s.findRouter(1).node.Ingress.Stats().CircuitCount; !dials[0].client.hasReadEOF || count > 0 {
				t.Errorf("has_read_eof=%t and circuit_count=%d, expected the reply, and no circuit of either attempt", dials[0].client.hasReadEOF, count)
			}
		})
	}
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	s := newTwoHostScript(t, 4, 3)
	// The hosts resume before the ingress finds them silent, so no dial leaves its listener.
	for _, host := range s.hosts {
		host.pause()
	}
	dials := s.dialFor(10*time.Millisecond, 100*time.Microsecond, pattern{replySize: 64})
	s.runFor(120 * time.Millisecond)
	for _, host := range s.hosts {
		host.resume()
	}
	s.expectSuccess(dials)
	if hedgeCount := countOffered(dials, s.hosts[0]) + countOffered(dials, s.hosts[1]) - len(dials); hedgeCount < 1 || hedgeCount > 4+len(dials)/25 {
		t.Errorf("hedge_count=%d for %d late dials, expected the burst of 4 and at most 4%% more", hedgeCount, len(dials))
	}
}

// The ingress must not take a long line for silence, and leave each host before its answer arrives.
func TestHostsOnLongLinesAreNeitherSlowNorSilent(t *testing.T) {
	const lineLatency = 150 * time.Millisecond
	s := newScript(t, func(s *script) {
		s.addDevice("alpha", 4, 3)
		for _, host := range s.hosts {
			host.lineLatency = lineLatency
		}
	})
	s.runFor(3 * time.Second)
	dials := s.dialFor(10*time.Second, time.Second, pattern{requestSize: 64, replySize: 64})
	longest, offeredCount := slices.Max(s.expectSuccess(dials)), countOffered(dials, s.hosts[0])+countOffered(dials, s.hosts[1])
	if limit := 2*(lineLatency+s.regionLatency) + 50*time.Millisecond; longest > limit || offeredCount > len(dials) {
		t.Errorf("%d dials took up to %s and %d streams, expected at most %s and one each", len(dials), longest, offeredCount, limit)
	}
	if reported := s.findRouter(3).listAvoidances(); len(reported) > 0 {
		t.Errorf("avoidances = %v, expected none", reported)
	}
}

// A host closes its connection to a router that has been silent for protocol.DeviceCloseTimeout, as its exit would.
func TestHostThatGivesUpOnSilentRoutersKeepsItsStreams(t *testing.T) {
	const silence, rebindDelay = protocol.DeviceCloseTimeout + 2*time.Second, 4 * time.Second
	for _, areRoutersStalled := range []bool{false, true} {
		s := newScript(t)
		opened := s.openStream(pattern{isKeptOpen: true, clientPeriod: time.Second})
		s.runFor(5 * time.Second)
		routers := s.listRouters(3, 4)
		heal := s.cut(routers, []*process{s.host.process}, true)
		if areRoutersStalled {
			for _, p := range routers {
				p.pause()
				s.schedule(silence, p.resume)
			}
		}
		s.runFor(silence + rebindDelay)
		heal()
		if s.runFor(5 * time.Second); !opened.client.isOpen() {
			t.Fatalf("are_routers_stalled=%t: the stream ended with %v, although its host is running", areRoutersStalled, opened.client.err)
		}
		s.expectDelivery(opened.client, time.Second)
	}
}

func TestRestartedEgressSoonFindsIdleSlowHost(t *testing.T) {
	s := newScript(t)
	s.host.slowDown(graySlowness)
	egress := s.findRouter(3)
	for range 12 {
		restartProcess(egress.process)
		s.waitUntil("the host binds", 20*time.Second, func() bool { return egress.node.Egress.TerminatorCount() > 0 })
		s.waitUntil("the egress finds the host slow", avoidanceTimeout, func() bool { return len(egress.listAvoidances()) > 0 })
	}
}

// The host answers the opens before the ingress has sent it their closes. A server that takes one connection at a time would wait for them.
func TestStreamsThatDialsHaveLeftEndWhenTheirHostResumes(t *testing.T) {
	s := newTwoHostScript(t, 4, 3)
	s.dialFor(time.Second, 20*time.Millisecond, requestPattern)
	s.host.pause()
	dials := s.dialFor(quotaSlowness.maxStall, 10*time.Millisecond, idlePattern)
	s.host.resume()
	s.expectSuccess(dials)
	if s.runFor(time.Second); countOffered(dials, s.host)+countOffered(dials, s.hosts[1]) == len(dials) {
		t.Fatal("no dial has reached both hosts, expected some")
	}
	for _, each := range dials {
		if len(each.hosts) == 2 && each.hosts[0].isOpen() == each.hosts[1].isOpen() {
			t.Errorf("stream %d has is_open=%t at both hosts 1s after the stall, expected it open at one", each.number, each.hosts[0].isOpen())
		}
	}
}

// One stall in 3 s is too few for an avoidance, and each is long enough for the ingress to find the host silent.
func TestRepeatedStallsSendNoDialToStandby(t *testing.T) {
	s := newTwoHostScript(t, 4, 3)
	s.commit(store.Put(&apiv1.HostSettings{Service: "alpha", Host: s.hosts[1].name, Precedence: apiv1.Precedence_PRECEDENCE_STANDBY}))
	s.runFor(2 * time.Second)
	var dials []*transfer
	for index := range 6 {
		s.host.pause()
		s.schedule(240*time.Millisecond, s.host.resume)
		if started := s.dialFor(3*time.Second, 20*time.Millisecond, requestPattern); index > 0 {
			dials = append(dials, started...)
		}
	}
	if s.expectSuccess(dials); countOffered(dials, s.hosts[1]) > 0 {
		t.Errorf("the standby got %d of %d dials after the first stall, expected none", countOffered(dials, s.hosts[1]), len(dials))
	}
	s.host.crash(stateSilent)
	s.dialFor(2*time.Second, 20*time.Millisecond, pattern{requestSize: 64, replySize: 64})
	s.expectRequest(100 * time.Millisecond)
}

// The egresses' reports have no version and no round trip, as those of v0.4.1.
func TestHostsOnLongLinesBehindPreviousReleaseAreSilentOnlyOnce(t *testing.T) {
	s := newScript(t, func(s *script) {
		s.addDevice("alpha", 4, 3)
		for _, host := range s.hosts {
			host.lineLatency = 100 * time.Millisecond
		}
		for _, egress := range s.listRouters(3, 4) {
			egress.filter = func(conn *connection, sent frame) {
				isToController := slices.ContainsFunc(s.controllers, func(c *controller) bool { return c.process == conn.peer.owner })
				if message := new(wirev1.RouterMessage); isToController && message.UnmarshalVT(sent.payload) == nil && message.GetPresence() != nil {
					message.GetPresence().Version = 0
					for _, presence := range message.GetPresence().Terminators {
						presence.Version, presence.HostRoundTripMs = 0, 0
					}
					sent.payload = encode(message)
				}
				conn.queue(sent)
			}
		}
	})
	shape := pattern{requestSize: 64, replySize: 64}
	s.runFor(3 * time.Second)
	s.dialFor(4*time.Second, time.Second, shape)
	dials := s.dialFor(12*time.Second, time.Second, shape)
	const limit = 300 * time.Millisecond
	if longest := slices.Max(s.expectSuccess(dials)); longest > limit {
		t.Errorf("a dial took %s, expected at most %s", longest, limit)
	}
}
