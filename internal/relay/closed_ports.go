package relay

import (
	"net"
	"time"
)

const (
	// timeWaitDuration is how long Linux keeps the port of a connection that it closed first.
	timeWaitDuration = 60 * time.Second
	// minReuseAge is the age from which Linux itself reuses such a port, where net.ipv4.tcp_tw_reuse allows it.
	minReuseAge = time.Second
	// reuseThreshold is how many ports of one target stay in TIME_WAIT before any is reused. That leaves most ports to other programs.
	reuseThreshold = 4096
)

// closedPort is the local port of a connection in TIME_WAIT. The zero value is none.
type closedPort struct {
	caller   string
	number   uint16
	closedAt time.Time
	// halfClosed is set if the socket was closed before its server's FIN.
	halfClosed *socketAddresses
}

type socketAddresses struct{ local, remote *net.TCPAddr }

// getSocketAddresses requires a TCP socket, which may be closed.
func getSocketAddresses(socket net.Conn) *socketAddresses {
	return &socketAddresses{socket.LocalAddr().(*net.TCPAddr), socket.RemoteAddr().(*net.TCPAddr)}
}

// isReusable is false while the server has the connection open. A connect would reset that, and some systems then discard an unread upload.
func (p closedPort) isReusable() bool {
	return p.halfClosed == nil || isInTimeWait(p.halfClosed.local, p.halfClosed.remote)
}

// closedPorts holds the ports in TIME_WAIT for one target. See journal/time-wait.md.
type closedPorts struct {
	shares
	// Each queue is in order of age. reused holds the ports that a connect has bound, and refused those that it has failed to reuse.
	reusable, reused, refused []closedPort
	// taken holds the results of takeReusable that have not returned to a queue.
	taken map[uint16]bool
}

// recordClose takes the port of a connection that has just entered TIME_WAIT.
func (c *closedPorts) recordClose(port closedPort) {
	queue := &c.reusable
	if c.taken[port.number] {
		queue = &c.reused
	}
	c.addPort(queue, port)
}

func (c *closedPorts) addPort(queue *[]closedPort, port closedPort) {
	*queue = append(*queue, port)
	c.add(port.caller, 1)
	delete(c.taken, port.number)
}

func (c *closedPorts) takeOldest(queue *[]closedPort) closedPort {
	oldest := (*queue)[0]
	*queue = (*queue)[1:]
	c.add(oldest.caller, -1)
	return oldest
}

// takeReusable returns the zero value if a new connection should take a free port.
// It prefers a port that was bound before, because many versions of Linux select no such port for any program's connect.
func (c *closedPorts) takeReusable() closedPort {
	if !canReuseClosedPorts || c.total < reuseThreshold {
		return closedPort{}
	}
	for _, queue := range []*[]closedPort{&c.reused, &c.reusable} {
		if hasPortOlderThan(*queue, minReuseAge) {
			port := c.takeOldest(queue)
			c.taken[port.number] = true
			return port
		}
	}
	return closedPort{}
}

func (c *closedPorts) removeExpired() {
	for _, queue := range []*[]closedPort{&c.reusable, &c.reused, &c.refused} {
		for hasPortOlderThan(*queue, timeWaitDuration) {
			c.takeOldest(queue)
		}
	}
}

func hasPortOlderThan(queue []closedPort, age time.Duration) bool {
	return len(queue) > 0 && time.Since(queue[0].closedAt) > age
}
