package intercept

import (
	"fmt"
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
	// More names than addresses have two with the same first choice.
	byFirstChoice := map[netip.Addr]string{}
	for index := 0; ; index++ {
		name := fmt.Sprint(index, ".site.example")
		ip := loadNameTable(smallRange, "", discardLogger).AssignAddress(netip.Addr{}, name)
		if earlier, found := byFirstChoice[ip]; found {
			path := filepath.Join(t.TempDir(), "names")
			kept := loadNameTable(smallRange, path, discardLogger).AssignAddress(netip.Addr{}, earlier)
			if err := os.Remove(path); err != nil {
				t.Fatal(err)
			}
			expectFailure(t, loadNameTable(smallRange, path, discardLogger).AssignAddress(netip.Addr{}, name) == kept, "after the names file is deleted, an address can mean another name")
			return
		}
		byFirstChoice[ip] = name
	}
}
