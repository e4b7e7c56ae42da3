package overload

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

// steppedScheduler runs one turn of one task at each call of runTurn.
type steppedScheduler struct {
	Scheduler
	now  clock.Instant
	turn func(clock.Instant)
}

func newSteppedScheduler() *steppedScheduler {
	s := &steppedScheduler{now: clock.Instant(time.Hour)}
	s.Scheduler = NewScheduler(Config{MinTurnLength: 1, AfterInput: func(run func(clock.Instant)) { s.turn = run }})
	return s
}

func (s *steppedScheduler) runTurnAfter(round time.Duration) {
	s.now = s.now.Add(round)
	s.turn(s.now)
}

func TestLevelLastsWhileLateTasksWait(t *testing.T) {
	s := newSteppedScheduler()
	for key := range uint64(100) {
		s.Submit(s.now, Task{Key: key, Timeout: LateOpenDelay, LateTimeout: LateOpenTimeout, Run: func(clock.Instant, error) {}})
	}
	for round := range 40 {
		if s.runTurnAfter(100 * time.Millisecond); round > 2 && s.TakeLoad(s.now).GetIntervalUs() == 0 {
			t.Fatalf("no level in round=%d, expected one while late tasks wait", round)
		}
	}
}

// Refused sources obey a lower level only once their Load has expired, so until then few arrivals prove no spare capacity.
func TestLevelOfRefusedSourcesFallsGraduallyAndEnds(t *testing.T) {
	level, now := &NewCredit("path").level, clock.Instant(time.Hour)
	runLevel := func(duration time.Duration, arrivalCount int, backlog Backlog) time.Duration {
		for range duration / updateInterval {
			for source := range uint64(arrivalCount) {
				level.RecordArrival(source)
			}
			level.RecordStarts(min(arrivalCount, 10))
			now = now.Add(updateInterval)
			level.Update(now, backlog)
		}
		return level.interval
	}
	initial := runLevel(500*time.Millisecond, 100, Backlog{Delay: RefusalTimeout, Length: 400, KeyCount: 400})
	if initial <= QuietInterval {
		t.Fatalf("interval=%s at ten times the capacity, expected over %s", initial, QuietInterval)
	}
	if interval := runLevel(idleDuration, 5, Backlog{}); interval < initial/20 {
		t.Errorf("interval=%s after idle_duration=%s, expected at least %s", interval, idleDuration, initial/20)
	}
	if interval := runLevel(refusalFeedbackDelay, 5, Backlog{}); interval != 0 {
		t.Errorf("interval=%s after idle_duration=%s, expected 0", interval, idleDuration+refusalFeedbackDelay)
	}
}

func TestOnlyStandingQueueShedsTasks(t *testing.T) {
	for name, testCase := range map[string]struct {
		round             time.Duration
		taskCount         int
		expectedShedCount int
	}{
		"three stalls of 2s":       {2 * time.Second, 4, 0},
		"a backlog of 10 rounds":   {100 * time.Millisecond, 11, 6},
		"a backlog within timeout": {10 * time.Millisecond, 11, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, shedCount := newSteppedScheduler(), 0
			for range testCase.taskCount {
				s.Submit(s.now, Task{Timeout: RefusalTimeout, Run: func(_ clock.Instant, refusal error) {
					if refusal != nil {
						shedCount++
					}
				}})
			}
			for s.countTasks() > 0 {
				s.runTurnAfter(testCase.round)
			}
			if shedCount != testCase.expectedShedCount {
				t.Errorf("shed_count=%d, expected %d", shedCount, testCase.expectedShedCount)
			}
		})
	}
}

// At the onset of a gross overload the input leaves the server few starts, so its capacity seems lower than the number of sources.
func TestBusySourcesDoNotMakeServerFullAtOnce(t *testing.T) {
	const sourceCount = 200
	for tasksPerSource, isFullExpected := range map[int]bool{1: true, 10: false} {
		level, now := Level{}, clock.Instant(time.Hour)
		for range 10 {
			now = now.Add(updateInterval)
			for source := range uint64(sourceCount) {
				level.RecordArrival(source)
			}
			level.RecordStarts(5)
			level.Update(now, Backlog{Delay: RefusalTimeout, Length: tasksPerSource * sourceCount, KeyCount: sourceCount})
		}
		if level.isFull != isFullExpected {
			t.Errorf("is_full=%t with tasks_per_source=%d, expected %t", level.isFull, tasksPerSource, isFullExpected)
		}
	}
}

// Expired tasks must not use up the turns, or the tasks behind them would expire too.
func TestSlowServerStartsLiveTasksSoonAfterBurst(t *testing.T) {
	const sourceCount, round = 200, 50 * time.Millisecond
	s := &steppedScheduler{now: clock.Instant(time.Hour)}
	s.Scheduler = NewScheduler(Config{MinTurnLength: MinOpenTurnLength, AfterInput: func(run func(clock.Instant)) { s.turn = run }})
	var key uint64
	offer := func(rate int, duration time.Duration) (offeredCount int, startedCount *int) {
		startedCount = new(int)
		for range duration / round {
			for range rate / int(time.Second/round) {
				key, offeredCount = (key+1)%sourceCount, offeredCount+1
				s.Submit(s.now, NewRefusableTask(key, 0, func(_ clock.Instant, refusal error) {
					if refusal == nil {
						*startedCount++
					}
				}))
			}
			s.runTurnAfter(round)
		}
		return offeredCount, startedCount
	}
	offer(8000, time.Second)
	offer(40, 2*time.Second)
	if offeredCount, startedCount := offer(40, time.Second); *startedCount < offeredCount {
		t.Errorf("started_count=%d from 2s after the burst, expected %d", *startedCount, offeredCount)
	}
}

func TestFullServerCountsLongRoundsAsWait(t *testing.T) {
	s, isShed := newSteppedScheduler(), false
	s.Submit(s.now, NewRefusableTask(1, 0, func(clock.Instant, error) {}))
	s.Submit(s.now, NewRefusableTask(2, 0, func(_ clock.Instant, refusal error) { isShed = refusal != nil }))
	s.level.isFull = true
	if s.ShedExpired(s.now.Add(RefusalTimeout), 2); !isShed {
		t.Errorf("a task still waits after %s, expected its refusal", RefusalTimeout)
	}
}
