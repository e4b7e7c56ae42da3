package tunnel

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/stream"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// largeBodySize exceeds the buffers of all sockets on the path.
const largeBodySize = 48 << 20

func acceptRequest(t *testing.T, listener net.Listener) (*testPeer, *http.Request) {
	server := newTestPeer(t, mustSucceed(listener.Accept()))
	return server, mustSucceed(http.ReadRequest(server.input))
}

func requireReset(t *testing.T, input io.Reader) {
	t.Helper()
	if data, err := io.ReadAll(input); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %.80q and error=%v, expected ECONNRESET", data, err)
	}
}

func TestHTTPProxyRelaysUpgradeDuringBody(t *testing.T) {
	const fields = "Connection: upgrade\r\nUpgrade: echo\r\n\r\n"
	for _, size := range []int{5, largeBodySize} {
		client, server, clientInput, serverInput := forwardRequest(t, fmt.Sprintf("POST http://wms/ HTTP/1.1\r\nContent-Length: %d\r\n%s", size, fields))
		go func() {
			fmt.Fprint(server, "HTTP/1.1 101 Switching Protocols\r\n"+fields)
			_, _ = io.Copy(server, serverInput)
			_ = server.CloseWrite()
		}()
		payload, sender := strings.Repeat("a", size)+"\r\nnext protocol", newTestPeer(t, client)
		sender.sendText(payload)
		sender.endOutput(false)
		requireStatus(t, clientInput, http.StatusSwitchingProtocols)
		if echo, err := io.ReadAll(clientInput); err != nil || string(echo) != payload {
			t.Errorf("echo_size=%d error=%v, expected %d bytes and EOF", len(echo), err, len(payload))
		}
	}
}

func TestHTTPProxyPassesResetAfterBufferedBody(t *testing.T) {
	const closeField = "Connection: close\r\n"
	for _, fields := range []struct{ request, response string }{{"", ""}, {closeField, ""}, {"", closeField}} {
		_, server, clientInput, _ := forwardRequest(t, "PUT http://wms/ HTTP/1.1\r\nContent-Length: 5\r\n"+fields.request+"\r\nlabel")
		fmt.Fprint(server, "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n"+fields.response+"\r\n")
		requireStatus(t, clientInput, http.StatusAccepted)
		time.Sleep(50 * time.Millisecond)
		relay.Abort(server)
		requireReset(t, clientInput)
	}
}

func TestHTTPProxyPassesResetOfPreviousService(t *testing.T) {
	first, second := listenLoopback(t), listenLoopback(t)
	client := newTestPeer(t, dialHTTPProxy(t, map[string]net.Addr{"wms": first.Addr(), "printers": second.Addr()}))
	client.sendText("PUT http://wms/ HTTP/1.1\r\nContent-Length: 5\r\n\r\nlabelGET http://printers/ HTTP/1.1\r\n\r\n")
	firstServer, _ := acceptRequest(t, first)
	firstServer.sendText("HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
	requireStatus(t, client.input, http.StatusAccepted)
	// The second exchange neither waits for the first server nor ends with it.
	secondServer, _ := acceptRequest(t, second)
	relay.Abort(firstServer.conn)
	secondServer.sendText("HTTP/1.1 204 No Content\r\n\r\n")
	requireStatus(t, client.input, http.StatusNoContent)
	requireReset(t, client.input)
}

// manualAckConn is an overlay connection that awaits Acknowledge.
type manualAckConn struct {
	*net.TCPConn
	acknowledged chan<- struct{}
}

func (c manualAckConn) Acknowledge() { c.acknowledged <- struct{}{} }

func TestHTTPProxyReadsPipelinedUploadBeforeResponseIsDelivered(t *testing.T) {
	// The response fits the proxy's send buffer, and not the client's receive buffer.
	body := strings.Repeat("a", 256<<10)
	for _, isDelimited := range []bool{true, false} {
		listener, acknowledged := listenLoopback(t), make(chan struct{}, 2)
		client := newTestPeer(t, dialWrappingHTTPProxy(t, listenAsProxy(t), map[string]net.Addr{"wms": listener.Addr()}, func(conn *net.TCPConn) net.Conn {
			return manualAckConn{conn, acknowledged}
		}))
		client.sendText(fmt.Sprintf("GET http://wms/ HTTP/1.1\r\n\r\nPOST http://wms/ HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", largeBodySize, strings.Repeat("b", largeBodySize)))
		server, _ := acceptRequest(t, listener)
		if server.sendText("HTTP/1.1 200 OK\r\nConnection: close\r\n"); isDelimited {
			server.sendText(fmt.Sprintf("Content-Length: %d\r\n", len(body)))
		}
		server.sendText("\r\n" + body)
		if server.endOutput(false); isDelimited {
			_ = listener.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout))
			_, upload := acceptRequest(t, listener)
			mustSucceed(io.Copy(io.Discard, upload.Body))
		}
		<-client.outputEnded
		response := mustSucceed(http.ReadResponse(client.input, nil)) //nolint:bodyclose // It is read to its end.
		if data, err := io.ReadAll(response.Body); err != nil || string(data) != body {
			t.Errorf("is_delimited=%t: size=%d error=%v, expected size=%d", isDelimited, len(data), err, len(body))
		}
		select {
		case <-acknowledged:
		case <-time.After(testTimeout):
			t.Errorf("is_delimited=%t: the delivered response was not acknowledged", isDelimited)
		}
	}
}

// routerLossConn ends with a reset whose cause is the EOF of a router's connection.
type routerLossConn struct{ net.Conn }

func (c routerLossConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if err != nil {
		err = fmt.Errorf("%w: %w", stream.ErrReset, err)
	}
	return size, err
}

func TestHTTPProxyPassesResetThatWrapsEOF(t *testing.T) {
	for _, start := range []string{"GET http://wms/ HTTP/1.1\r\n\r\n", "CONNECT wms:80 HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n\r\n"} {
		listener := listenLoopback(t)
		client := dialWrappingHTTPProxy(t, listenAsProxy(t), map[string]net.Addr{"wms": listener.Addr()}, func(conn *net.TCPConn) net.Conn {
			return routerLossConn{conn}
		})
		fmt.Fprint(client, start)
		server, _ := acceptRequest(t, listener)
		server.sendText("HTTP/1.1 200 OK\r\n\r\npartial")
		server.endOutput(false)
		requireReset(t, client)
	}
}

// startEarlyResponse returns a client whose upload a server has answered, and the listener of another service.
func startEarlyResponse(t *testing.T, wrapConn func(*net.TCPConn) net.Conn) (client, server *testPeer, next net.Listener) {
	first, next := listenLoopback(t), listenLoopback(t)
	client = newTestPeer(t, dialWrappingHTTPProxy(t, listenAsProxy(t), map[string]net.Addr{"wms": first.Addr(), "printers": next.Addr()}, wrapConn))
	client.sendText("PUT http://wms/ HTTP/1.1\r\nContent-Length: 5\r\n\r\nlabel")
	server, _ = acceptRequest(t, first)
	server.sendText("HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
	requireStatus(t, client.input, http.StatusAccepted)
	return client, server, next
}

// undeliveredConn is an overlay connection whose server never confirms the end of its input.
type undeliveredConn struct{ *net.TCPConn }

func (undeliveredConn) GetStatus() endpoint.Status { return endpoint.Status{} }

func TestHTTPProxyPassesLossOfUploadBeforeEOFOrTunnel(t *testing.T) {
	const upgrade = "Connection: upgrade\r\nUpgrade: echo\r\n\r\n"
	for name, exchange := range map[string]struct{ request, response string }{
		"tunnel":    {"CONNECT printers:80 HTTP/1.1\r\n\r\n", ""},
		"upgrade":   {"GET http://printers/ HTTP/1.1\r\n" + upgrade, "HTTP/1.1 101 Switching Protocols\r\n" + upgrade},
		"until EOF": {"GET http://printers/ HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\nbody"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, server, next := startEarlyResponse(t, func(conn *net.TCPConn) net.Conn { return undeliveredConn{conn} })
			if client.sendText(exchange.request); exchange.response != "" {
				nextServer, _ := acceptRequest(t, next)
				nextServer.sendText(exchange.response)
				nextServer.endOutput(false)
			}
			time.Sleep(lateResetTimeout + 2*uploadPollInterval)
			relay.Abort(server.conn)
			requireReset(t, client.input)
		})
	}
}

func TestHTTPProxyPassesLateResetToOlderClient(t *testing.T) {
	_, server, clientInput, serverInput := forwardRequest(t, "PUT http://wms/ HTTP/1.0\r\nContent-Length: 5\r\n\r\nlabel")
	fmt.Fprint(server, "HTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n")
	mustSucceed(io.ReadAll(serverInput))
	relay.Abort(server)
	requireReset(t, clientInput)
}

func TestHTTPProxyOutlastsServersThatHaveTheirUploads(t *testing.T) {
	t.Parallel()
	listener := listenLoopback(t)
	client := newTestPeer(t, dialHTTPProxy(t, map[string]net.Addr{"wms": listener.Addr()}))
	requireNoDelay := func(request, response string) {
		client.sendText(request)
		_ = listener.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout))
		server, _ := acceptRequest(t, listener)
		server.sendText(response)
		requireStatus(t, client.input, http.StatusNoContent)
	}
	// Each port has its own connection, which its server leaves open.
	for index := range maxReleasedServers + 2 {
		requireNoDelay(fmt.Sprintf("PUT http://wms:%d/ HTTP/1.1\r\nContent-Length: 5\r\n\r\nlabel", 81+index), "HTTP/1.1 204 No Content\r\n\r\n")
	}
	requireNoDelay("GET http://wms/ HTTP/1.1\r\nConnection: close\r\n\r\n", "HTTP/1.1 204 No Content\r\n\r\n")
	if _, err := io.ReadAll(client.input); err != nil {
		t.Errorf("error=%v, expected EOF", err)
	}
}

// stoppedHostConn is an overlay connection that its host resets after it has delivered status.DeliveredSize bytes.
type stoppedHostConn struct {
	net.Conn
	status endpoint.Status
	closed chan<- struct{}
}

func (c stoppedHostConn) GetStatus() endpoint.Status { return c.status }

func (c stoppedHostConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if err != nil {
		err = fmt.Errorf("%w: %w", stream.ErrReset, &apierror.Error{Code: apierror.Conflict, Reason: apiv1.ErrorReason_ERROR_REASON_STOPPED_AFTER_DELIVERY})
	}
	return size, err
}

func (c stoppedHostConn) Close() error {
	c.closed <- struct{}{}
	return c.Conn.Close()
}

func TestHTTPProxyKeepsClientWhenHostStopsAfterDelivery(t *testing.T) {
	for _, deliveredSize := range []uint64{4, 5} {
		closed := make(chan struct{}, 8)
		client, server, next := startEarlyResponse(t, func(conn *net.TCPConn) net.Conn {
			return stoppedHostConn{conn, endpoint.Status{WrittenSize: 5, DeliveredSize: deliveredSize}, closed}
		})
		relay.Abort(server.conn)
		if <-closed; deliveredSize < 5 {
			requireReset(t, client.input)
			continue
		}
		client.sendText("GET http://printers/ HTTP/1.1\r\n\r\n")
		_ = next.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout))
		nextServer, _ := acceptRequest(t, next)
		nextServer.sendText("HTTP/1.1 204 No Content\r\n\r\n")
		requireStatus(t, client.input, http.StatusNoContent)
	}
}
