package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// While the egress is down, the ingress collects hints against its links. The egress has only one,
// so a hint that outlives the restart leaves it without a route.
func TestRestartedEgressCarriesOpensAgain(t *testing.T) {
	for _, id := range []int{3, 4} {
		for _, requestCount := range []int{2, 10, 20} {
			t.Run(fmt.Sprintf("egress=%d request_count=%d", id, requestCount), func(t *testing.T) {
				s := newScript(t)
				for _, transit := range s.routers[5:] {
					s.cut(s.listRouters(id), []*process{transit.process}, false)
				}
				s.runFor(15 * time.Second)
				s.expectRequest(time.Second)
				s.findRouter(id).crash(stateExited)
				for range requestCount {
					s.client.dial("alpha", requestPattern)
					s.runFor(100 * time.Millisecond)
				}
				s.findRouter(id).restart()
				s.runFor(time.Second)
				// The other copy of the open is late, so the host answers through the restarted egress if that has a route.
				s.findCondition(s.findRouter(3+4-id).process, s.host.process).queueDelay = 200 * time.Millisecond
				opened := s.openStream(requestPattern)
				s.waitUntil("the reply arrives", time.Second, func() bool { return opened.client.hasReadEOF })
				if s.findHop(opened, -1) != s.findRouter(id) {
					t.Errorf("path = %v, expected the restarted egress", opened.channel.Route().Path.IDs())
				}
			})
		}
	}
}

// In a large cluster the news of the egress's links takes up to protocol.StatusInterval, so the route must outlast the outage.
func TestRestartedEgressNeedsNoNewRoute(t *testing.T) {
	for seed := range 10 {
		t.Setenv("HOLDFAST_SEED", fmt.Sprint(seed))
		s := newScript(t, func(s *script) { s.isLargeCluster = true })
		s.expectRequest(time.Second)
		s.runFor(5*time.Second + s.drawDuration(0, time.Second))
		egress := s.findRouter(3)
		egress.crash(stateExited)
		s.client.dial("alpha", requestPattern)
		s.runFor(2 * time.Second)
		egress.restart()
		restartedAt := s.now
		hasUsedEgress := func(each *transfer) bool {
			return each.startedAt >= restartedAt && each.channel != nil && s.findHop(each, -1) == egress
		}
		for !slices.ContainsFunc(s.transfers, hasUsedEgress) {
			if elapsed := s.now.Sub(restartedAt); elapsed > 200*time.Millisecond {
				t.Fatalf("seed=%d: no reply has crossed the egress %s after its start", seed, elapsed)
			}
			for _, route := range []protocol.Route{protocol.RouteFirst, protocol.RouteSecond} {
				s.client.dial("alpha", pattern{earlySize: 256, replySize: 1000, onlyRoute: &route})
			}
			s.runFor(25 * time.Millisecond)
		}
	}
}

// Routes that were chosen while transit routers were down work, and are fast, but depend on one router or one region.
func TestRoutesRegainRedundancyAfterReturn(t *testing.T) {
	for name, testCase := range map[string]struct{ absent, lost []int }{
		"one router": {absent: []int{6, 7, 8}, lost: []int{5}},
		"one region": {absent: []int{7, 8}, lost: []int{5, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFireScript(t)
			f.crash(f.host.process)
			f.crash(f.listRouters(testCase.absent...)...)
			f.runFor(30 * time.Second)
			opened := f.openStream(idlePattern)
			for _, absent := range f.listRouters(testCase.absent...) {
				absent.restart()
			}
			f.runFor(15 * time.Second)
			f.crashControllers()
			f.crash(f.listRouters(testCase.lost...)...)
			f.expectRequest(300 * time.Millisecond)
			f.expectDelivery(opened.client, 600*time.Millisecond)
		})
	}
}

// The routes that the host has learned from the open still work when the ingress replaces them, and its next audit is not yet due.
func TestIdleHostLearnsOfBetterRoutes(t *testing.T) {
	f := newFireScript(t)
	f.crash(append(f.listRouters(7, 8), f.host.process)...)
	f.runFor(time.Minute)
	opened := f.openStream(idlePattern)
	for _, absent := range f.listRouters(7, 8) {
		absent.restart()
	}
	f.runFor(14 * time.Second)
	f.crashControllers()
	f.crash(f.listRouters(5, 6)...)
	f.expectDelivery(opened.hosts[0], time.Second)
}

// A controller holds its routers' connections while it replays its log.
func TestStartingControllerAnnouncesNoEarlierChange(t *testing.T) {
	for seed := range 5 {
		t.Setenv("HOLDFAST_SEED", fmt.Sprint(seed))
		f := newFireScript(t, func(s *script) { s.isLargeCluster = true })
		returned := f.controllers[0]
		f.crash(returned.process, f.nearHost.process)
		f.runFor(40 * time.Second)
		returned.restart()
		var held []func(now clock.Instant)
		returned.accept = func(_ clock.Instant, conn *connection) {
			held = append(held, func(now clock.Instant) { returned.acceptRouter(now, conn) })
			conn.handleFrame = func(_ clock.Instant, received frame) {
				held = append(held, func(now clock.Instant) { conn.handleFrame(now, received) })
			}
		}
		changeCount := 0
		returned.filter = func(conn *connection, sent frame) {
			message := new(wirev1.ControllerMessage)
			check(message.UnmarshalVT(sent.payload))
			changeCount += len(message.GetStatus().GetChanges().GetPresence())
			conn.queue(sent)
		}
		f.waitUntil("every router connects", 4*time.Second, func() bool { return len(returned.connections) == len(f.routers) })
		f.nearHost.restart()
		f.runFor(500 * time.Millisecond)
		for _, step := range held {
			returned.runStep(step)
		}
		if f.runFor(5 * time.Second); changeCount != 0 {
			t.Errorf("seed=%d: change_count=%d, expected 0", seed, changeCount)
		}
	}
}
