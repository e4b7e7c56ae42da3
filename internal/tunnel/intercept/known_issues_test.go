package intercept

import (
	"net/netip"
	"testing"
)

// expectFailure skips a test while its known issue shows, and fails it once the issue is fixed.
func expectFailure(t *testing.T, hasFailed bool, description string) {
	t.Helper()
	if hasFailed {
		t.Skip("expected failure: " + description)
	}
	t.Error("the known issue no longer shows: " + description)
}

func TestKnownIssueStandbyGatewayLacksWildcardNames(t *testing.T) {
	var gateways [2]*Tunnel
	for index := range gateways {
		gateways[index] = newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, &fakeSystem{})
		gateways[index].SetView(View{Services: []Service{{Name: "site", Addresses: []string{"*.site.example"}}}})
	}
	_, found := gateways[1].findRoute("tcp", netip.AddrPortFrom(gateways[0].names.AssignAddress(netip.Addr{}, "a.site.example"), 80))
	expectFailure(t, !found, "a standby gateway refuses the address that the active one gave to a wildcard's name")
}
