package intercept

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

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

func TestKnownIssueAnnouncementOfOtherIdentityRefusesListedAddress(t *testing.T) {
	active, standby := loadNameTable(smallRange, "", discardLogger), loadNameTable(smallRange, "", discardLogger)
	active.Reserve([]string{"listed.example"})
	standby.Reserve([]string{"listed.example"})
	kept := active.AssignAddress(netip.Addr{}, "listed.example")
	standby.RecordAnnounced(announcementSender{identityID: 2}, assignment{kept, "other.example"})
	expectFailure(t, standby.FindName(kept) == "", "an identity of the cluster makes a standby in its first run refuse a listed name's address")
}

func TestKnownIssueGatewaysThatMissedEachOtherKeepDifferentNames(t *testing.T) {
	first, second := findCollidingNames()
	active, standby := loadNameTable(smallRange, "", discardLogger), loadNameTable(smallRange, "", discardLogger)
	standby.AssignAddress(netip.Addr{}, first)
	kept := assignment{active.AssignAddress(netip.Addr{}, second), second}
	standby.RecordAnnounced(activeGateway, kept)
	expectFailure(t, standby.FindName(kept.ip) == first, "two gateways that each chose one address before they heard the other keep their own names for it")
}

func TestKnownIssueStandbyRefusesUsedAddressAfterItsReuse(t *testing.T) {
	standby := loadNameTable(smallRange, "", discardLogger)
	standby.RecordAnnounced(activeGateway, assignment{announcedAddress, "evicted.example"})
	standby.FindName(announcedAddress)
	standby.RecordAnnounced(activeGateway, assignment{announcedAddress, "current.example"})
	expectFailure(t, standby.FindName(announcedAddress) == "", "a standby refuses an address that it has served, once the active gateway has reused it")
}

func TestKnownIssueUncontradictedAnnouncementOfOtherIdentityChoosesName(t *testing.T) {
	f := newStandbyFixture(Options{})
	f.receiveDatagram(signName(f.issueCredentials(pki.RoleIdentity, 2), 1, "other"))
	expectFailure(t, f.names.FindName(announcedAddress) == "other.site.example", "any identity of the cluster chooses the name of an address for which the standby has heard no other")
}

func TestKnownIssueStandbyThatMissedReuseKeepsFormerName(t *testing.T) {
	active, standby := loadNameTable(smallRange, "", discardLogger), loadNameTable(smallRange, "", discardLogger)
	deliverDueLines(newAnnouncer(), active, standby, assignNames(active, "evicted", active.getLimit()), time.Now())
	hasFormerName := slices.ContainsFunc(assignNames(active, "current", active.getLimit()), func(entry assignment) bool {
		return strings.HasPrefix(standby.FindName(entry.ip), "evicted")
	})
	expectFailure(t, hasFormerName, "a standby that has missed the broadcast of a reused address keeps its former name until the repetition")
}

func TestKnownIssueLaggingSignedViewUncoversNewAddress(t *testing.T) {
	server, system := netip.MustParseAddr("10.20.0.5"), &fakeSystem{}
	tunnel := newTunnel(Options{Range: DefaultRange, Logger: discardLogger}, nil, system)
	tunnel.SetView(View{Index: 20, Services: []Service{{Name: "lan", Addresses: []string{"10.20.0.0/24"}}}})
	tunnel.SetView(View{Index: 10, IsSigned: true})
	if !containsAddress(system.routes, server) {
		t.Fatalf("routes=%v, expected one to %s", system.routes, server)
	}
	tunnel.SetView(View{Index: 11, IsSigned: true})
	expectFailure(t, !containsAddress(system.routes, server), "a controller that advances and still lags uncovers an address of a newer, unsigned view")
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
