package tunnel

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/relay"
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
	replyGeneralFailure          = 1
	replyNotAllowed              = 2
	replyHostUnreachable         = 4
	replyConnectionRefused       = 5
	replyCommandNotSupported     = 7
	replyAddressTypeNotSupported = 8
)

var socksReplies = map[connectFailure]byte{
	failureRefused: replyConnectionRefused, failureNoList: replyGeneralFailure, failureUncoveredAddress: replyAddressTypeNotSupported,
	failureDenied: replyNotAllowed, failureUnreachable: replyHostUnreachable,
}

// ServeSOCKS5 serves SOCKS5 CONNECT requests for a service's name, or for one of its
// addresses and ports. It returns under the same conditions as Forward.
func ServeSOCKS5(ctx context.Context, listener net.Listener, getTable TableFunc, dial DialFunc, logger *slog.Logger) error {
	return serveConnections(ctx, listener, MaxConnections, logger, func(ctx context.Context, incoming net.Conn, _ func()) net.Conn {
		outgoing, err := connectSOCKS5(ctx, incoming, getTable, dial, logger)
		if err != nil {
			logger.Warn("SOCKS5 request failed", "client", incoming.RemoteAddr().String(), "error", err)
			incoming.Close()
		}
		return outgoing
	})
}

func connectSOCKS5(ctx context.Context, incoming net.Conn, getTable TableFunc, dial DialFunc, logger *slog.Logger) (net.Conn, error) {
	_ = incoming.SetDeadline(time.Now().Add(requestTimeout))
	if err := negotiateMethod(incoming); err != nil {
		return nil, err
	}
	request, err := readConnectRequest(incoming)
	if err != nil {
		return nil, err
	}
	_ = incoming.SetDeadline(time.Time{})
	outgoing, failure, err := request.dial(ctx, getClientAddress(incoming), getTable, dial, logger)
	if failure == failureUncoveredAddress {
		err = fmt.Errorf("%w; use socks5h:// so that the client sends the service name", err)
	}
	if err != nil {
		return nil, errors.Join(err, writeRefusal(incoming, encodeReply(socksReplies[failure])))
	}
	if _, err := incoming.Write(encodeReply(replySucceeded)); err != nil {
		relay.Abort(outgoing)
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
		_ = writeRefusal(conn, []byte{socksVersion, methodUnacceptable})
		return fmt.Errorf("authentication methods=%v do not include 0 (none)", methods)
	}
	_, err = conn.Write([]byte{socksVersion, methodNoAuthentication})
	return err
}

// readConnectRequest consumes the whole request before refusing it, because
// closing a socket with unread data would reset it and discard the reply.
func readConnectRequest(conn net.Conn) (connectRequest, error) {
	header, err := readBytes(conn, 4)
	if err != nil {
		return connectRequest{}, err
	}
	command, addressType := header[1], header[3]
	var host []byte
	switch addressType {
	case addressDomain:
		host, err = readLengthPrefixed(conn)
	case addressIPv4:
		host, err = readBytes(conn, net.IPv4len)
	case addressIPv6:
		host, err = readBytes(conn, net.IPv6len)
	default:
		_ = writeRefusal(conn, encodeReply(replyAddressTypeNotSupported))
		err = fmt.Errorf("address type=%d is unknown", addressType)
	}
	if err != nil {
		return connectRequest{}, err
	}
	port, err := readBytes(conn, 2)
	if err != nil {
		return connectRequest{}, err
	}
	if command != commandConnect {
		_ = writeRefusal(conn, encodeReply(replyCommandNotSupported))
		return connectRequest{}, fmt.Errorf("command=%d is not supported, expected %d (CONNECT)", command, commandConnect)
	}
	request := connectRequest{port: binary.BigEndian.Uint16(port)}
	if addressType == addressDomain {
		request.name = string(host)
	} else {
		ip, _ := netip.AddrFromSlice(host)
		request.ip = ip.Unmap()
	}
	return request, nil
}

func encodeReply(reply byte) []byte {
	return []byte{socksVersion, reply, 0, addressIPv4, 0, 0, 0, 0, 0, 0}
}

// writeRefusal makes the close of conn deliver refusal and an EOF. Without a refusal that close is a reset.
func writeRefusal(conn net.Conn, refusal []byte) error {
	_, err := conn.Write(refusal)
	relay.SetResetOnClose(conn, err != nil)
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
