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
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// dialHTTPProxy returns a connection to a new proxy, whose services lead to targets. "erp" is denied.
func dialHTTPProxy(t *testing.T, targets map[string]net.Addr) net.Conn {
	return dialHTTPProxyOn(t, listenAsProxy(t), targets)
}

func dialHTTPProxyOn(t *testing.T, listener net.Listener, targets map[string]net.Addr) net.Conn {
	return dialWrappingHTTPProxy(t, listener, targets, func(conn *net.TCPConn) net.Conn { return conn })
}

// dialWrappingHTTPProxy passes each connection to a service through wrapConn.
func dialWrappingHTTPProxy(t *testing.T, listener net.Listener, targets map[string]net.Addr, wrapConn func(*net.TCPConn) net.Conn) net.Conn {
	table := address.NewTable([]address.Service{{Name: "printers", Ranges: mustSucceed(address.ParseRanges([]string{"10.20.0.0/24"}, []string{"tcp/80"}))}})
	getTable := func(context.Context, bool) (*address.Table, error) { return table, nil }
	dial := func(_ context.Context, _ string, route address.Route) (net.Conn, error) {
		if target := targets[route.Service]; target != nil {
			conn, err := net.DialTCP("tcp", nil, target.(*net.TCPAddr))
			if err != nil {
				return nil, err
			}
			return wrapConn(conn), nil
		} else if route.Service == "erp" {
			return nil, apierror.PermissionDenied
		}
		return nil, apierror.NoTerminator
	}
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

// forwardRequest sends request through a new proxy, and returns both ends once the server has read the header.
func forwardRequest(t *testing.T, request string) (client, server *net.TCPConn, clientInput, serverInput *bufio.Reader) {
	listener := listenLoopback(t)
	client = dialHTTPProxy(t, map[string]net.Addr{"wms": listener.Addr()}).(*net.TCPConn)
	fmt.Fprint(client, request)
	server = mustSucceed(listener.Accept()).(*net.TCPConn)
	t.Cleanup(func() { server.Close() })
	serverInput = bufio.NewReader(server)
	forwarded := mustSucceed(http.ReadRequest(serverInput))
	if expected := strings.TrimPrefix(strings.Fields(request)[1], "http://wms"); forwarded.RequestURI != expected {
		t.Errorf("target=%q, expected %q", forwarded.RequestURI, expected)
	}
	return client, server, bufio.NewReader(client), serverInput
}

func requireStatus(t *testing.T, input *bufio.Reader, expected int) http.Header {
	t.Helper()
	response := mustSucceed(http.ReadResponse(input, nil)) //nolint:bodyclose // Its connection is closed.
	if response.StatusCode != expected {
		t.Fatalf("status=%d, expected %d", response.StatusCode, expected)
	}
	return response.Header
}

func TestHTTPProxyKeepsSpellingOfPath(t *testing.T) {
	for _, path := range []string{"/a%2Fb|{c}%7e", "//a%2Fb", "/a?"} {
		forwardRequest(t, "GET http://wms"+path+" HTTP/1.0\r\n\r\n")
	}
}

func TestHTTPProxyLetsServerAnswerExpectation(t *testing.T) {
	const request = "PUT http://wms/ HTTP/1.1\r\nHost: wms\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\n"
	client, server, clientInput, serverInput := forwardRequest(t, request)
	fmt.Fprint(server, "HTTP/1.1 100 Continue\r\n\r\n")
	requireStatus(t, clientInput, http.StatusContinue)
	fmt.Fprint(client, "label")
	mustSucceed(serverInput.Discard(len("label")))
	fmt.Fprint(server, "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\n<html>")
	if header := requireStatus(t, clientInput, http.StatusOK); header["Content-Type"] != nil {
		t.Errorf("header=%v, expected no Content-Type", header)
	}
}

func TestHTTPProxyUpgradeIsAByteStream(t *testing.T) {
	const upgradeHeader = "Connection: Upgrade\r\nUpgrade: websocket\r\n\r\n"
	upgrade := func() (client, server *net.TCPConn, clientInput, serverInput *bufio.Reader) {
		client, server, clientInput, serverInput = forwardRequest(t, "GET http://wms/ HTTP/1.1\r\nHost: wms\r\n"+upgradeHeader+"early ")
		fmt.Fprint(server, "HTTP/1.1 101 Switching Protocols\r\n"+upgradeHeader+"early ")
		requireStatus(t, clientInput, http.StatusSwitchingProtocols)
		return client, server, clientInput, serverInput
	}
	requireLastData := func(sender *net.TCPConn, receiver io.Reader) {
		fmt.Fprint(sender, "late")
		_ = sender.CloseWrite()
		if data, err := io.ReadAll(receiver); err != nil || string(data) != "early late" {
			t.Errorf("got %q and error=%v, expected %q", data, err, "early late")
		}
	}
	client, server, clientInput, serverInput := upgrade()
	requireLastData(client, serverInput)
	requireLastData(server, clientInput)

	client, _, _, serverInput = upgrade()
	relay.Abort(client)
	if data, err := io.ReadAll(serverInput); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %q and error=%v after the client's reset, expected ECONNRESET", data, err)
	}
}

func TestHTTPProxyRepeatsNoRequest(t *testing.T) {
	for method, expected := range map[string]string{"POST": "HTTP/1.1 502 ", "GET": ""} {
		listener := listenLoopback(t)
		client := dialHTTPProxy(t, map[string]net.Addr{"wms": listener.Addr()})
		fmt.Fprint(client, "GET http://wms/ HTTP/1.1\r\nHost: wms\r\n\r\n")
		server, clientInput := newTestPeer(t, mustSucceed(listener.Accept())), bufio.NewReader(client)
		mustSucceed(http.ReadRequest(server.input))
		server.sendText("HTTP/1.1 204 No Content\r\n\r\n")
		requireStatus(t, clientInput, http.StatusNoContent)
		fmt.Fprint(client, method+" http://wms/ HTTP/1.1\r\nHost: wms\r\nIdempotency-Key: 1\r\n\r\n")
		mustSucceed(http.ReadRequest(server.input))
		server.conn.Close()
		// A repetition would wait in the listener's queue. After an EOF the client itself decides whether to repeat.
		if reply, err := clientInput.ReadString('\n'); !strings.HasPrefix(reply, expected) || (expected == "") != errors.Is(err, io.EOF) {
			t.Errorf("method=%s: got %q and error=%v, expected %q", method, reply, err, expected)
		}
	}
}

func TestHTTPProxyDiscardsBodyOfRefusedRequest(t *testing.T) {
	conn := dialHTTPProxy(t, nil)
	input, body := bufio.NewReader(conn), strings.Repeat(embeddedRequest, 200_000)
	for _, rest := range []string{
		fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body), fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body), "\r\n",
	} {
		mustSucceed(fmt.Fprint(conn, "POST http://erp/ HTTP/1.1\r\nHost: erp\r\n"+rest))
		header := requireStatus(t, input, http.StatusForbidden)
		mustSucceed(input.Discard(mustSucceed(strconv.Atoi(header.Get("Content-Length")))))
	}
}

func TestHTTPProxyClosesAfterAmbiguousRequest(t *testing.T) {
	for rest, expectedStatus := range map[string]int{
		"Content-Length: 1\r\nContent-Length: 2\r\n\r\n":        http.StatusBadRequest,
		"Content-Length: +1\r\n\r\n":                            http.StatusBadRequest,
		"Content-Length : 1\r\n\r\n":                            http.StatusBadRequest,
		"X: a\rContent-Length: 1\r\n\r\n":                       http.StatusBadRequest,
		"Transfer-Encoding: chunked, gzip\r\n\r\n":              http.StatusBadRequest,
		"Transfer-Encoding: chunked\r\n\r\n1\na\r\n0\r\n\r\n":   http.StatusBadRequest,
		"Transfer-Encoding: chunked\r\n\r\n1\r\nab\r\n":         http.StatusBadRequest,
		"Transfer-Encoding: chunked\r\n\r\n0x1\r\na\r\n":        http.StatusBadRequest,
		"X: " + strings.Repeat("a", maxHeaderSize) + "\r\n\r\n": http.StatusRequestHeaderFieldsTooLarge,
	} {
		conn := dialHTTPProxy(t, map[string]net.Addr{"wms": listenLoopback(t).Addr()})
		fmt.Fprint(conn, "POST http://wms/ HTTP/1.1\r\nHost: wms\r\n"+rest+embeddedRequest)
		output, err := io.ReadAll(conn)
		if text := string(output); err != nil || !strings.HasPrefix(text, fmt.Sprint("HTTP/1.1 ", expectedStatus)) || strings.Count(text, "\r\n\r\n") != 1 {
			t.Errorf("request=%.60q: got %q and error=%v, expected only status=%d", rest, text, err, expectedStatus)
		}
	}
}

func TestHTTPProxyForwardsOneBodySize(t *testing.T) {
	for fields, expected := range map[string]string{
		"Connection: Content-Length, X\r\nX: 1\r\nContent-Length: 5": "Content-Length: 5",
		"Content-Length: 3\r\nTransfer-Encoding: chunked":            "Transfer-Encoding: chunked",
		"Content-Length: 5, 5":                                       "Content-Length: 5",
	} {
		request := mustSucceed(readRequest(bufio.NewReader(strings.NewReader("POST http://wms HTTP/1.1\r\n" + fields + "\r\n\r\n"))))
		if _, header, err := request.encodeForServer(); err != nil || header != "POST / HTTP/1.1\r\nHost: wms\r\n"+expected+"\r\n\r\n" {
			t.Errorf("fields=%q: header=%q error=%v, expected only %q", fields, header, err, expected)
		}
	}
}

// vanishedListener accepts connections whose peer acknowledges nothing.
type vanishedListener struct{ net.Listener }

type vanishedConn struct{ net.Conn }

func (l vanishedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return vanishedConn{conn}, err
}

func (vanishedConn) GetOutputState() relay.OutputState { return relay.OutputTimedOut }

func TestHTTPProxyResetsServerOfVanishedClient(t *testing.T) {
	target := listenLoopback(t)
	client := dialHTTPProxyOn(t, vanishedListener{listenAsProxy(t)}, map[string]net.Addr{"wms": target.Addr()})
	fmt.Fprint(client, "GET http://wms/ HTTP/1.1\r\nHost: wms\r\n\r\n")
	server := newTestPeer(t, mustSucceed(target.Accept()))
	_, err := io.WriteString(server.conn, "HTTP/1.1 200 OK\r\n\r\n")
	for err == nil {
		_, err = server.conn.Write(make([]byte, 1<<16))
	}
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("Write error=%v, expected ECONNRESET", err)
	}
}

func TestHTTPProxyDecodesChunksForOlderClient(t *testing.T) {
	for ending, isComplete := range map[string]bool{"0\r\nChecksum: 1\r\n\r\n": true, "": false} {
		client, server, _, _ := forwardRequest(t, "GET http://wms/ HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
		fmt.Fprint(server, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nlabel\r\n"+ending)
		server.Close()
		reply, err := io.ReadAll(client)
		if isComplete && (err != nil || string(reply) != "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nlabel") || !isComplete && !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("is_complete=%t: got %q and error=%v, expected EOF exactly after the whole body", isComplete, reply, err)
		}
	}
}

// After an early response, only the way in which the server ends shows whether it has taken the body.
func TestHTTPProxyPassesResetThatFollowsEarlyResponse(t *testing.T) {
	for _, fields := range []string{"", "Connection: close\r\n"} {
		client, server, clientInput, serverInput := forwardRequest(t, "PUT http://wms/ HTTP/1.1\r\nContent-Length: 5\r\n"+fields+"\r\n")
		fmt.Fprint(server, "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
		requireStatus(t, clientInput, http.StatusAccepted)
		fmt.Fprint(client, "label")
		mustSucceed(serverInput.Discard(1))
		relay.Abort(server)
		if _, err := io.ReadAll(clientInput); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("fields=%q: error=%v, expected ECONNRESET", fields, err)
		}
	}
}
