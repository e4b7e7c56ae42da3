package relay

import (
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestLateReplyReachesNoCallerOfHostWithAnotherFile(t *testing.T) {
	for name, isFileUsable := range map[string]bool{"recorded ports": true, "reserved ports": false} {
		t.Run(name, func(t *testing.T) {
			server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
			defer server.Close()
			machine := filepath.Join(t.TempDir(), "machine")
			startHost := func() *Backend {
				// Not even root can open a directory for writing.
				path := t.TempDir()
				if isFileUsable {
					path = filepath.Join(path, "ports")
				}
				file := NewPortFile(path, "", slog.New(slog.DiscardHandler))
				file.requiredUntil = time.Now()
				backend := startUDPBackend(server, file)
				backend.flows.shareMachinePorts(machine)
				return backend
			}
			// Two random sets of 600 among 21,000 ports have about 17 in common.
			firstPorts := collectSourcePorts(t, startHost(), server, "first", 600)
			requireNoLateReply(t, startHost(), server, firstPorts)
		})
	}
}

// Containers have different files at one path, and a new container has none of its predecessor's records.
func TestMachinePortBelongsToFileAndNotToItsPath(t *testing.T) {
	path, server := filepath.Join(t.TempDir(), "ports"), netip.MustParseAddrPort("192.0.2.1:53")
	leases := newPortLeases(maxPorts)
	leases.machine = &machinePorts{path: filepath.Join(t.TempDir(), "machine")}
	for index, step := range []struct {
		caller              string
		isNewFile, expected bool
	}{{"first", true, true}, {"first", false, true}, {"second", true, false}} {
		if step.isNewFile {
			mustSucceed(0, os.WriteFile(path, nil, 0o600))
		}
		file := NewPortFile(path, "", slog.Default())
		lease := &portLease{caller: step.caller, local: netip.MustParseAddrPort("192.0.2.2:1"), server: server, file: file}
		if mustSucceed(leases.claimPort(lease)) != step.expected {
			t.Errorf("step=%d: expected is_claimed=%t", index, step.expected)
		}
	}
}

func TestMachinePortsOverwriteTruncatedRecord(t *testing.T) {
	machine, server := &machinePorts{path: filepath.Join(t.TempDir(), "machine")}, netip.MustParseAddrPort("192.0.2.1:53")
	mustSucceed(0, os.WriteFile(machine.path, make([]byte, locatePortRecord(1, server)+portRecordSize/2), 0o600))
	if !mustSucceed(machine.claimPort(1, 1, server)) || mustSucceed(machine.claimPort(2, 1, server)) {
		t.Error("expected only the first owner to get the port")
	}
}

func TestMachinePortIsFreeAfterItsRecordExpires(t *testing.T) {
	machine, server := &machinePorts{path: filepath.Join(t.TempDir(), "machine")}, netip.MustParseAddrPort("192.0.2.1:53")
	synctest.Test(t, func(t *testing.T) {
		for index, step := range []struct {
			delay    time.Duration
			owner    uint64
			expected bool
		}{{0, 1, true}, {time.Minute, 1, true}, {replyTimeout, 2, false}, {portRecordLifetime - replyTimeout, 2, true}, {0, 1, false}} {
			if time.Sleep(step.delay); mustSucceed(machine.claimPort(step.owner, 1, server)) != step.expected {
				t.Errorf("step=%d: expected is_claimed=%t", index, step.expected)
			}
		}
	})
}

func TestMachinePortsAreNotWrittenThroughLink(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	mustSucceed(0, os.WriteFile(target, nil, 0o600))
	_ = os.Symlink(target, link)
	if _, err := os.Stat(link); err != nil {
		t.Skip("the system has no symbolic links:", err)
	}
	_, err := (&machinePorts{path: link}).claimPort(1, 1, netip.MustParseAddrPort("192.0.2.1:53"))
	if size := mustSucceed(os.Stat(target)).Size(); err == nil || size != 0 {
		t.Errorf("error=%v target_size=%d, expected an error and no write", err, size)
	}
}
