package controller_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestStatusAndPredictionFollowTheVoterPlacement(t *testing.T) {
	c := startCluster(t, 5)
	keepsQuorumWithout := func(regions ...string) bool {
		return must(c.Admin.PredictLoss(t.Context(), regions, nil)).Items[0].KeepsQuorum
	}
	var status *apiv1.ClusterStatus
	waitForStandbys := func(expectedCount int, expectedTolerance uint32) {
		c.WaitUntil("the voters are placed", func() bool {
			status, _ = c.Admin.GetStatus(t.Context())
			standbys := slices.DeleteFunc(slices.Clone(status.GetMembers()), func(member *apiv1.MemberStatus) bool { return !member.Standby })
			return len(standbys) == expectedCount && status.GetFailureTolerance() == expectedTolerance
		})
	}
	waitForStandbys(0, 2)
	if advice := must(c.Admin.PredictLoss(t.Context(), nil, nil)).PlacementAdvice; advice != status.PlacementAdvice || !strings.Contains(advice, "but not of region east") {
		t.Errorf("the advice is %q in a prediction and %q in the status, expected that both name the east", advice, status.PlacementAdvice)
	}

	c.PutObjects(&apiv1.ClusterSettings{VoterPlacement: apiv1.Placement_PLACEMENT_PER_REGION})
	waitForStandbys(2, 1)
	if status.VoterPlacement != apiv1.Placement_PLACEMENT_PER_REGION || slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, "loses quorum") }) {
		t.Errorf("status = %v, expected per_region and no critical region", status)
	}
	c.WaitUntil("quorum survives only the loss of one region", func() bool { return keepsQuorumWithout("east") && !keepsQuorumWithout("central", "west") })

	standbyIndex := slices.IndexFunc(status.Members, (*apiv1.MemberStatus).GetStandby)
	standby := c.connect(c.Admin.Credentials(), standbyIndex)
	response := must(standby.Apply(t.Context(), &apiv1.ApplyRequest{Transaction: store.Put(&apiv1.Service{Name: "forwarded"})}))
	if !hasObject(t, standby, apiv1.Kind_KIND_SERVICE, "forwarded") {
		t.Errorf("the standby lacks the write at index=%d", response.Index)
	}
	_, err := c.Admin.TransferLeader(t.Context(), status.Members[standbyIndex].Name)
	requireCode(t, "transfer the leadership to a standby", err, apierror.Conflict)
}
