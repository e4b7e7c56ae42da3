package dataplane

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/fifo"
)

// acceptFrameCount is what a host's application spends on a new stream, in frames.
const acceptFrameCount = 20

// processor is the one CPU of a process. Steps wait for it in their order of arrival, as in unbounded socket buffers.
type processor struct {
	// frameCost is the time to receive or to send one frame. With 0 every step runs at once.
	frameCost time.Duration
	// frameCount counts the frames, whatever they cost.
	frameCount int
	busyUntil  clock.Instant
	steps      fifo.Queue[func()]
	timer      clock.Timer
	// hasQueuedTimers says that steps holds the one that fires the process's timers.
	hasQueuedTimers bool
	// linkReaderDelay is the wait of a link's frame between its read and its step. Timers do not wait for it. It must never decrease.
	linkReaderDelay time.Duration
}

// spendCPU keeps the processor busy for frameCount frames.
func (p *process) spendCPU(frameCount int) {
	p.cpu.frameCount += frameCount
	p.cpu.busyUntil = max(p.cpu.busyUntil, p.now).Add(time.Duration(frameCount) * p.cpu.frameCost)
}

// runInput runs step after the input that is waiting.
func (p *process) runInput(step func(now clock.Instant)) {
	p.queueStep(func() { p.runStep(step) })
}

// runAfterInput implements overload.AfterInput.
func (p *process) runAfterInput(step func(now clock.Instant)) {
	if p.cpu.frameCost == 0 {
		p.runAfter(0, step)
	} else {
		p.runInput(step)
	}
}

// queueTimers fires the timers that are due now, after the input that is waiting.
func (p *process) queueTimers() {
	if dueBy := p.readProcessClock(); !p.cpu.hasQueuedTimers {
		p.cpu.hasQueuedTimers = true
		p.queueStep(func() {
			p.cpu.hasQueuedTimers = false
			p.runStep(func(now clock.Instant) {
				p.timers.Lateness.Record(now, now.Sub(dueBy))
				if p.router != nil {
					p.router.node.RecordLateness(now)
				}
				for p.timers.Deadline() <= dueBy {
					p.timers.FireNext(now)
				}
			})
		})
	}
}

func (p *process) queueStep(run func()) {
	if p.cpu.frameCost == 0 {
		run()
		return
	}
	p.cpu.steps.Push(run)
	p.cpu.timer.Fire = func(clock.Instant) {
		for p.state == stateRunning && !p.cpu.steps.IsEmpty() && p.cpu.busyUntil <= p.now {
			p.cpu.steps.Pop()()
		}
		p.scheduleProcessor()
	}
	p.scheduleProcessor()
}

func (p *process) scheduleProcessor() {
	if p.state == stateRunning && !p.cpu.steps.IsEmpty() {
		p.events.Schedule(&p.cpu.timer, max(p.cpu.busyUntil, p.now))
	}
}

// shareProcessor adds other work of passDuration to each pass over the process's input, until the result is called.
func (p *process) shareProcessor(passDuration time.Duration) (stop func()) {
	const frameCost = 20 * time.Microsecond
	p.cpu.frameCost = frameCost
	isStopped := false
	var runOtherWork func()
	runOtherWork = func() {
		if !isStopped {
			p.spendCPU(int(passDuration / frameCost))
			p.schedule(passDuration-frameCost, func() { p.queueStep(runOtherWork) })
		}
	}
	p.queueStep(runOtherWork)
	return func() { isStopped = true }
}

// interleaveProcessor is shareProcessor with other work in slices of 5 ms. Each step still waits for passDuration,
// but the steps run evenly and not in bursts, as in a long run queue.
func (p *process) interleaveProcessor(passDuration time.Duration) (stop func()) {
	const sliceDuration = 5 * time.Millisecond
	var stopFunctions []func()
	for range passDuration / sliceDuration {
		stopFunctions = append(stopFunctions, p.shareProcessor(sliceDuration))
	}
	return func() {
		for _, stopSlice := range stopFunctions {
			stopSlice()
		}
	}
}
