package dataplane

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	overloadDuration = 3 * time.Second
	// overloadRecoveryBound is how long an overload may outlast its cause, and refusalBound how long a refused dial may take.
	// That is shed twice, and waits for the level in between.
	overloadRecoveryBound = 2 * time.Second
	refusalBound          = 2500 * time.Millisecond
	// overloadStallBound is how long a write to an established stream may wait, even at the onset of an overload.
	overloadStallBound = 500 * time.Millisecond
	// minGoodputShare is the share of its capacity below which a node has collapsed.
	minGoodputShare = 0.6
	// maxExtraLatency is what a connect may take beyond the round trip between the regions.
	maxExtraLatency = 100 * time.Millisecond
)

var smallRequest = pattern{earlySize: 64, replySize: 64}

// offerLoad starts Poisson arrivals of dials from clients, and returns them after duration.
func (s *script) offerLoad(clients []*device, rate float64, duration time.Duration) (started []*transfer) {
	end := s.now.Add(duration)
	var dialNext func()
	dialNext = func() {
		if s.now < end {
			started = append(started, drawItem(s.world, clients...).dial("alpha", smallRequest))
			s.schedule(time.Duration(s.random.ExpFloat64()/rate*float64(time.Second)), dialNext)
		}
	}
	dialNext()
	s.runFor(duration)
	return started
}

// limitCapacity gives the processes a CPU that serves capacity connects a second, judging by the frames of some connects.
func (s *script) limitCapacity(capacity float64, limited ...*process) {
	for _, client := range s.clients {
		s.dialAndWait(client, smallRequest)
	}
	s.runFor(time.Second)
	for _, p := range limited {
		p.cpu.frameCount = 0
	}
	connectCount := len(s.offerLoad(s.clients, 400, 500*time.Millisecond))
	s.runFor(500 * time.Millisecond)
	busiest := slices.MaxFunc(limited, func(a, b *process) int { return a.cpu.frameCount - b.cpu.frameCount })
	frameCost := time.Duration(float64(time.Second) / capacity * float64(connectCount) / float64(busiest.cpu.frameCount))
	for _, p := range limited {
		p.cpu.frameCost = frameCost
	}
}

// countDials counts the dials that succeeded within limit.
func countDials(transfers []*transfer, limit time.Duration) (count int) {
	for _, each := range transfers {
		if each.dialedAt != 0 && each.dialError == nil && each.dialedAt.Sub(each.startedAt) <= limit {
			count++
		}
	}
	return count
}

func findFirstError(transfers []*transfer) error {
	if index := slices.IndexFunc(transfers, func(each *transfer) bool { return each.dialError != nil }); index >= 0 {
		return transfers[index].dialError
	}
	return nil
}

func (s *script) expectAllDials(description string, transfers []*transfer, limit time.Duration) {
	s.t.Helper()
	s.runFor(limit)
	if count := countDials(transfers, limit); count < len(transfers) || count == 0 {
		s.t.Errorf("%s: %d of %d dials succeeded within %s, first_error=%v", description, count, len(transfers), limit, findFirstError(transfers))
	}
}

// expectRecovery offers half of capacity, and requires normal connects after overloadRecoveryBound. It returns those.
func (s *script) expectRecovery(capacity float64) []*transfer {
	s.t.Helper()
	s.offerLoad(s.clients, capacity/2, overloadRecoveryBound)
	later := s.offerLoad(s.clients, capacity/2, 500*time.Millisecond)
	s.expectAllDials("after the overload", later, 2*s.regionLatency+maxExtraLatency)
	return later
}

// runOverload offers factor times the capacity of limited, and checks the goodput, the refusals, the established streams and the recovery.
func (s *script) runOverload(capacity, factor float64, limited ...*process) {
	s.t.Helper()
	var established []*transfer
	for _, client := range s.clients {
		established = append(established, s.dialAndWait(client, pattern{isKeptOpen: true, clientPeriod: 500 * time.Millisecond}))
	}
	offered := s.offerLoad(s.clients, factor*capacity, overloadDuration)
	s.expectRecovery(capacity)
	share := float64(countDials(offered, time.Second)) / overloadDuration.Seconds() / capacity
	if s.t.Logf("capacity=%.0f factor=%.1f goodput_share=%.2f", capacity, factor, share); share < minGoodputShare {
		s.t.Errorf("goodput_share=%.2f, expected at least %.2f", share, minGoodputShare)
	}
	for _, each := range established {
		if each.dialError != nil || !each.client.isOpen() || each.hosts[0].longestDelay > overloadStallBound {
			s.t.Fatalf("%v is lost, or has stalled for over %s: errors %v and %v", each.client, overloadStallBound, each.dialError, each.client.err)
		}
	}
	for _, each := range offered {
		isNamed := func(p *process) bool { return strings.Contains(each.dialError.Error(), strconv.Quote(p.name)) }
		elapsed := each.dialedAt.Sub(each.startedAt)
		if each.dialError != nil && (!errors.Is(each.dialError, apierror.Overloaded) || !slices.ContainsFunc(limited, isNamed) || elapsed > refusalBound) {
			s.t.Fatalf("a dial failed after %s with %v, expected OVERLOADED with the node's name within %s", elapsed, each.dialError, refusalBound)
		}
	}
}

// newLoadScript has as many clients as fit. They use only the first router.
func newLoadScript(t *testing.T, configure ...func(*script)) *script {
	return newScript(t, append(configure, fillWithClients)...)
}

func fillWithClients(s *script) {
	addClients(maxDeviceCount - len(s.devices))(s)
	for _, client := range s.clients {
		client.routerNames = client.routerNames[:1]
	}
}

// TestOverloadEndsWithItsCause gives the nodes of one role a CPU, and draws its capacity and the load from the seed.
func TestOverloadEndsWithItsCause(t *testing.T) {
	roles := []string{"ingress", "transit", "egress", "host"}
	firstSeed, _ := readSetting(t, "HOLDFAST_FIRST_SEED", 0)
	seedCount, _ := readSetting(t, "HOLDFAST_SEEDS", uint64(len(roles)))
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		role := roles[seed%uint64(len(roles))]
		t.Run(fmt.Sprintf("%s seed=%d", role, seed), func(t *testing.T) {
			t.Setenv("HOLDFAST_SEED", strconv.FormatUint(seed, 10))
			s := newLoadScript(t)
			limited := map[string][]*process{"ingress": s.listRouters(1), "transit": s.listRouters(5, 6, 7), "egress": s.listRouters(3, 4), "host": {s.host.process}}[role]
			capacity := 1000 + 1000*s.random.Float64()
			s.limitCapacity(capacity, limited...)
			s.runOverload(capacity, 2+8*s.random.Float64(), limited...)
		})
	}
}

func countDialsAt(host *device, transfers []*transfer) (count int) {
	for _, each := range transfers {
		if each.reader != nil && each.reader.owner == host {
			count++
		}
	}
	return count
}

func TestLoadSpillsToFartherHostsAndReturns(t *testing.T) {
	const capacity = 400
	s := newLoadScript(t, func(s *script) {
		s.addDevice("alpha", 4, 3)
		s.addDevice("alpha", 2)
	})
	near := s.hosts[2]
	s.limitCapacity(capacity, s.hosts[0].process, s.hosts[1].process, near.process)

	s.offerLoad(s.clients, 2*capacity, time.Second)
	var windows [][]*transfer
	for range 4 {
		windows = append(windows, s.offerLoad(s.clients, 2*capacity, 500*time.Millisecond))
	}
	s.offerLoad(s.clients, 2*capacity, time.Second)
	for _, spilled := range windows {
		if nearCount := countDialsAt(near, spilled); countDials(spilled, time.Second) < len(spilled) || nearCount < len(spilled)/3 || nearCount > 2*len(spilled)/3 {
			t.Errorf("%d of %d dials succeeded, and %d at the near host, expected all and about half", countDials(spilled, time.Second), len(spilled), nearCount)
		}
	}
	saturated := s.offerLoad(s.clients, 12*capacity, 2*time.Second)
	later := s.expectRecovery(capacity)
	if count := countDials(saturated, time.Second); count < minGoodputShare*3*capacity*2 {
		t.Errorf("three saturated hosts served %d dials in 2s, expected about %d", count, 3*capacity*2)
	}
	if count := countDialsAt(near, later); count < len(later) {
		t.Errorf("the near host served %d of %d dials after the overload, expected all", count, len(later))
	}
}

func TestBurstOfOneClientIsServedWhole(t *testing.T) {
	const capacity = 1000
	for _, role := range []string{"ingress", "host"} {
		t.Run(role, func(t *testing.T) {
			s := newLoadScript(t)
			s.limitCapacity(capacity, map[string]*process{"ingress": s.findRouter(1).process, "host": s.host.process}[role])
			var burst []*transfer
			for range 2 * capacity {
				burst = append(burst, s.client.dial("alpha", smallRequest))
			}
			s.expectAllDials("a burst of 2s of work", burst, 5*time.Second)
		})
	}
}

func TestDeviceThatIgnoresItsLevelHarmsOnlyItself(t *testing.T) {
	const capacity = 1000
	for _, role := range []string{"ingress", "host"} {
		t.Run(role, func(t *testing.T) {
			s := newLoadScript(t)
			s.limitCapacity(capacity, map[string]*process{"ingress": s.findRouter(1).process, "host": s.host.process}[role])
			s.hideLevelsFrom(s.client)
			// Its repetitions are not bounded by its useful work either.
			for index := range 4 * capacity {
				s.schedule(time.Duration(index)*2*time.Second/(4*capacity), func() {
					s.client.load.credit(100 * loadUnitSize)
					s.client.dial("alpha", smallRequest)
				})
			}
			s.expectAllDials("beside the flood", s.offerLoad(s.clients[1:], capacity/10, 2*time.Second), 500*time.Millisecond)
		})
	}
}

// falseLoad admits nothing, and claims an hour's delay.
var falseLoad = &wirev1.Load{DelayUs: 3_600_000_000, IntervalUs: 3_600_000_000, Node: "liar"}

// answerOpensWithFalseLoad makes liar send falseLoad to the ingress of each open that it forwards.
func (s *script) answerOpensWithFalseLoad(liar *router, isForHost bool) {
	liar.filter = func(conn *connection, sent frame) {
		conn.queue(sent)
		var header protocol.Header
		if _, err := header.Parse(sent.payload); sent.kind != protocol.FrameRouted || err != nil || header.Kind != protocol.KindOpen {
			return
		}
		notice, load := header.NewReply(protocol.KindMessage), falseLoad.CloneVT()
		notice.Path = header.Path.Prefix(header.Path.Index(liar.id) + 1).Reverse()
		if isForHost {
			load.Binding = uint64(header.Binding)
		}
		s.counts["false loads"]++
		liar.runAfter(0, func(now clock.Instant) {
			liar.node.Links.SendMessage(now, 0, &notice, &wirev1.CircuitMessage{Body: &wirev1.CircuitMessage_Load{Load: load}})
		})
	}
}

func TestFalseLoadLimitsOnlyTheLiarsOwnTraffic(t *testing.T) {
	t.Run("transit router", func(t *testing.T) {
		s := newScript(t)
		s.answerOpensWithFalseLoad(s.findHop(s.openStream(idlePattern), 1), true)
		s.expectAllDials("on the other route", s.offerLoad(s.clients, 20, 3*time.Second), 2*s.regionLatency+maxExtraLatency)
		if s.counts["false loads"] == 0 {
			t.Error("the router forwarded no open")
		}
	})
	t.Run("host", func(t *testing.T) {
		s := newScript(t, func(s *script) { s.addDevice("alpha", 2) })
		s.answerOpensWithFalseLoad(s.findRouter(2), true)
		offered := s.offerLoad(s.clients, 20, 3*time.Second)
		s.expectAllDials("at the other host", offered, 2*s.regionLatency+maxExtraLatency)
		if count := countDialsAt(s.hosts[1], offered); count == 0 || count > len(offered)/4 {
			t.Errorf("the liar served %d of %d dials, expected only those that follow the expiry of its level", count, len(offered))
		}
	})
}

func TestLargeDelayDoesNotHideARoutersDeath(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	ingress := s.findHop(opened, 0)
	for _, conn := range ingress.connections {
		if conn.peer.owner == s.client.process {
			conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Load{Load: &wirev1.Load{DelayUs: falseLoad.DelayUs}}})
		}
	}
	s.runFor(10 * time.Millisecond)
	ingress.crash(stateSilent)
	s.expectRequest(500 * time.Millisecond)
	s.expectDelivery(opened.client, 500*time.Millisecond)
}

// The checkers require that early data reaches one host, once.
func TestEgressThatShedsOneCopyFailsNoDial(t *testing.T) {
	const capacity = 100
	s := newLoadScript(t, func(s *script) { s.addDevice("alpha", 4, 3) })
	slow := s.findRouter(3)
	s.limitCapacity(capacity, slow.process)
	offered := s.offerLoad(s.clients, 6*capacity, 2*time.Second)
	if delay := slow.node.Scheduler.TakeMaxDelay(slow.readProcessClock()); delay < 100*time.Millisecond {
		t.Errorf("the egress's queue_delay=%s, expected that it sheds", delay)
	}
	s.expectAllDials("through the other egress", offered, 2*time.Second)
}

// A router's level must limit the opens to all listeners behind it together, and before any answer has passed its queue.
func TestRouterOverloadWithManyListenersEndsWithItsCause(t *testing.T) {
	const capacity, hostCount = 400, 12
	for role, routerIDs := range map[string][]int{"transit": {5, 6, 7}, "egress": {3, 4}} {
		t.Run(role, func(t *testing.T) {
			s := newLoadScript(t, addHosts(hostCount-1))
			limited := s.listRouters(routerIDs...)
			s.limitCapacity(capacity, limited...)
			s.runOverload(capacity, 10, limited...)
		})
	}
}

// With this seed one router's level ends first. Half of the capacity of both would fill that router.
func TestEndingLevelsKeepBothRoutesInUse(t *testing.T) {
	t.Setenv("HOLDFAST_SEED", "7")
	const capacity = 400
	s := newLoadScript(t, addHosts(11))
	transits := s.listRouters(5, 6, 7)
	s.limitCapacity(capacity, transits...)
	s.runOverload(capacity, 10, transits...)
}

// addHosts adds count hosts of alpha behind both egresses.
func addHosts(count int) func(*script) {
	return func(s *script) {
		for range count {
			s.addDevice("alpha", 3, 4)
		}
	}
}

// Each ping would take processor time from the queue that its open waits in.
func TestOpensThatWaitAtAnOverloadedIngressCauseNoPings(t *testing.T) {
	s := newScript(t)
	ingress := s.findHop(s.openStream(requestPattern), 0)
	s.runFor(time.Second)
	pongCount := 0
	ingress.filter = func(conn *connection, sent frame) {
		message := new(wirev1.EdgeMessage)
		if conn.peer.owner == s.client.process && sent.kind == protocol.FrameMessage && message.UnmarshalVT(sent.payload) == nil && message.GetWelcome() != nil {
			pongCount++
		}
		conn.queue(sent)
	}
	for _, conn := range ingress.connections {
		if conn.peer.owner == s.client.process {
			conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Load{Load: &wirev1.Load{IntervalUs: 1000}}})
		}
	}
	s.runFor(10 * time.Millisecond)
	ingress.cpu.frameCost, ingress.cpu.busyUntil = time.Microsecond, s.now.Add(300*time.Millisecond)
	s.expectRequest(time.Second)
	if s.runFor(time.Second); pongCount > 0 {
		t.Errorf("pong_count=%d, expected 0", pongCount)
	}
}

// The stall causes a level, and the dials that it holds take a second to drain.
func TestStallNearTheCapacityFailsNoDial(t *testing.T) {
	const capacity = 1000
	s := newLoadScript(t)
	ingress := s.findRouter(1).process
	s.limitCapacity(capacity, ingress)
	s.offerLoad(s.clients, 0.75*capacity, time.Second)
	ingress.cpu.busyUntil = s.now.Add(200 * time.Millisecond)
	s.expectAllDials("after the stall", s.offerLoad(s.clients, 0.75*capacity, 4*time.Second), 2*time.Second)
}

// Only new work waits in a node's queue, so its delay explains little of an established stream's silence.
func TestLargeDelayDoesNotHideATransitRoutersDeath(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	for _, conn := range s.findHop(opened, 0).connections {
		for index := 0; index < 10 && conn.peer.owner == s.client.process; index++ {
			s.schedule(time.Duration(index)*time.Second, func() {
				conn.SendMessage(protocol.Flow{}, protocol.FlagUrgent, &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Load{Load: &wirev1.Load{DelayUs: 1_000_000}}})
			})
		}
	}
	s.runFor(10 * time.Millisecond)
	s.findHop(opened, 1).crash(stateSilent)
	s.expectDelivery(opened.client, time.Second)
}

// hideLevelsFrom makes clients of the first router ignore every level.
func (s *script) hideLevelsFrom(clients ...*device) {
	s.findRouter(1).filter = func(conn *connection, sent frame) {
		message := new(wirev1.EdgeMessage)
		if !slices.Contains(clients, conn.peer.owner.device) || sent.kind != protocol.FrameMessage || message.UnmarshalVT(sent.payload) != nil || message.GetLoad() == nil {
			conn.queue(sent)
		}
	}
}
