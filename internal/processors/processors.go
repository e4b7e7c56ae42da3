// Package processors runs a lightly loaded process on one of Go's processors. With more, the runtime
// wakes a second thread whenever a goroutine becomes ready, which costs more than a frame's own work.
// journal/event-loop.md has the measurements.
package processors

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	sampleInterval = 50 * time.Millisecond
	// A sample is heavy if the process used heavyShare of a core, or if more than maxRunnableCount goroutines
	// wait. The second also finds a process that the system gives less than that share.
	heavyShare       = 0.75
	maxRunnableCount = 8
	// lightSampleCount light samples in a row end the use of all processors.
	lightSampleCount = 100
)

// governor decides from samples whether one processor suffices. The zero value says that it does.
type governor struct {
	// remainingCount is the number of light samples until it does.
	remainingCount int
}

func (g *governor) needsAll() bool { return g.remainingCount > 0 }

func (g *governor) observe(coreShare float64, runnableCount uint64) {
	if coreShare >= heavyShare || runnableCount > maxRunnableCount {
		g.remainingCount = lightSampleCount
	} else {
		g.remainingCount = max(0, g.remainingCount-1)
	}
}

// FollowLoad switches between one processor and the default number until ctx ends. It
// returns at once if the environment sets GOMAXPROCS, or if the platform has no CPU clock.
func FollowLoad(ctx context.Context) {
	usedTime, hasClock := clock.ReadCPUTime()
	if !hasClock || os.Getenv("GOMAXPROCS") != "" || runtime.GOMAXPROCS(0) == 1 {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	runtime.GOMAXPROCS(1)
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	var state governor
	for sampledAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		previousTime, previousAt, neededAll := usedTime, sampledAt, state.needsAll()
		usedTime, _ = clock.ReadCPUTime()
		sampledAt = time.Now()
		metrics.Read(runnable)
		state.observe(float64(usedTime-previousTime)/float64(sampledAt.Sub(previousAt)), runnable[0].Value.Uint64())
		switch {
		case state.needsAll() == neededAll:
		case neededAll:
			runtime.GOMAXPROCS(1)
		default:
			runtime.SetDefaultGOMAXPROCS()
		}
	}
}
