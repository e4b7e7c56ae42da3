package relay

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/system/stack"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// watchable is a connection that calls notify whenever a read may have a result, also at once, and whenever a reset is in effect.
// notify never blocks, and does not call the connection. It may defer a task to batch, which may be nil.
type watchable interface {
	Watch(notify func(batch *transport.Batch, isReset bool))
}

// maxBatchedReads bounds the reads of one reader that share a write, and that delay other readers.
const maxBatchedReads = 32

// The states of a reader.
const (
	// readerBusy also holds before the start and after the end.
	readerBusy = iota
	// readerNotified is readerBusy with input that the last read may have missed.
	readerNotified
	readerIdle
)

// reader passes the input of a connection to handle, in order. It runs on the goroutine that has found the input, and starts its own only
// for input that may block, or if the connection cannot be watched. See journal/event-driven-relay.md.
type reader struct {
	conn   net.Conn
	buffer readBuffer
	// handle takes the result of each read until it returns true. It may block, and data is valid during the call only.
	handle func(data []byte, err error) (isDone bool)
	// tryHandle, if set, gets data first, and never blocks. Unless isHandled, handle then gets rest.
	tryHandle func(batch *transport.Batch, data []byte) (rest []byte, isHandled bool)
	// hasData, if set, becomes true with each read that yields data. readMutex makes that atomic if the read does not block.
	hasData   *atomic.Bool
	readMutex sync.Mutex
	state     atomic.Int32
	// socketWatch is set if the process's poller watches conn.
	socketWatch *socketWatch
}

// watch must precede start or run. It calls onReset as watchable does notify.
func (r *reader) watch(onReset func()) {
	if source, isWatchable := r.conn.(watchable); isWatchable {
		r.buffer.isNonBlocking = true
		source.Watch(func(batch *transport.Batch, isReset bool) {
			if r.wake(batch); isReset {
				onReset()
			}
		})
		return
	}
	r.socketWatch = watchSocket(r.conn, r.wake)
	r.buffer.isNonBlocking = r.socketWatch != nil
}

// start does not block.
func (r *reader) start() {
	if !r.buffer.isNonBlocking || !r.state.CompareAndSwap(readerBusy, readerIdle) {
		r.continueOnGoroutine(nil)
	}
}

func (r *reader) wake(batch *transport.Batch) {
	if r.state.Swap(readerNotified) != readerIdle {
		return
	}
	if batch == nil {
		r.continueOnGoroutine(nil)
	} else {
		batch.Defer(r)
	}
}

// readResult is input that awaits handle.
type readResult struct {
	data []byte
	err  error
}

// RunTask implements transport.Task.
func (r *reader) RunTask(batch *transport.Batch) {
	if pending, isIdle := r.readBatch(batch); !isIdle {
		r.continueOnGoroutine(pending)
	}
}

func (r *reader) continueOnGoroutine(pending *readResult) {
	go func() {
		stack.GrowTo8KiB()
		r.run(pending)
	}()
}

// run is start on the caller's goroutine, and returns once the reader is idle or done. pending may be nil.
func (r *reader) run(pending *readResult) {
	var batch *transport.Batch
	if r.buffer.isNonBlocking {
		batch = new(transport.Batch)
	}
	for isIdle := false; !isIdle; batch.Flush() {
		if pending != nil && r.handle(pending.data, pending.err) {
			r.buffer.release()
			r.socketWatch.stop()
			return
		}
		pending, isIdle = r.readBatch(batch)
	}
}

func (r *reader) readData(batch *transport.Batch) ([]byte, error) {
	if r.hasData != nil && r.buffer.isNonBlocking {
		r.readMutex.Lock()
		defer r.readMutex.Unlock()
	}
	data, err := r.buffer.read(batch, r.conn)
	if r.hasData != nil && len(data) > 0 {
		r.hasData.Store(true)
	}
	return data, err
}

// readBatch reads until the reader is idle, there is input for handle, or batch is due for a flush.
func (r *reader) readBatch(batch *transport.Batch) (pending *readResult, isIdle bool) {
	for range maxBatchedReads {
		r.state.Store(readerBusy)
		data, err := r.readData(batch)
		if errors.Is(err, syscall.EAGAIN) {
			if r.state.CompareAndSwap(readerBusy, readerIdle) {
				return nil, true
			}
			continue
		}
		isHandled := false
		if err == nil && r.tryHandle != nil {
			data, isHandled = r.tryHandle(batch, data)
		}
		if !isHandled {
			return &readResult{data, err}, false
		}
	}
	return nil, false
}
