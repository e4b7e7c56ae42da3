package intercept

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

const (
	dnsPort = 53
	// forwardedQueryPort is where the device takes the redirected queries of other machines.
	forwardedQueryPort = 54
	// maxForwardedQueries bounds the queries that await a name server, and maxDNSConnections the clients' TCP connections.
	maxForwardedQueries = 1024
	maxDNSConnections   = 256
	// queryDivisor and connectionDivisor bound their shares of the file descriptors.
	queryDivisor      = 4
	connectionDivisor = 8
	// drainTimeout bounds how long a process that stops waits for the replies to the queries that it has forwarded.
	drainTimeout      = time.Second
	drainPollInterval = 5 * time.Millisecond
)

// redirectPorts take this machine's redirected queries, at each of its addresses:
// a socket that is bound to an interface cannot reach loopback.
type redirectPorts struct {
	udp, tcp uint16
	// hasQueryLog says that the process reads the NFLOG group with the number udp.
	hasQueryLog bool
}

// findServerFunc returns the name server of the queries from client to local, or false if they must be ignored.
type findServerFunc func(network string, client, local netip.AddrPort) (nameServer, bool)

// findNoServer is the findServerFunc of the tunnel's own addresses.
func findNoServer(string, netip.AddrPort, netip.AddrPort) (nameServer, bool) {
	return nameServer{}, true
}

// dnsService serves a responder at sockets. It forwards a redirected query only to the server that the client chose,
// so a server that asks another causes no loop. It is safe for concurrent use.
type dnsService struct {
	*responder
	// ctx ends every query and connection.
	ctx                  context.Context
	cancel               context.CancelFunc
	queries, connections *tunnel.TaskTable
}

func newDNSService(responder *responder) *dnsService {
	s := &dnsService{
		responder:   responder,
		queries:     tunnel.NewTaskTable(resources.ComputeDescriptorShare(maxForwardedQueries, queryDivisor)),
		connections: tunnel.NewTaskTable(resources.ComputeDescriptorShare(maxDNSConnections, connectionDivisor)),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// socketGroup holds sockets that are closed together.
type socketGroup []io.Closer

func (g socketGroup) Close() {
	for _, socket := range g {
		socket.Close()
	}
}

// ServeDevice serves DNS inside the device until stack and the result are closed. It must precede stack.ReadPackets.
func (s *dnsService) ServeDevice(stack *packetStack) (sockets socketGroup, err error) {
	s.unanswered.recordTakeover()
	own, ownIPv6 := s.options.getDNSAddress(), s.options.getDNSIPv6Address()
	finders := map[netip.AddrPort]findServerFunc{netip.AddrPortFrom(own, dnsPort): findNoServer}
	if s.options.redirectsQueries() {
		finders[netip.AddrPortFrom(own, forwardedQueryPort)] = s.findRedirectedServer
		finders[netip.AddrPortFrom(ownIPv6, forwardedQueryPort)] = s.findRedirectedServer
	}
	stack.takeDatagram = func(key tunnel.FlowKey, payload []byte) bool {
		findServer := finders[key.Destination]
		if findServer != nil {
			go s.answerDatagram(key, bytes.Clone(payload), findServer, func(reply []byte) { stack.writeDatagram(key, reply) })
		}
		return findServer != nil
	}
	err = errors.Join(stack.AddAddress(own), stack.AddAddress(ownIPv6))
	for local, findServer := range finders {
		listener, listenError := stack.ListenTCP(local)
		if err = errors.Join(err, listenError); listenError == nil {
			sockets = append(sockets, listener)
			go s.answerStreams(listener, findServer)
		}
	}
	if err != nil {
		return sockets, fmt.Errorf("serve DNS: %w", err)
	}
	return sockets, nil
}

// ServeListenAddress opens the sockets at options.DNSListen, if that is valid.
func (s *dnsService) ServeListenAddress() (socketGroup, error) {
	if !s.options.DNSListen.IsValid() {
		return nil, nil
	}
	s.unanswered.recordTakeover()
	socket, listener, err := s.serveSockets(s.options.DNSListen.String(), findNoServer)
	if err != nil {
		return nil, fmt.Errorf("serve DNS: %w", err)
	}
	return socketGroup{socket.conn, listener}, nil
}

// ServeRedirects opens the sockets for this machine's redirected queries, unless there are none.
func (s *dnsService) ServeRedirects() (socketGroup, redirectPorts, error) {
	if s.options.DNSListen.IsValid() || !s.options.redirectsQueries() {
		return nil, redirectPorts{}, nil
	}
	socket, listener, err := s.serveSockets(":0", s.findRedirectedServer)
	if err != nil {
		return nil, redirectPorts{}, fmt.Errorf("listen for redirected DNS queries: %w", err)
	}
	sockets := socketGroup{socket.conn, listener}
	ports := redirectPorts{udp: toClientAddress(socket.conn.LocalAddr()).Port(), tcp: toClientAddress(listener.Addr()).Port()}
	if queryLog := s.serveQueryLog(socket, ports.udp); queryLog != nil {
		sockets, ports.hasQueryLog = append(sockets, queryLog), true
	}
	return sockets, ports, nil
}

func (s *dnsService) serveSockets(hostPort string, findServer findServerFunc) (*dnsSocket, net.Listener, error) {
	socket, err := net.ListenPacket(address.UDP, hostPort)
	if err != nil {
		return nil, nil, err
	}
	listener, err := relay.ListenTCP(s.ctx, hostPort)
	if err != nil {
		socket.Close()
		return nil, nil, err
	}
	packets := newDNSSocket(socket.(*net.UDPConn))
	go s.answerPackets(packets, findServer)
	go s.answerStreams(listener, findServer)
	return packets, listener, nil
}

// findRedirectedServer is the findServerFunc of redirected queries.
func (s *dnsService) findRedirectedServer(network string, client, local netip.AddrPort) (nameServer, bool) {
	original, isFound := findOriginalFlow(network, s.options.selectZone(network, local.Port()), client, local)
	if !isFound || original.Destination == removeZone(local) {
		return nameServer{}, false
	}
	return s.selectServer(original.Destination, s.findSender(network, client, local), 0), true
}

// findSender returns the address that client has before any masquerade on the way to the device.
func (s *dnsService) findSender(network string, client, local netip.AddrPort) netip.Addr {
	servers := s.nameServers.Load()
	isInDevice := local.Addr() == s.options.getDNSAddress() || local.Addr() == s.options.getDNSIPv6Address()
	if !servers.isForwarding || !isInDevice || servers.linkIndexes[client.Addr()] == 0 {
		return client.Addr()
	}
	original, _ := findOriginalFlow(network, s.options.selectZone(network, local.Port()), client, local)
	return cmp.Or(original.Source, client).Addr()
}

// selectServer is nameServers.selectLink, and returns an invalid server for the tunnel's own address.
func (s *dnsService) selectServer(original netip.AddrPort, client netip.Addr, outputLink int) nameServer {
	if original.Addr() == s.options.getDNSAddress() {
		return nameServer{}
	}
	return s.nameServers.Load().selectLink(original, client, outputLink)
}

func (s *dnsService) answerDatagram(key tunnel.FlowKey, payload []byte, findServer findServerFunc, sendReply func([]byte)) {
	pending := s.queries.Start(s.ctx, key.Source.Addr())
	defer pending.Finish()
	server, isAccepted := findServer(address.UDP, key.Source, key.Destination)
	if !isAccepted {
		return
	}
	query := dnsQuery{encoded: payload, network: address.UDP, client: s.findSender(address.UDP, key.Source, key.Destination), server: server}
	reply, mustForward := s.parseQuery(&query)
	if mustForward {
		reply = s.forwardQuery(pending.Context, query)
	}
	if reply != nil {
		sendReply(reply)
	}
}

// forwardQuery returns a reply that concerns nothing covered unchanged, and nil for silence.
func (s *dnsService) forwardQuery(ctx context.Context, query dnsQuery) []byte {
	encoded := s.resolveQuery(ctx, query)
	if reply := s.rewriteReply(ctx, query, encoded); reply != nil {
		return encodeReply(reply, query.getMaxReplySize())
	}
	return encoded
}

// Drain returns once no query awaits its reply, or after drainTimeout.
func (s *dnsService) Drain() {
	// The first wait is for the queries that are still in a socket's queue.
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); {
		if time.Sleep(drainPollInterval); s.queries.Len() == 0 {
			return
		}
	}
}

// Close ends the queries and connections in progress.
func (s *dnsService) Close() { s.cancel() }

// isOwnAddress reports whether a query to server would come back, as when resolv.conf names options.DNSListen.
func (r *responder) isOwnAddress(server nameServer) bool {
	listen := r.options.DNSListen
	if server.AddrPort == listen || server.Addr() == r.options.getDNSAddress() {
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
