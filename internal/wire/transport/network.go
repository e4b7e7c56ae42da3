package transport

import (
	"context"
	"net"

	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

// Dialer opens TCP connections.
type Dialer interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Network also accepts them.
type Network interface {
	Dialer
	Listen(address string) (net.Listener, error)
}

// TCP is the real Network. Protocols have their own heartbeats, so TCP keepalive is off.
type TCP struct {
	// IsDirect ignores the HTTP proxy that the environment selects.
	IsDirect bool
}

// Dial connects to address.
func (t TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	if t.IsDirect {
		return netdial.DialDirect(ctx, address)
	}
	return netdial.Dial(ctx, address)
}

// Listen listens on address.
func (TCP) Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
}
