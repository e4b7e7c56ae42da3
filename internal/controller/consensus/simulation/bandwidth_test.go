package simulation

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// One copy of a large command takes 5 s, which is longer than every retry interval.
const (
	largeCommandSize = 1 << 20
	slowLineRate     = largeCommandSize / 5
)

func (w *world) submitLargeWrite(origin *machine) *attempt {
	w.commandPadding = largeCommandSize
	defer func() { w.commandPadding = 0 }()
	return w.submit(origin.process, core.KindWrite, "large", commandPut)
}

func (w *world) setIsolated(m *machine, isIsolated bool) {
	for _, other := range w.machines {
		w.network.cuts[m.id][other.id].active, w.network.cuts[other.id][m.id].active = isIsolated, isIsolated
	}
}

func TestLargeEntryCrossesSlowLineOnce(t *testing.T) {
	for _, testCase := range []struct {
		name string
		// run returns the member whose line is measured.
		run func(w *world, leader, second, third *machine) *machine
	}{
		{"append to a returning follower", func(w *world, leader, _, third *machine) *machine {
			w.network.cuts[leader.id][third.id].active = true
			w.submitLargeWrite(leader)
			w.advance(200 * time.Millisecond)
			w.network.cuts[leader.id][third.id].active = false
			w.network.lines[third.id].bytesPerSecond = slowLineRate
			return third
		}},
		{"forwarded write", func(w *world, leader, _, third *machine) *machine {
			w.network.lines[leader.id].bytesPerSecond = slowLineRate
			w.submitLargeWrite(third)
			return leader
		}},
		{"forwarded write on its way back", func(w *world, _, _, third *machine) *machine {
			w.network.lines[third.id].bytesPerSecond = slowLineRate
			w.submitLargeWrite(third)
			return third
		}},
		{"catch-up without a leader", func(w *world, leader, second, third *machine) *machine {
			w.setIsolated(third, true)
			w.submitLargeWrite(leader)
			w.advance(time.Second)
			w.network.cuts[second.id][third.id].active, w.network.cuts[third.id][second.id].active = false, false
			w.network.lines[third.id].bytesPerSecond = slowLineRate
			return third
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			w := startThreeMembers()
			expectedIndex := w.machines[0].appliedIndex + 1
			receiver := testCase.run(w, w.machines[0], w.machines[1], w.machines[2])
			w.advance(12 * time.Second)
			if copyCount := w.network.lines[receiver.id].byteCount / largeCommandSize; copyCount != 1 || receiver.appliedIndex != expectedIndex {
				t.Errorf("copyCount = %d, appliedIndex = %d, expected 1 and %d", copyCount, receiver.appliedIndex, expectedIndex)
			}
		})
	}
}

func TestRecoveryWaitsForALogOnASlowLine(t *testing.T) {
	w := startMembers(5)
	holder, survivor := w.machines[0], w.machines[4]
	for _, m := range w.machines[1:] {
		w.network.lines[m.id].bytesPerSecond = largeCommandSize / 25
	}
	w.submitLargeWrite(holder)
	w.advance(200 * time.Millisecond)
	for _, m := range w.machines[1:4] {
		m.crash()
	}
	w.advance(30 * time.Second)
	result := survivor.startRecovery(core.RecoveryOptions{Survivors: []string{"1", "5"}})
	if w.advance(time.Minute); *result != nil {
		t.Errorf("error = %v, expected a recovery", *result)
	}
}
