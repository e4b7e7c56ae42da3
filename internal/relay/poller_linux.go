package relay

import (
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// poller reports the input of sockets from one goroutine. It is an edge-triggered epoll set, which the runtime polls as one file.
type poller struct {
	descriptor int
	// mutex guards watches, which is keyed by descriptor. It is a leaf.
	mutex   sync.Mutex
	watches map[int32]*socketWatch
}

// socketWatch is one socket of the poller. The kernel removes the socket from the set when it is closed.
type socketWatch struct {
	descriptor int32
	notify     func(batch *transport.Batch)
}

var processPoller = poller{descriptor: -1, watches: map[int32]*socketWatch{}}

// watchSocket calls notify whenever a read of conn may have a result, also at once. notify is as in watchable.
// Only closeConn reports a close. It returns nil if conn is no open socket, or the system has no room for a watch.
func watchSocket(conn net.Conn, notify func(batch *transport.Batch)) (watch *socketWatch) {
	p := &processPoller
	controlSocket(conn, func(descriptor int) {
		watch = &socketWatch{int32(descriptor), notify}
		p.mutex.Lock()
		set, previous := p.getOrCreateSet(), p.watches[watch.descriptor]
		p.watches[watch.descriptor] = watch
		p.mutex.Unlock()
		if previous != nil {
			// Its socket was closed, and closeConn would now find only this one.
			previous.notify(nil)
		}
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: watch.descriptor}
		if unix.EpollCtl(set, unix.EPOLL_CTL_ADD, descriptor, &event) != nil {
			watch.stop()
			watch = nil
		}
	})
	return watch
}

// stop does nothing if w is nil.
func (w *socketWatch) stop() {
	if w == nil {
		return
	}
	p := &processPoller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.watches[w.descriptor] == w {
		delete(p.watches, w.descriptor)
	}
}

// closeConn closes conn, and wakes its reader.
func closeConn(conn net.Conn) {
	closed := -1
	controlSocket(conn, func(descriptor int) { closed = descriptor })
	if conn.Close(); closed >= 0 {
		processPoller.notifyWatch(nil, int32(closed))
	}
}

func (p *poller) notifyWatch(batch *transport.Batch, descriptor int32) {
	p.mutex.Lock()
	watch := p.watches[descriptor]
	p.mutex.Unlock()
	if watch != nil {
		watch.notify(batch)
	}
}

// getOrCreateSet returns -1 after a failure, and tries again in the next call. The caller holds the mutex.
func (p *poller) getOrCreateSet() (descriptor int) {
	if p.descriptor >= 0 {
		return p.descriptor
	}
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return -1
	}
	_ = unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "epoll")
	rawConn, err := file.SyscallConn()
	// A file that the runtime does not poll has no deadline.
	if err != nil || file.SetReadDeadline(time.Time{}) != nil {
		file.Close()
		return -1
	}
	p.descriptor = descriptor
	go p.dispatchEvents(rawConn)
	return descriptor
}

// dispatchEvents never returns.
func (p *poller) dispatchEvents(set syscall.RawConn) {
	events, batch := make([]unix.EpollEvent, 256), new(transport.Batch)
	_ = set.Read(func(descriptor uintptr) (isDone bool) {
		for {
			// The call has no timeout. An ordinary one would wake the runtime's monitor thread.
			count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
			if errno != 0 {
				return false
			}
			for _, event := range events[:count] {
				p.notifyWatch(batch, event.Fd)
			}
			batch.Flush()
			if int(count) < len(events) {
				return false
			}
		}
	})
}
