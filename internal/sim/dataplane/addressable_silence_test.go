package dataplane

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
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
