// Package driver runs the sans-I/O state machine of a router or an endpoint on real connections and in real time.
package driver

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/system/stack"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

const (
	// maxTimerHold is the time after which due timers leave the lock to others, for as long again.
	maxTimerHold = 200 * time.Microsecond
	// A frame that waits for maxInputDelay after its read shows that its reader is behind.
	maxInputDelay = time.Millisecond
	// maxTurnDelay is how long such a reader postpones new work. It exceeds a scheduler's round, so it also shortens the turns.
	maxTurnDelay = 6 * time.Millisecond
)

var batchPool = sync.Pool{New: func() any { return &transport.Batch{} }}

// Config describes a state machine. Every field is optional, and the functions run with the lock held.
type Config struct {
	Timers *clock.Queue
	// BeforeTimers starts each hold that fires timers. Such a hold stops after maxTimerHold, and another continues.
	BeforeTimers func(now clock.Instant)
	// BeforeUnlock ends each hold of the lock.
	BeforeUnlock func(now clock.Instant)
	// ReadSlots is that of the connections whose input AfterInput must also wait for.
	ReadSlots transport.ReadSlots
	// IsEndpoint says that the goroutines of each stream take the lock, which is then a spinMutex.
	IsEndpoint bool
}

// Driver is a state machine's lock, clock and timer. Timers, Now and the sending methods of a Conn need the lock.
type Driver struct {
	config Config
	// Lock order: an endpoint's mutex, a router's, then the locks of a transport.Conn.
	mutex mutex
	// waiterCount counts the goroutines that wait for mutex.
	waiterCount atomic.Int32
	now         clock.Instant
	// alarm is due by the deadline of the timers, or at resumeAt.
	alarm *alarm
	// resumeAt is the end of the pause that follows a full maxTimerHold.
	resumeAt clock.Instant
	// batch holds the frames of the lock's holder, or is nil. Unlock flushes it if isBatchPooled.
	batch         *transport.Batch
	isBatchPooled bool
	isClosed      bool
	// groups grows to at most groupCount entries.
	groups []*Group
	// turnCount counts the calls of AfterInput.
	turnCount uint
	// lateUntil is maxInputDelay after the last frame that had waited for as long.
	lateUntil clock.Instant
	// workerSlots holds one element for each running work of Offload. It is nil before the first.
	workerSlots chan struct{}
}

// New returns an unlocked Driver.
func New(config Config) *Driver {
	d := &Driver{config: config, mutex: new(sync.Mutex)}
	if config.IsEndpoint {
		d.mutex = newSpinMutex()
	}
	d.config.Timers = cmp.Or(config.Timers, new(clock.Queue))
	d.alarm = newAlarm(func() { d.Run(d.handleAlarm) })
	return d
}

// Lock takes the lock and reads the clock.
func (d *Driver) Lock() {
	if !d.mutex.TryLock() {
		d.waiterCount.Add(1)
		d.mutex.Lock()
		d.waiterCount.Add(-1)
	}
	d.now = clock.ReadProcessClock()
}

// Unlock sets the timer, releases the lock, and then writes the frames that were sent under it.
func (d *Driver) Unlock() { flushPooled(d.release()) }

// release is Unlock without the write. It returns the argument of flushPooled.
func (d *Driver) release() (pending *transport.Batch) {
	if d.config.BeforeUnlock != nil {
		d.config.BeforeUnlock(d.now)
	}
	if !d.isClosed {
		d.alarm.set(d.now, max(d.config.Timers.Deadline(), d.resumeAt))
	}
	if d.isBatchPooled {
		pending = d.batch
	}
	d.batch, d.isBatchPooled = nil, false
	d.mutex.Unlock()
	return pending
}

// flushPooled flushes batch and returns it to batchPool, unless it is nil.
func flushPooled(batch *transport.Batch) {
	if batch != nil {
		batch.Flush()
		batchPool.Put(batch)
	}
}

// Run calls function with the lock held.
func (d *Driver) Run(function func(now clock.Instant)) {
	d.Lock()
	defer d.Unlock()
	function(d.now)
}

// Offload calls work on another goroutine, and then done with the lock held. The caller holds the lock.
func (d *Driver) Offload(work func(), done func(now clock.Instant)) {
	if d.workerSlots == nil {
		// The other processors serve the lock, whose waiters would otherwise wake behind such work.
		d.workerSlots = make(chan struct{}, runtime.GOMAXPROCS(0)-runtime.GOMAXPROCS(0)/4)
	}
	go func() {
		d.workerSlots <- struct{}{}
		stack.GrowTo16KiB()
		work()
		<-d.workerSlots
		d.Run(done)
	}()
}

// RecordInput says that the lock's holder handles a frame that was read at receivedAt.
func (d *Driver) RecordInput(receivedAt clock.Instant) {
	// On one processor a reader runs until its input is empty, and a pause would leave that processor idle.
	if d.now.Sub(receivedAt) > maxInputDelay && runtime.GOMAXPROCS(0) > 1 {
		d.lateUntil = d.now.Add(maxInputDelay)
	}
}

// AfterInput implements overload.AfterInput. The run queue does not show three backlogs, so it also waits for those:
// the work of Offload, the goroutines of one Group, another each time, and a reader that is behind. Such a reader gets
// the lock no more often than each goroutine of a new stream, so it catches up only while none starts.
func (d *Driver) AfterInput(run func(now clock.Instant)) {
	var lock sync.Locker = d
	if d.turnCount++; len(d.groups) > 0 {
		lock = d.groups[d.turnCount%uint(len(d.groups))]
	}
	deadline, slots := d.now.Add(maxTurnDelay), d.workerSlots
	go func() {
		overload.AwaitInput()
		if d.config.ReadSlots != nil {
			d.config.ReadSlots.AwaitReaders()
		}
		if slots != nil {
			slots <- struct{}{}
			<-slots
		}
		lock.Lock()
		defer lock.Unlock()
		for d.now < min(d.lateUntil, deadline) {
			pause := d.lateUntil.Sub(d.now)
			lock.Unlock()
			time.Sleep(pause)
			lock.Lock()
		}
		run(d.now)
	}()
}

// handleAlarm is the only step that fires timers, so that they follow the input that was waiting.
func (d *Driver) handleAlarm(now clock.Instant) {
	d.config.Timers.Lateness.Record(now, d.alarm.acknowledge(now))
	if d.isClosed {
		return
	}
	if d.config.BeforeTimers != nil {
		d.config.BeforeTimers(now)
	}
	d.advanceBriefly(now)
}

func (d *Driver) advanceBriefly(lockedAt clock.Instant) {
	for d.config.Timers.Deadline() <= lockedAt {
		d.config.Timers.FireNext(lockedAt)
		if now := clock.ReadProcessClock(); now.Sub(lockedAt) >= maxTimerHold {
			// Unlock sets the timer for the rest. Without a pause, a reader would get one frame for each hold.
			if d.waiterCount.Load() > 0 {
				d.resumeAt = now.Add(maxTimerHold)
			}
			return
		}
	}
}

// Now returns when the lock was taken, on clock.ReadProcessClock.
func (d *Driver) Now() clock.Instant { return d.now }

// Timers returns the queue that the Driver advances.
func (d *Driver) Timers() *clock.Queue { return d.config.Timers }

// UseKernelTimer suits a machine whose timers fire often. It saves four of five wake-ups for each, and costs
// a file descriptor and a goroutine until Close. The caller must not hold the lock. See journal/wake-ups.md.
func (d *Driver) UseKernelTimer() {
	d.Run(func(clock.Instant) {
		if !d.isClosed {
			d.alarm.useKernelTimer()
		}
	})
}

// Close stops the timer for good. The caller must not hold the lock.
func (d *Driver) Close() {
	d.Run(func(clock.Instant) {
		d.isClosed = true
		d.alarm.timer.Stop()
	})
}
