package sdk_test

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestShutdownReportsUndeliveredData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	device := c.newClient("device")
	dialed, accepted := c.connectPair(device, c.listen("host"))
	// The host reads nothing, so the write ends with more queued than its window.
	requireNoError(t, dialed.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = dialed.Write(make([]byte, 16<<20))
	requireNoError(t, dialed.Close())
	time.AfterFunc(time.Second, func() { _ = accepted.Abort() })
	if err := device.Shutdown(c.newContext()); !errors.Is(err, sdk.ErrReset) {
		t.Errorf("error=%v, expected ErrReset", err)
	}
}
