package dataplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// line bounds the frames that a process sends to routers. Its queue costs no CPU, so no node measures it. Urgent frames overtake the others.
type line struct {
	// frameTime is 0 for no bound.
	frameTime                  time.Duration
	urgentBusyUntil, busyUntil clock.Instant
	frameCount                 int
}

// reserve returns how long a frame waits for the line.
func (l *line) reserve(now clock.Instant, flags protocol.Flags) time.Duration {
	l.frameCount++
	l.busyUntil = max(l.busyUntil, now).Add(l.frameTime)
	if flags&protocol.FlagUrgent == 0 {
		return l.busyUntil.Sub(now)
	}
	l.urgentBusyUntil = max(l.urgentBusyUntil, now).Add(l.frameTime)
	return l.urgentBusyUntil.Sub(now)
}

func TestFullLinesOfTransitRoutersCauseNoCollapse(t *testing.T) {
	newLoadScript(t).overloadTransitLines(0.4, 5*time.Second)
}

// overloadTransitLines offers twice what the lines of the transit routers carry, and checks the goodput and the recovery.
func (s *script) overloadTransitLines(minShare float64, recoveryBound time.Duration) {
	const capacity, overloadDuration = 100, 20 * time.Second
	t := s.t
	established := s.openStream(pattern{isKeptOpen: true, clientPeriod: time.Second})
	s.offerLoad(s.clients, capacity, time.Second)
	transits := s.listRouters(5, 6, 7)
	for _, p := range transits {
		p.line.frameCount = 0
	}
	s.offerLoad(s.clients, capacity, 2*time.Second)
	frameCount := max(transits[0].line.frameCount, transits[1].line.frameCount, transits[2].line.frameCount)
	for _, p := range transits {
		p.line.frameTime = 2 * time.Second / time.Duration(frameCount)
	}
	offered := s.offerLoad(s.clients, 2*capacity, overloadDuration)
	s.offerLoad(s.clients, capacity/2, recoveryBound)
	s.expectAllDials("after the recovery", s.offerLoad(s.clients, capacity/2, 2*time.Second), time.Second)
	unknownCount := countUnknownOutcomes(offered)
	share := float64(countDials(offered, 2*time.Second)) / overloadDuration.Seconds() / capacity
	t.Logf("goodput_share=%.2f unknown_count=%d of %d", share, unknownCount, len(offered))
	if share < minShare || unknownCount > len(offered)/20 || !established.client.isOpen() {
		t.Errorf("goodput_share=%.2f unknown_count=%d stream_error=%v, expected no collapse", share, unknownCount, established.client.err)
	}
}

// Each listener has too few unanswered opens for its own credit to throttle them. Their probes share the lines.
func TestFullLinesOfTransitRoutersWithManyListenersCauseNoCollapse(t *testing.T) {
	newScript(t, func(s *script) {
		for range 21 {
			s.addDevice("", 1)
		}
	}, addHosts(59)).overloadTransitLines(0.15, 8*time.Second)
}

func TestHostBehindASlowLineIsNotCongested(t *testing.T) {
	s := newLoadScript(t)
	for _, egress := range s.listRouters(3, 4) {
		s.findCondition(s.host.process, egress).queueDelay = 700 * time.Millisecond
	}
	s.dialAndWait(s.client, smallRequest)
	s.expectAllDials("behind the slow line", s.offerLoad(s.clients, 20, 5*time.Second), 2*time.Second)
}

// After a stall, the lines have a backlog that drains by itself.
func TestBriefBacklogOfLinesRefusesNoDial(t *testing.T) {
	s := newLoadScript(t)
	s.offerLoad(s.clients, 20, 2*time.Second)
	for _, p := range s.listRouters(5, 6, 7) {
		p.line.busyUntil = s.now.Add(1500 * time.Millisecond)
	}
	s.expectAllDials("during and after the backlog", s.offerLoad(s.clients, 20, 5*time.Second), 3*time.Second)
}

// Three hosts of alpha get slow lines. The host of beta is at the ingress, behind another router, or behind the same routers.
func TestSlowHostsThrottleNoOtherService(t *testing.T) {
	for _, egresses := range [][]int{{1}, {2}, {3, 4}} {
		t.Run(fmt.Sprint("egresses=", egresses), func(t *testing.T) {
			s, _ := newSlowHostScript(t, 1500*time.Millisecond, func(s *script) { s.addDevice("beta", egresses...) })
			var healthy []*transfer
			for range 10 {
				healthy = append(healthy, s.client.dial("beta", smallRequest))
				s.offerLoad(s.clients[1:], 20, time.Second)
			}
			s.expectAllDials("of the healthy service", healthy, 500*time.Millisecond)
		})
	}
}

// newSlowHostScript returns 5 s after the lines of three hosts of alpha have gained delay.
func newSlowHostScript(t *testing.T, delay time.Duration, configure ...func(*script)) (s *script, setDelay func(time.Duration)) {
	s = newLoadScript(t, append([]func(*script){func(s *script) {
		s.addDevice("alpha", 3, 4)
		s.addDevice("alpha", 3, 4)
	}}, configure...)...)
	setDelay = func(delay time.Duration) {
		for _, host := range s.hosts[:3] {
			for _, egress := range s.listRouters(3, 4) {
				s.findCondition(egress, host.process).queueDelay = delay
			}
		}
	}
	s.offerLoad(s.clients, 50, 2*time.Second)
	setDelay(delay)
	s.offerLoad(s.clients[1:], 20, 5*time.Second)
	return s, setDelay
}

func TestCongestionRefusalsEndWithTheLateness(t *testing.T) {
	s, setDelay := newSlowHostScript(t, 1500*time.Millisecond)
	setDelay(0)
	s.runFor(3 * time.Second)
	s.expectAllDials("after the lateness", s.offerLoad(s.clients, 100, 300*time.Millisecond), 200*time.Millisecond)
}

func TestLineThatStaysLongerIsNotCongested(t *testing.T) {
	s, _ := newSlowHostScript(t, 550*time.Millisecond)
	s.offerLoad(s.clients, 20, 15*time.Second)
	s.expectAllDials("over the longer line", s.offerLoad(s.clients, 20, 5*time.Second), time.Second)
}
