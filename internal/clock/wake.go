package clock

import (
	"sync"
	"time"
)

// wakeCheckInterval is the period of the one timer that finds a sleep, and so the error of a reported duration.
const wakeCheckInterval = 4 * time.Second

// wakeWatcher finds the periods in which the process has not run. Its timer runs only while it has a handler.
type wakeWatcher struct {
	clock    Clock
	interval time.Duration
	// newTimer returns a timer that is not set, and that expires right after a suspend which has outlasted it.
	newTimer func(fire func()) RealTimer

	mutex     sync.Mutex
	handlers  map[*func(time.Duration)]struct{}
	timer     RealTimer
	checkedAt Instant
}

// RealTimer is a *time.Timer or a *KernelTimer.
type RealTimer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

var systemWakes = wakeWatcher{clock: System{}, interval: wakeCheckInterval, newTimer: newSuspendTimer}

// WatchWakes calls handle, on another goroutine, right after each long suspend of the machine or pause
// of the process, until stop. sleepDuration is a lower bound. The process clock does not show a suspend.
func WatchWakes(handle func(sleepDuration time.Duration)) (stop func()) {
	return systemWakes.watch(handle)
}

func (w *wakeWatcher) watch(handle func(time.Duration)) (stop func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.handlers) == 0 {
		w.handlers, w.timer, w.checkedAt = map[*func(time.Duration)]struct{}{}, w.newTimer(w.check), w.clock.Now()
		w.timer.Reset(w.interval)
	}
	w.handlers[&handle] = struct{}{}
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if delete(w.handlers, &handle); len(w.handlers) == 0 {
			w.timer.Stop()
		}
	}
}

func (w *wakeWatcher) check() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.handlers) == 0 {
		return
	}
	now := w.clock.Now()
	if lateness := now.Sub(w.checkedAt) - w.interval; lateness >= w.interval {
		for handle := range w.handlers {
			go (*handle)(lateness)
		}
	}
	w.checkedAt = now
	w.timer.Reset(w.interval)
}

// pollingTimer stands in for a timer that counts suspend: it expires early, and often enough to notice a wake.
type pollingTimer struct{ *time.Timer }

func newPollingTimer(fire func()) RealTimer {
	timer := time.AfterFunc(time.Hour, fire)
	timer.Stop()
	return pollingTimer{timer}
}

func (t pollingTimer) Reset(delay time.Duration) bool {
	const pollInterval = 500 * time.Millisecond
	return t.Timer.Reset(min(delay, pollInterval))
}
