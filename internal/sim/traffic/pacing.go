package traffic

import (
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// connectPacer starts connects in turns with the input of this process. Real devices have a processor each. Here thousands
// share one run queue, in which an overload's new connects would delay the established streams of all the others.
type connectPacer struct {
	mutex     sync.Mutex
	scheduler *overload.Scheduler
}

// awaitTurn delays a connect of an overloaded window. The wait counts toward its latency, and the error as its failure.
func (d *Devices) awaitTurn(next *arrival) error {
	if !slices.ContainsFunc(d.child.Plan.Scenario.Windows, func(window scenario.Window) bool {
		return window.Overloaded && window.From <= next.start && next.start < window.Until
	}) {
		return nil
	}
	p, refusals := &d.pacer, make(chan error, 1)
	p.mutex.Lock()
	if p.scheduler == nil {
		p.scheduler = new(overload.NewScheduler(overload.Config{Node: "the simulator's process", MinTurnLength: overload.MinOpenTurnLength, AfterInput: p.runAfterInput}))
	}
	p.scheduler.Submit(clock.ReadProcessClock(), overload.Task{Timeout: d.traffic.ConnectTimeout / 3, Run: func(_ clock.Instant, refusal error) { refusals <- refusal }})
	p.mutex.Unlock()
	return <-refusals
}

func (p *connectPacer) runAfterInput(run func(now clock.Instant)) {
	go func() {
		overload.AwaitInput()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		run(clock.ReadProcessClock())
	}()
}
