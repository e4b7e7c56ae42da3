package controller_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/sim/faultfs"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// stallingNetwork counts dials. Once stalled, a dial blocks until release is
// closed, whatever its context says, so that retry loops stop counting.
type stallingNetwork struct {
	transport.TCP
	stalled   atomic.Bool
	release   <-chan struct{}
	dialCount atomic.Uint64
}

func (n *stallingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	if n.stalled.Load() {
		<-n.release
	}
	return n.TCP.Dial(ctx, address)
}

func TestLoginsMakeNoDiskWriteAndNoPeerCall(t *testing.T) {
	const loginCount = 200
	c, ctx := newCluster(t, 5, bootstrap.Plan{}), t.Context()
	disk, network := must(faultfs.New(t.TempDir())), &stallingNetwork{release: ctx.Done()}
	c.StartController(4, controller.Options{FS: disk, Network: network})
	defer disk.SetCondition(faultfs.Condition{})
	c.StartControllers()
	c.startNetwork()
	credentials := c.enroll(&apiv1.Identity{Name: "scanner"})
	c.waitForReplication()
	if disk.ChangeCount() == 0 || network.dialCount.Load() == 0 {
		t.Fatalf("the counters missed the replication: disk=%d dials=%d", disk.ChangeCount(), network.dialCount.Load())
	}

	// Stopping the peers closes their connections, so any peer call needs a dial.
	disk.SetCondition(faultfs.Condition{Stalled: true})
	network.stalled.Store(true)
	c.loseQuorum(0, 1, 2, 3)
	readCounts := func() [2]uint64 { return [2]uint64{disk.ChangeCount(), network.dialCount.Load()} }
	var before [2]uint64
	testcluster.WaitUntil(t, "all background work is blocked", func() bool {
		before = readCounts()
		time.Sleep(3 * time.Second)
		return readCounts() == before
	})

	var routedCount atomic.Int64
	direct := c.connect(credentials)
	device := testcluster.NewClient(t, credentials, sdk.WithLogger(c.Logger), sdk.WithLoginObserver(func(sdk.Login) { routedCount.Add(1) }))
	defer device.Close()
	var logins errgroup.Group
	logins.SetLimit(8)
	for range loginCount {
		logins.Go(func() error { return discard(direct.Login(ctx, "")) })
		if err := device.Reauthenticate(ctx); err != nil {
			t.Fatalf("login through the router: %v", err)
		}
	}
	if err := logins.Wait(); err != nil {
		t.Fatalf("login over HTTPS: %v", err)
	}
	if routedCount.Load() < loginCount {
		t.Errorf("%d logins went through the router, expected %d", routedCount.Load(), loginCount)
	}
	// A write or call that a login had only queued would start within this time.
	time.Sleep(time.Second)
	if after := readCounts(); after != before {
		t.Errorf("[disk changes, peer dials] went from %d to %d during the logins", before, after)
	}
}
