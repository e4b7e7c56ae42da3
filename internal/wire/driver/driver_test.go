package driver

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

func TestTurnFollowsOffloadedWork(t *testing.T) {
	d := New(Config{})
	defer d.Close()
	var runningCount, startedCount atomic.Int32
	release, startedAtTurn := make(chan struct{}), make(chan int32)
	const workCount = 1000
	d.Run(func(clock.Instant) {
		for range workCount {
			d.Offload(func() {
				startedCount.Add(1)
				runningCount.Add(1)
				<-release
				runningCount.Add(-1)
			}, func(clock.Instant) {})
		}
		d.AfterInput(func(clock.Instant) { startedAtTurn <- startedCount.Load() })
	})
	select {
	case count := <-startedAtTurn:
		t.Errorf("the turn began while all work was blocked, with started_count=%d of %d", count, workCount)
		close(release)
	case <-time.After(100 * time.Millisecond):
		if count := int(runningCount.Load()); count > cap(d.workerSlots) {
			t.Errorf("running_count=%d, expected at most %d", count, cap(d.workerSlots))
		}
		close(release)
		<-startedAtTurn
	}
}

func TestLateInputPostponesTurn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	d := New(Config{})
	defer d.Close()
	delays := make(chan time.Duration)
	d.Run(func(requestedAt clock.Instant) {
		d.RecordInput(requestedAt.Add(-time.Second))
		d.AfterInput(func(now clock.Instant) { delays <- now.Sub(requestedAt) })
	})
	if delay := <-delays; delay < maxInputDelay {
		t.Errorf("the turn began after delay=%s, expected at least %s", delay, maxInputDelay)
	}
}

func TestLateInputDoesNotStarveTurn(t *testing.T) {
	d := New(Config{})
	defer d.Close()
	hasRun := false
	d.Run(func(clock.Instant) { d.AfterInput(func(clock.Instant) { hasRun = true }) })
	for isDone, deadline := false, time.Now().Add(10*time.Second); !isDone; {
		d.Run(func(now clock.Instant) {
			d.RecordInput(now.Add(-time.Second))
			isDone = hasRun
		})
		if time.Now().After(deadline) {
			t.Fatal("no turn began within 10s of late input")
		}
	}
}

// Passing the turn on may yield the processor, so it must not happen under the lock.
func TestGroupKeepsItsTurnWhileItHoldsTheLock(t *testing.T) {
	d := New(Config{})
	defer d.Close()
	d.Lock()
	group := d.GetOrCreateGroup(1)
	d.Unlock()
	var holders sync.WaitGroup
	for range 8 {
		holders.Go(func() {
			for range 4 {
				group.Lock()
				time.Sleep(time.Millisecond)
				if count := d.waiterCount.Load(); count > 0 {
					t.Errorf("waiter_count=%d while the group holds the lock, expected its other goroutines to wait for their turn", count)
				}
				group.Unlock()
			}
		})
	}
	holders.Wait()
}

// A link's reader then waits for one device's frame, and not for a frame of each.
func TestOneReaderOfGroupWaitsForLock(t *testing.T) {
	const readerCount = 100
	d, group := New(Config{}), NewReaderGroup()
	defer d.Close()
	var readers sync.WaitGroup
	d.Lock()
	for range readerCount {
		near, far := net.Pipe()
		defer far.Close()
		conn := d.NewConn(near, transport.Limits{})
		readers.Go(func() { conn.RunAsReader(group, func(clock.Instant) {}) })
	}
	for group.turn.parkedCount.Load()+d.waiterCount.Load() < readerCount {
		time.Sleep(time.Millisecond)
	}
	if count := d.waiterCount.Load(); count != 1 {
		t.Errorf("waiter_count=%d, expected 1", count)
	}
	d.Unlock()
	readers.Wait()
}
