package sdk_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestDialLeavesHostThatFallsSilentBeforeConfirm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	var hasSilentHost atomic.Bool
	for _, name := range []string{"host", "other-host"} {
		listener, err := c.newClient(name, sdk.WithRouters("edge-2", "edge-3")).Listen(c.newContext(), "echo", sdk.WithManualAccept())
		requireNoError(t, err)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				if !hasSilentHost.Swap(true) {
					// The host acknowledges the open meanwhile.
					time.Sleep(100 * time.Millisecond)
					c.isolateNode(name)
					return
				}
				_ = conn.(*sdk.Conn).Confirm()
			}
		}()
	}
	device := c.newClient("device", sdk.WithRouters("edge-1"))
	requireNoError(t, device.Connect(c.newContext()))
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	_, err := device.Dial(ctx, "echo")
	requireNoError(t, err)
}

func TestIdleStreamLearnsOfExitWithNoController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	dialed, _ := c.connectPair(c.newClient("device", sdk.WithRouters("edge-1")), c.listen("host", "edge-2", "edge-3"))
	c.StopControllers(0)
	c.killNode("host")
	requireNoError(t, dialed.SetDeadline(time.Now().Add(testTimeout)))
	if _, err := dialed.Read(make([]byte, 1)); !errors.Is(err, sdk.ErrReset) {
		t.Errorf("error=%v, expected ErrReset", err)
	}
}
