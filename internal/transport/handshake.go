package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"
)

// DialTLS connects to address and completes the handshake within HandshakeTimeout.
func DialTLS(ctx context.Context, network Network, address string, config *tls.Config) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	transport, err := network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(transport, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = transport.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return conn, nil
}

// ServeTLS accepts connections until listener is closed, and calls handle in a
// new goroutine for each completed handshake. handle owns the connection.
func ServeTLS(listener net.Listener, config *tls.Config, handle func(*tls.Conn)) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var pending handshakeLimiter
	for {
		transport, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Typically EMFILE, which ends when other connections close.
			time.Sleep(50 * time.Millisecond)
			continue
		}
		source := parseSource(transport.RemoteAddr())
		if !pending.tryAcquire(source) {
			_ = transport.Close()
			continue
		}
		go func() {
			defer pending.release(source)
			handshakeContext, cancelHandshake := context.WithTimeout(ctx, HandshakeTimeout)
			defer cancelHandshake()
			conn := tls.Server(transport, config)
			if conn.HandshakeContext(handshakeContext) != nil {
				_ = transport.Close()
				return
			}
			// A new goroutine does not inherit the handshake's large stack.
			go handle(conn)
		}()
	}
}
