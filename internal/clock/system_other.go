//go:build !linux

package clock

import (
	"crypto/rand"
	"time"
)

var processBootID = rand.Text()

// Now returns the process clock. Controllers are supported on Linux only.
func (System) Now() Instant { return ReadProcessClock() }

// BootID is random for each process, because Now restarts with the process.
func (System) BootID() string { return processBootID }

// ReadCPUTime returns the CPU time of a process that has kept one core busy.
func ReadCPUTime() (usedTime time.Duration, isExact bool) { return time.Since(processStart), false }
