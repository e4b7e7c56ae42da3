package tunnel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

const (
	maxHeaderSize = 64 << 10
	// httpIdleTimeout ends a connection to a service between two requests.
	httpIdleTimeout = 90 * time.Second
	// continueTimeout is how long a service may take to answer Expect: 100-continue before it gets the body anyway.
	continueTimeout = time.Second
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
	return serveConnections(ctx, listener, MaxConnections, logger, func(ctx context.Context, incoming net.Conn, touch func()) net.Conn {
		session := &httpSession{ctx: ctx, incoming: incoming, touch: touch, getTable: getTable, dial: dial, logger: logger}
		session.serve()
		return session.joined
	})
}

// httpSession serves one client's connection. No other client shares its connections to services.
type httpSession struct {
	ctx       context.Context
	incoming  net.Conn
	touch     func()
	getTable  TableFunc
	dial      DialFunc
	logger    *slog.Logger
	errorLog  *log.Logger
	transport *http.Transport
	// joined is set once the rest of incoming belongs to that connection.
	joined net.Conn
}

// serve returns once the connection is closed or joined, and its last handler has returned.
func (s *httpSession) serve() {
	s.transport = &http.Transport{
		DialContext: s.dialForRequest, DisableCompression: true, IdleConnTimeout: httpIdleTimeout, MaxIdleConns: 4, ExpectContinueTimeout: continueTimeout,
	}
	defer s.transport.CloseIdleConnections()
	s.errorLog = slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug)
	listener := &singleListener{conn: s.incoming, ended: make(chan struct{})}
	var handlers sync.WaitGroup
	defer handlers.Wait()
	server := http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			handlers.Add(1)
			defer handlers.Done()
			s.handleRequest(writer, request)
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed || state == http.StateHijacked {
				close(listener.ended)
			}
		},
		BaseContext:       func(net.Listener) context.Context { return s.ctx },
		ReadHeaderTimeout: requestTimeout, MaxHeaderBytes: maxHeaderSize, ErrorLog: s.errorLog, DisableGeneralOptionsHandler: true,
	}
	_ = server.Serve(listener)
}

func (s *httpSession) handleRequest(writer http.ResponseWriter, request *http.Request) {
	switch {
	case request.Method == http.MethodConnect:
		s.handleConnect(writer, request)
	case request.URL.Scheme != "http" || request.URL.Host == "":
		// A web page can make a browser send a path to this port, but no absolute URL.
		cause := fmt.Errorf("target=%.256q, expected an absolute http:// URL or CONNECT: configure this address as the client's HTTP proxy", request.RequestURI)
		s.refuseRequest(writer, statusError{cause, http.StatusBadRequest})
	default:
		s.forwardRequest(writer, request)
	}
}

func (s *httpSession) handleConnect(writer http.ResponseWriter, request *http.Request) {
	// The request's own context ends at the client's half-close.
	outgoing, err := s.dialHost(s.ctx, request.URL.Host)
	if err != nil {
		// What the client has sent after its request is not another request.
		writer.Header().Set("Connection", "close")
		s.refuseRequest(writer, err)
		return
	}
	s.joinConnections(writer, strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), outgoing)
}

// joinConnections sends reply to the client, and leaves the rest of both directions to a pipe.
func (s *httpSession) joinConnections(writer http.ResponseWriter, reply io.Reader, outgoing net.Conn) {
	incoming, buffer, err := http.NewResponseController(writer).Hijack()
	if err == nil {
		relay.SetResetOnClose(incoming, true)
		_, err = io.Copy(incoming, reply)
	}
	if err == nil {
		_, err = io.CopyN(outgoing, buffer, int64(buffer.Reader.Buffered()))
	}
	if err != nil {
		relay.Abort(outgoing)
		relay.Abort(s.incoming)
		return
	}
	s.joined = outgoing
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

func (s *httpSession) refuseRequest(writer http.ResponseWriter, err error) {
	s.logger.Warn("HTTP proxy request failed", "client", s.incoming.RemoteAddr().String(), "error", err)
	status := http.StatusBadGateway
	if failure, hasStatus := errors.AsType[statusError](err); hasStatus {
		status = failure.status
	}
	http.Error(writer, "holdfast: "+err.Error(), status)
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
