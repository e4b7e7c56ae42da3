package intercept

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const listenBacklog = 4096

// stackListener is a gonet.TCPListener whose connections can send a reset, and tell one from EOF.
type stackListener struct {
	*gonet.TCPListener
	stack    *packetStack
	endpoint tcpip.Endpoint
	events   waiter.Queue
}

// ListenTCP requires AddAddress.
func (s *packetStack) ListenTCP(local netip.AddrPort) (net.Listener, error) {
	l := &stackListener{stack: s}
	endpoint, err := s.stack.NewEndpoint(tcp.ProtocolNumber, getNetworkProtocol(local.Addr()), &l.events)
	if err != nil {
		return nil, fmt.Errorf("create an endpoint for address=%s: %s", local, err)
	}
	if err = endpoint.Bind(tcpip.FullAddress{NIC: nicID, Addr: toStackAddress(local.Addr()), Port: local.Port()}); err == nil {
		err = endpoint.Listen(listenBacklog)
	}
	if err != nil {
		endpoint.Close()
		return nil, fmt.Errorf("listen on address=%s: %s", local, err)
	}
	l.endpoint, l.TCPListener = endpoint, gonet.NewTCPListener(s.stack, &l.events, endpoint)
	return l, nil
}

func (l *stackListener) Accept() (net.Conn, error) {
	entry, notifications := waiter.NewChannelEntry(waiter.ReadableEvents)
	l.events.EventRegister(&entry)
	defer l.events.EventUnregister(&entry)
	for {
		endpoint, events, err := l.endpoint.Accept(nil)
		if err == nil {
			stream := &streamConn{TCPConn: gonet.NewTCPConn(events, endpoint), endpoint: endpoint, events: events}
			stream.window = l.stack.windows.open(endpoint.SocketOptions(), l.stack.connections.Len())
			return &acceptedConn{streamConn: stream}, nil
		}
		if _, wouldBlock := err.(*tcpip.ErrWouldBlock); !wouldBlock {
			return nil, fmt.Errorf("accept: %s", err)
		}
		<-notifications
	}
}

// acceptedConn is a connection of a stackListener.
type acceptedConn struct {
	*streamConn
	resetsOnClose atomic.Bool
	closeOnce     sync.Once
}

// SetLinger serves relay.SetResetOnClose.
func (c *acceptedConn) SetLinger(seconds int) error {
	c.resetsOnClose.Store(seconds == 0)
	return nil
}

func (c *acceptedConn) Close() error {
	defer c.closeOnce.Do(c.window.close)
	if c.resetsOnClose.Load() {
		return c.Abort()
	}
	return c.streamConn.Close()
}
