package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// dutyCycle is the schedule of a process that lacks CPU.
type dutyCycle struct{ stopped, running time.Duration }

// Each pause is shorter than the election timeout, so no follower campaigns.
var dutyCycles = []dutyCycle{
	{190 * time.Millisecond, 10 * time.Millisecond}, {450 * time.Millisecond, 50 * time.Millisecond},
	{700 * time.Millisecond, 20 * time.Millisecond}, {850 * time.Millisecond, 150 * time.Millisecond},
}

func (w *world) startDutyCycle(m *machine, cycle dutyCycle) {
	m.process.pausedUntil = w.now + cycle.stopped
	w.schedule(cycle.stopped+cycle.running, func() { w.startDutyCycle(m, cycle) })
}

func isLeader(m *machine) bool {
	isLeading, _ := m.process.core.Progress()
	return isLeading
}

func TestSlowLeaderTransfersLeadership(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		for _, cycle := range dutyCycles {
			t.Run(fmt.Sprint(memberCount, cycle), func(t *testing.T) {
				w := startMembers(memberCount)
				w.network.extraDelay = 25 * time.Millisecond
				w.startDutyCycle(w.machines[0], cycle)
				w.advance(4 * time.Second)
				for index := range 30 {
					write := w.submit(w.machines[memberCount-1].process, core.KindWrite, fmt.Sprint("write-", index), commandPut)
					if w.advance(500 * time.Millisecond); write.response == nil || write.response.Err != nil {
						t.Fatalf("write %d has response=%+v after 500ms, expected success", index, write.response)
					}
				}
			})
		}
	}
}

func TestSlowLeaderTransfersOnlyToVoterThatIsNotSlow(t *testing.T) {
	for _, healthyCount := range []int{0, 1} {
		w := startMembers(5)
		for _, m := range w.machines[:5-healthyCount] {
			w.startDutyCycle(m, dutyCycle{190 * time.Millisecond, 10 * time.Millisecond})
		}
		expectedLeader := w.machines[4*healthyCount]
		w.advance(4 * time.Second)
		for range 200 {
			if w.advance(100 * time.Millisecond); !isLeader(expectedLeader) {
				t.Fatalf("healthy_count=%d: controller %d does not lead at %s", healthyCount, expectedLeader.id, w.now)
			}
		}
	}
}

func TestLeaderKeepsLeadershipThroughRarePauses(t *testing.T) {
	w := startThreeMembers()
	w.startDutyCycle(w.machines[0], dutyCycle{800 * time.Millisecond, 3 * time.Second})
	for range 300 {
		if w.advance(100 * time.Millisecond); !isLeader(w.machines[0]) {
			t.Fatalf("the leader has changed at %s", w.now)
		}
	}
}

func TestSlowSurvivorAnswersSoonAfterQuorumIsLost(t *testing.T) {
	for _, cycle := range dutyCycles {
		for _, delay := range []time.Duration{0, 500 * time.Millisecond, 1500 * time.Millisecond} {
			w := startMembers(5)
			survivor := w.machines[4]
			w.startDutyCycle(survivor, cycle)
			w.advance(2 * time.Second)
			for _, m := range w.machines[:3] {
				m.crash()
			}
			w.advance(delay)
			write := w.submit(survivor.process, core.KindWrite, "write", commandPut)
			// The process needs one of its time slices to read the last messages, one to find none, and one to answer.
			timeout := max(time.Second, 3*(cycle.stopped+cycle.running))
			if w.advance(timeout); write.response == nil {
				t.Errorf("cycle=%v delay=%s: no response within %s", cycle, delay, timeout)
			}
		}
	}
}
