package apiclient

import (
	"context"
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

// openSplitCluster returns a client of c1, which leads and hears leaderRouters, and of c4, which has minorityLease and hears edge-1 and edge-2.
func openSplitCluster(t *testing.T, minorityLease *apiv1.Lease, leaderRouters ...string) *Client {
	fakes, identityFile := startFakes(t, 2)
	leader, minority := &fakes[0].status, &fakes[1].status
	leader.Controller, leader.Leader, leader.Quorum = "c1", "c1", true
	leader.Lease, leader.Ingresses = &apiv1.Lease{LoginsStopInMs: 597_000, DialsStopInMs: 1_194_000}, &apiv1.RouterNames{Names: leaderRouters}
	minority.Controller, minority.Lease, minority.Ingresses = "c4", minorityLease, &apiv1.RouterNames{Names: []string{"edge-1", "edge-2"}}
	for _, fake := range fakes {
		fake.status.Members = []*apiv1.MemberStatus{{Name: "c1"}, {Name: "c4"}}
		fake.explanation = &apiv1.ExplainResponse{Controller: "c1", Cause: "no_controller", Device: &apiv1.DeviceStatus{Routers: []string{"edge-1"}}}
	}
	c := must(Open(identityFile, Options{Network: memoryNetwork{}}))
	t.Cleanup(func() { c.Close() })
	return c
}

// getCompleteStatus requires the answer of every controller.
func getCompleteStatus(t *testing.T, c *Client) *apiv1.ClusterStatus {
	status := must(c.GetStatus(t.Context()))
	if len(listUnreachable(status)) > 0 {
		t.Fatalf("members=%v, expected all to be reachable", status.Members)
	}
	return status
}

func TestStatusTakesLeaseOfControllersThatRoutersReach(t *testing.T) {
	for name, test := range map[string]struct {
		leaderRouters, expectedRouters []string
		expectedLoginsMs               int64
	}{
		"all":  {nil, []string{"edge-1", "edge-2"}, 0},
		"some": {[]string{"edge-2"}, []string{"edge-1"}, 597_000},
		"none": {[]string{"edge-1", "edge-2"}, nil, 597_000},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				status := getCompleteStatus(t, openSplitCluster(t, &apiv1.Lease{}, test.leaderRouters...))
				if !slices.Equal(status.Stranded.GetRouters(), test.expectedRouters) || status.Lease.LoginsStopInMs != test.expectedLoginsMs ||
					status.Stranded.GetIsEveryRouter() != (test.leaderRouters == nil) {
					t.Errorf("stranded=%v lease=%v, expected routers=%q logins_stop_in_ms=%d", status.Stranded, status.Lease, test.expectedRouters, test.expectedLoginsMs)
				}
			})
		})
	}
}

func TestExplainNamesLeaseOfControllersThatRouterReaches(t *testing.T) {
	for expected, test := range map[string]struct {
		minorityLease *apiv1.Lease
		leaderRouters []string
	}{
		"lease_expired": {&apiv1.Lease{}, []string{"edge-2"}},
		"minority_only": {&apiv1.Lease{LoginsStopInMs: 1000, DialsStopInMs: 2000}, nil},
		"no_controller": {&apiv1.Lease{}, []string{"edge-1"}},
	} {
		t.Run(expected, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := openSplitCluster(t, test.minorityLease, test.leaderRouters...)
				if cause := must(c.Explain(t.Context(), "device", "app")).Cause; cause != expected {
					t.Errorf("cause=%q, expected %q", cause, expected)
				}
			})
		})
	}
}

// fakeConsole hears no router.
type fakeConsole struct {
	apiv1connect.UnimplementedConsoleServiceHandler
	controller *fakeController
}

func (fakeConsole) DescribeRouter(context.Context, *apiv1.DescribeRouterRequest) (*apiv1.RouterDescription, error) {
	return &apiv1.RouterDescription{Verdict: &apiv1.Verdict{NextStep: "Check the power."}}, nil
}

func TestStrandedRouterIsNotDescribedAsOffline(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := openSplitCluster(t, &apiv1.Lease{}, "edge-2")
		for name, expected := range map[string]string{"edge-1": restoreQuorumStep, "edge-3": "Check the power."} {
			description := must(c.DescribeRouter(t.Context(), &apiv1.DescribeRouterRequest{Name: name}))
			if nextStep := description.GetVerdict().GetNextStep(); nextStep != expected {
				t.Errorf("next_step=%q for router %s, expected %q", nextStep, name, expected)
			}
		}
	})
}
