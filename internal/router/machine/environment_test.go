package machine

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
)

func TestLocalDelayCoversLatenessUnlessTheRouterIsFull(t *testing.T) {
	const lateness, passDuration, passCount = 300 * time.Millisecond, 20 * time.Millisecond, 150
	for name, selectLateness := range map[string]func(*Environment) *clock.Lateness{
		"timers":       func(e *Environment) *clock.Lateness { return &e.Timers.Lateness },
		"link readers": func(e *Environment) *clock.Lateness { return &e.ReaderLateness },
	} {
		t.Run(name, func(t *testing.T) {
			var runTurn func(clock.Instant)
			environment := &Environment{Scheduler: overload.NewScheduler(overload.Config{
				MinTurnLength: overload.MinOpenTurnLength, AfterInput: func(run func(clock.Instant)) { runTurn = run },
			})}
			now := clock.Instant(time.Hour)
			selectLateness(environment).Record(now, lateness)
			if delay := environment.EstimateLocalDelay(now); delay < lateness {
				t.Errorf("local_delay=%s at an idle router, expected at least lateness=%s", delay, lateness)
			}
			for range passCount {
				for key := range uint64(10 * overload.MinOpenTurnLength) {
					environment.Scheduler.Submit(now, overload.NewRefusableTask(key, 0, func(clock.Instant, error) {}))
				}
				now = now.Add(passDuration)
				runTurn(now)
			}
			selectLateness(environment).Record(now, lateness)
			if delay := environment.EstimateLocalDelay(now); delay != 0 {
				t.Errorf("local_delay=%s at ten times the capacity, expected 0", delay)
			}
		})
	}
}
