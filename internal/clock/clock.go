// Package clock separates the monotonic clock, which limits are measured on,
// from the wall clock, which can step.
package clock

import "time"

// Instant is a reading of a monotonic clock. Instants are comparable only
// within one boot of one machine.
type Instant int64

// Add returns i advanced by duration.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Clock is a machine's time source. It is safe for concurrent use.
type Clock interface {
	// Now counts time in suspend.
	Now() Instant
	Wall() time.Time
	// BootID changes whenever Now restarts.
	BootID() string
}

// System is the machine's real Clock.
type System struct{}

// Wall returns the wall clock with no monotonic reading.
func (System) Wall() time.Time { return time.Now().Round(0) }

var processStart = time.Now()

// ReadProcessClock returns the monotonic time since the process started. It
// makes no system call and may not count suspend, so it suits timeouts and not
// security limits.
func ReadProcessClock() Instant { return Instant(time.Since(processStart)) }
