package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// startSoleVoter returns the east's three controllers after a recovery without the other regions.
func startSoleVoter(t *testing.T) (w *world, voter *machine, standbys []*machine) {
	w = startThreeOneOne()
	w.crashRegion("central")
	w.crashRegion("west")
	w.advance(5 * time.Second)
	voter, standbys = w.machines[0], w.machines[1:3]
	voter.startRecovery(core.RecoveryOptions{Survivors: []string{"1", "2", "3"}})
	w.advance(10 * time.Second)
	w.updateQuorumState()
	requireRoles(t, voter, "vssjj")
	w.requireWrite(t, voter)
	return w, voter, standbys
}

// One region has every controller, so a recovery leaves a sole voter for good. Any one disk may be lost, also that voter's.
func TestSeedsWithASoleVoter(t *testing.T) {
	createWorld := func(seed uint64, trace func(string)) *world {
		w := newWorld(seed, trace)
		w.createMachines([]string{"east", "east", "east"})
		w.profile.placesVoters, w.profile.startsPerRegion, w.profile.losesVoterDisks = true, true, true
		w.profile.growsFromOne, w.profile.changesMembership = false, false
		w.script = func() {
			w.advance(3 * time.Second)
			w.runRecovery(w.machines[:1])
			w.advance(8 * time.Second)
			w.checkLiveness()
			w.repeat(w.profile.requestInterval, w.submitRandomRequest)
			w.repeat(w.profile.faultInterval, w.injectFault)
			w.faulty = true
			w.advance(faultPhaseDuration)
			w.faulty = false
			w.checkLiveness()
		}
		return w
	}
	runSeeds(t, createWorld, []string{"write with standbys", "old disk", "empty disk", "recovery after lost voters"})
}

func TestSoleVoterCommitsNothingOnOneDisk(t *testing.T) {
	for name, injectFault := range map[string]func(w *world, standby *machine){
		"crash":        func(_ *world, standby *machine) { standby.crash() },
		"stalled disk": func(w *world, standby *machine) { standby.stalledUntil = w.now + time.Hour },
		"full disk":    func(w *world, standby *machine) { standby.fullUntil = w.now + time.Hour },
		"one-way link": func(w *world, standby *machine) { w.network.cuts[1][standby.id].active = true },
	} {
		t.Run(name, func(t *testing.T) {
			w, voter, standbys := startSoleVoter(t)
			injectFault(w, standbys[0])
			w.advance(5 * time.Second)
			w.requireWrite(t, voter)

			injectFault(w, standbys[1])
			servedIndex := voter.appliedIndex
			for _, expected := range []apierror.Code{apierror.OutcomeUnknown, apierror.NoQuorum} {
				write := w.submit(voter.process, core.KindWrite, expected.Error(), commandPut)
				if w.advance(3 * time.Second); write.response == nil || !errors.Is(write.response.Err, expected) || voter.appliedIndex != servedIndex {
					t.Fatalf("response = %+v at index=%d, expected %v at index=%d", write.response, voter.appliedIndex, expected, servedIndex)
				}
			}
		})
	}
}

func TestSoleVoterRecoversFromTheLossOfItsStandbys(t *testing.T) {
	w, voter, standbys := startSoleVoter(t)
	for _, standby := range standbys {
		standby.crash()
	}
	w.advance(2 * time.Second)
	voter.startRecovery(core.RecoveryOptions{Survivors: []string{"1"}})
	w.advance(10 * time.Second)
	w.requireWrite(t, voter)
}

func TestOnlyStandbyRejoinsWithEmptyDisks(t *testing.T) {
	w, voter, standbys := startSoleVoter(t)
	for _, standby := range standbys {
		standby.crash()
		standby.disk = newDisk()
	}
	standbys[0].start()
	w.advance(10 * time.Second)
	w.requireWrite(t, voter)
}

func TestRestartsBesideASoleVoterNeedNoOperator(t *testing.T) {
	w, voter, standbys := startSoleVoter(t)
	restart := func(m *machine) {
		m.crash()
		m.start()
		w.advance(5 * time.Second)
		w.requireWrite(t, m)
	}
	restart(voter)
	standbys[0].crash()
	restart(standbys[1])
}

func TestOldDiskOfASoleVoterWaitsForTheStandbyThatHoldsItsWrites(t *testing.T) {
	w, voter, standbys := startSoleVoter(t)
	standbys[0].crash()
	voter.oldDisk = voter.disk.clone()
	w.requireWrite(t, voter)
	standbys[1].crash()
	voter.restoreOldDisk()
	voter.start()
	standbys[0].start()
	w.advance(10 * time.Second)
	w.requireUnverified(t, voter)
}

func TestRemovalLeavesNoSoleVoterBesideOtherControllers(t *testing.T) {
	w := startThreeOneOne()
	w.loseEastDuringReplacement()
	if _, err := w.machines[4].process.core.CheckRemoval([]string{"4"}); !errors.Is(err, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT", err)
	}
}

func TestClusterOfOneReliesOnNoMemberThatItCannotRecord(t *testing.T) {
	w := newWorld(1, nil)
	w.profile = profile{checkpointSize: 1 << 20, diskLatency: time.Millisecond, growsFromOne: true}
	first := w.machines[0]
	first.hasFullCredentialsDisk = true
	w.degradeOthers(first)
	for _, m := range w.machines {
		m.bootstrap()
		m.start()
	}
	w.advance(3 * time.Second)
	w.commit(first, commandAddLast)
	if w.waitForWrite(5 * time.Second) {
		t.Error("a write was acknowledged that a copy of the cluster of one would lose")
	}
	if first.hasFullCredentialsDisk = false; !w.waitForWrite(5 * time.Second) {
		t.Error("writes do not resume once the record is stored")
	}
}

func TestTrustedSoleVoterIsEnoughForItsOnlyRunningStandby(t *testing.T) {
	for _, emptiesDisk := range []bool{false, true} {
		w, voter, standbys := startSoleVoter(t)
		if w.crashRegion("east"); emptiesDisk {
			standbys[0].disk = newDisk()
		}
		voter.start()
		standbys[0].start()
		w.advance(3 * time.Second)
		w.trustDisks(voter)
		w.advance(10 * time.Second)
		w.requireWrite(t, voter)
	}
}

func TestLastStandbyOfASoleVoterCannotBeRemoved(t *testing.T) {
	_, voter, _ := startSoleVoter(t)
	if _, err := voter.process.core.CheckRemoval([]string{"2", "3"}); !errors.Is(err, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT", err)
	}
}

func TestRemovalOfAStandbyDependsOnAnotherThatRuns(t *testing.T) {
	w, voter, standbys := startSoleVoter(t)
	required, err := voter.process.core.CheckRemoval([]string{"2"})
	if err != nil || !slices.ContainsFunc(required, func(controller *wirev1.ControllerInfo) bool { return controller.Name == "3" }) {
		t.Errorf("required=%v error=%v, expected that the removal depends on the other standby", required, err)
	}
	standbys[1].crash()
	w.advance(2 * time.Second)
	for name, expected := range map[string]apierror.Code{"2": apierror.Conflict, "3": 0, "4": 0} {
		if _, err := voter.process.core.CheckRemoval([]string{name}); apierror.CodeOf(err) != expected {
			t.Errorf("removal of %s: error = %v, expected code %v", name, err, expected)
		}
	}
}

func TestRemovalNeedsALinkBetweenTheRemainingVoters(t *testing.T) {
	w := startThreeMembers()
	w.network.cuts[1][3].active = true
	w.advance(3 * time.Second)
	if _, err := w.machines[1].process.core.CheckRemoval([]string{"2"}); !errors.Is(err, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT", err)
	}
}

// startEmpty starts m with an empty disk.
func (m *machine) startEmpty() {
	m.crash()
	m.disk, m.degraded, m.world.diskLostAt = newDisk(), true, m.world.now
	m.start()
}

func crashAll(machines ...*machine) {
	for _, m := range machines {
		m.crash()
	}
}

// The write that is in flight at the loss of the standbys commits with the new member's admission.
func TestEmptiedStandbyIsTheSecondDiskOfASoleVoter(t *testing.T) {
	w, voter, standbys := startSoleVoter(t)
	crashAll(standbys...)
	write := w.submit(voter.process, core.KindWrite, "write", commandPut)
	w.advance(3 * time.Second)
	joiner := standbys[0]
	joiner.startEmpty()
	epoch := w.history.getEpoch(1)
	for deadline := w.now + 10*time.Second; w.now < deadline; w.advance(time.Millisecond) {
		if command, isApplied := epoch.applied[write.requestID]; isApplied && !joiner.disk.holdsCommand(command) {
			t.Fatalf("%+v is published, and only the voter's disk holds it", command)
		}
	}
	if _, isApplied := epoch.applied[write.requestID]; !isApplied {
		t.Error("the write in flight has not committed")
	}
	w.requireWrite(t, voter)
}

// See journal/bugs/sole-voter-admitted-no-controller.md.
func TestKnownIssueSoleVoterWithoutStandbysAdmitsNoController(t *testing.T) {
	w, _, standbys := startSoleVoter(t)
	crashAll(standbys...)
	w.advance(3 * time.Second)
	if w.machines[3].startEmpty(); w.waitForWrite(10 * time.Second) {
		t.Fatal("the known issue no longer shows")
	}
	t.Skip("expected failure: an excluded controller cannot join while every standby of a sole voter is down")
}

// The copy, which includes the credentials file, is from before the voter lost its standbys.
func TestCopyOfASoleVoterLosesNoWriteOfAJoiningController(t *testing.T) {
	w, voter, standbys := startSoleVoter(t)
	oldDisk, oldRecord, joiner := voter.disk.clone(), voter.savedMembership, w.machines[3]
	crashAll(standbys...)
	joiner.startEmpty()
	w.advance(10 * time.Second)
	isAcknowledged := w.waitForWrite(5 * time.Second)
	crashAll(joiner, voter)
	voter.oldDisk, voter.savedMembership = oldDisk, oldRecord
	voter.restoreOldDisk()
	for _, m := range w.machines[:3] {
		m.start()
	}
	if w.advance(10 * time.Second); isAcknowledged {
		w.requireUnverified(t, voter)
	} else {
		w.requireWrite(t, voter)
	}
}

func TestSoleVoterThatRestartsDuringARejoinCommitsNothingAlone(t *testing.T) {
	w, voter, standbys := startSoleVoter(t)
	crashAll(standbys...)
	w.advance(2 * time.Second)
	voter.startRecovery(core.RecoveryOptions{Survivors: []string{"1"}})
	w.advance(10 * time.Second)
	standby := standbys[0]
	standby.startEmpty()
	w.advance(5 * time.Second)
	standby.startEmpty()
	// The next entry removes the standby's Raft ID.
	for index, deadline := voter.appliedIndex, w.now+10*time.Second; voter.appliedIndex == index; w.advance(time.Microsecond) {
		if w.now > deadline {
			t.Fatal("the standby's Raft ID is not removed")
		}
	}
	crashAll(voter, standby)
	voter.start()
	w.advance(3 * time.Second)
	if w.trustDisks(voter); w.waitForWrite(10 * time.Second) {
		t.Error("a write was acknowledged from one disk")
	}
}

func TestSoleVoterAnswersInTimeBesideOneWayLinks(t *testing.T) {
	w, voter, _ := startSoleVoter(t)
	w.cutForGood(func(from, _ *machine) bool { return from == voter })
	for _, expected := range []apierror.Code{apierror.OutcomeUnknown, apierror.NoQuorum} {
		write := w.submit(voter.process, core.KindWrite, expected.Error(), commandPut)
		if w.advance(750 * time.Millisecond); write.response == nil || !errors.Is(write.response.Err, expected) {
			t.Fatalf("response = %+v, expected %v", write.response, expected)
		}
	}
}
