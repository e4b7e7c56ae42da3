package intercept

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

const (
	// dnsIdleTimeout ends a TCP connection that has none to a name server, whose own timeout would apply.
	dnsIdleTimeout   = 8 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// answerPackets serves the queries for server, or for the tunnel itself if that is invalid, until socket is closed.
func (s *dnsService) answerPackets(socket net.PacketConn, server nameServer) {
	if system, isSystem := socket.(*net.UDPConn); isSystem {
		// A reply must come from its query's destination. The call for the other IP version fails.
		_ = ipv4.NewPacketConn(system).SetControlMessage(ipv4.FlagDst, true)
		_ = ipv6.NewPacketConn(system).SetControlMessage(ipv6.FlagDst, true)
	}
	buffer := make([]byte, dns.MaxMsgSize)
	for {
		size, client, sendReply, err := readPacket(socket, buffer)
		if err != nil {
			return
		}
		query := dnsQuery{encoded: bytes.Clone(buffer[:size]), network: address.UDP, client: toClientAddress(client).Addr()}
		go func() {
			reply, mustForward := s.parseQuery(&query)
			if mustForward {
				reply = s.forward(query, server)
			}
			if reply != nil {
				sendReply(reply)
			}
		}()
	}
}

func readPacket(socket net.PacketConn, buffer []byte) (size int, client net.Addr, sendReply func([]byte), err error) {
	system, isSystem := socket.(*net.UDPConn)
	if !isSystem {
		size, client, err = socket.ReadFrom(buffer)
		return size, client, func(reply []byte) { _, _ = socket.WriteTo(reply, client) }, err
	}
	size, session, err := dns.ReadFromSessionUDP(system, buffer)
	if err != nil {
		return 0, nil, nil, err
	}
	return size, session.RemoteAddr(), func(reply []byte) { _, _ = dns.WriteToSessionUDP(system, reply, session) }, nil
}

// answerStreams is answerPackets for TCP.
func (s *dnsService) answerStreams(listener net.Listener, server nameServer) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			time.Sleep(acceptRetryDelay)
			continue
		}
		if err != nil {
			return
		}
		client := toClientAddress(conn.RemoteAddr()).Addr()
		stream := &dnsStream{service: s, conn: &dns.Conn{Conn: conn}, client: client, task: s.connections.Start(s.stack.ctx, client)}
		go stream.serve(server)
	}
}

// dnsStream is a client's TCP connection.
type dnsStream struct {
	service *dnsService
	client  netip.Addr
	task    *tunnel.Task
	conn    *dns.Conn
	// writeMutex orders the writes to conn.
	writeMutex sync.Mutex
	// upstream is nil before the first call of relay. relaying waits for the end of its replies.
	upstream *dns.Conn
	relaying sync.WaitGroup
}

func (s *dnsStream) serve(server nameServer) {
	defer s.task.Finish()
	context.AfterFunc(s.task.Context, func() { s.conn.Close() })
	var err error
	for err == nil {
		err = s.handleNextQuery(server)
	}
	if errors.Is(err, io.EOF) && s.upstream != nil {
		_ = s.upstream.Conn.(interface{ CloseWrite() error }).CloseWrite()
		s.relaying.Wait()
	}
}

func (s *dnsStream) handleNextQuery(server nameServer) (err error) {
	if s.upstream == nil {
		_ = s.conn.SetReadDeadline(time.Now().Add(dnsIdleTimeout))
	}
	query := dnsQuery{network: address.TCP, client: s.client}
	if query.encoded, err = s.conn.ReadMsgHeader(nil); err != nil {
		return err
	}
	s.task.Touch()
	reply, mustForward := s.service.parseQuery(&query)
	switch {
	case !mustForward:
		return s.write(reply)
	case server.IsValid() || isZoneTransfer(query.Msg):
		return s.relay(query, server)
	}
	return s.write(s.service.forward(query, server))
}

// write does nothing for a nil reply.
func (s *dnsStream) write(reply []byte) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if reply != nil {
		_, err = s.conn.Write(reply)
	}
	return err
}

// relay sends query on a connection to a name server that lasts as long as the client's. So queries may overlap, and have several replies.
func (s *dnsStream) relay(query dnsQuery, server nameServer) error {
	if s.upstream == nil {
		if err := s.connectUpstream(slices.Concat(s.service.tunnel.selectScopes(query, server)...)); err != nil {
			return err
		}
	}
	_, err := s.upstream.Write(query.encoded)
	return err
}

func (s *dnsStream) connectUpstream(servers []nameServer) error {
	for _, server := range servers {
		if socket, err := s.service.tunnel.nameServers.Load().dial(s.task.Context, address.TCP, server); err == nil {
			context.AfterFunc(s.task.Context, func() { socket.Close() })
			s.upstream = &dns.Conn{Conn: socket}
			s.relaying.Go(s.relayReplies)
			return s.conn.SetReadDeadline(time.Time{})
		}
	}
	return errors.New("no name server accepts a connection")
}

func (s *dnsStream) relayReplies() {
	defer s.conn.Close()
	for {
		encoded, err := s.upstream.ReadMsgHeader(nil)
		if err != nil {
			return
		}
		s.task.Touch()
		if reply := s.service.tunnel.rewriteReply(s.client, encoded); reply != nil {
			encoded = encodeReply(reply, dns.MaxMsgSize)
		}
		if s.write(encoded) != nil {
			return
		}
	}
}
