package tunnel

import (
	"context"
	"net/netip"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/container/fairtable"
)

// pendingShare is the part of a full TaskTable, as a divisor, that pending tasks may take from established ones.
const pendingShare = 8

// TaskTable bounds the connections, handshakes or queries in progress. At its limit, a new one cancels the idlest of
// the client that has the most: a pending one if those have their share, or else an established one. It is safe for concurrent use.
type TaskTable struct {
	limit int
	// mutex guards the fields below, and is a leaf in every lock order.
	mutex sync.Mutex
	// A task is pending until its first Touch.
	pending, established *fairtable.Table[netip.Addr, *Task, *Task]
	// runningCount also counts the tasks that were canceled and have not finished. finished signals its decrease.
	runningCount int
	finished     sync.Cond
}

// Task is an entry of a TaskTable.
type Task struct {
	// Context ends when the task is displaced or finished.
	Context context.Context
	cancel  context.CancelFunc
	table   *TaskTable
	client  netip.Addr
}

// NewTaskTable returns an empty table for limit tasks.
func NewTaskTable(limit int) *TaskTable {
	table := &TaskTable{limit: limit, pending: fairtable.New[netip.Addr, *Task, *Task](limit), established: fairtable.New[netip.Addr, *Task, *Task](limit)}
	table.finished.L = &table.mutex
	return table
}

// Start never refuses. The caller must call Finish once.
func (t *TaskTable) Start(ctx context.Context, client netip.Addr) *Task {
	ctx, cancel := context.WithCancel(ctx)
	return t.join(Task{Context: ctx, cancel: cancel, client: client})
}

// join is Start for the work of another table's task, whose context it shares.
func (t *TaskTable) join(other Task) *Task {
	started, client := &other, other.client
	started.table = t
	t.mutex.Lock()
	t.runningCount++
	evicted, didEvict := t.pending.Add(client, started, started)
	switch {
	case t.pending.Len()+t.established.Len() <= t.limit:
	case t.pending.Len() > max(1, t.limit/pendingShare):
		evicted, didEvict = t.pending.Evict()
	default:
		evicted, didEvict = t.established.Evict()
	}
	t.mutex.Unlock()
	if didEvict {
		evicted.cancel()
	}
	return started
}

// Len does not count displaced tasks.
func (t *TaskTable) Len() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pending.Len() + t.established.Len()
}

// Wait returns once every task has finished.
func (t *TaskTable) Wait() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.runningCount > 0 {
		t.finished.Wait()
	}
}

// Touch makes the task established, and the most recently used.
func (t *Task) Touch() {
	t.table.mutex.Lock()
	defer t.table.mutex.Unlock()
	if _, isPending := t.table.pending.Get(t); isPending {
		t.table.pending.Remove(t)
		t.table.established.Add(t.client, t, t)
	}
	t.table.established.Touch(t)
}

// Finish ends the context and frees the entry.
func (t *Task) Finish() {
	t.cancel()
	t.table.mutex.Lock()
	defer t.table.mutex.Unlock()
	t.table.pending.Remove(t)
	t.table.established.Remove(t)
	t.table.runningCount--
	t.table.finished.Broadcast()
}
