package tunnel

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// dialHTTPProxy returns a connection to a new proxy, whose services lead to targets. "erp" is denied.
func dialHTTPProxy(t *testing.T, targets map[string]net.Addr) net.Conn {
	table := address.NewTable([]address.Service{{Name: "printers", Ranges: mustSucceed(address.ParseRanges([]string{"10.20.0.0/24"}, []string{"tcp/80"}))}})
	getTable := func(context.Context, bool) (*address.Table, error) { return table, nil }
	dial := func(_ context.Context, _ string, route address.Route) (net.Conn, error) {
		if target := targets[route.Service]; target != nil {
			return net.Dial("tcp", target.String())
		} else if route.Service == "erp" {
			return nil, apierror.PermissionDenied
		}
		return nil, apierror.NoTerminator
	}
	listener := listenLoopback(t)
	go func() { _ = ServeHTTP(t.Context(), listener, getTable, dial, discardLogger) }()
	return dialAddress(t, listener.Addr())
}

func TestHTTPProxyRoutesEachRequestOfAConnection(t *testing.T) {
	targets := map[string]net.Addr{}
	for _, name := range []string{"wms", "printers"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, header := mustSucceed(io.ReadAll(request.Body)), request.Header
			fmt.Fprintf(writer, "%s %s %s %s %v", name, request.Host, request.RequestURI, body, header)
		}))
		t.Cleanup(server.Close)
		targets[name] = server.Listener.Addr()
	}
	conn := dialHTTPProxy(t, targets)
	reader := bufio.NewReader(conn)
	for _, testCase := range []struct{ target, rest, expected string }{
		{"GET http://wms/a%2Fb?x=1;y=%zz", "Proxy-Authorization: secret\r\nX-Forwarded-For: a\r\n\r\n", "200 wms wms /a%2Fb?x=1;y=%zz  map[X-Forwarded-For:[a]]"},
		{"POST http://10.20.0.7/job", "Content-Length: 5\r\n\r\nlabel", "200 printers 10.20.0.7 /job label map[Content-Length:[5]]"},
		{"GET http://erp/", "\r\n", "403 holdfast: PERMISSION_DENIED"},
		{"GET http://crm/", "\r\n", "502 holdfast: NO_TERMINATOR"},
		{"GET http://127.0.0.1/", "\r\n", "403 holdfast: no service covers address=127.0.0.1"},
		{"GET http://wms:99999/", "\r\n", "400 holdfast: target=\"wms:99999\""},
		{"GET https://wms/", "\r\n", "400 holdfast: target=\"https://wms/\""},
		{"GET /", "\r\n", "400 holdfast: target=\"/\""},
		{"CONNECT erp:443", "\r\n", "403 holdfast: PERMISSION_DENIED"},
	} {
		fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: wms\r\n%s", testCase.target, testCase.rest)
		response := mustSucceed(http.ReadResponse(reader, nil)) //nolint:bodyclose // It is read to its end.
		if actual := fmt.Sprintf("%d %s", response.StatusCode, mustSucceed(io.ReadAll(response.Body))); !strings.HasPrefix(actual, testCase.expected) {
			t.Errorf("%s: got %q, expected %q", testCase.target, actual, testCase.expected)
		}
	}
}

func TestHTTPProxyConnectKeepsPipelinedDataAndHalfClose(t *testing.T) {
	conn := dialHTTPProxy(t, map[string]net.Addr{"wms": startEchoServer(t).Addr()})
	payload := strings.Repeat("0123456789", 1000)
	fmt.Fprint(conn, "CONNECT wms:443 HTTP/1.1\r\nHost: wms:443\r\n\r\n"+payload)
	_ = conn.(*net.TCPConn).CloseWrite()
	if reply, err := io.ReadAll(conn); err != nil || string(reply) != "HTTP/1.1 200 OK\r\n\r\n"+payload {
		t.Errorf("got %d bytes %.40q and error=%v, expected the status and %d bytes", len(reply), reply, err, len(payload))
	}
}

func TestHTTPProxyResetsClientOfTruncatedResponse(t *testing.T) {
	server := listenLoopback(t)
	conn := dialHTTPProxy(t, map[string]net.Addr{"wms": server.Addr()})
	fmt.Fprint(conn, "GET http://wms/ HTTP/1.0\r\n\r\n")
	accepted := mustSucceed(server.Accept())
	mustSucceed(http.ReadRequest(bufio.NewReader(accepted)))
	fmt.Fprint(accepted, "HTTP/1.0 200 OK\r\n\r\npartial")
	mustSucceed(readBytes(conn, 1))
	relay.Abort(accepted)
	if reply, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %q and error=%v, expected ECONNRESET", reply, err)
	}
}
