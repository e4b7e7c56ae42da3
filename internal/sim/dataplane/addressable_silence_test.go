package dataplane

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// The first dial makes both egresses probe the host. Later ones need not wait.
func TestDialToVanishedIdleHostFailsBeforeItsTimeout(t *testing.T) {
	const firstFailureBound = 8500 * time.Millisecond
	for _, hasTicket := range []bool{false, true} {
		for _, routerIDs := range [][]int{{3, 4}, {1, 2}, {3}} {
			for _, delay := range []time.Duration{0, 3 * time.Second, 20 * time.Second} {
				t.Run(fmt.Sprintf("has_ticket=%t routers=%v delay=%s", hasTicket, routerIDs, delay), func(t *testing.T) {
					s := newAddressableScript(t, func(s *script) { s.host = s.addDevice("alpha", routerIDs...) })
					if hasTicket {
						s.expectHostRequest(s.host, time.Second)
					}
					s.runFor(75 * time.Second)
					s.host.crash(stateSilent)
					s.runFor(delay)
					failed := s.dialAndWait(s.client, nameHost(s.host, pattern{}))
					if elapsed := failed.dialedAt.Sub(failed.startedAt); !errors.Is(failed.dialError, apierror.NoTerminator) || elapsed > firstFailureBound {
						t.Fatalf("dial: error = %v after %s, expected NO_TERMINATOR within %s", failed.dialError, elapsed, firstFailureBound)
					}
					for range 3 {
						s.expectPromptFailure(s.host.name, apierror.NoTerminator, "is offline")
						s.runFor(2 * time.Second)
					}
				})
			}
		}
	}
}

// A radio that wakes, repeated loss and a full queue each delay the first frames, which no earlier round trip predicts.
func TestDialWaitsForIdleHostThatAnswersLate(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			s := newIdleHostScript(t, func(s *script) { s.host = s.addDevice("alpha", 3, 4) })
			s.schedule(delay, s.cut([]*process{s.host.process}, s.listProcesses(isRouter), false))
			s.expectHostRequest(s.host, dialTimeout)
		})
	}
}

func TestDialsReachIdleHostOnSlowLine(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint("line_latency=", latency), func(t *testing.T) {
			s := newAddressableScript(t, func(s *script) { s.host = s.addDevice("alpha", 3, 4) })
			s.host.lineLatency = latency
			s.leaveRouters(s.host, false, 3, 4)()
			for range 3 {
				s.runFor(2 * time.Minute)
				s.expectHostRequest(s.host, time.Second+6*latency)
			}
		})
	}
}

func TestHostThatAnswersAgainIsOnlineOnItsOldConnections(t *testing.T) {
	s := newIdleHostScript(t, func(s *script) { s.host = s.addDevice("alpha", 3, 4) })
	attemptCount := s.host.machine.Stats().ConnectionAttempts
	for range 2 {
		undo := s.cut([]*process{s.host.process}, s.listProcesses(isRouter), false)
		if failed := s.dialAndWait(s.client, nameHost(s.host, pattern{})); !errors.Is(failed.dialError, apierror.NoTerminator) {
			t.Fatalf("dial: error = %v, expected NO_TERMINATOR", failed.dialError)
		}
		undo()
		// TCP's next retransmission is as far away as its first.
		s.runFor(10 * time.Second)
		s.expectHostRequest(s.host, time.Second)
		s.runFor(3 * time.Minute)
	}
	if count := s.host.machine.Stats().ConnectionAttempts - attemptCount; count > 0 {
		t.Errorf("the host has reconnected %d times, expected never", count)
	}
}

// countEgressProbes counts the probes that the routers themselves send to d from now on.
func (s *script) countEgressProbes(d *device) *int {
	count := new(int)
	for _, r := range s.routers {
		r.filter = func(conn *connection, sent frame) {
			var header protocol.Header
			if _, err := header.Parse(sent.payload); err == nil && conn.peer.owner == d.process && sent.kind == protocol.FrameRouted && header.IsLocalMessage() {
				*count++
			}
			conn.queue(sent)
		}
	}
	return count
}

// A router that lacks CPU finds all of its hosts late, and may have thousands of addressable ones.
func TestLatenessOfAddressableHostAddsNoProbes(t *testing.T) {
	const secondCount = 30
	s := newAddressableScript(t, func(s *script) { s.host = s.addDevice("alpha", 3, 4) })
	s.openStream(nameHost(s.host, idlePattern))
	s.runFor(20 * time.Second)
	probeCount := s.countEgressProbes(s.host)
	for range secondCount {
		s.schedule(300*time.Millisecond, s.cut([]*process{s.host.process}, s.listProcesses(isRouter), false))
		s.runFor(time.Second)
	}
	// Each of two routers probes every 2 s on average.
	if limit := secondCount * 4 / 3; *probeCount > limit {
		t.Errorf("probe_count=%d, expected at most %d", *probeCount, limit)
	}
}

func TestIdleHostIsProbedOnceAfterItsMove(t *testing.T) {
	s := newIdleHostScript(t)
	s.runFor(3 * time.Minute)
	probeCount := s.countEgressProbes(s.host)
	s.leaveRouters(s.host, false, 3, 4)
	if s.runFor(time.Minute); *probeCount > 2 {
		t.Errorf("probe_count=%d, expected one from each new router", *probeCount)
	}
	s.expectHostRequest(s.host, time.Second)
}
