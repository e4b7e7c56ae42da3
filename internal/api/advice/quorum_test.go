package advice

import (
	"fmt"
	"strings"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// buildStatus takes one word for each member.
func buildStatus(states string) *apiv1.ClusterStatus {
	status := &apiv1.ClusterStatus{Controller: "c1"}
	for i, state := range strings.Fields(states) {
		member := &apiv1.MemberStatus{
			Name: fmt.Sprint("c", i+1), DataDirectory: fmt.Sprint("/data/c", i+1), Index: 10, Reachable: state != "down",
			Voter: state != "empty", HasLostVote: state == "empty", DiskStalled: state == "full", HasOldMembership: state == "copy",
		}
		switch state {
		case "standby", "down-standby":
			member.Voter, member.Standby, member.Reachable = false, true, state == "standby"
		case "down-outsider":
			member.Voter, member.Reachable, status.ClusterEpoch = false, false, 1
		case "exposed-copy":
			member.Voter, member.HasLostVote, member.HasOldMembership = false, true, true
		case "restarted", "copy":
			member.Suspension = SuspensionUnverifiedDisk
		case "sole":
			status.LacksSecondDisk = true
		case "starting":
			member.IsVerifyingDisk = true
		case "diverged":
			member.Suspension = SuspensionDiverged
		case "empty":
			member.Index = 0
		}
		status.Members = append(status.Members, member)
	}
	return status
}

func TestRestoreQuorumNamesAStepThatCanWork(t *testing.T) {
	for _, testCase := range []struct {
		states   string
		unheard  []string
		expected []string
		// unexpected is a step that cannot work.
		unexpected string
	}{
		{"down down down up up", nil, []string{"Start c1, c2, c3", "cluster recover --data-dir /data/c4 --survivors c4,c5 --dry-run` on c4"}, "election"},
		{"restarted down down up up", nil, []string{"Start c2, c3", "run `holdfast cluster trust-disk --data-dir /data/c1` on c1."}, "recover"},
		{"restarted restarted down up up", nil, []string{"Start c3", "1 of these", "/data/c1` on c1", "/data/c2` on c2"}, "recover"},
		{"restarted restarted restarted restarted down", nil, []string{"Start c5", "3 of these"}, "recover"},
		{"restarted down down down up", nil, []string{"Start c2, c3, c4", "--survivors c1,c5"}, "cluster trust-disk"},
		{"empty down down up up", nil, []string{"Start c2, c3", "--data-dir /data/c4 --survivors c1,c4,c5"}, "cluster trust-disk"},
		{"empty empty up", nil, []string{"lost their disks", "--data-dir /data/c3 --survivors c1,c2,c3"}, "Start"},
		{"full down up", nil, []string{"Free space on the disk of c1", "start c2", "--data-dir /data/c3"}, "election"},
		{"full", nil, []string{"Free space"}, "recover"},
		{"diverged diverged diverged", nil, []string{"Resolve diverged histories"}, "election"},
		{"copy", nil, []string{"is a copy", "Start the other controllers"}, "election"},
		{"exposed-copy", nil, []string{"is a copy", "Start the other controllers"}, "cluster trust-disk"},
		{"copy down down up", nil, []string{"is a copy", "/data/c1` on c1"}, "election"},
		{"standby standby up standby exposed-copy", nil, []string{"lost their disks", "--survivors c1,c2,c3,c4,c5"}, "Start"},
		{"empty standby standby standby copy", nil, []string{"lost their disks", "--survivors c1,c2,c3,c4,c5"}, "Start"},
		{"down-standby down-standby down-standby up down", nil, []string{"Start c5,", "c1, c2, c3, c5 stay off"}, "Start c1"},
		{"down-standby down-standby up empty", nil, []string{"lost their disks", "c1, c2 stay off", "--survivors c3,c4"}, "loses nothing"},
		{"down-standby full up", nil, []string{"Free space on the disk of c2"}, "start c1"},
		{"down-standby down standby up down", nil, []string{"Start c1, c2, c5,"}, "election"},
		{"sole down-standby down-standby", nil, []string{"second disk", "c2, c3 stay off", "--survivors c1 "}, "election"},
		{"down down-outsider down-outsider down restarted", nil, []string{"Start c1, c2, c3, c4 (keep their data"}, "with an empty"},
		{"empty standby standby down-outsider", nil, []string{"First start c4"}, "Make sure"},
		{"empty empty up down-outsider down-outsider", nil, []string{"First start c4, c5"}, "Make sure"},
		{"down up down-outsider", nil, []string{"Start c1, c3"}, "with an empty"},
		{"sole down-standby down-outsider", nil, []string{"Start one of c2, restore"}, "election"},
		{"restarted starting starting restarted down", nil, []string{"Start c5", "3 of these"}, "recover"},
		{"starting starting up", nil, []string{"verifying their disks"}, "trust-disk"},
		{"exposed-copy down down up up", nil, []string{"--data-dir /data/c4 --survivors c1,c4,c5"}, "election"},
		{"up up up", nil, []string{"election takes"}, "recover"},
		{"up up up", []string{"c2", "c3"}, []string{"Restore the network between c1 and c2, c3"}, "recover"},
		{"empty up up", nil, []string{"without controller c1"}, "election"},
		{"", nil, []string{"empty data directory"}, "recover"},
	} {
		step := RestoreQuorum(buildStatus(testCase.states), testCase.unheard)
		for _, expected := range testCase.expected {
			if !strings.Contains(step, expected) || strings.Contains(step, testCase.unexpected) {
				t.Errorf("members=%q: step = %q, expected %q and not %q", testCase.states, step, expected, testCase.unexpected)
			}
		}
	}
}
