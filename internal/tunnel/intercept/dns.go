package intercept

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
)

const (
	dnsPort = 53
	// answerTTLSeconds bounds how long a cache hides a policy change.
	answerTTLSeconds = 5
	// nextServerDelay is how long a name server is the newest one asked.
	nextServerDelay = 300 * time.Millisecond
	// forwardTimeout is below the 5 s after which a stub resolver asks again.
	forwardTimeout = 4 * time.Second
	// maxForwardedQueries bounds the queries that await a name server. Further ones fail at once.
	maxForwardedQueries = 1024
)

// startDNS serves DNS over UDP and TCP, inside the device and at options.DNSListen.
func (t *Tunnel) startDNS(stack *packetStack) (stop func(), err error) {
	packetConn, listener, err := stack.Listen(netip.AddrPortFrom(t.options.getDNSAddress(), dnsPort))
	if err != nil {
		return nil, err
	}
	servers := []*dns.Server{{PacketConn: packetConn}, {Listener: listener}}
	if t.options.DNSListen.IsValid() {
		servers = append(servers, &dns.Server{Net: address.UDP}, &dns.Server{Net: address.TCP})
	}
	var started []*dns.Server
	stop = func() {
		// An expired context makes Shutdown close the sockets without waiting for forwarded queries.
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		for _, server := range started {
			_ = server.ShutdownContext(ctx)
		}
	}
	handler := &dnsHandler{tunnel: t, forwardSlots: make(chan struct{}, maxForwardedQueries)}
	for _, server := range servers {
		result := make(chan error, 2)
		server.Addr = t.options.DNSListen.String()
		server.Handler = handler
		server.UDPSize = dns.DefaultMsgSize
		server.NotifyStartedFunc = func() { result <- nil }
		serve := server.ActivateAndServe
		if server.Net != "" {
			serve = server.ListenAndServe
		}
		go func() { result <- serve() }()
		if err := <-result; err != nil {
			stop()
			return nil, fmt.Errorf("serve DNS: %w", err)
		}
		started = append(started, server)
	}
	return stop, nil
}

type dnsHandler struct {
	tunnel       *Tunnel
	forwardSlots chan struct{}
}

// ServeDNS implements dns.Handler.
func (h *dnsHandler) ServeDNS(writer dns.ResponseWriter, query *dns.Msg) {
	network := writer.LocalAddr().Network()
	reply := new(dns.Msg).SetRcode(query, dns.RcodeFormatError)
	if len(query.Question) == 1 {
		if reply = h.answerLocally(query); reply == nil {
			reply = h.forward(network, query)
		}
	}
	reply.Compress = true
	if network == address.UDP {
		size := dns.MinMsgSize
		if extension := query.IsEdns0(); extension != nil {
			size = int(extension.UDPSize())
		}
		reply.Truncate(size)
	}
	_ = writer.WriteMsg(reply)
}

// answerLocally returns nil for a name that is not the tunnel's.
func (h *dnsHandler) answerLocally(query *dns.Msg) *dns.Msg {
	question := query.Question[0]
	name := address.FoldName(unescapeName(question.Name))
	header := dns.RR_Header{Name: question.Name, Rrtype: question.Qtype, Class: dns.ClassINET, Ttl: answerTTLSeconds}
	reply := new(dns.Msg).SetReply(query)
	reply.Authoritative = true
	reply.RecursionAvailable = true
	if query.IsEdns0() != nil {
		reply.SetEdns0(dns.DefaultMsgSize, false)
	}

	table := h.tunnel.table.Load()
	_, isExcluded := h.tunnel.excludedNames.Load(name)
	isInZone := strings.HasSuffix("."+name, "."+address.Zone)
	switch reversed := parseReverseName(name); {
	case table != nil && !isExcluded && table.HasHost(address.Host{Name: name}):
		// The name has no record of another type. In particular an AAAA record would bypass the tunnel.
		if question.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{&dns.A{Hdr: header, A: h.tunnel.names.AssignAddress(name).AsSlice()}}
		}
	case isInZone && table == nil:
		reply.Rcode = dns.RcodeServerFailure
	case isInZone:
		reply.Rcode = dns.RcodeNameError
	case h.tunnel.options.Range.Contains(reversed):
		if target := h.tunnel.names.FindName(reversed); target == "" {
			reply.Rcode = dns.RcodeNameError
		} else if question.Qtype == dns.TypePTR {
			reply.Answer = []dns.RR{&dns.PTR{Hdr: header, Ptr: dns.Fqdn(target)}}
		}
	default:
		return nil
	}
	return reply
}

// unescapeName removes the backslashes that the zone file syntax puts before @ and ', which a service's name may hold.
func unescapeName(name string) string { return nameUnescaper.Replace(name) }

var nameUnescaper = strings.NewReplacer(`\@`, "@", `\'`, "'")

// parseReverseName returns an invalid address unless name is one in in-addr.arpa.
func parseReverseName(name string) netip.Addr {
	reversed, isReverse := strings.CutSuffix(name, ".in-addr.arpa")
	if !isReverse {
		return netip.Addr{}
	}
	octets := strings.Split(reversed, ".")
	slices.Reverse(octets)
	ip, _ := netip.ParseAddr(strings.Join(octets, "."))
	return ip
}

// forward asks the system's name servers in order, each without waiting long for the one before, and returns the first answer.
func (h *dnsHandler) forward(network string, query *dns.Msg) *dns.Msg {
	failure := new(dns.Msg).SetRcode(query, dns.RcodeServerFailure)
	select {
	case h.forwardSlots <- struct{}{}:
		defer func() { <-h.forwardSlots }()
	default:
		return failure
	}
	ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
	defer cancel()
	servers := slices.DeleteFunc(slices.Clone(*h.tunnel.nameServers.Load()), h.isOwnAddress)
	replies := make(chan *dns.Msg, len(servers))
	for pendingCount := 0; pendingCount > 0 || len(servers) > 0; {
		var nextServer <-chan time.Time
		if len(servers) > 0 {
			server, message := servers[0], query.Copy()
			go func() { replies <- exchangeQuery(ctx, network, server, message) }()
			servers = servers[1:]
			pendingCount++
			nextServer = time.After(nextServerDelay)
		}
		select {
		case <-nextServer:
		case reply := <-replies:
			pendingCount--
			if reply == nil {
				continue
			}
			if reply.Rcode != dns.RcodeServerFailure && reply.Rcode != dns.RcodeRefused {
				return reply
			}
			failure = reply
		}
	}
	return failure
}

// exchangeQuery returns nil if server gives no reply before ctx ends.
func exchangeQuery(ctx context.Context, network string, server netip.AddrPort, query *dns.Msg) *dns.Msg {
	client := &dns.Client{Net: network, Timeout: forwardTimeout}
	conn, err := client.DialContext(ctx, server.String())
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	reply, _, err := client.ExchangeWithConnContext(ctx, query, conn)
	if err != nil {
		return nil
	}
	return reply
}

// isOwnAddress reports whether a query to server would come back, as when resolv.conf names options.DNSListen.
func (h *dnsHandler) isOwnAddress(server netip.AddrPort) bool {
	listen := h.tunnel.options.DNSListen
	if server == listen || server.Addr() == h.tunnel.options.getDNSAddress() {
		return true
	}
	if !listen.Addr().IsUnspecified() || server.Port() != listen.Port() {
		return false
	}
	local, _ := net.InterfaceAddrs()
	return server.Addr().IsLoopback() || slices.ContainsFunc(local, func(candidate net.Addr) bool {
		return strings.HasPrefix(candidate.String(), server.Addr().String()+"/")
	})
}
