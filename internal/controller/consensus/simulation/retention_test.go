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

// The write restarts the retention, so it is marked as a step to the time at which it was proposed.
func TestWriteThatCommitsJustAfterAStepDoesNotUndoIt(t *testing.T) {
	for delay := 5 * time.Millisecond; delay < 10*time.Millisecond; delay += 500 * time.Microsecond {
		t.Run(delay.String(), func(t *testing.T) { requireStepKept(t, startThreeMembers(), delay) })
	}
}

// requireStepKept submits a write, and a step of cluster time after delay.
func requireStepKept(t *testing.T, w *world, delay time.Duration) {
	const offset = 2 * replica.MinRequestRetention
	leader, follower := w.machines[0], w.machines[1]
	w.requireWrite(t, leader)
	w.advance(2 * replica.RetentionMargin)
	follower.crash()
	follower.start()
	for _, m := range w.machines {
		m.wallOffset = offset
	}
	w.advance(10 * time.Second)
	origin := leader.process
	_, target, err := origin.core.PlanTimeStep(w.getTrueTime().Add(offset))
	if err != nil {
		t.Fatal(err)
	}
	w.submit(follower.process, core.KindWrite, "concurrent", commandPut)
	w.advance(delay)
	origin.deliver(func() {
		origin.core.Submit(core.Request{Kind: core.KindStepTime, ID: "step", TargetTime: target, Done: func(core.Response) {}})
	})
	w.advance(2 * time.Second)
	for _, m := range w.machines {
		if status := m.process.readLease(); status.ClusterTime.Before(target) {
			t.Errorf("controller %d: cluster_time=%s, expected at least %s", m.id, status.ClusterTime, target)
		}
	}
	repeat := w.submit(leader.process, core.KindAbort, "required", commandPut)
	if w.advance(time.Second); repeat.response.Outcome.Aborted {
		t.Errorf("outcome=%+v, expected that of the write from before the step", repeat.response.Outcome)
	}
}
