// Package overload admits new work at the bottleneck, and refuses it only where a queue stands: a stall makes work late.
//
// A server's Scheduler starts new work in turns with the input of established streams. A Credit bounds the unanswered
// requests to a server. Each derives a Level from its queue, which every peer obeys through a Limit. All are sans-I/O,
// and not safe for concurrent use. journal/admission-by-credit-and-share.md has the measurements.
package overload

import (
	"cmp"
	"math"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	defaultRoundDuration = 5 * time.Millisecond
	// maxRoundGap is the length of a round beyond which the process counts as stalled.
	maxRoundGap = 100 * time.Millisecond
	// MinOpenTurnLength keeps established streams from starving opens. maxTurnGrowth bounds a turn, as a multiple of the least.
	MinOpenTurnLength = 8
	maxTurnGrowth     = 32
	// unmeasuredTurnGrowth is the multiple that needs no measured capacity. At the onset of a load that is only the earlier rate.
	unmeasuredTurnGrowth = 2
	// MinOpenRate is Config.MinRate for opens: about 1% of a core at a router.
	MinOpenRate = 80
	// While it has no level, a server with long rounds starts unqueuedRateFactor times its Level.unqueuedRate, up to maxRateFactor times Config.MinRate.
	unqueuedRateFactor = 1.5
	maxRateFactor      = 5
	// minShedBudget is the number of sources whose expired tasks a short turn may shed. A backlog that is shed at once stalls the input.
	minShedBudget = 32
)

// AfterInput calls run later, as a step of its own, once the input that is ready now has been handled.
type AfterInput func(run func(now clock.Instant))

// Config describes a Scheduler.
type Config struct {
	// Node names the server in refusals and in its Load.
	Node string
	// MinTurnLength is the least number of tasks that start between two passes over the input.
	MinTurnLength int
	// RoundDuration is the time in which a turn and the following pass over the input should end. Established streams wait that long.
	// If even the shortest turns miss it, a pass costs more than they do. A round may then take a quarter longer than such a pass, up to MaxRoundDuration.
	// A turn does not shrink below the tasks that recently took half of that, since fewer would share each write.
	RoundDuration, MaxRoundDuration time.Duration
	// MinRate is a number of tasks a second that no machine is too slow for, or 0. If the rounds are too long for that rate, other
	// programs have the processor, and refusals would free none of it. The turns then grow instead. See journal/starved-router.md.
	MinRate float64
	// AfterInput may be nil if input never waits. Every task then starts at once.
	AfterInput AfterInput
	// CountsStalls makes a stall of the process part of each wait. It is for tasks whose sources have a deadline.
	CountsStalls bool
}

// Scheduler starts at most one turn of tasks, and then lets the server handle all waiting input. So the rate of new work
// follows the CPU that established streams leave, and the backlog forms here, where it is fair, bounded and measured.
// The zero value starts every task at once.
type Scheduler struct {
	queue
	config Config
	// startedCount counts the tasks of this turn. At turnLength, runTurn is due, since turnEndedAt. Otherwise queue is empty.
	startedCount, turnLength int
	turnEndedAt              clock.Instant
	// passDuration is the last round with the shortest turn. Shorter rounds lower it.
	passDuration time.Duration
	// peakRate follows the level's capacity, and falls more slowly than it rises.
	peakRate float64
	// maxDelay is the longest wait since TakeMaxDelay.
	maxDelay time.Duration
	// notified holds the routes that were sent notifiedLoad.
	notified     map[route]struct{}
	notifiedLoad *wirev1.Load
}

type route struct {
	path    protocol.Path
	binding ids.Binding
}

// NewScheduler returns an idle Scheduler.
func NewScheduler(config Config) Scheduler {
	maxGap := maxRoundGap
	if config.CountsStalls {
		maxGap = math.MaxInt64
	}
	created := Scheduler{config: config, turnLength: config.MinTurnLength, queue: newQueue(config.Node, maxGap)}
	created.level.minCapacity = config.MinRate
	return created
}

// TryStart reports whether the caller may start one task of key now. Otherwise it must call Enqueue.
func (s *Scheduler) TryStart(now clock.Instant, key uint64) bool {
	s.level.RecordArrival(key)
	if s.config.AfterInput != nil && s.startedCount >= s.turnLength {
		return false
	}
	s.level.RecordStarts(1)
	if s.config.AfterInput != nil {
		if s.startedCount++; s.startedCount == s.turnLength {
			s.endTurn(now)
		}
	}
	return true
}

func (s *Scheduler) endTurn(now clock.Instant) {
	s.startedCount, s.turnEndedAt, s.progress.advancedAt = s.turnLength, now, now
	s.config.AfterInput(s.runTurn)
}

// Submit is TryStart or else Enqueue.
func (s *Scheduler) Submit(now clock.Instant, task Task) {
	if s.TryStart(now, task.Key) {
		task.Run(now, nil)
	} else {
		s.Enqueue(now, task)
	}
}

// runTurn keeps startedCount at turnLength while it runs tasks, so that those which they submit overtake none.
func (s *Scheduler) runTurn(now clock.Instant) {
	s.maxDelay = s.TakeMaxDelay(now)
	s.countWaitIfFull(now)
	s.progress.advance(now)
	extraCount := s.countExtraStarts(now)
	s.updateLevel(now, extraCount, 0)
	s.adjustTurnLength(now.Sub(s.turnEndedAt))
	s.startedCount = s.turnLength
	count, shedBudget := 0, max(minShedBudget, 2*(s.turnLength+extraCount))
	for count < s.turnLength+extraCount && s.startTask(now, &shedBudget) {
		count++
	}
	if count < s.turnLength+extraCount && s.countTasks() == 0 {
		s.startedCount = max(0, count-extraCount)
		return
	}
	s.endTurn(now)
}

// countWaitIfFull makes the deadlines of a full server real ones, since its long rounds are no stall.
func (s *Scheduler) countWaitIfFull(now clock.Instant) {
	if s.level.isFull {
		s.progress.now, s.progress.advancedAt = s.progress.now.Add(now.Sub(s.progress.advancedAt)), now
	}
}

// ShedExpired sheds the tasks of key that have waited too long. It suits a caller that writes to that source anyway.
func (s *Scheduler) ShedExpired(now clock.Instant, key uint64) {
	if s.HasBacklog() {
		s.countWaitIfFull(now)
		s.shedExpiredTasks(now, key)
	}
}

// countExtraStarts returns what the present round adds to the next turn, for Config.MinRate.
// A load that the server has just served without a queue is not the cause of a long round either.
func (s *Scheduler) countExtraStarts(now clock.Instant) int {
	round := s.MeasureRound(now)
	count := max(0, round-maxRoundGap).Seconds() * s.config.MinRate
	if s.level.interval == 0 {
		count = max(count, (round-targetDelay).Seconds()*min(unqueuedRateFactor*s.level.unqueuedRate, maxRateFactor*s.config.MinRate))
	}
	return min(int(count), maxTurnGrowth*s.config.MinTurnLength)
}

// TakeLoad returns what to tell a peer that starts new work, or nil. The result must not be modified.
func (s *Scheduler) TakeLoad(now clock.Instant) *wirev1.Load {
	// At the onset of an overload one pass can last for as long as the opens keep arriving, so the level must not wait for its end.
	var pendingWait time.Duration
	if round := now.Sub(s.progress.advancedAt); s.MeasureRound(now) > 0 && round > targetDelay {
		pendingWait = min(round, s.progress.maxGap)
	}
	s.updateLevel(now, s.countExtraStarts(now), pendingWait)
	return s.level.Load()
}

// IsFull reports whether the load exceeded the server's capacity at the last TakeLoad or turn.
func (s *Scheduler) IsFull() bool { return s.level.isFull }

func (s *Scheduler) adjustTurnLength(round time.Duration) {
	s.peakRate = smoothPeak(s.peakRate, s.level.capacity, round)
	provenLength := min(int(s.peakRate*s.config.MaxRoundDuration.Seconds()/2), s.turnLength)
	if s.turnLength == s.config.MinTurnLength {
		s.passDuration = min(round, s.config.MaxRoundDuration)
	} else if round < s.passDuration {
		s.passDuration += (round - s.passDuration) / 4
	}
	if round > max(cmp.Or(s.config.RoundDuration, defaultRoundDuration), min(s.passDuration*5/4, s.config.MaxRoundDuration)) {
		s.turnLength = max(s.turnLength-s.turnLength/4, provenLength, s.config.MinTurnLength)
	} else if s.countTasks() > 0 && !s.isTurnAtCapacity() {
		s.turnLength = min(s.turnLength+1+s.turnLength/8, maxTurnGrowth*s.config.MinTurnLength)
	}
}

// isTurnAtCapacity reports whether the tasks of one turn take MaxRoundDuration at the peak rate. Most of an open's work
// arrives a round trip later, so short rounds until then do not show that a longer turn is affordable.
func (s *Scheduler) isTurnAtCapacity() bool {
	isBounded := s.config.MaxRoundDuration > 0 && s.turnLength >= unmeasuredTurnGrowth*s.config.MinTurnLength
	return isBounded && float64(s.turnLength) >= s.peakRate*s.config.MaxRoundDuration.Seconds()
}

// TakeNotice is TakeLoad for the ingress of an open. It returns each Load once for each path and binding.
func (s *Scheduler) TakeNotice(now clock.Instant, path protocol.Path, binding ids.Binding) *wirev1.Load {
	load := s.TakeLoad(now)
	if load != s.notifiedLoad {
		s.notifiedLoad, s.notified = load, map[route]struct{}{}
	}
	key := route{path, binding}
	if _, isNotified := s.notified[key]; isNotified || load == nil {
		return nil
	}
	s.notified[key] = struct{}{}
	return load
}

// MeasureRound returns for how long the present pass over the input has lasted, or 0. Timers can overtake that input.
func (s *Scheduler) MeasureRound(now clock.Instant) time.Duration {
	if s.config.AfterInput == nil || s.startedCount < s.turnLength {
		return 0
	}
	return now.Sub(s.turnEndedAt)
}

// TakeMaxDelay returns the longest wait of a task since the last call.
func (s *Scheduler) TakeMaxDelay(now clock.Instant) time.Duration {
	delay := max(s.maxDelay, s.recent.Delay(s.progress.now.Add(s.MeasureRound(now))))
	s.maxDelay = 0
	return delay
}
