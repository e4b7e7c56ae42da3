package simulation

import (
	"testing"
	"time"
)

// pauseMachine stops m and its monotonic clock for duration, as the host of a virtual machine does.
func (w *world) pauseMachine(m *machine, duration time.Duration) {
	w.setIsolated(m, true)
	w.advance(100 * time.Millisecond)
	m.process.pausedUntil = w.now + duration + time.Second
	w.advance(duration)
	m.bootedAt, m.hasMissedTime = m.bootedAt+duration, true
	w.setIsolated(m, false)
}

func TestPausedLeaderDoesNotStepClusterTimeBack(t *testing.T) {
	w := startThreeMembers()
	w.machines[2].crash()
	w.pauseMachine(w.machines[0], 15*time.Second)
	w.advance(5 * time.Second)
	for _, m := range w.machines[:2] {
		if status := m.process.readLease(); !status.Quorum || status.ClusterTime.Sub(w.getTrueTime()).Abs() > time.Second {
			t.Errorf("controller %d: lease = %+v at %s, expected quorum and the true time", m.id, status, w.getTrueTime())
		}
	}
}

func TestPausedSurvivorServesTheTimeThatRoutersShow(t *testing.T) {
	w := startWitnessedMembers()
	survivor := w.machines[2]
	w.pauseMachine(survivor, 3*time.Minute)
	w.setIsolated(survivor, true)
	w.advance(6 * time.Second)
	if offset := survivor.process.readLease().ClusterTime.Sub(w.getTrueTime()); offset.Abs() > time.Second {
		t.Errorf("offset of cluster time = %s, expected at most 1s", offset)
	}
}

func TestOneMachineCannotStepClusterTimeForward(t *testing.T) {
	w := startWitnessedMembers()
	wrong := w.machines[2]
	wrong.bootedAt, wrong.wallOffset, wrong.hasMissedTime = wrong.bootedAt-time.Hour, time.Hour, true
	w.advance(5 * time.Second)
	if offset := w.machines[0].process.readLease().ClusterTime.Sub(w.getTrueTime()); offset.Abs() > time.Second {
		t.Errorf("offset of cluster time = %s, expected at most 1s", offset)
	}
}

func TestPausedSurvivorKeepsItsCorrectedTimeWhenQuorumReturns(t *testing.T) {
	for _, wallOffset := range []time.Duration{0, -3 * time.Minute} {
		w := startWitnessedMembers()
		survivor := w.machines[2]
		for _, m := range w.machines[:2] {
			m.crash()
		}
		w.pauseMachine(survivor, 3*time.Minute)
		survivor.wallOffset = wallOffset
		w.advance(6 * time.Second)
		for _, m := range w.machines[:2] {
			m.boot()
			m.start()
		}
		w.advance(10 * time.Second)
		if status := survivor.process.readLease(); !status.Quorum || status.ClusterTime.Sub(w.getTrueTime()).Abs() > time.Second {
			t.Errorf("wallOffset=%s: lease = %+v at %s, expected quorum and the true time", wallOffset, status, w.getTrueTime())
		}
	}
}

// The follower has one peer and a wall clock that stood still, so only a renewal confirms the routers' time.
func TestMissedTimeIsNotCountedTwice(t *testing.T) {
	w := startWitnessedMembers()
	leader, paused := w.machines[0], w.machines[2]
	w.setIsolated(paused, true)
	w.requireWrite(t, leader)
	w.pauseMachine(paused, 3*time.Minute)
	paused.wallOffset = -3 * time.Minute
	w.setIsolated(paused, true)
	w.advance(6 * time.Second)
	w.machines[1].crash()
	w.setIsolated(paused, false)
	for range 5000 {
		w.advance(time.Millisecond)
		if offset := paused.process.readLease().ClusterTime.Sub(w.getTrueTime()); offset.Abs() > time.Second {
			t.Fatalf("offset of cluster time = %s, expected at most 1s", offset)
		}
	}
}

func TestOnlyPeerConfirmsMissedTimeButNoStepOfItsClocks(t *testing.T) {
	for name, inject := range map[string]func(w *world, leader, peer *machine){
		"the leader's machine pauses": func(w *world, leader, _ *machine) {
			w.pauseMachine(leader, 15*time.Second)
			leader.wallOffset = -15 * time.Second
		},
		"the peer's clocks step forward": func(_ *world, _, peer *machine) {
			peer.bootedAt, peer.wallOffset, peer.hasMissedTime = peer.bootedAt-time.Hour, time.Hour, true
		},
	} {
		w := startThreeMembers()
		w.machines[2].crash()
		inject(w, w.machines[0], w.machines[1])
		w.advance(5 * time.Second)
		for _, m := range w.machines[:2] {
			if offset := m.process.readLease().ClusterTime.Sub(w.getTrueTime()); offset.Abs() > time.Second {
				t.Errorf("%s: offset of cluster time at controller %d = %s, expected at most 1s", name, m.id, offset)
			}
		}
	}
}

func TestColdStartWithNoRenewalIsNotBeforeTheLastWrite(t *testing.T) {
	w := startMembers(1)
	w.repeat(time.Second, func() {})
	restored := w.machines[0]
	writtenAt := w.getTrueTime()
	w.requireWrite(t, restored)
	restored.crash()
	restored.boot()
	// A restored directory holds no renewal.
	restored.disk.log.Metadata.Renewal = nil
	restored.wallOffset = -72 * time.Hour
	restored.start()
	restored.process.core.TrustDisk()
	w.advance(10 * time.Second)
	if clusterTime := restored.process.readLease().ClusterTime; clusterTime.Before(writtenAt) {
		t.Errorf("cluster_time=%s, expected at least the last write's %s", clusterTime, writtenAt)
	}
}
