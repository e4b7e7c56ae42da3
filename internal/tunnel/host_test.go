package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// fakeListener stands for a bound service with a TCP listener.
type fakeListener struct {
	net.Listener
	closed       context.Context
	notifyClosed context.CancelFunc
	// health receives each SetHealthy.
	health chan bool
}

func (l fakeListener) SetHealthy(isHealthy bool) { l.health <- isHealthy }

func (l fakeListener) Accept() (relay.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return fakeConn{conn.(*net.TCPConn)}, nil
}

func (l fakeListener) Close() error {
	defer l.notifyClosed()
	return l.Listener.Close()
}

type fakeConn struct{ *net.TCPConn }

func (fakeConn) Network() string          { return address.TCP }
func (fakeConn) Destination() string      { return "" }
func (fakeConn) PeerName() string         { return "scanner" }
func (fakeConn) PeerAttributes() []string { return nil }
func (fakeConn) Confirm() error           { return nil }
func (c fakeConn) Reject(error) error     { return c.Close() }
func (fakeConn) Done() <-chan struct{}    { return nil }

// newEchoService returns a service and the listener of each of its binds.
func newEchoService(t *testing.T, options relay.Options) (HostedService, <-chan fakeListener) {
	options.Target = startEchoServer(t).Addr().String()
	listeners := make(chan fakeListener, 2)
	return HostedService{Streams: mustSucceed(relay.NewBackend(options)), Listen: func(context.Context, bool) (Listener, error) {
		listener := fakeListener{Listener: mustSucceed(net.Listen("tcp", "127.0.0.1:0")), health: make(chan bool, 16)}
		listener.closed, listener.notifyClosed = context.WithCancel(context.Background())
		listeners <- listener
		return listener, nil
	}}, listeners
}

func startHost(ctx context.Context, drainTimeout time.Duration, services ...HostedService) <-chan error {
	result := make(chan error, 1)
	go func() { result <- Host(ctx, services, drainTimeout, discardLogger) }()
	return result
}

func TestHostWithdrawsUnhealthyTargetAndKeepsOpenConnections(t *testing.T) {
	var isUnhealthy atomic.Bool
	healthServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if isUnhealthy.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer healthServer.Close()
	service, listeners := newEchoService(t, relay.Options{HealthURL: healthServer.URL, HealthInterval: 10 * time.Millisecond})
	startHost(t.Context(), 0, service)

	listener := <-listeners
	conn := dialAddress(t, listener.Addr())
	requireEcho(t, conn)
	isUnhealthy.Store(true)
	for <-listener.health {
	}
	requireEcho(t, conn)
	isUnhealthy.Store(false)
	if !<-listener.health || len(listeners) != 0 || listener.closed.Err() != nil {
		t.Fatal("Host did not return the same listener to health")
	}
	requireEcho(t, dialAddress(t, listener.Addr()))
}

func TestHostDrainsUntilLastConnectionEnds(t *testing.T) {
	service, listeners := newEchoService(t, relay.Options{})
	ctx, terminate := context.WithCancel(t.Context())
	result := startHost(ctx, time.Hour, service)
	listener := <-listeners
	conn := dialAddress(t, listener.Addr())
	requireEcho(t, conn)
	terminate()
	<-listener.closed.Done()
	requireEcho(t, conn)
	if len(result) != 0 {
		t.Fatal("Host returned while a connection was open")
	}
	conn.Close()
	if err := <-result; err != nil {
		t.Errorf("Host = %v, expected nil", err)
	}
}

func TestHostResetsConnectionsAfterDrainTimeout(t *testing.T) {
	service, listeners := newEchoService(t, relay.Options{})
	ctx, terminate := context.WithCancel(t.Context())
	result := startHost(ctx, 10*time.Millisecond, service)
	conn := dialAddress(t, (<-listeners).Addr())
	requireEcho(t, conn)
	terminate()
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("ReadAll error = %v, expected ECONNRESET", err)
	}
	if err := <-result; err != nil {
		t.Errorf("Host = %v, expected nil", err)
	}
}

func TestHostFailsOnlyWhenNoServiceCanBeBound(t *testing.T) {
	working, listeners := newEchoService(t, relay.Options{})
	attempts := make(chan struct{}, 16)
	denied := HostedService{Streams: working.Streams, Listen: func(context.Context, bool) (Listener, error) {
		attempts <- struct{}{}
		return nil, apierror.PermissionDenied
	}}
	startHost(t.Context(), 0, denied, working)
	<-attempts
	<-attempts
	requireEcho(t, dialAddress(t, (<-listeners).Addr()))
	if err := <-startHost(t.Context(), 0, denied, denied); !errors.Is(err, apierror.PermissionDenied) {
		t.Errorf("Host = %v, expected PERMISSION_DENIED", err)
	}
}
