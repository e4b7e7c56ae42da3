package relay

import (
	"maps"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// maxPorts is just below the 28,232 ephemeral ports that Linux has for one target.
const maxPorts = 28000

// shares counts each caller's use of one resource.
type shares struct {
	total    int
	byCaller map[string]int
}

func (s *shares) add(caller string, delta int) {
	if s.byCaller == nil {
		s.byCaller = map[string]int{}
	}
	s.total += delta
	if s.byCaller[caller] += delta; s.byCaller[caller] == 0 {
		delete(s.byCaller, caller)
	}
}

// admission keeps one caller from taking all of a host's connections or ports. It is safe for concurrent use.
type admission struct {
	// maxOpen bounds the open connections, and maxClosed the ports in TIME_WAIT for each target.
	maxOpen, maxClosed int

	// mutex guards the fields below. No other lock is taken under it.
	mutex sync.Mutex
	// open includes connections that are still connecting.
	open shares
	// closed is keyed by the target's address. Targets with no port left were last removed at sweptAt.
	closed  map[string]*closedPorts
	sweptAt time.Time
}

// admit lets a caller hold twice as many connections as remain free, and as many closed ports as remain free.
// The caller must call release after a nil result.
func (a *admission) admit(caller, target string) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.expireClosedPorts(target)
	if a.open.byCaller[caller] >= 2*(a.maxOpen-a.open.total) {
		return apierror.New(apierror.Overloaded, "identity=%q has its share of the host's limit=%d connections", caller, a.maxOpen)
	}
	if closed := a.closed[target]; closed != nil && closed.byCaller[caller] >= a.maxClosed-closed.total {
		return apierror.New(apierror.Overloaded, "identity=%q has closed %d connections in %s, its share of the host's ports; a host on Linux reuses them if the server enables TCP timestamps",
			caller, closed.byCaller[caller], timeWaitDuration)
	}
	a.open.add(caller, 1)
	return nil
}

// release takes the local port that the connection has left in TIME_WAIT, or the zero value.
func (a *admission) release(caller, target string, heldPort closedPort) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.open.add(caller, -1); heldPort.number != 0 {
		heldPort.caller, heldPort.closedAt = caller, time.Now()
		a.getOrCreateClosed(target).recordClose(heldPort)
	}
}

// takeClosedPort returns the port that a new connection to target should reuse, or the zero value. returnClosedPort must follow a failure.
func (a *admission) takeClosedPort(target string) closedPort {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if closed := a.closed[target]; closed != nil {
		return closed.takeReusable()
	}
	return closedPort{}
}

func (a *admission) returnClosedPort(target string, port closedPort) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	closed := a.getOrCreateClosed(target)
	closed.addPort(&closed.refused, port)
}

func (a *admission) getOrCreateClosed(target string) *closedPorts {
	if a.closed == nil {
		a.closed = map[string]*closedPorts{}
	}
	if a.closed[target] == nil {
		a.closed[target] = &closedPorts{taken: map[uint16]bool{}}
	}
	return a.closed[target]
}

func (a *admission) expireClosedPorts(target string) {
	if closed := a.closed[target]; closed != nil {
		closed.removeExpired()
	}
	if len(a.closed) > 0 && time.Since(a.sweptAt) > timeWaitDuration {
		a.sweptAt = time.Now()
		maps.DeleteFunc(a.closed, func(_ string, closed *closedPorts) bool {
			closed.removeExpired()
			return closed.total == 0
		})
	}
}

// reusesClosedPorts reports whether Linux reuses ports in TIME_WAIT for every target.
var reusesClosedPorts = sync.OnceValue(func() bool {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_tw_reuse")
	return strings.TrimSpace(string(setting)) == "1"
})

// getHeldPort returns the local port that closing server first leaves unusable, or the zero value. By default Linux reuses those on loopback.
func getHeldPort(server net.Conn, hasServerEnded bool) (port closedPort) {
	remote, isSocket := server.RemoteAddr().(*net.TCPAddr)
	if !isSocket || remote.IP.IsLoopback() || reusesClosedPorts() {
		return port
	}
	if port.number = getLocalPort(server); port.number != 0 && !hasServerEnded {
		port.halfClosed = getSocketAddresses(server)
	}
	return port
}

// getLocalPort returns 0 unless conn is a TCP socket.
func getLocalPort(conn net.Conn) uint16 {
	if socket, isSocket := conn.(*net.TCPConn); isSocket {
		local, _ := socket.LocalAddr().(*net.TCPAddr)
		return local.AddrPort().Port()
	}
	return 0
}
