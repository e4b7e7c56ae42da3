//go:build !linux

package clock

import (
	"crypto/rand"
	"time"
)

var processBootID = rand.Text()

// BootID is random for each process. Only controllers need more, and they are supported on Linux only.
func (System) BootID() string { return processBootID }

// ReadCPUTime returns the CPU time of a process that has kept one core busy.
func ReadCPUTime() (usedTime time.Duration, isExact bool) { return time.Since(processStart), false }
