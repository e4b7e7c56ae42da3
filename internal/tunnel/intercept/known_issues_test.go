package intercept

import (
	"net/netip"
	"os"
	"path/filepath"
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

func TestKnownIssueLostNamesFileExchangesAddresses(t *testing.T) {
	first, second := findCollidingNames()
	path := filepath.Join(t.TempDir(), "names")
	kept := loadNameTable(smallRange, path, discardLogger).AssignAddress(netip.Addr{}, first)
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	expectFailure(t, loadNameTable(smallRange, path, discardLogger).AssignAddress(netip.Addr{}, second) == kept, "after the names file is deleted, an address can mean another name")
}

func TestKnownIssueLateStandbyRefusesWildcardNamesAddress(t *testing.T) {
	active, standby, kept := startLateStandby("")
	for _, entry := range active.ListAnnounced() {
		standby.RecordAnnounced(activeGateway, entry)
	}
	expectFailure(t, standby.FindName(kept.ip) != kept.name, "a standby that starts after a name was listed refuses the colliding address of an older, unlisted name")
}

func TestKnownIssueStandbyWithoutAnnouncementGivesWildcardNamesAddressToListedName(t *testing.T) {
	_, standby, kept := startLateStandby("")
	name := standby.FindName(kept.ip)
	expectFailure(t, name != "" && name != kept.name, "a standby that has heard no announcement gives a listed name the address that an older, unlisted name has at the active gateway")
}

func TestKnownIssueEarlierForgedAnnouncementRedirectsAddress(t *testing.T) {
	standby, kept := loadNameTable(smallRange, "", discardLogger), netip.MustParseAddr("198.18.0.9")
	standby.RecordAnnounced(activeGateway.Next(), assignment{kept, "forged.example"})
	standby.RecordAnnounced(activeGateway, assignment{kept, "wms.example"})
	expectFailure(t, standby.FindName(kept) == "forged.example", "a device whose broadcast precedes the active gateway's chooses the name of an address at a standby")
}

func TestKnownIssueIngressWithdrawsServiceOfTunnelWithoutSignedView(t *testing.T) {
	server, system := netip.MustParseAddr("10.20.0.5"), &fakeSystem{}
	tunnel := newTunnel(Options{Range: DefaultRange, ServicesFile: filepath.Join(t.TempDir(), "services"), Logger: discardLogger}, nil, system)
	tunnel.SetView(View{Index: 5, Services: []Service{{Name: "lan", Addresses: []string{"10.20.0.0/24"}}}})
	if !containsAddress(system.routes, server) {
		t.Fatalf("routes=%v, expected one to %s", system.routes, server)
	}
	tunnel.SetView(View{Index: 900})
	expectFailure(t, !containsAddress(system.routes, server), "an unsigned, empty view uncovers an address if the tunnel never had a signed view")
}
