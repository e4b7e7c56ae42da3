package intercept

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/miekg/dns"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
)

const (
	// dnsIdleTimeout ends a TCP connection that has none to a name server, whose own timeout would apply.
	dnsIdleTimeout   = 8 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// answerPackets serves queries until socket is closed.
func (s *dnsService) answerPackets(socket *dnsSocket, findServer findServerFunc) {
	buffer := make([]byte, dns.MaxMsgSize)
	for {
		payload, key, err := socket.ReadDatagram(buffer)
		if err != nil {
			return
		}
		go s.answerDatagram(key, bytes.Clone(payload), findServer, func(reply []byte) { socket.WriteReply(key, reply) })
	}
}

// answerStreams is answerPackets for TCP.
func (s *dnsService) answerStreams(listener net.Listener, findServer findServerFunc) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			time.Sleep(acceptRetryDelay)
			continue
		}
		if err != nil {
			return
		}
		// The client reads EOF only if serve or relayReplies has found an orderly end.
		relay.SetResetOnClose(conn, true)
		client, local := toClientAddress(conn.RemoteAddr()), toClientAddress(conn.LocalAddr())
		server, isAccepted := findServer(address.TCP, client, local)
		if !isAccepted {
			conn.Close()
			continue
		}
		stream := &dnsStream{
			service: s, task: s.connections.Start(s.ctx, client.Addr()),
			template: dnsQuery{network: address.TCP, client: s.findSender(address.TCP, client, local), server: server},
		}
		go stream.serve(newBufferedConn(conn))
	}
}

// dnsStream is a client's TCP connection.
type dnsStream struct {
	service *dnsService
	// template holds what all of the connection's queries share.
	template dnsQuery
	task     *tunnel.Task
	conn     *dns.Conn
	// writeMutex orders the writes to conn.
	writeMutex sync.Mutex
	// upstream is nil before the first call of relay. relaying waits for the end of its replies.
	upstream *dns.Conn
	relaying sync.WaitGroup
}

func (s *dnsStream) serve(client bufferedConn) {
	defer s.task.Finish()
	defer client.Close()
	context.AfterFunc(s.task.Context, func() { relay.Abort(client.Conn) })
	if s.template.server.IsValid() && s.relayOtherProtocol(client) {
		return
	}
	s.conn = &dns.Conn{Conn: client}
	var err error
	for err == nil {
		err = s.handleNextQuery()
	}
	if errors.Is(err, io.EOF) && s.upstream != nil {
		_ = s.upstream.Conn.(interface{ CloseWrite() error }).CloseWrite()
		s.relaying.Wait()
	} else if errors.Is(err, io.EOF) || os.IsTimeout(err) {
		relay.SetResetOnClose(client.Conn, false)
	}
}

func (s *dnsStream) handleNextQuery() (err error) {
	if s.upstream == nil {
		_ = s.conn.SetReadDeadline(time.Now().Add(dnsIdleTimeout))
	}
	query := s.template
	if query.encoded, err = s.conn.ReadMsgHeader(nil); err != nil {
		return err
	}
	s.task.Touch()
	reply, mustForward := s.service.parseQuery(&query)
	switch {
	case !mustForward:
		return s.write(reply)
	case query.server.IsValid() || isZoneTransfer(query.Msg):
		return s.relay(query)
	}
	return s.write(s.service.forwardQuery(s.task.Context, query))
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
func (s *dnsStream) relay(query dnsQuery) error {
	if s.upstream == nil {
		if err := s.connectUpstream(slices.Concat(s.service.selectScopes(query)...)); err != nil {
			return err
		}
	}
	_, err := s.upstream.Write(query.encoded)
	return err
}

func (s *dnsStream) connectUpstream(servers []nameServer) error {
	for _, server := range servers {
		if socket, err := s.service.nameServers.Load().dial(s.task.Context, address.TCP, server); err == nil {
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
			relay.SetResetOnClose(s.conn.Conn.(bufferedConn).Conn, !errors.Is(err, io.EOF))
			return
		}
		s.task.Touch()
		if reply := s.service.rewriteReply(s.task.Context, s.template, encoded); reply != nil {
			encoded = encodeReply(reply, dns.MaxMsgSize)
		}
		if s.write(encoded) != nil {
			return
		}
	}
}
