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
	lookUp := func(ctx context.Context, host string) ([]net.IPAddr, error) {
		addresses, _, err := t.lookUpOutside(ctx, host)
		return addresses, err
	}
	return netdial.NewDirectDialer(lookUp, func(_, _ string, socket syscall.RawConn) error { return socket.Control(markBypassingSocket) })(ctx, hostPort)
}

// lookUpOutside returns the addresses that host has without the tunnel, and whether other programs get the tunnel's instead.
func (t *Tunnel) lookUpOutside(ctx context.Context, host string) (addresses []net.IPAddr, isIntercepted bool, err error) {
	addresses, err = cmp.Or(netdial.Resolver, net.DefaultResolver).LookupIPAddr(ctx, host)
	if !containsAnyAddress([]netip.Prefix{t.options.Range}, convertAddresses(addresses)) {
		return addresses, false, err
	}
	resolver := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		client, server := net.Pipe()
		go t.answerOutside(ctx, &dns.Conn{Conn: server})
		return client, nil
	}}
	addresses, err = resolver.LookupIPAddr(ctx, host)
	return addresses, true, err
}

// answerOutside forwards one query, even for a covered name.
func (t *Tunnel) answerOutside(ctx context.Context, conn *dns.Conn) {
	defer conn.Close()
	query := dnsQuery{Msg: new(dns.Msg), network: address.UDP}
	if query.encoded, _ = conn.ReadMsgHeader(nil); query.Unpack(query.encoded) != nil {
		return
	}
	for scopes := t.selectScopes(query, nameServer{}); len(scopes) > 0; scopes = dropFirstServers(scopes) {
		encoded, reply := t.askServers(ctx, scopes, query), new(dns.Msg)
		if reply.Unpack(encoded) != nil {
			return
		}
		// A forwarder on this machine gets the tunnel's answer from a later server.
		if !slices.ContainsFunc(listAddresses(reply.Answer), t.options.Range.Contains) {
			_, _ = conn.Write(encoded)
			return
		}
	}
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
