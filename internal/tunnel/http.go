package tunnel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

const (
	maxHeaderSize = 64 << 10
	// httpIdleTimeout ends a connection to a service between two requests.
	httpIdleTimeout = 90 * time.Second
)

var httpStatuses = map[connectFailure]int{
	failureRefused: http.StatusBadGateway, failureNoList: http.StatusServiceUnavailable, failureUncoveredAddress: http.StatusForbidden,
	failureDenied: http.StatusForbidden, failureUnreachable: http.StatusBadGateway,
}

// statusError is a failure with the status that the client gets.
type statusError struct {
	error
	status int
}

// ServeHTTP is ServeSOCKS5 for the CONNECT requests and absolute http URLs of HTTP/1.
func ServeHTTP(ctx context.Context, listener net.Listener, getTable TableFunc, dial DialFunc, logger *slog.Logger) error {
	return serveConnections(ctx, listener, MaxConnections, func(ctx context.Context, incoming net.Conn, touch func()) {
		(&httpSession{ctx: ctx, incoming: incoming, touch: touch, getTable: getTable, dial: dial, logger: logger}).serve()
	})
}

// httpSession serves one client's connection. No other client shares its connections to services.
type httpSession struct {
	ctx      context.Context
	incoming net.Conn
	touch    func()
	getTable TableFunc
	dial     DialFunc
	logger   *slog.Logger
}

// serve returns once the connection is closed, and its last handler has returned.
func (s *httpSession) serve() {
	transport := &http.Transport{DialContext: s.dialForRequest, DisableCompression: true, IdleConnTimeout: httpIdleTimeout, MaxIdleConns: 4}
	defer transport.CloseIdleConnections()
	errorLog := slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug)
	forwarder := &httputil.ReverseProxy{Rewrite: keepRequest, Transport: transport, FlushInterval: -1, ErrorHandler: s.refuseRequest, ErrorLog: errorLog}
	listener := &singleListener{conn: s.incoming, ended: make(chan struct{})}
	var handlers sync.WaitGroup
	defer handlers.Wait()
	server := http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			handlers.Add(1)
			defer handlers.Done()
			s.handleRequest(writer, request, forwarder)
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed || state == http.StateHijacked {
				close(listener.ended)
			}
		},
		BaseContext:       func(net.Listener) context.Context { return s.ctx },
		ReadHeaderTimeout: requestTimeout, MaxHeaderBytes: maxHeaderSize, ErrorLog: errorLog, DisableGeneralOptionsHandler: true,
	}
	_ = server.Serve(listener)
}

func (s *httpSession) handleRequest(writer http.ResponseWriter, request *http.Request, forwarder http.Handler) {
	switch {
	case request.Method == http.MethodConnect:
		s.handleConnect(writer, request)
	case request.URL.Scheme != "http" || request.URL.Host == "":
		// A web page can make a browser send a path to this port, but no absolute URL.
		cause := fmt.Errorf("target=%.256q, expected an absolute http:// URL or CONNECT: configure this address as the client's HTTP proxy", request.RequestURI)
		s.refuseRequest(writer, request, statusError{cause, http.StatusBadRequest})
	default:
		s.touch()
		_ = http.NewResponseController(writer).EnableFullDuplex()
		// Otherwise the server guesses a type that the service did not send.
		writer.Header()["Content-Type"] = nil
		// A response that ends with its connection must not look complete if forwarder panics to abandon it.
		relay.SetResetOnClose(s.incoming, true)
		forwarder.ServeHTTP(writer, request)
		relay.SetResetOnClose(s.incoming, false)
	}
}

// keepRequest restores what ReverseProxy removes for the sake of a server that trusts it.
func keepRequest(request *httputil.ProxyRequest) {
	request.Out.URL.RawQuery = request.In.URL.RawQuery
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		if values, isPresent := request.In.Header[name]; isPresent {
			request.Out.Header[name] = values
		}
	}
}

func (s *httpSession) handleConnect(writer http.ResponseWriter, request *http.Request) {
	// The request's own context ends at the client's half-close.
	outgoing, err := s.dialHost(s.ctx, request.URL.Host)
	if err != nil {
		// What the client has sent after its request is not another request.
		writer.Header().Set("Connection", "close")
		s.refuseRequest(writer, request, err)
		return
	}
	incoming, buffer, err := http.NewResponseController(writer).Hijack()
	if err == nil {
		relay.SetResetOnClose(incoming, true)
		_, err = io.WriteString(incoming, "HTTP/1.1 200 OK\r\n\r\n")
	}
	if err == nil {
		_, err = io.CopyN(outgoing, buffer, int64(buffer.Reader.Buffered()))
	}
	if err != nil {
		relay.Abort(outgoing)
		relay.Abort(s.incoming)
		return
	}
	PipeWithActivity(s.ctx, incoming, outgoing, s.touch, s.logger)
}

func (s *httpSession) dialHost(ctx context.Context, hostPort string) (net.Conn, error) {
	host, portText, splitError := net.SplitHostPort(hostPort)
	port, portError := strconv.ParseUint(portText, 10, 16)
	if errors.Join(splitError, portError) != nil || host == "" {
		return nil, statusError{fmt.Errorf("target=%.256q, expected HOST:PORT", hostPort), http.StatusBadRequest}
	}
	request := connectRequest{name: host, port: uint16(port)}
	if ip, err := netip.ParseAddr(host); err == nil {
		request.name, request.ip = "", ip.Unmap()
	}
	conn, failure, err := request.dial(ctx, getClientAddress(s.incoming), s.getTable, s.dial, s.logger)
	if err != nil {
		return nil, statusError{err, httpStatuses[failure]}
	}
	return conn, nil
}

func (s *httpSession) dialForRequest(ctx context.Context, _, hostPort string) (net.Conn, error) {
	conn, err := s.dialHost(ctx, hostPort)
	if err != nil {
		return nil, err
	}
	return forwardingConn{conn, s.touch}, nil
}

func (s *httpSession) refuseRequest(writer http.ResponseWriter, _ *http.Request, err error) {
	s.logger.Warn("HTTP proxy request failed", "client", s.incoming.RemoteAddr().String(), "error", err)
	status := http.StatusBadGateway
	if failure, hasStatus := errors.AsType[statusError](err); hasStatus {
		status = failure.status
	}
	http.Error(writer, "holdfast: "+err.Error(), status)
}

// forwardingConn carries the requests that the proxy itself sends to a service.
type forwardingConn struct {
	net.Conn
	touch func()
}

func (c forwardingConn) Read(buffer []byte) (int, error) {
	defer c.touch()
	return c.Conn.Read(buffer)
}

func (c forwardingConn) Write(data []byte) (int, error) {
	defer c.touch()
	return c.Conn.Write(data)
}

// Close acknowledges the responses that were read, because in HTTP the proxy is their recipient.
func (c forwardingConn) Close() error {
	if relayed, isRelayed := c.Conn.(interface{ Acknowledge() }); isRelayed {
		relayed.Acknowledge()
	}
	return c.Conn.Close()
}

// singleListener gives an http.Server one connection, and ends that server with it.
type singleListener struct {
	conn       net.Conn
	isAccepted bool
	ended      chan struct{}
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		<-l.ended
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.conn, nil
}

func (l *singleListener) Close() error { return nil }

func (l *singleListener) Addr() net.Addr { return l.conn.LocalAddr() }
