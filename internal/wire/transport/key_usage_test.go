package transport

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// keyUsageLimit is the 2^24.5 full records that RFC 8446, section 5.5, allows for one key.
const keyUsageLimit = 362 << 30

func TestServerEndsConnectionBeforeKeyUsageLimit(t *testing.T) {
	limits := Limits{MaxFrameSize: 100, MaxQueueSize: 1 << 20}
	address, accepted := startServer(t, newServerConfig(t, protocol.Edge))
	secured, err := DialTLS(t.Context(), TCP{}, address, newClientConfig(protocol.Edge))
	mustSucceed(t, err)
	client, server := NewConn(secured, limits), NewConn(<-accepted, limits)
	for _, conn := range []*Conn{client, server} {
		t.Cleanup(conn.Close)
		conn.socket.transferredSize.Store(keyUsageLimit * 3 / 4)
	}
	mustSucceed(t, client.Send(nil, protocol.Flow{}, 1, 0, []byte("frame")))
	if err := server.ReadFrames(func(Frame) error { return io.ErrNoProgress }); !errors.Is(err, errKeyUsage) {
		t.Errorf("the server's ReadFrames = %v, expected %v", err, errKeyUsage)
	}
	if err := client.ReadFrames(func(Frame) error { return nil }); errors.Is(err, errKeyUsage) {
		t.Errorf("the client's ReadFrames = %v, expected the server's close", err)
	}
}

func TestKeyUsageCountsConnectionWithoutFrames(t *testing.T) {
	address, accepted := startServer(t, newServerConfig(t, protocol.Edge))
	client, err := DialTLS(t.Context(), TCP{}, address, newClientConfig(protocol.Edge))
	mustSucceed(t, err)
	defer client.Close()
	server := <-accepted
	defer server.Close()
	server.NetConn().(*socket).transferredSize.Store(maxTransferredSize - 1)
	_, err = server.Write([]byte("reply"))
	mustSucceed(t, errors.Join(err, server.SetReadDeadline(time.Now().Add(5*time.Second))))
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, errKeyUsage) {
		t.Errorf("Read: error=%v, expected %v", err, errKeyUsage)
	}
}
