package transport

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeout is the least that a kernel with 100 ticks a second accepts.
const minRetransmissionTimeout = 20 * time.Millisecond

var readOrdinarily = syscall.Read

func (s *socket) readKernelState() (state kernelState, isAvailable bool) {
	if s.raw == nil {
		return state, false
	}
	err := s.raw.Control(func(fileDescriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fileDescriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if isAvailable = err == nil && info.Min_rtt != 0; isAvailable {
			state = kernelState{
				retransmissionCount: info.Total_retrans,
				unsentSize:          int(info.Notsent_bytes),
				queueDelay:          max(0, time.Duration(info.Rtt)-time.Duration(info.Min_rtt)) * time.Microsecond,
			}
		}
	})
	return state, err == nil && isAvailable
}

// isStalled reports whether either direction of conn has stopped. It is false once conn is closed.
func isStalled(conn net.Conn) (result bool) {
	tcp, isTCP := unwrapTLS(conn).(*net.TCPConn)
	if !isTCP {
		return false
	}
	// The only error is that of a nil connection.
	raw, _ := tcp.SyscallConn()
	_ = raw.Control(func(fileDescriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fileDescriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			result = info.Retransmits >= minStallTimeoutCount || time.Duration(info.Last_data_recv)*time.Millisecond >= minStallSilence
		}
	})
	return result
}

// ReadSocket is syscall.Read, and never blocks.
func ReadSocket(fileDescriptor int, buffer []byte) (int, error) {
	return callSocket(unix.SYS_RECVFROM, fileDescriptor, buffer)
}

// WriteSocket is syscall.Write, and never blocks.
func WriteSocket(fileDescriptor int, data []byte) (int, error) {
	return callSocket(unix.SYS_SENDTO, fileDescriptor, data)
}

// callSocket makes a raw call, which cannot block. The runtime answers an ordinary
// one by waking its monitor thread, which costs more than the call.
func callSocket(number uintptr, fileDescriptor int, buffer []byte) (int, error) {
	size, _, errno := unix.RawSyscall6(number, uintptr(fileDescriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// shortenRetransmissionTimeout lowers the least timeout from 200 ms, which is most of the delay of a lost packet that no other
// follows. The kernel lowers its delay of acknowledgments with it. Before Linux 6.15 the call fails, and the default stays.
func shortenRetransmissionTimeout(raw syscall.RawConn) {
	_ = raw.Control(func(fileDescriptor uintptr) {
		_ = unix.SetsockoptInt(int(fileDescriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
	})
}

// selectCongestionControl asks for BBR, because one hop carries many streams, and CUBIC slows them all at each
// random loss. Where the kernel lacks BBR or does not allow it, the system's default stays.
func selectCongestionControl(raw syscall.RawConn) {
	_ = raw.Control(func(fileDescriptor uintptr) {
		_ = unix.SetsockoptString(int(fileDescriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}
