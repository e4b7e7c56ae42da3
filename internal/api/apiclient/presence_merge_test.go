package apiclient

import (
	"context"
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListTerminators returns a terminator and a service with the name of each router of f, which is online if that is connected.
func (f *fakeController) ListTerminators(context.Context, *apiv1.ListRuntimeRequest) (*apiv1.ListTerminatorsResponse, error) {
	response := &apiv1.ListTerminatorsResponse{}
	for _, status := range f.routers {
		response.Terminators = append(response.Terminators, &apiv1.TerminatorStatus{Name: status.Router.Name, Service: status.Router.Name, Online: status.Connected})
	}
	return response, nil
}

func TestTerminatorIsOnlineIfAnyControllerHearsIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		for heardIndex, fake := range fakes {
			for index, name := range []string{"edge-1", "edge-2", "edge-3"} {
				fake.routers = append(fake.routers, &apiv1.RouterStatus{Router: &apiv1.Router{Name: name}, Connected: index == heardIndex})
			}
		}
		c := openClient(t, identityFile)
		var onlineFlags []bool
		for _, terminator := range must(c.ListTerminators(t.Context(), &apiv1.ListRuntimeRequest{})).Terminators {
			onlineFlags = append(onlineFlags, terminator.Online)
		}
		if !slices.Equal(onlineFlags, []bool{true, true, false}) {
			t.Errorf("online=%v, expected true for edge-1 and edge-2 only", onlineFlags)
		}
	})
}

func TestStatusTakesLongestDialLeaseAfterLoginsStop(t *testing.T) {
	for servingIndex, servingName := range []string{"c4", "c5"} {
		t.Run(servingName, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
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
		})
	}
}

func TestDeviceVerdictCountsHostThatAnyControllerHears(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		for heardIndex, fake := range fakes {
			fake.explanation = &apiv1.ExplainResponse{Connectable: true, UnconfirmedServiceCount: 2}
			for index, name := range []string{"app", "printer", "unheard"} {
				fake.routers = append(fake.routers, &apiv1.RouterStatus{Router: &apiv1.Router{Name: name}, Connected: index == heardIndex})
				if index != heardIndex {
					fake.explanation.UnreachableServices = append(fake.explanation.UnreachableServices, name)
				}
			}
		}
		c := openClient(t, identityFile)
		if response := must(c.Explain(t.Context(), "device", "")); !slices.Equal(response.UnreachableServices, []string{"unheard"}) {
			t.Errorf("response = %v, expected only service unheard as unreachable", response)
		}
	})
}

func TestCircuitsIncludeOwnerBehindClientIndex(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[0].status.Index, fakes[1].status.Index, fakes[1].circuits = 13, 9, []*apiv1.CircuitStatus{{Id: "1"}}
		c := openClient(t, identityFile)
		c.ObserveIndex(13)
		response := must(c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{}))
		if len(response.GetCircuits()) != 1 || response.Index != 13 {
			t.Errorf("response = %v, expected one circuit and index=13", response)
		}
		c.ObserveIndex(14)
		if response, err := c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{}); err == nil {
			t.Errorf("ListCircuits() = %v, %v; expected a refusal, because every controller is behind index=14", response, err)
		}
	})
}

// The owner is at index 9, and holds three circuits of ingress 1-a and one of ingress 2-b. The other controller is at index 13.
func TestCircuitsCountOnlyAtLatestEpochOfOnlineIngress(t *testing.T) {
	all, remaining := []string{"1-a-1", "1-a-2", "1-a-3", "2-b-1"}, []string{"2-b-1"}
	newEpoch := func(epoch uint64, isOnline bool) *apiv1.IngressEpoch {
		return &apiv1.IngressEpoch{Id: "1-a", Epoch: epoch, Online: isOnline}
	}
	for name, testCase := range map[string]struct {
		atOwner, atOther *apiv1.IngressEpoch
		clientIndex      uint64
		limit            uint32
		expected         []string
	}{
		"current owner":                 {newEpoch(4, true), newEpoch(4, true), 13, 0, all},
		"only the owner hears it":       {newEpoch(4, true), newEpoch(3, false), 13, 0, all},
		"only the other hears it":       {newEpoch(4, false), newEpoch(4, true), 13, 0, all},
		"silence not yet noticed":       {newEpoch(4, true), newEpoch(5, true), 13, 0, remaining},
		"client at the owner's index":   {newEpoch(4, false), newEpoch(5, true), 9, 0, remaining},
		"offline ingress":               {newEpoch(4, false), newEpoch(4, false), 9, 0, remaining},
		"restarted ingress":             {newEpoch(4, false), &apiv1.IngressEpoch{Id: "1-c", Epoch: 1, Online: true}, 9, 0, remaining},
		"outdated records fill a limit": {newEpoch(4, true), newEpoch(5, true), 13, 2, remaining},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				fakes, identityFile := startFakes(t, 2)
				owner, other := fakes[0], fakes[1]
				owner.status.Index, owner.ingresses = 9, []*apiv1.IngressEpoch{testCase.atOwner, {Id: "2-b", Epoch: 4, Online: true}}
				other.status.Index, other.ingresses = 13, []*apiv1.IngressEpoch{testCase.atOther}
				for _, id := range all {
					owner.circuits = append(owner.circuits, &apiv1.CircuitStatus{Id: id, Epoch: 4})
				}
				c := openClient(t, identityFile)
				c.ObserveIndex(testCase.clientIndex)
				response := must(c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{Limit: testCase.limit}))
				hasID := func(circuit *apiv1.CircuitStatus, id string) bool { return circuit.Id == id }
				if !slices.EqualFunc(response.GetCircuits(), testCase.expected, hasID) || response.Truncated || response.Index != 13 {
					t.Errorf("response = %v, expected circuit_ids=%q at index=13", response, testCase.expected)
				}
			})
		})
	}
}

func TestRouterHasPresenceOfControllerThatHearsIt(t *testing.T) {
	newStatus := func(name, region, state string) *apiv1.RouterStatus {
		return &apiv1.RouterStatus{Router: &apiv1.Router{Name: name, Region: region}, State: state, Online: state == "online", Connected: state == "online"}
	}
	majority := &apiv1.ListRoutersResponse{Index: 9, Routers: []*apiv1.RouterStatus{newStatus("a", "east", "online"), newStatus("b", "west", "offline")}}
	minority := &apiv1.ListRoutersResponse{Index: 7, Routers: []*apiv1.RouterStatus{newStatus("a", "east", "offline"), newStatus("b", "old", "online"), newStatus("deleted", "west", "online")}}
	expected := []*apiv1.RouterStatus{newStatus("a", "east", "online"), newStatus("b", "west", "online")}
	if merged := mergeRouters([]*apiv1.ListRoutersResponse{majority, minority}); merged.Index != 9 || !areEqual(merged.Routers, expected) {
		t.Errorf("merged = %v, expected index=9 and %v", merged, expected)
	}
}

func TestExplainIsToldOfRoutersBeyondPartition(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		for heardIndex, fake := range fakes {
			fake.explanation = &apiv1.ExplainResponse{Steps: []*apiv1.ExplainStep{{Cause: "host_down"}}}
			for index, name := range []string{"east", "west", "dead", "shared"} {
				isHeard := index == heardIndex || name == "shared"
				fake.routers = append(fake.routers, &apiv1.RouterStatus{Router: &apiv1.Router{Name: name}, Online: isHeard, Connected: isHeard})
			}
		}
		c := openClient(t, identityFile)
		connectAll(c)
		if heardRouters := must(c.Explain(t.Context(), "device", "wms")).NextStep; heardRouters != "east,west" {
			t.Errorf("heard_routers=%q, expected east,west", heardRouters)
		}
	})
}

func TestDryRunAfterObserveNewestIndexRequiresThatIndex(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		for index, fake := range fakes {
			fake.answer = func() (uint64, error) { return []uint64{9, 13}[index], nil }
		}
		c := openConnectedClient(t, identityFile)
		c.ObserveNewestIndex(t.Context())
		must(c.Apply(t.Context(), &apiv1.ApplyRequest{DryRun: true, Transaction: &apiv1.Transaction{}}))
		if _, minIndexes := fakes[0].listRequests(); minIndexes[len(minIndexes)-1] != 13 {
			t.Errorf("min_indexes=%v at the stale controller, expected 13 last", minIndexes)
		}
	})
}
