package relay

import (
	"encoding/binary"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// hasFullSocketState says that a socket reports an unread FIN, and what it has delivered even after its connection has ended.
const hasFullSocketState = true

// optionMaxBackoff is TCP_RTO_MAX_MS (Linux 6.15).
const optionMaxBackoff = 44

// setMaxBackoff bounds the time between the probes of a closed window, which take the place of keepalives.
func setMaxBackoff(conn net.Conn, limit time.Duration) {
	controlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, optionMaxBackoff, int(limit.Milliseconds()))
	})
}

// isFlushing reports whether conn is a socket that both ends have half-closed, and that still has data to send.
func isFlushing(conn net.Conn) (result bool) {
	controlSocket(conn, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		result = err == nil && (info.State == unix.BPF_TCP_LAST_ACK || info.State == unix.BPF_TCP_CLOSING) && info.Notsent_bytes > 0
	})
	return result
}

// getSocketOutputState returns OutputIdle for a socket that is closed or was reset.
func getSocketOutputState(socket *net.TCPConn) (state OutputState) {
	controlSocket(socket, func(descriptor int) {
		state = outputUnknown
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = classifyOutput(info)
		}
	})
	return state
}

func classifyOutput(info *unix.TCPInfo) OutputState {
	silence := time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
	switch {
	case info.State == unix.BPF_TCP_CLOSE || info.Unacked == 0 && info.Notsent_bytes == 0:
		return OutputIdle
	case silence >= PeerTimeout && int(max(info.Retransmits, info.Probes)) >= KeepAlive.Count:
		return OutputTimedOut
	}
	return OutputPending
}

// queryDelivery needs no writtenSize, because a reset leaves the count of unacknowledged bytes unchanged.
func queryDelivery(socket *net.TCPConn, _ uint64, isFinQueued bool) (state deliveryState) {
	controlSocket(socket, func(descriptor int) {
		if state = queryQueue(descriptor, isFinQueued); state != deliveryPending {
			return
		}
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && classifyOutput(info) == OutputPending {
			return
		}
		// The queue may have emptied, and the connection closed, since the first query.
		if state = queryQueue(descriptor, isFinQueued); state == deliveryPending {
			state = deliveryUnknown
		}
	})
	return state
}

// queryQueue is queryDelivery for a connection that has not failed.
func queryQueue(descriptor int, isFinQueued bool) deliveryState {
	size, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
	// A FIN counts as one byte, and Linux delays its acknowledgment.
	switch isOnlyFinQueued := size == 1 && isFinQueued; {
	case err != nil:
		return deliveryUnknown
	case size == 0 || isOnlyFinQueued:
		return deliveryProven
	}
	return deliveryPending
}

// hasReceivedFin reports whether conn is a socket whose peer's data is complete. It returns false once the socket has failed.
func hasReceivedFin(conn net.Conn) (result bool) {
	controlSocket(conn, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		result = err == nil && (info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_LAST_ACK || info.State == unix.BPF_TCP_CLOSING)
	})
	return result
}

// isSocketInputTruncated reports whether socket was reset or timed out before its peer's FIN. It reads no data,
// but a true result may have consumed the socket's error. hasWriteFailed says that a write may have consumed it earlier.
func isSocketInputTruncated(socket *net.TCPConn, hasWriteFailed bool) (result bool) {
	controlSocket(socket, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.State != unix.BPF_TCP_CLOSE || !hasWriteFailed && !hasPendingError(descriptor) {
			return
		}
		if unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_INQ, 1) != nil {
			return
		}
		control := make([]byte, unix.CmsgSpace(4))
		_, controlSize, _, _, err := unix.Recvmsg(descriptor, make([]byte, 1), control, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		if err != nil || controlSize < unix.CmsgLen(4) {
			// A read returns the socket's error only if no data and no FIN is queued.
			result = err != nil && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.EAGAIN)
			return
		}
		// TCP_INQ counts a FIN as one byte, and SIOCINQ does not. A concurrent read lowers only the latter, which gives false.
		unreadSize, err := unix.IoctlGetUint32(descriptor, unix.SIOCINQ)
		result = err == nil && unreadSize == binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])
	})
	return result
}

// hasPendingError does not consume the error, as SO_ERROR would.
func hasPendingError(descriptor int) bool {
	polled := []unix.PollFd{{Fd: int32(descriptor)}}
	_, err := unix.Poll(polled, 0)
	return err == nil && polled[0].Revents&unix.POLLERR != 0
}
