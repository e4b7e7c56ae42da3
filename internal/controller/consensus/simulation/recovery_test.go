package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// startRecovery returns where the result will be stored.
func (m *machine) startRecovery(options core.RecoveryOptions) *error {
	result := errors.New("no response")
	m.process.deliver(func() { m.process.core.Recover(options, func(_ core.RecoveryReport, err error) { result = err }) })
	return &result
}

// startTwoSurvivors returns five members, of which only the last two still run.
func startTwoSurvivors() (w *world, first, second *machine) {
	w = startMembers(5)
	for _, m := range w.machines[:3] {
		m.crash()
	}
	w.advance(5 * time.Second)
	return w, w.machines[3], w.machines[4]
}

func TestRecoveryOnFullDiskFailsAndNeverCompletes(t *testing.T) {
	for _, dryRun := range []bool{true, false} {
		w, full, _ := startTwoSurvivors()
		full.fullUntil = w.now + 20*time.Second
		result := full.startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}, DryRun: dryRun})
		w.advance(15 * time.Second)
		if !errors.Is(*result, apierror.Unavailable) {
			t.Errorf("dryRun=%t: error = %v, expected UNAVAILABLE", dryRun, *result)
		}
		w.advance(15 * time.Second)
		if epoch := full.process.core.Epoch(); epoch != nil {
			t.Errorf("dryRun=%t: epoch = %v after a failed recovery", dryRun, epoch)
		}
	}
}

func TestUnstoredEpochYieldsToAnotherRecovery(t *testing.T) {
	w, stalled, other := startTwoSurvivors()
	// The disk stalls after it was checked, while the recovery waits for the other log.
	other.process.pausedUntil = w.now + time.Second
	firstResult := stalled.startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}})
	w.advance(500 * time.Millisecond)
	stalled.stalledUntil = w.now + 20*time.Second
	w.advance(15 * time.Second)
	if !errors.Is(*firstResult, apierror.OutcomeUnknown) {
		t.Errorf("error = %v, expected OUTCOME_UNKNOWN", *firstResult)
	}
	secondResult := other.startRecovery(core.RecoveryOptions{Survivors: []string{"5"}})
	w.advance(15 * time.Second)
	if *secondResult != nil || !stalled.isFenced() {
		t.Errorf("error = %v, fenced = %t, expected the second recovery to fence the first", *secondResult, stalled.isFenced())
	}
}

// A leader that survives steps down late, and keeps its follower's election timer from running until then.
func TestRecoveryWaitsForASurvivingLeaderToStepDown(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 100 * time.Millisecond {
		w := startMembers(5)
		w.advance(delay)
		for _, m := range w.machines[2:] {
			m.crash()
		}
		result := w.machines[1].startRecovery(core.RecoveryOptions{Survivors: []string{"1", "2"}, DryRun: true})
		w.advance(10 * time.Second)
		if *result != nil {
			t.Errorf("delay=%s: %v", delay, *result)
		}
	}
}

func TestRecoveryIsRefusedBesideARestartedMajority(t *testing.T) {
	w, first, _ := startTwoSurvivors()
	w.machines[2].start()
	w.advance(5 * time.Second)
	result := first.startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}})
	w.advance(10 * time.Second)
	if !errors.Is(*result, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT", *result)
	}
}

// Only the member with the full disk holds the last write.
func TestRecoveryCopiesTheLogOfAFullDiskThatCompletesTheMajority(t *testing.T) {
	w := startMembers(5)
	full, survivor := w.machines[2], w.machines[3]
	for _, m := range w.machines[3:] {
		w.setIsolated(m, true)
	}
	w.requireWrite(t, w.machines[0])
	acknowledgedIndex := w.machines[0].appliedIndex
	full.fullUntil = w.now + time.Hour
	w.advance(time.Second)
	for _, m := range w.machines[:2] {
		m.crash()
	}
	w.advance(3 * time.Second)
	for _, m := range w.machines[3:] {
		w.setIsolated(m, false)
	}
	w.advance(300 * time.Millisecond)
	var report core.RecoveryReport
	result := errors.New("no response")
	survivor.process.deliver(func() {
		survivor.process.core.Recover(core.RecoveryOptions{Survivors: []string{"4", "5"}}, func(r core.RecoveryReport, err error) { report, result = r, err })
	})
	w.advance(10 * time.Second)
	if result != nil || report.AdoptedIndex < acknowledgedIndex {
		t.Fatalf("error = %v, report = %+v, expected a recovery that includes index=%d", result, report, acknowledgedIndex)
	}
	w.requireWrite(t, survivor)
}

func TestRecoveryCopiesCommittedEntriesThatAFullDiskCannotServe(t *testing.T) {
	// The disk fills between the arrival of an entry and that of its commit, which then waits behind the next entry.
	for delay := time.Duration(0); delay < 60*time.Millisecond; delay += 5 * time.Millisecond {
		w := startMembers(5)
		survivor, full := w.machines[3], w.machines[4]
		w.setIsolated(survivor, true)
		// The others commit the write only after the full disk has stored it.
		w.machines[1].stalledUntil, w.machines[2].stalledUntil = w.now+50*time.Millisecond, w.now+50*time.Millisecond
		write := w.submit(w.machines[0].process, core.KindWrite, "write", commandPut)
		w.advance(delay)
		full.fullUntil = w.now + time.Hour
		w.submit(w.machines[0].process, core.KindWrite, "next", commandPut)
		w.advance(time.Second)
		for _, m := range w.machines[:3] {
			m.crash()
		}
		w.advance(3 * time.Second)
		w.setIsolated(survivor, false)
		w.advance(3 * time.Second)
		command := w.history.getEpoch(0).applied[write.requestID]
		isHeld := full.disk.holdsCommand(command)
		result := survivor.startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}})
		w.advance(15 * time.Second)
		if *result != nil || isHeld && !survivor.disk.holdsCommand(command) {
			t.Fatalf("delay=%s isHeld=%t: error=%v, expected a recovery that keeps the write", delay, isHeld, *result)
		}
	}
}

func TestRecoveryBesideAFullDiskNeedsALeaderThatCannotCommit(t *testing.T) {
	for isLeaderCutToo, expected := range map[bool]error{true: nil, false: apierror.Conflict} {
		w := startMembers(5)
		survivor := w.machines[1]
		w.machines[2].fullUntil = w.now + time.Hour
		for _, m := range w.machines[3:] {
			w.network.cuts[m.id][survivor.id].active = true
			if isLeaderCutToo {
				m.crash()
			}
		}
		w.advance(5 * time.Second)
		result := survivor.startRecovery(core.RecoveryOptions{Survivors: []string{"1", "2"}})
		w.advance(10 * time.Second)
		if !errors.Is(*result, expected) {
			t.Fatalf("isLeaderCutToo=%t: error = %v, expected %v", isLeaderCutToo, *result, expected)
		}
		w.requireWrite(t, w.machines[0])
	}
}

func TestRecoveryRefusesToAdoptItsOwnRemoval(t *testing.T) {
	w := startThreeMembers()
	survivor := w.machines[2]
	w.transferLeaderTo(survivor)
	for _, m := range w.machines[:2] {
		m.stalledUntil = w.now + time.Minute
	}
	w.submit(survivor.process, core.KindWrite, "removal", commandRemoveLast)
	w.advance(500 * time.Millisecond)
	for _, m := range w.machines[:2] {
		m.crash()
	}
	w.advance(5 * time.Second)
	result := survivor.startRecovery(core.RecoveryOptions{Survivors: []string{"3"}})
	w.advance(5 * time.Second)
	if !errors.Is(*result, apierror.Conflict) || survivor.process.state.memberCount != 3 {
		t.Errorf("error = %v, memberCount = %d, expected CONFLICT and 3", *result, survivor.process.state.memberCount)
	}
}
