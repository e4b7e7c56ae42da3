package relay

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"
)

const (
	// The check writes checkedSize bytes, which fit the send buffer and not the peer's receive buffer.
	checkedSize       = 128 << 10
	checkedWindowSize = 4 << 10
	// deliveryCheckTimeout bounds each step of the check.
	deliveryCheckTimeout = 2 * time.Second
)

// deliveryQuery asks the operating system about a socket that has taken writtenSize bytes.
type deliveryQuery func(socket *net.TCPConn, writtenSize uint64, isFinQueued bool) deliveryState

// checkDeliveryQuery tests query on loopback, so that one which misreads a system's counters confirms nothing.
// It must report queued data as pending, as proven once the peer has read it, and as unknown once the peer has reset.
func checkDeliveryQuery(query deliveryQuery) error {
	readAll := func(peer net.Conn) { _, _ = io.CopyN(io.Discard, peer, checkedSize) }
	if err := checkDeliveryOutcome(query, readAll, deliveryProven); err != nil {
		return err
	}
	return checkDeliveryOutcome(query, Abort, deliveryUnknown)
}

func checkDeliveryOutcome(query deliveryQuery, finishPeer func(peer net.Conn), expected deliveryState) error {
	socket, peer, err := connectNarrowLoopback()
	if err != nil {
		return err
	}
	defer socket.Close()
	defer peer.Close()
	deadline := time.Now().Add(deliveryCheckTimeout)
	if err := errors.Join(socket.SetDeadline(deadline), peer.SetDeadline(deadline), socket.SetWriteBuffer(2*checkedSize)); err != nil {
		return err
	}
	if _, err := socket.Write(make([]byte, checkedSize)); err != nil {
		return err
	}
	if state := query(socket, checkedSize, false); state != deliveryPending {
		return fmt.Errorf("delivery_state=%d with unsent data, expected %d", state, deliveryPending)
	}
	finishPeer(peer)
	for deadline = time.Now().Add(deliveryCheckTimeout); time.Now().Before(deadline); time.Sleep(minDeliveryPollInterval) {
		if state := query(socket, checkedSize, false); state == expected {
			return nil
		} else if state != deliveryPending {
			return fmt.Errorf("delivery_state=%d, expected %d", state, expected)
		}
	}
	return fmt.Errorf("the delivery is still pending after %s, expected delivery_state=%d", deliveryCheckTimeout, expected)
}

// connectNarrowLoopback returns both ends of a connection whose peer has a small receive buffer from its creation.
func connectNarrowLoopback() (socket *net.TCPConn, peer net.Conn, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	dialer := net.Dialer{Timeout: deliveryCheckTimeout, Control: func(_, _ string, rawConn syscall.RawConn) error {
		return rawConn.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(socketHandle(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, checkedWindowSize)
		})
	}}
	if peer, err = dialer.Dial("tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	if socket, err = listener.AcceptTCP(); err != nil {
		return nil, nil, errors.Join(err, peer.Close())
	}
	return socket, peer, nil
}
