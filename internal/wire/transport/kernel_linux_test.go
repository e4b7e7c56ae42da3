package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestHopSelectsBBRWhereItIsAllowed(t *testing.T) {
	listener, err := TCP{}.Listen("127.0.0.1:0")
	mustSucceed(t, err)
	defer listener.Close()
	conn, err := TCP{IsDirect: true}.Dial(t.Context(), listener.Addr().String())
	mustSucceed(t, err)
	raw, err := conn.(*net.TCPConn).SyscallConn()
	mustSucceed(t, err)
	mustSucceed(t, raw.Control(func(fileDescriptor uintptr) {
		expected := "reno"
		if unix.SetsockoptString(int(fileDescriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") == nil {
			expected = "bbr"
		}
		mustSucceed(t, unix.SetsockoptString(int(fileDescriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
		t.Cleanup(NewConn(conn, Limits{}).Close)
		if actual, err := unix.GetsockoptString(int(fileDescriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); actual != expected {
			t.Errorf("congestion_control=%q error=%v, expected %q", actual, err, expected)
		}
	}))
}
