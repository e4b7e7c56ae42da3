package apiclient

import (
	"context"
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListNames knows identity 3 and router 3, whose name hashes are 1 and 2, unless f owns a circuit.
func (f *fakeController) ListNames(_ context.Context, request *apiv1.ListNamesRequest) (*apiv1.ListNamesResponse, error) {
	response := &apiv1.ListNamesResponse{Names: make([]string, len(request.References))}
	for index, reference := range request.References {
		switch {
		case len(f.circuits) > 0 || reference.Id != 3:
		case reference.Kind == apiv1.Kind_KIND_IDENTITY && reference.NameHash <= 1:
			response.Names[index] = "scanner"
		case reference.Kind == apiv1.Kind_KIND_ROUTER && reference.NameHash != 1:
			response.Names[index] = "edge-3"
		}
	}
	return response, nil
}

func TestCircuitOfLaggingOwnerGetsNamesFromOtherController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[0].circuits = []*apiv1.CircuitStatus{{Id: "1", Identity: "#3", Service: "#3", Path: []string{"edge-1", "#3"}}}
		c := openClient(t, identityFile)
		circuits := must(c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{})).Circuits
		if len(circuits) != 1 || circuits[0].Identity != "scanner" || circuits[0].Service != "#3" || !slices.Equal(circuits[0].Path, []string{"edge-1", "edge-3"}) {
			t.Errorf("circuits = %v, expected names for the identity and the router", circuits)
		}
	})
}

func TestEventGetsOnlyNamesThatMatchItsHashes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, identityFile := startFakes(t, 1)
		c := openClient(t, identityFile)
		events := []*apiv1.AuditEvent{{Identity: "#3", IdentityNameHash: 1, Host: "#3", HostNameHash: 2}, {Identity: "#3", IdentityNameHash: 2, Host: "#3"}}
		c.newNameResolver().resolveEvents(t.Context(), events)
		if expected := []*apiv1.AuditEvent{{Identity: "scanner", Host: "edge-3"}, {Identity: "#3", IdentityNameHash: 2, Host: "#3"}}; !areEqual(events, expected) {
			t.Errorf("events = %v, expected %v", events, expected)
		}
	})
}
