package simulation

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
)

const outageDuration = replica.MinRequestRetention + 10*time.Minute

func TestWriteThatCommitsAfterAnOutageKeepsItsOutcomeForAnHour(t *testing.T) {
	requireLateOutcomeKept(t, interruptFollower)
}

func TestRestartAfterAnOutageKeepsTheOutcomeOfALateWrite(t *testing.T) {
	requireLateOutcomeKept(t, func(w *world, follower *machine) {
		interruptFollower(w, follower)
		w.advance(time.Minute)
		follower.crash()
		follower.start()
	})
}

// The lease is renewed throughout, because a proof of quorum needs no disk.
func TestWriteThatWaitsForAFullDiskKeepsItsOutcomeForAnHour(t *testing.T) {
	requireLateOutcomeKept(t, func(w *world, follower *machine) {
		follower.fullUntil = w.now + outageDuration
		w.advance(outageDuration)
	})
}

func interruptFollower(w *world, follower *machine) {
	follower.stalledUntil = w.now + outageDuration
	w.advance(100 * time.Millisecond)
	follower.crash()
	w.advance(outageDuration)
	follower.start()
	w.machines[2].start()
}

// requireLateOutcomeKept submits a write to a bare majority. runOutage must delay its commit by outageDuration.
func requireLateOutcomeKept(t *testing.T, runOutage func(w *world, follower *machine)) {
	t.Helper()
	w := startThreeMembers()
	leader, follower := w.machines[0], w.machines[1]
	w.machines[2].crash()
	w.requireWrite(t, leader)
	late := w.submit(leader.process, core.KindWrite, "late", commandPut)
	runOutage(w, follower)
	w.advance(10 * time.Second)
	if _, isApplied := w.history.getEpoch(0).applied["late"]; !isApplied || late.response.Err == nil {
		t.Fatalf("response=%+v isApplied=%t, expected a write that commits after an unknown outcome", late.response, isApplied)
	}
	for _, requestID := range []string{"first", "second"} {
		other := w.submit(follower.process, core.KindWrite, requestID, commandPut)
		w.advance(time.Second)
		repeat := w.submit(leader.process, core.KindAbort, "late", commandPut)
		w.advance(time.Second)
		if outcome := repeat.response.Outcome; outcome.Aborted || outcome.Index >= other.response.Outcome.Index {
			t.Fatalf("outcome=%+v after write %q, expected the first outcome", outcome, requestID)
		}
		w.advance(replica.MinRequestRetention - time.Minute)
	}
}
