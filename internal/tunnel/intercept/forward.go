package intercept

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
)

const (
	// nextServerDelay is how long a name server is the newest one asked. Three fit in a stub resolver's 5 s.
	nextServerDelay = 2 * time.Second
	// preferenceTimeout is how long a later server's "no such name" waits for an earlier server, which may know private names.
	preferenceTimeout = 4500 * time.Millisecond
	// forwardTimeout is longer than stub resolvers wait, so that the client's own timeout decides.
	forwardTimeout = 15 * time.Second

	dnsHeaderSize = 12
)

// forwardQuery asks servers in order, as the C library would, and returns the first usable reply
// as it was encoded. It returns nil if a server is still silent when ctx or forwardTimeout ends.
func forwardQuery(ctx context.Context, network string, servers []netip.AddrPort, query *dns.Msg) []byte {
	fallback, _ := new(dns.Msg).SetRcode(query, dns.RcodeServerFailure).Pack()
	encoded, err := query.Pack()
	if err != nil {
		return fallback
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	type result struct {
		serverIndex int
		reply       []byte
	}
	results := make(chan result, len(servers))
	preferenceDeadline := time.Now().Add(preferenceTimeout)
	var nextServer, preferenceEnd <-chan time.Time
	askedCount, pendingCount := 0, 0
	askNext := func() {
		if serverIndex := askedCount; serverIndex < len(servers) && preferenceEnd == nil {
			go func() {
				results <- result{serverIndex, exchangeQuery(ctx, network, servers[serverIndex], encoded, getUDPSize(query))}
			}()
			askedCount++
			pendingCount++
			nextServer = time.After(nextServerDelay)
		}
	}
	for askNext(); pendingCount > 0; askNext() {
		select {
		case <-ctx.Done():
			return nil
		case <-preferenceEnd:
			return fallback
		case <-nextServer:
		case received := <-results:
			pendingCount--
			if received.reply == nil {
				continue
			}
			switch rcode := received.reply[3] & 0x0f; {
			case rcode == dns.RcodeServerFailure, rcode == dns.RcodeRefused, rcode == dns.RcodeNotImplemented:
				if preferenceEnd == nil {
					fallback = received.reply
				}
			case rcode == dns.RcodeNameError && received.serverIndex > 0:
				fallback, preferenceEnd = received.reply, time.After(time.Until(preferenceDeadline))
			default:
				return received.reply
			}
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return fallback
}

// exchangeQuery returns nil if server gives no reply before ctx ends. A reply has at least a header.
func exchangeQuery(ctx context.Context, network string, server netip.AddrPort, query []byte, udpSize int) []byte {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error { return socket.Control(markForwardedQuery) }}
	socket, err := dialer.DialContext(ctx, network, server.String())
	if err != nil {
		return nil
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })()
	conn := &dns.Conn{Conn: socket}
	if network == address.UDP {
		local := toClientAddress(socket.LocalAddr())
		deleteUDPFlow(local, server)
		defer deleteUDPFlow(local, server)
		// Some servers exceed the size that the query allows.
		conn.UDPSize = uint16(max(udpSize, dns.DefaultMsgSize))
	}
	_, err = conn.Write(query)
	for err == nil {
		var reply []byte
		if reply, err = conn.ReadMsgHeader(nil); len(reply) >= dnsHeaderSize && binary.BigEndian.Uint16(reply) == binary.BigEndian.Uint16(query) {
			return reply
		}
	}
	return nil
}
