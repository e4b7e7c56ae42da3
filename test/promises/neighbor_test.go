package promises

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

// The identity is newer than the partition, so only a controller can give it a session.
func TestIngressThatReachesNoControllerServesLoginThroughNeighbor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 10*time.Minute)
	c.startRelays()
	pair := c.openPairs(c.openDialer(), "earlier", "", 1)[0]
	c.partitionNodes([]*node{c.Routers[findNodeIndex(c.Routers, ingressRouter)]}, c.Controllers)
	latecomer := c.openClient("latecomer", "device", sdk.WithRouters(ingressRouter))
	c.requireNoError(waitUntil(convergenceTimeout, func() error {
		if result := c.performDial(latecomer, echoService); result.Code != codeOK {
			return errors.New(result.Message)
		}
		return nil
	}))
	c.requireTransfer(pair)
}
