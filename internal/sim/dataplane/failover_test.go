package dataplane

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestOpenSurvivesRejectionByRestartedEgress(t *testing.T) {
	for _, id := range []int{3, 4} {
		s := newScript(t, func(s *script) { s.addDevice("alpha", 3, 4) })
		s.expectRequest(time.Second)
		// The restarted egress has no listener, and its answer arrives before the other copy.
		s.cut(s.listRouters(id), s.listProcesses(isDevice), false)
		s.findRouter(id).crash(stateExited)
		s.findRouter(id).restart()
		s.runFor(time.Second)
		for _, host := range s.hosts {
			s.findCondition(s.findRouter(3+4-id).process, host.process).queueDelay = 100 * time.Millisecond
		}
		rejectionCount := s.counts["absent listeners"]
		opened := s.openStream(requestPattern)
		s.runFor(time.Second)
		if s.counts["absent listeners"] == rejectionCount || len(opened.hosts) != 1 || !opened.client.hasReadEOF {
			t.Errorf("rejection_count=%d host_count=%d has_reply=%t, expected a rejection and one host's reply",
				s.counts["absent listeners"]-rejectionCount, len(opened.hosts), opened.client.hasReadEOF)
		}
	}
}

func TestDeviceChangesIngressAtMinute15WithoutQuorum(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.controllers[0].crash(stateSilent)
	s.controllers[1].crash(stateSilent)
	s.runFor(15 * time.Minute)
	s.findRouter(1).crash(stateSilent)
	s.expectDelivery(opened.client, time.Second)
	s.expectRequest(time.Second)
}

func TestConnectsGoOnWithNoController(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	// This is just before the token's refresh.
	s.runFor(200 * time.Second)
	s.crashControllers()
	s.findHop(opened, 1).crash(stateSilent)
	for range 10 {
		s.runFor(30 * time.Second)
		s.expectRequest(100 * time.Millisecond)
	}
}

func TestCloseCrossesDeadRoute(t *testing.T) {
	s := newScript(t)
	finished, abandoned := s.openStream(idlePattern), s.openStream(idlePattern)
	s.crashControllers()
	s.findHop(finished, 1).crash(stateSilent)
	finished.client.finish()
	s.client.runStep(abandoned.client.stream.Abort)
	s.expectReset(time.Second, abandoned.hosts[0])
	s.waitUntil("both ends and the ingress have finished", time.Second, func() bool {
		return finished.hosts[0].endedAt != 0 && finished.client.endedAt != 0 && len(s.findRouter(1).records.circuits) == 0
	})
}

func TestVanishedClientLeavesNothing(t *testing.T) {
	for _, vanishesWithIngress := range []bool{false, true} {
		s := newScript(t)
		opened := s.openStream(idlePattern)
		s.client.crash(stateSilent)
		if vanishesWithIngress {
			s.findRouter(1).crash(stateSilent)
			dialDuration := s.now.Sub(opened.startedAt)
			if s.runFor(50*time.Second - dialDuration); opened.hosts[0].err != nil {
				t.Errorf("the host reset the stream within 50s of its open: %v", opened.hosts[0].err)
			}
			s.expectReset(dialDuration, opened.hosts[0])
		}
		s.expectReset(32*time.Second, opened.hosts[0])
		s.checkAfterFaults()
	}
}

func TestHostSpeaksFirstAfterEveryRouterRestarted(t *testing.T) {
	runWithCacheOnAndOff(t, func(s *script) {
		opened := s.openStream(idlePattern)
		s.runFor(2 * time.Minute)
		for _, r := range s.routers {
			r.crash(stateExited)
			s.runFor(time.Second)
			r.restart()
			s.runFor(4 * time.Second)
		}
		s.expectDelivery(opened.hosts[0], 300*time.Millisecond)
	})
}

func TestSilentRouterStallsStreamBriefly(t *testing.T) {
	for hop, name := range []string{"ingress", "transit", "egress"} {
		for _, isHostSending := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, is_host_sending=%t", name, isHostSending), func(t *testing.T) {
				s := newScript(t)
				shape := pattern{isKeptOpen: true, clientPeriod: 20 * time.Millisecond}
				if isHostSending {
					shape = pattern{isKeptOpen: true, hostPeriod: 20 * time.Millisecond}
				}
				opened := s.openStream(shape)
				s.runFor(2 * time.Second)
				s.stallBound = []time.Duration{600 * time.Millisecond, 250 * time.Millisecond, 250 * time.Millisecond}[hop]
				s.findHop(opened, hop).crash(stateSilent)
				s.runFor(5 * time.Second)
				if t.Logf("longest delay: %s", s.longestDelay); s.longestDelay > s.stallBound {
					t.Errorf("a write was read after %s, expected at most %s", s.longestDelay, s.stallBound)
				}
			})
		}
	}
}

// A transit router that keeps its links up, and forwards nothing, is known only to the endpoints.
func TestWithholdingTransitRouterIsAvoided(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(pattern{isKeptOpen: true, clientPeriod: 50 * time.Millisecond})
	s.stallBound = 500 * time.Millisecond
	for range transitCount - 1 {
		s.runFor(3 * time.Second)
		s.findHop(opened, 1).filter = func(conn *connection, sent frame) {
			if sent.kind != protocol.FrameRouted {
				conn.queue(sent)
			}
		}
	}
	s.runFor(3 * time.Second)
	s.expectRequest(time.Second)
}

// The owner stays in the majority and can still send, but its commands wait behind a partition.
func TestSurvivorTakesOverAndIgnoresPartitionedOwner(t *testing.T) {
	s := newScript(t, func(s *script) { s.addDevice("", 1) })
	var streams []*transfer
	for range 200 {
		streams = append(streams, s.client.dial("alpha", idlePattern))
	}
	s.dialAndWait(s.clients[1], idlePattern)
	s.runFor(time.Second)
	ingress := s.findRouter(1)
	owner := s.controllers[ingress.records.owner-1]
	heal := s.cut(s.listRouters(1), []*process{owner.process}, false)
	s.waitUntil("another controller owns the circuits", 2*time.Second, func() bool { return s.counts["acknowledged takeovers"] > 0 })

	// Only the old owner applies a revocation that is then undone.
	for _, c := range s.controllers {
		c.isLagging = c != owner
	}
	s.revoke(s.getDialPermission())
	s.cut(s.listRouters(3, 4), []*process{owner.process}, false)
	s.runFor(time.Second)
	s.grant(s.getDialPermission())
	for _, c := range s.controllers {
		c.isLagging = false
	}
	s.runFor(time.Second)
	heal()
	s.runFor(time.Second)
	if count := s.counts["rejected commands"]; count < len(streams) {
		t.Errorf("the ingress rejected %d commands, expected at least %d", count, len(streams))
	}

	// Both of the original routes fail, one after the other.
	for range 2 {
		s.findHop(streams[0], 1).crash(stateSilent)
		s.expectDelivery(streams[0].hosts[0], 300*time.Millisecond)
		s.runFor(2 * time.Second)
	}
	for _, each := range streams {
		s.expectDelivery(each.client, time.Second)
	}
	s.runFor(time.Second)
	s.checkRecords(ingress)
}

func TestStreamOfClosedListenerSurvivesEveryRouter(t *testing.T) {
	s := newScript(t)
	opened := s.openStream(idlePattern)
	s.host.runStep(s.host.listener.Close)
	s.runFor(time.Second)
	s.expectRefusal(apierror.NoTerminator)
	for _, r := range s.routers[:edgeCount] {
		r.crash(stateExited)
		s.expectDelivery(opened.client, time.Second)
		r.restart()
		s.runFor(5 * time.Second)
	}
}

func TestOpenThatRacesListenersCloseMovesOn(t *testing.T) {
	s := newScript(t)
	s.expectRequest(time.Second)
	s.runFor(time.Second)
	s.replaceListener()
	s.expectRequest(time.Second)
}

// Both routes of the open fail before the first audit, and no controller is left to tell the host another.
func TestHostSpeaksFirstOnReplacedRouteWithNoController(t *testing.T) {
	for first := 5; first <= 7; first++ {
		for second := 5; second <= 7; second++ {
			if first == second {
				continue
			}
			s := newScript(t)
			opened := s.openStream(idlePattern)
			s.findRouter(first).crash(stateExited)
			s.runFor(4 * time.Second)
			s.crashControllers()
			s.findRouter(second).crash(stateSilent)
			s.expectDelivery(opened.hosts[0], 2*time.Second)
		}
	}
}

// The host withdraws its bind at router 2 and needs it again, all before the reply arrives.
func TestReplyToWithdrawnBindIsNotTakenForBinding(t *testing.T) {
	s := newScript(t, func(s *script) { s.host = s.addDevice("beta", 3, 4, 2) })
	s.findRouter(2).filter = func(conn *connection, sent frame) {
		message := new(wirev1.EdgeMessage)
		if conn.peer.owner == s.host.process && message.UnmarshalVT(sent.payload) == nil && message.GetBind() != nil {
			s.schedule(3*time.Second, func() { conn.queue(sent) })
		} else {
			conn.queue(sent)
		}
	}
	preferred := s.findRouter(3)
	preferred.crash(stateExited)
	s.runFor(500 * time.Millisecond)
	preferred.restart()
	s.runFor(2 * time.Second)
	preferred.crash(stateExited)
	s.runFor(10 * time.Second)
	if terminators := s.controllers[0].gateway.ListTerminators(); !slices.ContainsFunc(terminators, func(each routing.TerminatorStatus) bool { return each.Service == 2 && each.Router == 2 }) {
		t.Errorf("terminators = %+v, expected one at router 2", terminators)
	}
}
