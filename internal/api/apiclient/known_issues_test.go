package apiclient

import (
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The ingress has closed the circuit for a deletion at index 13, and has not yet noticed that its owner is cut off.
// Every controller then holds what it would if the ingress had missed the deletion, and the circuit were open.
func TestKnownIssueClosedCircuitIsListedUntilIngressReplacesOwner(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		for index, fake := range fakes {
			fake.status.Index, fake.ingresses = []uint64{9, 13}[index], []*apiv1.IngressEpoch{{Id: "1-a", Epoch: 4, Online: true}}
		}
		fakes[0].circuits = []*apiv1.CircuitStatus{{Id: "1-a-1", Epoch: 4}}
		c := openClient(t, identityFile)
		if response := must(c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{})); response.Index == 13 && len(response.Circuits) == 1 {
			t.Skip("expected failure: a circuit is listed whose end the ingress has reported to no controller")
		}
		t.Error("the known issue no longer shows")
	})
}
