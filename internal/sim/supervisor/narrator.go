package supervisor

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
)

// progressLineCount is the approximate number of progress lines in a run.
const progressLineCount = 20

// narrator prints the faults and this shard's progress.
type narrator struct {
	clock *process.RunClock

	// mutex is a leaf in the lock order.
	mutex    sync.Mutex
	output   io.Writer
	progress process.Progress
}

func (n *narrator) printLine(format string, arguments ...any) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	fmt.Fprintf(n.output, format+"\n", arguments...)
}

func (n *narrator) printEvent(format string, arguments ...any) {
	n.printLine("%6.1f s  %s", n.clock.Now().Seconds(), fmt.Sprintf(format, arguments...))
}

func (n *narrator) describePlan(p *plan.Plan, processCount int) {
	n.printLine("%s (scale %v, seed %d, %s): %s", p.Scenario.Name, p.Scale, p.Seed, p.Scenario.Duration, p.Scenario.Description)
	n.printLine("Setting up %d controllers, %d routers, %d devices, %d hosts and %d services, with %d processes on this machine.",
		len(p.Controllers), len(p.Routers), len(p.Devices), len(p.Hosts), len(p.Services), processCount)
}

func (n *narrator) addProgress(progress process.Progress) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.progress.Add(progress)
}

func (n *narrator) takeProgress() process.Progress {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	taken := n.progress
	n.progress = process.Progress{}
	return taken
}

func (n *narrator) printProgress(ctx context.Context, duration time.Duration) {
	if !n.clock.SleepUntil(ctx, 0) {
		return
	}
	circuitCount := n.takeProgress().CircuitChange
	interval := max(2*time.Second, (duration / progressLineCount).Round(time.Second))
	// A line comes just before any fault at the same offset.
	for at := interval; at <= duration && n.clock.SleepUntil(ctx, at-clockTolerance); at += interval {
		progress := n.takeProgress()
		if progress == (process.Progress{}) && circuitCount == 0 {
			continue
		}
		circuitCount += progress.CircuitChange
		n.printEvent("  %d connects (%d failed, slowest %d ms, lag up to %d ms), %d logins, %d writes (%d refused), %d circuits",
			progress.Connects, progress.FailedConnects, progress.MaxLatency.Milliseconds(), progress.MaxLag.Milliseconds(),
			progress.Logins, progress.Writes, progress.RefusedWrites, circuitCount)
	}
}
