package relay

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
)

// fillClosedPorts makes port the oldest of reuseThreshold ports in TIME_WAIT for target.
func fillClosedPorts(backend *Backend, target string, port uint16) *closedPorts {
	closed := backend.admission.getOrCreateClosed(target)
	closed.addPort(&closed.reusable, closedPort{caller: "first", number: port, closedAt: time.Now().Add(-2 * minReuseAge)})
	for closed.total < reuseThreshold {
		closed.addPort(&closed.reusable, closedPort{caller: "second", number: 1, closedAt: time.Now().Add(time.Hour)})
	}
	return closed
}

func TestConnectReusesPortInTimeWait(t *testing.T) {
	if setting, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_timestamps"); strings.TrimSpace(string(setting)) == "0" {
		t.Skip("the machine has no TCP timestamps")
	}
	listener, backend := listenLoopback(t), new(Backend)
	target := address.Target{Network: address.TCP, Address: listener.Addr().String()}
	// exchange closes its end first, and returns its port.
	exchange := func() uint16 {
		socket := mustSucceed(backend.dialReusing(t.Context(), target.Network, target.Address))
		defer socket.Close()
		server := mustSucceed(listener.Accept())
		mustSucceed(socket.Write([]byte("job")))
		mustSucceed(0, closeWrite(socket))
		if data, err := io.ReadAll(server); err != nil || string(data) != "job" {
			t.Fatalf("data=%q error=%v, expected job and EOF", data, err)
		}
		server.Close()
		mustSucceed(io.ReadAll(socket))
		return getLocalPort(socket)
	}
	// Another test's socket may share a port that the kernel has selected, and so prevent its bind.
	for range 10 {
		backend.admission.closed = nil
		port := exchange()
		closed := fillClosedPorts(backend, target.Address, port)
		if exchange() == port && closed.byCaller["first"] == 0 {
			return
		}
	}
	t.Error("no connect took the port in TIME_WAIT")
}

func TestPortThatCannotBeReusedStaysCounted(t *testing.T) {
	listener, backend := listenLoopback(t), new(Backend)
	target := address.Target{Network: address.TCP, Address: listener.Addr().String()}
	// The kernel refuses the addresses of an open connection as it does those of a closed one without timestamps.
	open := mustSucceed(backend.dialReusing(t.Context(), target.Network, target.Address))
	defer open.Close()
	closed := fillClosedPorts(backend, target.Address, getLocalPort(open))
	socket := mustSucceed(backend.dialReusing(t.Context(), target.Network, target.Address))
	defer socket.Close()
	if closed.byCaller["first"] != 1 || len(closed.refused) != 1 {
		t.Errorf("port_count=%d refused_count=%d, expected 1 and 1", closed.byCaller["first"], len(closed.refused))
	}
}

// Many versions of Linux select no bound port for any program's connect, so seven targets with reuseThreshold each would take all ports.
func TestReuseBindsOnlyThePortsOfOneSecond(t *testing.T) {
	const target, connectsPerSecond = "a:1", 200
	synctest.Test(t, func(t *testing.T) {
		limits := admission{maxOpen: maxPorts, maxClosed: maxPorts}
		closedAt, isBound := map[uint16]time.Time{}, map[uint16]bool{}
		for range 3 * 60 * connectsPerSecond {
			time.Sleep(time.Second / connectsPerSecond)
			mustSucceed(0, limits.admit("first", target))
			port := limits.takeClosedPort(target).number
			if port == 0 {
				port = uint16(len(closedAt) + 1)
			} else if isBound[port] = true; time.Since(closedAt[port]) < minReuseAge {
				t.Fatalf("port=%d was reused at age=%s, expected at least %s", port, time.Since(closedAt[port]), minReuseAge)
			}
			closedAt[port] = time.Now()
			limits.release("first", target, closedPort{number: port})
		}
		boundCount := 0
		for port := range isBound {
			if time.Since(closedAt[port]) < timeWaitDuration {
				boundCount++
			}
		}
		if boundCount == 0 || boundCount > 2*connectsPerSecond {
			t.Errorf("bound_port_count=%d, expected 1 to %d", boundCount, 2*connectsPerSecond)
		}
	})
}

func TestPortIsNotReusedBeforeServerHasClosed(t *testing.T) {
	for _, hostPort := range []string{"127.0.0.1:0", "[::1]:0"} {
		listener, err := net.Listen("tcp", hostPort)
		if err != nil {
			t.Skipf("listen on address=%s: %v", hostPort, err)
		}
		defer listener.Close()
		backend, target := new(Backend), listener.Addr().String()
		socket := mustSucceed(backend.dialReusing(t.Context(), address.TCP, target))
		server := mustSucceed(listener.Accept())
		mustSucceed(0, errors.Join(closeWrite(socket), socket.Close()))
		mustSucceed(io.ReadAll(server))
		// The kernel itself refuses the port until the delayed acknowledgment of the FIN.
		time.Sleep(watchDelay)
		closed := fillClosedPorts(backend, target, getLocalPort(socket))
		closed.reusable[0].halfClosed = getSocketAddresses(socket)
		port := closed.reusable[0]
		next := mustSucceed(backend.dialReusing(t.Context(), address.TCP, target))
		defer next.Close()
		if getLocalPort(next) == port.number || len(closed.refused) != 1 {
			t.Errorf("target=%s: the connect took the port of a connection that its server has open", target)
		}
		server.Close()
		for deadline := time.Now().Add(20 * time.Second); !port.isReusable(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("target=%s: the port is not reusable after the server's close", target)
			}
		}
	}
}

func TestRefusedReuseAtSecondAddressTakesFreePort(t *testing.T) {
	resolveNames(t, func() []string { return []string{"127.0.0.2", "127.0.0.3"} })
	listener, backend := mustSucceed(net.Listen("tcp", "127.0.0.3:0")), new(Backend)
	defer listener.Close()
	target := fmt.Sprint("server.site.example:", listener.Addr().(*net.TCPAddr).Port)
	open := mustSucceed(backend.dialReusing(t.Context(), address.TCP, target))
	defer open.Close()
	fillClosedPorts(backend, target, getLocalPort(open))
	socket, err := backend.dialReusing(t.Context(), address.TCP, target)
	if err != nil {
		t.Fatalf("dial error=%v, expected a connection from a free port", err)
	}
	socket.Close()
}
