package endpoint

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ordered"
)

// stepSize bounds the streams, sessions or associations that one input or timer works on.
// The rest follows in timers that are due at once, between which a Driver releases its lock.
const stepSize = 128

// runInSteps calls step from a timer that is due at once, until step returns false.
func (e *Endpoint) runInSteps(now clock.Instant, step func(now clock.Instant) (hasMore bool)) {
	timer := &clock.Timer{}
	timer.Fire = func(now clock.Instant) {
		if step(now) {
			e.config.Timers.Schedule(timer, now)
		}
	}
	e.config.Timers.Schedule(timer, now)
}

// visitInSteps passes the values of entries to visit, batchSize at a time and the first batch before it returns.
// entries may change meanwhile. A value that stays in it is passed at least once, because the
// visit goes from the last index to the first, and a deletion moves only the last entry.
func visitInSteps[Key comparable, Value any](
	e *Endpoint, now clock.Instant, entries *ordered.Map[Key, Value], batchSize int, visit func(now clock.Instant, batch []Value),
) {
	start := entries.Len()
	step := func(now clock.Instant) (hasMore bool) {
		end := min(start, entries.Len())
		start = max(0, end-batchSize)
		if end > 0 {
			visit(now, slices.Clone(entries.Values()[start:end]))
		}
		return start > 0
	}
	if step(now) {
		e.runInSteps(now, step)
	}
}
