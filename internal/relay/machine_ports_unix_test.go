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
