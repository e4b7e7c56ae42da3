package tunnel

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// httpIdleTimeout ends a connection to a service between two requests.
const httpIdleTimeout = 90 * time.Second

var httpStatuses = map[connectFailure]int{
	failureRefused: http.StatusBadGateway, failureNoList: http.StatusServiceUnavailable, failureUncoveredAddress: http.StatusForbidden,
	failureDenied: http.StatusForbidden, failureUnreachable: http.StatusBadGateway,
}

// statusError is a failure with the status that the client gets.
type statusError struct {
	error
	status int
}

// ServeHTTP is ServeSOCKS5 for the CONNECT requests and absolute http URLs of HTTP/1. See journal/http-proxy.md.
//
// It reads a request only where the previous one's body has ended, sends each at most once, and answers in place of
// a server only if that has sent no final header. It passes on each EOF and each reset that interrupts an exchange.
func ServeHTTP(ctx context.Context, listener net.Listener, getTable TableFunc, dial DialFunc, logger *slog.Logger) error {
	return serveConnections(ctx, listener, MaxConnections, logger, func(ctx context.Context, incoming net.Conn, touch func()) net.Conn {
		client := relay.NewMonitoredConn(incoming)
		session := &httpSession{
			ctx: ctx, client: client, requests: messageSource{Reader: bufio.NewReader(client)},
			released: newReleasedServers(), touch: touch, getTable: getTable, dial: dial, logger: logger,
		}
		return session.serve()
	})
}

// sessionAction is what becomes of a client's connection after a request.
type sessionAction uint8

const (
	// actionContinue requires that both bodies have ended, and that a watch awaits the next request.
	actionContinue sessionAction = iota
	// actionClose delivers the output and an EOF.
	actionClose
	// actionDrainAndClose also discards the client's input for up to requestTimeout, so that no write fails before it has read a refusal.
	actionDrainAndClose
	actionAbort
	// actionDeliverAndAbort sends the reset once the client has the output.
	actionDeliverAndAbort
	// actionJoin leaves both connections to a pipe.
	actionJoin
)

// httpSession serves one client's connection. No other client shares its connections to services.
type httpSession struct {
	ctx      context.Context
	client   *relay.MonitoredConn
	requests messageSource
	// server is the connection of the last request, or nil.
	server   *serverConn
	released *releasedServers
	touch    func()
	getTable TableFunc
	dial     DialFunc
	logger   *slog.Logger
}

// serverConn is a connection to a service.
type serverConn struct {
	conn     net.Conn
	hostPort string
	// route is the result of findHeldRoute before the dial.
	route     address.Route
	responses messageSource
	// isReused is set once it has carried a complete exchange.
	isReused bool
	// hasUnconfirmedBody is set if its last request had a body. A response does not show that the server has read that.
	hasUnconfirmedBody bool
}

// closeOutput reports whether the server will read EOF. It may be repeated.
func (c *serverConn) closeOutput() bool {
	halfCloser, canHalfClose := c.conn.(interface{ CloseWrite() error })
	return canHalfClose && halfCloser.CloseWrite() == nil
}

// mayHaveLostUpload reports whether the connection has failed with an unconfirmed body. It requires that the watch has ended.
func (c *serverConn) mayHaveLostUpload() bool {
	err := c.responses.watchError
	return c.hasUnconfirmedBody && err != nil && !relay.IsEOF(err) && !relay.IsResetAfterDelivery(c.conn, err)
}

// serve has the result of a connectFunc.
func (s *httpSession) serve() net.Conn {
	_ = s.client.SetReadDeadline(time.Now().Add(requestTimeout))
	s.requests.watchForMessage()
	action := actionContinue
	for action == actionContinue {
		action = s.serveRequest()
	}
	if action == actionJoin {
		s.released.deliveries.Wait()
		return s.server.conn
	}
	s.closeClient(action)
	return nil
}

// closeClient discards the client's input meanwhile, because a client may read only after it has written its next request.
func (s *httpSession) closeClient(action sessionAction) {
	var discarder sync.WaitGroup
	discarder.Go(func() {
		_ = s.requests.awaitWatch()
		_, _ = io.Copy(io.Discard, s.client)
	})
	defer discarder.Wait()
	defer s.client.Close()
	if s.server != nil {
		s.released.startRelease(s.ctx, s.server, s.client, action == actionClose)
		s.server = nil
	}
	if (action == actionClose || action == actionDrainAndClose) && !s.released.awaitUploads() {
		action = actionDeliverAndAbort
	}
	if action == actionClose || action == actionDrainAndClose {
		_ = s.client.CloseWrite()
	}
	if action != actionAbort {
		// A closed socket answers input with RST, and drops its queue.
		s.client.AwaitDelivery()
	}
	s.released.deliveries.Wait()
	switch action {
	case actionAbort, actionDeliverAndAbort:
		relay.Abort(s.client.Conn)
	case actionDrainAndClose:
		_ = s.client.SetReadDeadline(time.Now().Add(requestTimeout))
		discarder.Wait()
	}
}

func (s *httpSession) serveRequest() sessionAction {
	request, err := s.awaitRequest()
	if _, isMalformed := errors.AsType[statusError](err); isMalformed {
		return s.refuseAndClose(err)
	} else if relay.IsEOF(err) {
		return actionClose
	} else if errors.Is(err, errUploadInterrupted) {
		return actionDeliverAndAbort
	} else if err != nil {
		return actionAbort
	}
	if request.method == http.MethodConnect {
		return s.serveConnect(request)
	}
	s.touch()
	hostPort, header, err := request.encodeForServer()
	if err == nil {
		err = s.connectServer(hostPort)
	}
	if err != nil {
		return s.refuseRequest(request, err)
	}
	return runExchange(s, request, header)
}

// awaitRequest meanwhile releases a server that ends its connection, or that has been idle for httpIdleTimeout.
// It returns errUploadInterrupted if any server has reset its connection with an unconfirmed body.
func (s *httpSession) awaitRequest() (*httpRequest, error) {
	for isWaiting := true; isWaiting; {
		var serverEnded <-chan struct{}
		var idleTimeout <-chan time.Time
		if s.server != nil {
			serverEnded, idleTimeout = s.server.responses.watchEnded, time.After(httpIdleTimeout)
		}
		select {
		case <-s.requests.watchEnded:
			isWaiting = false
		case <-s.released.uploadLost:
			return nil, errUploadInterrupted
		case <-serverEnded:
			s.releaseServer()
		case <-idleTimeout:
			s.releaseServer()
		}
	}
	if err := s.requests.awaitWatch(); err != nil {
		return nil, err
	}
	_ = s.client.SetReadDeadline(time.Now().Add(requestTimeout))
	defer s.client.SetReadDeadline(time.Time{}) //nolint:errcheck // The next read reports a closed socket.
	return readRequest(s.requests.Reader)
}

// releaseServer gives up the server's connection between two exchanges.
func (s *httpSession) releaseServer() {
	if s.server != nil {
		s.released.startRelease(s.ctx, s.server, s.client, false)
		s.server = nil
	}
}

// connectServer keeps the previous connection if that leads to the present service of hostPort, and its server has sent nothing since its response.
func (s *httpSession) connectServer(hostPort string) error {
	route := s.findHeldRoute(hostPort)
	isSameDestination := s.server != nil && s.server.hostPort == hostPort && s.server.route == route
	if isSameDestination && !isClosed(s.server.responses.watchEnded) {
		return nil
	}
	s.releaseServer()
	conn, err := s.dialHost(hostPort)
	if err == nil {
		s.server = &serverConn{conn: conn, hostPort: hostPort, route: route, responses: messageSource{Reader: bufio.NewReader(conn)}}
		s.server.responses.watchForMessage()
	}
	return err
}

func (s *httpSession) serveConnect(request *httpRequest) sessionAction {
	// A pipe cannot report the loss of an earlier upload.
	if s.releaseServer(); !s.released.awaitUploads() {
		return actionDeliverAndAbort
	}
	conn, err := s.dialHost(request.target)
	if err != nil {
		// What the client has sent after its request is not another request.
		return s.refuseAndClose(err)
	}
	s.server = &serverConn{conn: conn}
	return s.joinConnections("HTTP/1.1 200 OK\r\n\r\n")
}

// joinConnections sends reply to the client, and the client's buffered data to the server. No watch may be running.
func (s *httpSession) joinConnections(reply string) sessionAction {
	_, err := io.WriteString(s.client, reply)
	if buffered := peekBuffered(s.requests.Reader); err == nil && len(buffered) > 0 {
		_, err = s.server.conn.Write(buffered)
	}
	if err != nil {
		relay.Abort(s.server.conn)
		s.server = nil
		return actionAbort
	}
	return actionJoin
}

func parseConnectRequest(hostPort string) (connectRequest, error) {
	host, portText, splitError := net.SplitHostPort(hostPort)
	port, portError := strconv.ParseUint(portText, 10, 16)
	if errors.Join(splitError, portError) != nil || host == "" {
		return connectRequest{}, newSyntaxError("target=%.256q, expected HOST:PORT", hostPort)
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return connectRequest{ip: ip.Unmap(), port: uint16(port)}, nil
	}
	return connectRequest{name: host, port: uint16(port)}, nil
}

// findHeldRoute looks hostPort up without waiting for a list of services. It returns the zero value if no one service covers it.
func (s *httpSession) findHeldRoute(hostPort string) (route address.Route) {
	ended, cancel := context.WithCancel(s.ctx)
	cancel()
	if request, err := parseConnectRequest(hostPort); err == nil {
		table, _ := s.getTable(ended, false)
		route, _ = request.findRoute(table)
	}
	return route
}

func (s *httpSession) dialHost(hostPort string) (net.Conn, error) {
	request, err := parseConnectRequest(hostPort)
	if err != nil {
		return nil, err
	}
	conn, failure, err := request.dial(s.ctx, getClientAddress(s.client), s.getTable, s.dial, s.logger)
	if err != nil {
		return nil, statusError{err, httpStatuses[failure]}
	}
	return conn, nil
}

// refuseRequest answers a request whose body is unread, and discards that body.
func (s *httpSession) refuseRequest(request *httpRequest, cause error) sessionAction {
	s.releaseServer()
	// A client that awaits 100 Continue may or may not send the body.
	isPersistent := request.isPersistent() && !request.expectsContinue()
	if s.writeRefusal(request, cause, isPersistent) != nil {
		return actionAbort
	}
	if !isPersistent || copyBody(bufio.NewWriter(io.Discard), s.requests.Reader, request.bodySize) != nil {
		return actionDrainAndClose
	}
	s.requests.watchForMessage()
	return actionContinue
}

// refuseAndClose answers a request after which no other can be found.
func (s *httpSession) refuseAndClose(cause error) sessionAction {
	if s.writeRefusal(&httpRequest{}, cause, false) != nil {
		return actionAbort
	}
	return actionDrainAndClose
}

func (s *httpSession) writeRefusal(request *httpRequest, cause error, isPersistent bool) error {
	if s.ctx.Err() != nil {
		return s.ctx.Err()
	}
	s.logger.Warn("HTTP proxy request failed", "client", s.client.RemoteAddr().String(), "error", cause)
	response := httpResponse{status: http.StatusBadGateway}
	if failure, hasStatus := errors.AsType[statusError](cause); hasStatus {
		response.status = failure.status
	}
	response.reason = http.StatusText(response.status)
	body := fmt.Sprintf("holdfast: %v\n", cause)
	fields := headerFields{
		{"Content-Type", "text/plain; charset=utf-8"}, {"X-Content-Type-Options", "nosniff"}, {"Content-Length", strconv.Itoa(len(body))},
	}
	if request.method == http.MethodHead {
		body = ""
	}
	_, err := io.WriteString(s.client, response.encode(fields.appendConnection(request.version, isPersistent))+body)
	return err
}
