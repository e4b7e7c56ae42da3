package overload

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// A yield that takes minBacklogYield shows that other goroutines wait for a processor.
	minBacklogYield = 100 * time.Microsecond
	// A Yielder that has found no backlog skips the next skippedYieldCount calls.
	skippedYieldCount = 16
)

// Yielder lets the runnable goroutines of a saturated process go first. A yield in an idle process only wakes
// a thread, so it is repeated only while it finds a backlog. The zero value is ready, and it is safe for concurrent use.
type Yielder struct{ callCount atomic.Int32 }

// Yield is runtime.Gosched, or does nothing.
func (y *Yielder) Yield() {
	if y.callCount.Load() < skippedYieldCount {
		y.callCount.Add(1)
	} else if !yieldToBacklog() {
		y.callCount.Store(0)
	}
}

func yieldToBacklog() (hasBacklog bool) {
	startedAt := clock.ReadProcessClock()
	runtime.Gosched()
	return clock.ReadProcessClock().Sub(startedAt) >= minBacklogYield
}

// AwaitInput returns once the goroutines of the sockets that are readable now, and those that are runnable, have had their turn.
// It waits for an event of its own, which takes the same path through Go's poller and run queue. Yielding alone is not
// enough, because a saturated process rarely polls, and so has its backlog in the kernel.
func AwaitInput() {
	awaitPoll()
	runtime.Gosched()
}

// MeasureInputDelay returns how long the input that is ready now waits to be handled, and takes as long.
func MeasureInputDelay() time.Duration {
	startedAt := clock.ReadProcessClock()
	if yieldToBacklog() {
		AwaitInput()
	}
	return clock.ReadProcessClock().Sub(startedAt)
}
