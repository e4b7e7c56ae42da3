package relay

import (
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// leasePorts starts and ends flowCount flows of caller, and returns their local ports.
func leasePorts(leases *portLeases, file *PortFile, caller string, flowCount int) map[int]bool {
	ports := map[int]bool{}
	for range flowCount {
		socket := mustSucceed(leases.dial(caller, file, func() (net.Conn, error) { return net.Dial("udp", "127.0.0.1:9") }))
		ports[socket.LocalAddr().(*net.UDPAddr).Port] = true
		socket.Close()
		leases.release(socket)
	}
	return ports
}

func TestSharesCountPortsOfEarlierProcess(t *testing.T) {
	const limit, share = 300, 200
	path := filepath.Join(t.TempDir(), "ports")
	synctest.Test(t, func(t *testing.T) {
		ports := leasePorts(newPortLeases(limit), NewPortFile(path, "", slog.Default()), "resolver", share)
		leases, file := newPortLeases(limit), NewPortFile(path, "", slog.Default())
		// The first flow loads the records. The margin also allows for ports that other programs have bound meanwhile.
		if maps.Copy(ports, leasePorts(leases, file, "resolver", share)); len(ports) > share+10 {
			t.Errorf("port_count=%d in both processes, expected about %d", len(ports), share)
		}
		leases, file = newPortLeases(limit), NewPortFile(path, "", slog.Default())
		if portCount := len(leasePorts(leases, file, "scanner", share)); portCount > (limit-share)*2/3+1 {
			t.Errorf("port_count=%d for another caller, expected at most two thirds of the %d free ones", portCount, limit-share)
		}
		time.Sleep(portRecordLifetime)
		if portCount := len(leasePorts(leases, file, "scanner", share)); portCount != share {
			t.Errorf("port_count=%d after the records have expired, expected %d", portCount, share)
		}
	})
}

func TestCallerFindsItsPortAmongThoseOfEarlierProcess(t *testing.T) {
	path, server := filepath.Join(t.TempDir(), "ports"), netip.MustParseAddrPort("127.0.0.1:9")
	synctest.Test(t, func(t *testing.T) {
		earlier := NewPortFile(path, "", slog.Default())
		ports := leasePorts(newPortLeases(maxPorts), earlier, "laptop", 10)
		for port := 1; port < 1<<16; port++ {
			if !ports[port] {
				mustSucceed(earlier.updateRecord("others", uint16(port), server))
			}
		}
		for port := range leasePorts(newPortLeases(maxPorts), NewPortFile(path, "", slog.Default()), "laptop", 5) {
			if !ports[port] {
				t.Errorf("port=%d, expected one of %v", port, ports)
			}
		}
	})
}
