//go:build !linux

package relay

import (
	"net"
	"sync"
	"time"
)

const hasFullSocketState = false

func setMaxBackoff(net.Conn, time.Duration) {}

func getSocketOutputState(*net.TCPConn) OutputState { return outputUnknown }

func isFlushing(net.Conn) bool { return false }

// queryDelivery proves nothing unless the system's query has passed checkDeliveryQuery.
func queryDelivery(socket *net.TCPConn, writtenSize uint64, isFinQueued bool) deliveryState {
	if !isSystemQueryUsable() {
		return deliveryUnknown
	}
	return querySystemDelivery(socket, writtenSize, isFinQueued)
}

var isSystemQueryUsable = sync.OnceValue(func() bool { return checkDeliveryQuery(querySystemDelivery) == nil })

func hasReceivedFin(net.Conn) bool { return false }

// isSocketInputTruncated reports whether the next read of socket would fail. A failure behind unread data does not show.
func isSocketInputTruncated(socket *net.TCPConn, _ bool) (result bool) {
	controlSocket(socket, func(descriptor socketHandle) { result = hasPendingReadError(descriptor) })
	return result
}
