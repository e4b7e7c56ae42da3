package driver

import "sync"

// maxQueueSize is in bytes, like the limit of a link's queue.
const maxQueueSize = 16 << 20

// Queue hands items, in order, to a function that must not run under the
// producer's locks. It has a goroutine only while it has items.
type Queue[Item any] struct {
	handle func(Item)

	// mutex is a leaf in the lock order.
	mutex   sync.Mutex
	items   []Item
	size    int
	running bool
}

// NewQueue returns an empty Queue.
func NewQueue[Item any](handle func(Item)) *Queue[Item] { return &Queue[Item]{handle: handle} }

// Offer adds an item of size bytes, and returns false if the queue is full. An
// item of size 0 is always added, so its producer must bound their number.
func (q *Queue[Item]) Offer(item Item, size int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if size > 0 && q.size >= maxQueueSize {
		return false
	}
	q.items, q.size = append(q.items, item), q.size+size
	if !q.running {
		q.running = true
		go q.drain()
	}
	return true
}

func (q *Queue[Item]) drain() {
	for {
		q.mutex.Lock()
		items := q.items
		q.items, q.size, q.running = nil, 0, len(items) > 0
		q.mutex.Unlock()
		if len(items) == 0 {
			return
		}
		for _, item := range items {
			q.handle(item)
		}
	}
}
