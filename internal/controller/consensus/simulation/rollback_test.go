package simulation

import (
	"slices"
	"time"
)

// isBeyondDetection reports whether another disk than target's is old too, which is a documented limit.
func (w *world) isBeyondDetection(target *machine) bool {
	return slices.ContainsFunc(w.machines, func(other *machine) bool { return other != target && other.undetectable })
}

// restoreDisk replaces target's disk with copied, and reports whether the promises cover that.
func (w *world) restoreDisk(target *machine, copied disk, duration time.Duration) bool {
	routerObjects := compareCounters(w.router.savedCounters[target.id], copied.readCounter()) > 0
	if !w.canDegrade(target) || !routerObjects && w.isBeyondDetection(target) {
		return false
	}
	w.recordFault("old disk", target, duration)
	if !routerObjects {
		w.counts["old disk without a witness"]++
	}
	w.restart(target, duration)
	target.disk = copied.clone()
	target.degraded = true
	target.undetectable = !routerObjects
	return true
}

// rollBackDisk restores an older copy of the disk, whether or not a witness has heard a later write.
func (w *world) rollBackDisk(target *machine, duration time.Duration) {
	if w.drawChance(0.5) {
		w.router.savedCounters = w.router.counters
	}
	if w.restoreDisk(target, target.oldDisk, duration) && w.drawChance(0.5) {
		w.partition(target, duration+6*time.Second)
	}
}

func (w *world) restartRouters(target *machine, duration time.Duration) {
	w.recordFault("router restart", target, duration)
	w.router.restart()
}

// rollBackBesideRestartedWitnesses lets a bare majority acknowledge writes, and then cuts all power.
// target returns with a disk from before those writes, beside the members that missed them.
func (w *world) rollBackBesideRestartedWitnesses(target *machine, duration time.Duration) {
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == target })
	w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	lagging, holders := others[:len(others)/2], others[len(others)/2:]
	const writeDuration = 3 * time.Second
	copied := target.disk.clone()
	for _, m := range lagging {
		w.restart(m, writeDuration+duration/8)
	}
	w.schedule(writeDuration, func() {
		if !w.faulty {
			return
		}
		for _, m := range holders {
			w.restart(m, 5*time.Second+duration)
		}
		w.router.restart()
		if w.restoreDisk(target, copied, duration/8) {
			w.counts["old disk beside restarted witnesses"]++
		}
	})
}

// restoreSoleVoter restores a copy from just after a recovery, and isolates it from its peers.
func (w *world) restoreSoleVoter(target *machine) {
	copied := target.disk.clone()
	// The excluded members have been fenced by then, and must rejoin before another disk may be lost.
	w.schedule(6*time.Second, func() {
		for _, m := range w.machines {
			if m.isFenced() {
				w.wipeDisk(m, 0)
			}
		}
	})
	w.schedule(12*time.Second+w.drawDuration(8*time.Second), func() {
		if !w.faulty {
			return
		}
		w.router.restart()
		if w.restoreDisk(target, copied, 0) {
			w.counts["old disk of a sole voter"]++
			w.applyCut(6*time.Second, func(from, to *machine) bool { return from == target || to == target })
		}
	})
}
