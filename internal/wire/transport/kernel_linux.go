package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func readKernelState(raw controlledSocket) (state kernelState, isAvailable bool) {
	err := raw.Control(func(fileDescriptor uintptr) {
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
