package relay

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

func TestUnreadLoopbackStreamHoldsLittleKernelMemory(t *testing.T) {
	const maxSize = 1 << 20
	// Linux caches each destination's degree of reordering, and sizes new send buffers by it.
	// Other transfers on a busy machine raise that of 127.0.0.1, so this test has an address of its own.
	listener, err := (&net.ListenConfig{Control: LimitSegmentSize}).Listen(t.Context(), "tcp", "127.70.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	application, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer application.Close()
	_ = application.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	if size, err := application.Write(make([]byte, 8*maxSize)); size > maxSize || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the sockets took %d bytes with error=%v, expected a timeout after at most %d", size, err, maxSize)
	}
}
