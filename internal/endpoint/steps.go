package endpoint

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
)

// stepSize bounds the streams, sessions or associations that one input or timer works on.
// The rest follows in timers that are due at once, between which a Driver releases its lock.
const stepSize = 128

// runLater calls step from a timer that is due at once.
func (e *Endpoint) runLater(now clock.Instant, step func(now clock.Instant)) {
	e.config.Timers.Schedule(&clock.Timer{Fire: step}, now)
}

// visitInSteps passes the values of entries to visit, batchSize at a time and the first batch before it returns.
// entries may change meanwhile. A value that stays in it is passed at least once, because the
// visit goes from the last index to the first, and a deletion moves only the last entry.
func visitInSteps[Key comparable, Value any](
	e *Endpoint, now clock.Instant, entries *ordered.Map[Key, Value], batchSize int, visit func(now clock.Instant, batch []Value),
) {
	start := entries.Len()
	var step func(now clock.Instant)
	step = func(now clock.Instant) {
		end := min(start, entries.Len())
		if start = max(0, end-batchSize); end > 0 {
			visit(now, slices.Clone(entries.Values()[start:end]))
		}
		if start > 0 {
			e.runLater(now, step)
		}
	}
	step(now)
}
