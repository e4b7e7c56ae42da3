package driver

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// maxSpinDuration is about ten holds of an endpoint's lock, and the time that it takes to wake a thread.
const maxSpinDuration = 20 * time.Microsecond

// mutex is a *sync.Mutex or a *spinMutex.
type mutex interface {
	sync.Locker
	TryLock() bool
}

// spinMutex is a lock for many short holds by many goroutines. A sync.Mutex parks its waiter at once if another goroutine is
// runnable, and hands itself to one that has waited for 1 ms, so that in a busy process each hold costs a wake-up.
// A spinMutex goes only to a running goroutine. Each Unlock wakes the oldest parked one, which then spins again. See journal/host-lock.md.
type spinMutex struct {
	isLocked    atomic.Bool
	parkedCount atomic.Int32
	// wakeUps has a capacity of 1, so that an Unlock between a failed TryLock and the receive is not lost.
	wakeUps chan struct{}
	// spinDuration is 0 with one processor, where the holder cannot run meanwhile.
	spinDuration time.Duration
}

func newSpinMutex() *spinMutex {
	m := &spinMutex{wakeUps: make(chan struct{}, 1)}
	if runtime.GOMAXPROCS(0) > 1 {
		m.spinDuration = maxSpinDuration
	}
	return m
}

func (m *spinMutex) TryLock() bool {
	return !m.isLocked.Load() && m.isLocked.CompareAndSwap(false, true)
}

func (m *spinMutex) Lock() {
	for isLocked := false; !isLocked && !m.spin(); m.parkedCount.Add(-1) {
		m.parkedCount.Add(1)
		if isLocked = m.TryLock(); !isLocked {
			<-m.wakeUps
		}
	}
}

// spin reports whether it has taken the lock within spinDuration.
func (m *spinMutex) spin() bool {
	for deadline := clock.ReadProcessClock().Add(m.spinDuration); !m.TryLock(); {
		if clock.ReadProcessClock() >= deadline {
			return false
		}
	}
	return true
}

func (m *spinMutex) Unlock() {
	if m.isLocked.Store(false); m.parkedCount.Load() > 0 {
		select {
		case m.wakeUps <- struct{}{}:
		default:
		}
	}
}
