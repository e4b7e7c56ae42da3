package relay

import (
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"time"
)

var errReservedPortsTaken = fmt.Errorf("its file of UDP ports is unusable, and another host with that file has had the unrecorded ports in the last %s", replyTimeout)

// reservedPortLock gives the reserved ports to one of the processes that share a PortFile's path. It is a bound
// socket, so it needs no disk, and ends with its process. It is safe for concurrent use.
type reservedPortLock struct {
	network, address string
	// mutex guards the fields below, and is a leaf.
	mutex sync.Mutex
	// socket is nil while another process has the lock. It is closed when it is collected.
	socket net.PacketConn
	// usableAt is when the leases of a holder that has outlived this process's start have ended.
	usableAt time.Time
}

func newReservedPortLock(path string) *reservedPortLock {
	path, _ = filepath.Abs(path)
	lock := &reservedPortLock{network: "unixgram", address: fmt.Sprintf("@holdfast-ports/%x", hashText(path))}
	if runtime.GOOS != "linux" {
		const firstDynamicPort = 49152
		lock.network, lock.address = "udp", fmt.Sprint("127.0.0.1:", firstDynamicPort+hashText(path)%(1<<16-firstDynamicPort))
	}
	lock.socket, _ = net.ListenPacket(lock.network, lock.address)
	return lock
}

// tryAcquire takes the lock if it is free, and reports whether this process may use the reserved ports at now.
func (l *reservedPortLock) tryAcquire(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.socket == nil {
		l.socket, _ = net.ListenPacket(l.network, l.address)
		l.usableAt = now.Add(replyTimeout)
	}
	return !now.Before(l.usableAt)
}
