package overload

import (
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// targetDelay is the wait that a level aims at. A queue that never empties keeps the server busy.
	targetDelay = 40 * time.Millisecond
	// updateInterval is the least time between two values of a level.
	updateInterval = 50 * time.Millisecond
	// drainDuration is the time in which a level aims to remove an excess backlog. It exceeds the time in which peers learn of a change.
	drainDuration = 500 * time.Millisecond
	// idleDuration is the time without a queue that ends a level.
	idleDuration = 500 * time.Millisecond
	// maxInterval admits a tenth of the work of sources that start some every six seconds.
	maxInterval = time.Minute
)

// Backlog describes a server's queue at one instant.
type Backlog struct {
	// Delay is the wait of the oldest task.
	Delay time.Duration
	// Length counts the tasks, and KeyCount their sources.
	Length, KeyCount int
}

// Level is the interval at which a server admits the new work of each source. Sources that ask for less are not affected,
// so it gives max-min fair shares. It is the interval that would have made the arrivals equal to the work that was started.
type Level struct {
	// Node names the server.
	Node string

	// interval is 0 while the server admits all. obeyedInterval follows it as fast as the sources do, which learn of it when they send.
	interval, obeyedInterval time.Duration
	// arrivalCount and startCount count the tasks since updatedAt.
	arrivalCount, startCount int
	updatedAt                clock.Instant
	// queuedAt is when a task was last seen to have waited.
	queuedAt clock.Instant
	// load is nil unless some peer may hold a level.
	load *wirev1.Load
}

// RecordArrival counts a task that was offered.
func (l *Level) RecordArrival() { l.arrivalCount++ }

// RecordStart counts a task that was started.
func (l *Level) RecordStart() { l.startCount++ }

// Load returns the level as of the last Update, or nil. Each value is a new message.
func (l *Level) Load() *wirev1.Load { return l.load }

// Update is called whenever the level is needed, and while the queue is not empty.
func (l *Level) Update(now clock.Instant, backlog Backlog) {
	if backlog.Delay > targetDelay/4 {
		l.queuedAt = now
	}
	elapsed := now.Sub(l.updatedAt)
	if elapsed < updateInterval {
		return
	}
	switch idle := now.Sub(l.queuedAt); {
	case idle >= idleDuration:
		l.interval = 0
	case l.interval > 0:
		l.adjustInterval(elapsed, idle, backlog)
	case backlog.Delay > targetDelay:
		// The first estimate gives each waiting source an equal share.
		l.interval = min(time.Duration(backlog.KeyCount)*elapsed/time.Duration(max(l.startCount, 1)), Lifetime)
		l.obeyedInterval = l.interval
	}
	l.updatedAt, l.arrivalCount, l.startCount = now, 0, 0
	if l.interval > 0 || l.load != nil && now.Sub(l.queuedAt) < idleDuration+Lifetime {
		l.load = &wirev1.Load{DelayUs: uint32(min(backlog.Delay, maxDelay).Microseconds()), IntervalUs: uint32(l.interval.Microseconds()), Node: l.Node}
	} else {
		l.load = nil
	}
}

func (l *Level) adjustInterval(elapsed, idle time.Duration, backlog Backlog) {
	startCount := float64(max(l.startCount, 1))
	excessLength := float64(backlog.Length) - startCount*targetDelay.Seconds()/elapsed.Seconds()
	targetCount := max(startCount-excessLength*elapsed.Seconds()/drainDuration.Seconds(), startCount/2)
	// Without a queue the counts say nothing about the capacity, so the level falls ever faster.
	ratio := min(max(float64(l.arrivalCount)/targetCount, 0.5), 2) * math.Exp2(-2*idle.Seconds()/idleDuration.Seconds())
	l.interval = min(max(time.Duration(float64(l.obeyedInterval)*ratio), time.Microsecond), maxInterval)
	lag := min(max(l.obeyedInterval, 2*updateInterval), drainDuration)
	l.obeyedInterval += time.Duration(float64(l.interval-l.obeyedInterval) * min(elapsed.Seconds()/lag.Seconds(), 1))
}
