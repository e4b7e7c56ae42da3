package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// See journal/bugs/distant-read-refused-in-healthy-cluster.md.
func TestKnownIssueDistantReadThatWaitsForDiskIsRefusedLate(t *testing.T) {
	// A new process needs three round trips: TCP, TLS and the request.
	const networkDuration = 3 * 250 * time.Millisecond
	measureRefusal := func(cutDelay time.Duration) time.Duration {
		w := startThreeMembers()
		follower := w.machines[2]
		follower.stalledUntil = w.now + 2*time.Second
		w.submit(w.machines[0].process, core.KindWrite, "write", commandPut)
		w.advance(50 * time.Millisecond)
		var result error
		startedAt, answeredAt := w.now, w.now
		follower.process.deliver(func() {
			follower.process.core.Submit(core.Request{
				Kind: core.KindRead, QuorumTimeout: 100 * time.Millisecond, Done: func(response core.Response) { result, answeredAt = response.Err, w.now },
			})
		})
		w.advance(cutDelay)
		for _, other := range w.machines {
			w.network.cuts[follower.id][other.id].active, w.network.cuts[other.id][follower.id].active = true, true
		}
		if w.advance(1500 * time.Millisecond); !errors.Is(result, apierror.NoQuorum) {
			t.Fatalf("cut_delay=%s: error = %v, expected NO_QUORUM", cutDelay, result)
		}
		return networkDuration + answeredAt - startedAt
	}
	if duration := measureRefusal(0); duration > time.Second {
		t.Fatalf("duration=%s for a read without a proof of quorum, expected at most 1s", duration)
	}
	duration := measureRefusal(100 * time.Millisecond)
	if duration <= time.Second {
		t.Fatalf("the known issue no longer shows: duration=%s", duration)
	}
	t.Skipf("expected failure: a read that loses quorum after its proof is refused after duration=%s", duration)
}
