package sdk_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestEarlyDataStaysWithinMemoryLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	device, listener := c.newClient("device", sdk.WithMemoryLimit(128<<10)), c.listen("host")
	request := make([]byte, sdk.MaxEarlyDataSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(request)
	received := make(chan []byte, 1)
	blockedContext, cancel := context.WithCancel(c.newContext())
	defer cancel()
	go func() {
		var data []byte
		if conn, err := listener.Accept(); err == nil {
			data, _ = io.ReadAll(conn)
		}
		received <- data
		_, _ = listener.Accept()
		time.AfterFunc(time.Second, cancel)
	}()
	conn, err := device.DialEarly(c.newContext(), "echo", request)
	requireNoError(t, err)
	requireNoError(t, conn.Close())
	if data := <-received; !bytes.Equal(data, request) {
		t.Errorf("the host read %d bytes, which differ from the %d of the request", len(data), len(request))
	}
	// Nobody reads this one, and the host's window and the limit together are smaller than it.
	if _, err := device.DialEarly(blockedContext, "echo", request); !errors.Is(err, sdk.ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) {
		t.Errorf("error=%v, expected ErrOutcomeUnknown at the end of the context", err)
	}
}
