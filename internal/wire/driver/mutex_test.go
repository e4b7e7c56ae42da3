package driver

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// A lost wake-up would block the test.
func TestSpinMutexExcludesAndWakesEveryWaiter(t *testing.T) {
	const goroutineCount, holdCount = 32, 2000
	for _, spinDuration := range []time.Duration{0, maxSpinDuration} {
		m := newSpinMutex()
		m.spinDuration = spinDuration
		var total int
		var holders sync.WaitGroup
		for range goroutineCount {
			holders.Go(func() {
				for index := range holdCount {
					m.Lock()
					previous := total
					if index%64 == 0 {
						runtime.Gosched()
					}
					total = previous + 1
					m.Unlock()
				}
			})
		}
		if holders.Wait(); total != goroutineCount*holdCount || m.parkedCount.Load() != 0 || !m.TryLock() {
			t.Errorf("spin_duration=%s: total=%d parked_count=%d, expected %d and a free lock", spinDuration, total, m.parkedCount.Load(), goroutineCount*holdCount)
		}
	}
}
