package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// A read that has proved quorum cannot be refused before quorum is lost, so its second starts there.
func TestDistantReadThatWaitsForDiskIsRefusedInTime(t *testing.T) {
	const roundTrip = 250 * time.Millisecond
	measureRefusal := func(cutDelay time.Duration) time.Duration {
		w := startThreeMembers()
		follower := w.machines[2]
		follower.stalledUntil = w.now + 2*time.Second
		w.submit(w.machines[0].process, core.KindWrite, "write", commandPut)
		w.advance(50 * time.Millisecond)
		var result error
		answeredAt := w.now
		follower.process.deliver(func() {
			follower.process.core.Submit(core.Request{
				Kind: core.KindRead, QuorumTimeout: 100 * time.Millisecond, Done: func(response core.Response) { result, answeredAt = response.Err, w.now },
			})
		})
		w.advance(cutDelay)
		cutAt := w.now
		for _, other := range w.machines {
			w.network.cuts[follower.id][other.id].active, w.network.cuts[other.id][follower.id].active = true, true
		}
		if w.advance(1500 * time.Millisecond); !errors.Is(result, apierror.NoQuorum) {
			t.Fatalf("cut_delay=%s: error = %v, expected NO_QUORUM", cutDelay, result)
		}
		return answeredAt - cutAt
	}
	// A new process needs three round trips: TCP, TLS and the request.
	if duration := 3*roundTrip + measureRefusal(0); duration > time.Second {
		t.Errorf("duration=%s for a read without a proof of quorum, expected at most 1s", duration)
	}
	for _, cutDelay := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		if duration := measureRefusal(cutDelay) + roundTrip; duration > time.Second {
			t.Errorf("cut_delay=%s: duration=%s from the loss of quorum, expected at most 1s", cutDelay, duration)
		}
	}
}
