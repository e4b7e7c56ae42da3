package intercept

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/config/address"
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
	server netip.AddrPort
	// localPort serves this machine, at each of its addresses: a socket that is bound to an interface cannot reach loopback.
	localPort uint16
	// forwardedTarget, if valid, serves the packets that this machine forwards.
	forwardedTarget netip.AddrPort
}

// dnsService is the tunnel's DNS servers. ListenFor and Close must not be called concurrently.
type dnsService struct {
	tunnel               *Tunnel
	stack                *packetStack
	queries, connections *tunnel.TaskTable
	// listeners holds the sockets for each redirect, and for the zero value those of the tunnel's own addresses.
	listeners map[redirect][]io.Closer
}

// startDNS serves DNS over UDP and TCP, inside the device and at options.DNSListen.
func startDNS(t *Tunnel, stack *packetStack) (*dnsService, error) {
	s := &dnsService{
		tunnel: t, stack: stack, queries: tunnel.NewTaskTable(maxForwardedQueries), connections: tunnel.NewTaskTable(maxDNSConnections),
		listeners: map[redirect][]io.Closer{},
	}
	if err := stack.AddAddress(t.options.getDNSAddress()); err != nil {
		return nil, err
	}
	inside := netip.AddrPortFrom(t.options.getDNSAddress(), dnsPort)
	err := errors.Join(s.servePackets(stack.ListenUDP(inside)), s.serveStreams(stack.ListenTCP(inside)))
	if listen := t.options.DNSListen; err == nil && listen.IsValid() {
		if err = s.servePackets(net.ListenPacket(address.UDP, listen.String())); err == nil {
			err = s.serveStreams(net.Listen(address.TCP, listen.String()))
		}
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("serve DNS: %w", err)
	}
	return s, nil
}

func (s *dnsService) servePackets(socket net.PacketConn, listenError error) error {
	if listenError == nil {
		s.serve(redirect{}, socket, &dns.Server{PacketConn: socket})
	}
	return listenError
}

func (s *dnsService) serveStreams(listener net.Listener, listenError error) error {
	if listenError == nil {
		s.serve(redirect{}, listener, &dns.Server{Listener: boundedListener{listener, s.connections}})
	}
	return listenError
}

// serve runs server until socket is closed.
func (s *dnsService) serve(key redirect, socket io.Closer, server *dns.Server) {
	s.listeners[key] = append(s.listeners[key], socket)
	server.UDPSize = dns.DefaultMsgSize
	server.Handler = dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) { s.handleQuery(writer, query, key.server) })
	// The default refuses dynamic updates and queries with further records, which are the name server's to judge.
	server.MsgAcceptFunc = func(header dns.Header) dns.MsgAcceptAction {
		if action := dns.DefaultMsgAcceptFunc(header); action == dns.MsgIgnore {
			return action
		}
		return dns.MsgAccept
	}
	go func() { _ = server.ActivateAndServe() }()
}

// ListenFor is resolverSettings.listenFor.
func (s *dnsService) ListenFor(servers []netip.AddrPort) ([]redirect, error) {
	existing := map[netip.AddrPort]redirect{}
	for key := range s.listeners {
		if slices.Contains(servers, key.server) {
			existing[key.server] = key
		} else if key.server.IsValid() {
			s.closeListeners(key)
		}
	}
	var redirects []redirect
	for _, server := range servers {
		if _, found := existing[server]; !found {
			key, err := s.startRedirect(server)
			if err != nil {
				return nil, fmt.Errorf("listen for the queries to server=%s: %w", server, err)
			}
			existing[server] = key
		}
		redirects = append(redirects, existing[server])
	}
	return redirects, nil
}

func (s *dnsService) startRedirect(server netip.AddrPort) (redirect, error) {
	local, err := net.ListenUDP(address.UDP, nil)
	if err != nil {
		return redirect{}, err
	}
	key := redirect{server: server, localPort: toClientAddress(local.LocalAddr()).Port()}
	if server.Addr().Is4() && !server.Addr().IsLoopback() {
		inside, err := s.stack.ListenUDP(netip.AddrPortFrom(s.tunnel.options.getDNSAddress(), 0))
		if err != nil {
			local.Close()
			return redirect{}, err
		}
		key.forwardedTarget = toClientAddress(inside.LocalAddr())
		s.serve(key, inside, &dns.Server{PacketConn: inside})
	}
	s.serve(key, local, &dns.Server{PacketConn: local})
	return key, nil
}

func (s *dnsService) closeListeners(key redirect) {
	for _, socket := range s.listeners[key] {
		socket.Close()
	}
	delete(s.listeners, key)
}

func (s *dnsService) Close() {
	for key := range s.listeners {
		s.closeListeners(key)
	}
}

// handleQuery forwards to server if that is valid, and otherwise to the system's name servers.
// A reply that concerns no covered name passes unchanged, and silence stays silence.
func (s *dnsService) handleQuery(writer dns.ResponseWriter, query *dns.Msg, server netip.AddrPort) {
	network, client := writer.LocalAddr().Network(), toClientAddress(writer.RemoteAddr()).Addr()
	reply := s.tunnel.answerLocally(client, query)
	if reply == nil {
		servers := []netip.AddrPort{server}
		if !server.IsValid() {
			servers = slices.DeleteFunc(slices.Clone(*s.tunnel.nameServers.Load()), s.isOwnAddress)
		}
		pending := s.queries.Start(s.stack.ctx, client)
		encoded := forwardQuery(pending.Context, network, servers, query)
		pending.Finish()
		if encoded == nil {
			return
		}
		if reply = s.tunnel.rewriteReply(client, query, encoded); reply == nil {
			_, _ = writer.Write(encoded)
			return
		}
	}
	if network == address.UDP {
		reply.Truncate(getUDPSize(query))
	}
	reply.Compress = true
	_ = writer.WriteMsg(reply)
}

func getUDPSize(query *dns.Msg) int {
	if extension := query.IsEdns0(); extension != nil {
		return int(extension.UDPSize())
	}
	return dns.MinMsgSize
}

// isOwnAddress reports whether a query to server would come back, as when resolv.conf names options.DNSListen.
func (s *dnsService) isOwnAddress(server netip.AddrPort) bool {
	listen := s.tunnel.options.DNSListen
	if server == listen || server.Addr() == s.tunnel.options.getDNSAddress() {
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

// boundedListener closes the connections that its table displaces.
type boundedListener struct {
	net.Listener
	connections *tunnel.TaskTable
}

func (l boundedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := l.connections.Start(context.Background(), toClientAddress(conn.RemoteAddr()).Addr())
	context.AfterFunc(accepted.Context, func() { conn.Close() })
	return &boundedConn{conn, sync.OnceFunc(accepted.Finish)}, nil
}

type boundedConn struct {
	net.Conn
	finish func()
}

func (c *boundedConn) Close() error {
	defer c.finish()
	return c.Conn.Close()
}
