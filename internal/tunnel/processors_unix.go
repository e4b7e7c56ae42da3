//go:build unix

package tunnel

import (
	"syscall"
	"time"
)

// readProcessTime returns the processor time that the process has used.
func readProcessTime() (used time.Duration, isSupported bool) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
}
