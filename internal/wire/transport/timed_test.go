package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

type dialerFunc func(ctx context.Context, address string) (net.Conn, error)

func (f dialerFunc) Dial(ctx context.Context, address string) (net.Conn, error) {
	return f(ctx, address)
}

func TestSlowLookupDoesNotUseTheStepTimeout(t *testing.T) {
	t.Parallel()
	const stepTimeout = time.Second
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	// The resolver's only name server is slow, and the name is then dialed by address.
	resolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(stepTimeout * 3 / 4)
		return nil, errors.New("no answer")
	}}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		dialer := net.Dialer{Resolver: resolver}
		_, _ = dialer.DialContext(ctx, "tcp4", address)
		return dialer.DialContext(ctx, "tcp", server.Listener.Addr().String())
	}
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "example.com"
	conn, _, err := DialTimedTLS(t.Context(), dialerFunc(dial), "controller.invalid.:443", config, stepTimeout)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestSilentServerEndsTheHandshake(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(nil)
	defer server.Close()
	clientConfig := &tls.Config{ServerName: "example.com"}
	if _, _, err := DialTimedTLS(t.Context(), TCP{}, server.Listener.Addr().String(), clientConfig, 100*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error = %v, expected %v", err, context.DeadlineExceeded)
	}
}
