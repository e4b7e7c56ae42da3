package tunnel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
)

// Constants of RFC 1928.
const (
	socksVersion = 5

	methodNoAuthentication = 0x00
	methodUnacceptable     = 0xff

	commandConnect = 1

	addressIPv4   = 1
	addressDomain = 3
	addressIPv6   = 4

	replySucceeded               = 0
	replyNotAllowed              = 2
	replyHostUnreachable         = 4
	replyCommandNotSupported     = 7
	replyAddressTypeNotSupported = 8
)

const socksHandshakeTimeout = 10 * time.Second

// ServiceDialFunc opens a connection to the named service.
type ServiceDialFunc func(ctx context.Context, service string) (net.Conn, error)

// ServeSOCKS5 serves SOCKS5 CONNECT requests whose host name is a service name.
// The requested port is ignored. It returns under the same conditions as Forward.
func ServeSOCKS5(ctx context.Context, listener net.Listener, dial ServiceDialFunc, logger *slog.Logger) error {
	return serveConnections(ctx, listener, func(incoming net.Conn) {
		outgoing, err := connectSOCKS5(ctx, incoming, dial)
		if err != nil {
			logger.Warn("SOCKS5 request failed", "client", incoming.RemoteAddr().String(), "error", err)
			incoming.Close()
			return
		}
		pipeUntilCanceled(ctx, incoming, outgoing, logger)
	})
}

func connectSOCKS5(ctx context.Context, incoming net.Conn, dial ServiceDialFunc) (net.Conn, error) {
	_ = incoming.SetDeadline(time.Now().Add(socksHandshakeTimeout))
	if err := negotiateMethod(incoming); err != nil {
		return nil, err
	}
	service, err := readConnectRequest(incoming)
	if err != nil {
		return nil, err
	}
	_ = incoming.SetDeadline(time.Time{})
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	outgoing, err := dial(ctx, service)
	if err != nil {
		reply := byte(replyHostUnreachable)
		if errors.Is(err, apierror.PermissionDenied) || errors.Is(err, apierror.Unauthenticated) {
			reply = replyNotAllowed
		}
		return nil, errors.Join(err, writeReply(incoming, reply))
	}
	if err := writeReply(incoming, replySucceeded); err != nil {
		Abort(outgoing)
		return nil, err
	}
	return outgoing, nil
}

func negotiateMethod(conn net.Conn) error {
	version, err := readBytes(conn, 1)
	if err != nil {
		return err
	}
	if version[0] != socksVersion {
		return fmt.Errorf("SOCKS version=%d, expected %d", version[0], socksVersion)
	}
	methods, err := readLengthPrefixed(conn)
	if err != nil {
		return err
	}
	if !slices.Contains(methods, methodNoAuthentication) {
		_, _ = conn.Write([]byte{socksVersion, methodUnacceptable})
		return fmt.Errorf("authentication methods=%v do not include 0 (none)", methods)
	}
	_, err = conn.Write([]byte{socksVersion, methodNoAuthentication})
	return err
}

// readConnectRequest consumes the whole request before refusing it, because
// closing a socket with unread data would reset it and discard the reply.
func readConnectRequest(conn net.Conn) (service string, err error) {
	header, err := readBytes(conn, 4)
	if err != nil {
		return "", err
	}
	command, addressType := header[1], header[3]
	var address []byte
	switch addressType {
	case addressDomain:
		address, err = readLengthPrefixed(conn)
	case addressIPv4:
		address, err = readBytes(conn, net.IPv4len)
	case addressIPv6:
		address, err = readBytes(conn, net.IPv6len)
	}
	if err != nil {
		return "", err
	}
	if _, err := readBytes(conn, 2); err != nil {
		return "", err
	}
	if command != commandConnect {
		_ = writeReply(conn, replyCommandNotSupported)
		return "", fmt.Errorf("command=%d is not supported, expected %d (CONNECT)", command, commandConnect)
	}
	if addressType != addressDomain {
		_ = writeReply(conn, replyAddressTypeNotSupported)
		return "", fmt.Errorf("address type=%d is not a host name; use socks5h:// so that the client sends the service name", addressType)
	}
	return string(address), nil
}

func writeReply(conn net.Conn, reply byte) error {
	_, err := conn.Write([]byte{socksVersion, reply, 0, addressIPv4, 0, 0, 0, 0, 0, 0})
	return err
}

func readLengthPrefixed(reader io.Reader) ([]byte, error) {
	length, err := readBytes(reader, 1)
	if err != nil {
		return nil, err
	}
	return readBytes(reader, int(length[0]))
}

func readBytes(reader io.Reader, byteCount int) ([]byte, error) {
	data := make([]byte, byteCount)
	_, err := io.ReadFull(reader, data)
	return data, err
}
