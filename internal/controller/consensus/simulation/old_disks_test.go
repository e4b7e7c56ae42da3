package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func (w *world) trustDisks(machines ...*machine) {
	for _, m := range machines {
		m.process.deliver(func() { m.process.core.TrustDisk() })
	}
}

// requireUnverified requires that each of machines has no quorum, and reports that it awaits a witness.
func (w *world) requireUnverified(t *testing.T, machines ...*machine) {
	t.Helper()
	for _, m := range machines {
		err, own := w.tryRead(m, time.Second), m.process.core.Status().Members[m.id-1]
		if !errors.Is(err, apierror.NoQuorum) || own.Suspension != peerv1.Suspension_SUSPENSION_UNVERIFIED_DISK {
			t.Fatalf("controller %d: error = %v, status = %+v, expected NO_QUORUM and an unverified disk", m.id, err, own)
		}
	}
}

func (m *machine) restoreOldDisk() {
	m.crash()
	m.disk, m.degraded, m.undetectable = m.oldDisk.clone(), true, true
}

// The simulation's checkers report a lost write.
func TestTwoOldDisksLoseNoWrite(t *testing.T) {
	for name, keepsLaggingUp := range map[string]bool{"the others restart too": false, "the others were cut off": true} {
		t.Run(name, func(t *testing.T) {
			w := startMembers(5)
			holder, restored, lagging := w.machines[0], w.machines[1:3], w.machines[3:]
			for i := range restored {
				if w.cutOff(lagging[i]); !keepsLaggingUp {
					lagging[i].crash()
				}
			}
			w.advance(time.Second)
			for _, m := range restored {
				m.oldDisk = m.disk.clone()
			}
			w.requireWrite(t, holder)
			holder.crash()
			for _, m := range restored {
				m.restoreOldDisk()
			}
			w.network.cuts = [idLimit][idLimit]cut{}
			for _, m := range w.machines[1:] {
				m.start()
			}
			w.advance(10 * time.Second)
			w.requireUnverified(t, restored...)
			holder.start()
			w.advance(15 * time.Second)
			w.requireWrite(t, restored[0])
		})
	}
}

// The leader counts an acknowledgement that the restored member has forgotten, and its append reaches a witness only after that has testified.
func TestForgottenAcknowledgementLosesNoWrite(t *testing.T) {
	w := startMembers(5)
	leader, restored, lateHolder, witnesses := w.machines[0], w.machines[1], w.machines[2], w.machines[2:]
	setCut := func(from *machine, receivers []*machine, isActive bool) {
		for _, to := range receivers {
			w.network.cuts[from.id][to.id].active = isActive
		}
	}
	setCut(restored, witnesses, true)
	restored.oldDisk = restored.disk.clone()
	write := w.submit(leader.process, core.KindWrite, "in flight", commandPut)
	w.advance(time.Millisecond)
	setCut(leader, witnesses, true)
	w.advance(100 * time.Millisecond)
	if len(restored.disk.log.Entries) <= len(lateHolder.disk.log.Entries) {
		t.Fatal("the entry did not reach only the member that is restored next")
	}
	restored.restoreOldDisk()
	setCut(leader, []*machine{restored}, true)
	setCut(restored, witnesses, false)
	restored.start()
	w.advance(200 * time.Millisecond)
	setCut(leader, []*machine{lateHolder}, false)
	if w.advance(time.Second); write.response == nil || write.response.Err != nil {
		t.Fatalf("response = %+v, expected an acknowledgement", write.response)
	}
	leader.crash()
	lateHolder.crash()
	w.advance(10 * time.Second)
	if err := w.tryRead(restored, time.Second); err == nil {
		t.Errorf("a read succeeded without a holder of index=%d", write.response.Outcome.Index)
	}
	w.network.cuts = [idLimit][idLimit]cut{}
	leader.start()
	lateHolder.start()
	w.advance(15 * time.Second)
	w.requireWrite(t, restored)
}

// Both copies name the same two members, so they would confirm each other.
func TestOldDisksOfBothSurvivorsLoseNoWrite(t *testing.T) {
	w, first, second := startTwoSurvivors()
	first.startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}})
	w.advance(10 * time.Second)
	first.oldDisk, second.oldDisk = first.disk.clone(), second.disk.clone()
	for _, m := range w.machines[:3] {
		m.disk, m.degraded = newDisk(), true
		m.start()
	}
	w.advance(15 * time.Second)
	w.requireWrite(t, first)
	for _, m := range w.machines[:3] {
		m.crash()
	}
	first.restoreOldDisk()
	second.restoreOldDisk()
	first.start()
	second.start()
	w.advance(10 * time.Second)
	w.requireUnverified(t, first, second)
	if !first.process.core.Status().HasOldMembership {
		t.Error("HasOldMembership = false, expected true")
	}
}

func TestRestartsBesideADeadMemberNeedLittleTrust(t *testing.T) {
	for _, testCase := range []struct {
		name                         string
		restartedCount, trustedCount int
	}{
		{"one restart needs none", 1, 0},
		{"two restarts need one", 2, 1},
		{"a power loss needs a majority", 4, 3},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			w := startMembers(5)
			w.repeat(time.Second, func() {})
			w.machines[4].crash()
			restarted := w.machines[:testCase.restartedCount]
			for _, m := range restarted {
				m.crash()
			}
			// The running members' leases are no longer recent.
			w.advance(5 * time.Second)
			for _, m := range restarted {
				m.start()
			}
			w.advance(5 * time.Second)
			if testCase.trustedCount > 0 {
				w.requireUnverified(t, restarted...)
			}
			w.trustDisks(restarted[:testCase.trustedCount]...)
			w.advance(5 * time.Second)
			for _, m := range w.machines[:4] {
				w.requireWrite(t, m)
			}
		})
	}
}

// The restored survivor learns the new epoch from a peer that has heard none of its counters, before a router objects.
func TestRouterExposesAnOldDiskThatHasEnteredALaterEpoch(t *testing.T) {
	for name, testCase := range map[string]struct{ isRestored, isEmptiedFirst bool }{
		"intact disk": {}, "counter of the earlier epoch": {isRestored: true}, "counter of an emptied disk": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, first, second := startTwoSurvivors()
			messenger, heard := w.machines[0], second.process.core.DiskCounter()
			for first.startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}}); first.process.core.Epoch() == nil; {
				w.advance(time.Millisecond)
			}
			second.crash()
			messenger.disk = newDisk()
			messenger.start()
			w.advance(3 * time.Second)
			first.crash()
			if testCase.isEmptiedFirst {
				heard = &wirev1.DiskCounter{ControllerId: uint32(second.id), ClusterEpoch: 1, Counter: 1}
			}
			if testCase.isRestored {
				second.restoreOldDisk()
			}
			second.start()
			w.advance(time.Second)
			p := second.process
			if status := p.core.Status(); status.Epoch != 1 || status.IsDiskRolledBack {
				t.Fatalf("status = %+v, expected epoch 1 and no objection yet", status)
			}
			p.core.ObserveRouter(core.RouterReport{Router: 1, WitnessReport: &wirev1.WitnessReport{ClusterEpoch: p.core.Epoch(), GreatestCounter: heard}})
			if isRolledBack := p.core.Status().IsDiskRolledBack; isRolledBack != testCase.isRestored {
				t.Errorf("IsDiskRolledBack = %t, expected %t", isRolledBack, testCase.isRestored)
			}
		})
	}
}
