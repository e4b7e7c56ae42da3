package intercept

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
)

func encodeSYN(source, destination netip.AddrPort) []byte {
	return encodeSegment(source, destination, header.TCPFields{Flags: header.TCPFlagSyn, WindowSize: 1000})
}

func TestUnfinishedHandshakesAreBoundedAndDoNotDelayExit(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	servers := make(chan net.Conn, 1)
	dial := func(context.Context, string, address.Route) (net.Conn, error) {
		near, far := net.Pipe()
		servers <- far
		return near, nil
	}
	// Nobody reads the device's output, so no SYN-ACK is answered.
	device := &queuedDevice{outbound: make(chan []byte, 2*maxHandshakes)}
	s := mustSucceed(newPacketStack(ctx, device, func(string, netip.AddrPort) (address.Route, bool) { return address.Route{}, true }, dial, discardLogger))
	defer s.Close()
	connect := func(client string, port int) net.Conn {
		s.deliverPacket(encodeSYN(netip.AddrPortFrom(netip.MustParseAddr(client), uint16(port)), netip.MustParseAddrPort("10.20.0.7:9100")))
		return <-servers
	}
	scanner, oldest := connect("192.0.2.1", 1), connect("192.0.2.2", 1)
	for s.handshakes.Len() < 2 {
		time.Sleep(time.Millisecond)
	}
	for port := range maxHandshakes {
		connect("192.0.2.2", 2+port)
	}
	_ = oldest.SetDeadline(time.Now().Add(handshakeTimeout / 2))
	if _, err := oldest.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the flood's oldest connection: error=%v, expected it to be closed", err)
	}
	if err := scanner.SetDeadline(time.Time{}); err != nil {
		t.Errorf("the scanner's connection: error=%v, expected it to be open", err)
	}
	cancel()
	canceledAt := time.Now()
	if s.WaitForConnections(); time.Since(canceledAt) > handshakeTimeout/2 {
		t.Errorf("the exit took %s", time.Since(canceledAt))
	}
}

func TestWindowsOfManyConnectionsFitBudget(t *testing.T) {
	const connectionCount = 10000
	network := stack.New(stack.Options{NetworkProtocols: []stack.NetworkProtocolFactory{ipv4.NewProtocol}, TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol}})
	defer network.Close()
	endpoint, err := network.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, new(waiter.Queue))
	if err != nil {
		t.Fatal(err)
	}
	defer endpoint.Close()
	var (
		budget  windowBudget
		windows []*window
		total   int64
	)
	openBusy := func(count int) *window {
		opened := budget.open(endpoint.SocketOptions(), count)
		for range 10 {
			opened.addProgress(progressPerGrowth * maxWindow)
		}
		return opened
	}
	for count := range connectionCount {
		windows = append(windows, openBusy(count+1))
		total += endpoint.SocketOptions().GetReceiveBufferSize() / 2
	}
	if total > 160<<20 {
		t.Errorf("the windows have %d MiB, expected at most 160", total>>20)
	}
	for _, opened := range windows {
		opened.close()
	}
	if size := openBusy(connectionCount).size; size != maxWindow {
		t.Errorf("a busy connection among idle ones has window=%d, expected %d", size, maxWindow)
	}
}

func TestUnassignedAddressOfRangeIsExplained(t *testing.T) {
	var log bytes.Buffer
	started := newTunnel(Options{Range: DefaultRange, ServicesFile: t.TempDir() + "/services", Logger: slog.New(slog.NewTextHandler(&log, nil))}, nil, &fakeSystem{})
	started.SetServices(nil)
	for range 2 {
		started.findRoute(address.TCP, netip.MustParseAddrPort("198.18.0.77:80"))
	}
	if strings.Count(log.String(), "--range") != 1 {
		t.Errorf("log = %q, expected one warning that names --range", &log)
	}
}
