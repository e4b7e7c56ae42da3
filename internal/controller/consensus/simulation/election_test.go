package simulation

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// crashWithLongerLog stops every member, after the first has stored an entry that no other holds.
func (w *world) crashWithLongerLog(t *testing.T) {
	leader := w.machines[0]
	for _, other := range w.machines[1:] {
		other.fullUntil = w.now + 200*time.Millisecond
	}
	w.submit(leader.process, core.KindWrite, "in flight", commandPut)
	disks := make([]disk, len(w.machines))
	for i, m := range w.machines {
		disks[i] = m.disk.clone()
	}
	w.advance(200 * time.Millisecond)
	for i, m := range w.machines {
		if m.crash(); m != leader {
			m.disk = disks[i]
		}
	}
	if len(leader.disk.log.Entries) <= len(disks[0].log.Entries) {
		t.Fatal("the leader stored no entry")
	}
}

func (w *world) requireWrite(t *testing.T, m *machine) {
	t.Helper()
	write := w.submit(m.process, core.KindWrite, "required", commandPut)
	w.advance(2 * time.Second)
	if write.response == nil || write.response.Err != nil {
		t.Fatalf("response = %+v at controller %d, expected an acknowledgement", write.response, m.id)
	}
}

func TestFullDiskWithLongestLogBlocksNoElection(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		w := startMembers(memberCount)
		w.crashWithLongerLog(t)
		w.machines[0].fullUntil = w.now + time.Hour
		for _, m := range w.machines {
			m.start()
		}
		w.advance(10 * time.Second)
		w.requireWrite(t, w.machines[1])
	}
}

// Two old disks would give the four the same input, so they need the operator.
func TestFourOfFiveElectWithoutTheLongestLogOnceTrusted(t *testing.T) {
	for name, injectFault := range map[string]func(*world, *machine){
		"its holder dies": func(_ *world, holder *machine) { holder.crash() },
		"its holder hears nobody": func(w *world, holder *machine) {
			for _, other := range w.machines {
				w.network.cuts[other.id][holder.id].active = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startMembers(5)
			w.crashWithLongerLog(t)
			for _, m := range w.machines[:3] {
				m.start()
			}
			w.advance(2 * time.Second)
			injectFault(w, w.machines[0])
			w.machines[3].start()
			w.machines[4].start()
			w.advance(15 * time.Second)
			w.requireUnverified(t, w.machines[1:]...)
			w.trustDisks(w.machines[1:4]...)
			w.advance(5 * time.Second)
			for _, m := range w.machines[1:] {
				w.requireWrite(t, m)
			}
		})
	}
}

// The third member holds its promotion and a later entry, and knows neither to be committed. The second holds only the promotion, and has applied it.
func TestPromotedLearnerWithLongestLogBlocksNoElection(t *testing.T) {
	w := startThreeMembers()
	leader, voter, promoted := w.machines[0], w.machines[1], w.machines[2]
	w.wipeDisk(promoted, 0)
	w.advance(10 * time.Second)
	promotionIndex := voter.disk.log.HardState.Commit
	w.network.cuts[leader.id][voter.id].active = true
	w.submit(leader.process, core.KindWrite, "later", commandPut)
	w.advance(200 * time.Millisecond)
	promoted.crash()
	hardState := promoted.disk.log.HardState.CloneVT()
	if hardState.Commit <= promotionIndex {
		t.Fatal("the promoted member holds no later entry")
	}
	hardState.Commit = promotionIndex - 1
	promoted.disk.log.HardState, promoted.degraded, promoted.undetectable = hardState, true, true
	// The former leader only answers for long enough to let the promoted member verify its disk.
	leader.crash()
	leader.start()
	promoted.start()
	w.advance(200 * time.Millisecond)
	leader.crash()
	w.advance(15 * time.Second)
	w.requireWrite(t, voter)
}

func TestFailureToleranceOmitsARestartingMember(t *testing.T) {
	w := startMembers(5)
	leader, restarted := w.machines[0].process, w.machines[1]
	restarted.crash()
	w.advance(50 * time.Millisecond)
	leader.deliver(func() { leader.core.HandleDisconnect(restarted.id) })
	for restarted.start(); !restarted.process.readLease().Quorum; w.advance(10 * time.Millisecond) {
		if tolerance := leader.core.Status().FailureTolerance; tolerance != 1 {
			t.Fatalf("failure tolerance = %d before the member has quorum, expected 1", tolerance)
		}
	}
	w.advance(time.Second)
	if tolerance := leader.core.Status().FailureTolerance; tolerance != 2 {
		t.Errorf("failure tolerance = %d after the restart, expected 2", tolerance)
	}
}
