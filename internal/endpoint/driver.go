package endpoint

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/overload"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// maxTimerHold is the time after which due timers leave the lock to others, for as long again.
const maxTimerHold = 200 * time.Microsecond

var batchPool = sync.Pool{New: func() any { return &transport.Batch{} }}

// Driver runs sans-I/O code in real time: it is the lock, the clock and the one
// timer. It has no goroutine. Timers, Now and Batch need the lock.
type Driver struct {
	// Lock order: mutex, then the locks of a transport.Conn or of a router.
	mutex sync.Mutex
	// waiterCount counts the goroutines that wait for mutex.
	waiterCount atomic.Int32
	now         clock.Instant
	timers      clock.Queue
	// alarm is due by the deadline of timers, or at resumeAt.
	alarm *overload.Alarm
	// resumeAt is the end of the pause that follows a full maxTimerHold.
	resumeAt clock.Instant
	// batch holds the frames of the lock's holder, or is nil. Unlock flushes it if isBatchPooled.
	batch         *transport.Batch
	isBatchPooled bool
	isClosed      bool
	// callerLocks grows to at most callerLockCount entries.
	callerLocks []*callerLock
	// turnCount counts the calls of AfterInput.
	turnCount uint
	// recordHold, which a benchmark sets, gets the duration of each hold of the lock.
	recordHold func(time.Duration)
}

// NewDriver returns an unlocked Driver.
func NewDriver() *Driver {
	d := new(Driver)
	d.alarm = overload.NewAlarm(d.fireTimers)
	return d
}

// Lock takes the lock and reads the clock.
func (d *Driver) Lock() { d.LockWithBatch(nil) }

// LockWithBatch is Lock for a caller that flushes batch itself.
func (d *Driver) LockWithBatch(batch *transport.Batch) {
	if !d.mutex.TryLock() {
		d.waiterCount.Add(1)
		d.mutex.Lock()
		d.waiterCount.Add(-1)
	}
	d.now = clock.ReadProcessClock()
	d.batch = batch
	d.isBatchPooled = false
}

// Unlock sets the timer, releases the lock, and then writes the frames that were sent under it.
func (d *Driver) Unlock() {
	if !d.isClosed {
		d.alarm.Set(d.now, max(d.timers.Deadline(), d.resumeAt))
	}
	if d.recordHold != nil {
		d.recordHold(clock.ReadProcessClock().Sub(d.now))
	}
	batch, isBatchPooled := d.batch, d.isBatchPooled
	d.batch = nil
	d.mutex.Unlock()
	if isBatchPooled {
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

func (d *Driver) fireTimers() {
	d.Lock()
	defer d.Unlock()
	d.alarm.Acknowledge(d.now, &d.timers)
	for !d.isClosed && d.timers.Deadline() <= d.now {
		d.timers.FireNext(d.now)
		if now := clock.ReadProcessClock(); now.Sub(d.now) >= maxTimerHold {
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

// ConvertDeadline returns a deadline of package net on the Driver's clock. It needs the lock.
func (d *Driver) ConvertDeadline(deadline time.Time) clock.Instant {
	// time.Until saturates, and the sum must not overflow.
	const maxTimeout = 100 * 365 * 24 * time.Hour
	if deadline.IsZero() {
		return clock.Never
	}
	return d.now.Add(min(max(time.Until(deadline), 0), maxTimeout))
}

// Timers returns the queue that the Driver advances.
func (d *Driver) Timers() *clock.Queue { return &d.timers }

// Batch returns the batch for frames that are sent under the lock.
func (d *Driver) Batch() *transport.Batch {
	if d.batch == nil {
		d.batch = batchPool.Get().(*transport.Batch)
		d.isBatchPooled = true
	}
	return d.batch
}

// Close stops the timer for good. The caller must not hold the lock.
func (d *Driver) Close() {
	d.Lock()
	defer d.Unlock()
	d.isClosed = true
	d.alarm.Clear()
}
