//go:build unix

package relay

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
)

func TestMachinePortsAreNotWrittenThroughHardLink(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	mustSucceed(0, os.WriteFile(target, nil, 0o600))
	mustSucceed(0, os.Link(target, link))
	_, err := (&machinePorts{path: link}).claimPort(1, 1, netip.MustParseAddrPort("192.0.2.1:53"))
	if size := mustSucceed(os.Stat(target)).Size(); err == nil || size != 0 {
		t.Errorf("error=%v target_size=%d, expected an error and no write", err, size)
	}
}

// Any user may write the shared table, and only its own account's.
func TestClearedSharedTableLosesNoLease(t *testing.T) {
	path, server := filepath.Join(t.TempDir(), "machine"), netip.MustParseAddrPort("192.0.2.1:53")
	mustSucceed((&machinePorts{path: path}).claimPort(1, 1, server))
	tables := mustSucceed(filepath.Glob(path + ".*"))
	if len(tables) != 1 || mustSucceed(os.Stat(tables[0])).Mode() != 0o644 {
		t.Fatalf("tables=%q, expected one that only its account may write", tables)
	}
	for _, accountID := range []int{os.Geteuid(), 4321} {
		if os.Chown(tables[0], accountID, -1) != nil {
			t.Skip("only root can give the table to another account")
		}
		mustSucceed(0, os.Truncate(path, 0))
		if next := (&machinePorts{path: path}); mustSucceed(next.claimPort(2, 1, server)) || !mustSucceed(next.claimPort(2, 2, server)) {
			t.Errorf("account_id=%d: expected a second owner to get only the unused port", accountID)
		}
	}
}
