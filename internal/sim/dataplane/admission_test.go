package dataplane

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// The only host, and the only ingress, have capacity, and deliver late.
func TestLatenessRefusesNoDial(t *testing.T) {
	faults := map[string]func(*script) (undo func()){
		"host runs 80ms of 800ms": func(s *script) func() {
			return s.host.slowDown(slowness{runningShare: 0.1, minStall: 720 * time.Millisecond, maxStall: 721 * time.Millisecond})
		},
		"host has random stalls": func(s *script) func() { return s.host.slowDown(graySlowness) },
		"host loses 5% of its packets": func(s *script) func() {
			return s.host.losePackets(0.05, s.listRouters(3, 4))
		},
		"ingress loses 5% of its packets": func(s *script) func() {
			return s.findRouter(1).losePackets(0.05, s.listRouters(5, 6, 7))
		},
	}
	for name, startFault := range faults {
		for _, rate := range []float64{20, 400} {
			t.Run(fmt.Sprintf("%s rate=%g", name, rate), func(t *testing.T) {
				s := newLoadScript(t)
				s.limitCapacity(20_000, s.host.process)
				s.disableLoadCheck()
				undo := startFault(s)
				offered := s.offerLoad(s.clients, rate, 6*time.Second)
				undo()
				s.expectAllDials("while answers are late", offered, dialTimeout)
			})
		}
	}
}

// Three times as many devices as the host serves in a second dial it, so no interval between one device's dials can help.
func TestOverloadByQuietDevicesEndsWithItsCause(t *testing.T) {
	const capacity, deviceCount, duration = 200, 600, 3 * time.Second
	for _, factor := range []float64{2, 10} {
		t.Run(fmt.Sprint("factor=", factor), func(t *testing.T) {
			s := newScript(t, func(s *script) {
				for range deviceCount - 1 {
					s.addDevice("", 1)
				}
			})
			quiet := s.clients
			s.clients = quiet[:20]
			s.limitCapacity(capacity, s.host.process)
			established := s.openBusyStreams()
			s.clients = quiet
			// The excess that arrives before the level takes effect is served late.
			s.offerLoad(s.clients, factor*capacity, 6*time.Second)
			offered := s.offerLoad(s.clients, factor*capacity, duration)
			// A device that does not dial hears nothing of the end, and its level must expire.
			s.offerLoad(s.clients, capacity/2, overload.Lifetime)
			s.expectRecovery(capacity)
			share, stalledCount := float64(countDials(offered, time.Second))/duration.Seconds()/capacity, countStalled(established)
			t.Logf("goodput_share=%.2f unknown_count=%d of %d", share, countUnknownOutcomes(offered), len(offered))
			if share < minGoodputShare || stalledCount > 0 {
				t.Errorf("goodput_share=%.2f stalled_count=%d, expected at least %.2f and 0", share, stalledCount, minGoodputShare)
			}
		})
	}
}

// The opens have left their devices with early data, so they can go to no other host when that becomes the better one.
func TestOpensThatWaitForCreditOutlastChangeOfRank(t *testing.T) {
	s := newLoadScript(t, func(s *script) { s.addDevice("alpha", 3, 4) })
	s.disableLoadCheck()
	s.offerLoad(s.clients, 100, 2*time.Second)
	undo := s.host.slowDown(slowness{runningShare: 0.1, minStall: 720 * time.Millisecond, maxStall: 721 * time.Millisecond})
	offered := s.offerLoad(s.clients, 1000, 2*time.Second)
	undo()
	s.expectAllDials("while one of two hosts is slow", offered, dialTimeout)
}

// A second copy doubles the frames of a resumption, at the router that is short of processor time.
func TestBackloggedIngressSendsResumptionsOnOneRoute(t *testing.T) {
	s := newScript(t, addClients(19))
	streams := s.openIdleStreams(40)
	s.runFor(3 * protocol.DeviceKeepalive)
	fallback, openCount := s.findRouter(2), 0
	fallback.cpu.frameCost = 400 * time.Microsecond
	fallback.filter = func(conn *connection, sent frame) {
		var header protocol.Header
		if _, err := header.Parse(sent.payload); sent.kind == protocol.FrameRouted && err == nil && header.Kind == protocol.KindOpen {
			openCount++
		}
		conn.queue(sent)
	}
	s.findRouter(1).crash(stateExited)
	s.waitUntil("every stream has moved", protocol.ResumeTimeout, func() bool { return countStreamsAt(fallback, streams) == len(streams) })
	if openCount > len(streams)*3/2 {
		t.Errorf("open_count=%d for stream_count=%d, expected under 1.5 for each", openCount, len(streams))
	}
}

// holdOpensForCredit starts more dials than the credit allows, behind a line that delays every answer by a second.
func (s *script) holdOpensForCredit() (burst []*transfer) {
	s.disableLoadCheck()
	s.dialAndWait(s.client, smallRequest)
	for _, egress := range s.listRouters(3, 4) {
		s.findCondition(s.host.process, egress).queueDelay = time.Second
	}
	for range 300 {
		burst = append(burst, s.client.dial("alpha", smallRequest))
	}
	s.runFor(2 * s.regionLatency)
	return burst
}

// expectNoFurtherDelivery requires that of the dials of burst, only those with the first credit reach the host.
func (s *script) expectNoFurtherDelivery(burst []*transfer) {
	s.t.Helper()
	s.runFor(dialTimeout)
	if count := countDialsAt(s.host, burst); count == 0 || count > 70 {
		s.t.Errorf("delivered_count=%d of %d, expected about 64", count, len(burst))
	}
}

func TestOpensThatWaitForCreditEndWithTheirPermission(t *testing.T) {
	s := newScript(t)
	burst := s.holdOpensForCredit()
	s.revoke(s.getDialPermission())
	s.expectNoFurtherDelivery(burst)
}

func TestOpensThatWaitForCreditEndWithTheirDials(t *testing.T) {
	s := newScript(t)
	burst := s.holdOpensForCredit()
	for _, each := range burst {
		each.isAborted = true
		s.client.runStep(func(now clock.Instant) { each.cancel(now, context.Canceled) })
	}
	s.expectNoFurtherDelivery(burst)
}
