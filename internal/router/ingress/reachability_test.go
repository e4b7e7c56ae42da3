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

// A device has idle circuits to several lost hosts, and each separate notice costs a write, a wake-up and a read.
func TestChecksOfLostListenersShareTheirInstants(t *testing.T) {
	f := newFixture(t)
	var lost []*listener
	for index := range uint64(20) {
		ticket := &wirev1.Ticket{Listeners: []*wirev1.TicketListener{{Binding: index + 1, Egresses: []*wirev1.TicketEgress{{RouterId: 2}}}}}
		cached := f.ingress.tickets.getOrCreate(f.now, ticketKey{id: ids.Service(index + 1)})
		cached.store(f.now, &ticketAnswer{Ticket: ticket})
		f.runFor(10 * time.Millisecond)
		f.client.addCircuit(f.now, cached.listeners[0], index+1, 0)
		cached.listeners[0].setListing(f.now, true, true)
		lost = append(lost, cached.listeners[0])
	}
	instantCount, warnedCount := 0, 0
	for range 5000 {
		f.runFor(time.Millisecond)
		previousCount := warnedCount
		warnedCount = 0
		for _, each := range lost {
			warnedCount += each.service.watchers.Len()
		}
		if warnedCount > previousCount {
			instantCount++
		}
	}
	if warnedCount != len(lost) || instantCount > 2 {
		t.Errorf("warned_count=%d instant_count=%d, expected %d and at most 2", warnedCount, instantCount, len(lost))
	}
}
