package sdk_test

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestStreamOfKilledHostIsResetEarly(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	c.startEchoServer("host", "edge-3", "edge-4")
	conn := c.dialEcho(c.newClient("device", sdk.WithRouters("edge-1")))
	c.killNode("host")
	// The deadline is below the 15 s that a stream waits for a silent host.
	requireNoError(t, conn.SetDeadline(time.Now().Add(12*time.Second)))
	start := time.Now()
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, sdk.ErrReset) {
		t.Errorf("error=%v, expected ErrReset", err)
	}
	t.Logf("reset after %s", time.Since(start))
}

func TestStreamOutlivesHostDisconnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	c.startEchoServer("host", "edge-3", "edge-4")
	conn := c.dialEcho(c.newClient("device", sdk.WithRouters("edge-1")))
	c.addFault(faultnet.Cut, "host", 10*time.Second)
	_, _ = conn.Write([]byte("still open"))
	c.expectData(conn, "still open")
}
