package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
)

// operatorDelay is how long writes fail before the operator acts.
const operatorDelay = 30 * time.Second

// drawLastingFault returns a fault of up to 5 minutes, or the loss of a region for good. It draws now, so that every rule meets the same faults.
func (w *world) drawLastingFault() (inject func(), duration time.Duration) {
	target, other, draw := choose(w, w.machines...), choose(w, w.machines...), w.random.IntN(10)
	duration, downtime := 20*time.Second+w.drawDuration(280*time.Second), w.drawDuration(10*time.Second)
	switch {
	case draw < 3:
		return func() {
			for _, m := range w.machines {
				if m.region == target.region {
					w.reboot(m, duration)
					m.held = m.held || draw == 0
				}
			}
		}, duration
	case draw < 7:
		return func() {
			if target.process != nil {
				w.restart(target, downtime)
			}
		}, downtime
	case draw < 8:
		return func() {
			if target.process != nil && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.degraded }) {
				w.recordFault("empty disk", target, downtime)
				w.restart(target, downtime)
				target.disk, target.degraded = newDisk(), true
			}
		}, downtime
	}
	isOnLine := func(m *machine) bool { return m.region == target.region || m.region == other.region }
	return func() {
		w.recordFault("cut line", target, duration)
		w.setCuts(duration, cut{active: true}, func(from, to *machine) bool { return from.region != to.region && isOnLine(from) && isOnLine(to) })
	}, duration
}

// scheduleLastingFaults returns the time by which four faults, at gaps of up to 2 minutes, have ended.
func (w *world) scheduleLastingFaults() (end time.Duration) {
	start := 15 * time.Second
	for range 4 {
		inject, duration := w.drawLastingFault()
		w.schedule(start, inject)
		end, start = max(end, start+duration), start+w.drawDuration(2*time.Minute)
	}
	return end
}

// trustBlockingDisks runs trust-disk if that can give the running voters a majority.
func (w *world) trustBlockingDisks() (isNeeded bool) {
	voters := slices.DeleteFunc(slices.Clone(w.listVoters()), func(m *machine) bool { return m.process == nil || m.disk.readCounter().RaftId == 0 })
	if 2*len(voters) <= len(w.listVoters()) {
		return false
	}
	for _, m := range voters {
		if p := m.process; slices.ContainsFunc(p.core.Status().Members, func(member core.MemberStatus) bool { return member.ID == m.id && member.Suspension != 0 }) {
			isNeeded = true
			p.deliver(func() { p.core.TrustDisk() })
		}
	}
	return isNeeded
}

// countInterventions counts what the operator must do. A forced recovery is needed if writes still fail after end, and after trust-disk.
func (w *world) countInterventions(end time.Duration) {
	needsTrust := false
	for {
		isOver := w.now > end
		switch {
		case w.waitForWrite(operatorDelay):
			if w.advance(5 * time.Second); !isOver {
				continue
			}
			if needsTrust {
				w.counts["run with trust-disk"]++
			}
			return
		case w.trustBlockingDisks() && w.now < end+5*time.Minute:
			needsTrust = true
		case isOver:
			w.counts[fmt.Sprint("run with a forced recovery, region_count=", len(w.listRegions()))]++
			return
		}
	}
}

func (w *world) listRegions() (regions []string) {
	for _, m := range w.machines {
		regions = append(regions, m.region)
	}
	return slices.Compact(slices.Sorted(slices.Values(regions)))
}

// See journal/voter-demotion.md.
func TestCompareDemotionRules(t *testing.T) {
	if readSetting(t, "HOLDFAST_SEEDS", 0) == 0 {
		t.Skip("set HOLDFAST_SEEDS to measure")
	}
	for _, rule := range []struct {
		name          string
		minVoterCount int
		timeout       time.Duration
	}{{"never", idLimit, 0}, {"late", 2, time.Minute}, {"down to three", 3, 5 * time.Second}} {
		t.Run(rule.name, func(t *testing.T) {
			runSeeds(t, func(seed uint64, trace func(string)) *world {
				var end time.Duration
				w := newLastingWorld(seed, trace, func(w *world) { w.countInterventions(end) })
				end = w.scheduleLastingFaults()
				w.profile.minVoterCount, w.profile.demotionTimeout = rule.minVoterCount, rule.timeout
				return w
			}, nil)
		})
	}
}
