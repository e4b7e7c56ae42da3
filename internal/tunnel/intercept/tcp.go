package intercept

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/relay"
	"github.com/wirrin-logistics/holdfast/internal/tunnel"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	// maxHandshakes bounds the SYN-ACKs that await their ACK. Each holds a connection to a server.
	maxHandshakes = 1024
	// handshakeTimeout allows for three lost SYN-ACKs.
	handshakeTimeout = 10 * time.Second
	// localKeepAliveIdle is how long Linux keeps a closed socket that awaits its peer's FIN. A keepalive then draws a reset.
	localKeepAliveIdle = time.Minute
)

type routedStream struct {
	route  address.Route
	cancel context.CancelFunc
}

// handleConnect answers a SYN only after the host has reached its server, and refuses it
// otherwise. A program that writes and exits therefore never reports a lost job as sent.
func (s *packetStack) handleConnect(request *tcp.ForwarderRequest) {
	id := request.ID()
	destination := toAddrPort(id.LocalAddress, id.LocalPort)
	source := s.findClient(tunnel.FlowKey{Source: toAddrPort(id.RemoteAddress, id.RemotePort), Destination: destination})
	route, err := s.findRoute(address.TCP, destination)
	if err != nil {
		level := slog.LevelWarn
		if errors.Is(err, address.ErrNotCovered) {
			level = slog.LevelDebug
		}
		s.logger.Log(s.ctx, level, "refusing a connection", "client", source, "destination", destination, "error", err)
		request.Complete(true)
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	stream := &routedStream{route, cancel}
	s.streams.Store(stream, true)
	connection := s.connections.Start(ctx, source.Addr())
	finish := func() {
		connection.Finish()
		s.streams.Delete(stream)
		cancel()
	}
	outgoing, err := s.dial.DialFor(connection.Context, source, address.TCP, route, s.logger)
	if err != nil {
		if connection.Context.Err() == nil {
			s.logger.Warn("dial failed", "client", source, "destination", route.Destination.String(), "error", err)
		}
		request.Complete(true)
		finish()
		return
	}
	incoming := &streamConn{events: new(waiter.Queue)}
	endpoint, handshakeError := s.completeHandshake(connection.Context, source.Addr(), request, incoming.events)
	request.Complete(handshakeError != nil)
	if handshakeError != nil {
		relay.Abort(outgoing)
		finish()
		return
	}
	incoming.window = s.windows.open(endpoint.SocketOptions(), s.connections.Len())
	endpoint.SocketOptions().SetKeepAlive(true)
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(selectKeepAliveIdle(source.Addr()))))
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIntervalOption(relay.KeepAlive.Interval)))
	_ = endpoint.SetSockOptInt(tcpip.KeepaliveCountOption, relay.KeepAlive.Count)
	incoming.endpoint = endpoint
	incoming.TCPConn = gonet.NewTCPConn(incoming.events, endpoint)
	tunnel.StartPipe(connection.Context, incoming, outgoing, connection.Touch, s.logger, func() {
		incoming.window.close()
		finish()
	})
}

// selectKeepAliveIdle spares a program of this machine most keepalives. It cannot vanish, because the kernel closes its sockets.
func selectKeepAliveIdle(client netip.Addr) time.Duration {
	if tunnel.IsLocalAddress(client) {
		return localKeepAliveIdle
	}
	return relay.KeepAlive.Idle
}

// completeHandshake fails when ctx ends, after handshakeTimeout, or when a newer handshake displaces this one.
func (s *packetStack) completeHandshake(ctx context.Context, client netip.Addr, request *tcp.ForwarderRequest, events *waiter.Queue) (tcpip.Endpoint, tcpip.Error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	handshake := s.handshakes.Start(ctx, client)
	defer handshake.Finish()
	returned := make(chan struct{})
	defer close(returned)
	// CreateEndpoint has no context, but gives up at a notification. It misses those that precede its wait.
	defer context.AfterFunc(handshake.Context, func() {
		for {
			events.Notify(waiter.WritableEvents)
			select {
			case <-returned:
				return
			case <-time.After(time.Millisecond):
			}
		}
	})()
	return request.CreateEndpoint(events)
}

// ResetOrphans ends connections that the stack of an earlier process had. A reset needs the sequence number that the client expects.
// The client reveals that in its reply to a segment outside its window, and the stack resets the unknown connection.
func (s *packetStack) ResetOrphans(connections []tunnel.FlowKey) {
	for _, connection := range connections {
		// No window holds both numbers.
		for _, sequenceNumber := range []uint32{0, 1 << 31} {
			probe := encodeSegment(connection.Destination, connection.Source, header.TCPFields{SeqNum: sequenceNumber, Flags: header.TCPFlagAck})
			s.link.device.WritePacket(stack.GSO{}, len(probe), [][]byte{probe})
		}
	}
}

// encodeSegment returns an IP packet with no payload.
func encodeSegment(source, destination netip.AddrPort, fields header.TCPFields) []byte {
	fields.SrcPort, fields.DstPort, fields.DataOffset = source.Port(), destination.Port(), header.TCPMinimumSize
	segment := header.TCP(make([]byte, header.TCPMinimumSize))
	segment.Encode(&fields)
	segment.SetChecksum(^segment.CalculateChecksum(header.PseudoHeaderChecksum(
		header.TCPProtocolNumber, toStackAddress(source.Addr()), toStackAddress(destination.Addr()), header.TCPMinimumSize)))
	return append(encodeIPHeader(source.Addr(), destination.Addr(), header.TCPProtocolNumber, len(segment), 0), segment...)
}

// WaitForConnections returns once every TCP connection has ended. It requires that s.ctx has ended.
func (s *packetStack) WaitForConnections() { s.connections.Wait() }

// streamConn is a TCP connection of the stack, with the methods that relay.StartPipe uses.
type streamConn struct {
	*gonet.TCPConn
	endpoint tcpip.Endpoint
	window   *window
	events   *waiter.Queue
	// isWriteClosed is set before CloseWrite or a close takes effect.
	isClosed, isWriteClosed atomic.Bool
	silence                 silenceMeter
	// hadFin is set once hasReceivedFin has returned true.
	hadFin atomic.Bool
	// isAbandoned is set once the client has stopped acknowledging after its FIN. Its data is still read.
	isAbandoned atomic.Bool
	// resetCheck sets wasReset in StateClose.
	resetCheck sync.Once
	wasReset   bool
}

// hasReceivedFin reports whether the client's data is complete, also after a reset or a timeout.
// The stack tells that only until it sends its own FIN, and then by the state until the connection fails.
func (c *streamConn) hasReceivedFin() bool {
	state := tcp.EndpointState(c.endpoint.State())
	if state == tcp.StateClosing || state == tcp.StateLastAck || c.endpoint.Readiness(0)&waiter.EventRdHUp != 0 {
		c.hadFin.Store(true)
	}
	// Close and Abort drop the unread data.
	return c.hadFin.Load() && !c.isClosed.Load()
}

// Read returns io.EOF exactly after a FIN. The stack reports a reset or a timeout to one call, and then an end of data.
func (c *streamConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.TCPConn.Read(buffer)
	c.window.addProgress(byteCount)
	hasFailed := err != nil && !os.IsTimeout(err) && tcp.EndpointState(c.endpoint.State()) == tcp.StateError
	switch {
	case errors.Is(err, io.EOF) && c.isClosed.Load():
		err = net.ErrClosed
	case hasFailed && c.hasReceivedFin():
		err = io.EOF
	case hasFailed && errors.Is(err, io.EOF):
		err = syscall.ECONNRESET
	}
	return byteCount, err
}

// Write fails on a connection that has ended even if data is empty, and with EPIPE after the client's FIN, as it does on a socket.
func (c *streamConn) Write(data []byte) (byteCount int, err error) {
	if c.hasEnded() {
		err = syscall.ECONNRESET
	} else {
		byteCount, err = c.TCPConn.Write(data)
		c.window.addProgress(byteCount)
	}
	if err != nil && c.hasEnded() && c.hasReceivedFin() {
		err = syscall.EPIPE
	}
	return byteCount, err
}

// CloseWrite sends FIN after the queued data.
func (c *streamConn) CloseWrite() error {
	c.hasReceivedFin()
	c.isWriteClosed.Store(true)
	return c.TCPConn.CloseWrite()
}

// inputEvents are those after which Read does not block.
const inputEvents = waiter.ReadableEvents | waiter.EventErr | waiter.EventHUp

func (c *streamConn) isReadable() bool {
	return c.endpoint.Readiness(inputEvents) != 0 || c.isClosed.Load()
}

// Watch calls notify whenever TryRead may have a result. It reports no reset, which IsInputTruncated tells from a complete upload.
func (c *streamConn) Watch(notify func(batch *transport.Batch, isReset bool)) {
	entry := waiter.NewFunctionEntry(inputEvents, func(waiter.EventMask) { notify(nil, false) })
	if c.events.EventRegister(&entry); c.isReadable() {
		notify(nil, false)
	}
}

// TryRead is Read that returns syscall.EAGAIN in place of blocking.
func (c *streamConn) TryRead(_ *transport.Batch, buffer []byte) (int, error) {
	if !c.isReadable() {
		return 0, syscall.EAGAIN
	}
	return c.Read(buffer)
}

// Close delivers the queued data, unless the client has vanished.
func (c *streamConn) Close() error { return c.close(c.isAbandoned.Load()) }

// Abort sends RST, unless the connection is already closed.
func (c *streamConn) Abort() error { return c.close(true) }

func (c *streamConn) close(shouldReset bool) error {
	if c.isWriteClosed.Store(true); !c.isClosed.Swap(true) {
		if shouldReset {
			c.endpoint.Abort()
		}
		c.endpoint.Close()
		c.events.Notify(waiter.EventHUp)
	}
	return nil
}
