package fairness

import (
	"maps"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
)

const (
	// spacing is the mean time between two operations of one identity.
	spacing = 500 * time.Microsecond
	// burstSize operations may start together after a pause.
	burstSize     = 16
	burstDuration = burstSize * spacing
)

// Operation is work that a Pacer starts. It returns false if the work was abandoned meanwhile, and so cost nothing.
type Operation func(now clock.Instant) (hasStarted bool)

// Pacer spreads a burst of one identity's operations over time, so that the operations of
// other identities find the processors free. It refuses nothing: its owner bounds the backlog.
type Pacer struct {
	timers *clock.Queue
	// paidUntil holds when each identity's operations would end, if each took spacing. Past entries are removed at sweepAt.
	paidUntil map[ids.Identity]clock.Instant
	sweepAt   clock.Instant
	// backlogs holds the identities that have waiting operations. timer is scheduled while it has any.
	backlogs ordered.Map[ids.Identity, *backlog]
	timer    clock.Timer
}

type backlog struct {
	identity ids.Identity
	// operations is in order of arrival.
	operations []Operation
}

// NewPacer returns a Pacer that starts waiting operations from timers.
func NewPacer(timers *clock.Queue) *Pacer {
	pacer := &Pacer{timers: timers, paidUntil: map[ids.Identity]clock.Instant{}}
	pacer.timer.Fire = pacer.startWaiting
	return pacer
}

// Start runs operation now, or else once the earlier operations of identity have run and it has credit.
func (p *Pacer) Start(now clock.Instant, identity ids.Identity, operation Operation) {
	if now >= p.sweepAt {
		p.sweepAt = now.Add(burstDuration)
		maps.DeleteFunc(p.paidUntil, func(_ ids.Identity, paidUntil clock.Instant) bool { return paidUntil <= now })
	}
	waiting := p.backlogs.Get(identity)
	if waiting == nil && p.findStartTime(identity) <= now {
		p.run(now, identity, operation)
		return
	}
	if waiting == nil {
		waiting = &backlog{identity: identity}
		p.backlogs.Set(identity, waiting)
		p.timers.ScheduleBy(&p.timer, p.findStartTime(identity))
	}
	waiting.operations = append(waiting.operations, operation)
}

// CountWaiting returns the operations of identity that have not run.
func (p *Pacer) CountWaiting(identity ids.Identity) int {
	if waiting := p.backlogs.Get(identity); waiting != nil {
		return len(waiting.operations)
	}
	return 0
}

// findStartTime returns the earliest time of the next operation of identity.
func (p *Pacer) findStartTime(identity ids.Identity) clock.Instant {
	return p.paidUntil[identity].Add(spacing - burstDuration)
}

func (p *Pacer) run(now clock.Instant, identity ids.Identity, operation Operation) {
	if operation(now) {
		p.paidUntil[identity] = max(p.paidUntil[identity], now).Add(spacing)
	}
}

func (p *Pacer) startWaiting(now clock.Instant) {
	for _, waiting := range p.backlogs.CloneValues() {
		for len(waiting.operations) > 0 && p.findStartTime(waiting.identity) <= now {
			operation := waiting.operations[0]
			waiting.operations[0] = nil
			waiting.operations = waiting.operations[1:]
			p.run(now, waiting.identity, operation)
		}
		if len(waiting.operations) == 0 {
			p.backlogs.Delete(waiting.identity)
		} else {
			p.timers.ScheduleBy(&p.timer, p.findStartTime(waiting.identity))
		}
	}
}
