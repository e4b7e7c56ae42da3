package intercept

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"strings"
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

// nameServers describes the system's name servers. It is immutable.
type nameServers struct {
	// forwarders get the queries that are addressed to the tunnel itself. The system uses the others too.
	forwarders, others []netip.AddrPort
	// byDomain replaces forwarders for the names in a folded domain. The longest one applies.
	byDomain map[string][]netip.AddrPort
	// prepareSocket, if set, precedes the connect to a server.
	prepareSocket func(server netip.AddrPort, descriptor uintptr)
}

func (n *nameServers) selectForwarders(name string) []netip.AddrPort {
	for len(n.byDomain[name]) == 0 {
		if name == "" {
			return n.forwarders
		}
		_, name, _ = strings.Cut(name, ".")
	}
	return n.byDomain[name]
}

func (n *nameServers) dial(ctx context.Context, network string, server netip.AddrPort) (net.Conn, error) {
	dialer := net.Dialer{Timeout: forwardTimeout}
	if n.prepareSocket != nil {
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(descriptor uintptr) { n.prepareSocket(server, descriptor) })
		}
	}
	return dialer.DialContext(ctx, network, server.String())
}

// forwardQuery asks servers in order, as the C library would, and returns the first usable reply
// as it was encoded. It returns nil if a server is still silent when ctx or forwardTimeout ends.
func (n *nameServers) forwardQuery(ctx context.Context, servers []netip.AddrPort, query dnsQuery) []byte {
	fallback, _ := new(dns.Msg).SetRcode(query.Msg, dns.RcodeServerFailure).Pack()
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
				results <- result{serverIndex, n.exchangeQuery(ctx, servers[serverIndex], query)}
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
func (n *nameServers) exchangeQuery(ctx context.Context, server netip.AddrPort, query dnsQuery) []byte {
	socket, err := n.dial(ctx, query.network, server)
	if err != nil {
		return nil
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })()
	conn := &dns.Conn{Conn: socket}
	if query.network == address.UDP {
		local := toClientAddress(socket.LocalAddr())
		deleteUDPFlow(local, server)
		defer deleteUDPFlow(local, server)
		// Some servers exceed the size that the query allows.
		conn.UDPSize = uint16(max(getUDPSize(query.Msg), dns.DefaultMsgSize))
	}
	_, err = conn.Write(query.encoded)
	for err == nil {
		var reply []byte
		if reply, err = conn.ReadMsgHeader(nil); len(reply) >= dnsHeaderSize && binary.BigEndian.Uint16(reply) == query.Id {
			return reply
		}
	}
	return nil
}
