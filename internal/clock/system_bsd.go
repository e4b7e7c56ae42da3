//go:build !linux && !darwin && !windows

package clock

// Now returns the process clock, which may stop in sleep. No release is built for these systems.
func (System) Now() Instant { return ReadProcessClock() }
