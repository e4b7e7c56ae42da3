package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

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
	// alertRecordSize is that of a TLS alert that is not encrypted.
	alertRecordSize = 7
)

var errHandshakeTooLarge = fmt.Errorf("the peer's handshake exceeds limit=%d bytes", maxHandshakeSize)

// runHandshake secures conn with tls.Client or tls.Server, and closes it on failure.
func runHandshake(ctx context.Context, conn *socket, config *tls.Config, secure func(net.Conn, *tls.Config) *tls.Conn) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, maxStepDuration)
	defer cancel()
	conn.isInHandshake = true
	// A failure also fails the handshake.
	_ = conn.SetDeadline(time.Now().Add(HandshakeTimeout))
	secured := secure(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	conn.isInHandshake = false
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
	dialed := &socket{Conn: conn}
	if observed, isObserved := conn.(observedConn); isObserved {
		dialed.Conn, dialed.beforeClose = observed.Conn, observed.beforeClose
	}
	secured, err := runHandshake(ctx, dialed, prepareClientConfig(address, config), tls.Client)
	if err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, explainHandshakeError(err, dialed.handshakeSize))
	}
	return secured, nil
}

// prepareClientConfig adds the server's name, by which a firewall may permit the connection, and names the issuer of a foreign certificate.
func prepareClientConfig(address string, config *tls.Config) *tls.Config {
	prepared := detectOldServer(config).Clone()
	prepared.ServerName = cmp.Or(prepared.ServerName, netdial.ParseServerName(address))
	if verify := prepared.VerifyConnection; verify != nil {
		prepared.VerifyConnection = func(state tls.ConnectionState) error {
			err := verify(state)
			if err == nil || len(state.PeerCertificates) == 0 {
				return err
			}
			if foreign := netdial.CheckNodeCertificate(state.PeerCertificates[0]); foreign != nil {
				return fmt.Errorf("%w: %w", foreign, err)
			}
			return err
		}
	}
	return prepared
}

// explainHandshakeError adds what may lie behind a failure that follows a TCP connect and receivedSize bytes.
func explainHandshakeError(err error, receivedSize int) error {
	alert, isAlert := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, os.ErrDeadlineExceeded):
		return fmt.Errorf("%w after received_size=%d: the server is stalled, or the path drops large packets (check its MTU) or filters TLS", err, receivedSize)
	case isAlert && alert.Op == "remote error" && receivedSize <= alertRecordSize:
		return fmt.Errorf("%w: the server, or a firewall that inspects TLS, refused the first message", err)
	}
	return err
}
