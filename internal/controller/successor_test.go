package controller

import (
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestSuccessorHasAWorkingDisk(t *testing.T) {
	status := &apiv1.ClusterStatus{Controller: "c1", Leader: "c1", Members: []*apiv1.MemberStatus{
		{Name: "c1", Voter: true, Reachable: true, Index: 9, Leader: true},
		{Name: "c2", Voter: true, Reachable: true, Index: 9, DiskStalled: true},
		{Name: "c3", Voter: true, Reachable: true, Index: 9},
	}}
	if successor := selectSuccessor(status); successor != "c3" {
		t.Errorf("successor=%q, expected c3", successor)
	}
}
