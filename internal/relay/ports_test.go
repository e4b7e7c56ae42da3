package relay

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// collectSourcePorts runs flowCount flows of caller to their end, one at a time, and returns the ports from which server got them.
func collectSourcePorts(t *testing.T, backend *Backend, server net.PacketConn, caller string, flowCount int) map[int]bool {
	ports := map[int]bool{}
	for range flowCount {
		client, near := net.Pipe()
		go func() {
			_, _ = client.Write([]byte("request"))
			client.Close()
		}()
		if err := runServe(context.Background(), backend, &fakeConn{Conn: near, network: "udp", caller: caller, answers: make(chan error, 1)}); err != nil {
			t.Fatalf("Serve = %v for caller=%s", err, caller)
		}
		ports[receiveRequest(t, server).Port] = true
	}
	return ports
}

// receiveRequest returns the source of the next request. It skips a datagram that another test has sent to an earlier socket at server's port.
func receiveRequest(t *testing.T, server net.PacketConn) *net.UDPAddr {
	t.Helper()
	_ = server.SetDeadline(time.Now().Add(20 * time.Second))
	for buffer := make([]byte, 16); ; {
		size, source, err := server.ReadFrom(buffer)
		if err != nil {
			t.Fatal(err)
		}
		if string(buffer[:size]) == "request" {
			return source.(*net.UDPAddr)
		}
	}
}

func TestPortOfEndedFlowGoesToNoOtherCaller(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	backend := mustSucceed(NewBackend(Options{Target: "udp://" + server.LocalAddr().String()}))
	// Two random sets of 800 among 28,232 ports have about 22 in common.
	firstPorts := collectSourcePorts(t, backend, server, "first", 800)
	for port := range collectSourcePorts(t, backend, server, "second", 800) {
		if firstPorts[port] {
			t.Fatalf("both callers sent from port=%d, so a late reply to the first would reach the second", port)
		}
	}
}

func TestCallerAtItsShareReusesOwnPorts(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	backend := mustSucceed(NewBackend(Options{Target: "udp://" + server.LocalAddr().String()}))
	backend.flows = newFlowTable(maxPorts)
	backend.flows.ports.limit = 30
	if ports := collectSourcePorts(t, backend, server, "resolver", 100); len(ports) != 20 {
		t.Errorf("port_count=%d, expected two thirds of limit=30", len(ports))
	}
}

func TestPortLeaseExpiresAfterLastDatagram(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leases := newPortLeases(maxPorts)
		socket := mustSucceed(leases.dial("laptop", nil, func() (net.Conn, error) { return net.Dial("udp", "127.0.0.1:9") }))
		time.Sleep(time.Hour)
		leases.touch(socket)
		time.Sleep(replyTimeout / 2)
		socket.Close()
		leases.release(socket)
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(replyTimeout / 3)
			synctest.Wait()
			leases.mutex.Lock()
			if len(leases.byServer) != expectedCount {
				t.Errorf("server_count=%d, expected %d", len(leases.byServer), expectedCount)
			}
			leases.mutex.Unlock()
		}
	})
}

func TestFlowDoesNotTakePortOfItsServer(t *testing.T) {
	stopped := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	server := stopped.LocalAddr().(*net.UDPAddr)
	stopped.Close()
	// The kernel may select any free port, including that of a stopped server.
	selfConnected, err := net.DialUDP("udp", server, server)
	if err != nil {
		t.Skipf("another socket has taken port=%d: %v", server.Port, err)
	}
	socket := mustSucceed(newPortLeases(maxPorts).dial("laptop", nil, func() (net.Conn, error) { return selfConnected, nil }))
	defer socket.Close()
	if socket.LocalAddr().(*net.UDPAddr).Port == server.Port {
		t.Errorf("the flow is connected to itself at address=%s", server)
	}
}
