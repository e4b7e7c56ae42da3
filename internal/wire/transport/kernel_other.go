//go:build !linux

package transport

import (
	"net"
	"syscall"
)

// ReadSocket and WriteSocket take a non-blocking socket, which Go's are not on Windows.
var ReadSocket, WriteSocket, readOrdinarily = adaptCall(syscall.Read), adaptCall(syscall.Write), ReadSocket

func adaptCall[Descriptor ~int | ~uintptr](call func(Descriptor, []byte) (int, error)) func(int, []byte) (int, error) {
	return func(fileDescriptor int, buffer []byte) (int, error) { return call(Descriptor(fileDescriptor), buffer) }
}

// readKernelState is needed only with a congestion control that keeps its rate
// under random loss, which the other systems do not use by default.
func (*socket) readKernelState() (state kernelState, isAvailable bool) { return state, false }

// isStalled is needed only where netdial can set a segment size.
func isStalled(net.Conn) bool { return false }

func selectCongestionControl(syscall.RawConn) {}

func shortenRetransmissionTimeout(syscall.RawConn) {}
