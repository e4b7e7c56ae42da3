package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const testTimeout = 30 * time.Second

func receiveValue[T any](t *testing.T, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("received nothing within %s", testTimeout)
		panic("unreachable")
	}
}

func TestTaskRunsAtItsEarliestDeadline(t *testing.T) {
	ranAt := make(chan clock.Instant, 1)
	task := NewTask(Normal, func() { ranAt <- clock.ReadProcessClock() })
	canceled := NewTask(Normal, func() { t.Error("a canceled task ran") })
	deadline := clock.ReadProcessClock().Add(20 * time.Millisecond)
	canceled.ScheduleBy(deadline.Add(time.Hour))
	canceled.Cancel()
	for _, delay := range []time.Duration{time.Hour, 0, 2 * time.Hour} {
		task.ScheduleBy(deadline.Add(delay))
	}
	if actual := receiveValue(t, ranAt); actual < deadline {
		t.Errorf("the task ran %s before its deadline", deadline.Sub(actual))
	}
	if canceled.timer.IsScheduled() {
		t.Error("a canceled task is still scheduled")
	}
}

func TestRunsOfOneTaskDoNotOverlap(t *testing.T) {
	var activeCount atomic.Int32
	remainingCount := 20
	done := make(chan struct{})
	var task *Task
	task = NewTask(Normal, func() {
		if count := activeCount.Add(1); count != 1 {
			t.Errorf("active_count=%d, expected 1", count)
		}
		defer activeCount.Add(-1)
		if remainingCount--; remainingCount == 0 {
			close(done)
			return
		}
		task.Schedule()
		time.Sleep(3 * tickInterval)
	})
	task.Schedule()
	receiveValue(t, done)
}

func TestBlockedTasksDoNotStopOthers(t *testing.T) {
	var started sync.WaitGroup
	release := make(chan struct{})
	defer close(release)
	for range 2*runtime.GOMAXPROCS(0) + 1 {
		started.Add(1)
		NewTask(Normal, func() {
			started.Done()
			<-release
		}).Schedule()
	}
	done := make(chan struct{})
	go func() {
		started.Wait()
		// The workers that found nothing to do have stopped by then.
		time.Sleep(2 * activityWindow)
		NewTask(Normal, func() { close(done) }).Schedule()
	}()
	receiveValue(t, done)
}

func TestHighTaskOvertakesABacklog(t *testing.T) {
	backlogSize := int32(200 * runtime.GOMAXPROCS(0))
	var startedCount atomic.Int32
	overtakenCounts := make(chan int32, 1)
	high := NewTask(High, func() { overtakenCounts <- backlogSize - startedCount.Load() })
	var backlog sync.WaitGroup
	dueAt := clock.ReadProcessClock().Add(100 * time.Millisecond)
	for range backlogSize {
		backlog.Add(1)
		NewTask(Normal, func() {
			defer backlog.Done()
			if startedCount.Add(1) == 1 {
				high.Schedule()
			}
			if len(overtakenCounts) == 0 {
				time.Sleep(tickInterval)
			}
		}).ScheduleBy(dueAt)
	}
	backlog.Wait()
	if count := receiveValue(t, overtakenCounts); count < backlogSize/2 {
		t.Errorf("the task overtook %d others, expected at least %d", count, backlogSize/2)
	}
}
