package eventloop

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	inputEvents  = unix.EPOLLIN | hangupEvents
	hangupEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// poller holds the loop's sockets in an edge-triggered epoll instance. Its methods require the loop's mutex.
type poller struct {
	// socketEpoll and watchdog are the members of wakeEpoll, for which Go's poller waits. Go cannot stop
	// watching a descriptor, so only this indirection lets input arrive without waking a thread.
	socketEpoll, wakeEpoll int
	// watchdog is a timerfd.
	watchdog int
	// sockets is indexed by descriptor.
	sockets []*Socket
	events  [128]unix.EpollEvent
}

// startPoller returns a poller whose goroutine calls handleInput after each event while it is notifying.
func startPoller(handleInput func()) (*poller, error) {
	socketEpoll, socketErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeEpoll, wakeErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	watchdog, watchdogErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := errors.Join(socketErr, wakeErr, watchdogErr)
	if err == nil {
		err = errors.Join(unix.SetNonblock(wakeEpoll, true), unix.EpollCtl(wakeEpoll, unix.EPOLL_CTL_ADD, socketEpoll, &unix.EpollEvent{Events: unix.EPOLLIN}),
			unix.EpollCtl(wakeEpoll, unix.EPOLL_CTL_ADD, watchdog, &unix.EpollEvent{Events: unix.EPOLLIN}))
	}
	if err != nil {
		_ = unix.Close(socketEpoll)
		_ = unix.Close(watchdog)
		_ = unix.Close(wakeEpoll)
		return nil, os.NewSyscallError("epoll", err)
	}
	file := os.NewFile(uintptr(wakeEpoll), "epoll")
	// This fails if Go's poller has refused the descriptor.
	if err := file.SetReadDeadline(time.Time{}); err != nil {
		_ = unix.Close(socketEpoll)
		_ = unix.Close(watchdog)
		return nil, errors.Join(err, file.Close())
	}
	// The only error is that of a nil file, and Read fails only after Close.
	raw, _ := file.SyscallConn()
	go func() {
		_ = raw.Read(func(uintptr) (isDone bool) {
			handleInput()
			return false
		})
	}()
	return &poller{socketEpoll: socketEpoll, wakeEpoll: wakeEpoll, watchdog: watchdog}, nil
}

func (p *poller) setNotifying(isNotifying bool) {
	var event unix.EpollEvent
	if isNotifying {
		event.Events = unix.EPOLLIN
	}
	// Changing a member allocates nothing, so it cannot fail.
	_ = unix.EpollCtl(p.wakeEpoll, unix.EPOLL_CTL_MOD, p.socketEpoll, &event)
}

// setWatchdog calls handleInput after delay, and replaces any earlier call.
func (p *poller) setWatchdog(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	// The call does not block, and fails only for invalid arguments. See callSocket for why it is raw.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.watchdog), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (p *poller) add(socket *Socket) error {
	event := unix.EpollEvent{Events: inputEvents | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(socket.descriptor)}
	if err := unix.EpollCtl(p.socketEpoll, unix.EPOLL_CTL_ADD, socket.descriptor, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	if missingCount := socket.descriptor + 1 - len(p.sockets); missingCount > 0 {
		p.sockets = append(p.sockets, make([]*Socket, missingCount)...)
	}
	p.sockets[socket.descriptor] = socket
	return nil
}

// remove does not rely on close, because a child process may briefly hold the socket.
func (p *poller) remove(socket *Socket) {
	_ = unix.EpollCtl(p.socketEpoll, unix.EPOLL_CTL_DEL, socket.descriptor, nil)
	p.sockets[socket.descriptor] = nil
}

// poll passes recordInput the task of each started socket that has new input. It does not block.
func (p *poller) poll(recordInput func(*Task)) {
	for count := len(p.events); count == len(p.events); {
		// With no timeout the call is never interrupted. See callSocket for why it is raw.
		result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.socketEpoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if errno != 0 {
			panic(os.NewSyscallError("epoll_pwait", errno))
		}
		count = int(result)
		for _, event := range p.events[:count] {
			socket := p.sockets[event.Fd]
			if event.Events&(unix.EPOLLOUT|hangupEvents) != 0 {
				socket.wakeWriter()
			}
			if event.Events&hangupEvents != 0 {
				socket.hasHungUp.Store(true)
			}
			if event.Events&inputEvents != 0 {
				socket.hasInput.Store(true)
				if socket.task.run != nil {
					recordInput(&socket.task)
				}
			}
		}
	}
}
