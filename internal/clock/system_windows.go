package clock

import "golang.org/x/sys/windows"

// Now returns GetTickCount64, which counts sleep and hibernation.
func (System) Now() Instant { return Instant(windows.DurationSinceBoot()) }
