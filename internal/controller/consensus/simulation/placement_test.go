package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// startRegions returns a world with no faults and a controller in each of regions, whose first member leads.
func startRegions(isPerRegion bool, regions ...string) *world {
	w := newWorld(1, nil)
	w.createMachines(regions)
	w.profile = profile{checkpointSize: 1 << 20, diskLatency: time.Millisecond, placesVoters: true, changesPlacement: true}
	for _, m := range w.machines {
		m.bootstrap()
		m.start()
	}
	w.advance(3 * time.Second)
	w.transferLeaderTo(w.machines[0])
	if isPerRegion {
		w.commit(w.machines[0], commandVotePerRegion)
	}
	return w
}

// startThreeOneOne has the voters 1, 4 and 5. The standbys are in the leader's region.
func startThreeOneOne() *world { return startRegions(true, "east", "east", "east", "central", "west") }

// commit submits command at m, and lets the leader act on it.
func (w *world) commit(m *machine, command commandKind) {
	w.submit(m.process, core.KindWrite, fmt.Sprint(len(w.history.attempts)), command)
	w.advance(3 * time.Second)
}

func (w *world) crashRegion(region string) {
	for _, m := range w.machines {
		if m.region == region {
			m.crash()
		}
	}
}

// requireRoles takes one letter for each member, which is the first of its role in m's view.
func requireRoles(t *testing.T, m *machine, expected ...string) {
	t.Helper()
	roles := ""
	for _, member := range m.process.core.Status().Members {
		roles += string(member.Role[0])
	}
	if !slices.Contains(expected, roles) {
		t.Fatalf("roles = %q at controller %d, expected one of %q", roles, m.id, expected)
	}
}

func TestOneControllerOfEachRegionVotes(t *testing.T) {
	for expected, regions := range map[string][]string{
		"vsvvs":   threeOneOne,
		"vssvv":   {"east", "east", "central", "central", "west"},
		"vsvvv":   fourRegions,
		"vssvssv": {"east", "east", "central", "west", "east", "central", "central"},
	} {
		w := startRegions(true, regions...)
		requireRoles(t, w.machines[0], expected)
		for _, m := range w.machines {
			w.requireWrite(t, m)
		}
		w.commit(w.machines[1], commandVoteAll)
		requireRoles(t, w.machines[1], "vvvvvvv"[:len(regions)])
	}
}

func TestPlacementFollowsTheControllers(t *testing.T) {
	w := startRegions(true, "east", "east", "central", "west", "north")
	leader := w.machines[0]
	w.commit(leader, commandRemoveLast)
	requireRoles(t, leader, "vsvv")
	w.commit(leader, commandAddLast)
	w.advance(3 * time.Second)
	requireRoles(t, leader, "vsvvv")

	// The second controller becomes the east's voter, and then moves to the region of the third.
	leader.crash()
	w.advance(10 * time.Second)
	leader.start()
	w.advance(3 * time.Second)
	requireRoles(t, leader, "svvvv")
	w.commit(leader, commandMoveSecond)
	requireRoles(t, leader, "vsvvv", "vvsvv")
}

func TestWritesResumeAfterTheFire(t *testing.T) {
	requireTimelyFailovers(t, measureFailovers(startThreeOneOne, func(w *world) { w.crashRegion("east") }))
}

// loseEastDuringReplacement leaves two voters: the east's standbys die between the demotion of its dead voter and their promotion.
func (w *world) loseEastDuringReplacement() {
	leader := w.machines[4]
	w.transferLeaderTo(leader)
	for w.machines[0].crash(); len(w.listVoters()) == 3; {
		w.advance(time.Millisecond)
	}
	w.crashRegion("east")
	// A Status that is still in transit would undo a single report.
	for range 100 {
		for _, standby := range w.machines[1:3] {
			leader.process.deliver(func() { leader.process.core.HandleDisconnect(standby.id) })
		}
		w.advance(time.Millisecond)
	}
	w.advance(10 * time.Second)
}

func TestEitherOfTwoVotersRestartsWithoutOperator(t *testing.T) {
	w := startThreeOneOne()
	w.loseEastDuringReplacement()
	requireRoles(t, w.machines[3], "sssvv")
	for _, m := range w.machines[3:] {
		m.crash()
		m.boot()
		w.advance(10 * time.Second)
		m.start()
		w.advance(5 * time.Second)
		w.requireWrite(t, m)
	}
}

// The east's voter may have committed with the restarted survivor, so only the operator can vouch for that disk.
func TestSurvivorThatRestartsAfterTheFireNeedsOnlyTrustDisk(t *testing.T) {
	w := startThreeOneOne()
	w.crashRegion("east")
	w.advance(time.Minute)
	for _, m := range w.machines[3:] {
		m.crash()
		m.start()
		w.advance(5 * time.Second)
		w.requireUnverified(t, m)
		w.trustDisks(m)
		w.advance(5 * time.Second)
		w.requireWrite(t, m)
	}
}

func TestReturnOfTheEastReplacesALostSurvivor(t *testing.T) {
	w := startThreeOneOne()
	w.crashRegion("east")
	w.advance(5 * time.Minute)
	w.machines[3].crash()
	w.machines[3].disk, w.machines[3].degraded = newDisk(), true
	for _, m := range w.machines {
		m.start()
	}
	w.advance(10 * time.Second)
	w.requireWrite(t, w.machines[3])
}

func TestFourRegionsSurviveTwoLossesInARow(t *testing.T) {
	w := startRegions(true, fourRegions...)
	for _, region := range []string{"east", "north"} {
		w.crashRegion(region)
		w.advance(10 * time.Second)
		w.requireWrite(t, w.machines[2])
	}
}

func TestVoterThatOnlyTheLeaderCannotUseKeepsItsVote(t *testing.T) {
	for name, injectFault := range map[string]func(w *world, voter *machine){
		"cut line": func(w *world, voter *machine) {
			w.cutForGood(func(from, to *machine) bool {
				return from == voter && to.region == "east" || to == voter && from.region == "east"
			})
		},
		"thin line": func(w *world, voter *machine) {
			w.network.lines[voter.id].bytesPerSecond = largeCommandSize / 40
			w.submitLargeWrite(w.machines[0])
		},
	} {
		for _, regions := range [][]string{threeOneOne, fourRegions} {
			t.Run(fmt.Sprint(name, regions), func(t *testing.T) {
				w := startRegions(true, regions...)
				voter := w.machines[3]
				injectFault(w, voter)
				if w.advance(30 * time.Second); !slices.Contains(w.listVoters(), voter) {
					t.Fatal("the running voter was demoted")
				}
				// The thin line first carries the rest of the leader's copy of the entry, and then that of the next leader.
				if w.crashRegion("east"); !w.waitForWrite(time.Minute) {
					t.Error("the loss of the east has ended quorum")
				}
			})
		}
	}
}

func TestFireNeedsNoOperator(t *testing.T) {
	w := startThreeOneOne()
	survivors := w.machines[3:]
	w.crashRegion("east")
	w.advance(25 * time.Minute)
	requireRoles(t, survivors[0], "vssvv")
	for _, m := range survivors {
		w.requireWrite(t, m)
	}
	w.machines[2].start()
	w.advance(5 * time.Second)
	requireRoles(t, survivors[0], "ssvvv")
	survivors[0].crash()
	w.advance(3 * time.Second)
	w.requireWrite(t, w.machines[2])
}

// A promotion before the demotion would leave the east two of four voters.
func TestFireDuringAReplacementKeepsQuorum(t *testing.T) {
	seenVoterCounts := map[int]bool{}
	for delay := 4500 * time.Millisecond; delay < 5700*time.Millisecond; delay += 20 * time.Millisecond {
		w := startThreeOneOne()
		survivor := w.machines[4]
		w.transferLeaderTo(survivor)
		w.machines[0].crash()
		w.advance(delay)
		configurations := w.listActiveConfigurations()
		seenVoterCounts[len(configurations[len(configurations)-1].voters)] = true
		w.crashRegion("east")
		if outage := w.measureWriteOutage(survivor); outage > time.Second {
			t.Errorf("a fire %s after the voter's death stopped writes for %s", delay, outage)
		}
	}
	if !seenVoterCounts[2] || len(seenVoterCounts) != 2 {
		t.Errorf("the fires met the voter counts %v, expected 2 and 3", seenVoterCounts)
	}
}

func TestStandbyReplacesOnlyAVoterOfItsRegion(t *testing.T) {
	w := startThreeOneOne()
	w.machines[4].crash()
	w.advance(10 * time.Second)
	requireRoles(t, w.machines[0], "vssvv")
	w.machines[4].start()
	w.advance(3 * time.Second)
	w.machines[0].crash()
	w.advance(10 * time.Second)
	requireRoles(t, w.machines[1], "svsvv")
}

func TestStandbysGiveNoQuorum(t *testing.T) {
	w := startThreeOneOne()
	w.crashRegion("central")
	w.crashRegion("west")
	w.advance(11 * time.Minute)
	for _, m := range w.machines[:3] {
		requireRoles(t, m, "vssvv")
		if status := m.process.readLease(); status.Quorum || status.Age < 10*time.Minute {
			t.Errorf("lease = %+v at controller %d, expected that it has ended", status, m.id)
		}
	}
}

// The three witnesses are current and a majority of the controllers, but the west has gone on without them.
func TestStandbysAreNoWitnesses(t *testing.T) {
	w := startRegions(false, "east", "east", "east", "central", "west")
	restored, holder := w.machines[3], w.machines[4]
	w.transferLeaderTo(holder)
	// The east hears no disk counter that the copy lacks.
	w.setCuts(time.Minute, cut{active: true}, func(from, to *machine) bool { return from == restored && to.region == "east" })
	restored.oldDisk = restored.disk.clone()
	w.commit(holder, commandVotePerRegion)
	staleLeader := w.machines[slices.IndexFunc(holder.process.core.Status().Members, func(member core.MemberStatus) bool { return member.Role == core.RoleVoter })]
	w.transferLeaderTo(staleLeader)
	for _, m := range w.machines[:3] {
		m.process.pausedUntil = w.now + 6*time.Second
		w.network.cuts[holder.id][m.id].active = true
	}
	w.advance(3 * time.Second)
	w.requireWrite(t, holder)
	holder.crash()
	restored.restoreOldDisk()
	w.advance(time.Second)
	w.network.cuts = [idLimit][idLimit]cut{}
	restored.start()
	w.advance(300 * time.Millisecond)
	write := w.submit(staleLeader.process, core.KindWrite, "in the earlier term", commandPut)
	if w.advance(5 * time.Second); write.response.Err == nil {
		t.Errorf("response = %+v, expected that the deposed leader commits nothing", write.response)
	}
	w.requireUnverified(t, restored)
}

// The survivor's log holds the promotion of the holder, and does not know that it is committed.
func TestUncommittedPromotionNamesAVoter(t *testing.T) {
	w := startThreeOneOne()
	holder, restored, survivor := w.machines[0], w.machines[3], w.machines[4]
	w.loseEastDuringReplacement()
	w.transferLeaderTo(restored)
	for holder.start(); len(w.listActiveConfigurations()[1].voters) == 2; {
		w.advance(time.Millisecond)
	}
	restored.oldDisk = restored.disk.clone()
	for _, from := range []*machine{holder, restored} {
		w.network.cuts[from.id][survivor.id].active = true
	}
	w.advance(50 * time.Millisecond)
	w.network.cuts[survivor.id][restored.id].active = true
	w.advance(time.Second)
	w.requireWrite(t, restored)
	requireRoles(t, survivor, "sssvv")
	holder.crash()
	restored.restoreOldDisk()
	w.network.cuts = [idLimit][idLimit]cut{}
	restored.start()
	w.advance(10 * time.Second)
	w.requireUnverified(t, restored)
}

// The last controller is deleted by its own write, which its region alone commits.
func TestDeletedControllerKeepsItsRegionForDurability(t *testing.T) {
	w := startRegions(false, "east", "east", "central", "west", "east")
	w.crashRegion("central")
	w.crashRegion("west")
	write := w.submit(w.machines[4].process, core.KindWrite, "removal", commandRemoveLast)
	if w.advance(3 * time.Second); write.response.Err != nil || write.response.RegionDurable {
		t.Errorf("response = %+v, expected an acknowledgement without region_durable", write.response)
	}
}

// The first controller missed its demotion, which the survivor has compacted, and counts itself and the last as a majority.
func TestDemotedVoterDoesNotRefuseARecovery(t *testing.T) {
	w := startThreeOneOne()
	demoted, lost, survivor := w.machines[0], w.machines[3], w.machines[4]
	w.profile.checkpointSize = 1 << 10
	survivor.crash()
	survivor.start()
	w.advance(3 * time.Second)
	w.loseEastDuringReplacement()
	for range 100 {
		w.commit(survivor, commandPut)
	}
	lost.crash()
	// The survivor stops leading first, or it would send a snapshot.
	w.advance(5 * time.Second)
	demoted.start()
	w.advance(10 * time.Second)
	requireRoles(t, demoted, "sssvv")
	w.runRecovery([]*machine{demoted, survivor})
	if w.advance(10 * time.Second); w.counts["recovery"] != 1 {
		t.Fatal("the recovery was refused")
	}
	w.requireWrite(t, survivor)
}

func TestRestartedStandbyNeedsOnlyTwoOfThreeVoters(t *testing.T) {
	w := startThreeOneOne()
	standby, unheard := w.machines[1], w.machines[4]
	w.network.cuts[unheard.id][standby.id].active = true
	standby.crash()
	standby.start()
	w.advance(time.Second)
	w.requireWrite(t, standby)
}

func TestStandbyThatMissedTheChangeToAllRestartsBesideThreeVoters(t *testing.T) {
	w := startThreeOneOne()
	restarted := w.machines[3]
	restarted.crash()
	w.commit(w.machines[0], commandVoteAll)
	w.machines[4].crash()
	restarted.start()
	w.advance(5 * time.Second)
	w.requireWrite(t, restarted)
}

// The copy counts the two survivors as a majority of three voters.
func TestCopyWithEarlierVotersDoesNotRefuseARecovery(t *testing.T) {
	w := startThreeOneOne()
	copied := w.machines[0]
	copied.oldDisk = copied.disk.clone()
	w.commit(copied, commandVoteAll)
	w.crashRegion("east")
	copied.restoreOldDisk()
	copied.start()
	w.advance(10 * time.Second)
	result := copied.startRecovery(core.RecoveryOptions{Survivors: []string{"1", "4", "5"}})
	if w.advance(10 * time.Second); *result != nil {
		t.Errorf("error = %v, expected a recovery", *result)
	}
}

func TestLeaderWithFullCredentialsDiskReplacesAVoter(t *testing.T) {
	w := startThreeOneOne()
	leader, emptied := w.machines[3], w.machines[1]
	w.transferLeaderTo(leader)
	leader.hasFullCredentialsDisk = true
	w.wipeDisk(emptied, 0)
	w.advance(10 * time.Second)
	w.machines[0].crash()
	w.advance(10 * time.Second)
	requireRoles(t, leader, "svsvv", "ssvvv")
	if leader.process.core.Status().MembershipRecordError == nil {
		t.Error("the leader's status has no error of its credentials file")
	}
}
