package tunnel

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

func skipWithoutLoopbackSubnet(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has every address of 127.0.0.0/8")
	}
}

func dialEchoPipe(context.Context, string, address.Route) (net.Conn, error) {
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(far, far) }()
	return near, nil
}

func TestFloodOfFlowsDisplacesOnlyItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFlowFixture(time.Second / 2)
		f.limit = 150
		f.send(t, 1, "first")
		for port := range 200 {
			for range 4 {
				f.Send(t.Context(), FlowKey{Source: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), uint16(port))}, make([]byte, 60<<10))
			}
		}
		f.send(t, 1, "echo")
		time.Sleep(time.Second)
		f.requireReplies(t, "first", "echo")
	})
}

// abortedFlow is a connection that its host aborts at the first datagram.
type abortedFlow struct{ net.Conn }

func (c abortedFlow) Read([]byte) (int, error) {
	time.Sleep(time.Millisecond)
	return 0, apierror.Conflict
}

func (abortedFlow) Write(data []byte) (int, error) { return len(data), nil }

func TestClosedPortIsReportedAndNextDatagramIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFlowFixture(0)
		dialServer := f.Dial
		f.Dial = func(ctx context.Context, network string, route address.Route) (net.Conn, error) {
			conn, err := dialServer(ctx, network, route)
			if f.dialCount.Load() == 1 {
				conn = abortedFlow{conn}
			}
			return conn, err
		}
		f.Refuse = func(_ FlowKey, payload []byte) { f.replies <- "refused " + string(payload) }
		f.send(t, 1, "early")
		time.Sleep(redialDelay / 2)
		f.send(t, 1, "echo")
		time.Sleep(redialDelay)
		f.requireReplies(t, "refused early", "echo")
	})
}

func TestFullProxyAbortsIdlestConnectionOfGreediestSource(t *testing.T) {
	skipWithoutLoopbackSubnet(t)
	listener := listenLoopback(t)
	go serveConnections(t.Context(), listener, 4, discardLogger, func(ctx context.Context, _ net.Conn, _ func()) net.Conn { //nolint:errcheck // Ends with the test.
		return mustSucceed(dialEchoPipe(ctx, "", address.Route{}))
	})
	quiet := mustSucceed((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", listener.Addr().String()))
	defer quiet.Close()
	busy, idle := dialAddress(t, listener.Addr()), dialAddress(t, listener.Addr())
	for range 10 {
		requireEcho(t, dialAddress(t, listener.Addr()))
		requireEcho(t, busy)
	}
	requireEcho(t, quiet)
	if _, err := io.ReadAll(idle); err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("ReadAll = %v on the idlest connection, expected a reset", err)
	}
}

func TestReplyComesFromTheAddressThatWasDialed(t *testing.T) {
	skipWithoutLoopbackSubnet(t)
	for _, network := range []string{"udp", "udp4"} {
		socket := mustSucceed(net.ListenUDP(network, nil))
		go ForwardDatagrams(t.Context(), socket, address.Route{Service: "clock"}, dialEchoPipe, discardLogger) //nolint:errcheck // Ends with the test.
		requireEcho(t, dialAddress(t, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 5), Port: socket.LocalAddr().(*net.UDPAddr).Port}))
	}
}

func TestDialOutlastsHandoffAndLogsOnlyOtherMachines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readyAt := time.Now().Add(time.Second)
		dial := DialFunc(func(context.Context, string, address.Route) (net.Conn, error) {
			if time.Now().Before(readyAt) {
				return nil, &apierror.Error{Code: apierror.Rejected, RetryAfter: time.Second / 4}
			}
			return abortedFlow{}, nil
		})
		var log bytes.Buffer
		route := address.Route{Service: "wms", Destination: mustSucceed(address.ParseDestination("wms.example:443"))}
		for _, client := range []string{"127.0.0.1:5", "192.0.2.77:5"} {
			mustSucceed(dial.DialFor(t.Context(), netip.MustParseAddrPort(client), address.TCP, route, slog.New(slog.NewTextHandler(&log, nil))))
		}
		expected := "client=192.0.2.77:5 service=wms network=tcp destination=wms.example:443\n"
		if strings.Count(log.String(), "\n") != 1 || !strings.HasSuffix(log.String(), expected) {
			t.Errorf("log = %q, expected one line that ends in %q", log.String(), expected)
		}
	})
}
