package resources

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"
)

// capacityLifetime bounds how long ReadCPUCapacity misses a change of a limit.
const capacityLifetime = 2 * time.Second

type capacitySample struct {
	cpuCount float64
	readAt   time.Time
}

var lastCapacity atomic.Pointer[capacitySample]

// ReadCPUCapacity returns the CPU seconds that the process can use in one second. That is the least of GOMAXPROCS,
// its processors and the quotas of its cgroup and of that group's ancestors, and may be a fraction.
func ReadCPUCapacity() float64 {
	sample := lastCapacity.Load()
	if sample == nil || time.Since(sample.readAt).Abs() >= capacityLifetime {
		sample = &capacitySample{readSystemCPULimit(), time.Now()}
		lastCapacity.Store(sample)
	}
	return math.Min(sample.cpuCount, float64(runtime.GOMAXPROCS(0)))
}
