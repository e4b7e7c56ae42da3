package tunnel

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// receiveBatchSize is the most datagrams that one system call receives.
const receiveBatchSize = 32

// datagramReceiver reads a socket of either address family.
type datagramReceiver struct {
	socket   *ipv4.PacketConn
	messages [receiveBatchSize]ipv4.Message
}

func newDatagramReceiver(socket *net.UDPConn) *datagramReceiver {
	r := &datagramReceiver{socket: ipv4.NewPacketConn(socket)}
	for index := range r.messages {
		r.messages[index] = ipv4.Message{Buffers: [][]byte{make([]byte, maxPayloadSize)}, OOB: make([]byte, maxControlSize)}
	}
	return r
}

// receiveBatch waits for a datagram, and calls handle with it and with those that follow it already.
func (r *datagramReceiver) receiveBatch(handle func(source netip.AddrPort, control, payload []byte)) error {
	count, err := r.socket.ReadBatch(r.messages[:], 0)
	if err != nil {
		return err
	}
	for _, message := range r.messages[:count] {
		handle(message.Addr.(*net.UDPAddr).AddrPort(), message.OOB[:message.NN], message.Buffers[0][:message.N])
	}
	return nil
}

// trySendDatagram reports false if it has sent nothing. It never blocks.
func trySendDatagram(socket *net.UDPConn, payload, control []byte, destination netip.AddrPort) (isSent bool) {
	rawConn, err := socket.SyscallConn()
	// Package net resolves a zone.
	if err != nil || destination.Addr().Zone() != "" {
		return false
	}
	var peer unix.Sockaddr = &unix.SockaddrInet6{Addr: destination.Addr().As16(), Port: int(destination.Port())}
	if destination.Addr().Is4() {
		peer = &unix.SockaddrInet4{Addr: destination.Addr().As4(), Port: int(destination.Port())}
	}
	// Control, unlike Write, does not wait for a writer that is blocked.
	_ = rawConn.Control(func(descriptor uintptr) { isSent = unix.Sendmsg(int(descriptor), payload, control, peer, 0) == nil })
	return isSent
}
