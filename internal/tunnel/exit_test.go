package tunnel

import (
	"context"
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// failingListener returns each of failures before it accepts.
type failingListener struct {
	net.Listener
	failures []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	if len(l.failures) == 0 {
		return l.Listener.Accept()
	}
	err := l.failures[0]
	l.failures = l.failures[1:]
	return nil, err
}

// requireDialAfterFailure runs serve, and waits until it dials for a client.
func requireDialAfterFailure(t *testing.T, serve func(dial DialFunc) error) {
	dials, result := make(chan struct{}, 1), make(chan error, 1)
	go func() {
		result <- serve(func(context.Context, string, address.Route) (net.Conn, error) {
			dials <- struct{}{}
			return nil, apierror.NoTerminator
		})
	}()
	select {
	case <-dials:
	case err := <-result:
		t.Fatalf("the entry point has stopped with error=%v", err)
	}
}

func TestForwardOutlastsAcceptErrors(t *testing.T) {
	listener := &failingListener{listenLoopback(t), []error{syscall.EMFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.EPROTO, syscall.EHOSTUNREACH}}
	dialAddress(t, listener.Addr())
	requireDialAfterFailure(t, func(dial DialFunc) error {
		return Forward(t.Context(), listener, address.Route{Service: "wms"}, dial, discardLogger)
	})
}

func TestForwardDatagramsOutlastsReadErrors(t *testing.T) {
	socket := mustSucceed(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	client := mustSucceed(net.Dial("udp", socket.LocalAddr().String()))
	defer client.Close()
	mustSucceed(client.Write([]byte("request")))
	// An expired deadline fails each read, as a shortage of kernel memory does.
	_ = socket.SetReadDeadline(time.Unix(1, 0))
	time.AfterFunc(4*socketRetryDelay, func() { _ = socket.SetReadDeadline(time.Time{}) })
	requireDialAfterFailure(t, func(dial DialFunc) error {
		return ForwardDatagrams(t.Context(), socket, address.Route{Service: "clock"}, dial, discardLogger)
	})
}

func TestHostRetriesTransientBindFailure(t *testing.T) {
	for name, failure := range map[string]error{
		"expired lease":        apierror.LeaseExpired,
		"unreachable provider": fmt.Errorf("%w: %w", apierror.Unauthenticated, &TransientError{os.ErrDeadlineExceeded}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service, listeners := newEchoService(t, relay.Options{})
			listen, hasFailed := service.Listen, false
			service.Listen = func(ctx context.Context, isHealthy bool) (Listener, error) {
				if !hasFailed {
					hasFailed = true
					return nil, failure
				}
				return listen(ctx, isHealthy)
			}
			select {
			case listener := <-listeners:
				requireEcho(t, dialAddress(t, listener.Addr()))
			case err := <-startHost(t.Context(), 0, service):
				t.Errorf("Host = %v, expected another bind", err)
			}
		})
	}
}
