package transport

import (
	"sync"
	"testing"
)

type taskFunc func(batch *Batch)

func (f taskFunc) RunTask(batch *Batch) { f(batch) }

func TestFlushRunsEachTaskOnceAndFewInline(t *testing.T) {
	var (
		batch       Batch
		pending     sync.WaitGroup
		inlineCount int
	)
	leaf := taskFunc(func(owner *Batch) {
		if owner == &batch {
			inlineCount++
		}
		pending.Done()
	})
	for _, taskCount := range []int{1, maxInlineTasks / 2, 5 * maxInlineTasks} {
		inlineCount = 0
		pending.Add(2 * taskCount)
		for range taskCount {
			batch.Defer(taskFunc(func(owner *Batch) {
				owner.Defer(leaf)
				leaf(owner)
			}))
		}
		batch.Flush()
		pending.Wait()
		if expected := min(2*taskCount, maxInlineTasks); inlineCount != expected {
			t.Errorf("task_count=%d: inline_count=%d, expected %d", taskCount, inlineCount, expected)
		}
	}
}
