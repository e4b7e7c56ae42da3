// Package transport frames and schedules what nodes send on their TLS connections.
package transport

import (
	"context"
	"net"
	"time"
)

// HandshakeTimeout bounds a TLS handshake.
const HandshakeTimeout = 20 * time.Second

// Network opens TCP connections.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// TCP is the real Network. Protocols have their own heartbeats, so TCP keepalive is off.
type TCP struct{}

// Dial connects to address.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
}

// Listen listens on address.
func (TCP) Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
}
