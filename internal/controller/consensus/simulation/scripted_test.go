package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// An idle cluster writes only renewals, so no checkpoint ever replaces its log file.
func TestIdleLogIsReplaced(t *testing.T) {
	w := newWorld(1, nil)
	w.machines, w.profile = w.machines[:1], profile{checkpointSize: 1 << 20, diskLatency: time.Millisecond}
	m := w.machines[0]
	m.bootstrap()
	m.start()
	w.advance(time.Minute)
	base := m.disk.log.Base
	w.advance(4 * time.Hour)
	if m.disk.log.Base == base || !m.process.readLease().Quorum {
		t.Errorf("the log was not replaced within 4 hours: lease = %+v", m.process.readLease())
	}
}

func startThreeMembers() *world { return startMembers(3) }

// startMembers returns a world with no faults, whose first member leads.
func startMembers(count int) *world {
	w := newWorld(1, nil)
	for len(w.machines) < count {
		w.machines = append(w.machines, &machine{world: w, id: ids.Controller(len(w.machines) + 1), region: "east"})
	}
	w.machines, w.profile = w.machines[:count], profile{checkpointSize: 1 << 20, diskLatency: time.Millisecond}
	for _, m := range w.machines {
		m.bootstrap()
		m.start()
	}
	w.advance(3 * time.Second)
	w.transferLeaderTo(w.machines[0])
	return w
}

func (w *world) transferLeaderTo(m *machine) {
	m.process.deliver(func() { m.process.core.TransferLeader(m.id) })
	w.advance(time.Second)
}

// The new epoch continues from the term of the survivor's log, which can be below that of its last ReadIndex.
func TestLeaseRenewsAfterRecoveryFromLaggingLog(t *testing.T) {
	w := startThreeMembers()
	survivor := w.machines[2]
	survivor.fullUntil = w.now + 10*time.Second
	w.advance(2 * time.Second)
	for i := range 4 {
		w.transferLeaderTo(w.machines[(i+1)%2])
	}
	w.recoverSurvivors(survivor, 0)
	w.advance(20 * time.Second)
	if status := survivor.process.readLease(); w.counts["recovery"] != 1 || !status.Quorum {
		t.Errorf("recoveryCount = %d, lease = %+v, expected one recovery and quorum", w.counts["recovery"], status)
	}
}

func TestEpochIsWithheldUntilDurable(t *testing.T) {
	w := startThreeMembers()
	survivor := w.machines[2]
	w.recoverSurvivors(survivor, 0)
	w.advance(500 * time.Millisecond)
	survivor.stalledUntil = w.now + 10*time.Second
	w.advance(5 * time.Second)
	if epoch := survivor.process.core.Epoch(); survivor.process.batch.GetMetadata().GetEpoch() == nil || epoch != nil {
		t.Errorf("epoch = %v while batch %v is in flight, expected nil and a new epoch", epoch, survivor.process.batch)
	}
	w.advance(6 * time.Second)
	if number := survivor.process.core.Epoch().GetNumber(); number != 1 {
		t.Errorf("epoch number = %d after the write, expected 1", number)
	}
}

// A follower's ReadIndex takes four hops, so 130 ms on each exceeds the timeout for a lost quorum.
func TestRefusalTimeoutDependsOnHeardPeers(t *testing.T) {
	for _, testCase := range []struct {
		name        string
		extraDelay  time.Duration
		pausedCount int
		expected    error
		timeout     time.Duration
	}{
		{"slow majority answers", 130 * time.Millisecond, 0, nil, 750 * time.Millisecond},
		{"slower majority is refused", 220 * time.Millisecond, 0, apierror.NoQuorum, 800 * time.Millisecond},
		{"silent leader", 0, 1, apierror.NoQuorum, 500 * time.Millisecond},
		{"silent majority", 0, 2, apierror.NoQuorum, 500 * time.Millisecond},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			w := startThreeMembers()
			w.network.extraDelay = testCase.extraDelay
			w.advance(2 * time.Second)
			for _, m := range w.machines[:testCase.pausedCount] {
				m.process.pausedUntil = w.now + time.Minute
			}
			w.advance(50 * time.Millisecond)
			read := w.submit(w.machines[2].process, core.KindRead, "read", commandPut)
			w.advance(testCase.timeout)
			if read.response == nil || !errors.Is(read.response.Err, testCase.expected) {
				t.Errorf("response = %+v after %s, expected error %v", read.response, testCase.timeout, testCase.expected)
			}
		})
	}
}

func TestWriteIsSentAgainOnlyIfItIsLost(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		applyDuration time.Duration
		isLost        bool
	}{
		{"slow apply", 8 * time.Second, false},
		{"lost forward", 0, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			w := startThreeMembers()
			leader, origin := w.machines[0], w.machines[2].process
			expectedIndex := leader.appliedIndex + 1
			origin.tasksDoneAt = w.now + testCase.applyDuration
			w.network.dropsForwards = testCase.isLost
			write := w.submit(origin, core.KindWrite, "write", commandPut)
			w.advance(time.Second)
			w.network.dropsForwards = false
			if write.response != nil {
				t.Fatalf("response = %+v, expected none yet", write.response)
			}
			w.advance(10 * time.Second)
			if write.response == nil || write.response.Err != nil || leader.appliedIndex != expectedIndex {
				t.Errorf("response = %+v, applied index = %d, expected success and index=%d", write.response, leader.appliedIndex, expectedIndex)
			}
		})
	}
}

// The recovery ends inside a tick, which would go on to send a Status.
func TestPeersHearNoEpochBeforeItIsDurable(t *testing.T) {
	w := startThreeMembers()
	survivor := w.machines[2]
	for _, other := range w.machines {
		w.network.cuts[other.id][survivor.id].active = true
	}
	w.advance(500 * time.Millisecond)
	options := core.RecoveryOptions{Survivors: []string{"3"}, IgnoreRouters: true}
	survivor.process.deliver(func() { survivor.process.core.Recover(options, func(core.RecoveryReport, error) {}) })
	for deadline := w.now + 10*time.Second; survivor.disk.readCounter().ClusterEpoch == 0; w.advance(10 * time.Millisecond) {
		survivor.stalledUntil = w.now + 500*time.Millisecond
		if p := w.machines[0].process; p == nil || p.core.Err() != nil || w.now > deadline {
			t.Fatalf("at %s the epoch is not durable, and a peer is fenced or the recovery is overdue", w.now)
		}
	}
}

// A member with a full disk answers heartbeats, so the leader confirms a majority that cannot commit.
func TestFullDiskInABareMajorityEndsRequests(t *testing.T) {
	const timeout = 750 * time.Millisecond
	w := startThreeMembers()
	leader, full := w.machines[0].process, w.machines[1]
	requireAnswer := func(name string, target *process, kind core.RequestKind, expected error) {
		t.Helper()
		request := w.submit(target, kind, name, commandPut)
		w.advance(timeout)
		if request.response == nil || !errors.Is(request.response.Err, expected) {
			t.Errorf("%s: response = %+v after %s, expected error %v", name, request.response, timeout, expected)
		}
	}
	full.fullUntil = w.now + 10*time.Second
	requireAnswer("write with one spare member", leader, core.KindWrite, nil)
	requireAnswer("read at the full disk", full.process, core.KindRead, apierror.StaleReplica)
	w.machines[2].process.pausedUntil = w.now + time.Minute
	requireAnswer("write in flight", leader, core.KindWrite, apierror.OutcomeUnknown)
	requireAnswer("later write", leader, core.KindWrite, apierror.NoQuorum)
	requireAnswer("read at the leader", leader, core.KindRead, nil)
	w.advance(10 * time.Second)
	requireAnswer("write after the disk has room", leader, core.KindWrite, nil)
}
