package tunnel

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
)

var discardLogger = slog.New(slog.DiscardHandler)

func startEchoServer(t *testing.T) net.Listener {
	listener := listenLoopback(t)
	go serveConnections(t.Context(), listener, func(conn net.Conn) { //nolint:errcheck // Ends with the test.
		_, _ = io.Copy(conn, conn)
		conn.Close()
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
	conn := dialListener(t, listener)
	dial := func(context.Context) (net.Conn, error) { return nil, apierror.NoTerminator }
	go func() { _ = Forward(t.Context(), listener, dial, discardLogger) }()
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("ReadAll error = %v, expected ECONNRESET", err)
	}
}

func TestServeSOCKS5(t *testing.T) {
	echoServer, listener := startEchoServer(t), listenLoopback(t)
	dial := func(_ context.Context, service string) (net.Conn, error) {
		switch service {
		case "wms":
			return net.Dial("tcp", echoServer.Addr().String())
		case "erp":
			return nil, apierror.PermissionDenied
		}
		return nil, apierror.NoTerminator
	}
	go func() { _ = ServeSOCKS5(t.Context(), listener, dial, discardLogger) }()
	for _, testCase := range []struct {
		name, request string
		expectedReply byte
	}{
		{"connects by service name", "\x05\x01\x00\x03\x03wms\x00\x50", replySucceeded},
		{"reports a denial", "\x05\x01\x00\x03\x03erp\x00\x50", replyNotAllowed},
		{"reports an offline service", "\x05\x01\x00\x03\x03crm\x00\x50", replyHostUnreachable},
		{"refuses an IP address", "\x05\x01\x00\x01\x7f\x00\x00\x01\x00\x50", replyAddressTypeNotSupported},
		{"refuses BIND", "\x05\x02\x00\x03\x03wms\x00\x50", replyCommandNotSupported},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			conn := dialListener(t, listener)
			_, _ = conn.Write([]byte("\x05\x01\x00" + testCase.request))
			expectedPrefix := []byte{socksVersion, methodNoAuthentication, socksVersion, testCase.expectedReply}
			if reply, err := readBytes(conn, 12); err != nil || !bytes.HasPrefix(reply, expectedPrefix) {
				t.Fatalf("reply = %v, %v; expected prefix %v", reply, err, expectedPrefix)
			}
			if testCase.expectedReply == replySucceeded {
				requireEcho(t, conn)
			}
		})
	}
}

type observedListener struct {
	net.Listener
	notifyClosed context.CancelFunc
}

func (l observedListener) Close() error {
	l.notifyClosed()
	return l.Listener.Close()
}

func TestHostWithdrawsUnhealthyTargetAndKeepsOpenConnections(t *testing.T) {
	var unhealthy atomic.Bool
	healthServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if unhealthy.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer healthServer.Close()
	closed, notifyClosed := context.WithCancel(t.Context())
	listeners := make(chan net.Listener, 2)
	options := HostOptions{
		Target: startEchoServer(t).Addr().String(), HealthURL: healthServer.URL,
		HealthInterval: 10 * time.Millisecond, Logger: discardLogger,
		Listen: func(context.Context) (net.Listener, error) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			listeners <- listener
			return observedListener{listener, notifyClosed}, err
		},
	}
	go func() { _ = Host(t.Context(), options) }()

	conn := dialListener(t, <-listeners)
	requireEcho(t, conn)
	unhealthy.Store(true)
	<-closed.Done()
	requireEcho(t, conn)
	if len(listeners) != 0 {
		t.Fatal("Host bound the service while the target was unhealthy")
	}
	unhealthy.Store(false)
	requireEcho(t, dialListener(t, <-listeners))
}
