package intercept

import (
	"sync"
	"sync/atomic"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/waiter"
)

// A stalled connection fills its window, which cannot be taken back. So a new connection's window in either
// direction is initialWindowBudget divided by the number of connections, and only one that makes progress gets more.
const (
	minWindow = 4 << 10
	// minSendBufferSize holds two of the relay's smallest writes, so that the client does not delay its ACK.
	minSendBufferSize = 16 << 10
	// maxWindow covers 2 ms of a gigabit LAN.
	maxWindow           = 256 << 10
	initialWindowBudget = 8 << 20
	// windowGrowthBudget bounds what all open connections have gained.
	windowGrowthBudget = 64 << 20
	// A window doubles each time its connection has carried progressPerGrowth times as much.
	progressPerGrowth = 16
)

// windowBudget is what the connections of one stack share. It is safe for concurrent use.
type windowBudget struct{ grownBytes atomic.Int64 }

// window sizes the buffers of one connection. It is safe for concurrent use.
type window struct {
	budget  *windowBudget
	options *tcpip.SocketOptions
	// mutex guards the fields below, and precedes the locks of the stack.
	mutex             sync.Mutex
	initialSize, size int64
	// progress counts the bytes since size last changed.
	progress int64
}

func (b *windowBudget) open(options *tcpip.SocketOptions, connectionCount int) *window {
	opened := &window{budget: b, options: options}
	opened.initialSize = int64(min(max(initialWindowBudget/max(connectionCount, 1), minWindow), maxWindow))
	opened.resize(opened.initialSize)
	return opened
}

func (w *window) resize(size int64) {
	w.size, w.progress = size, 0
	w.options.SetSendBufferSize(max(size, minSendBufferSize), true)
	// The stack advertises half of its receive buffer.
	w.options.SetReceiveBufferSize(2*size, true)
}

func (w *window) addProgress(byteCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.progress += int64(byteCount); w.size == maxWindow || w.progress < progressPerGrowth*w.size {
		return
	}
	growth := min(w.size, maxWindow-w.size)
	if w.budget.grownBytes.Add(growth) > windowGrowthBudget {
		w.budget.grownBytes.Add(-growth)
		return
	}
	w.resize(w.size + growth)
}

// isSendQueueEmpty also reports true once endpoint is closed for writing. The stack tells
// only whether its send buffer has room, so this asks while the buffer has a size of one byte.
func (w *window) isSendQueueEmpty(endpoint tcpip.Endpoint) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The second call wakes a writer that has found no room meanwhile.
	defer w.options.SetSendBufferSize(w.options.GetSendBufferSize(), true)
	w.options.SetSendBufferSize(1, false)
	return endpoint.Readiness(waiter.WritableEvents)&waiter.WritableEvents != 0
}

// close must follow the last addProgress.
func (w *window) close() { w.budget.grownBytes.Add(w.initialSize - w.size) }
