package sdk_test

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestClientClosesConnectionToRouterUnderDroppedRoot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	c.startEchoServer("host", edgeNames[0])
	device := c.newClient("device", sdk.WithRouters(edgeNames[0]))
	defer c.dialEcho(device).Close()
	attemptCount := device.Stats().ConnectionAttempts
	root, err := pki.NewRoot(time.Now())
	requireNoError(t, err)
	device.ReplaceRoots([][]byte{root.Certificate})
	c.WaitUntil("the client connects again", func() bool { return device.Stats().ConnectionAttempts > attemptCount })
}
