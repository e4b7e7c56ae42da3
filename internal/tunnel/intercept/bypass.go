package intercept

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

// DialOutside connects to a HOST:PORT as if there were no tunnel. It changes nothing for other sockets.
func (t *Tunnel) DialOutside(ctx context.Context, hostPort string) (net.Conn, error) {
	return netdial.NewDirectDialer(t.lookUpOutside, t.protectSocket)(ctx, hostPort)
}

// exemptOwnSocket is a net.Dialer.Control. The mark exempts what the socket sends. A strict reverse path filter ignores marks
// and would drop the replies, so the connection also gets a routing rule while it is open.
// It waits for no reconcile, which can outlast the connect's timeout.
func (t *Tunnel) exemptOwnSocket(_, hostPort string, socket syscall.RawConn) error {
	server, err := netip.ParseAddrPort(hostPort)
	if err != nil {
		return err
	}
	own := exemptConnections(server)
	err = socket.Control(func(descriptor uintptr) { own.sourcePort = prepareOwnSocket(descriptor, own.subnet.Addr().Is4()) })
	if own.sourcePort == 0 {
		return err
	}
	t.exclusions.AddHold(own, func() bool { return socket.Control(func(uintptr) {}) == nil })
	if t.isRouted(own) {
		t.exemptConnection(own)
	}
	return err
}

// lookUpOutside returns the addresses that host has without the tunnel.
func (t *Tunnel) lookUpOutside(ctx context.Context, host string) ([]net.IPAddr, error) {
	addresses, err := cmp.Or(netdial.Resolver, net.DefaultResolver).LookupIPAddr(ctx, host)
	if !containsAnyAddress([]netip.Prefix{t.options.Range}, convertAddresses(addresses)) {
		return addresses, err
	}
	resolver := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		client, server := net.Pipe()
		go t.answerOutside(ctx, &dns.Conn{Conn: server})
		return client, nil
	}}
	return resolver.LookupIPAddr(ctx, host)
}

// answerOutside forwards one query, even for a covered name.
func (t *Tunnel) answerOutside(ctx context.Context, conn *dns.Conn) {
	defer conn.Close()
	query := dnsQuery{Msg: new(dns.Msg), network: address.UDP}
	if query.encoded, _ = conn.ReadMsgHeader(nil); query.Unpack(query.encoded) != nil {
		return
	}
	if encoded := t.askPastForwarder(ctx, query); encoded != nil {
		_, _ = conn.Write(encoded)
	}
}

// askPastForwarder returns the first reply that is not the tunnel's own, which a forwarder on this machine gets from its server.
func (t *Tunnel) askPastForwarder(ctx context.Context, query dnsQuery) []byte {
	isFromTunnel := func(encoded []byte) bool {
		reply := new(dns.Msg)
		return reply.Unpack(encoded) == nil && slices.ContainsFunc(listAddresses(reply.Answer), t.options.Range.Contains)
	}
	for scopes := t.selectScopes(query); len(scopes) > 0; scopes = dropFirstServers(scopes) {
		if encoded := t.resolveAliasTarget(ctx, query, t.askServers(ctx, scopes, query)); !isFromTunnel(encoded) {
			return encoded
		}
	}
	if server := t.divertedQueries.GetServer(foldName(query.Question[0].Name)); server.IsValid() {
		return t.nameServers.Load().forwardQuery(ctx, scope{{AddrPort: server, isChosenByClient: true}}, query)
	}
	return nil
}

func dropFirstServers(scopes []scope) (remaining []scope) {
	for _, servers := range scopes {
		if len(servers) > 1 {
			remaining = append(remaining, servers[1:])
		}
	}
	return remaining
}

func convertAddresses(addresses []net.IPAddr) (converted []netip.Addr) {
	for _, entry := range addresses {
		ip, _ := netip.AddrFromSlice(entry.IP)
		converted = append(converted, ip.Unmap())
	}
	return converted
}
