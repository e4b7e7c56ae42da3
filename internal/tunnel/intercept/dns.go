package intercept

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

const (
	dnsPort = 53
	// maxForwardedQueries bounds the queries that await a name server, and maxDNSConnections the clients' TCP connections.
	maxForwardedQueries = 1024
	maxDNSConnections   = 256
)

// redirect says where the tunnel takes the queries that are addressed to a name server.
// It answers for covered names, and forwards the others to that server alone, so a server that asks another causes no loop.
type redirect struct {
	server nameServer
	// localUDPPort and localTCPPort, unless 0, serve this machine, at each of its addresses: a socket that is bound to an interface cannot reach loopback.
	localUDPPort, localTCPPort uint16
	// forwardedTarget, if valid, serves the packets that this machine forwards.
	forwardedTarget netip.AddrPort
}

// dnsService is the tunnel's DNS servers. ListenFor and Close must not be called concurrently.
type dnsService struct {
	tunnel               *Tunnel
	stack                *packetStack
	queries, connections *tunnel.TaskTable
	// listeners holds the sockets for each redirected server, and for the zero value those of the tunnel's own addresses.
	listeners map[nameServer][]io.Closer
	redirects map[nameServer]redirect
}

// startDNS serves DNS over UDP and TCP, inside the device and at options.DNSListen.
func startDNS(t *Tunnel, stack *packetStack) (*dnsService, error) {
	s := &dnsService{
		tunnel: t, stack: stack, queries: tunnel.NewTaskTable(maxForwardedQueries), connections: tunnel.NewTaskTable(maxDNSConnections),
		listeners: map[nameServer][]io.Closer{}, redirects: map[nameServer]redirect{},
	}
	stack.takeDatagram = s.answerDiverted
	if err := stack.AddAddress(t.options.getDNSAddress()); err != nil {
		return nil, err
	}
	inside := netip.AddrPortFrom(t.options.getDNSAddress(), dnsPort)
	serve := func(listenUDP func() (net.PacketConn, error), listenTCP func() (net.Listener, error)) error {
		_, udpError := s.servePackets(nameServer{}, listenUDP)
		_, tcpError := s.serveStreams(nameServer{}, listenTCP)
		return cmp.Or(udpError, tcpError)
	}
	err := serve(func() (net.PacketConn, error) { return stack.ListenUDP(inside) }, func() (net.Listener, error) { return stack.ListenTCP(inside) })
	if listen := t.options.DNSListen.String(); err == nil && t.options.DNSListen.IsValid() {
		err = serve(func() (net.PacketConn, error) { return net.ListenPacket(address.UDP, listen) }, func() (net.Listener, error) { return net.Listen(address.TCP, listen) })
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("serve DNS: %w", err)
	}
	return s, nil
}

// answerDiverted takes a query for a covered name that was addressed to a server outside the routes, and answers in that server's place.
func (s *dnsService) answerDiverted(key tunnel.FlowKey, payload []byte) (isDiverted bool) {
	if routes := s.tunnel.routes.Load(); key.Destination.Port() != dnsPort || routes == nil || containsAddress(*routes, key.Destination.Addr()) {
		return false
	}
	query := dnsQuery{encoded: slices.Clone(payload), network: address.UDP, client: key.Source.Addr()}
	go func() {
		if reply, _ := s.parseQuery(&query); reply != nil {
			for _, question := range query.Question {
				s.tunnel.divertedQueries.RecordServer(foldName(question.Name), key.Destination)
			}
			s.stack.writeDatagram(key, reply)
		}
	}()
	return true
}

// servePackets serves the queries for server at a new socket, and returns its address.
func (s *dnsService) servePackets(server nameServer, listen func() (net.PacketConn, error)) (netip.AddrPort, error) {
	socket, err := listen()
	if err != nil {
		return netip.AddrPort{}, err
	}
	s.listeners[server] = append(s.listeners[server], socket)
	go s.answerPackets(socket, server)
	return toClientAddress(socket.LocalAddr()), nil
}

// serveStreams is servePackets for TCP.
func (s *dnsService) serveStreams(server nameServer, listen func() (net.Listener, error)) (netip.AddrPort, error) {
	listener, err := listen()
	if err != nil {
		return netip.AddrPort{}, err
	}
	s.listeners[server] = append(s.listeners[server], listener)
	go s.answerStreams(listener, server)
	return toClientAddress(listener.Addr()), nil
}

// ListenFor is resolverSettings.listenFor.
func (s *dnsService) ListenFor(servers []nameServer) (redirects []redirect, err error) {
	for server := range s.redirects {
		if !slices.Contains(servers, server) {
			s.closeListeners(server)
		}
	}
	for _, server := range servers {
		if _, found := s.redirects[server]; !found {
			if s.redirects[server], err = s.startRedirect(server); err != nil {
				s.closeListeners(server)
				return nil, fmt.Errorf("listen for the queries to server=%s: %w", server, err)
			}
		}
		redirects = append(redirects, s.redirects[server])
	}
	return redirects, nil
}

func (s *dnsService) startRedirect(server nameServer) (redirect, error) {
	var streams, inside netip.AddrPort
	packets, err := s.servePackets(server, func() (net.PacketConn, error) { return net.ListenPacket(address.UDP, ":0") })
	// Another port may serve TLS.
	if err == nil && server.Port() == dnsPort {
		streams, err = s.serveStreams(server, func() (net.Listener, error) { return net.Listen(address.TCP, ":0") })
	}
	if err == nil && server.linkIndex == 0 && server.Addr().Is4() && !server.Addr().IsLoopback() {
		inside, err = s.servePackets(server, func() (net.PacketConn, error) {
			return s.stack.ListenUDP(netip.AddrPortFrom(s.tunnel.options.getDNSAddress(), 0))
		})
	}
	return redirect{server, packets.Port(), streams.Port(), inside}, err
}

func (s *dnsService) closeListeners(server nameServer) {
	for _, socket := range s.listeners[server] {
		socket.Close()
	}
	delete(s.listeners, server)
	delete(s.redirects, server)
}

func (s *dnsService) Close() {
	for server := range s.listeners {
		s.closeListeners(server)
	}
}

// dnsQuery is a client's message.
type dnsQuery struct {
	// Msg is set by parseQuery.
	*dns.Msg
	// encoded is what a name server gets, because a signature covers those bytes.
	encoded []byte
	network string
	client  netip.Addr
}

// parseQuery returns the tunnel's own reply, which is nil for a message that is no query, or else mustForward.
func (s *dnsService) parseQuery(query *dnsQuery) (reply []byte, mustForward bool) {
	query.Msg = new(dns.Msg)
	switch err := query.Unpack(query.encoded); {
	case len(query.encoded) < dnsHeaderSize || query.Response:
		return nil, false
	case err != nil:
		return encodeReply(new(dns.Msg).SetRcodeFormatError(query.Msg), dns.MinMsgSize), false
	}
	if answer := s.tunnel.answerLocally(query.client, query.Msg); answer != nil {
		return encodeReply(answer, query.getMaxReplySize()), false
	}
	if isFromOtherTunnel(query.Msg) {
		return encodeReply(new(dns.Msg).SetRcode(query.Msg, dns.RcodeRefused), dns.MinMsgSize), false
	}
	return nil, true
}

// selectScopes returns server if that is valid, and otherwise the system's name servers for query.
func (t *Tunnel) selectScopes(query dnsQuery, server nameServer) (scopes []scope) {
	if server.IsValid() {
		return []scope{{server}}
	}
	var name string
	if len(query.Question) > 0 {
		name = foldName(query.Question[0].Name)
	}
	for _, servers := range t.nameServers.Load().selectForwarders(name) {
		if servers = slices.DeleteFunc(slices.Clone(servers), t.isOwnAddress); len(servers) > 0 {
			scopes = append(scopes, servers)
		}
	}
	return scopes
}

// forward returns a reply that concerns no covered name unchanged, and nil for silence.
func (s *dnsService) forward(query dnsQuery, server nameServer) []byte {
	pending := s.queries.Start(s.stack.ctx, query.client)
	scopes := s.tunnel.selectScopes(query, server)
	encoded, isTaken := s.tunnel.nameServers.Load().askOtherTunnels(pending.Context, scopes, query)
	if !isTaken {
		encoded = s.tunnel.askServers(pending.Context, scopes, query)
	}
	pending.Finish()
	if reply := s.tunnel.rewriteReply(query.client, encoded); reply != nil {
		return encodeReply(reply, query.getMaxReplySize())
	}
	return encoded
}

func encodeReply(reply *dns.Msg, maxSize int) []byte {
	reply.Truncate(maxSize)
	reply.Compress = true
	encoded, _ := reply.Pack()
	return encoded
}

func (q dnsQuery) getMaxReplySize() int {
	if q.network == address.TCP {
		return dns.MaxMsgSize
	}
	return getUDPSize(q.Msg)
}

func getUDPSize(query *dns.Msg) int {
	if extension := query.IsEdns0(); extension != nil {
		return int(extension.UDPSize())
	}
	return dns.MinMsgSize
}

// isOwnAddress reports whether a query to server would come back, as when resolv.conf names options.DNSListen.
func (t *Tunnel) isOwnAddress(server nameServer) bool {
	listen := t.options.DNSListen
	if server.AddrPort == listen || server.Addr() == t.options.getDNSAddress() {
		return true
	}
	if !listen.Addr().IsUnspecified() || server.Port() != listen.Port() {
		return false
	}
	local, _ := net.InterfaceAddrs()
	return server.Addr().IsLoopback() || slices.ContainsFunc(local, func(candidate net.Addr) bool {
		subnet, _ := netip.ParsePrefix(candidate.String())
		return subnet.Addr() == server.Addr()
	})
}

// toClientAddress returns the zero value for a connection that has lost its address.
func toClientAddress(socketAddress net.Addr) netip.AddrPort {
	converter, ok := socketAddress.(interface{ AddrPort() netip.AddrPort })
	if !ok {
		return netip.AddrPort{}
	}
	converted := converter.AddrPort()
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}
