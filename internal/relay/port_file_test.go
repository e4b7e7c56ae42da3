package relay

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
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
		stalled := NewPortFile(path+".stalled", "", logger)
		for range maxPortFileCalls {
			stalled.calls <- struct{}{}
		}
		files := map[string]*PortFile{"newer": NewPortFile(path, "", logger), "unwritable": NewPortFile(filepath.Join(path, "child"), "", logger), "stalled": stalled}
		for _, expected := range []error{errPortsUnknown, errUnrecorded} {
			for name, file := range files {
				if isClaimed, err := file.claimPort("a", 1, server); !errors.Is(err, expected) || isClaimed {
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
	open := func() (net.Conn, error) { return net.Dial("udp", server.LocalAddr().String()) }
	if _, err := backend.flows.leasePort("second", backend.options.PortFile, open); !errors.Is(err, errPortsUnknown) || len(backend.flows.ports.bySocket) > 0 {
		t.Errorf("error=%v lease_count=%d, expected no port that an earlier process may have leased", err, len(backend.flows.ports.bySocket))
	}
}

// requireNoLateReply opens flows of another caller at backend, and has server reply late to each of earlierPorts.
func requireNoLateReply(t *testing.T, backend *Backend, server net.PacketConn, earlierPorts map[int]bool) {
	t.Helper()
	var flows []net.Conn
	for range len(earlierPorts) {
		flows = append(flows, mustSucceed(dialBackend(t, backend, &fakeConn{network: "udp", caller: "second"})))
	}
	// Any other port may by now be that of another test's server.
	for _, leases := range []*portLeases{backend.flows.ports, backend.flows.reservedPorts} {
		for socket := range leases.bySocket {
			if earlierPorts[socket.LocalAddr().(*net.UDPAddr).Port] {
				mustSucceed(server.WriteTo([]byte("late"), socket.LocalAddr()))
			}
		}
	}
	buffer := make([]byte, 16)
	for _, flow := range flows {
		mustSucceed(flow.Write([]byte("request")))
		source := receiveRequest(t, server)
		mustSucceed(server.WriteTo([]byte("own"), source))
		if reply := string(buffer[:mustSucceed(flow.Read(buffer))]); reply != "own" {
			t.Fatalf("reply=%q at source=%s, expected only the caller's own", reply, source)
		}
	}
}

func TestLateReplyToUnrecordedPortReachesNoOtherCaller(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	path, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	unwritable := NewPortFile(path, "", logger)
	unwritable.requiredUntil = time.Now()
	// Two random sets of 700 among 28,232 ports have about 17 in common.
	firstPorts := collectSourcePorts(t, startUDPBackend(server, unwritable), server, "first", 700)
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	requireNoLateReply(t, startUDPBackend(server, NewPortFile(path, "", logger)), server, firstPorts)
}

func TestOpenFlowLeavesPortWhoseRecordCannotBeRenewed(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	_ = server.SetDeadline(time.Now().Add(20 * time.Second))
	file := NewPortFile(filepath.Join(t.TempDir(), "ports"), "", slog.New(slog.DiscardHandler))
	file.requiredUntil = time.Now()
	backend := startUDPBackend(server, file)
	flow := mustSucceed(dialBackend(t, backend, &fakeConn{network: "udp", caller: "first"}))
	for _, hasDiskFailed := range []bool{false, true} {
		backend.flows.ports.mutex.Lock()
		for _, lease := range backend.flows.ports.bySocket {
			lease.recordedAt = lease.recordedAt.Add(-portRefreshInterval)
		}
		backend.flows.ports.mutex.Unlock()
		if hasDiskFailed {
			file.file.Close()
		}
		mustSucceed(flow.Write([]byte("request")))
		_, source, err := server.ReadFrom(make([]byte, 16))
		if err != nil || isReservedPort(source.(*net.UDPAddr).AddrPort().Port()) != hasDiskFailed {
			t.Fatalf("source=%v error=%v, expected is_reserved=%t", source, err, hasDiskFailed)
		}
	}
}

// fakeBoot is a machine that has run for uptime.
type fakeBoot struct {
	id     string
	uptime time.Duration
}

func (b *fakeBoot) Now() clock.Instant { return clock.Instant(b.uptime) }
func (b *fakeBoot) BootID() string     { return b.id }

func TestPowerLossGivesNoPortUntilRepliesHaveEnded(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "ports")
	startProcess := func(boot *fakeBoot) *Backend {
		file := NewPortFile(path, "", slog.Default())
		file.clock = boot
		return startUDPBackend(server, file)
	}
	// Neither the first start nor a restart within its boot waits.
	first := &fakeBoot{id: "first", uptime: time.Second}
	for range 2 {
		collectSourcePorts(t, startProcess(first), server, "first", 10)
	}
	dropUnsyncedRecords(t, path)
	second := &fakeBoot{id: "second", uptime: replyTimeout - time.Second}
	var backend *Backend
	for range 2 {
		backend = startProcess(second)
		if _, err := dialBackend(t, backend, &fakeConn{network: "udp", caller: "second"}); err == nil || !strings.Contains(err.Error(), "boot") {
			t.Fatalf("dial error=%v at uptime=%s, expected a refusal that names the boot", err, second.uptime)
		}
	}
	second.uptime = replyTimeout
	collectSourcePorts(t, backend, server, "second", 10)
}

// dropUnsyncedRecords leaves what a power loss may leave of the file at path.
func dropUnsyncedRecords(t *testing.T, path string) {
	synced, content := make([]byte, bootRecordOffset+portRecordSize), mustSucceed(os.ReadFile(path))
	copy(synced, content[:portRecordSize])
	copy(synced[bootRecordOffset:], content[bootRecordOffset:])
	if err := os.WriteFile(path, synced, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestRebootedHostUsesOnlyPortsThatWereIdleForReplyTimeout(t *testing.T) {
	path, server := filepath.Join(t.TempDir(), "ports"), netip.MustParseAddrPort("192.0.2.1:53")
	synctest.Test(t, func(t *testing.T) {
		type lease struct {
			caller string
			usedAt time.Time
		}
		leases := map[uint16]lease{}
		const long, short = replyTimeout + time.Second, 11 * time.Second
		isPreviousLong := true
		for index, duration := range []time.Duration{long, long, long, short, short, long, short, long, long} {
			boot := &fakeBoot{id: strconv.Itoa(index)}
			file := NewPortFile(path, "", slog.Default())
			for file.clock = boot; boot.uptime <= duration; boot.uptime += 11 * time.Second {
				claimedCount := 0
				for port := uint16(1); port <= 2*portClassCount; port++ {
					if isClaimed, _ := file.claimPort(boot.id, port, server); !isClaimed {
						continue
					}
					if held, exists := leases[port]; exists && held.caller != boot.id && time.Since(held.usedAt) < replyTimeout {
						t.Fatalf("boot=%d got port=%d after idle_time=%s, expected at least %s", index, port, time.Since(held.usedAt), replyTimeout)
					}
					leases[port] = lease{boot.id, time.Now()}
					claimedCount++
				}
				if expectsPort := isPreviousLong || boot.uptime >= replyTimeout; expectsPort && claimedCount == 0 {
					t.Fatalf("boot=%d got no port at uptime=%s", index, boot.uptime)
				}
				time.Sleep(11 * time.Second)
			}
			synctest.Wait()
			file.file.Close()
			dropUnsyncedRecords(t, path)
			isPreviousLong = duration == long
		}
	})
}

func TestUptimeCountsFromBootOutsideLinux(t *testing.T) {
	uptime, processAge := time.Duration(systemBootClock{}.Now()), time.Duration(clock.ReadProcessClock())
	if uptime < processAge+time.Second {
		t.Errorf("uptime=%s, expected more than process_age=%s", uptime, processAge)
	}
}

func TestRestartedProcessServesUDPAtOnce(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "ports")
	for index := range 2 {
		file := NewPortFile(path, "", slog.Default())
		// Outside Linux each process has its own boot ID.
		file.clock = &fakeBoot{id: strconv.Itoa(index), uptime: replyTimeout}
		collectSourcePorts(t, startUDPBackend(server, file), server, "first", 1)
		file.file.Close()
	}
}
