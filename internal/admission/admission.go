// Package admission keeps a process that is short of CPU from adding to its own load. New work waits
// until work in progress has had its turn, and the process's own lateness is not blamed on its peers.
//
// Both rest on one measurement. A round ends when the sockets that were readable
// and the goroutines that were runnable at its start have been served.
package admission

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/eventloop"
)

const (
	// creditPerProcessor is the number of callers that one round admits, for each processor.
	creditPerProcessor = 4
	// maxRankDelay bounds how much earlier a caller must come to rank with one that has a shorter timeout.
	maxRankDelay = 10 * time.Second
	// A round admits one more caller for each cpuTimePerCredit that the process has used in it. So few cannot be what makes the
	// rounds long, and other work does not starve them. By the wall clock, a process that gets no CPU would admit everyone.
	cpuTimePerCredit = 8 * time.Millisecond
	// graceRounds covers an exchange in which every hop is as late as this process.
	graceRounds = 16
	// recentRounds applies to the last or the present round alone, because the mean takes many rounds to rise.
	recentRounds = 4
	// maxGrace lets even a process that makes no progress find a dead peer. A round of thousands of connections can take 25 s.
	maxGrace = 2 * time.Minute
	// MeasureGrace starts a round if the last one is older than sampleInterval. A mean older than maxSampleAge is discarded.
	sampleInterval = 20 * time.Millisecond
	maxSampleAge   = time.Second
	// A round counts as at most four times the mean plus outlierMargin in the mean, so that one pause is soon forgotten.
	outlierMargin = 4 * time.Millisecond
)

// gate admits roundCredit callers in each round. It is safe for concurrent use.
type gate struct {
	roundCredit int
	// awaitRound returns at the end of a round. One goroutine at a time calls it.
	awaitRound  func()
	readCPUTime func() (time.Duration, bool)

	mutex sync.Mutex
	// admittedCount counts the callers since the last round.
	admittedCount int
	// waiters holds a timer for each waiting caller, whose deadline is its rank and which admits it.
	waiters clock.Queue
	// isRunning says that a round is in progress, since startedAt.
	isRunning bool
	startedAt time.Time
	// meanRound is the moving average of the rounds' durations. The last one took lastRound, and ended at measuredAt.
	meanRound, lastRound time.Duration
	measuredAt           time.Time
}

// processGate is global, because the poller and the run queue are.
var processGate = gate{roundCredit: creditPerProcessor * runtime.GOMAXPROCS(0), awaitRound: awaitRound, readCPUTime: clock.ReadCPUTime}

// awaitRound takes the paths of received data: the event loop for frames, and Go's poller and run queue for the rest.
func awaitRound() {
	served := make(chan struct{})
	eventloop.NewTask(eventloop.Normal, func() { close(served) }).Schedule()
	<-served
	awaitRuntimeRound()
}

// Wait returns nil when the caller may start new work. It fails with OVERLOADED after timeout, or with the error
// of ctx. The caller whose timeout ends first is admitted first, so that all have the same chance in a standing queue.
func Wait(ctx context.Context, timeout time.Duration) error {
	return processGate.wait(ctx, timeout, min(timeout, maxRankDelay))
}

// WaitToContinue is Wait for the next step of work that this or another process has already admitted. It goes ahead of
// new work. Otherwise an operation of several steps would rarely pass them all, and its earlier steps would be wasted.
func WaitToContinue(ctx context.Context, timeout time.Duration) error {
	return processGate.wait(ctx, timeout, -maxRankDelay)
}

// MeasureGrace returns for how long an answer may be late because of this process alone. It does not block.
func MeasureGrace() time.Duration { return processGate.measureGrace() }

// wait ranks the caller as if it came rankDelay later.
func (g *gate) wait(ctx context.Context, timeout, rankDelay time.Duration) (err error) {
	g.mutex.Lock()
	if g.admittedCount < g.roundCredit {
		if g.admittedCount++; g.admittedCount == g.roundCredit {
			g.startRounds()
		}
		g.mutex.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	waiter := &clock.Timer{Fire: func(clock.Instant) { close(admitted) }}
	g.waiters.Schedule(waiter, clock.ReadProcessClock().Add(rankDelay))
	g.mutex.Unlock()
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-timer.C:
		err = apierror.New(apierror.Overloaded, "this process is short of CPU, and did not start the operation within %s", timeout.Round(time.Millisecond))
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.waiters.Cancel(waiter)
	return err
}

func (g *gate) measureGrace() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.measuredAt) >= sampleInterval {
		g.startRounds()
	}
	recentRound := g.lastRound
	if g.isRunning {
		recentRound = max(recentRound, time.Since(g.startedAt))
	}
	return min(max(graceRounds*g.meanRound, recentRounds*recentRound), maxGrace)
}

// startRounds requires mutex.
func (g *gate) startRounds() {
	if g.isRunning {
		return
	}
	g.isRunning = true
	g.startedAt = time.Now()
	if g.startedAt.Sub(g.measuredAt) > maxSampleAge+g.lastRound {
		g.meanRound = 0
		g.lastRound = 0
	}
	go g.runRounds()
}

// runRounds returns after a round that leaves credit.
func (g *gate) runRounds() {
	for isRunning := true; isRunning; {
		usedBefore, _ := g.readCPUTime()
		g.awaitRound()
		usedAfter, _ := g.readCPUTime()
		g.mutex.Lock()
		g.measuredAt = time.Now()
		g.lastRound = g.measuredAt.Sub(g.startedAt)
		g.meanRound += (min(g.lastRound, 4*g.meanRound+outlierMargin) - g.meanRound) / 4
		g.startedAt = g.measuredAt
		credit := g.roundCredit + int((usedAfter-usedBefore)/cpuTimePerCredit)
		for g.admittedCount = 0; g.admittedCount < credit && g.waiters.Deadline() != clock.Never; g.admittedCount++ {
			g.waiters.FireNext(clock.Never)
		}
		isRunning = g.admittedCount >= g.roundCredit
		g.isRunning = isRunning
		g.mutex.Unlock()
	}
}
