package sdk_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/faultnet"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// Only edge-2 hears of the loss, and its statement reaches the host after a dial that follows the attribute's return.
func TestDelayedStatementKeepsConnectionWithRestoredAttribute(t *testing.T) {
	t.Parallel()
	testcluster.RunUntilConclusive(t, dialBeforeDelayedStatement)
}

// dialBeforeDelayedStatement returns an error if the dial was so late that the statement may have preceded it.
func dialBeforeDelayedStatement(t *testing.T) error {
	const statementDelay = 2 * time.Second
	c := startCluster(t, clusterOptions{})
	withAttribute := &apiv1.Identity{Name: "device", Attributes: []string{"payroll"}}
	c.PutObjects(withAttribute)
	listener, device := c.listen("host", "edge-2", "edge-3"), c.newClient("device", sdk.WithRouters("edge-1"))
	// The opens give both egresses an access to check.
	for range 5 {
		c.acceptFrom(device, listener)
		time.Sleep(statementDelay / 10)
	}
	c.cutFromController("edge-1")
	c.cutFromController("edge-3")
	cutAt := time.Since(c.start)
	c.fabric.Add(faultnet.Fault{
		Kind: faultnet.Cut, Start: cutAt, End: cutAt + statementDelay,
		Nodes: faultnet.NewNodeSet(findNodeID("host")), Peers: faultnet.NewNodeSet(findNodeID("edge-2")),
	})
	c.PutObjects(&apiv1.Identity{Name: "device"})
	time.Sleep(statementDelay / 2)
	c.PutObjects(withAttribute)

	presenting := c.acceptFrom(device, listener)
	if len(presenting.PeerAttributes()) == 0 {
		if elapsed := time.Since(c.start) - cutAt; elapsed >= statementDelay {
			return fmt.Errorf("the dial ended %s after the cut began, expected less than %s", elapsed, statementDelay)
		}
		t.Fatal("the connection has no attribute, although the statement of its loss is still delayed")
	}
	select {
	case <-presenting.Done():
		t.Errorf("error = %v, expected that the connection stays open", presenting.Err())
	case <-time.After(3 * statementDelay):
	}
	return nil
}
