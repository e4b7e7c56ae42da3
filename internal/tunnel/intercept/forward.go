package intercept

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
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

// These are the listeners of systemd-resolved. The second passes messages on unchanged.
var resolvedStub, resolvedProxyStub = netip.MustParseAddrPort("127.0.0.53:53"), netip.MustParseAddrPort("127.0.0.54:53")

func isResolvedStub(server nameServer) bool { return server.AddrPort == resolvedStub }

func isResolvedListener(server nameServer) bool {
	return isResolvedStub(server) || server.AddrPort == resolvedProxyStub
}

// nameServer is an address, and the way to it.
type nameServer struct {
	netip.AddrPort
	// linkIndex is the server's link if the routes lead elsewhere, and otherwise 0.
	linkIndex int
	tls       tlsSettings
	dnssec    dnssecSettings
	// isChosenByClient is set for the original destination of a redirected query.
	isChosenByClient bool
	// isGateway is set for another machine's tunnel that has this tunnel's DNS address.
	isGateway bool
}

// tlsSettings describes DNS over TLS. The zero value turns it off.
type tlsSettings struct {
	port uint16
	// name is what the certificate must have. An empty one stands for the server's address.
	name string
	// isOpportunistic accepts any certificate, and permits a query in clear if TLS fails.
	isOpportunistic bool
}

// scope holds servers that know the same names, in the order of their preference.
type scope []nameServer

// nameServers describes the system's name servers. It is immutable.
type nameServers struct {
	// forwarders get the queries that are addressed to the tunnel itself.
	forwarders []scope
	// byDomain replaces forwarders for the names in a folded domain. The longest one applies.
	byDomain map[string][]scope
	// tunnels holds the servers of the machine's other tunnels for each of their folded routing domains.
	tunnels map[string][]nameServer
	// others holds any further server that the system uses.
	others []nameServer
	// linkIndexes holds the link of each of the machine's addresses.
	linkIndexes map[netip.Addr]int
	// gatewayLink is the link on which the tunnel's range would be without the tunnel, or 0.
	gatewayLink int
	// isForwarding is set if the machine forwards packets.
	isForwarding bool
	// validator is nil unless systemd-resolved validates names.
	validator *validator
	// prepareSocket, if set, precedes the connect to a server.
	prepareSocket func(server nameServer, descriptor uintptr)
	// protectSocket, if set, takes its place, and can fail the query.
	protectSocket netdial.ControlFunc
	// keepClientRoute, if set, gives server the link that the client's own query would take.
	keepClientRoute func(server nameServer, client queryOrigin) nameServer
}

// queryOrigin describes the sender of a redirected query.
type queryOrigin struct {
	address netip.Addr
	isLocal bool
	// outputLink is where the kernel has routed the query, or 0 if that is unknown.
	outputLink int
}

// isListed reports whether the system uses server, on any link.
func (n *nameServers) isListed(server netip.AddrPort) bool {
	return slices.ContainsFunc(n.listAll(), func(listed nameServer) bool { return removeZone(listed.AddrPort) == removeZone(server) })
}

func (n *nameServers) listAll() []nameServer {
	return append(slices.Concat(n.forwarders...), n.others...)
}

func removeZone(server netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(server.Addr().WithZone(""), server.Port())
}

// selectLink returns the way to the original destination of a redirected query. A client that has bound its socket
// to a link has an address of that link. outputLink is as in queryOrigin.
func (n *nameServers) selectLink(original netip.AddrPort, client netip.Addr, outputLink int) nameServer {
	server, linkIndex := nameServer{AddrPort: original, isChosenByClient: true}, n.linkIndexes[client.WithZone("")]
	if original.Addr().Is6() && original.Addr().IsLinkLocalUnicast() {
		server.AddrPort = netip.AddrPortFrom(original.Addr().WithZone(cmp.Or(client.Zone(), strconv.Itoa(linkIndex))), original.Port())
	} else if slices.Contains(n.others, nameServer{AddrPort: original, linkIndex: linkIndex}) {
		server.linkIndex = linkIndex
	} else if n.keepClientRoute != nil && !original.Addr().IsLoopback() && n.linkIndexes[original.Addr()] == 0 {
		return n.keepClientRoute(server, queryOrigin{client, linkIndex != 0, outputLink})
	}
	return server
}

func (n *nameServers) selectForwarders(name string) []scope {
	for len(n.byDomain[name]) == 0 {
		if name == "" {
			return n.forwarders
		}
		_, name, _ = strings.Cut(name, ".")
	}
	return n.byDomain[name]
}

func (n *nameServers) dial(ctx context.Context, network string, server nameServer) (net.Conn, error) {
	dialer := net.Dialer{Timeout: forwardTimeout, Control: n.protectSocket}
	if n.prepareSocket != nil {
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(descriptor uintptr) { n.prepareSocket(server, descriptor) })
		}
	}
	if server.tls.port == 0 {
		return dialer.DialContext(ctx, network, server.String())
	}
	config := &tls.Config{ServerName: cmp.Or(server.tls.name, server.Addr().WithZone("").String()), InsecureSkipVerify: server.tls.isOpportunistic}
	secureDialer := tls.Dialer{NetDialer: new(dialer), Config: config}
	if server.tls.isOpportunistic {
		secureDialer.NetDialer.Timeout = nextServerDelay
	}
	conn, err := secureDialer.DialContext(ctx, address.TCP, netip.AddrPortFrom(server.Addr(), server.tls.port).String())
	if err != nil && server.tls.isOpportunistic {
		return dialer.DialContext(ctx, network, server.String())
	}
	return conn, err
}

// forwardToScopes asks all of scopes at once, as systemd-resolved would. It returns the first reply that reports success,
// or else "no such name" if there is one. It returns nil if a scope stays silent and no other has either.
func (n *nameServers) forwardToScopes(ctx context.Context, scopes []scope, query dnsQuery) []byte {
	if len(scopes) <= 1 {
		return n.forwardQuery(ctx, slices.Concat(scopes...), query)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan []byte, len(scopes))
	for _, servers := range scopes {
		go func() { replies <- n.forwardQuery(ctx, servers, query) }()
	}
	var failure, nameError []byte
	for range scopes {
		switch reply := <-replies; {
		case reply != nil && getRcode(reply) == dns.RcodeSuccess:
			return reply
		case reply != nil && getRcode(reply) == dns.RcodeNameError:
			nameError = reply
		default:
			failure = reply
		}
	}
	if nameError != nil {
		return nameError
	}
	return failure
}

func getRcode(reply []byte) int { return int(reply[3] & 0x0f) }

// forwardQuery asks servers in order, as the C library would, and returns the first usable reply
// as it was encoded. It returns nil if a server is still silent when ctx or forwardTimeout ends.
func (n *nameServers) forwardQuery(ctx context.Context, servers scope, query dnsQuery) []byte {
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
			switch rcode := getRcode(received.reply); {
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
func (n *nameServers) exchangeQuery(ctx context.Context, server nameServer, query dnsQuery) []byte {
	if n.validator.isNeeded(server, query) {
		return n.validator.resolveQuery(ctx, server, query)
	}
	socket, err := n.dial(ctx, query.network, server)
	if err != nil {
		return nil
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })()
	conn := &dns.Conn{Conn: socket}
	_, isDatagram := socket.(net.PacketConn)
	if isDatagram {
		// Some servers exceed the size that the query allows.
		conn.UDPSize = uint16(max(getUDPSize(query.Msg), dns.DefaultMsgSize))
	}
	_, err = conn.Write(query.encoded)
	for err == nil {
		var reply []byte
		if reply, err = conn.ReadMsgHeader(nil); len(reply) >= dnsHeaderSize && binary.BigEndian.Uint16(reply) == query.Id {
			if decoded := new(dns.Msg); !isDatagram && len(reply) > query.getMaxReplySize() && decoded.Unpack(reply) == nil {
				return encodeReply(decoded, query.getMaxReplySize())
			}
			return reply
		}
	}
	return nil
}
