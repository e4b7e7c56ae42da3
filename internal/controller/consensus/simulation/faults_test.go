package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// maxRunTime keeps a run within the hour for which request IDs are remembered.
const maxRunTime = 55 * time.Minute

// injectFault applies one random fault, which undoes itself later.
func (w *world) injectFault() {
	if !w.faulty {
		return
	}
	target := choose(w, w.machines...)
	// Faults at the leader are the ones most likely to matter.
	if p := target.process; p != nil && w.drawChance(0.4) {
		if leader := p.core.Status().Leader; leader != 0 {
			target = w.machines[leader-1]
		}
	}
	duration := w.drawDuration(choose(w, 300*time.Millisecond, 3*time.Second, 12*time.Second))
	if w.profile.placesVoters && w.drawChance(0.12) {
		w.burnRegion(target, duration)
		return
	}
	choose(w,
		w.restart, w.restart, w.reboot, w.restartMany, w.pause, w.partition, w.partition, w.isolate, w.cutLinks,
		w.stallDisk, w.fillDisk, w.wipeDisk, w.rollBackDisk, w.rollBackDisk, w.rollBackBesideRestartedWitnesses, w.restartRouters, w.stepWallClock,
		w.suspendAll, w.suspendAll, w.transferLeader, w.recoverSurvivors, w.trustIntactDisk, w.restoreVoterDuringElection,
	)(target, duration)
}

func (w *world) recordFault(name string, target *machine, duration time.Duration) {
	w.counts[name]++
	w.writeTrace("fault: %s at %d for %s", name, target.id, duration)
}

func (w *world) restart(target *machine, duration time.Duration) {
	w.recordFault("restart", target, duration)
	target.crash()
	w.schedule(duration, target.start)
	if w.drawChance(0.5) {
		for _, other := range w.machines {
			if p := other.process; p != nil {
				p.schedule(getDelay(target, other), func() { p.core.HandleDisconnect(target.id) })
			}
		}
	}
}

func (w *world) reboot(target *machine, duration time.Duration) {
	w.recordFault("reboot", target, duration)
	w.restart(target, duration)
	target.boot()
}

func (w *world) restartMany(_ *machine, duration time.Duration) {
	share, fault := choose(w, 0.5, 1), choose(w, w.restart, w.reboot)
	for _, target := range w.machines {
		if w.drawChance(share) {
			fault(target, w.drawDuration(duration))
		}
	}
}

func (w *world) pause(target *machine, duration time.Duration) {
	if p := target.process; p != nil {
		w.recordFault("pause", target, duration)
		p.pausedUntil = max(p.pausedUntil, w.now+duration)
	}
}

// suspendAll lets minutes pass, so that the real 10-minute limits are reached.
func (w *world) suspendAll(*machine, time.Duration) {
	duration := choose(w, 9*time.Minute+50*time.Second, 10*time.Minute, w.drawDuration(21*time.Minute))
	if w.now+duration < maxRunTime {
		w.suspendedUntil = w.now + duration
		for _, target := range w.machines {
			w.pause(target, duration)
		}
	}
}

// applyCut blocks the directions that isCut selects. Its duration does not count a suspend.
func (w *world) applyCut(duration time.Duration, isCut func(from, to *machine) bool) {
	state := cut{active: true}
	if w.drawChance(0.3) {
		state.heldUntil = w.now + duration
	}
	for _, from := range w.machines {
		for _, to := range w.machines {
			if from != to && isCut(from, to) {
				w.writeTrace("cut %d to %d", from.id, to.id)
				w.network.cuts[from.id][to.id] = state
				w.schedule(duration, func() {
					w.schedule(max(w.suspendedUntil-w.now, 0)+w.drawDuration(duration/2), func() { w.network.cuts[from.id][to.id] = cut{} })
				})
			}
		}
	}
}

// setCuts gives state to the directions that isCut selects, for exactly duration.
func (w *world) setCuts(duration time.Duration, state cut, isCut func(from, to *machine) bool) {
	for _, from := range w.machines {
		for _, to := range w.machines {
			if from != to && isCut(from, to) {
				w.network.cuts[from.id][to.id] = state
				w.schedule(duration, func() { w.network.cuts[from.id][to.id] = cut{} })
			}
		}
	}
}

// findLeader returns a running machine that leads with quorum, or nil.
func (w *world) findLeader() *machine {
	for _, m := range w.machines {
		if p := m.process; p.isRunning() && p.core.Status().Leader == m.id && p.readLease().Quorum {
			return m
		}
	}
	return nil
}

func (w *world) partition(target *machine, duration time.Duration) {
	w.recordFault("partition", target, duration)
	sides := w.random.Uint32()
	w.applyCut(duration, func(from, to *machine) bool { return sides>>from.id&1 != sides>>to.id&1 })
}

func (w *world) isolate(target *machine, duration time.Duration) {
	w.recordFault("isolate", target, duration)
	direction := w.random.IntN(3)
	w.applyCut(duration, func(from, to *machine) bool {
		return from == target && direction != 0 || to == target && direction != 1
	})
}

func (w *world) cutLinks(target *machine, duration time.Duration) {
	w.recordFault("one-way cuts", target, duration)
	w.applyCut(duration, func(_, _ *machine) bool { return w.drawChance(0.25) })
}

func (w *world) stallDisk(target *machine, duration time.Duration) {
	w.recordFault("stalled disk", target, duration)
	target.stalledUntil = w.now + duration
}

func (w *world) fillDisk(target *machine, duration time.Duration) {
	w.recordFault("full disk", target, duration)
	target.fullUntil = w.now + duration
}

// isRemovable reports whether the workload may delete the machine from the configuration.
func (w *world) isRemovable(target *machine) bool {
	return w.profile.changesMembership && int(target.id) == len(w.machines)
}

// canDegrade reports whether a majority of disks stays intact without target's.
func (w *world) canDegrade(target *machine) bool {
	count := 0
	for _, other := range w.machines {
		if other == target || other.degraded || w.isRemovable(other) {
			count++
		}
	}
	return w.recovery == nil && count <= len(w.machines)/2 && (!w.profile.placesVoters || w.profile.losesVoterDisks || w.keepsVoterDisks(target))
}

func (w *world) wipeDisk(target *machine, duration time.Duration) {
	if target.isFenced() || w.canDegrade(target) {
		w.recordFault("empty disk", target, duration)
		w.restart(target, duration)
		target.disk, target.degraded, w.diskLostAt = newDisk(), true, w.now
	}
}

// mayStartTimeAlone reports whether a cold start may lack any second clock: no router knows the
// time, and a recovery leaves one voter or the cluster shrinks to two controllers.
func (w *world) mayStartTimeAlone() bool {
	hasSoleVoter := w.recovery != nil || w.getLatestEpoch() > 0 || w.profile.growsFromOne
	return !w.router.knowsTime && (hasSoleVoter || w.profile.changesMembership && len(w.machines) == 3)
}

// stepWallClock keeps at most one wall clock wrong.
func (w *world) stepWallClock(target *machine, duration time.Duration) {
	// Peers remember a wall clock for a while, so a correction must be older than the next step.
	if w.mayStartTimeAlone() || w.now-max(w.wallSteppedAt, w.suspendedUntil) < 3*time.Second {
		return
	}
	w.recordFault("wall-clock step", target, duration)
	if !w.router.knowsTime {
		w.counts["wall-clock step without routers"]++
	}
	w.wallSteppedAt = w.now
	for _, other := range w.machines {
		if other.wallOffset != 0 {
			other.wallOffset = 0
			return
		}
	}
	target.wallOffset = choose(w, -1, time.Duration(1)) * choose(w, 15*time.Minute, 24*time.Hour, 50*365*24*time.Hour)
}

func (w *world) transferLeader(target *machine, duration time.Duration) {
	if p := target.process; p != nil {
		w.recordFault("leader transfer", target, duration)
		transferee := choose(w, w.machines...).id
		p.deliver(func() { p.core.TransferLeader(transferee) })
	}
}

func (w *world) getLatestEpoch() uint64 {
	latest := w.router.epoch.GetNumber()
	for _, m := range w.machines {
		latest = max(latest, m.disk.readCounter().ClusterEpoch)
		if m.process != nil {
			latest = max(latest, m.process.core.Epoch().GetNumber())
		}
	}
	return latest
}

// recoverSurvivors turns off all machines but a minority, and runs a forced recovery on target.
func (w *world) recoverSurvivors(target *machine, duration time.Duration) {
	p := target.process
	if w.recovery != nil || !w.router.knowsTime && w.wallSteppedAt != 0 || !p.isRunning() || w.isRemovable(target) || p.core.Epoch().GetNumber() != w.getLatestEpoch() {
		return
	}
	w.recordFault("recovery attempt", target, duration)
	survivors := []*machine{target}
	if other := choose(w, w.machines...); len(w.machines) >= 5 && other != target {
		survivors = append(survivors, other)
	}
	w.runRecovery(survivors)
}

// runRecovery turns off every other machine, and runs a forced recovery on the first of survivors.
func (w *world) runRecovery(survivors []*machine) {
	target, p := survivors[0], survivors[0].process
	var names []string
	for _, survivor := range survivors {
		names = append(names, fmt.Sprint(survivor.id))
	}
	w.recovery = target
	for _, other := range w.machines {
		if other.held = !slices.Contains(survivors, other); other.held {
			other.crash()
		}
	}
	w.history.expectAdoption(survivors, w.getLatestEpoch()+1)
	p.deliver(func() {
		p.core.Recover(core.RecoveryOptions{Survivors: names}, func(report core.RecoveryReport, err error) {
			w.writeTrace("recovery from %v: %+v, %v", names, report, err)
			if err == nil {
				w.counts["recovery"]++
				if w.faulty && w.drawChance(0.5) {
					w.restoreSoleVoter(target)
				}
			}
			w.endRecovery()
		})
	})
}

func (w *world) degradeOthers(soleVoter *machine) {
	for _, other := range w.machines {
		other.degraded = other.degraded || other != soleVoter
	}
}

func (w *world) endRecovery() {
	w.recovery = nil
	for _, other := range w.machines {
		if other.held {
			other.held = false
			w.schedule(w.drawDuration(5*time.Second), other.start)
		}
	}
}
