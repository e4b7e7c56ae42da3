package relay

import (
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

const (
	// maxPorts is just below the 28,232 ephemeral ports that Linux has for one target.
	maxPorts = 28000
	// timeWaitDuration is how long Linux keeps the port of a connection that it closed first.
	timeWaitDuration = 60 * time.Second
)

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
	// closed counts the entries of closedPorts for each target address.
	closed map[string]*shares
	// closedPorts is in order of expiry.
	closedPorts []closedPort
}

type closedPort struct {
	caller, target string
	expiresAt      time.Time
}

// admit lets a caller hold twice as many connections as remain free, and as many closed ports as remain free.
// The caller must call release after a nil result.
func (a *admission) admit(caller, target string) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.expireClosedPorts()
	if a.open.byCaller[caller] >= 2*(a.maxOpen-a.open.total) {
		return apierror.New(apierror.Overloaded, "identity=%q has its share of the host's limit=%d connections", caller, a.maxOpen)
	}
	if closed := a.closed[target]; closed != nil && closed.byCaller[caller] >= a.maxClosed-closed.total {
		return apierror.New(apierror.Overloaded, "identity=%q has closed %d connections in %s, its share of the host's ports; net.ipv4.tcp_tw_reuse=1 on the host lifts this limit",
			caller, closed.byCaller[caller], timeWaitDuration)
	}
	a.open.add(caller, 1)
	return nil
}

func (a *admission) release(caller, target string, holdsPort bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.open.add(caller, -1)
	if !holdsPort {
		return
	}
	if a.closed == nil {
		a.closed = map[string]*shares{}
	}
	if a.closed[target] == nil {
		a.closed[target] = &shares{}
	}
	a.closed[target].add(caller, 1)
	a.closedPorts = append(a.closedPorts, closedPort{caller, target, time.Now().Add(timeWaitDuration)})
}

func (a *admission) expireClosedPorts() {
	for now := time.Now(); len(a.closedPorts) > 0 && a.closedPorts[0].expiresAt.Before(now); {
		expired := a.closedPorts[0]
		a.closedPorts = a.closedPorts[1:]
		if a.closed[expired.target].add(expired.caller, -1); a.closed[expired.target].total == 0 {
			delete(a.closed, expired.target)
		}
	}
}

// reusesClosedPorts reports whether Linux reuses ports in TIME_WAIT for every target.
var reusesClosedPorts = sync.OnceValue(func() bool {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_tw_reuse")
	return strings.TrimSpace(string(setting)) == "1"
})

// hasTimeWait reports whether closing server first leaves its port unusable. By default Linux reuses those on loopback.
func hasTimeWait(server net.Conn) bool {
	socket, isSocket := server.(*net.TCPConn)
	if !isSocket {
		return false
	}
	remote, isKnown := socket.RemoteAddr().(*net.TCPAddr)
	return isKnown && !remote.IP.IsLoopback() && !reusesClosedPorts()
}
