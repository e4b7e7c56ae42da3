package sdkhook

import "github.com/wirrin-logistics/holdfast/internal/endpoint"

// Queue is embedded in sdk.Listener.
type Queue struct{ queue *endpoint.AcceptQueue }

// NewQueue returns the Queue of queue.
func NewQueue(queue *endpoint.AcceptQueue) Queue { return Queue{queue} }

func (q Queue) getQueue() *endpoint.AcceptQueue { return q.queue }

// GetAcceptQueue takes an *sdk.Listener, and returns the queue beneath it.
func GetAcceptQueue(listener interface{ getQueue() *endpoint.AcceptQueue }) *endpoint.AcceptQueue {
	return listener.getQueue()
}
