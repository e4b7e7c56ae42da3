package tunnel

import (
	"context"
	"os"
	"runtime"
	"time"
)

const (
	// maxProcessors is the most that helps: the SDK has one lock.
	maxProcessors   = 4
	scalingInterval = 200 * time.Millisecond
	// The number of processors doubles above busyUtilization and halves below idleUtilization.
	// Twice idleUtilization is under busyUtilization, so a steady load does not oscillate.
	busyUtilization = 0.8
	idleUtilization = 0.3
)

// ScaleProcessors keeps GOMAXPROCS as low as the load allows, until ctx ends. It does
// nothing if the environment sets GOMAXPROCS.
//
// A relayed message passes through several goroutines. With a spare processor each handoff
// wakes another thread, which costs more than the work. See journal/tunnel.md.
func ScaleProcessors(ctx context.Context) {
	usedBefore, isSupported := readProcessTime()
	if !isSupported || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	limit := min(runtime.GOMAXPROCS(1), maxProcessors)
	defer runtime.SetDefaultGOMAXPROCS()
	ticker := time.NewTicker(scalingInterval)
	defer ticker.Stop()
	for count, sampledAt := 1, time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		used, _ := readProcessTime()
		count = chooseProcessorCount(count, limit, (used-usedBefore).Seconds()/time.Since(sampledAt).Seconds())
		runtime.GOMAXPROCS(count)
		usedBefore = used
		sampledAt = time.Now()
	}
}

// chooseProcessorCount takes the load in processors.
func chooseProcessorCount(current, limit int, load float64) int {
	switch utilization := load / float64(current); {
	case utilization > busyUtilization:
		return min(2*current, limit)
	case utilization < idleUtilization:
		return (current + 1) / 2
	}
	return current
}
