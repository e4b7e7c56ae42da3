package relay

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestPortOfEarlierProcessGoesToNoOtherCaller(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "ports")
	startProcess := func() *Backend { return startUDPBackend(server, NewPortFile(path, "", slog.Default())) }
	// Two random sets of 800 among 28,232 ports have about 22 in common.
	firstPorts := collectSourcePorts(t, startProcess(), server, "first", 800)
	for port := range collectSourcePorts(t, startProcess(), server, "second", 800) {
		if firstPorts[port] {
			t.Fatalf("both callers sent from port=%d, so a late reply to the first would reach the second", port)
		}
	}
}

func TestPortRecordFollowsLastDatagram(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ports")
	synctest.Test(t, func(t *testing.T) {
		leases := newPortLeases(maxPorts)
		socket := mustSucceed(leases.dial("first", NewPortFile(path, "", slog.Default()), func() (net.Conn, error) { return net.Dial("udp", "127.0.0.1:9") }))
		defer socket.Close()
		for range 1000 {
			time.Sleep(time.Second)
			leases.touch(socket)
		}
		port, server := socket.LocalAddr().(*net.UDPAddr).AddrPort().Port(), netip.MustParseAddrPort("127.0.0.1:9")
		next := NewPortFile(path, "", slog.Default())
		if time.Sleep(replyTimeout); mustSucceed(next.claimPort("second", port, server)) {
			t.Error("another caller got the port within replyTimeout of the last datagram")
		}
		if time.Sleep(portRecordLifetime - replyTimeout); !mustSucceed(next.claimPort("second", port, server)) {
			t.Error("the port is not free after portRecordLifetime")
		}
	})
}

func TestPortFileRestrictsOnlyOtherCallersOfOtherProcesses(t *testing.T) {
	path, server := filepath.Join(t.TempDir(), "ports"), netip.MustParseAddrPort("192.0.2.1:53")
	synctest.Test(t, func(t *testing.T) {
		first, second := NewPortFile(path, "", slog.Default()), NewPortFile(path, "", slog.Default())
		for index, step := range []struct {
			file     *PortFile
			caller   string
			port     uint16
			expected bool
		}{
			{first, "a", 1, true}, {second, "b", 1, false}, {second, "a", 1, true}, {second, "b", 1, false},
			{first, "a", 2, true}, {first, "b", 2, true}, {second, "a", 2, false}, {second, "b", 2, false},
		} {
			if actual := mustSucceed(step.file.claimPort(step.caller, step.port, server)); actual != step.expected {
				t.Errorf("step=%d: claimPort = %t, expected %t", index, actual, step.expected)
			}
		}
	})
}

func TestUnusablePortFileRefusesPortsOnlyUntilEarlierLeasesEnd(t *testing.T) {
	const content = "holdfast ports 2"
	path, server, logger := filepath.Join(t.TempDir(), "ports"), netip.MustParseAddrPort("192.0.2.1:53"), slog.New(slog.DiscardHandler)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		stalled := NewPortFile(path, "", logger)
		for range maxPortFileCalls {
			stalled.calls <- struct{}{}
		}
		files := map[string]*PortFile{"newer": NewPortFile(path, "", logger), "unwritable": NewPortFile(filepath.Join(path, "child"), "", logger), "stalled": stalled}
		for _, expected := range []error{errPortsUnknown, nil} {
			for name, file := range files {
				if isClaimed, err := file.claimPort("a", 1, server); !errors.Is(err, expected) || isClaimed != (expected == nil) {
					t.Errorf("%s file: claimPort = %t, %v, expected error=%v", name, isClaimed, err, expected)
				}
			}
			time.Sleep(replyTimeout - requiredPortFileTimeout)
		}
	})
	if actual := string(mustSucceed(os.ReadFile(path))); actual != content {
		t.Errorf("the file of a newer version has size=%d, expected it unchanged", len(actual))
	}
}

// startUDPBackend stands for one process of a host.
func startUDPBackend(server net.PacketConn, file *PortFile) *Backend {
	backend := mustSucceed(NewBackend(Options{Target: "udp://" + server.LocalAddr().String(), PortFile: file}))
	backend.flows = newFlowTable(maxPorts)
	return backend
}

func TestUnwritablePortFileGivesNoPortAfterRestart(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	// Not even root can open a directory for writing.
	backend := startUDPBackend(server, NewPortFile(t.TempDir(), "", slog.New(slog.DiscardHandler)))
	if _, err := backend.dialFor(t.Context(), "second", backend.target); !errors.Is(err, errPortsUnknown) || len(backend.flows.ports.bySocket) > 0 {
		t.Errorf("error=%v lease_count=%d, expected no port that an earlier process may have leased", err, len(backend.flows.ports.bySocket))
	}
}

func TestKnownIssuePortFileThatMissedLeasesLetsOtherCallerReusePort(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	path, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	unwritable := NewPortFile(path, "", logger)
	unwritable.requiredUntil = time.Now()
	// Two random sets of 1,000 among 28,232 ports are disjoint with a probability below 1e-15.
	firstPorts := collectSourcePorts(t, startUDPBackend(server, unwritable), server, "first", 1000)
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	for port := range collectSourcePorts(t, startUDPBackend(server, NewPortFile(path, "", logger)), server, "second", 1000) {
		if firstPorts[port] {
			t.Skipf("expected failure: both callers sent from port=%d, so a late reply to the first would reach the second", port)
		}
	}
	t.Error("the known issue no longer shows")
}
