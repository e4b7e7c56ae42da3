package simulation

import (
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// restoreDisk replaces target's disk with copied, and reports whether the promises cover that.
func (w *world) restoreDisk(target *machine, copied disk, duration time.Duration) bool {
	routerObjects := compareCounters(w.router.savedCounters[target.id], copied.readCounter()) > 0
	if !w.canDegrade(target) {
		return false
	}
	w.recordFault("old disk", target, duration)
	if !routerObjects {
		w.counts["old disk without a witness"]++
		if slices.ContainsFunc(w.machines, func(other *machine) bool { return other != target && other.undetectable }) {
			w.counts["two old disks"]++
		}
	}
	w.restart(target, duration)
	target.disk, w.diskLostAt = copied.clone(), w.now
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
// All holders but one, or only target, return with disks from before those writes, beside the members that missed them.
func (w *world) rollBackBesideRestartedWitnesses(target *machine, duration time.Duration) {
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == target })
	w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	lagging, holders := others[:len(others)/2], others[len(others)/2:]
	const writeDuration = 3 * time.Second
	restored := []*machine{target}
	if w.drawChance(0.5) {
		restored, holders = append(restored, holders[1:]...), holders[:1]
	}
	var copies []disk
	for _, m := range restored {
		copies = append(copies, m.disk.clone())
	}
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
		for i, m := range restored {
			if w.restoreDisk(m, copies[i], duration/8) {
				w.counts["old disk beside restarted witnesses"]++
			}
		}
	})
}

// trustIntactDisk is an operator who tells the truth.
func (w *world) trustIntactDisk(target *machine, duration time.Duration) {
	if p := target.process; p.isRunning() && !target.degraded {
		w.recordFault("trust-disk", target, duration)
		p.deliver(func() { p.core.TrustDisk() })
	}
}

// growFromOne lets the first machine run alone, adds the others, and later restores a copy from before that, in isolation.
func (w *world) growFromOne() {
	first := w.machines[0]
	w.degradeOthers(first)
	w.advance(2 * time.Second)
	// Unless a router knows the time, a sole controller revokes its keys after a reboot.
	if w.drawChance(0.3) {
		w.reboot(first, 0)
		w.advance(4 * time.Second)
	}
	copied := choose(w, first.oldDisk, first.disk.clone())
	for first.process.state.memberCount < len(w.machines) {
		w.submit(first.process, core.KindWrite, "growth", commandAddLast)
		w.advance(time.Second)
	}
	w.repeat(500*time.Millisecond, w.attestMembers)
	w.advance(w.drawDuration(8 * time.Second))
	w.schedule(w.drawDuration(10*time.Second), func() { w.restoreInIsolation(first, copied, "copy of a cluster of one") })
}

// attestMembers stands for the signed statements with which later members introduce themselves to a copy of a cluster of one.
func (w *world) attestMembers() {
	for _, m := range w.machines {
		p := m.process
		if !p.isRunning() {
			continue
		}
		reachesCopy := func(other *machine) bool {
			return other != m && other.process.isRunning() && other.process.state.memberCount > 1 && !w.network.cuts[other.id][m.id].active
		}
		var members []*wirev1.MemberKeys
		if p.state.memberCount == 1 && slices.ContainsFunc(w.machines, reachesCopy) {
			for _, controller := range p.state.all {
				members = append(members, &wirev1.MemberKeys{Id: controller.Id})
			}
		}
		if members != nil || p.state.memberCount > 1 {
			p.deliver(func() { p.core.SetAttestedMembers(members) })
		}
	}
}

func (w *world) restoreInIsolation(target *machine, copied disk, eventName string) {
	if !w.faulty {
		return
	}
	w.router.restart()
	if w.restoreDisk(target, copied, 0) {
		w.counts[eventName]++
		w.applyCut(6*time.Second, func(from, to *machine) bool { return from == target || to == target })
	} else {
		w.schedule(time.Second, func() { w.restoreInIsolation(target, copied, eventName) })
	}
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
	w.schedule(12*time.Second+w.drawDuration(8*time.Second), func() { w.restoreInIsolation(target, copied, "old disk of a sole voter") })
}
