package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// cutBetween blocks both directions between each of first and each of second.
func (w *world) cutBetween(first, second []*machine) {
	for _, a := range first {
		for _, b := range second {
			w.network.cuts[a.id][b.id].active, w.network.cuts[b.id][a.id].active = true, true
		}
	}
}

// startLongApply submits a write at the first of machines, which each of them applies after duration.
func (w *world) startLongApply(machines []*machine, duration time.Duration) {
	for _, m := range machines {
		m.process.tasksDoneAt = w.now + duration
	}
	w.submit(machines[0].process, core.KindWrite, "large", commandPut)
}

func TestRecoveryIsRefusedBesideABusyMajority(t *testing.T) {
	for name, occupy := range map[string]func(w *world, majority []*machine){
		"long apply": func(w *world, majority []*machine) {
			w.startLongApply(majority, time.Minute)
			w.advance(10 * time.Second)
		},
		"pause": func(w *world, majority []*machine) {
			for _, m := range majority {
				m.process.pausedUntil = w.now + 4*time.Second
			}
			w.advance(time.Second)
		},
		"restart of the leader on stalled disks": func(w *world, majority []*machine) {
			majority[0].crash()
			majority[0].start()
			w.advance(100 * time.Millisecond)
			for _, m := range majority {
				m.stalledUntil = w.now + 5*time.Second
			}
			w.advance(time.Second)
		},
		"late routers": func(w *world, _ []*machine) {
			w.router.answerDelay = time.Minute
			w.schedule(1500*time.Millisecond, func() { w.router.answerDelay = 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := witnessMembers(startMembers(5))
			w.cutBetween(w.machines[:3], w.machines[3:])
			w.advance(10 * time.Second)
			occupy(w, w.machines[:3])
			result := w.machines[3].startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}})
			if w.advance(10 * time.Second); !errors.Is(*result, apierror.Conflict) {
				t.Errorf("error = %v, expected CONFLICT", *result)
			}
		})
	}
}

func TestRecoveryIsRefusedBesideOneMemberOfABusyMajority(t *testing.T) {
	w := startMembers(5)
	w.cutBetween(w.machines[:2], w.machines[3:])
	w.cutBetween(w.machines[2:3], w.machines[4:])
	w.cutBetween(w.machines[3:4], w.machines[4:])
	w.startLongApply(w.machines[:3], time.Minute)
	w.advance(5 * time.Second)
	result := w.machines[3].startRecovery(core.RecoveryOptions{Survivors: []string{"4"}})
	if w.advance(10 * time.Second); !errors.Is(*result, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT", *result)
	}
}

func TestRecoveryAsksRoutersAgainAfterWaitingForALog(t *testing.T) {
	w := witnessMembers(startMembers(5))
	w.cutBetween(w.machines[:3], w.machines[3:])
	for _, m := range w.machines[:3] {
		m.process.pausedUntil = w.now + 12*time.Second
	}
	w.advance(10 * time.Second)
	w.machines[4].process.pausedUntil = w.now + 7*time.Second
	result := w.machines[3].startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}})
	if w.advance(15 * time.Second); !errors.Is(*result, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT", *result)
	}
}

func TestRecoveryThatStartsWithTheLossOfTheMajoritySucceeds(t *testing.T) {
	for _, crashCount := range []int{2, 3} {
		w := witnessMembers(startMembers(5))
		w.cutBetween(w.machines[:3], w.machines[3:])
		for _, m := range w.machines[:crashCount] {
			m.crash()
		}
		result := w.machines[3].startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}})
		if w.advance(8 * time.Second); *result != nil {
			t.Errorf("crashCount=%d: %v", crashCount, *result)
		}
	}
}

func TestMembersFollowTheirLeaderDuringALongApply(t *testing.T) {
	w := startThreeMembers()
	w.startLongApply(w.machines, 10*time.Second)
	w.advance(5 * time.Second)
	for _, m := range w.machines {
		if status := m.process.readLease(); status.Quorum || !status.FollowsLeader() {
			t.Errorf("controller %d: lease=%+v, expected a leader and no recent renewal", m.id, status)
		}
	}
}

func TestOnlyAMemberThatKeepsItsMajorityReportsAnElection(t *testing.T) {
	w := startThreeMembers()
	w.machines[0].crash()
	survivor := w.machines[1]
	for end := w.now + 3*time.Second; w.now < end; w.advance(core.TickInterval) {
		if status := survivor.process.readLease(); !status.IsElecting {
			t.Fatalf("lease=%+v beside a majority, expected IsElecting", status)
		}
	}
	w.setIsolated(survivor, true)
	w.advance(2 * time.Second)
	w.setIsolated(survivor, false)
	for end := w.now + 3*time.Second; w.now < end; w.advance(time.Millisecond) {
		if status := survivor.process.readLease(); status.IsElecting && !status.IsConfirmed {
			t.Fatalf("lease=%+v after a partition, expected no IsElecting", status)
		}
	}
}
