package relay

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// udpServer counts its datagrams, and echoes them unless isSilent.
type udpServer struct {
	net.PacketConn
	isSilent      atomic.Bool
	receivedCount atomic.Int64
}

func startUDPServer(t *testing.T, ip string, port int) *udpServer {
	server := &udpServer{PacketConn: mustSucceed(net.ListenPacket("udp", fmt.Sprint(ip, ":", port)))}
	t.Cleanup(func() { server.Close() })
	go func() {
		buffer := make([]byte, 64)
		for size, source, err := server.ReadFrom(buffer); err == nil; size, source, err = server.ReadFrom(buffer) {
			if server.receivedCount.Add(1); !server.isSilent.Load() {
				_, _ = server.WriteTo(buffer[:size], source)
			}
		}
	}()
	return server
}

func (s *udpServer) getPort() int { return s.LocalAddr().(*net.UDPAddr).Port }

// startServerPair returns two servers, and a backend whose target's name has both addresses.
func startServerPair(t *testing.T) (first, second *udpServer, backend *Backend) {
	resolveNames(t, func() []string { return []string{"127.0.0.2", "127.0.0.3"} })
	first = startUDPServer(t, "127.0.0.2", 0)
	second = startUDPServer(t, "127.0.0.3", first.getPort())
	return first, second, newNamedBackend(first.getPort())
}

func newNamedBackend(port int) *Backend {
	backend := mustSucceed(NewBackend(Options{Target: fmt.Sprint("udp://server.site.example:", port)}))
	backend.flows = newFlowTable(maxPorts)
	return backend
}

func openClientFlow(t *testing.T, backend *Backend) net.Conn {
	return mustSucceed(dialBackend(t, backend, &fakeConn{network: "udp", caller: "laptop"}))
}

func requireEcho(t *testing.T, flow net.Conn, payloads ...string) {
	t.Helper()
	for _, payload := range payloads {
		mustSucceed(flow.Write([]byte(payload)))
	}
	for _, payload := range payloads {
		buffer := make([]byte, 64)
		if size, err := flow.Read(buffer); err != nil || string(buffer[:size]) != payload {
			t.Fatalf("Read = %q, %v; expected %q", buffer[:size], err, payload)
		}
	}
}

// changeOnlyFlow calls change with the lock of the one flow of backend.
func changeOnlyFlow(backend *Backend, change func(flow *datagramFlow)) {
	backend.flows.mutex.Lock()
	var only *datagramFlow
	for only = range backend.flows.flows.All() {
	}
	backend.flows.mutex.Unlock()
	only.mutex.Lock()
	defer only.mutex.Unlock()
	change(only)
}

// waitForServer returns once the one flow of backend uses expected.
func waitForServer(t *testing.T, backend *Backend, expected *udpServer) {
	t.Helper()
	deadline := time.Now().Add(20 * time.Second)
	for hasMoved := false; !hasMoved; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the flow has not moved to server=%s", expected.LocalAddr())
		}
		changeOnlyFlow(backend, func(flow *datagramFlow) { hasMoved = flow.server.String() == expected.LocalAddr().String() })
	}
}

func TestFirstDatagramsReachAddressThatHasServer(t *testing.T) {
	first, second, backend := startServerPair(t)
	first.Close()
	for range 3 {
		requireEcho(t, openClientFlow(t, backend), "first", "second")
	}
	if count := second.receivedCount.Load(); count != 6 {
		t.Errorf("received_count=%d, expected each of 6 datagrams once", count)
	}
}

func TestOpenFlowLeavesAddressWhoseServerHasStopped(t *testing.T) {
	first, second, backend := startServerPair(t)
	flow := openClientFlow(t, backend)
	requireEcho(t, flow, "before")
	first.Close()
	mustSucceed(flow.Write([]byte("lost")))
	waitForServer(t, backend, second)
	requireEcho(t, flow, "after")
}

func TestRepeatedRequestLeavesSilentAddress(t *testing.T) {
	for name, usesNewFlow := range map[string]bool{"same flow": false, "new flow": true} {
		t.Run(name, func(t *testing.T) {
			first, _, backend := startServerPair(t)
			first.isSilent.Store(true)
			flow := openClientFlow(t, backend)
			mustSucceed(flow.Write([]byte("request")))
			for first.receivedCount.Load() == 0 {
				time.Sleep(time.Millisecond)
			}
			if time.Sleep(minRepeatDelay); usesNewFlow {
				flow = openClientFlow(t, backend)
			}
			requireEcho(t, flow, "request", "next")
			requireEcho(t, openClientFlow(t, backend), "another request")
		})
	}
}

func TestFlowStaysWithServerThatOnlyReceives(t *testing.T) {
	first, second, backend := startServerPair(t)
	first.isSilent.Store(true)
	second.isSilent.Store(true)
	flow := openClientFlow(t, backend)
	payloads := []string{"a", "b", "heartbeat", "heartbeat", "heartbeat", "heartbeat"}
	for index, payload := range payloads {
		mustSucceed(flow.Write([]byte(payload)))
		for first.receivedCount.Load()+second.receivedCount.Load() <= int64(index) {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(minRepeatDelay * time.Duration(min(index/2, 1)))
	}
	if firstCount, secondCount := first.receivedCount.Load(), second.receivedCount.Load(); firstCount != 5 || secondCount != 1 {
		t.Errorf("first_count=%d second_count=%d, expected one trial and no duplicate", firstCount, secondCount)
	}
}

func TestTrialTakesOneDatagramAndKeepsPort(t *testing.T) {
	first, second, backend := startServerPair(t)
	first.isSilent.Store(true)
	second.isSilent.Store(true)
	flow, sentCount := openClientFlow(t, backend), int64(0)
	send := func(payload string) {
		mustSucceed(flow.Write([]byte(payload)))
		for sentCount++; first.receivedCount.Load()+second.receivedCount.Load() < sentCount; {
			time.Sleep(time.Millisecond)
		}
	}
	var original net.Addr
	send("heartbeat")
	changeOnlyFlow(backend, func(flow *datagramFlow) { original = flow.getSocket().LocalAddr() })
	time.Sleep(minRepeatDelay)
	send("heartbeat")
	for index := range 20 {
		send(fmt.Sprint("message ", index))
	}
	if count := second.receivedCount.Load(); count != 1 {
		t.Errorf("second_count=%d, expected only the repeated datagram", count)
	}
	time.Sleep(minRepeatDelay)
	first.isSilent.Store(false)
	requireEcho(t, flow, "after the trial")
	changeOnlyFlow(backend, func(flow *datagramFlow) {
		if local := flow.getSocket().LocalAddr(); local.String() != original.String() || flow.origin != nil {
			t.Errorf("local_address=%s is_in_trial=%t, expected %s and no trial", local, flow.origin != nil, original)
		}
	})
}

func TestUnansweredFlowFollowsItsName(t *testing.T) {
	var current atomic.Value
	current.Store("127.0.0.2")
	resolveNames(t, func() []string { return []string{current.Load().(string)} })
	former := startUDPServer(t, "127.0.0.2", 0)
	moved, backend := startUDPServer(t, "127.0.0.3", former.getPort()), newNamedBackend(former.getPort())
	flow := openClientFlow(t, backend)
	former.isSilent.Store(true)
	mustSucceed(flow.Write([]byte("before")))
	for former.receivedCount.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	current.Store("127.0.0.3")
	changeOnlyFlow(backend, func(flow *datagramFlow) {
		flow.resolvedAt = time.Now().Add(-silenceLimit)
		flow.unansweredSince = flow.resolvedAt
	})
	mustSucceed(flow.Write([]byte("lost")))
	waitForServer(t, backend, moved)
	requireEcho(t, flow, "after")
}

func TestOnlyLastingUnreachableHostEndsAnsweredFlow(t *testing.T) {
	backend := mustSucceed(NewBackend(Options{Target: "udp://" + startUDPServer(t, "127.0.0.1", 0).LocalAddr().String()}))
	backend.flows = newFlowTable(maxPorts)
	flow := openClientFlow(t, backend)
	for _, duration := range []time.Duration{0, unreachableGrace} {
		requireEcho(t, flow, "request")
		changeOnlyFlow(backend, func(flow *datagramFlow) {
			flow.unreachableSince = time.Now().Add(-duration)
			if flow.handleICMPError(syscall.EHOSTUNREACH); (flow.failure != nil) != (duration > 0) {
				t.Errorf("failure=%v after errors for %s", flow.failure, duration)
			}
		})
	}
}

func TestFlowToUnreachableTargetIsHandedOffOnce(t *testing.T) {
	server := startUDPServer(t, "127.0.0.4", 0)
	backend := mustSucceed(NewBackend(Options{Target: "udp://" + server.LocalAddr().String()}))
	server.Close()
	flow := openClientFlow(t, backend)
	mustSucceed(flow.Write([]byte("request")))
	if _, err := flow.Read(make([]byte, 1)); err == nil {
		t.Fatal("the flow to a closed port has not ended")
	}
	startUDPServer(t, "127.0.0.4", server.getPort())
	_, err := dialBackend(t, backend, &fakeConn{network: "udp", caller: "laptop"})
	if refusal, _ := errors.AsType[*apierror.Error](err); refusal == nil || refusal.Code != apierror.Rejected || refusal.RetryAfter == 0 {
		t.Fatalf("dial error=%v, expected REJECTED with a time to retry", err)
	}
	// On a busy machine the repetition may be too late, and is then rejected again.
	for err != nil {
		time.Sleep(handoffDelay)
		flow, err = dialBackend(t, backend, &fakeConn{network: "udp", caller: "laptop"})
	}
	requireEcho(t, flow, "no other host")
	if verdict := backend.servers.getVerdict(netip.MustParseAddrPort(server.LocalAddr().String())); verdict != verdictReplied {
		t.Errorf("verdict=%d after a reply, expected %d", verdict, verdictReplied)
	}
}

func TestLateReplyEndsTrial(t *testing.T) {
	first, second, backend := startServerPair(t)
	first.isSilent.Store(true)
	second.isSilent.Store(true)
	flow := openClientFlow(t, backend)
	var original net.Addr
	mustSucceed(flow.Write([]byte("request")))
	for first.receivedCount.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	changeOnlyFlow(backend, func(flow *datagramFlow) { original = flow.getSocket().LocalAddr() })
	time.Sleep(minRepeatDelay)
	mustSucceed(flow.Write([]byte("request")))
	waitForServer(t, backend, second)
	for range 2 {
		mustSucceed(first.WriteTo([]byte("late"), original))
		buffer := make([]byte, 64)
		if size, err := flow.Read(buffer); err != nil || string(buffer[:size]) != "late" {
			t.Fatalf("Read = %q, %v; expected the late reply before the client sends again", buffer[:size], err)
		}
	}
	first.isSilent.Store(false)
	requireEcho(t, flow, "next")
}

func TestDeliveredDatagramIsNotRepeatedAfterICMPError(t *testing.T) {
	first, second, backend := startServerPair(t)
	first.isSilent.Store(true)
	flow := openClientFlow(t, backend)
	mustSucceed(flow.Write([]byte("delivered")))
	for first.receivedCount.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	first.Close()
	mustSucceed(flow.Write([]byte("lost")))
	waitForServer(t, backend, second)
	requireEcho(t, flow, "next")
}

func TestDatagramsAreRepeatedOnceEachWasRefused(t *testing.T) {
	first, second, backend := startServerPair(t)
	first.isSilent.Store(true)
	flow := openClientFlow(t, backend)
	mustSucceed(flow.Write([]byte("first")))
	for first.receivedCount.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	first.Close()
	mustSucceed(flow.Write([]byte("second")))
	waitForServer(t, backend, second)
	// A further datagram draws the error that a distant server would still be sending.
	changeOnlyFlow(backend, func(flow *datagramFlow) { mustSucceed(flow.refused.socket.Write(nil)) })
	for _, expected := range []string{"first", "second"} {
		buffer := make([]byte, 64)
		if size, err := flow.Read(buffer); err != nil || string(buffer[:size]) != expected {
			t.Fatalf("Read = %q, %v; expected %q", buffer[:size], err, expected)
		}
	}
}

func TestTrialRepeatsNoDatagram(t *testing.T) {
	first, second, backend := startServerPair(t)
	first.isSilent.Store(true)
	second.isSilent.Store(true)
	flow := openClientFlow(t, backend)
	for index, payload := range []string{"heartbeat", "heartbeat", "order"} {
		mustSucceed(flow.Write([]byte(payload)))
		for first.receivedCount.Load()+second.receivedCount.Load() <= int64(index) {
			time.Sleep(time.Millisecond)
		}
		if index == 0 {
			time.Sleep(minRepeatDelay)
		}
	}
	changeOnlyFlow(backend, func(flow *datagramFlow) { mustSucceed(second.WriteTo([]byte("reply"), flow.getSocket().LocalAddr())) })
	mustSucceed(flow.Read(make([]byte, 64)))
	second.isSilent.Store(false)
	requireEcho(t, flow, "next")
	if count := first.receivedCount.Load() + second.receivedCount.Load(); count != 4 {
		t.Errorf("received_count=%d, expected each of 4 datagrams once", count)
	}
}
