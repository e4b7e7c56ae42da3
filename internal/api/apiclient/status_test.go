package apiclient

import (
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestStatusAdvisesNoReplacementOfControllerThatAnswers(t *testing.T) {
	fakes, identityFile := startFakes(t, 2)
	for index, name := range []string{"c1", "c2"} {
		status := &fakes[index].status
		status.Controller, status.Leader, status.Quorum, status.NextStep = name, "c1", true, "replace the other controller"
		status.Members = []*apiv1.MemberStatus{{Name: "c1", Reachable: index == 0}, {Name: "c2", Reachable: index == 1}}
	}
	c := must(Open(identityFile, Options{}))
	defer c.Close()
	// A busy machine may miss one answer.
	for range 100 {
		status, err := c.GetStatus(t.Context())
		if err != nil || !status.Members[0].Reachable || !status.Members[1].Reachable {
			continue
		}
		if status.NextStep != "" || len(status.Warnings) != 1 {
			t.Errorf("next_step=%q warnings=%q, expected only a warning of the link", status.NextStep, status.Warnings)
		}
		return
	}
	t.Error("no status had the answers of both controllers")
}

func TestStatusHasUpgradeWarningThatTheLeaderLacks(t *testing.T) {
	const warning = "upgrade router edge-1"
	fakes, identityFile := startFakes(t, 3)
	for index, name := range []string{"c1", "c2", "c3"} {
		status := &fakes[index].status
		status.Controller, status.Leader, status.Quorum = name, "c1", true
		if name != status.Leader {
			status.UpgradeWarning, status.Warnings = warning, []string{warning}
		}
	}
	c := must(Open(identityFile, Options{}))
	defer c.Close()
	// A busy machine may miss some answers.
	var status *apiv1.ClusterStatus
	for range 100 {
		status, _ = c.GetStatus(t.Context())
		if status.GetController() == "c1" && slices.Equal(status.Warnings, []string{warning}) {
			return
		}
	}
	t.Errorf("controller=%q warnings=%q, expected c1 and only %q", status.GetController(), status.GetWarnings(), warning)
}
