package intercept

import (
	"bytes"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

var announcedAddress = netip.MustParseAddr("198.18.0.9")

// standbyFixture is a tunnel that covers *.site.example, and the credentials of its cluster.
type standbyFixture struct {
	*Tunnel
	controller, active *pki.Credentials
}

func newStandbyFixture(options Options) standbyFixture {
	options.Range, options.Logger = smallRange, discardLogger
	f := standbyFixture{Tunnel: newTunnel(options, nil, &fakeSystem{})}
	f.announcer.startedAt = time.UnixMicro(0)
	f.SetView(View{Services: []Service{{Name: "site", Addresses: []string{"*.site.example"}}}})
	f.controller = mustSucceed(mustSucceed(pki.NewRoot(time.Now())).IssueController(1, "controller", nil, time.Now()))
	f.active = f.issueCredentials(pki.RoleIdentity, activeGateway.identityID)
	return f
}

func (f standbyFixture) issueCredentials(role pki.Role, id uint32) *pki.Credentials {
	return mustSucceed(f.controller.IssueCredentials(role, id, "gateway", pki.GenerateKey(), time.Now()))
}

// signName announces label.site.example at announcedAddress, from the active gateway's source address.
func signName(signer *pki.Credentials, sequence int64, label string) []byte {
	return signAnnouncement(signer, activeGateway.source, sequence, []byte(assignment{announcedAddress, label + ".site.example"}.String()))
}

func (f standbyFixture) receiveDatagram(datagram []byte) {
	f.applyAnnouncement(f.active, activeGateway.source, datagram)
}

func TestForgedAnnouncementsAreIgnored(t *testing.T) {
	f := newStandbyFixture(Options{})
	otherKey, otherAuthority := *f.active, *newStandbyFixture(Options{}).active
	otherKey.Key, otherAuthority.ClusterID = pki.GenerateKey(), f.active.ClusterID
	line, genuine := assignment{announcedAddress, "bad.site.example"}.String(), signName(f.active, 9, "wms")
	datagrams := map[string][]byte{
		"unsigned":        []byte(namesFileHeader + line),
		"altered":         bytes.Replace(genuine, []byte("wms.site"), []byte("bad.site"), 1),
		"other key":       signName(&otherKey, 9, "bad"),
		"other authority": signName(&otherAuthority, 9, "bad"),
		"router":          signName(f.issueCredentials(pki.RoleRouter, 1), 9, "bad"),
		"other source":    signAnnouncement(f.active, activeGateway.source.Next(), 9, []byte(line)),
	}
	for size := range len(genuine) {
		datagrams[fmt.Sprint("truncated to ", size)] = genuine[:size]
	}
	for description, datagram := range datagrams {
		if f.receiveDatagram(datagram); f.names.FindName(announcedAddress) != "" {
			t.Fatalf("datagram=%q was accepted", description)
		}
	}
	f.receiveDatagram(signName(f.active, 1, "wms"))
	if name := f.names.FindName(announcedAddress); name != "wms.site.example" {
		t.Errorf("name = %q, expected wms.site.example", name)
	}
}

func TestAnnouncementIsReplacedOnlyByItsSignersNewerOne(t *testing.T) {
	f := newStandbyFixture(Options{})
	f.receiveDatagram(signName(f.active, 2, "wms"))
	f.receiveDatagram(signName(f.active, 1, "replayed"))
	formerSource := activeGateway.source.Next()
	f.applyAnnouncement(f.active, formerSource, signAnnouncement(f.active, formerSource, 1, []byte(assignment{announcedAddress, "moved.site.example"}.String())))
	if name := f.names.FindName(announcedAddress); name != "wms.site.example" {
		t.Errorf("name = %q, expected wms.site.example", name)
	}
}

func TestAnnouncementsAreReadOnlyFromPrivateLinks(t *testing.T) {
	state := gatewayState{links: []privateLink{{1, netip.MustParsePrefix("192.168.7.1/24")}, {2, netip.MustParsePrefix("10.0.0.1/24")}}}
	for source, expected := range map[string]bool{"192.168.7.2": true, "192.168.7.1": false, "10.0.0.2": false, "203.0.113.2": false} {
		if actual := state.isOnPrivateLink(1, netip.MustParseAddr(source)); actual != expected {
			t.Errorf("isOnPrivateLink(%s) = %t, expected %t", source, actual, expected)
		}
	}
	for _, link := range listPrivateLinks("") {
		if !link.subnet.Addr().IsPrivate() {
			t.Errorf("subnet=%s is listed as private", link.subnet)
		}
	}
}

func TestRestartedGatewayKeepsItsAnnouncementSources(t *testing.T) {
	options := Options{ServicesFile: filepath.Join(t.TempDir(), "services")}
	first := newStandbyFixture(options)
	first.announcementSources = []netip.Addr{activeGateway.source, netip.MustParseAddr("192.168.8.1")}
	first.requestSave()
	first.saveState()
	state := &gatewayState{links: []privateLink{{1, netip.PrefixFrom(activeGateway.source, 24)}}}
	if sources := newStandbyFixture(options).updateAnnouncementSources(state, nil); !slices.Equal(sources, []netip.Addr{activeGateway.source}) {
		t.Errorf("sources = %v, expected %s", sources, activeGateway.source)
	}
}

func TestStandbyHoldsAllNamesOfActiveGateway(t *testing.T) {
	active, standby := loadNameTable(smallRange, "", discardLogger), loadNameTable(smallRange, "", discardLogger)
	for index := range 1000 {
		active.AssignAddress(netip.Addr{}, fmt.Sprint(index, ".example"))
	}
	entries := active.ListAnnounced()
	for _, entry := range entries {
		standby.RecordAnnounced(activeGateway, entry)
	}
	for _, entry := range entries {
		if name := standby.FindName(entry.ip); name != entry.name {
			t.Fatalf("FindName(%s) = %q, expected %q", entry.ip, name, entry.name)
		}
	}
}

// deliverDueLines records at standby what sender broadcasts at now.
func deliverDueLines(sender *announcer, active, standby *nameTable, entries []assignment, now time.Time) {
	for _, lines := range sender.takeDueLines(active, entries, now) {
		for entry := range parseAssignments(string(lines), smallRange) {
			standby.RecordAnnounced(activeGateway, entry)
		}
	}
}

func assignNames(table *nameTable, prefix string, count int) (entries []assignment) {
	for index := range count {
		name := fmt.Sprint(prefix, index, ".site.example")
		entries = append(entries, assignment{table.AssignAddress(netip.Addr{}, name), name})
	}
	return entries
}

func requireAssignments(t *testing.T, table *nameTable, entries []assignment) {
	t.Helper()
	for _, entry := range entries {
		if name := table.FindName(entry.ip); name != entry.name {
			t.Fatalf("FindName(%s) = %q, expected %q", entry.ip, name, entry.name)
		}
	}
}

func TestRepetitionSkipsEvictedNames(t *testing.T) {
	active, standby := loadNameTable(smallRange, "", discardLogger), loadNameTable(smallRange, "", discardLogger)
	sender, now := newAnnouncer(), time.Now()
	deliverDueLines(sender, active, standby, assignNames(active, "evicted", active.getLimit()), now)
	current := assignNames(active, "current", active.getLimit())
	deliverDueLines(sender, active, standby, current, now)
	deliverDueLines(sender, active, standby, nil, now.Add(announcementInterval))
	requireAssignments(t, standby, current)
}

func TestNewNamesDoNotDelayRepetition(t *testing.T) {
	active, standby := loadNameTable(smallRange, "", discardLogger), loadNameTable(smallRange, "", discardLogger)
	sender, now := newAnnouncer(), time.Now()
	older := assignNames(active, "older", 60)
	for index := range 20 {
		deliverDueLines(sender, active, standby, assignNames(active, fmt.Sprint("new", index, "-"), 1), now)
		now = now.Add(announcementInterval / 4)
	}
	requireAssignments(t, standby, older)
}

func TestAddressThatIdentitiesAnnounceDifferentlyIsRefused(t *testing.T) {
	for _, isUsed := range []bool{false, true} {
		f := newStandbyFixture(Options{})
		other := f.issueCredentials(pki.RoleIdentity, 2)
		for round := range int64(3) {
			f.receiveDatagram(signName(other, round+1, fmt.Sprint("other", round)))
			if round == 0 {
				if isUsed {
					f.names.FindName(announcedAddress)
				}
				f.receiveDatagram(signName(f.active, 1, "wms"))
			}
			if name := f.names.FindName(announcedAddress); name != "" {
				t.Errorf("is_used=%t round=%d: name = %q, expected none", isUsed, round, name)
			}
		}
	}
}

func TestNewStandbyIgnoresAnnouncementFromBeforeItsStart(t *testing.T) {
	f := newStandbyFixture(Options{})
	recorded := signName(f.active, time.Now().Add(-time.Second).UnixMicro(), "evicted")
	f.announcer = newAnnouncer()
	f.receiveDatagram(recorded)
	if name := f.names.FindName(announcedAddress); name != "" {
		t.Errorf("name = %q, expected none", name)
	}
	f.receiveDatagram(signName(f.active, time.Now().Add(time.Second).UnixMicro(), "wms"))
	requireAssignments(t, f.names, []assignment{{announcedAddress, "wms.site.example"}})
}

func TestStandbyRefusesUsedAddressThatActiveGatewayReassigned(t *testing.T) {
	const evicted = "evicted.example"
	for _, shouldRestart := range []bool{false, true} {
		for _, isQueried := range []bool{false, true} {
			path := filepath.Join(t.TempDir(), "names")
			standby := loadNameTable(smallRange, path, discardLogger)
			standby.RecordAnnounced(activeGateway, assignment{announcedAddress, evicted})
			if isQueried {
				standby.AssignAddress(netip.Addr{}, evicted)
			}
			requireAssignments(t, standby, []assignment{{announcedAddress, evicted}})
			if standby.Save(); shouldRestart {
				standby = loadNameTable(smallRange, path, discardLogger)
			}
			if standby.RecordAnnounced(activeGateway, assignment{announcedAddress, "current.example"}) {
				standby.Save()
			}
			for _, table := range []*nameTable{standby, loadNameTable(smallRange, path, discardLogger)} {
				requireAssignments(t, table, []assignment{{announcedAddress, ""}})
				// No sender takes the name's next address.
				table.RecordAnnounced(activeGateway, assignment{announcedAddress.Next(), evicted})
				table.FindName(announcedAddress.Next())
				moved := assignment{table.AssignAddress(netip.Addr{}, evicted), evicted}
				table.RecordAnnounced(activeGateway, assignment{moved.ip, "other.example"})
				requireAssignments(t, table, []assignment{moved})
			}
		}
	}
}

func TestStandbyHoldsCurrentNamesOfFullTable(t *testing.T) {
	active, standby := loadNameTable(smallRange, "", discardLogger), loadNameTable(smallRange, "", discardLogger)
	sender, now := newAnnouncer(), time.Now()
	for index := range 2000 {
		deliverDueLines(sender, active, standby, assignNames(active, fmt.Sprint("new", index, "-"), 1), now)
		now = now.Add(announcementInterval / 20)
	}
	// Nearly every address has a claim by now, and the standby's own names take outdated ones.
	assignNames(standby, "own", 10)
	requireAssignments(t, standby, active.ListAnnounced())
}

func TestListedNameReplacesEvictedNameAtStandby(t *testing.T) {
	const listed = "listed.example"
	active, standby := newStandbyFixture(Options{}), loadNameTable(smallRange, "", discardLogger)
	active.names.Reserve([]string{listed})
	expected := assignment{active.names.listed[listed], listed}
	standby.RecordAnnounced(activeGateway, assignment{expected.ip, "evicted.example"})
	standby.Reserve([]string{listed})
	active.listAddressRecords(netip.Addr{}, listed+".", listed, dns.TypeA)
	pending, _ := active.announcer.takePending()
	if !slices.Contains(pending, expected) || !slices.Contains(active.names.ListAnnounced(), expected) {
		t.Errorf("pending=%v repeated=%v, expected %v in both", pending, active.names.ListAnnounced(), expected)
	}
	deliverDueLines(active.announcer, active.names, standby, pending, time.Now())
	requireAssignments(t, standby, []assignment{expected})
}

func TestUncoveredNameReplacesEvictedNameAtStandby(t *testing.T) {
	f := newStandbyFixture(Options{})
	f.receiveDatagram(signName(f.active, 1, "evicted"))
	f.receiveDatagram(signAnnouncement(f.active, activeGateway.source, 2, []byte(assignment{announcedAddress, "uncovered.example"}.String())))
	if route, found := f.findRoute("tcp", netip.AddrPortFrom(announcedAddress, 80)); found {
		t.Errorf("route = %+v, expected none", route)
	}
}
