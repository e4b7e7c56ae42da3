package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/adminapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	// maxAnonymousConnections bounds the HTTP connections with no valid client certificate,
	// and anonymousDivisor their share of the file descriptors.
	maxAnonymousConnections = 2048
	anonymousDivisor        = 4
	maxHeaderSize           = 16<<10 + oidc.MaxTokenSize
	maxStreamsPerConnection = 2048
	// transferTimeout bounds the reading of one request, and a stall while writing a reply.
	transferTimeout = 30 * time.Second
	idleTimeout     = 90 * time.Second
)

var protocols = []string{protocol.Control, protocol.Peer, pki.ProtocolHTTP2, pki.ProtocolHTTP1}

// serveHTTP serves listener until the controller closes.
func (c *Controller) serveHTTP(listener net.Listener, server *http.Server) {
	server.ReadHeaderTimeout, server.ReadTimeout, server.IdleTimeout = transport.HandshakeTimeout, transferTimeout, idleTimeout
	server.MaxHeaderBytes = maxHeaderSize
	server.ErrorLog = slog.NewLogLogger(c.options.Logger.Handler(), slog.LevelDebug)
	c.closers = append(c.closers, func() { _ = server.Close() })
	c.workers.Go(func() { _ = server.Serve(listener) })
}

// startListener opens the controller's one address. Until finishStartup it accepts only routers.
func (c *Controller) startListener() error {
	credentials, err := c.renewChain(c.credentials.Load(), nil, c.options.Clock.Wall())
	if err != nil {
		return err
	}
	c.credentials.Store(credentials)
	if c.listener, err = c.options.Network.Listen(c.options.Config.ListenAddress); err != nil {
		return fmt.Errorf("listen on %s: %w", c.options.Config.ListenAddress, err)
	}
	c.closers = append(c.closers, func() { _ = c.listener.Close() })
	startupTLS := credentials.ServerTLS(protocol.Control)
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			switch hasStarted := c.startup.hasEnded(); {
			case !hasStarted && slices.Contains(hello.SupportedProtos, protocol.Control):
				return startupTLS, nil
			case !hasStarted:
				// An alert would tell a client that it is refused, and not that it should try another controller.
				_ = hello.Conn.Close()
				return nil, net.ErrClosed
			case c.api.Mismatches.Observe(hello.Conn.RemoteAddr(), hello.SupportedProtos):
				return c.credentials.Load().ServerTLS(hello.SupportedProtos[0]), nil
			}
			return c.serverTLS.Load(), nil
		},
	}
	c.workers.Go(func() { c.startup.countTicks(c.lifetime) })
	c.workers.Go(func() {
		listener := transport.LogAcceptErrors(transport.KeepHeadroom(c.listener), c.options.Logger)
		transport.ServeTLS(listener, transport.LogVersionMismatches(config, c.options.Logger), c.serveConnection)
	})
	return nil
}

// finishStartup opens the listener to peers and API clients.
func (c *Controller) finishStartup() error {
	initial := c.credentials.Load()
	if err := c.refreshCredentials(); err != nil {
		return err
	}
	c.httpConns = &handoffListener{
		address: c.listener.Addr(), conns: make(chan callerConn), closed: make(chan struct{}), anonymous: map[net.Conn]struct{}{},
	}
	c.apiServer = &http.Server{
		Handler: c.api.NewHandler(),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamsPerConnection, SendPingTimeout: transferTimeout, WriteByteTimeout: transferTimeout,
		},
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return adminapi.WithCaller(ctx, c.httpConns.lastCaller)
		},
		ConnState: c.httpConns.observeState,
	}
	c.serveHTTP(c.httpConns, c.apiServer)
	// The listener closes before what serves its connections.
	c.closers = append(c.closers, func() { _ = c.listener.Close() })
	c.startup.finish(c.node, hasSameCertificates(initial, c.credentials.Load()))
	return nil
}

// serveConnection splits the connections by ALPN.
func (c *Controller) serveConnection(conn *tls.Conn) {
	switch negotiated := conn.ConnectionState().NegotiatedProtocol; {
	case negotiated == protocol.Control:
		isEarly, greeting := !c.startup.hasEnded(), routerapi.ReadGreeting(conn)
		if isEarly && !c.startup.holdGreeting(c.lifetime, greeting) {
			greeting.Close()
			return
		}
		defer c.routerPeers.Watch(conn.ConnectionState(), greeting.Close)()
		c.serveRouter(greeting)
	case adminapi.IsOtherControlProtocol(negotiated):
		if peer, err := pki.ReadPeer(conn.ConnectionState()); err == nil && peer.Role == pki.RoleRouter && c.api.ObservePeer(peer) {
			c.recorder.devices.RecordRefusal(presence.Holder{Role: peer.Role, ID: peer.ID}, negotiated)
		}
		_ = conn.Close()
	case negotiated == protocol.Peer:
		c.node.HandleConn(conn)
	default:
		c.serveClient(conn)
	}
}

// serveClient verifies the certificate of an HTTP client, and passes its connection to the API.
func (c *Controller) serveClient(conn *tls.Conn) {
	isReady, verifier := c.Lease().Ready, &clientVerifier{controller: c, conn: conn}
	peer, err := verifier.verifyPeer()
	if errors.Is(err, pki.ErrUntrusted) && !isReady {
		// The roots may be old, and a denial would keep the client from asking another controller.
		_ = conn.NetConn().Close()
		return
	}
	c.httpConns.handOff(conn, adminapi.Caller{Peer: peer, Err: err, Recheck: verifier.recheckPeer})
}

// startMetricsListener uses the real network, like the local socket.
func (c *Controller) startMetricsListener(handler http.Handler) error {
	if c.options.Config.MetricsAddress == "" {
		return nil
	}
	listener, err := net.Listen("tcp", c.options.Config.MetricsAddress)
	if err != nil {
		return fmt.Errorf("listen for metrics: %w", err)
	}
	c.metricsAddress = listener.Addr().String()
	c.serveHTTP(transport.LimitConnections(listener), &http.Server{Handler: handler, WriteTimeout: transferTimeout})
	return nil
}

func (c *Controller) startLocalSocket() error {
	// An injected FS may have no real directory to hold a socket.
	if info, _ := os.Stat(c.options.Config.DataDirectory); info == nil {
		return nil
	}
	listener, err := apicodec.ListenLocalSocket(c.options.Config.DataDirectory)
	if err != nil {
		return fmt.Errorf("listen on the local socket: %w", err)
	}
	c.serveHTTP(listener, &http.Server{Handler: c.api.NewLocalHandler()})
	return nil
}

type callerConn struct {
	conn   *tls.Conn
	caller adminapi.Caller
}

// handoffListener passes completed handshakes to an http.Server.
type handoffListener struct {
	address   net.Addr
	conns     chan callerConn
	closed    chan struct{}
	closeOnce sync.Once
	// lastCaller belongs to the last accepted connection. http.Server calls
	// Accept and ConnContext alternately, in one goroutine.
	lastCaller adminapi.Caller

	// mutex is a leaf in every lock order.
	mutex     sync.Mutex
	anonymous map[net.Conn]struct{}
}

func (l *handoffListener) handOff(conn *tls.Conn, caller adminapi.Caller) {
	if caller.Err != nil {
		l.admitAnonymous(conn)
	}
	select {
	case l.conns <- callerConn{conn, caller}:
	case <-l.closed:
		_ = conn.NetConn().Close()
	}
}

// admitAnonymous evicts an arbitrary connection at the limit. Refusing the new
// one would let idle connections lock out enrollments and health checks.
func (l *handoffListener) admitAnonymous(conn *tls.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := resources.ComputeDescriptorShare(maxAnonymousConnections, anonymousDivisor)
	for evicted := range l.anonymous {
		if len(l.anonymous) < limit {
			break
		}
		delete(l.anonymous, evicted)
		_ = evicted.(*tls.Conn).NetConn().Close()
	}
	l.anonymous[conn] = struct{}{}
}

func (l *handoffListener) observeState(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.anonymous, conn)
	}
}

func (l *handoffListener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.conns:
		l.lastCaller = accepted.caller
		return accepted.conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *handoffListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *handoffListener) Addr() net.Addr { return l.address }
