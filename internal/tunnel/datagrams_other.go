//go:build !linux

package tunnel

import (
	"net"
	"net/netip"
)

// datagramReceiver takes one datagram at a time, because only Linux has a call for several.
type datagramReceiver struct {
	socket  *net.UDPConn
	payload [maxPayloadSize]byte
	control [maxControlSize]byte
}

func newDatagramReceiver(socket *net.UDPConn) *datagramReceiver {
	return &datagramReceiver{socket: socket}
}

func (r *datagramReceiver) receiveBatch(handle func(source netip.AddrPort, control, payload []byte)) error {
	size, controlSize, _, source, err := r.socket.ReadMsgUDPAddrPort(r.payload[:], r.control[:])
	if err == nil {
		handle(source, r.control[:controlSize], r.payload[:size])
	}
	return err
}

func trySendDatagram(*net.UDPConn, []byte, []byte, netip.AddrPort) (isSent bool) { return false }
