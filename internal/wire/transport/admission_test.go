package transport

import (
	"fmt"
	"net"
	"slices"
	"testing"
)

// pendingConn is a connection from remote whose handshake never ends.
type pendingConn struct {
	net.Conn
	remote   net.Addr
	isClosed bool
}

func (c *pendingConn) RemoteAddr() net.Addr { return c.remote }

func (c *pendingConn) Close() error {
	c.isClosed = true
	return nil
}

// fillLimiter starts handshakes from addresses until one is refused, and returns their connections.
func fillLimiter(limiter *handshakeLimiter, formatAddress func(index int) string) (admitted []*pendingConn) {
	for {
		conn := &pendingConn{remote: &net.TCPAddr{IP: net.ParseIP(formatAddress(len(admitted))), Port: len(admitted)}}
		if !limiter.tryAcquire(conn) {
			return admitted
		}
		admitted = append(admitted, conn)
	}
}

func formatDistinctAddress(index int) string {
	return fmt.Sprintf("198.18.%d.%d", index/256, index%256)
}

func countOpen(conns []*pendingConn) int {
	return len(slices.DeleteFunc(slices.Clone(conns), func(conn *pendingConn) bool { return conn.isClosed }))
}

func TestOneSourceCannotExcludeOthers(t *testing.T) {
	for name, formatAddress := range map[string]func(int) string{
		"one IPv4 address": func(int) string { return "192.0.2.1" },
		"one IPv6 network": func(index int) string { return fmt.Sprintf("2001:db8::%x", index) },
	} {
		t.Run(name, func(t *testing.T) {
			limiter := newHandshakeLimiter(maxPendingHandshakes)
			first := fillLimiter(limiter, formatAddress)
			if expected := maxPendingHandshakes - reservedHandshakes; len(first) != expected {
				t.Errorf("one source started %d handshakes, expected %d", len(first), expected)
			}
			others := fillLimiter(limiter, formatDistinctAddress)
			if countOpen(first) != 1 || countOpen(others) != maxPendingHandshakes-1 || len(others) != maxPendingHandshakes-1 {
				t.Errorf("the first source keeps %d handshakes and the others %d of %d, expected one for each of %d sources",
					countOpen(first), countOpen(others), len(others), maxPendingHandshakes)
			}
			limiter.release(first[0])
			limiter.release(others[0])
			if count := len(fillLimiter(limiter, func(int) string { return "192.0.2.2" })); count != 1 {
				t.Errorf("%d handshakes started after one open one ended, expected 1", count)
			}
		})
	}
}

func TestManySourcesWithSeveralHandshakesExcludeNoOther(t *testing.T) {
	limiter := newHandshakeLimiter(maxPendingHandshakes)
	var conns []*pendingConn
	for index := range 1 + reservedHandshakes/sourceHandshakeShare {
		conns = append(conns, fillLimiter(limiter, func(int) string { return formatDistinctAddress(index) })...)
	}
	if count := len(fillLimiter(limiter, func(int) string { return "192.0.2.1" })); count != 1 || countOpen(conns) != maxPendingHandshakes-1 {
		t.Errorf("a new source started %d handshakes beside %d, expected 1 beside %d", count, countOpen(conns), maxPendingHandshakes-1)
	}
}
