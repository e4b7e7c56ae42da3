package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// measureWriteOutage returns the time until m acknowledges a write, of which it gets one every 10 ms.
func (w *world) measureWriteOutage(m *machine) time.Duration {
	startedAt, isAcknowledged := w.now, false
	for !isAcknowledged && w.now-startedAt < time.Minute {
		w.submitAndNotify(m.process, core.KindWrite, w.now.String(), commandPut, func(response core.Response) {
			isAcknowledged = isAcknowledged || response.Err == nil
		})
		w.advance(10 * time.Millisecond)
	}
	return w.now - startedAt
}

// measureFailovers returns the sorted outages of writes at the last machine after injectFault, for 100 seeds.
func measureFailovers(startWorld func() *world, injectFault func(*world)) (outages []time.Duration) {
	for seed := range uint64(100) {
		w := startWorld()
		w.random = rand.New(rand.NewPCG(seed, 1))
		w.advance(w.drawDuration(time.Second))
		injectFault(w)
		outages = append(outages, w.measureWriteOutage(w.machines[len(w.machines)-1]))
	}
	slices.Sort(outages)
	return outages
}

func requireTimelyFailovers(t *testing.T, outages []time.Duration) {
	t.Helper()
	longest := outages[len(outages)-1]
	t.Logf("median=%s p90=%s p99=%s longest=%s", outages[len(outages)/2], outages[len(outages)*9/10], outages[len(outages)*99/100], longest)
	if longest > 3*time.Second {
		t.Errorf("the longest outage of writes is %s, expected at most 3s", longest)
	}
}

// A split vote would add an election timeout.
func TestWritesResumeAfterSilentLeaderDeath(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		requireTimelyFailovers(t, measureFailovers(func() *world { return startMembers(memberCount) }, func(w *world) { w.machines[0].crash() }))
	}
}
