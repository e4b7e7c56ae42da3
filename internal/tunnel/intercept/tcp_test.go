package intercept

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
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
	s := mustSucceed(newPacketStack(ctx, device, routeEverything, dial, discardLogger))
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
	started.SetView(View{IsSigned: true, Services: nil})
	for range 2 {
		_, _ = started.findRoute(address.TCP, netip.MustParseAddrPort("198.18.0.77:80"))
	}
	if strings.Count(log.String(), "--range") != 1 {
		t.Errorf("log = %q, expected one warning that names --range", &log)
	}
}

func routeEverything(string, netip.AddrPort) (address.Route, error) { return address.Route{}, nil }

func TestSourcePortIsReusableAfterServerClosedFirst(t *testing.T) {
	client, server := netip.MustParseAddrPort("192.0.2.1:721"), netip.MustParseAddrPort("10.20.0.7:515")
	dial := func(context.Context, string, address.Route) (net.Conn, error) {
		near, far := net.Pipe()
		return near, far.Close()
	}
	device := &queuedDevice{outbound: make(chan []byte, 64)}
	s := mustSucceed(newPacketStack(t.Context(), device, routeEverything, dial, discardLogger))
	defer s.Close()
	timeout := time.After(testTimeout)
	// exchange repeats request until a segment has the expected flag.
	exchange := func(request header.TCPFields, expected header.TCPFlags) header.TCP {
		request.WindowSize = 1000
		for retransmission := time.After(0); ; {
			select {
			case packet := <-device.outbound:
				if segment := header.TCP(header.IPv4(packet).Payload()); segment.Flags().Contains(expected) {
					return segment
				}
			case <-retransmission:
				s.deliverPacket(encodeSegment(client, server, request))
				retransmission = time.After(200 * time.Millisecond)
			case <-timeout:
				t.Fatalf("request=%+v got no segment with flags=%q", request, expected)
			}
		}
	}
	for _, start := range []uint32{1000, 1000000} {
		next := exchange(header.TCPFields{SeqNum: start, Flags: header.TCPFlagSyn}, header.TCPFlagSyn).SequenceNumber() + 1
		exchange(header.TCPFields{SeqNum: start + 1, AckNum: next, Flags: header.TCPFlagAck}, header.TCPFlagFin)
		exchange(header.TCPFields{SeqNum: start + 1, AckNum: next + 1, Flags: header.TCPFlagAck | header.TCPFlagFin}, header.TCPFlagAck)
	}
}

func TestUploadAfterServersHalfCloseArrivesWhole(t *testing.T) {
	f := startFixture(t)
	for range 20 {
		client, server := f.connect("tcp", "10.20.0.7:9100"), f.accept("printers 10.20.0.7:9100")
		_ = server.(*net.TCPConn).CloseWrite()
		_, _ = io.ReadAll(client)
		const size = 200000
		go func() {
			_, _ = client.Write(make([]byte, size))
			client.Close()
		}()
		if received, err := io.ReadAll(server); len(received) != size || err != nil {
			t.Fatalf("ReadAll = %d bytes, %v; expected %d and EOF", len(received), err, size)
		}
	}
}

func TestFragmentsAfterCloseDoNotBlock(t *testing.T) {
	s := mustSucceed(newPacketStack(t.Context(), &queuedDevice{}, routeEverything, nil, discardLogger))
	fragment := header.IPv4(append(encodeIPHeader(netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("10.20.0.7"), header.UDPProtocolNumber, 16, 1), make([]byte, 16)...))
	fragment.SetFlagsFragmentOffset(header.IPv4FlagMoreFragments, 0)
	fragment.SetChecksum(0)
	fragment.SetChecksum(^fragment.CalculateChecksum())
	s.Close()
	delivered := make(chan struct{})
	go func() {
		defer close(delivered)
		s.deliverPacket(fragment)
		s.deliverPacket(fragment)
	}()
	select {
	case <-delivered:
	case <-time.After(testTimeout):
		t.Error("the reader of packets is blocked")
	}
}

func waitForState(t *testing.T, conn *streamConn, expected ...tcp.EndpointState) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !slices.Contains(expected, tcp.EndpointState(conn.endpoint.State())); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("state=%s, expected one of %s", tcp.EndpointState(conn.endpoint.State()), expected)
		}
	}
}

// openEndedUpload returns a connection whose client has sent "job" and FIN, and a function that sends the client's RST.
func openEndedUpload(t *testing.T) (conn *streamConn, reset func()) { return openUpload(t, true) }

// openUpload is openEndedUpload with an optional FIN.
func openUpload(t *testing.T, hasFin bool) (conn *streamConn, reset func()) {
	client, server := netip.MustParseAddrPort("192.0.2.1:721"), netip.MustParseAddrPort("10.20.0.7:515")
	device := &queuedDevice{outbound: make(chan []byte, 64)}
	s := mustSucceed(newPacketStack(t.Context(), device, routeEverything, nil, discardLogger))
	t.Cleanup(s.Close)
	conn, accepted := &streamConn{events: new(waiter.Queue)}, make(chan struct{})
	s.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(s.stack, minWindow, 1, func(request *tcp.ForwarderRequest) {
		conn.endpoint, _ = request.CreateEndpoint(conn.events)
		request.Complete(false)
		close(accepted)
	}).HandlePacket)
	s.deliverPacket(encodeSYN(client, server))
	fields := header.TCPFields{SeqNum: 1, AckNum: header.TCP(header.IPv4(<-device.outbound).Payload()).SequenceNumber() + 1, Flags: header.TCPFlagAck, WindowSize: 1000}
	s.deliverPacket(encodeSegment(client, server, fields))
	<-accepted
	conn.TCPConn, conn.window = gonet.NewTCPConn(conn.events, conn.endpoint), s.windows.open(conn.endpoint.SocketOptions(), 1)
	nextSequenceNumber, expectedState := uint32(4), tcp.StateEstablished
	if hasFin {
		fields.Flags |= header.TCPFlagFin
		nextSequenceNumber, expectedState = 5, tcp.StateCloseWait
	}
	segment := header.TCP(append(header.IPv4(encodeSegment(client, server, fields)).Payload(), "job"...))
	segment.SetChecksum(0)
	segment.SetChecksum(^checksum.Checksum(segment, header.PseudoHeaderChecksum(header.TCPProtocolNumber, toStackAddress(client.Addr()), toStackAddress(server.Addr()), uint16(len(segment)))))
	s.deliverPacket(append(encodeIPHeader(client.Addr(), server.Addr(), header.TCPProtocolNumber, len(segment), 0), segment...))
	for !conn.isReadable() {
		time.Sleep(time.Millisecond)
	}
	waitForState(t, conn, expectedState)
	return conn, func() {
		s.deliverPacket(encodeSegment(client, server, header.TCPFields{SeqNum: nextSequenceNumber, Flags: header.TCPFlagRst}))
		waitForState(t, conn, tcp.StateClose, tcp.StateError)
	}
}

func TestUploadWithFinOutlivesItsSender(t *testing.T) {
	for name, fault := range map[string]func(t *testing.T, conn *streamConn, reset func()){
		"reset": func(_ *testing.T, _ *streamConn, reset func()) { reset() },
		"reset after the server's FIN": func(_ *testing.T, conn *streamConn, reset func()) {
			_ = conn.CloseWrite()
			reset()
		},
		"unanswered keepalives": func(t *testing.T, conn *streamConn, _ func()) {
			_ = conn.endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(time.Millisecond)))
			_ = conn.endpoint.SetSockOpt(new(tcpip.KeepaliveIntervalOption(time.Millisecond)))
			conn.endpoint.SocketOptions().SetKeepAlive(true)
			waitForState(t, conn, tcp.StateError)
		},
		"unacknowledged output": func(_ *testing.T, conn *streamConn, _ func()) {
			_, _ = conn.Write([]byte("status"))
			for conn.GetOutputState() == relay.OutputPending {
				conn.silence.heardAt = time.Now().Add(-relay.PeerTimeout)
				time.Sleep(10 * time.Millisecond)
			}
			// The relay does this.
			if conn.GetOutputState() == relay.OutputTimedOut {
				_ = conn.Abort()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			conn, reset := openEndedUpload(t)
			defer conn.Close()
			if fault(t, conn, reset); conn.IsInputTruncated() {
				t.Error("IsInputTruncated = true after a FIN")
			}
			for _, data := range [][]byte{nil, []byte("status")} {
				if _, err := conn.Write(data); !errors.Is(err, syscall.EPIPE) {
					t.Errorf("Write(%q) = %v, expected EPIPE", data, err)
				}
			}
			if job, err := io.ReadAll(conn); string(job) != "job" || err != nil {
				t.Errorf("ReadAll = %q, %v; expected the job and EOF", job, err)
			}
		})
	}
}

// The relay checks a connection every few seconds for as long as it has pending output.
func TestOnlyUnacknowledgedOutputIsPending(t *testing.T) {
	for name, send := range map[string]func(conn *streamConn){
		"data": func(conn *streamConn) { mustSucceed(conn.Write([]byte{1})) },
		"FIN":  func(conn *streamConn) { mustSucceed(0, conn.CloseWrite()) },
	} {
		conn, _ := openUpload(t, false)
		defer conn.Close()
		bufferSize, before := conn.window.options.GetSendBufferSize(), conn.GetOutputState()
		if send(conn); before != relay.OutputIdle || conn.GetOutputState() != relay.OutputPending {
			t.Errorf("%s: state=%d before it and %d after, expected idle and pending", name, before, conn.GetOutputState())
		}
		if actual := conn.window.options.GetSendBufferSize(); actual != bufferSize {
			t.Errorf("send_buffer_size=%d, expected %d", actual, bufferSize)
		}
	}
}

func TestResetBehindUnreadDataAbortsBlockedPipe(t *testing.T) {
	t.Parallel()
	conn, reset := openUpload(t, false)
	stream, receiver := net.Pipe()
	defer receiver.Close()
	result := make(chan error, 1)
	go relay.StartPipe(t.Context(), conn, stream, nil, func(err error) { result <- err })
	mustSucceed(receiver.Read(make([]byte, 1)))
	reset()
	select {
	case err := <-result:
		t.Logf("Pipe = %v", err)
	case <-time.After(testTimeout):
		t.Error("Pipe has not returned")
	}
}

func TestResetOfHalfClosedClientAcknowledgesNoFin(t *testing.T) {
	conn, reset := openEndedUpload(t)
	defer conn.Close()
	// The client's window has no room for all of this, so the FIN stays queued.
	mustSucceed(conn.Write(make([]byte, 2000)))
	if err := conn.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	reset()
	for call := range 2 {
		if conn.IsFinAcknowledged() {
			t.Errorf("call %d: IsFinAcknowledged = true in state=%s, expected false", call, tcp.EndpointState(conn.endpoint.State()))
		}
	}
}
