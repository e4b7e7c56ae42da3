package relay

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	proxyproto "github.com/pires/go-proxyproto"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// fakeConn is one end of a net.Pipe, which keeps the boundaries of writes.
type fakeConn struct {
	net.Conn
	network, destination, caller string
	answers                      chan error
	reset                        chan struct{}
}

func (c *fakeConn) Network() string          { return c.network }
func (c *fakeConn) Destination() string      { return c.destination }
func (c *fakeConn) PeerName() string         { return c.caller }
func (c *fakeConn) PeerAttributes() []string { return []string{"scanner", "site-12"} }
func (c *fakeConn) Done() <-chan struct{}    { return c.reset }
func (c *fakeConn) Confirm() error           { return c.Reject(nil) }

func (c *fakeConn) Watch(notify func(*transport.Batch, bool)) { watchReset(c.reset, notify) }

// watchReset is Watch for a connection whose reads block. reset may be nil.
func watchReset(reset <-chan struct{}, notify func(*transport.Batch, bool)) {
	if notify(nil, false); reset != nil {
		go func() {
			<-reset
			notify(nil, true)
		}()
	}
}

// runServe returns the result of Serve.
func runServe(ctx context.Context, backend *Backend, client Conn) error {
	result := make(chan error, 1)
	backend.Serve(ctx, client, func(err error) { result <- err })
	return <-result
}

func (c *fakeConn) Reject(cause error) error {
	c.answers <- cause
	return nil
}

// dialBackend returns the client's end and the backend's answer.
func dialBackend(t *testing.T, backend *Backend, incoming *fakeConn) (net.Conn, error) {
	var client net.Conn
	client, incoming.Conn = net.Pipe()
	incoming.answers = make(chan error, 1)
	var serving sync.WaitGroup
	// A flow reads net.DefaultResolver, which a later test may replace.
	t.Cleanup(func() {
		if client.Close(); incoming.network == "udp" {
			serving.Wait()
		}
	})
	_ = client.SetDeadline(time.Now().Add(20 * time.Second))
	serving.Go(func() { _ = runServe(t.Context(), backend, incoming) })
	return client, <-incoming.answers
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireCallerHeader(t *testing.T, reader *bufio.Reader) {
	t.Helper()
	header := mustSucceed(proxyproto.Read(reader))
	source, _, _ := header.IPs()
	actual := source.String()
	for _, field := range mustSucceed(header.TLVs()) {
		actual += fmt.Sprintf(" %x=%s", field.Type, field.Value)
	}
	if expected := "fd68:6f6c:6466:8802:613d:7cef:c028:413e e0=scanner-1 e1=scanner,site-12 e2=wms"; actual != expected {
		t.Errorf("header = %q, expected %q", actual, expected)
	}
}

func TestProxyHeaderPrecedesStream(t *testing.T) {
	listener := listenLoopback(t)
	backend := mustSucceed(NewBackend(Options{Service: "wms", Target: listener.Addr().String(), ProxyProtocol: true}))
	client := mustSucceed(dialBackend(t, backend, &fakeConn{network: "tcp", caller: "scanner-1"}))
	_, _ = client.Write([]byte("job"))
	client.Close()
	server := mustSucceed(listener.Accept())
	defer server.Close()
	reader := bufio.NewReader(server)
	requireCallerHeader(t, reader)
	if data, err := io.ReadAll(reader); err != nil || string(data) != "job" {
		t.Errorf("data = %q, %v; expected job", data, err)
	}
}

func TestDatagramsKeepBoundariesAndCarryProxyHeader(t *testing.T) {
	server := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0"))
	defer server.Close()
	_ = server.SetDeadline(time.Now().Add(20 * time.Second))
	backend := mustSucceed(NewBackend(Options{Service: "wms", Target: "udp://" + server.LocalAddr().String(), ProxyProtocol: true}))
	if _, err := dialBackend(t, backend, &fakeConn{network: "tcp"}); !errors.Is(err, apierror.Rejected) {
		t.Errorf("a TCP dial of a UDP target = %v, expected REJECTED", err)
	}
	client := mustSucceed(dialBackend(t, backend, &fakeConn{network: "udp", caller: "scanner-1"}))
	buffer := make([]byte, bufferSize)
	for _, size := range []int{1, 0, 9000} {
		_, _ = client.Write(make([]byte, size))
		byteCount, source, err := server.ReadFrom(buffer)
		if err != nil {
			t.Fatal(err)
		}
		reader := bufio.NewReader(bytes.NewReader(buffer[:byteCount]))
		requireCallerHeader(t, reader)
		_, _ = server.WriteTo(mustSucceed(io.ReadAll(reader)), source)
		if byteCount, err := client.Read(buffer); err != nil || byteCount != size {
			t.Errorf("Read = %d, %v; expected %d bytes", byteCount, err, size)
		}
	}
}

func TestForwardEnforcesCurrentRanges(t *testing.T) {
	allowed, other := listenLoopback(t), listenLoopback(t)
	var port atomic.Int64
	port.Store(int64(allowed.Addr().(*net.TCPAddr).Port))
	backend := mustSucceed(NewBackend(Options{Forward: true, GetRanges: func() ([]string, []string) {
		return []string{"127.0.0.1"}, []string{fmt.Sprintf("tcp/%d", port.Load())}
	}}))
	requireAnswer := func(listener net.Listener, expected error) net.Conn {
		t.Helper()
		client, err := dialBackend(t, backend, &fakeConn{network: "tcp", destination: listener.Addr().String()})
		if !errors.Is(err, expected) {
			t.Errorf("dial %s = %v, expected %v", listener.Addr(), err, expected)
		}
		return client
	}
	open := requireAnswer(allowed, nil)
	requireAnswer(other, apierror.PermissionDenied)
	port.Store(int64(other.Addr().(*net.TCPAddr).Port))
	requireAnswer(allowed, apierror.PermissionDenied)
	if _, err := io.ReadAll(open); err != nil {
		t.Errorf("ReadAll = %v, expected the end of a connection that the ranges no longer cover", err)
	}
	other.Close()
	requireAnswer(other, apierror.Rejected)
}

func TestResetReachesServerThatDoesNotRead(t *testing.T) {
	listener := listenLoopback(t)
	incoming := &fakeConn{network: "tcp", reset: make(chan struct{})}
	client := mustSucceed(dialBackend(t, mustSucceed(NewBackend(Options{Target: listener.Addr().String()})), incoming))
	server := mustSucceed(listener.Accept())
	defer server.Close()
	fillUntilBlocked(client)
	fillUntilBlocked(server)
	close(incoming.reset)
	requireWritesFail(t, server)
}

func TestOneCallerCannotTakeEveryConnection(t *testing.T) {
	backend := mustSucceed(NewBackend(Options{Target: listenLoopback(t).Addr().String()}))
	backend.admission.maxOpen = 9
	for index := range backend.admission.maxOpen {
		if _, err := dialBackend(t, backend, &fakeConn{network: "tcp", caller: "first"}); errors.Is(err, apierror.Overloaded) != (index >= 6) {
			t.Fatalf("dial %d = %v, expected OVERLOADED from dial 6 on", index, err)
		}
	}
	if _, err := dialBackend(t, backend, &fakeConn{network: "tcp", caller: "second"}); err != nil {
		t.Errorf("another caller's dial = %v, expected nil", err)
	}
}

func TestOneCallerCannotLeaveEveryPortInTimeWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := admission{maxOpen: 100, maxClosed: 10}
		countConnects := func(caller, target string) (count int) {
			for ; limits.admit(caller, target) == nil; count++ {
				limits.release(caller, target, closedPort{number: 40000})
			}
			return count
		}
		counts := []int{countConnects("first", "a:1"), countConnects("second", "a:1"), countConnects("first", "b:1")}
		time.Sleep(timeWaitDuration + time.Second)
		counts = append(counts, countConnects("first", "a:1"))
		if expected := []int{5, 3, 5, 5}; !slices.Equal(counts, expected) {
			t.Errorf("connects = %v, expected %v", counts, expected)
		}
	})
}

func watchHealth(t *testing.T, backend *Backend) <-chan error {
	reports := make(chan error, 16)
	go backend.WatchHealth(t.Context(), func(err error) { reports <- err })
	if err := <-reports; err != nil {
		t.Fatalf("first report = %v, expected nil", err)
	}
	return reports
}

func TestHealthCheckOpensNoConnectionAndFollowsTarget(t *testing.T) {
	if !hasHalfOpenProbe {
		t.Skip("this platform checks a target only after a failed connection")
	}
	listener := listenLoopback(t)
	reports := watchHealth(t, mustSucceed(NewBackend(Options{Target: listener.Addr().String(), HealthInterval: 50 * time.Millisecond})))
	_ = listener.(*net.TCPListener).SetDeadline(time.Now().Add(400 * time.Millisecond))
	if conn, err := listener.Accept(); err == nil {
		conn.Close()
		t.Fatal("the server accepted a health check")
	}
	listener.Close()
	if err := <-reports; !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("report = %v, expected ECONNREFUSED", err)
	}
	defer mustSucceed(net.Listen("tcp", listener.Addr().String())).Close()
	if err := <-reports; err != nil {
		t.Errorf("report = %v, expected nil", err)
	}
}

func TestBusyTargetStaysHealthy(t *testing.T) {
	listener := listenLoopback(t)
	backend := mustSucceed(NewBackend(Options{Target: listener.Addr().String(), HealthInterval: 10 * time.Millisecond}))
	reports := watchHealth(t, backend)
	mustSucceed(dialBackend(t, backend, &fakeConn{network: "tcp"}))
	job := mustSucceed(listener.Accept())
	listener.Close()
	if _, err := dialBackend(t, backend, &fakeConn{network: "tcp"}); !errors.Is(err, apierror.Rejected) {
		t.Errorf("second dial = %v, expected REJECTED", err)
	}
	select {
	case err := <-reports:
		t.Fatalf("report = %v while a job was open", err)
	case <-time.After(3 * healthRetryInterval):
	}
	job.Close()
	if err := <-reports; err == nil {
		t.Error("report = nil, expected an error after the job")
	}
}

func TestSlowNameLookupIsNotADeadTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
			trace := httptrace.ContextClientTrace(ctx)
			trace.DNSStart(httptrace.DNSStartInfo{})
			time.Sleep(2 * connectTimeout)
			trace.DNSDone(httptrace.DNSDoneInfo{})
			server, _ := net.Pipe()
			return server, ctx.Err()
		}
		backend := mustSucceed(NewBackend(Options{Target: "db.example:5432", Dial: dial}))
		if err := backend.checkHealth(t.Context()); err != nil {
			t.Errorf("checkHealth = %v, expected nil", err)
		}
		if _, err := dialBackend(t, backend, &fakeConn{network: "tcp"}); err != nil {
			t.Errorf("dial = %v, expected nil", err)
		}
	})
}
