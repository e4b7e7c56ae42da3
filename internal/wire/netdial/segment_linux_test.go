package netdial

import (
	"errors"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSegmentsFitLeastMTUExceptOnLoopback(t *testing.T) {
	for address, isLimited := range map[string]bool{"192.0.2.1:443": true, "127.0.0.1:443": false} {
		var segmentSize int
		// The error ends the dial before its connect.
		_, _ = NewDirectDialer(nil, func(_, _ string, socket syscall.RawConn) error {
			_ = socket.Control(func(descriptor uintptr) {
				segmentSize, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
			})
			return errors.ErrUnsupported
		})(t.Context(), address)
		if (segmentSize == safeSegmentSize) != isLimited {
			t.Errorf("segment_size=%d for address=%s, expected is_limited=%t", segmentSize, address, isLimited)
		}
	}
}
