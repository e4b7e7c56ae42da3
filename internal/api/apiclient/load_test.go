package apiclient

import (
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestMergeLoadsAddsCountsAndPrefersAWorkingLink(t *testing.T) {
	down, up := &apiv1.LinkStatus{Name: "a/b"}, &apiv1.LinkStatus{Name: "a/b", Up: true, RoundTripUs: 900}
	newResponse := func(controller string, link *apiv1.LinkStatus, count uint32) *apiv1.GetLoadResponse {
		return &apiv1.GetLoadResponse{
			Links:       []*apiv1.LinkLoad{{Link: link, CircuitCount: count}},
			Services:    []*apiv1.ServiceLoad{{Name: "wms", CircuitCount: count, ConnectCount: 10 * count, AbortedCount: 2 * count}},
			Controllers: []string{controller}, UnreachedControllers: subtractNames([]string{"c1", "c2", "c3", "c4"}, []string{controller}),
		}
	}
	expected := newResponse("", up, 7)
	expected.Controllers, expected.UnreachedControllers = []string{"c1", "c2", "c3"}, []string{"c4"}
	if actual := mergeLoads([]*apiv1.GetLoadResponse{newResponse("c1", down, 1), newResponse("c2", up, 2), newResponse("c3", down, 4)}); !proto.Equal(actual, expected) {
		t.Errorf("merged = %v, expected %v", actual, expected)
	}
}

func TestCircuitThatTwoOwnersLoggedCountsOnce(t *testing.T) {
	responses := []*apiv1.GetLoadResponse{
		{IngressIds: []uint32{1, 2}, Services: []*apiv1.ServiceLoad{{Name: "wms", ConnectCount: 5, ConnectHashes: []uint64{7, 8}, AbortedCount: 1, AbortedHashes: []uint64{8}}}},
		{IngressIds: []uint32{2, 3}, Services: []*apiv1.ServiceLoad{{Name: "wms", ConnectCount: 2, ConnectHashes: []uint64{8, 9}, AbortedCount: 1, AbortedHashes: []uint64{8}}}},
	}
	shared, actual := listSharedIngresses(responses), mergeLoads(responses).Services[0]
	if expected := (&apiv1.ServiceLoad{Name: "wms", ConnectCount: 6, AbortedCount: 1}); len(shared) != 1 || shared[0] != 2 || !proto.Equal(actual, expected) {
		t.Errorf("shared = %v and load = %v, expected ingress 2 and %v", shared, actual, expected)
	}
}
