package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

const (
	// resumeTimeout covers an election or a rejoin.
	resumeTimeout = 10 * time.Second
	// transferDuration is how long a large entry takes on a thin line.
	transferDuration = 12 * time.Second
	// recoveryCommandTimeout is the timeout of a recovery, and its wait for a leader to step down.
	recoveryCommandTimeout = 16 * time.Second
)

// newLastingWorld returns a world with WAN delays and no short faults, which runs script once every controller has its role.
func newLastingWorld(seed uint64, trace func(string), script func(*world)) *world {
	w := newWorld(seed, trace)
	w.createMachines(choose(w, threeOneOne, threeOneOne, twoTwoOne, fourRegions, fourTwoOne))
	w.profile = profile{
		checkpointSize: w.profile.checkpointSize, diskLatency: choose(w, time.Millisecond, 20*time.Millisecond),
		routerKeepsCounter: true, routerKeepsTime: true, placesVoters: true, startsPerRegion: true,
	}
	w.network.regionDelay = choose(w, 0, 30*time.Millisecond, 90*time.Millisecond)
	w.script = func() {
		w.advance(10 * time.Second)
		if leader := choose(w, w.listVoters()...); w.findLeader() != leader {
			w.transferLeaderTo(leader)
		}
		script(w)
	}
	return w
}

func (w *world) listVoters() []*machine {
	configurations := w.listActiveConfigurations()
	return configurations[len(configurations)-1].voters
}

// isConnected reports whether all of machines run, and each pair has both directions.
func (w *world) isConnected(machines ...*machine) bool {
	return !slices.ContainsFunc(machines, func(from *machine) bool {
		return from.process == nil || slices.ContainsFunc(machines, func(to *machine) bool { return w.network.cuts[from.id][to.id].active })
	})
}

// hasConnectedMajority reports whether some majority of voters isConnected.
func (w *world) hasConnectedMajority(voters []*machine) bool {
	for mask := range 1 << len(voters) {
		subset := slices.DeleteFunc(slices.Clone(voters), func(m *machine) bool { return mask>>slices.Index(voters, m)&1 == 0 })
		if 2*len(subset) > len(voters) && w.isConnected(subset...) {
			return true
		}
	}
	return false
}

// waitForWrite reports whether any controller acknowledges a write within timeout.
func (w *world) waitForWrite(timeout time.Duration) (isAcknowledged bool) {
	for end := w.now + timeout; !isAcknowledged && w.now < end; w.advance(time.Second) {
		for _, m := range w.machines {
			if m.process.isRunning() {
				w.submitAndNotify(m.process, core.KindWrite, fmt.Sprint(len(w.history.attempts)), commandPut, func(response core.Response) {
					isAcknowledged = isAcknowledged || response.Err == nil
				})
			}
		}
	}
	return isAcknowledged
}

// cutForGood blocks the directions that isCut selects.
func (w *world) cutForGood(isCut func(from, to *machine) bool) {
	w.setCuts(maxRunTime, cut{active: true}, isCut)
}

// damageLinks applies one lasting fault of the network.
func (w *world) damageLinks() {
	first, second := choose(w, w.machines...), choose(w, w.machines...)
	isBetweenRegions := func(from, to *machine) bool { return from.region == first.region && to.region == second.region }
	switch w.random.IntN(5) {
	case 0:
		w.recordFault("one-way link", first, maxRunTime)
		w.cutForGood(func(from, to *machine) bool { return from == first && to == second })
	case 1:
		w.recordFault("one-way line", first, maxRunTime)
		w.cutForGood(isBetweenRegions)
	case 2:
		w.recordFault("cut line", first, maxRunTime)
		w.cutForGood(func(from, to *machine) bool { return isBetweenRegions(from, to) || isBetweenRegions(to, from) })
	case 3:
		w.recordFault("no inbound connections", first, maxRunTime)
		w.cutForGood(func(_, to *machine) bool { return to == first })
	default:
		w.recordFault("thin line", first, maxRunTime)
		w.network.lines[first.id].bytesPerSecond = largeCommandSize / int(transferDuration/time.Second)
		if leader := w.findLeader(); leader != nil {
			w.submitLargeWrite(leader)
		}
	}
	w.advance(6*time.Second + w.drawDuration(10*time.Second))
}

// getResumeTimeout adds the time for three copies of each large entry: from the first leader, by catch-up, and from the next leader.
func (w *world) getResumeTimeout() time.Duration {
	return resumeTimeout + time.Duration(3*w.counts["thin line"])*transferDuration
}

// checkWritesResume requires writes if a majority of the voters is connected. With one voter in each region, it also requires them if the
// controllers of all regions but one are connected, whoever votes.
func (w *world) checkWritesResume(lostRegion string) {
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.region == lostRegion })
	if w.advance(3 * time.Second); w.hasConnectedMajority(w.listVoters()) || w.profile.startsPerRegion && w.isConnected(others...) {
		if w.counts["connected majority"]++; !w.waitForWrite(w.getResumeTimeout()) {
			w.reportViolation("liveness of writes", "no write within %s", w.getResumeTimeout())
		}
	}
}

// checkRecoveryEnds requires an answer to a dry run that names every running controller.
func (w *world) checkRecoveryEnds() {
	running := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process == nil })
	var names []string
	for _, m := range running {
		names = append(names, fmt.Sprint(m.id))
	}
	p, hasEnded := choose(w, running...).process, false
	p.deliver(func() {
		p.core.Recover(core.RecoveryOptions{Survivors: names, DryRun: true}, func(core.RecoveryReport, error) { hasEnded = true })
	})
	if w.advance(recoveryCommandTimeout); !hasEnded {
		w.reportViolation("liveness of commands", "a recovery at controller %d has not ended after %s", p.machine.id, recoveryCommandTimeout)
	}
}

// checkRejoin empties a disk, and requires that its controller joins if it is connected to the leader, and the other voters have a connected majority.
func (w *world) checkRejoin() {
	target, leader := choose(w, w.machines...), w.findLeader()
	others := slices.DeleteFunc(slices.Clone(w.listVoters()), func(m *machine) bool { return m == target })
	if leader == nil || leader == target || !w.isConnected(target, leader) || !w.isConnected(others...) || 2*len(others) <= len(w.listVoters()) {
		return
	}
	w.wipeDisk(target, 0)
	w.advance(w.getResumeTimeout())
	if w.counts["rejoin beside a damaged link"]++; w.findLeader() == leader && !target.process.readLease().Quorum {
		w.reportViolation("liveness of a rejoin", "controller %d has no lease %s after its start", target.id, w.getResumeTimeout())
	}
}

// checkRemovalKeepsQuorum requires that the voters on which an accepted removal depends are connected to the controller that accepts it.
func (w *world) checkRemovalKeepsQuorum() {
	leader := w.findLeader()
	if leader == nil {
		return
	}
	required, _ := leader.process.core.CheckRemoval([]string{fmt.Sprint(choose(w, w.machines...).id)})
	for _, voter := range required {
		if !w.isConnected(leader, w.machines[voter.Id-1]) {
			w.reportViolation("liveness after a removal", "the removal depends on controller %d, which cannot answer the leader", voter.Id)
		}
	}
}

func TestSeedsWithLastingLinkFaults(t *testing.T) {
	createWorld := func(seed uint64, trace func(string)) *world {
		w := newLastingWorld(seed, trace, func(w *world) {
			for range 1 + w.random.IntN(2) {
				w.damageLinks()
			}
			w.checkRemovalKeepsQuorum()
			if w.drawChance(0.3) {
				w.checkRejoin()
			}
			lostRegion := choose(w, w.machines...).region
			if w.drawChance(0.7) {
				w.recordFault("region fire", w.machines[0], maxRunTime)
				w.crashRegion(lostRegion)
			}
			w.checkWritesResume(lostRegion)
			w.checkRecoveryEnds()
		})
		w.profile.startsPerRegion = w.drawChance(0.7)
		return w
	}
	runSeeds(t, createWorld, []string{"one-way link", "one-way line", "cut line", "no inbound connections", "thin line", "connected majority", "rejoin beside a damaged link"})
}
