package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestHandshakeCarriesServerName(t *testing.T) {
	address, accepted := startServer(t, newServerConfig(t, protocol.Link))
	conn, err := TCP{}.Dial(t.Context(), address)
	mustSucceed(t, err)
	defer conn.Close()
	config := newClientConfig(protocol.Link)
	_, err = StartTLS(t.Context(), conn, "edge-1.example.com:443", config)
	mustSucceed(t, err)
	if name := (<-accepted).ConnectionState().ServerName; name != "edge-1.example.com" || config.ServerName != "" {
		t.Errorf("server_name=%q and %q in the shared config, expected edge-1.example.com and none", name, config.ServerName)
	}
}

func TestHandshakeErrorNamesLikelyCause(t *testing.T) {
	errUntrusted := errors.New("untrusted")
	verifying := newClientConfig(protocol.Link)
	verifying.VerifyConnection = func(tls.ConnectionState) error { return errUntrusted }
	foreignAddress, _ := startServer(t, newServerConfig(t, protocol.Link))
	webAddress, _ := startServer(t, newServerConfig(t, "h2"))
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	mustSucceed(t, err)
	defer silent.Close()
	for _, test := range []struct {
		address, expected string
		timeout           time.Duration
		cause             error
	}{
		{foreignAddress, "a firewall intercepts TLS", time.Minute, errUntrusted},
		{webAddress, "a firewall that inspects TLS", time.Minute, nil},
		{silent.Addr().String(), "MTU", 100 * time.Millisecond, context.DeadlineExceeded},
	} {
		conn, err := TCP{}.Dial(t.Context(), test.address)
		mustSucceed(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
		_, err = StartTLS(ctx, conn, test.address, verifying)
		if cancel(); err == nil || !strings.Contains(err.Error(), test.expected) || test.cause != nil && !errors.Is(err, test.cause) {
			t.Errorf("error = %v, expected %q and cause=%v", err, test.expected, test.cause)
		}
	}
}
