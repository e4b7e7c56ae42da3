package fairness

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
)

// One identity starts at most periodCredit operations in each period.
const (
	period       = 4 * time.Millisecond
	periodCredit = 8
)

// Operation is work that a Pacer starts. It returns false if the work was abandoned meanwhile, and so cost nothing.
type Operation func(now clock.Instant) (hasStarted bool)

// Pacer spreads a burst of one identity's operations over time, so that the operations of
// other identities find the processors free. It refuses nothing: its owner bounds the backlog.
type Pacer struct {
	timers *clock.Queue
	// startedCounts holds each identity's operations in the period that ends at periodEnd.
	startedCounts map[ids.Identity]int
	periodEnd     clock.Instant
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
	pacer := &Pacer{timers: timers, startedCounts: map[ids.Identity]int{}}
	pacer.timer.Fire = pacer.startWaiting
	return pacer
}

// Start runs operation now, or else once the earlier operations of identity have run and it has credit.
func (p *Pacer) Start(now clock.Instant, identity ids.Identity, operation Operation) {
	p.advancePeriod(now)
	waiting := p.backlogs.Get(identity)
	if waiting == nil && p.startedCounts[identity] < periodCredit {
		p.run(now, identity, operation)
		return
	}
	if waiting == nil {
		waiting = &backlog{identity: identity}
		p.backlogs.Set(identity, waiting)
		p.timers.ScheduleBy(&p.timer, p.periodEnd)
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

func (p *Pacer) advancePeriod(now clock.Instant) {
	if now < p.periodEnd && p.periodEnd != 0 {
		return
	}
	clear(p.startedCounts)
	// A timer that is late by less than a period does not lower the rate.
	if p.periodEnd = p.periodEnd.Add(period); p.periodEnd <= now {
		p.periodEnd = now.Add(period)
	}
}

func (p *Pacer) run(now clock.Instant, identity ids.Identity, operation Operation) {
	if operation(now) {
		p.startedCounts[identity]++
	}
}

func (p *Pacer) startWaiting(now clock.Instant) {
	p.advancePeriod(now)
	for _, waiting := range p.backlogs.CloneValues() {
		for len(waiting.operations) > 0 && p.startedCounts[waiting.identity] < periodCredit {
			operation := waiting.operations[0]
			waiting.operations[0] = nil
			waiting.operations = waiting.operations[1:]
			p.run(now, waiting.identity, operation)
		}
		if len(waiting.operations) == 0 {
			p.backlogs.Delete(waiting.identity)
		}
	}
	if p.backlogs.Len() > 0 {
		p.timers.Schedule(&p.timer, p.periodEnd)
	}
}
