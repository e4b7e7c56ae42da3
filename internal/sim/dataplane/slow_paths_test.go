package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const (
	// reactionTime is the time from a gray fault after which no request or write may be late. It includes the last stall before the verdict.
	reactionTime = 5 * time.Second
	// timelyLatency is well above the longest path without a fault, and below a retransmission timeout plus the shortest.
	timelyLatency = 150 * time.Millisecond
)

// pathLoad is a site's traffic: the first client dials 20 times a second and has a stream, and each other client dials once a second.
type pathLoad struct {
	*script
	stream *transfer
}

func newPathLoad(t *testing.T) *pathLoad {
	l := &pathLoad{script: newScript(t, addClients(2))}
	l.start()
	return l
}

func (l *pathLoad) start() {
	l.stream = l.openStream(pattern{isKeptOpen: true, clientPeriod: 100 * time.Millisecond, hostPeriod: 100 * time.Millisecond})
	l.waitUntil("the host reads", time.Second, func() bool { return l.stream.reader != nil })
	l.measure(5 * time.Second)
}

// measure runs the load for duration, and returns the time that each request took and the longest delay of the stream.
// A request that has not ended counts with its age.
func (l *pathLoad) measure(duration time.Duration) (latencies []time.Duration, streamDelay time.Duration) {
	const step = 5 * time.Millisecond
	var pending []*transfer
	l.stream.client.longestDelay, l.stream.reader.longestDelay = 0, 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		for index, client := range l.clients {
			if elapsed%time.Second == 0 || index == 0 && elapsed%(50*time.Millisecond) == 0 {
				pending = append(pending, client.dial("alpha", requestPattern))
			}
		}
		l.runFor(step)
		pending = slices.DeleteFunc(pending, func(request *transfer) bool {
			if request.client.hasReadEOF {
				latencies = append(latencies, l.now.Sub(request.startedAt))
			}
			return request.client.hasReadEOF
		})
	}
	for _, request := range pending {
		latencies = append(latencies, l.now.Sub(request.startedAt))
	}
	return latencies, max(l.stream.client.longestDelay, l.stream.reader.longestDelay)
}

func (l *pathLoad) expectTimely(duration time.Duration) {
	l.t.Helper()
	latencies, streamDelay := l.measure(duration)
	if longest := slices.Max(latencies); longest > timelyLatency || streamDelay > timelyLatency {
		l.t.Errorf("the longest of %d requests took %s and a write %s, expected at most %s", len(latencies), longest, streamDelay, timelyLatency)
	}
}

func (l *pathLoad) listTransitRouters() []*process {
	return l.listProcesses(func(p *process) bool { return p.router != nil && p.router.isTransit() })
}

// grayPathFaults each leave a healthy alternative.
var grayPathFaults = map[string]func(l *pathLoad) (undo func()){
	"slow ingress": func(l *pathLoad) func() { return l.findRouter(1).slowDown(graySlowness) },
	"slow transit": func(l *pathLoad) func() { return l.findHop(l.stream, 1).slowDown(graySlowness) },
	"slow egress":  func(l *pathLoad) func() { return l.findHop(l.stream, -1).slowDown(graySlowness) },
	"lossy uplinks of the ingress": func(l *pathLoad) func() {
		return l.findRouter(1).losePackets(0.2, l.listProcesses(func(p *process) bool { return !isDevice(p) }))
	},
	"lossy uplinks of the egress": func(l *pathLoad) func() { return l.findHop(l.stream, -1).losePackets(0.2, l.listTransitRouters()) },
	"lossy first link": func(l *pathLoad) func() {
		return l.findRouter(1).losePackets(0.2, []*process{l.findHop(l.stream, 1).process})
	},
	"lossy last link": func(l *pathLoad) func() {
		return l.findHop(l.stream, -1).losePackets(0.2, []*process{l.findHop(l.stream, -2).process})
	},
}

func TestDialsAndStreamsLeaveSlowPath(t *testing.T) {
	for name, startFault := range grayPathFaults {
		for suffix, hasController := range map[string]bool{"": true, " with no controller": false} {
			t.Run(name+suffix, func(t *testing.T) {
				l := newPathLoad(t)
				if !hasController {
					l.crashControllers()
					l.measure(10 * time.Second)
				}
				startFault(l)
				l.measure(reactionTime)
				l.expectTimely(20 * time.Second)
			})
		}
	}
}

func TestTrafficReturnsGraduallyToRecoveredIngress(t *testing.T) {
	l := &pathLoad{script: newScript(t, addClients(15))}
	countAtFirstRouter := func() (count int) {
		for _, client := range l.clients {
			if client.machine.Router() == l.findRouter(1).name {
				count++
			}
		}
		return count
	}
	l.openIdleStreams(1)
	undo := l.findRouter(1).slowDown(graySlowness)
	l.waitUntil("every idle client leaves", reactionTime, func() bool { return countAtFirstRouter() == 0 })
	undo()
	l.waitUntil("a client returns", time.Minute, func() bool { return countAtFirstRouter() > 0 })
	if spread := l.waitUntil("every client returns", time.Minute, func() bool { return countAtFirstRouter() == len(l.clients) }); spread < 3*time.Second {
		t.Errorf("all clients returned within %s, expected a gradual return", spread)
	}
}

func TestRecoveredTransitRouterGetsItsOpensBack(t *testing.T) {
	l := newPathLoad(t)
	transit := l.findHop(l.stream, 1)
	countForwarded := func(duration time.Duration) uint64 {
		before := transit.node.Links.ForwardedCount()
		l.measure(duration)
		return transit.node.Links.ForwardedCount() - before
	}
	healthyCount := countForwarded(10 * time.Second)
	undo := transit.slowDown(graySlowness)
	l.measure(reactionTime)
	if slowCount := countForwarded(10 * time.Second); slowCount > healthyCount/100 {
		t.Errorf("the slow router forwarded %d frames, expected at most a hundredth of %d", slowCount, healthyCount)
	}
	undo()
	l.measure(time.Minute)
	if recoveredCount := countForwarded(10 * time.Second); recoveredCount < healthyCount/4 {
		t.Errorf("the recovered router forwarded %d frames, and %d before the fault", recoveredCount, healthyCount)
	}
}

// Routers on one machine stall together, and find that out a moment apart.
func TestRoutersThatStallTogetherMoveNoClient(t *testing.T) {
	newPathLoad(t).expectNoMoveInSharedStalls()
}

// Each of many clients tests the idle standby at another moment, and some find it between two stalls.
func TestRoutersThatStallTogetherMoveNoneOfManyClients(t *testing.T) {
	for seed := range 4 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Setenv("HOLDFAST_SEED", fmt.Sprint(seed))
			l := &pathLoad{script: newScript(t, addClients(40))}
			l.start()
			l.expectNoMoveInSharedStalls()
		})
	}
}

func (l *pathLoad) expectNoMoveInSharedStalls() {
	t := l.t
	for range 100 {
		first, second := l.findRouter(1), l.findRouter(2)
		first.pause()
		second.pause()
		// A device leaves a router that is silent for longer, as it would a dead one.
		l.runFor(95 * time.Millisecond)
		first.resume()
		second.resume()
		l.measure(10 * time.Millisecond)
	}
	if l.findRouter(1).node.DelayMs == 0 {
		t.Fatal("the ingress does not report its stalls")
	}
	l.measure(30 * time.Second)
	for _, client := range l.clients {
		if count := client.machine.Stats().IngressChanges; count > 0 {
			t.Errorf("%s changed its ingress %d times, expected none", client.name, count)
		}
	}
}

func TestSolePathThatIsSlowIsStillUsed(t *testing.T) {
	var unused *device
	s := newScript(t, func(s *script) { unused, s.client, s.host = s.host, s.addDevice("", 1), s.addDevice("alpha", 3) })
	unused.crash(stateExited)
	s.runFor(10 * time.Second)
	s.findRouter(1).slowDown(graySlowness)
	s.findRouter(3).slowDown(graySlowness)
	for range 30 {
		s.expectRequest(5 * time.Second)
	}
}

func TestLoginsLeaveSlowController(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.getNearestController().slowDown(graySlowness)
	s.runFor(reactionTime)
	for range 20 {
		s.client.crash(stateExited)
		s.runFor(330 * time.Millisecond)
		s.client.restart()
		s.expectRequest(timelyLatency)
	}
}

func TestHostReplacesSlowHostingRouter(t *testing.T) {
	var unused *device
	l := &pathLoad{script: newScript(t, func(s *script) { unused, s.host = s.host, s.addDevice("alpha", 3, 4, 2) })}
	unused.crash(stateExited)
	l.runFor(20 * time.Second)
	l.start()
	l.findRouter(3).slowDown(graySlowness)
	l.measure(2 * reactionTime)
	if count := l.findRouter(2).node.Egress.TerminatorCount(); count != 1 {
		t.Errorf("the host's third router has terminator_count=%d, expected 1", count)
	}
	l.findRouter(4).crash(stateSilent)
	l.measure(time.Second)
	l.expectTimely(10 * time.Second)
}

// Keepalives alone would end the avoidance only after minutes.
func TestClientReturnsToRouterWhoseConnectionWasLossy(t *testing.T) {
	l := newPathLoad(t)
	first := l.findRouter(1)
	undo := first.losePackets(0.3, l.listProcesses(isDevice))
	l.measure(20 * time.Second)
	if l.client.machine.Router() == first.name {
		t.Fatal("the client has not left")
	}
	undo()
	l.waitUntil("the client returns", time.Minute, func() bool { return l.client.machine.Router() == first.name })
}

func TestCircuitsOfDeadOwnerGoToSurvivorThatIsNotSlow(t *testing.T) {
	for index := range controllerCount - 1 {
		s := newScript(t)
		ingress := s.findHop(s.openStream(idlePattern), 0)
		s.runFor(time.Second)
		ownerID := ingress.records.owner
		owner := s.controllers[ownerID-1]
		survivors := slices.DeleteFunc(slices.Clone(s.controllers), func(c *controller) bool { return c == owner })
		survivors[index].slowDown(graySlowness)
		s.runFor(reactionTime)
		owner.crash(stateSilent)
		s.waitUntil("another controller owns the circuit", 2*time.Second, func() bool { return ingress.records.owner != ownerID })
		if successor := s.controllers[ingress.records.owner-1]; successor == survivors[index] {
			t.Errorf("the owner is %s, which is slow", successor.name)
		}
	}
}

// The avoided egress is on time again just before the other dies, so any further delay is that of the avoidance.
func TestOpensTakeAvoidedRouteWhenOtherDies(t *testing.T) {
	l := newPathLoad(t)
	undo := l.findHop(l.stream, -1).slowDown(graySlowness)
	l.measure(2 * reactionTime)
	undo()
	l.measure(time.Second)
	l.findHop(l.stream, -1).crash(stateSilent)
	latencies, _ := l.measure(3 * time.Second)
	late := slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency <= timelyLatency })
	// Only those are late that leave in the first round trip on the dead route, or on its replacement.
	if len(late) > 10 {
		t.Errorf("%d of 66 requests took over %s, expected at most 10", len(late), timelyLatency)
	}
}
