package names

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

const testTimeout = 20 * time.Second

var (
	smallRange    = netip.MustParsePrefix("198.18.0.0/24")
	firstClient   = netip.MustParseAddr("192.0.2.1")
	discardLogger = slog.New(slog.DiscardHandler)
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openLone(path string) *Table {
	return Open(Options{Range: smallRange, Path: path, Logger: discardLogger})
}

func assign(table *Table, name string) netip.Addr {
	return mustSucceed(table.AssignAddress(firstClient, name))
}

// assignNames stops at the first refusal.
func assignNames(table *Table, client netip.Addr, prefix string, count int) map[netip.Addr]string {
	assigned := map[netip.Addr]string{}
	for index := range count {
		name := fmt.Sprint(prefix, "-", index, ".example")
		ip, err := table.AssignAddress(client, name)
		if err != nil {
			break
		}
		assigned[ip] = name
	}
	return assigned
}

func requireNames(t *testing.T, table *Table, expected map[netip.Addr]string) {
	t.Helper()
	for ip, name := range expected {
		if actual := table.FindName(ip); actual != name {
			t.Fatalf("FindName(%s) = %q, expected %q", ip, actual, name)
		}
	}
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

// findCollidingNames returns two names with the same first choice in smallRange.
func findCollidingNames() (first, second string) {
	byAddress := map[netip.Addr]string{}
	for index := 0; ; index++ {
		name := fmt.Sprint("printer-", index, ".site.example")
		ip := assign(openLone(""), name)
		if earlier, found := byAddress[ip]; found {
			return earlier, name
		}
		byAddress[ip] = name
	}
}

func TestAddressesSurviveDamageToEitherFile(t *testing.T) {
	for description, damage := range map[string]func(path string) error{
		"none":      func(string) error { return nil },
		"deleted":   os.Remove,
		"emptied":   func(path string) error { return os.Truncate(path, 0) },
		"truncated": func(path string) error { return os.Truncate(path, mustSucceed(os.Stat(path)).Size()/2) },
	} {
		t.Run(description, func(t *testing.T) {
			// 100 names in 256 addresses collide often, so their order matters.
			path := filepath.Join(t.TempDir(), "names")
			kept := assignNames(openLone(path), firstClient, "printer", 100)
			if len(kept) != 100 {
				t.Fatalf("100 names got %d addresses", len(kept))
			}
			// The first restart must repair the first file.
			for _, damaged := range []string{path, path + copySuffix} {
				if err := damage(damaged); err != nil {
					t.Fatal(err)
				}
				restarted := openLone(path)
				assignNames(restarted, firstClient, filepath.Base(damaged), 20)
				requireNames(t, restarted, kept)
			}
		})
	}
}

func TestRunningTableRestoresDeletedFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	table := openLone(path)
	kept := assignNames(table, firstClient, "printer", 10)
	if err := errors.Join(os.Remove(path), os.Remove(path+copySuffix)); err != nil {
		t.Fatal(err)
	}
	table.Save()
	requireNames(t, openLone(path), kept)
}

func TestFullRangeRefusesNamesAndReusesNoAddress(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	table := openLone(path)
	kept := assignNames(table, firstClient, "first", 1000)
	table = openLone(path)
	if _, err := table.AssignAddress(firstClient, "more.example"); !errors.Is(err, ErrNoAddress) {
		t.Fatalf("after a restart, the client that has used its share gets error=%v, expected ErrNoAddress", err)
	}
	table.files = nil
	for client := firstClient.Next(); ; client = client.Next() {
		added := assignNames(table, client, client.String(), 1000)
		if len(added) == 0 && client == firstClient.Next() {
			t.Fatal("one client has left no address to another")
		} else if len(added) == 0 {
			break
		}
		for ip, name := range added {
			if octet := ip.As4()[3]; kept[ip] != "" || !smallRange.Contains(ip) || octet < reservedAddressCount || octet == 255 {
				t.Fatalf("address=%s is used, reserved or outside the range", ip)
			}
			kept[ip] = name
		}
	}
	table.Reserve([]string{"listed.example"})
	kept[assign(table, "listed.example")] = "listed.example"
	requireNames(t, table, kept)
}

func TestFileOfEarlierReleaseKeepsItsMeaning(t *testing.T) {
	path := filepath.Join(t.TempDir(), "names")
	writeFile(t, path, fileHeader+`198.18.0.9 evicted.example
198.18.0.9 new.example
198.18.0.10 moved.example
198.18.0.11 moved.example
learned 198.18.0.12 learned.example
198.18.0.12 learned.example
198.18.0.13 ?lost.example
100.100.0.9 other-range.example
198.18.0.14 incomple`)
	for range 2 {
		table := openLone(path)
		expected := map[netip.Addr]string{}
		for offset, name := range []string{"new.example", "moved.example", "moved.example", "learned.example", "", ""} {
			expected[netip.AddrFrom4([4]byte{198, 18, 0, byte(9 + offset)})] = name
		}
		requireNames(t, table, expected)
		if ip := assign(table, "moved.example"); ip.As4()[3] != 11 || table.HasName("evicted.example") || table.HasName("other-range.example") {
			t.Errorf("moved.example has address=%s, or a name without an address in the range has one", ip)
		}
		table.Save()
	}
	if !Open(Options{Range: netip.MustParsePrefix("100.100.0.0/16"), Path: path, Logger: discardLogger}).HasName("other-range.example") {
		t.Error("a run with another range has erased an entry")
	}
}

func TestLoneTablesGiveListedNamesSameAddressesInAnyOrder(t *testing.T) {
	first, second := findCollidingNames()
	for _, listed := range [][]string{{first, second}, {second, first}} {
		path, sorted := filepath.Join(t.TempDir(), "names"), slices.Sorted(slices.Values(listed))
		early, late := openLone(path), openLone("")
		early.Reserve(listed[:1])
		kept := assign(early, listed[0])
		early.Reserve(sorted)
		early.Save()
		late.Reserve(sorted)
		requireNames(t, late, map[netip.Addr]string{kept: ""})
		for _, table := range []*Table{early, openLone(path)} {
			table.Reserve(sorted)
			requireNames(t, table, map[netip.Addr]string{kept: listed[0]})
			for _, name := range listed {
				if actual, expected := assign(table, name), assign(late, name); actual != expected {
					t.Errorf("%s has address=%s, expected %s", name, actual, expected)
				}
			}
		}
	}
}
