//go:build !linux

package transport

import "syscall"

// readKernelState is needed only with a congestion control that keeps its rate
// under random loss, which the other systems do not use by default.
func readKernelState(syscall.RawConn) (state kernelState, isAvailable bool) {
	return kernelState{}, false
}

func selectCongestionControl(syscall.RawConn) {}
