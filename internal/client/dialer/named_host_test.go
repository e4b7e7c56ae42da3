package dialer

import (
	"fmt"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// newDialerWithHosts has one working stream to each of hostCount named hosts, and has run one step.
func newDialerWithHosts(hostCount int) *Dialer {
	dialer := &Dialer{Loop: reconcile.NewLoop(reconcile.Environment{Timers: new(clock.Queue)}, func(clock.Instant) {})}
	for index := range hostCount {
		named := dialer.getOrCreateTarget(targetKey{"ssh", fmt.Sprint("scanner-", index)})
		named.addStream(&offeredListener{new(wirev1.OfferedListener), new(wirev1.ListenerStatement)})
	}
	dialer.BeginStep()
	dialer.Reconcile(1)
	return dialer
}

func BenchmarkStepAmongStreamsToNamedHosts(b *testing.B) {
	dialer := newDialerWithHosts(10_000)
	for b.Loop() {
		dialer.BeginStep()
		dialer.Reconcile(1)
	}
}

func TestStepsSkipIdleHostsAndTimerRemovesUnusedOnes(t *testing.T) {
	dialer := newDialerWithHosts(3)
	dialer.getOrCreateTarget(targetKey{"ssh", "unused"})
	ordinary := dialer.getOrCreateTarget(targetKey{name: "wms"})
	dialer.Reconcile(1)
	if stepped := dialer.steppedTargets.Values(); len(stepped) != 1 || stepped[0] != ordinary {
		t.Errorf("a step visits %d targets, expected only that of the ordinary service", len(stepped))
	}
	if dialer.Timers.Advance(clock.Instant(1).Add(hostRetention)); dialer.targets.Len() != 4 {
		t.Errorf("target_count=%d, expected the service and the 3 hosts with streams", dialer.targets.Len())
	}
}
