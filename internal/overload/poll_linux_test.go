package overload

import (
	"os"
	"runtime/debug"
	"sync"
	"testing"
)

func countDescriptors(t *testing.T) int {
	t.Helper()
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		t.Skipf("this system does not list a process's descriptors: %v", err)
	}
	return len(entries)
}

// An idle process collects garbage once in two minutes, so no descriptor may depend on a finalizer.
func TestConcurrentCallsOfAwaitInputReleaseTheirDescriptors(t *testing.T) {
	const callerCount, maxAddedCount = 200, 2
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	// The first call also creates the descriptors of Go's poller.
	AwaitInput()
	initialCount := countDescriptors(t)
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for range 10 {
				AwaitInput()
			}
		})
	}
	callers.Wait()
	if count := countDescriptors(t); count > initialCount+maxAddedCount {
		t.Errorf("descriptor_count=%d after caller_count=%d, expected at most %d", count, callerCount, initialCount+maxAddedCount)
	}
}
