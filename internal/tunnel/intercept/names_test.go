package intercept

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
)

var (
	smallRange    = netip.MustParsePrefix("198.18.0.0/24")
	activeGateway = announcementSender{1, netip.MustParseAddr("192.168.7.1")}
)

func TestNamesKeepTheirAddressesAcrossRestarts(t *testing.T) {
	// 100 names in 256 addresses collide often, so their order matters.
	const nameCount = 100
	path := filepath.Join(t.TempDir(), "names")
	first := loadNameTable(smallRange, path, discardLogger)
	names := map[netip.Addr]string{}
	for index := range nameCount {
		name := fmt.Sprintf("printer-%d.example", index)
		names[first.AssignAddress(netip.Addr{}, name)] = name
	}
	if len(names) != nameCount {
		t.Fatalf("%d names got %d addresses", nameCount, len(names))
	}
	// A crash may leave the last line incomplete.
	taken := first.AssignAddress(netip.Addr{}, "printer-0.example")
	if err := os.WriteFile(path, append(mustSucceed(os.ReadFile(path)), taken.String()+" printer-1"...), 0o600); err != nil {
		t.Fatal(err)
	}
	loadNameTable(smallRange, path, discardLogger).AssignAddress(netip.Addr{}, "added.example")
	restarted := loadNameTable(smallRange, path, discardLogger)
	for ip, expected := range names {
		if actual := restarted.FindName(ip); actual != expected {
			t.Errorf("FindName(%s) = %q, expected %q", ip, actual, expected)
		}
	}
}

func TestFullNameTableKeepsNamesInUse(t *testing.T) {
	table := loadNameTable(smallRange, "", discardLogger)
	used := table.AssignAddress(netip.Addr{}, "used.example")
	for index := range 1000 {
		ip := table.AssignAddress(netip.Addr{}, fmt.Sprintf("%d.example", index))
		if octet := ip.As4()[3]; !smallRange.Contains(ip) || octet < reservedAddressCount || octet == 255 {
			t.Fatalf("address = %s is reserved or outside the range", ip)
		}
		if name := table.FindName(used); name != "used.example" {
			t.Fatalf("FindName(%s) = %q after %d other names", used, name, index)
		}
	}
}

func TestNamesFileOfVersionOneLoads(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	if err := os.WriteFile(path, []byte("holdfast names 1\n198.18.0.9 old.example\n198.18.0.9 new.example\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	table := loadNameTable(netip.MustParsePrefix("198.18.0.0/15"), path, slog.Default())
	if name := table.FindName(netip.MustParseAddr("198.18.0.9")); name != "new.example" {
		t.Errorf("name = %q, expected new.example", name)
	}
}

func TestListedNameKeepsItsAddress(t *testing.T) {
	path, client := filepath.Join(t.TempDir(), "names"), netip.MustParseAddr("192.0.2.1")
	content := namesFileHeader + "198.18.0.4 listed.example\n"
	// The file also holds the assignments that were dropped.
	for index := 5; index < 255; index++ {
		content += fmt.Sprintf("198.18.0.%d old-%[1]d.example\n", index)
	}
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	table := loadNameTable(smallRange, path, discardLogger)
	table.path = ""
	table.Reserve([]string{"added.example", "listed.example"})
	for index := range 1000 {
		table.AssignAddress(client, fmt.Sprint(index, ".example"))
	}
	if name := table.FindName(netip.MustParseAddr("198.18.0.4")); name != "listed.example" || !table.HasName("added.example") {
		t.Errorf("name = %q, expected listed.example; added.example has an address: %t", name, table.HasName("added.example"))
	}
}

func TestAnnouncementsDisplaceNoAssignment(t *testing.T) {
	standby := newStandbyFixture(Options{})
	own := standby.names.AssignAddress(netip.Addr{}, "own.site.example")
	for index := range 256 {
		standby.receiveDatagram(signAnnouncement(standby.active, activeGateway.source, int64(index+1), fmt.Appendf(nil, "198.18.0.%d n%[1]d.site.example\n", index)))
	}
	standby.receiveDatagram(signAnnouncement(standby.active, activeGateway.source, 257, []byte("198.18.0.9 old.site.example\n198.18.0.9 new.site.example\n198.18.0.10 own.site.example\n")))
	for ip, expected := range map[string]string{own.String(): "own.site.example", "198.18.0.9": "new.site.example", "198.18.0.10": "own.site.example", "198.18.0.2": ""} {
		if name := standby.names.FindName(netip.MustParseAddr(ip)); name != expected {
			t.Errorf("FindName(%s) = %q, expected %q", ip, name, expected)
		}
	}
	for index := range 1000 {
		standby.names.AssignAddress(netip.Addr{}, fmt.Sprint(index, ".site.example"))
	}
}

func TestSenderOfAnnouncementsDisplacesOnlyItsOwn(t *testing.T) {
	path, otherDevice := filepath.Join(t.TempDir(), "names"), announcementSender{2, netip.MustParseAddr("192.168.7.66")}
	saved := assignment{loadNameTable(smallRange, path, discardLogger).AssignAddress(netip.Addr{}, "saved.example"), "saved.example"}
	announced := assignment{netip.MustParseAddr("198.18.0.9"), "announced.example"}
	undisputed := assignment{netip.MustParseAddr("198.18.0.20"), "undisputed.example"}
	for _, isUsed := range []bool{false, true} {
		table := loadNameTable(smallRange, path, discardLogger)
		table.RecordAnnounced(activeGateway, announced)
		table.RecordAnnounced(activeGateway, undisputed)
		table.RecordAnnounced(otherDevice, assignment{undisputed.ip.Next(), undisputed.name})
		table.RecordAnnounced(otherDevice, assignment{announced.ip.Next(), announced.name})
		for round := range 2 {
			for ip := smallRange.Addr(); smallRange.Contains(ip); ip = ip.Next() {
				if ip == undisputed.ip {
					continue
				}
				// With a second identity the claims exceed the table's limit.
				for _, sender := range []announcementSender{otherDevice, {3, otherDevice.source}} {
					table.RecordAnnounced(sender, assignment{ip, fmt.Sprint(ip, ".", round, ".example")})
				}
				if isUsed && ip != saved.ip && ip != announced.ip {
					table.FindName(ip)
				}
			}
		}
		table.RecordAnnounced(otherDevice, assignment{announced.ip, "other.example"})
		// The active gateway's claim stays, so the other sender's name does not get its address.
		for _, expected := range []assignment{saved, undisputed, {announced.ip, ""}} {
			if name := table.FindName(expected.ip); name != expected.name {
				t.Errorf("is_used=%t: FindName(%s) = %q, expected %q", isUsed, expected.ip, name, expected.name)
			}
		}
	}
}

// startLateStandby lists a name that collides with kept, which only the active gateway has. The standby saves its names at path.
func startLateStandby(path string) (active, standby *nameTable, kept assignment) {
	queried, listed := findCollidingNames()
	active, standby = loadNameTable(smallRange, "", discardLogger), loadNameTable(smallRange, path, discardLogger)
	kept = assignment{active.AssignAddress(netip.Addr{}, queried), queried}
	active.Reserve([]string{listed})
	standby.Reserve([]string{listed})
	standby.Save()
	return active, standby, kept
}

func TestLateStandbyMovesListedNameFromAnnouncedAddress(t *testing.T) {
	_, listed := findCollidingNames()
	path := filepath.Join(t.TempDir(), "names")
	active, standby, kept := startLateStandby(path)
	standby.RecordAnnounced(activeGateway, kept)
	standby.Save()
	expected := active.AssignAddress(netip.Addr{}, listed)
	// The active gateway has given the address out, so no announcement takes it.
	active.RecordAnnounced(activeGateway, assignment{expected, "forged.example"})
	for role, table := range map[string]*nameTable{"active": active, "standby": standby, "restarted": loadNameTable(smallRange, path, discardLogger)} {
		table.Reserve([]string{listed})
		if name := table.FindName(kept.ip); name != "" && name != kept.name {
			t.Errorf("%s: the address of %s means %s", role, kept.name, name)
		}
		if name := table.FindName(expected); name != listed {
			t.Errorf("%s: the address of %s means %q", role, listed, name)
		}
	}
}
