package overload

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// model is one server and its sources in simulated time. A source that its level holds back gives up at once.
type model struct {
	now       clock.Instant
	events    clock.Queue
	random    *rand.Rand
	scheduler Scheduler
	limits    []Limit
	// busyUntil is when the server has done the work that it has started.
	busyUntil clock.Instant
	// servedCount counts the tasks that started within a second, and heldCount those that were not sent.
	servedCount, heldCount int
	// isRelayed makes each task come from a new source, which learns the level from limits[0].
	isRelayed bool
}

const (
	taskCost = 400 * time.Microsecond
	// inputCost is that of reading a task, and of refusing one.
	inputCost    = taskCost / 10
	oneWayDelay  = 20 * time.Millisecond
	taskCapacity = float64(time.Second / (taskCost + inputCost))
)

func newModel(sourceCount int) *model {
	m := &model{now: clock.Instant(time.Hour), random: rand.New(rand.NewPCG(1, 1)), limits: make([]Limit, sourceCount)}
	m.scheduler = NewScheduler(Config{Node: "server", MinTurnLength: MinOpenTurnLength, AfterInput: func(run func(clock.Instant)) { m.runOnServer(0, run) }})
	return m
}

func (m *model) schedule(at clock.Instant, run func(clock.Instant)) {
	m.events.Schedule(&clock.Timer{Fire: run}, at)
}

func (m *model) runOnServer(cost time.Duration, run func(clock.Instant)) {
	m.busyUntil = max(m.busyUntil, m.now).Add(cost)
	m.schedule(m.busyUntil, run)
}

func (m *model) send(source int) {
	limit := &m.limits[source]
	key, own, timeout := uint64(source), limit, time.Duration(0)
	if m.isRelayed {
		key, own, timeout = m.random.Uint64(), new(Limit), SourceTimeout
		own.Update(m.now, limit.Encode(m.now), m.random)
	}
	sentAt := own.NextAllowedAt(m.now)
	if sentAt > m.now.Add(timeout) {
		m.heldCount++
		return
	}
	own.Take(m.now)
	task := Task{Key: key, Timeout: RefusalTimeout, Run: func(now clock.Instant, refusal error) {
		cost := inputCost
		if refusal == nil && now.Sub(sentAt) < time.Second {
			m.servedCount++
		}
		if refusal == nil {
			cost = taskCost
		}
		m.busyUntil = max(m.busyUntil, now).Add(cost)
	}}
	m.schedule(sentAt.Add(oneWayDelay), func(clock.Instant) {
		m.runOnServer(inputCost, func(now clock.Instant) {
			if load := m.scheduler.TakeLoad(now); load != nil {
				m.schedule(now.Add(oneWayDelay), func(now clock.Instant) { limit.Update(now, load, m.random) })
			}
			m.scheduler.Submit(now, task)
		})
	})
}

// offer resets the counts, and runs Poisson arrivals at factor times the capacity.
func (m *model) offer(factor float64, duration time.Duration) {
	m.servedCount, m.heldCount = 0, 0
	m.runArrivals(factor, duration, func() { m.send(m.random.IntN(len(m.limits))) })
}

func (m *model) runArrivals(factor float64, duration time.Duration, arrive func()) {
	for next, end := m.now, m.now.Add(duration); next < end; next = next.Add(time.Duration(m.random.ExpFloat64() / factor / taskCapacity * float64(time.Second))) {
		for m.events.Deadline() <= next {
			m.now = m.events.Deadline()
			m.events.FireNext(m.now)
		}
		m.now = next
		arrive()
	}
}

func TestLevelHoldsTheGoodputOfAnyPopulation(t *testing.T) {
	for _, sourceCount := range []int{1, 200, 2000, 6000} {
		for factor, minShare := range map[float64]float64{2: 0.85, 10: 0.6} {
			t.Run(fmt.Sprintf("%d sources at %g times", sourceCount, factor), func(t *testing.T) {
				const duration = 8 * time.Second
				m := newModel(sourceCount)
				if m.offer(0.8, time.Second); m.heldCount > 0 || m.scheduler.TakeLoad(m.now) != nil {
					t.Errorf("held_count=%d below the capacity, expected no level", m.heldCount)
				}
				m.offer(factor, duration)
				share := float64(m.servedCount) / duration.Seconds() / taskCapacity
				if t.Logf("goodput_share=%.2f", share); share < minShare {
					t.Errorf("goodput_share=%.2f, expected at least %.2f", share, minShare)
				}
				recoveryBound := 2 * time.Second
				if float64(sourceCount) > taskCapacity {
					// These sources send too seldom to learn of the end, and wait for their level to expire.
					recoveryBound = idleDuration + RefusalTimeout + Lifetime
				}
				m.offer(0.5, recoveryBound)
				if m.offer(0.5, time.Second); 100*m.heldCount > m.servedCount {
					t.Errorf("held_count=%d and served_count=%d from %s after the overload, expected under 1%%", m.heldCount, m.servedCount, recoveryBound)
				}
				if m.offer(0.5, 2*time.Second); m.scheduler.TakeLoad(m.now) != nil {
					t.Errorf("load=%v long after the overload, expected none", m.scheduler.TakeLoad(m.now))
				}
			})
		}
	}
}

// Each source sends once. Its ingress knows the level, and the source waits for its phase.
func TestLevelHoldsBackSourcesThatNeverReturn(t *testing.T) {
	m := newModel(1)
	m.isRelayed = true
	m.offer(10, time.Second)
	if m.offer(10, 4*time.Second); float64(m.servedCount) < 0.85*4*taskCapacity {
		t.Errorf("served_count=%d, expected about %.0f", m.servedCount, 4*taskCapacity)
	}
	m.offer(0.5, 2500*time.Millisecond)
	if m.offer(0.5, time.Second); m.heldCount > 0 {
		t.Errorf("held_count=%d after the overload, expected 0", m.heldCount)
	}
}

func TestStallBelowTheCapacityFailsNothing(t *testing.T) {
	m := newModel(1)
	m.isRelayed = true
	m.offer(0.5, time.Second)
	// The server loses its processor twice, the second time with the backlog of the first in its queue.
	m.busyUntil = m.now.Add(200 * time.Millisecond)
	m.schedule(m.now.Add(220*time.Millisecond), func(clock.Instant) { m.busyUntil = m.busyUntil.Add(200 * time.Millisecond) })
	if m.offer(0.5, 4*time.Second); m.heldCount > 0 {
		t.Errorf("held_count=%d, expected 0", m.heldCount)
	}
}

func TestSchedulerBoundsTheMemoryOfOneSource(t *testing.T) {
	scheduler := NewScheduler(Config{Node: "server", MinTurnLength: 1, AfterInput: func(func(clock.Instant)) {}})
	refusedCounts := map[uint64]int{}
	submit := func(key uint64) {
		scheduler.Submit(0, Task{Key: key, Size: 1 << 20, Timeout: time.Second, Run: func(_ clock.Instant, refusal error) {
			if refusal != nil {
				refusedCounts[key]++
			}
		}})
	}
	for range 100 {
		submit(1)
	}
	if submit(2); refusedCounts[1] < 100-1-maxQueueSize>>21 || refusedCounts[2] > 0 {
		t.Errorf("refused_counts=%v, expected that the first source holds half of limit=%d and the second is queued", refusedCounts, maxQueueSize)
	}
}

func TestLimitBoundsWhatAPeerClaims(t *testing.T) {
	var limit Limit
	now := clock.Instant(time.Hour)
	limit.Update(now, &wirev1.Load{DelayUs: 1 << 31, IntervalUs: 1 << 31, Node: strings.Repeat("é", 1<<16)}, rand.New(rand.NewPCG(1, 1)))
	limit.Take(now)
	if delay, allowedAt := limit.Delay(now), limit.NextAllowedAt(now); delay != MaxDelay || allowedAt != now.Add(Lifetime) || len(limit.NewRefusal().Error()) > 2*maxNodeLength {
		t.Errorf("delay=%s wait=%s, expected %s and %s, and a short refusal", delay, allowedAt.Sub(now), MaxDelay, Lifetime)
	}
	if expiredAt := now.Add(Lifetime); limit.IsActive(expiredAt) || limit.Delay(expiredAt) != 0 {
		t.Errorf("the level holds beyond lifetime=%s", Lifetime)
	}
}

// A pass costs a read and a write for each busy connection, so the shortest turns would serve a sixth as much in nearly as long rounds.
func TestTurnsStayLongWhereThePassIsSlow(t *testing.T) {
	const passCost, openCost, maxRound = 20 * time.Millisecond, 50 * time.Microsecond, 36 * time.Millisecond
	var runTurn func(clock.Instant)
	scheduler := NewScheduler(Config{MinTurnLength: MinOpenTurnLength, RoundDuration: maxRound / 3, MaxRoundDuration: maxRound, AfterInput: func(run func(clock.Instant)) { runTurn = run }})
	now, startedCount := clock.Instant(time.Hour), 0
	for range 50_000 {
		scheduler.Submit(now, Task{Timeout: time.Hour, Run: func(clock.Instant, error) { startedCount++ }})
	}
	for range 200 {
		now, startedCount = now.Add(passCost+time.Duration(startedCount)*openCost), 0
		runTurn(now)
	}
	if round := passCost + time.Duration(startedCount)*openCost; startedCount < 6*MinOpenTurnLength || round > maxRound {
		t.Errorf("turn_length=%d round=%s, expected at least %d within %s", startedCount, round, 6*MinOpenTurnLength, maxRound)
	}
}

// Shorter turns would not shorten these rounds, and would leave fewer opens to share each write.
func TestTurnsStayLongWhenThePassBecomesSlow(t *testing.T) {
	const openCost, maxRound = 100 * time.Microsecond, 36 * time.Millisecond
	var runTurn func(clock.Instant)
	scheduler := NewScheduler(Config{MinTurnLength: MinOpenTurnLength, RoundDuration: maxRound / 3, MaxRoundDuration: maxRound, AfterInput: func(run func(clock.Instant)) { runTurn = run }})
	now, startedCount := clock.Instant(time.Hour), 0
	for range 50_000 {
		scheduler.Submit(now, Task{Timeout: time.Hour, Run: func(clock.Instant, error) { startedCount++ }})
	}
	for _, passCost := range []time.Duration{3 * time.Millisecond, 40 * time.Millisecond} {
		for end := now.Add(3 * time.Second); now < end; runTurn(now) {
			now, startedCount = now.Add(passCost+time.Duration(startedCount)*openCost), 0
		}
	}
	if turnCost := time.Duration(startedCount) * openCost; turnCost < maxRound/4 || turnCost > maxRound/2 {
		t.Errorf("turn_length=%d turn_cost=%s, expected %s to %s", startedCount, turnCost, maxRound/4, maxRound/2)
	}
}

// Each short stall keeps a level from ending. It falls to microseconds meanwhile, and would take seconds to rise from there.
func TestOverloadIsLimitedAtOnceAfterShortStalls(t *testing.T) {
	m := newModel(200)
	for range 6 {
		m.busyUntil = m.now.Add(200 * time.Millisecond)
		m.offer(0.5, 700*time.Millisecond)
	}
	m.offer(10, 300*time.Millisecond)
	// Each source's share is one task in 88 ms.
	if interval := NewReport(m.now, m.scheduler.TakeLoad(m.now)).Interval(m.now); interval < 30*time.Millisecond {
		t.Errorf("interval=%s after 300ms of overload, expected at least 30ms", interval)
	}
}

// Sources that get no level keep the pass from ending.
func TestLevelStartsDuringTheFirstLongPass(t *testing.T) {
	const sourceCount, arrivalInterval, maxLevelDelay = 200, 125 * time.Microsecond, 2 * maxRoundGap
	scheduler := NewScheduler(Config{MinTurnLength: MinOpenTurnLength, MinRate: MinOpenRate, AfterInput: func(func(clock.Instant)) {}})
	startedAt := clock.Instant(time.Hour)
	for key, now := uint64(0), startedAt; scheduler.TakeLoad(now).GetIntervalUs() == 0; key, now = key+1, now.Add(arrivalInterval) {
		if elapsed := now.Sub(startedAt); elapsed > maxLevelDelay {
			t.Fatalf("no level after elapsed=%s with task_count=%d, expected one within %s", elapsed, scheduler.countTasks(), maxLevelDelay)
		}
		scheduler.Submit(now, NewRefusableTask(key%sourceCount, 0, func(clock.Instant, error) {}))
	}
}
