package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

const (
	// HandshakeTimeout bounds the time in which a TLS handshake receives no byte.
	HandshakeTimeout = 10 * time.Second
	// maxStepDuration bounds the TCP connect of DialTLS, and a handshake that keeps receiving.
	maxStepDuration = 30 * time.Second
	// handshakeRoundTrips is how many times as long as the TCP connect a handshake of DialTimedTLS may take.
	handshakeRoundTrips = 4
	// maxHandshakeSize bounds the bytes that a handshake reads. crypto/tls alone buffers 256 KiB of certificates from an unauthenticated peer.
	maxHandshakeSize = 32 << 10
)

var errHandshakeTooLarge = fmt.Errorf("the peer's handshake exceeds limit=%d bytes", maxHandshakeSize)

// runHandshake secures conn with tls.Client or tls.Server, and closes it on failure.
func runHandshake(ctx context.Context, conn net.Conn, config *tls.Config, secure func(net.Conn, *tls.Config) *tls.Conn) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, maxStepDuration)
	defer cancel()
	wrapped := &socket{Conn: conn, isInHandshake: true}
	// A failure also fails the handshake.
	_ = conn.SetDeadline(time.Now().Add(HandshakeTimeout))
	secured := secure(wrapped, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	wrapped.isInHandshake = false
	_ = conn.SetDeadline(time.Time{})
	return secured, nil
}

// DialTLS connects to address and completes the handshake.
func DialTLS(ctx context.Context, network Dialer, address string, config *tls.Config) (*tls.Conn, error) {
	secured, _, err := DialTimedTLS(ctx, network, address, config, maxStepDuration)
	return secured, err
}

// DialTimedTLS is DialTLS with stepTimeout each for the TCP connect and the handshake, which gets
// more on a slow path. It returns the duration of the handshake, which is about one round trip.
func DialTimedTLS(ctx context.Context, network Dialer, address string, config *tls.Config, stepTimeout time.Duration) (*tls.Conn, time.Duration, error) {
	conn, connectTime, err := netdial.DialTimed(ctx, network.Dial, address, stepTimeout)
	if err != nil {
		return nil, 0, err
	}
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, max(stepTimeout, handshakeRoundTrips*connectTime))
	defer cancel()
	secured, err := StartTLS(ctx, conn, address, config)
	return secured, time.Since(startedAt), err
}

// StartTLS is DialTLS on a connection to address, which it closes on failure.
func StartTLS(ctx context.Context, conn net.Conn, address string, config *tls.Config) (*tls.Conn, error) {
	secured, err := runHandshake(ctx, conn, config, tls.Client)
	if err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return secured, nil
}

// LogVersionMismatches returns a server's config that logs the clients that it refuses for their protocol version.
func LogVersionMismatches(config *tls.Config, logger *slog.Logger) *tls.Config {
	limiter := &rate.Sometimes{Interval: 10 * time.Second}
	extended := config.Clone()
	extended.GetConfigForClient = func(hello *tls.ClientHelloInfo) (selected *tls.Config, err error) {
		if config.GetConfigForClient != nil {
			selected, err = config.GetConfigForClient(hello)
		}
		for _, local := range cmp.Or(selected, config).NextProtos {
			name, _, _ := strings.Cut(local, "/")
			index := slices.IndexFunc(hello.SupportedProtos, func(offered string) bool { return strings.HasPrefix(offered, name+"/") })
			if index >= 0 && strings.HasPrefix(name, "holdfast-") && !slices.Contains(hello.SupportedProtos, local) {
				mismatch := fmt.Errorf("incompatible protocol version: the peer speaks %.32s and this program %s; upgrade the older one", hello.SupportedProtos[index], local)
				limiter.Do(func() {
					logger.Warn("refused a connection", "peer", hello.Conn.RemoteAddr().String(), "error", mismatch)
				})
			}
		}
		return selected, err
	}
	return extended
}
