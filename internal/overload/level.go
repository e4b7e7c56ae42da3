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
	// minBacklogLength tells a backlog from the few tasks that wait whenever the process loses its processor for a moment.
	minBacklogLength = 16
	// updateInterval is the least time between two values of a level.
	updateInterval = 50 * time.Millisecond
	// drainDuration is the time in which a level aims to remove an excess backlog.
	drainDuration = 500 * time.Millisecond
	// feedbackDelay is the time from a change of level to its effect on the arrivals, besides one interval. It also smooths the capacity.
	feedbackDelay = 250 * time.Millisecond
	// idleDuration is the time without a queue that ends a level.
	idleDuration = time.Second
	// transientDuration is how long a level only delays work. The backlog of a stall or a burst drains sooner.
	transientDuration = 2 * time.Second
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
	// capacity is the rate at which tasks start while some wait, in tasks a second. Without a level it is their recent rate.
	capacity float64
	// arrivalCount and startCount count the tasks since updatedAt.
	arrivalCount, startCount int
	// sourceCounts holds each source's part of arrivalCount.
	sourceCounts map[uint64]int
	updatedAt    clock.Instant
	// queuedAt is when a backlog was last seen, and standingSince since when there has been one.
	queuedAt, standingSince clock.Instant
	// load is nil unless some peer may hold a level.
	load *wirev1.Load
}

// RecordArrival counts a task that source has offered, unless it is far beyond the level.
// Otherwise a source that ignores its level would raise that of all others.
func (l *Level) RecordArrival(source uint64) {
	if l.interval == 0 {
		return
	}
	if count := l.sourceCounts[source]; float64(count) < l.computeAllowance(2*updateInterval) {
		l.sourceCounts[source] = count + 1
		l.arrivalCount++
	}
}

// computeAllowance returns the tasks that one source may offer within duration.
func (l *Level) computeAllowance(duration time.Duration) float64 {
	return 1 + duration.Seconds()/l.obeyedInterval.Seconds()
}

// RecordStarts counts tasks that were started.
func (l *Level) RecordStarts(count int) { l.startCount += count }

// Load returns the level as of the last Update, or nil. Each value is a new message.
func (l *Level) Load() *wirev1.Load { return l.load }

// isFull reports whether the server has had a backlog for longer than a stall or a burst explains.
func (l *Level) isFull() bool {
	return l.interval > 0 && l.queuedAt.Sub(l.standingSince) >= transientDuration
}

// Update is called whenever the level is needed, and while the queue is not empty.
func (l *Level) Update(now clock.Instant, backlog Backlog) {
	isQueued := backlog.Delay > targetDelay*3/4 && backlog.Length >= minBacklogLength
	if isQueued {
		if now.Sub(l.queuedAt) >= RefusalTimeout {
			l.standingSince = now
		}
		l.queuedAt = now
	}
	elapsed := now.Sub(l.updatedAt)
	if elapsed < updateInterval {
		return
	}
	startRate := float64(max(l.startCount, 1)) / elapsed.Seconds()
	// The first estimate gives each waiting source an equal share. A stall would make it too long, so it counts the rate before the stall, and fails no dial.
	estimate := min(time.Duration(float64(backlog.KeyCount)*float64(time.Second)/max(l.capacity, startRate)), SourceTimeout/2)
	switch idle := now.Sub(l.queuedAt); {
	case idle >= idleDuration:
		l.interval, l.capacity = 0, smooth(l.capacity, startRate, elapsed, idleDuration)
	case isQueued && backlog.Delay > targetDelay && l.interval < estimate/8:
		// A level that has nearly ended would take seconds to rise again.
		l.capacity, l.interval, l.obeyedInterval = max(l.capacity, startRate), estimate, estimate
	case l.interval > 0:
		backlog.Length = min(backlog.Length, int(float64(backlog.KeyCount)*l.computeAllowance(feedbackDelay)))
		backlog.Delay = min(backlog.Delay, max(targetDelay, time.Duration(float64(2*backlog.Length)*float64(time.Second)/l.capacity)))
		l.adjustInterval(elapsed, idle, startRate, backlog)
	}
	l.updatedAt, l.arrivalCount, l.startCount, l.sourceCounts = now, 0, 0, map[uint64]int{}
	if l.interval > 0 || l.load != nil && now.Sub(l.queuedAt) < idleDuration+Lifetime {
		l.load = &wirev1.Load{DelayUs: uint32(min(backlog.Delay, MaxDelay).Microseconds()), IntervalUs: uint32(l.interval.Microseconds()), Node: l.Node, IsTransient: !l.isFull()}
	} else {
		l.load = nil
	}
}

func (l *Level) adjustInterval(elapsed, idle time.Duration, startRate float64, backlog Backlog) {
	if idle < elapsed || startRate > l.capacity {
		l.capacity = smooth(l.capacity, startRate, elapsed, feedbackDelay)
	}
	excessLength := float64(backlog.Length) - l.capacity*targetDelay.Seconds()
	targetRate := max(l.capacity-excessLength/drainDuration.Seconds(), l.capacity*0.7)
	ratio := min(max(float64(l.arrivalCount)/elapsed.Seconds()/targetRate, 0.5), 2)
	// Without a queue the capacity may be higher than it was, or the load lower, so the level falls ever faster.
	ratio /= 1 + math.Pow(2*idle.Seconds()/idleDuration.Seconds(), 4)
	l.interval = min(max(time.Duration(float64(l.obeyedInterval)*ratio), time.Microsecond), maxInterval)
	l.obeyedInterval = time.Duration(smooth(float64(l.obeyedInterval), float64(l.interval), elapsed, feedbackDelay+min(l.obeyedInterval, feedbackDelay)))
}

// smooth moves mean toward a sample that has held for elapsed.
func smooth(mean, sample float64, elapsed, timeConstant time.Duration) float64 {
	return mean + (sample-mean)*min(elapsed.Seconds()/timeConstant.Seconds(), 1)
}
