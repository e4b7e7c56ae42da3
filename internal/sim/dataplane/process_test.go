package dataplane

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

type processState uint8

const (
	// stateSilent is a machine without power, and stateExited one that refuses connections.
	stateSilent processState = iota
	stateExited
	stateRunning
	statePaused
)

// process is one machine, across its restarts. It implements clock.Clock.
type process struct {
	// batchCount counts the holds of the lock that a real driver would take. The frames of one hold share a write.
	batchCount int
	// lineLatency is added to each direction of each of its connections.
	lineLatency time.Duration
	*world
	name   string
	region int
	state  processState
	// slowdownCount counts the faults that keep stalling the process.
	slowdownCount int
	// startedAt is the simulated time at which the process clock was 0.
	startedAt clock.Instant
	// crashedAt is the simulated time of the last crash.
	crashedAt clock.Instant
	// pausedAt is the simulated time at which the last pause began.
	pausedAt clock.Instant
	// startCount numbers the starts, so that an event of an earlier one is ignored.
	startCount int
	// start builds the state of a new start. It sets timers, and may set advance and accept.
	start   func(now clock.Instant)
	timers  *clock.Queue
	advance func(now clock.Instant)
	// accept serves a connection that another process has opened.
	accept      func(now clock.Instant, conn *connection)
	wakeTimer   clock.Timer
	cpu         processor
	line        line
	connections []*connection
	// filter, if set, replaces the sending of each frame.
	filter func(conn *connection, sent frame)
	// One of these is set.
	router     *router
	controller *controller
	device     *device
}

func (w *world) addProcess(name string, region int, start func(now clock.Instant)) *process {
	p := &process{world: w, name: name, region: region, start: start}
	p.wakeTimer.Fire = func(clock.Instant) { p.queueTimers() }
	w.processes = append(w.processes, p)
	return p
}

func (p *process) Now() clock.Instant { return p.now }
func (p *process) Wall() time.Time    { return p.readClusterTime() }
func (p *process) BootID() string     { return p.name }

func (p *process) readProcessClock() clock.Instant { return p.now - p.startedAt }
func (p *process) isUp() bool                      { return p.state >= stateRunning }

func (p *process) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(p.random.Uint64(), p.random.Uint64()))
}

// runStep runs step, and then the timers that are due, unless input is waiting.
func (p *process) runStep(step func(now clock.Instant)) {
	p.countEvent()
	now := p.readProcessClock()
	p.batchCount++
	step(now)
	if p.cpu.steps.IsEmpty() {
		p.batchCount++
		p.advance(now)
	} else if p.router != nil {
		p.router.node.Links.DeliverLocalFrames(now)
	}
	if deadline := p.timers.Deadline(); deadline != clock.Never {
		p.events.Schedule(&p.wakeTimer, p.startedAt+deadline)
	}
}

// runAfter calls step after delay, or when a pause ends. A crash cancels it.
func (p *process) runAfter(delay time.Duration, step func(now clock.Instant)) {
	if !p.isUp() {
		return
	}
	p.timers.Schedule(&clock.Timer{Fire: step}, p.readProcessClock().Add(delay))
	if p.state == stateRunning {
		p.events.ScheduleBy(&p.wakeTimer, p.now.Add(delay))
	}
}

// runPeriodically calls step every interval until the process crashes.
func (p *process) runPeriodically(interval time.Duration, step func(now clock.Instant)) {
	timer := new(clock.Timer)
	timer.Fire = func(now clock.Instant) {
		p.timers.Schedule(timer, now.Add(interval))
		step(now)
	}
	p.runAfter(p.drawDuration(0, interval), timer.Fire)
}

func (p *process) restart() {
	if p.isUp() {
		return
	}
	p.trace("%s starts", p.name)
	p.state = stateRunning
	p.startCount++
	p.startedAt = p.now.Add(-time.Millisecond)
	p.timers = new(clock.Queue)
	p.advance = p.timers.Advance
	p.runStep(p.start)
	p.retransmit()
}

// crash leaves the process in stateSilent or stateExited. Only the latter resets its connections.
func (p *process) crash(state processState) {
	if !p.isUp() {
		return
	}
	p.trace("%s crashes: is_silent=%t", p.name, state == stateSilent)
	p.state, p.crashedAt = state, p.now
	p.events.Cancel(&p.cpu.timer)
	p.cpu = processor{frameCost: p.cpu.frameCost}
	p.events.Cancel(&p.wakeTimer)
	for _, conn := range slices.Clone(p.connections) {
		conn.release(state == stateExited)
	}
	p.observeCrash(p)
}

func (p *process) pause() {
	if p.state == stateRunning {
		p.trace("%s pauses", p.name)
		p.state, p.pausedAt = statePaused, p.now
		p.events.Cancel(&p.wakeTimer)
	}
}

func (p *process) resume() {
	if p.state == statePaused {
		p.trace("%s resumes", p.name)
		p.state = stateRunning
		p.scheduleProcessor()
		if now := p.readProcessClock(); p.timers.Deadline() < now {
			p.timers.Lateness.Record(now, now.Sub(p.timers.Deadline()))
		}
		p.events.Schedule(&p.wakeTimer, p.now.Add(p.drawDuration(0, time.Millisecond)))
		if d, sleepDuration := p.device, p.now.Sub(p.pausedAt); d != nil {
			d.runAfter(0, func(now clock.Instant) { d.machine.HandleWake(now, sleepDuration) })
		}
		p.retransmit()
	}
}

func (p *process) newLogger() *slog.Logger {
	if p.logf == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(traceHandler{Handler: slog.DiscardHandler, process: p})
}

// traceHandler adds a process's log to the trace.
type traceHandler struct {
	slog.Handler
	process *process
}

func (traceHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h traceHandler) Handle(_ context.Context, record slog.Record) error {
	line := h.process.name + " logs: " + record.Message
	for attribute := range record.Attrs {
		line += fmt.Sprint(" ", attribute)
	}
	h.process.trace("%s", line)
	return nil
}
