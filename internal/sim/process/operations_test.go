package process

import (
	"testing"
	"testing/synctest"
	"time"
)

// With a sync.WaitGroup, the race detector fails this test.
func TestWaitCoversOperationThatAnotherGoroutineStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var operations Operations
		startedAt := time.Now()
		go operations.Go(func() { time.Sleep(time.Minute) })
		time.Sleep(time.Second)
		operations.Go(func() { time.Sleep(time.Second) })
		operations.Wait()
		if elapsed := time.Since(startedAt); elapsed != time.Minute {
			t.Errorf("Wait returned after %s, expected 1m", elapsed)
		}
	})
}
