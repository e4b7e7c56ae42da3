package apiclient

import (
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestApplyMembers(t *testing.T) {
	// No request is sent, so no address is dialed.
	c := must(newClient([]string{"alias:1", "c1:1"}, nil, Options{}))
	defer c.disconnect()
	memberAddresses := map[string]bool{}
	for _, step := range []struct {
		name              string
		quorum            bool
		members, expected []string
		expectedChange    bool
	}{
		{"keeps an alias", true, []string{"c1:1"}, []string{"alias:1", "c1:1"}, false},
		{"adds a member without quorum", false, []string{"c1:1", "c2:1"}, []string{"alias:1", "c1:1", "c2:1"}, true},
		{"removes nothing without quorum", false, []string{"c1:1"}, []string{"alias:1", "c1:1", "c2:1"}, false},
		{"replaces a member with quorum", true, []string{"c2:1", "c3:1"}, []string{"alias:1", "c2:1", "c3:1"}, true},
	} {
		status := &apiv1.ClusterStatus{Quorum: step.quorum}
		for _, address := range step.members {
			status.Members = append(status.Members, &apiv1.MemberStatus{Address: address})
		}
		changed := c.applyMembers(status, memberAddresses)
		var addresses []string
		for _, e := range c.pool.listEndpoints() {
			addresses = append(addresses, e.address)
		}
		if changed != step.expectedChange || !slices.Equal(addresses, step.expected) {
			t.Errorf("%s: addresses = %v, changed = %t, expected %v, %t", step.name, addresses, changed, step.expected, step.expectedChange)
		}
	}
}

func TestPinnedClientFollowsNoMembers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		c := must(Open(identityFile, Options{Controller: fakes[0].address, Network: memoryNetwork{}}))
		defer c.disconnect()
		// The context does not end before this call returns.
		c.FollowMembers(t.Context(), func() { t.Error("the pool changed") })
	})
}
