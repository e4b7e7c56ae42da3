package apiclient

import (
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestStatusAdvisesNoReplacementOfControllerThatAnswers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		for index, name := range []string{"c1", "c2"} {
			status := &fakes[index].status
			status.Controller, status.Leader, status.Quorum, status.NextStep = name, "c1", true, "replace the other controller"
			status.Members = []*apiv1.MemberStatus{{Name: "c1", Reachable: index == 0}, {Name: "c2", Reachable: index == 1}}
		}
		c := must(Open(identityFile, Options{Network: memoryNetwork{}}))
		defer c.Close()
		status := getCompleteStatus(t, c)
		if status.NextStep != "" || len(status.Warnings) != 1 {
			t.Errorf("next_step=%q warnings=%q, expected only a warning of the link", status.NextStep, status.Warnings)
		}
	})
}

func TestStatusHasUpgradeWarningThatTheLeaderLacks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const warning = "upgrade router edge-1"
		fakes, identityFile := startFakes(t, 3)
		for index, name := range []string{"c1", "c2", "c3"} {
			status := &fakes[index].status
			status.Controller, status.Leader, status.Quorum = name, "c1", true
			if name != status.Leader {
				status.UpgradeWarning, status.Warnings = warning, []string{warning}
			}
		}
		c := must(Open(identityFile, Options{Network: memoryNetwork{}}))
		defer c.Close()
		if status := must(c.GetStatus(t.Context())); status.Controller != "c1" || !slices.Equal(status.Warnings, []string{warning}) {
			t.Errorf("controller=%q warnings=%q, expected c1 and only %q", status.Controller, status.Warnings, warning)
		}
	})
}
