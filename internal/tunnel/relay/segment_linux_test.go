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
	listener, err := (&net.ListenConfig{Control: LimitSegmentSize}).Listen(t.Context(), "tcp", "127.0.0.1:0")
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
