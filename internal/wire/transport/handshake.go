package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// ConnectTimeout bounds a name lookup and a TCP connect. A resolver waits 5 s for each silent name server.
	ConnectTimeout = 30 * time.Second
	// HandshakeTimeout bounds the time in which a TLS handshake receives no byte.
	HandshakeTimeout = 10 * time.Second
	// maxHandshakeDuration bounds a handshake that keeps receiving.
	maxHandshakeDuration = 30 * time.Second

	protocolPrefix = "holdfast-"
)

// ErrProtocolVersion means that the peer runs a release with another version of the protocol.
var ErrProtocolVersion = errors.New("incompatible protocol version")

// handshakeProgress moves a handshake's deadline with each read, and measures its round trip.
type handshakeProgress struct {
	// isActive says that the handshake is in progress.
	isActive bool
	// writtenAt is the time of the first write, or 0.
	writtenAt clock.Instant
	// roundTrip is the time from the first write to the next read, or 0.
	roundTrip time.Duration
}

func (p *handshakeProgress) recordWrite() {
	if p.isActive && p.writtenAt == 0 {
		p.writtenAt = clock.ReadProcessClock()
	}
}

func (p *handshakeProgress) recordRead(conn net.Conn, size int) {
	if !p.isActive || size == 0 {
		return
	}
	if p.writtenAt != 0 && p.roundTrip == 0 {
		p.roundTrip = clock.ReadProcessClock().Sub(p.writtenAt)
	}
	// A failure also fails the next read.
	_ = conn.SetDeadline(time.Now().Add(HandshakeTimeout))
}

// runHandshake secures conn with tls.Client or tls.Server, and closes it on failure.
func runHandshake(ctx context.Context, conn net.Conn, config *tls.Config, secure func(net.Conn, *tls.Config) *tls.Conn) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, maxHandshakeDuration)
	defer cancel()
	wrapped := &socket{Conn: conn, handshake: handshakeProgress{isActive: true}}
	secured := secure(wrapped, config)
	err := conn.SetDeadline(time.Now().Add(HandshakeTimeout))
	if err == nil {
		err = secured.HandshakeContext(ctx)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	wrapped.handshake.isActive = false
	_ = conn.SetDeadline(time.Time{})
	return secured, nil
}

// DialTLS connects to address and completes the handshake.
func DialTLS(ctx context.Context, network Dialer, address string, config *tls.Config) (*tls.Conn, error) {
	connectContext, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	conn, err := network.Dial(connectContext, address)
	if err != nil {
		return nil, err
	}
	return StartTLS(ctx, conn, address, config)
}

// StartTLS is DialTLS on a connection to address, which it closes on failure.
func StartTLS(ctx context.Context, conn net.Conn, address string, config *tls.Config) (*tls.Conn, error) {
	secured, err := runHandshake(ctx, conn, detectOldServer(config), tls.Client)
	if err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return secured, nil
}

// detectOldServer returns a config that also offers the protocol's earlier
// versions, only to learn which one a server speaks and to refuse it by name.
func detectOldServer(config *tls.Config) *tls.Config {
	if len(config.NextProtos) != 1 {
		return config
	}
	current := config.NextProtos[0]
	name, version := parseProtocol(current)
	if version <= 1 {
		return config
	}
	extended := config.Clone()
	extended.NextProtos = []string{current}
	for version--; version > 0; version-- {
		extended.NextProtos = append(extended.NextProtos, name+"/"+strconv.Itoa(version))
	}
	extended.VerifyConnection = func(state tls.ConnectionState) error {
		if err := checkVersion([]string{current}, []string{state.NegotiatedProtocol}); err != nil || config.VerifyConnection == nil {
			return err
		}
		return config.VerifyConnection(state)
	}
	return extended
}

// parseProtocol returns version 0 for an ALPN name that is not one of this project's.
func parseProtocol(protocol string) (name string, version int) {
	name, suffix, _ := strings.Cut(protocol, "/")
	if version, err := strconv.Atoi(suffix); err == nil && strings.HasPrefix(name, protocolPrefix) {
		return name, version
	}
	return name, 0
}

// checkVersion returns ErrProtocolVersion if the two ends share no protocol, but have one in different versions.
func checkVersion(localProtocols, peerProtocols []string) error {
	if slices.ContainsFunc(peerProtocols, func(peer string) bool { return slices.Contains(localProtocols, peer) }) {
		return nil
	}
	for _, peer := range peerProtocols {
		peerName, peerVersion := parseProtocol(peer)
		for _, local := range localProtocols {
			if name, _ := parseProtocol(local); name == peerName && peerVersion > 0 {
				return fmt.Errorf("%w: the peer speaks %s/%d and this program %s; upgrade the older one", ErrProtocolVersion, name, peerVersion, local)
			}
		}
	}
	return nil
}

// LogVersionMismatches returns a server's config that logs the clients that it refuses for their protocol version.
func LogVersionMismatches(config *tls.Config, logger *slog.Logger) *tls.Config {
	limiter := &rate.Sometimes{Interval: 10 * time.Second}
	extended := config.Clone()
	extended.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		selected := config
		if config.GetConfigForClient != nil {
			replacement, err := config.GetConfigForClient(hello)
			if err != nil {
				return nil, err
			}
			selected = cmp.Or(replacement, config)
		}
		if err := checkVersion(selected.NextProtos, hello.SupportedProtos); err != nil {
			limiter.Do(func() { logger.Warn("refused a connection", "peer", hello.Conn.RemoteAddr().String(), "error", err) })
		}
		return selected, nil
	}
	return extended
}

// ServeTLS accepts connections until listener is closed, and calls handle in a
// new goroutine for each completed handshake. handle owns the connection.
func ServeTLS(listener net.Listener, config *tls.Config, handle func(*tls.Conn)) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var pending handshakeLimiter
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Typically EMFILE, which ends when other connections close.
			time.Sleep(50 * time.Millisecond)
			continue
		}
		source := ParseSource(conn.RemoteAddr())
		if !pending.tryAcquire(source) {
			_ = conn.Close()
			continue
		}
		go func() {
			defer pending.release(source)
			if secured, err := runHandshake(ctx, conn, config, tls.Server); err == nil {
				// A new goroutine does not inherit the handshake's large stack.
				go handle(secured)
			}
		}()
	}
}
