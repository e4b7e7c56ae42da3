package diagnosis

import (
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestPredictionCountsNoVoterWithStalledDisk(t *testing.T) {
	members := []*apiv1.MemberStatus{
		{Region: "east", Voter: true, Reachable: true}, {Region: "central", Voter: true, Reachable: true},
		{Region: "west", Voter: true, Reachable: true, DiskStalled: true},
	}
	response, err := newFleet(t).newView().PredictLoss(&apiv1.PredictLossRequest{Regions: []string{"east"}}, members)
	if err != nil || response.Items[0].KeepsQuorum {
		t.Errorf("PredictLoss = %v, %v; expected keeps_quorum=false", response, err)
	}
}
