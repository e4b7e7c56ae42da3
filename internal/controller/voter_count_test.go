package controller_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Without quorum, Raft cannot replace the voters that controllers 2 and 3 were before they lost their disks.
func TestStatusCountsVotersThatLostTheirDisks(t *testing.T) {
	c := startCluster(t, 4)
	c.loseQuorum(2, 3)
	for _, index := range []int{2, 3} {
		requireCode(t, "empty the data directory", os.RemoveAll(c.LoadConfig(index).DataDirectory), 0)
		c.StartController(index, controller.Options{})
	}
	survivor := c.connect(c.Admin.Credentials(), 0)
	var status *apiv1.ClusterStatus
	c.WaitUntil("the emptied controllers are joining", func() bool {
		status, _ = survivor.GetStatus(t.Context())
		return status != nil && status.Members[1].Reachable && !status.Members[2].Voter && !status.Members[3].Voter
	})
	if slices.ContainsFunc(status.Warnings, func(warning string) bool {
		return strings.Contains(warning, "holds a majority") && !strings.Contains(warning, "of 4 voters")
	}) {
		t.Errorf("warnings=%q, expected a count of 4 voters", status.Warnings)
	}
	for _, prediction := range must(survivor.PredictLoss(t.Context(), nil, nil)).Items {
		if prediction.KeepsQuorum {
			t.Errorf("prediction=%v, expected keeps_quorum=false", prediction)
		}
	}
}
