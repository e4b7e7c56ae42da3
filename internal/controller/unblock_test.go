package controller_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// avoidingNetwork refuses to dial one address while isCut is set.
type avoidingNetwork struct {
	transport.TCP
	address string
	isCut   *atomic.Bool
}

func (n avoidingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.isCut.Load() && address == n.address {
		return nil, errors.New("the test has cut the connections to this controller")
	}
	return n.TCP.Dial(ctx, address)
}

func TestUnblockLiftsABlockThatOnlyTheCallerReaches(t *testing.T) {
	c := newCluster(t, 3, bootstrap.Plan{})
	var isCut atomic.Bool
	for index := range 2 {
		c.StartController(index, controller.Options{Network: avoidingNetwork{address: c.LoadConfig(2).ListenAddress, isCut: &isCut}})
	}
	c.StartControllers()
	c.PutObjects(&apiv1.Identity{Name: "scanner"})
	testcluster.WaitUntil(t, "c3 knows the identity", func() bool { return c.Controllers[2].Status().Index >= c.Admin.Index() })
	// The restart ends the open connections.
	c.StopControllers(2)
	isCut.Store(true)
	c.StartController(2, controller.Options{Network: gatedNetwork{isCut: &isCut}})
	holder := c.connect(c.Plan.Admin, 2)
	if response := must(holder.Block(t.Context(), "scanner")); response.Committed || len(response.Controllers) != 1 {
		t.Fatalf("response = %v, expected a block at c3 alone", response)
	}

	response := testcluster.RetryTransient(t, func(ctx context.Context) (*apiv1.ApplyResponse, error) { return c.Admin.Unblock(ctx, "scanner") })
	if !response.HasFoundBlock || len(response.UnaskedControllers) > 0 {
		t.Errorf("response = %v, expected a found block and no unasked controller", response)
	}
	isCut.Store(false)
	c.waitUntilBlocksSettle()
	if c.isBlocked("scanner") {
		t.Error("the block of c3 has outlived the unblock")
	}
}
