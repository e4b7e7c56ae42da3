package relay

import (
	"net"

	"golang.org/x/sys/unix"
)

// stateClosed is TCPS_CLOSED.
const stateClosed = 0

// querySystemDelivery reads the connection's state after the queue's size, because a reset may empty the queue.
func querySystemDelivery(socket *net.TCPConn, _ uint64, _ bool) (state deliveryState) {
	controlSocket(socket, func(descriptor socketHandle) {
		size, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
		info, infoError := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
		switch {
		case err != nil || infoError != nil || info.State == stateClosed:
		case size == 0:
			state = deliveryProven
		default:
			state = deliveryPending
		}
	})
	return state
}
