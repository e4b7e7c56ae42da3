package sdk_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestShutdownReportsUndeliveredData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	device := c.newClient("device")
	dialed, accepted := c.connectPair(device, c.listen("host"))
	// The host reads nothing, so the bytes after its window stay queued.
	requireNoError(t, dialed.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := dialed.Write(make([]byte, 16<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error=%v, expected the write to block", err)
	}
	requireNoError(t, dialed.Close())
	time.AfterFunc(time.Second, func() { _ = accepted.Abort() })
	if err := device.Shutdown(c.newContext()); !errors.Is(err, sdk.ErrReset) {
		t.Errorf("error=%v, expected ErrReset", err)
	}
}

func TestAbandonedListenLeavesNoTerminator(t *testing.T) {
	t.Parallel()
	const roundTrip = 100 * time.Millisecond
	c := startCluster(t, clusterOptions{roundTrip: roundTrip})
	host, device := c.newClient("host", sdk.WithRouters("edge-2")), c.newClient("device", sdk.WithRouters("edge-1"))
	requireNoError(t, errors.Join(host.Connect(c.newContext()), device.Connect(c.newContext())))
	// The context ends while the router waits for the controller's decision.
	listenContext, cancelListen := context.WithTimeout(t.Context(), roundTrip/3)
	defer cancelListen()
	if _, err := host.Listen(listenContext, "echo"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Listen: error=%v, expected the context's", err)
	}
	time.Sleep(5 * roundTrip)
	c.WaitUntil("the service has no terminator", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := device.Dial(ctx, "echo")
		return errors.Is(err, sdk.ErrNoTerminator)
	})
}
