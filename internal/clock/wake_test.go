package clock

import (
	"testing"
	"time"
)

type manualClock struct {
	System
	now Instant
}

func (c *manualClock) Now() Instant { return c.now }

type manualTimer struct {
	fire  func()
	isSet bool
}

func (t *manualTimer) Reset(time.Duration) bool { t.isSet = true; return true }
func (t *manualTimer) Stop() bool               { t.isSet = false; return true }

func TestWatcherReportsOnlySleeps(t *testing.T) {
	clock, timer := new(manualClock), new(manualTimer)
	watcher := &wakeWatcher{clock: clock, interval: time.Second, newTimer: func(fire func()) RealTimer {
		timer.fire = fire
		return timer
	}}
	sleeps := make(chan time.Duration)
	stopFirst := watcher.watch(func(time.Duration) { t.Error("a stopped handler was called") })
	stopSecond := watcher.watch(func(duration time.Duration) { sleeps <- duration })
	stopFirst()
	for _, elapsed := range []time.Duration{time.Second, 1900 * time.Millisecond, time.Minute} {
		if !timer.isSet {
			t.Fatal("the timer is not set")
		}
		clock.now, timer.isSet = clock.now.Add(elapsed), false
		timer.fire()
	}
	if duration := <-sleeps; duration != 59*time.Second {
		t.Errorf("sleep_duration=%s, expected 59s", duration)
	}
	if stopSecond(); timer.isSet {
		t.Error("the timer runs without a handler")
	}
}

func TestSuspendTimersExpire(t *testing.T) {
	for _, newTimer := range []func(func()) RealTimer{newSuspendTimer, newPollingTimer} {
		expiries := make(chan struct{})
		timer := newTimer(func() { close(expiries) })
		timer.Reset(time.Millisecond)
		<-expiries
		timer.Stop()
	}
}
