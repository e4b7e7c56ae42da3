package eventloop

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// Socket is the Conn of a TCP socket. It is safe for concurrent use, with one Write at a time.
type Socket struct {
	// mutex keeps descriptor open during a system call. It precedes the loop's mutex.
	mutex      sync.RWMutex
	descriptor int
	isClosed   bool
	// hasInput says that a read may return something. After hasHungUp no further event announces that.
	hasInput, hasHungUp atomic.Bool
	// writable is not nil while Write waits, and is closed to wake it.
	writable atomic.Pointer[chan struct{}]
	// task has no function until Start.
	task Task
}

// NewSocket is Adopt for a TCP connection.
func NewSocket(conn *net.TCPConn) (*Socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	socket := new(Socket)
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) {
		socket.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = cmp.Or(err, os.NewSyscallError("fcntl", duplicateErr)); err != nil {
		return nil, err
	}
	if err := processLoop.addSocket(socket); err != nil {
		_ = unix.Close(socket.descriptor)
		return nil, err
	}
	_ = conn.Close()
	return socket, nil
}

func (l *loop) addSocket(socket *Socket) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.poller == nil {
		if l.poller, err = startPoller(l.handleInput); err != nil {
			return err
		}
	}
	return l.poller.add(socket)
}

// Start implements Conn.
func (s *Socket) Start(priority Priority, handleInput func()) {
	processLoop.mutex.Lock()
	s.task.initialize(priority, handleInput)
	processLoop.mutex.Unlock()
	s.task.Schedule()
}

// WakeBy causes a call of the function from Start by deadline. Before Start it does nothing.
func (s *Socket) WakeBy(deadline clock.Instant) {
	processLoop.mutex.Lock()
	isStarted := s.task.run != nil
	processLoop.mutex.Unlock()
	if isStarted {
		s.task.ScheduleBy(deadline)
	}
}

// callSocket receives or sends buffer, which is not empty, and returns 0 and EAGAIN where that would block. The
// call is raw, because the runtime answers an ordinary one by waking its monitor thread, which costs more than the call.
func (s *Socket) callSocket(number uintptr, buffer []byte, flags uintptr) (int, unix.Errno) {
	result, _, errno := unix.RawSyscall6(number, uintptr(s.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(result), 0
}

// TryRead implements Conn. It makes no system call unless there has been an event since the socket was last empty.
func (s *Socket) TryRead(buffer []byte) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	if len(buffer) == 0 || !s.hasInput.Swap(false) {
		return 0, nil
	}
	size, errno := s.callSocket(unix.SYS_RECVFROM, buffer, 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, os.NewSyscallError("recvfrom", errno)
	case size == 0:
		return 0, io.EOF
	case size == len(buffer) || s.hasHungUp.Load():
		s.hasInput.Store(true)
		s.task.Schedule()
	}
	return size, nil
}

// InputDelay implements Conn.
func (s *Socket) InputDelay() time.Duration { return s.task.delay }

// TryWrite implements Conn.
func (s *Socket) TryWrite(data []byte) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	if len(data) == 0 {
		return 0, nil
	}
	size, errno := s.callSocket(unix.SYS_SENDTO, data, unix.MSG_NOSIGNAL)
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("sendto", errno)
	}
	return size, nil
}

// Write blocks until the socket has taken all of data, has failed, or is closed.
func (s *Socket) Write(data []byte) (int, error) {
	defer s.writable.Store(nil)
	for writtenSize := 0; ; {
		writable := make(chan struct{})
		s.writable.Store(&writable)
		size, err := s.TryWrite(data[writtenSize:])
		if writtenSize += size; err != nil || writtenSize == len(data) {
			return writtenSize, err
		}
		// Only a write that takes nothing is certain to be followed by an event.
		if size == 0 {
			<-writable
		}
	}
}

func (s *Socket) wakeWriter() {
	if writable := s.writable.Swap(nil); writable != nil {
		close(*writable)
	}
}

// Control is like that of syscall.RawConn.
func (s *Socket) Control(function func(descriptor uintptr)) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return net.ErrClosed
	}
	function(uintptr(s.descriptor))
	return nil
}

// DiscardOnClose makes Close reset the connection.
func (s *Socket) DiscardOnClose() {
	_ = s.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}

// Close ends a Write, and does not wait for the function from Start.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	processLoop.mutex.Lock()
	processLoop.poller.remove(s)
	processLoop.mutex.Unlock()
	s.wakeWriter()
	s.WakeBy(clock.ReadProcessClock())
	return os.NewSyscallError("close", unix.Close(s.descriptor))
}
