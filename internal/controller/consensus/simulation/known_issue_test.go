package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

func TestKnownIssueLongPauseOfTheLeaderRefusesARead(t *testing.T) {
	w := startMembers(5)
	w.machines[0].process.pausedUntil = w.now + time.Minute
	// A client repeats the refused read until 800 ms have passed.
	w.advance(300 * time.Millisecond)
	if errors.Is(w.tryRead(w.machines[1], 550*time.Millisecond), apierror.NoQuorum) {
		t.Skip("expected failure: no election replaces a silent leader within the second that a request may take")
	}
	t.Error("the known issue no longer shows")
}

func TestKnownIssuePausedLeaderStepsTimeOfOnlyPeerBack(t *testing.T) {
	const pauseDuration = 15 * time.Second
	for _, peerFault := range []string{"reboot", "stall"} {
		t.Run(peerFault, func(t *testing.T) {
			w := startThreeMembers()
			leader, peer := w.machines[0], w.machines[1]
			w.machines[2].crash()
			if peerFault == "stall" {
				peer.process.pausedUntil = w.now + pauseDuration - time.Second
			}
			w.pauseMachine(leader, pauseDuration)
			leader.wallOffset = -pauseDuration
			before := peer.process.readLease().ClusterTime
			if peerFault == "reboot" {
				peer.crash()
				peer.boot()
				peer.start()
			}
			w.advance(5 * time.Second)
			if after := peer.process.readLease().ClusterTime; !after.IsZero() && after.Before(before) {
				t.Skipf("expected failure: in 5s the peer's cluster time changed by %s", after.Sub(before))
			}
			t.Error("the known issue no longer shows")
		})
	}
}
