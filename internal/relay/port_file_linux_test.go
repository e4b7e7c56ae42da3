package relay

import (
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestPortFileGetsOwnerOfIdentityFile(t *testing.T) {
	const serviceUserID = 65534
	identityFile := filepath.Join(t.TempDir(), "identity.pem")
	if err := os.WriteFile(identityFile, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(identityFile, serviceUserID, serviceUserID); err != nil {
		t.Skip("changing a file's owner requires root:", err)
	}
	file := NewPortFile(identityFile+".ports", identityFile, slog.Default())
	if _, err := file.updateRecord("a", 1, netip.MustParseAddrPort("192.0.2.1:53")); err != nil {
		t.Fatal(err)
	}
	if userID := mustSucceed(os.Stat(file.path)).Sys().(*syscall.Stat_t).Uid; userID != serviceUserID {
		t.Errorf("uid=%d, expected %d", userID, serviceUserID)
	}
}
