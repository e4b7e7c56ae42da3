package sdk_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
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

// This test is not parallel, because it measures the heap.
func TestQueuedDatagramsStayWithinMemoryLimit(t *testing.T) {
	const memoryLimit = 1 << 20
	c := startCluster(t, clusterOptions{})
	_, err := c.newClient("host", sdk.WithRouters("edge-2")).ListenPacket(c.newContext(), "echo")
	requireNoError(t, err)
	flow, err := c.newClient("device", sdk.WithRouters("edge-1"), sdk.WithMemoryLimit(memoryLimit)).DialPacket(c.newContext(), "echo")
	requireNoError(t, err)
	c.isolateNode("device")
	initialSize, datagram := measureHeapSize(), make([]byte, 60_000)
	for range 500 {
		_, err := flow.Write(datagram)
		requireNoError(t, err)
	}
	if growth := measureHeapSize() - initialSize; growth > 4*memoryLimit {
		t.Errorf("heap_growth=%d with memory_limit=%d", growth, memoryLimit)
	}
}

func measureHeapSize() int64 {
	// The second collection empties each sync.Pool.
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
