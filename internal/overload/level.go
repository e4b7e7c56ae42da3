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
	// feedbackDelay is the time from a change of level to its effect on the arrivals, besides one interval. It also smooths the rates.
	feedbackDelay = 250 * time.Millisecond
	// idleDuration is the time without a queue that ends a level.
	idleDuration = time.Second
	// fullDuration is how long a backlog stands before the server counts as full.
	fullDuration = 1500 * time.Millisecond
	// maxQuietTaskCount is the mean of waiting tasks from which sources count as busy. An interval slows those, and
	// while their input takes the processor, the rate of starts is far below the capacity.
	maxQuietTaskCount = 4
	// maxInterval admits a sixtieth of the quiet sources' work.
	maxInterval = 60 * QuietInterval
)

// Backlog describes a server's queue at one instant.
type Backlog struct {
	// Delay is the wait of the oldest task.
	Delay time.Duration
	// Length counts the tasks, and KeyCount their sources.
	Length, KeyCount int
}

// Level is what a server admits of the new work of each source, as one number. Up to QuietInterval it is the interval
// between two operations, which slows only the busiest sources, and so gives max-min fair shares. Beyond that it
// stands for the share QuietInterval/level of everybody's operations, which only a full server asks for.
type Level struct {
	// Node names the server.
	Node string

	// interval is 0 while the server admits all. obeyedInterval follows it as fast as the sources do, which learn of it when they send.
	interval, obeyedInterval time.Duration
	// capacity is the rate at which tasks start while some wait, in tasks a second. Without a level it is their recent rate.
	capacity float64
	// minCapacity is Config.MinRate.
	minCapacity float64
	// unqueuedRate is the recent rate of starts as of the last time without a level or a backlog.
	unqueuedRate float64
	// arrivalCount and startCount count the tasks since updatedAt.
	arrivalCount, startCount int
	// sourceCounts holds each source's part of arrivalCount.
	sourceCounts map[uint64]int
	updatedAt    clock.Instant
	// queuedAt is when a backlog was last seen, and spareAt when the server last had capacity to spare.
	queuedAt, spareAt clock.Instant
	// idleDelay is the time after queuedAt in which an empty queue does not yet show that the level can end.
	// It is refusalIdleDelay if the level was then beyond QuietInterval, and otherwise 0.
	idleDelay, refusalIdleDelay time.Duration
	// isFull says that the load exceeds the capacity, and that no stall or burst explains it. It lasts as long as the level.
	isFull bool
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

// Update is called whenever the level is needed, and while the queue is not empty.
func (l *Level) Update(now clock.Instant, backlog Backlog) {
	isQueued := backlog.Delay > targetDelay*3/4 && backlog.Length >= minBacklogLength
	if isQueued {
		l.queuedAt = now
	}
	elapsed := now.Sub(l.updatedAt)
	if elapsed < updateInterval {
		return
	}
	startRate := max(float64(max(l.startCount, 1))/elapsed.Seconds(), l.minCapacity)
	// The first estimate gives each waiting source an equal share. A stall would make it too long, so it counts the rate before the stall.
	estimate := min(time.Duration(float64(backlog.KeyCount)*float64(time.Second)/max(l.capacity, startRate)), SourceTimeout/2)
	if isQueued {
		if l.idleDelay = 0; l.interval > 0 && l.obeyedInterval > QuietInterval {
			l.idleDelay = l.refusalIdleDelay
		}
	}
	switch {
	case l.measureIdleShare(now) >= 1:
		l.interval, l.isFull, l.capacity = 0, false, smooth(l.capacity, startRate, elapsed, idleDuration)
		l.unqueuedRate = smoothPeak(l.unqueuedRate, float64(l.startCount)/elapsed.Seconds(), elapsed)
	case isQueued && backlog.Delay > targetDelay && l.interval < estimate/8:
		// A level that has nearly ended would take seconds to rise again.
		l.capacity, l.interval, l.obeyedInterval = max(l.capacity, startRate), estimate, estimate
		l.spareAt, l.isFull = now, false
	case l.interval > 0:
		hasQuietSources := backlog.Length < maxQuietTaskCount*backlog.KeyCount
		minRatio := l.selectMinRatio(backlog.Length)
		backlog.Length = min(backlog.Length, int(float64(backlog.KeyCount)*l.computeAllowance(feedbackDelay)))
		backlog.Delay = min(backlog.Delay, max(targetDelay, time.Duration(float64(2*backlog.Length)*float64(time.Second)/l.capacity)))
		l.adjustInterval(now, elapsed, startRate, minRatio, backlog, hasQuietSources)
	}
	l.updatedAt, l.arrivalCount, l.startCount = now, 0, 0
	if l.sourceCounts = nil; l.interval > 0 {
		l.sourceCounts = map[uint64]int{}
	}
	if l.interval > 0 || l.load != nil && now.Sub(l.queuedAt) < idleDuration+Lifetime {
		l.load = &wirev1.Load{
			DelayUs: uint32(min(backlog.Delay, MaxDelay).Microseconds()), IntervalUs: uint32(l.interval.Microseconds()), Node: l.Node, IsTransient: !l.isFull,
		}
	} else {
		l.load = nil
	}
}

// measureIdleShare returns the time without a queue, beyond idleDelay, as a share of idleDuration.
func (l *Level) measureIdleShare(now clock.Instant) float64 {
	return max(0, now.Sub(l.queuedAt)-l.idleDelay).Seconds() / idleDuration.Seconds()
}

// selectMinRatio bounds one fall of the interval. Sources resume later than it falls, and their excess would add to a backlog that outlasts drainDuration.
func (l *Level) selectMinRatio(backlogLength int) float64 {
	if float64(backlogLength) > l.capacity*drainDuration.Seconds() {
		return 0.8
	}
	return 0.5
}

func (l *Level) adjustInterval(now clock.Instant, elapsed time.Duration, startRate, minRatio float64, backlog Backlog, hasQuietSources bool) {
	idle, arrivalRate := now.Sub(l.queuedAt), float64(l.arrivalCount)/elapsed.Seconds()
	if idle < elapsed || startRate > l.capacity {
		l.capacity = smooth(l.capacity, startRate, min(elapsed, 2*updateInterval), feedbackDelay)
	}
	if idle > RefusalTimeout {
		l.spareAt = now
	}
	// One operation of each waiting source is more than the server can do in that time, and they are still arriving.
	hasExcessSources := hasQuietSources && float64(backlog.KeyCount) > l.capacity*QuietInterval.Seconds()
	isSwamped := hasExcessSources && arrivalRate > 1.5*l.capacity && now.Sub(l.spareAt) > feedbackDelay
	if isSwamped && !l.isFull {
		l.obeyedInterval = max(l.obeyedInterval, time.Duration(float64(QuietInterval)*arrivalRate/l.capacity))
	}
	l.isFull = l.isFull || isSwamped || now.Sub(l.spareAt) >= fullDuration
	limit := QuietInterval
	if l.isFull {
		limit = maxInterval
	}
	excessLength := float64(backlog.Length) - l.capacity*targetDelay.Seconds()
	targetRate := max(l.capacity-excessLength/drainDuration.Seconds(), l.capacity*0.5)
	ratio := min(max(arrivalRate/targetRate, minRatio), 2)
	// Without a queue the capacity may be higher than it was, or the load lower, so the level falls ever faster.
	ratio /= 1 + math.Pow(2*l.measureIdleShare(now), 4)
	l.interval = min(max(time.Duration(float64(l.obeyedInterval)*ratio), time.Microsecond), limit)
	l.obeyedInterval = time.Duration(smooth(float64(l.obeyedInterval), float64(l.interval), elapsed, feedbackDelay+min(l.obeyedInterval, feedbackDelay)))
}

// smoothPeak is smooth for a rate that falls ten times more slowly than it rises, and so outlasts a stall.
func smoothPeak(peak, sample float64, elapsed time.Duration) float64 {
	return max(smooth(peak, sample, elapsed, idleDuration), smooth(peak, sample, elapsed, 10*idleDuration))
}

// smooth moves mean toward a sample that has held for elapsed.
func smooth(mean, sample float64, elapsed, timeConstant time.Duration) float64 {
	return mean + (sample-mean)*min(elapsed.Seconds()/timeConstant.Seconds(), 1)
}
