package apiclient

import (
	"context"
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListTerminators returns a terminator for each router of f, which is online if that is connected.
func (f *fakeController) ListTerminators(context.Context, *apiv1.ListRuntimeRequest) (*apiv1.ListTerminatorsResponse, error) {
	response := &apiv1.ListTerminatorsResponse{}
	for _, status := range f.routers {
		response.Terminators = append(response.Terminators, &apiv1.TerminatorStatus{Name: status.Router.Name, Online: status.Connected})
	}
	return response, nil
}

func TestTerminatorIsOnlineIfAnyControllerHearsIt(t *testing.T) {
	fakes, identityFile := startFakes(t, 2)
	for heardIndex, fake := range fakes {
		for index, name := range []string{"edge-1", "edge-2", "edge-3"} {
			fake.routers = append(fake.routers, &apiv1.RouterStatus{Router: &apiv1.Router{Name: name}, Connected: index == heardIndex})
		}
	}
	c := openClient(t, identityFile)
	var onlineFlags []bool
	// A busy machine may miss one answer.
	for range 100 {
		response, _ := c.ListTerminators(t.Context(), &apiv1.ListRuntimeRequest{})
		onlineFlags = nil
		for _, terminator := range response.GetTerminators() {
			onlineFlags = append(onlineFlags, terminator.Online)
		}
		if slices.Equal(onlineFlags, []bool{true, true, false}) {
			return
		}
	}
	t.Errorf("online=%v, expected true for edge-1 and edge-2 only", onlineFlags)
}

func TestStatusTakesLongestDialLeaseAfterLoginsStop(t *testing.T) {
	for servingIndex, servingName := range []string{"c4", "c5"} {
		t.Run(servingName, func(t *testing.T) {
			fakes, identityFile := startFakes(t, 2)
			for index, name := range []string{"c4", "c5"} {
				status := &fakes[index].status
				status.Controller, status.Lease, status.Members = name, &apiv1.Lease{}, []*apiv1.MemberStatus{{Name: "c4"}, {Name: "c5"}}
			}
			fakes[servingIndex].status.Lease.DialsStopInMs = 1000
			c := openClient(t, identityFile)
			// The order of the answers varies.
			for range 20 {
				if lease := getCompleteStatus(t, c).Lease; lease.DialsStopInMs != 1000 {
					t.Fatalf("lease = %v, expected dials_stop_in_ms=1000", lease)
				}
			}
		})
	}
}

func TestKnownIssueDeviceVerdictRestsOnOneController(t *testing.T) {
	fakes, identityFile := startFakes(t, 2)
	for index, unconfirmed := range []string{"app", "printer"} {
		fakes[index].explanation = &apiv1.ExplainResponse{Connectable: true, UnreachableServices: []string{unconfirmed}}
	}
	if response, err := openClient(t, identityFile).Explain(t.Context(), "device", ""); err != nil || len(response.UnreachableServices) != 1 {
		t.Fatalf("Explain() = %v, %v; expected the known issue's one unreachable service", response, err)
	}
	t.Skip("expected failure: a service is listed as unreachable, although another controller hears its host")
}

func TestCircuitsIncludeOwnerBehindClientIndex(t *testing.T) {
	fakes, identityFile := startFakes(t, 2)
	fakes[0].status.Index, fakes[1].status.Index, fakes[1].circuits = 13, 9, []*apiv1.CircuitStatus{{Id: "1"}}
	c := openClient(t, identityFile)
	c.ObserveIndex(13)
	var response *apiv1.ListCircuitsResponse
	// A busy machine may miss one answer.
	for attempt := 0; attempt < 100 && len(response.GetCircuits()) == 0; attempt++ {
		response, _ = c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{})
	}
	if len(response.GetCircuits()) != 1 || response.Index != 13 {
		t.Errorf("response = %v, expected one circuit and index=13", response)
	}
	c.ObserveIndex(14)
	if response, err := c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{}); err == nil {
		t.Errorf("ListCircuits() = %v, %v; expected a refusal, because every controller is behind index=14", response, err)
	}
}

// listCircuitsOfLaggingOwner returns the IDs of the circuits that a client at index 13 lists. Their owner is at index 9, and has one for each ingress.
func listCircuitsOfLaggingOwner(t *testing.T, ingresses map[string]*apiv1.RouterStatus) (circuitIDs []string) {
	fakes, identityFile := startFakes(t, 2)
	owner := fakes[1]
	fakes[0].status.Index, owner.status.Index = 13, 9
	for ingress, status := range ingresses {
		status.Router = &apiv1.Router{Name: ingress}
		owner.routers = append(owner.routers, status)
		owner.circuits = append(owner.circuits, &apiv1.CircuitStatus{Id: ingress, Path: []string{ingress, "transit-1"}})
	}
	c := openClient(t, identityFile)
	c.ObserveIndex(13)
	// A busy machine may miss one answer.
	for attempt := 0; attempt < 100 && len(circuitIDs) == 0; attempt++ {
		response, _ := c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{})
		for _, circuit := range response.GetCircuits() {
			circuitIDs = append(circuitIDs, circuit.Id)
		}
	}
	return circuitIDs
}

func TestCircuitsOmitDisconnectedIngressOfLaggingOwner(t *testing.T) {
	ingresses := map[string]*apiv1.RouterStatus{"edge-1": {Connected: true, Online: true}, "edge-2": {Online: true}, "edge-3": {Connected: true}}
	if circuitIDs := listCircuitsOfLaggingOwner(t, ingresses); !slices.Equal(circuitIDs, []string{"edge-1"}) {
		t.Errorf("circuit_ids=%q, expected only that of the connected ingress edge-1", circuitIDs)
	}
}

// The ingress has a new owner at index 13, which has closed the circuit. The old owner has not yet noticed its silence.
func TestKnownIssueCircuitsIncludeClosedOneUntilOwnerTimesOut(t *testing.T) {
	if circuitIDs := listCircuitsOfLaggingOwner(t, map[string]*apiv1.RouterStatus{"edge-1": {Connected: true, Online: true}}); len(circuitIDs) != 1 {
		t.Fatalf("circuit_ids=%q, expected the known issue's closed circuit", circuitIDs)
	}
	t.Skip("expected failure: a former owner's record of a closed circuit is listed until it notices the silence of the ingress")
}
