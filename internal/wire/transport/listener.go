package transport

import (
	"net"
	"net/netip"
	"sync"
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
)

// A listener of LimitConnections holds at most maxPlainConnections, and a plainConnectionDivisor-th of the descriptors.
const (
	maxPlainConnections    = 256
	plainConnectionDivisor = 16
)

// KeepHeadroom returns a listener that refuses each connection that fails resources.CheckHeadroom, with an error that matches EMFILE.
func KeepHeadroom(listener net.Listener) net.Listener { return headroomListener{listener} }

type headroomListener struct{ net.Listener }

func (l headroomListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if socket, isSocket := conn.(syscall.Conn); isSocket && err == nil {
		// The only error is that of a nil connection.
		raw, _ := socket.SyscallConn()
		if err := resources.CheckHeadroom(raw); err != nil {
			_ = conn.Close()
			return nil, err
		}
	}
	return conn, err
}

// LimitConnections bounds the connections of a listener that needs no authentication, such as that for metrics.
// A further one replaces the idlest of the source that has the most.
func LimitConnections(listener net.Listener) net.Listener {
	limit := resources.ComputeDescriptorShare(maxPlainConnections, plainConnectionDivisor)
	return &limitedListener{Listener: listener, open: fairtable.New[netip.Prefix, net.Conn, net.Conn](limit)}
}

type limitedListener struct {
	net.Listener
	// mutex is a leaf.
	mutex sync.Mutex
	open  *fairtable.Table[netip.Prefix, net.Conn, net.Conn]
}

func (l *limitedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if evicted, didEvict := l.open.Add(ParseSource(conn.RemoteAddr()), conn, conn); didEvict {
		_ = evicted.Close()
	}
	return &limitedConn{conn, l}, nil
}

type limitedConn struct {
	net.Conn
	listener *limitedListener
}

func (c *limitedConn) Write(data []byte) (int, error) {
	c.listener.mutex.Lock()
	c.listener.open.Touch(c.Conn)
	c.listener.mutex.Unlock()
	return c.Conn.Write(data)
}

func (c *limitedConn) Close() error {
	c.listener.mutex.Lock()
	c.listener.open.Remove(c.Conn)
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}
