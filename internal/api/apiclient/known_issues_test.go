package apiclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// One controller refuses at once, and the other falls silent when it gets the request.
// On a busy machine the second may miss the gather window, and the read is then repeated.
func TestKnownIssueDistantGatherOutwaitsControllerThatFallsSilent(t *testing.T) {
	const roundTrip = 250 * time.Millisecond
	fakes, identityFile := startFakes(t, 2)
	for range 30 {
		var hasFallenSilent atomic.Bool
		refuseOrFallSilent := func(ctx context.Context, e *endpoint) (*apiv1.ListRoutersResponse, error) {
			if e.address == fakes[0].address {
				time.Sleep(roundTrip)
				return nil, apierror.New(apierror.NoQuorum, "no majority")
			}
			fakes[1].silent.Store(true)
			hasFallenSilent.Store(true)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		c, start := must(Open(identityFile, Options{Network: slowNetwork{roundTrip: roundTrip}})), time.Now()
		_, err := gatherResponses(t.Context(), c.pool, selectReadPolicy(true), refuseOrFallSilent)
		duration := time.Since(start)
		_ = c.Close()
		if hasFallenSilent.Load() && duration > time.Second {
			t.Skipf("expected failure: error = %v after duration=%s", err, duration)
		}
		fakes[1].silent.Store(false)
	}
	t.Error("the known issue no longer shows")
}

// The ingress has closed the circuit for a deletion at index 13, and has not yet noticed that its owner is cut off.
// Every controller then holds what it would if the ingress had missed the deletion, and the circuit were open.
func TestKnownIssueClosedCircuitIsListedUntilIngressReplacesOwner(t *testing.T) {
	fakes, identityFile := startFakes(t, 2)
	for index, fake := range fakes {
		fake.status.Index, fake.ingresses = []uint64{9, 13}[index], []*apiv1.IngressEpoch{{Id: "1-a", Epoch: 4, Online: true}}
	}
	fakes[0].circuits = []*apiv1.CircuitStatus{{Id: "1-a-1", Epoch: 4}}
	c := openClient(t, identityFile)
	// A busy machine may miss one answer.
	for range 100 {
		if response, _ := c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{}); response.GetIndex() == 13 && len(response.Circuits) == 1 {
			t.Skip("expected failure: a circuit is listed whose end the ingress has reported to no controller")
		}
	}
	t.Error("the known issue no longer shows")
}
