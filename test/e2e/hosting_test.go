package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	proxyproto "github.com/pires/go-proxyproto"
)

func startDatagramEchoServer(t *testing.T) string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		buffer := make([]byte, 65535)
		for {
			byteCount, source, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			_, _ = socket.WriteTo(buffer[:byteCount], source)
		}
	}()
	return socket.LocalAddr().String()
}

func checkDatagramEcho(address string) error {
	conn, err := net.Dial("udp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	reply := make([]byte, 65535)
	for _, size := range []int{1200, 0, 60000} {
		_ = conn.SetDeadline(time.Now().Add(2 * time.Second))
		_, _ = conn.Write(make([]byte, size))
		if byteCount, err := conn.Read(reply); err != nil || byteCount != size {
			return fmt.Errorf("the echo of %d bytes has %d: %w", size, byteCount, err)
		}
	}
	return nil
}

// startCallerServer answers each connection with the TLVs of its PROXY header.
func startCallerServer(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			if header, err := proxyproto.Read(bufio.NewReader(conn)); err == nil {
				fields, _ := header.TLVs()
				for _, field := range fields {
					fmt.Fprintf(conn, "%x=%s ", field.Type, field.Value)
				}
			}
			conn.Close()
		}
	}()
	return listener
}

func checkCaller(address, service string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(convergenceTimeout))
	reply, err := io.ReadAll(conn)
	expected := "e0=scanner e1=scanner e2=" + service + " "
	return checkCondition(err == nil && string(reply) == expected, "reply = %q, %v; expected %q", reply, err, expected)
}

func TestHostsAndRoutersServeUDPForwardingAndCallers(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	datagramTarget := "udp://" + startDatagramEchoServer(t)
	hostTarget, routerTarget, forwardedTarget := startCallerServer(t), startCallerServer(t), startCallerServer(t)
	c.applyManifest(fmt.Sprintf(`
- {kind: Service, name: clock, attributes: [warehouse]}
- {kind: Service, name: erp, attributes: [warehouse]}
- {kind: Service, name: lan, attributes: [warehouse], addresses: [127.0.0.1], ports: [tcp/%d]}
- {kind: Terminator, name: clock, service: clock, router: edge-3, target: %q}
- {kind: Terminator, name: erp, service: erp, router: edge-3, target: %q, proxy_protocol: true}
- {kind: Terminator, name: lan, service: lan, router: edge-3, forward: true, proxy_protocol: true}
`, forwardedTarget.Addr().(*net.TCPAddr).Port, datagramTarget, routerTarget.Addr())).requireExit(0)
	c.runAs("scanner", "services", "--linearizable").requireExit(0).requireOutput("127.0.0.1", "tcp/")
	c.startHost(hostTarget.Addr().String(), "--proxy-protocol", "--service", "wms", "--target", datagramTarget)

	addresses := map[string]string{}
	arguments := []string{"proxy", "--identity", c.resolveIdentity("scanner")}
	for _, entry := range []string{"wms", "erp", "lan", "udp://clock"} {
		addresses[entry] = c.ports.NextAddress()
		service := strings.TrimPrefix(entry, "udp://")
		arguments = append(arguments, "--service", service, "--listen", strings.TrimSuffix(entry, service)+addresses[entry])
	}
	c.startBackground("proxy", append(arguments, "--service", "wms", "--listen", "udp://"+addresses["wms"])...)
	for _, service := range []string{"wms", "erp", "lan"} {
		waitUntil(t, convergenceTimeout, service+" learns its caller", func() error { return checkCaller(addresses[service], service) })
	}
	for _, entry := range []string{"wms", "udp://clock"} {
		waitUntil(t, convergenceTimeout, entry+" echoes datagrams", func() error { return checkDatagramEcho(addresses[entry]) })
	}

	c.waitForOnlineTerminators(5)
	routerTarget.Close()
	c.waitForOnlineTerminators(4)
	if err := checkCaller(addresses["erp"], "erp"); err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("a connection to the dead target = %v, expected a reset", err)
	}
}

func TestOpenUDPFlowFollowsEditOfProxyProtocol(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	target, proxyAddress := "udp://"+startDatagramEchoServer(t), c.ports.NextAddress()
	applyTerminator := func(hasHeader bool) {
		c.applyManifest(fmt.Sprintf(`
- {kind: Service, name: clock, attributes: [warehouse]}
- {kind: Terminator, name: clock, service: clock, router: edge-3, target: %q, proxy_protocol: %t}
`, target, hasHeader)).requireExit(0)
	}
	applyTerminator(false)
	c.startBackground("proxy", "proxy", "--identity", c.resolveIdentity("scanner"), "--service", "clock", "--listen", "udp://"+proxyAddress)
	conn, err := net.Dial("udp", proxyAddress)
	requireNoError(t, err)
	defer conn.Close()
	for _, hasHeader := range []bool{false, true, false} {
		applyTerminator(hasHeader)
		waitUntil(t, convergenceTimeout, fmt.Sprintf("the flow has proxy_protocol=%t", hasHeader), func() error {
			reply := make([]byte, 1024)
			_ = conn.SetDeadline(time.Now().Add(time.Second))
			_, _ = conn.Write([]byte("time"))
			byteCount, err := conn.Read(reply)
			return checkCondition(err == nil && (byteCount > len("time")) == hasHeader, "echo=%q error=%v", reply[:byteCount], err)
		})
	}
}

func TestTerminatedHostDrains(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	conn, err := net.Dial("tcp", service.proxyAddress)
	requireNoError(t, err)
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(convergenceTimeout))
	exchange := func() {
		t.Helper()
		_, _ = conn.Write([]byte("ping"))
		_, err := io.ReadFull(conn, make([]byte, 4))
		requireNoError(t, err)
	}
	exchange()
	requireNoError(t, service.host.Signal(syscall.SIGTERM))
	c.waitForOnlineTerminators(0)
	exchange()

	_, _ = conn.Write([]byte("last"))
	requireNoError(t, conn.(*net.TCPConn).CloseWrite())
	if rest, err := io.ReadAll(conn); err != nil || string(rest) != "last" {
		t.Errorf("ReadAll = %q, %v; expected the last echo and EOF", rest, err)
	}
	if !service.host.WaitForExit() {
		t.Error("the host still runs after its last connection has ended")
	}
}
