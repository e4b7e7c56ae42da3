package routerapi

import (
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/circuit"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// observedLease signals each read of the gateway's state.
type observedLease chan struct{}

func (l observedLease) Status() lease.Status {
	l <- struct{}{}
	return lease.Status{}
}

func TestSlowSweepUsesSeveralGoroutines(t *testing.T) {
	f := newFixture(t)
	var now clock.Instant
	options, reads := f.gateway.options, make(observedLease, 8)
	options.Lease, options.ReadClock = reads, func() clock.Instant { now = now.Add(time.Second); return now }
	g := New(options)
	g.extraSweeperCount = 1
	for _, id := range []ids.Router{1, 2} {
		g.ingresses.Set(id, &ingress{id: id, table: circuit.NewTable(id, 1)})
	}
	f.apply(newDeletion(apiv1.Kind_KIND_SERVICE, "wms"))
	var sweep sync.WaitGroup
	defer sweep.Wait()
	g.ingresses.Get(1).mutex.Lock()
	defer g.ingresses.Get(1).mutex.Unlock()
	sweep.Go(g.SweepCircuits)
	for _, reader := range []string{"New", "SweepCircuits", "the sweep of the second ingress"} {
		select {
		case <-reads:
		case <-time.After(10 * time.Second):
			t.Fatalf("%s did not run while the first ingress was busy", reader)
		}
	}
}
