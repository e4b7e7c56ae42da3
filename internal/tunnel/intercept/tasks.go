package intercept

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/fairtable"
)

// taskTable bounds the connections, handshakes or queries in progress. At its limit, a new
// one cancels the idlest of the client that has the most. It is safe for concurrent use.
type taskTable struct {
	// mutex guards the fields below, and is a leaf in every lock order.
	mutex sync.Mutex
	tasks *fairtable.Table[netip.Addr, *task, *task]
	// runningCount also counts the tasks that were canceled and have not finished. finished signals its decrease.
	runningCount int
	finished     sync.Cond
}

type task struct {
	// ctx ends when the task is displaced or finished.
	ctx    context.Context
	cancel context.CancelFunc
	table  *taskTable
	// touchedAt is the Unix time in seconds at which the table last noted a use.
	touchedAt atomic.Int64
}

func newTaskTable(limit int) *taskTable {
	table := &taskTable{tasks: fairtable.New[netip.Addr, *task, *task](limit)}
	table.finished.L = &table.mutex
	return table
}

// Start never refuses. The caller must call Finish once.
func (t *taskTable) Start(ctx context.Context, client netip.Addr) *task {
	started := &task{table: t}
	started.ctx, started.cancel = context.WithCancel(ctx)
	t.mutex.Lock()
	t.runningCount++
	evicted, didEvict := t.tasks.Add(client, started, started)
	t.mutex.Unlock()
	if didEvict {
		evicted.cancel()
	}
	return started
}

func (t *taskTable) Len() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.tasks.Len()
}

// Wait returns once every task has finished.
func (t *taskTable) Wait() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.runningCount > 0 {
		t.finished.Wait()
	}
}

// Touch notes a use. It takes the table's lock at most once a second.
func (t *task) Touch() {
	if now := time.Now().Unix(); t.touchedAt.Swap(now) != now {
		t.table.mutex.Lock()
		defer t.table.mutex.Unlock()
		t.table.tasks.Touch(t)
	}
}

func (t *task) Finish() {
	t.cancel()
	t.table.mutex.Lock()
	defer t.table.mutex.Unlock()
	t.table.tasks.Remove(t)
	t.table.runningCount--
	t.table.finished.Broadcast()
}
