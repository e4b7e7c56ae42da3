package faultnet

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	// pollInterval is below the delay of any simulated path, so it adds none.
	pollInterval = time.Millisecond
	// After maxEmptyPollCount polls in a row without an event, the poller blocks.
	maxEmptyPollCount = 8
)

// poller tells sockets of their events once in each pollInterval. In Go's poller each write would wake the
// receiving process once when it really arrives, only to sleep until it is due. The zero value is ready.
type poller struct {
	// mutex guards the fields below, and is a leaf in the lock order.
	mutex sync.Mutex
	// sockets is nil while there are none, and epoll is valid otherwise.
	sockets map[int32]*polledSocket
	epoll   int
}

// polledSocket is a TCP socket outside Go's poller. It has one reader and one writer at a time.
type polledSocket struct {
	// Conn is closed, and has the addresses.
	net.Conn
	poller *poller
	// file is in blocking mode, and every call on it has MSG_DONTWAIT.
	file        *os.File
	raw         syscall.RawConn
	read, write waiter
}

// waiter blocks one direction of a polledSocket.
type waiter struct {
	// wake has a capacity of 1.
	wake     chan struct{}
	deadline atomic.Pointer[time.Time]
}

func (w *waiter) notify() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *waiter) setDeadline(deadline time.Time) error {
	w.deadline.Store(&deadline)
	w.notify()
	return nil
}

// repeat calls attempt after each event, until it is done or the deadline has passed.
func (w *waiter) repeat(raw syscall.RawConn, attempt func(descriptor uintptr) (isDone bool)) error {
	for {
		var expired <-chan time.Time
		if deadline := w.deadline.Load(); deadline != nil && !deadline.IsZero() {
			if time.Until(*deadline) <= 0 {
				return os.ErrDeadlineExceeded
			}
			expired = time.After(time.Until(*deadline))
		}
		isDone := false
		if err := raw.Control(func(descriptor uintptr) { isDone = attempt(descriptor) }); err != nil || isDone {
			return err
		}
		select {
		case <-w.wake:
		case <-expired:
		}
	}
}

// adopt takes ownership of conn, also if it fails.
func (p *poller) adopt(conn *net.TCPConn) (socket, error) {
	defer conn.Close()
	// The only error is that of a nil socket or file.
	raw, _ := conn.SyscallConn()
	var descriptor int
	var err error
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	err = unix.SetNonblock(descriptor, false)
	adopted := &polledSocket{Conn: conn, poller: p, file: os.NewFile(uintptr(descriptor), "socket")}
	adopted.read.wake, adopted.write.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	adopted.raw, _ = adopted.file.SyscallConn()
	if err = errors.Join(err, p.add(descriptor, adopted)); err != nil {
		return nil, errors.Join(err, adopted.Close())
	}
	return adopted, nil
}

func (p *poller) add(descriptor int, added *polledSocket) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets == nil {
		if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return err
		}
		p.sockets = map[int32]*polledSocket{}
		go p.run()
	}
	p.sockets[int32(descriptor)] = added
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(descriptor)})
}

// run returns within a second of the last socket's Close.
func (p *poller) run() {
	events := make([]unix.EpollEvent, 4096)
	for emptyCount := 0; ; time.Sleep(pollInterval) {
		count := 0
		if emptyCount >= maxEmptyPollCount {
			count, _ = unix.EpollWait(p.epoll, events, int(time.Second.Milliseconds()))
		} else if result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0); errno == 0 {
			count = int(result)
		}
		if emptyCount++; count > 0 {
			emptyCount = 0
		}
		if !p.dispatch(events[:max(count, 0)]) {
			return
		}
	}
}

func (p *poller) dispatch(events []unix.EpollEvent) (hasSockets bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		if ready := p.sockets[event.Fd]; ready != nil {
			if event.Events != unix.EPOLLOUT {
				ready.read.notify()
			}
			ready.write.notify()
		}
	}
	if len(p.sockets) == 0 {
		p.sockets = nil
		_ = unix.Close(p.epoll)
	}
	return p.sockets != nil
}

func (s *polledSocket) Close() error {
	_ = s.raw.Control(func(descriptor uintptr) {
		s.poller.mutex.Lock()
		defer s.poller.mutex.Unlock()
		delete(s.poller.sockets, int32(descriptor))
	})
	defer s.read.notify()
	defer s.write.notify()
	return s.file.Close()
}

func (s *polledSocket) Write(data []byte) (writtenCount int, err error) {
	waitErr := s.write.repeat(s.raw, func(descriptor uintptr) (isDone bool) {
		for count := 0; err == nil && writtenCount < len(data); writtenCount += count {
			if count, err = transport.WriteSocket(int(descriptor), data[writtenCount:]); errors.Is(err, syscall.EAGAIN) {
				err = nil
				return false
			}
		}
		return true
	})
	return writtenCount, cmp.Or(waitErr, err)
}

func (s *polledSocket) SetLinger(seconds int) error {
	return s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: int32(seconds)})
	})
}

func (s *polledSocket) setOption(option, value int) error {
	return s.raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, option, value) })
}

func (s *polledSocket) SetReadBuffer(size int) error  { return s.setOption(unix.SO_RCVBUF, size) }
func (s *polledSocket) SetWriteBuffer(size int) error { return s.setOption(unix.SO_SNDBUF, size) }

func (s *polledSocket) SetReadDeadline(deadline time.Time) error { return s.read.setDeadline(deadline) }
func (s *polledSocket) SetWriteDeadline(deadline time.Time) error {
	return s.write.setDeadline(deadline)
}
func (s *polledSocket) SyscallConn() (syscall.RawConn, error) { return polledRawConn{s.raw, s}, nil }

// polledRawConn waits for the poller.
type polledRawConn struct {
	syscall.RawConn
	socket *polledSocket
}

func (c polledRawConn) Read(attempt func(descriptor uintptr) (isDone bool)) error {
	return c.socket.read.repeat(c.RawConn, attempt)
}
