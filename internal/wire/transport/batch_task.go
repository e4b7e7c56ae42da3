package transport

import (
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/system/stack"
)

// maxInlineTasks bounds the time that one Flush spends on tasks.
const maxInlineTasks = 32

// Task is short work that never blocks. It may send frames with batch, and defer further tasks.
type Task interface{ RunTask(batch *Batch) }

// Defer makes the next Flush run task before it writes, which saves the wake-up of another goroutine.
// That Flush must not hold a lock that task takes.
func (b *Batch) Defer(task Task) { b.tasks = append(b.tasks, task) }

// runTasks leaves what exceeds maxInlineTasks to other goroutines.
func (b *Batch) runTasks() {
	for index := 0; index < len(b.tasks); index++ {
		if len(b.tasks) > maxInlineTasks {
			for tasks := range slices.Chunk(b.tasks[maxInlineTasks:], maxInlineTasks) {
				go flushTasks(slices.Clone(tasks))
			}
			b.tasks = slices.Delete(b.tasks, maxInlineTasks, len(b.tasks))
		}
		if index < len(b.tasks) {
			b.tasks[index].RunTask(b)
		}
	}
	b.tasks = slices.Delete(b.tasks, 0, len(b.tasks))
}

func flushTasks(tasks []Task) {
	stack.GrowTo8KiB()
	(&Batch{tasks: tasks}).Flush()
}
