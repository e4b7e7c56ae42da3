package tunnel

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/relay"
)

const testTimeout = 20 * time.Second

var discardLogger = slog.New(slog.DiscardHandler)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listenLoopback(t *testing.T) net.Listener {
	listener := mustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

// listenAsProxy returns the listener that the proxy command uses.
func listenAsProxy(t *testing.T) net.Listener {
	listener := mustSucceed(relay.ListenTCP(t.Context(), "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

// A killed process closes its sockets with the options that they have at that moment.
func TestAcceptedConnectionResetsBeforeItIsServed(t *testing.T) {
	listener := listenAsProxy(t)
	conn := dialAddress(t, listener.Addr())
	mustSucceed(listener.Accept()).Close()
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("ReadAll error = %v, expected ECONNRESET", err)
	}
}

func TestUnknownNameWithoutListIsNoDenial(t *testing.T) {
	getTable := func(context.Context, bool) (*address.Table, error) {
		return address.NewTable(nil), apierror.Unavailable
	}
	dial := func(context.Context, string, address.Route) (net.Conn, error) { return nil, apierror.PermissionDenied }
	request := connectRequest{name: "label.site.example", port: 80}
	if _, failure, err := request.dial(t.Context(), netip.AddrPort{}, getTable, dial, discardLogger); failure != failureNoList {
		t.Errorf("failure=%d error=%v, expected failure=%d", failure, err, failureNoList)
	}
}

func dialAddress(t *testing.T, remote net.Addr) net.Conn {
	conn := mustSucceed(net.Dial(remote.Network(), remote.String()))
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	return conn
}

func startEchoServer(t *testing.T) net.Listener {
	listener := listenLoopback(t)
	go serveConnections(t.Context(), listener, MaxConnections, discardLogger, func(_ context.Context, conn net.Conn, _ func()) net.Conn { //nolint:errcheck // Ends with the test.
		_, _ = io.Copy(conn, conn)
		conn.Close()
		return nil
	})
	return listener
}

func requireEcho(t *testing.T, conn net.Conn) {
	t.Helper()
	_, _ = conn.Write([]byte("ping"))
	if reply, err := readBytes(conn, 4); err != nil || string(reply) != "ping" {
		t.Fatalf("reply = %q, %v; expected ping", reply, err)
	}
}

func TestForwardResetsClientWhenDialFails(t *testing.T) {
	listener := listenLoopback(t)
	conn := dialAddress(t, listener.Addr())
	dial := func(context.Context, string, address.Route) (net.Conn, error) { return nil, apierror.NoTerminator }
	go func() { _ = Forward(t.Context(), listener, address.Route{Service: "wms"}, dial, discardLogger) }()
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("ReadAll error = %v, expected ECONNRESET", err)
	}
}

func TestServeSOCKS5(t *testing.T) {
	echoServer, listener := startEchoServer(t), listenAsProxy(t)
	anyPort := mustSucceed(address.ParseRanges(nil, nil))
	table := address.NewTable([]address.Service{
		{Name: "WMS", Ranges: anyPort}, {Name: "lager-münchen", Ranges: anyPort}, {Name: "Crm", Ranges: anyPort}, {Name: "crm", Ranges: anyPort},
		{Name: "printers", Ranges: mustSucceed(address.ParseRanges([]string{"*.site.example", "10.20.0.0/24"}, []string{"tcp/80"}))},
	})
	dialed := make(chan string, 1)
	dial := func(_ context.Context, _ string, route address.Route) (net.Conn, error) {
		switch route.Service {
		case "erp":
			return nil, apierror.PermissionDenied
		case "crm":
			return nil, apierror.NoTerminator
		}
		dialed <- route.Service + " " + route.Destination.String()
		return net.Dial("tcp", echoServer.Addr().String())
	}
	refreshed := address.NewTable([]address.Service{{Name: "new", Ranges: mustSucceed(address.ParseRanges([]string{"new.example", "10.30.0.1"}, nil))}})
	getTable := func(_ context.Context, mustRefresh bool) (*address.Table, error) {
		if mustRefresh {
			return refreshed, nil
		}
		return table, nil
	}
	go func() { _ = ServeSOCKS5(t.Context(), listener, getTable, dial, discardLogger) }()
	connectTo := func(name string) string { return "\x01\x00\x03" + string(byte(len(name))) + name }
	for _, testCase := range []struct {
		name, request string
		expectedReply byte
		expectedDial  string
	}{
		{"connects by service name", connectTo("WMS"), replySucceeded, "WMS :80"},
		{"ignores case and a final dot", connectTo("wms."), replySucceeded, "WMS :80"},
		{"decodes punycode", connectTo("xn--lager-mnchen-jlb"), replySucceeded, "lager-münchen :80"},
		{"knows the tunnel's zone", connectTo("wms.holdfast.internal"), replySucceeded, "WMS :80"},
		{"connects by a service's host name", connectTo("A.site.example"), replySucceeded, "printers a.site.example:80"},
		{"connects by a service's address", "\x01\x00\x01\x0a\x14\x00\x07", replySucceeded, "printers 10.20.0.7:80"},
		{"tries a name that the table lacks", connectTo("granted."), replySucceeded, "granted :80"},
		{"finds a newly granted host name", connectTo("new.example"), replySucceeded, "new new.example:80"},
		{"finds a newly granted address", "\x01\x00\x01\x0a\x1e\x00\x01", replySucceeded, "new 10.30.0.1:80"},
		{"reports a denial", connectTo("erp"), replyNotAllowed, ""},
		{"prefers the exact name, which is offline", connectTo("crm"), replyHostUnreachable, ""},
		{"refuses another IP address", "\x01\x00\x01\x7f\x00\x00\x01", replyAddressTypeNotSupported, ""},
		{"refuses BIND", "\x02\x00\x03\x03wms", replyCommandNotSupported, ""},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			conn := dialAddress(t, listener.Addr())
			_, _ = conn.Write([]byte("\x05\x01\x00\x05" + testCase.request + "\x00\x50"))
			expectedPrefix := []byte{socksVersion, methodNoAuthentication, socksVersion, testCase.expectedReply}
			if reply, err := readBytes(conn, 12); err != nil || !bytes.HasPrefix(reply, expectedPrefix) {
				t.Fatalf("reply = %v, %v; expected prefix %v", reply, err, expectedPrefix)
			}
			if testCase.expectedReply == replySucceeded {
				if actual := <-dialed; actual != testCase.expectedDial {
					t.Errorf("dialed %q, expected %q", actual, testCase.expectedDial)
				}
				requireEcho(t, conn)
			} else if rest, err := io.ReadAll(conn); err != nil || len(rest) > 0 {
				t.Errorf("got %q and error=%v after the refusal, expected EOF", rest, err)
			}
		})
	}
}
