package simulation

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/replica"
)

func TestWriteThatCommitsAfterAnOutageKeepsItsOutcomeForAnHour(t *testing.T) {
	const outageDuration = replica.MinRequestRetention + 10*time.Minute
	w := startThreeMembers()
	leader, follower := w.machines[0], w.machines[1]
	w.machines[2].crash()
	w.requireWrite(t, leader)
	follower.stalledUntil = w.now + outageDuration
	late := w.submit(leader.process, core.KindWrite, "late", commandPut)
	w.advance(100 * time.Millisecond)
	follower.crash()
	w.advance(outageDuration)
	follower.start()
	w.machines[2].start()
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
