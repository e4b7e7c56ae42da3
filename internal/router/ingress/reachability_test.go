package ingress

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestLostListenerNeedsNoProbeCredit(t *testing.T) {
	for name, testCase := range map[string]struct {
		isEgressHeard bool
		expected      reachability
	}{
		"no egress answers":                     {false, listenerCutOff},
		"an egress answers, so a probe is owed": {true, listenerReachable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			lost := f.storeListener(1)
			f.runFor(time.Second)
			f.client.addCircuit(f.now, lost, 1, 0)
			for range 2 * probeBurst {
				f.ingress.probeCredit.RecordProbe(f.now, probeRate)
			}
			if testCase.isEgressHeard {
				lost.routes.routes[0].receivedAt = f.now
			}
			lost.setListing(f.now, true, true)
			f.runFor(200 * time.Millisecond)
			if isCutOff := lost.monitor.state >= listenerCutOff; isCutOff != (testCase.expected == listenerCutOff) {
				t.Errorf("state=%d, expected %d", lost.monitor.state, testCase.expected)
			}
		})
	}
}

// A router that is cut off must be able to test all its listeners as soon as a link returns.
func TestProbesWithoutLinkCostNoCredit(t *testing.T) {
	f := newFixture(t)
	for binding := range uint64(100) {
		silent := f.storeListener(binding + 1)
		silent.isListed = true
		silent.routes.replaceRoutes(f.now, []*wirev1.Route{{Routers: []uint32{1, 3, 2}}})
		silent.probe(f.now)
	}
	f.runFor(time.Minute)
	if debt := f.ingress.probeCredit.ComputeDebt(f.now, probeRate); debt != 0 {
		t.Errorf("debt=%.0f, expected 0", debt)
	}
}

func (f *fixture) storeListener(binding uint64) *listener {
	ticket := &wirev1.Ticket{Listeners: []*wirev1.TicketListener{{Binding: binding, Egresses: []*wirev1.TicketEgress{{RouterId: 2}}}}}
	f.ingress.tickets.getOrCreate(f.now, ticketKey{id: 1}).store(f.now, &ticketAnswer{Ticket: ticket})
	return f.ingress.tickets.listeners[ids.Binding(binding)]
}

func TestLostListenerIsCheckedOnlyWhileItHasCircuits(t *testing.T) {
	f := newFixture(t)
	lost := f.storeListener(1)
	f.runFor(time.Second)
	f.client.addCircuit(f.now, lost, 1, 0)
	lost.setListing(f.now, true, true)
	if f.runFor(offlineTimeout - time.Second); !lost.hasCircuits() || !lost.monitor.timer.IsScheduled() {
		t.Fatal("the listener has no circuit or no timer before offlineTimeout")
	}
	if f.runFor(offlineSpread + 2*time.Second); lost.hasCircuits() || lost.monitor.timer.IsScheduled() {
		t.Fatalf("has_circuits=%t is_scheduled=%t after offlineTimeout, expected neither", lost.hasCircuits(), lost.monitor.timer.IsScheduled())
	}
	if lost.setListing(f.now, true, false); !lost.monitor.timer.IsScheduled() {
		t.Error("the listener is not checked after a controller has announced its return")
	}
}
