package relay

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/system/stack"
)

// watchable is a connection that calls notify whenever a read may have a result, also at once, and whenever a reset is in effect.
// notify never blocks, and does not call the connection.
type watchable interface {
	Watch(notify func(isReset bool))
}

// The states of a reader.
const (
	// readerBusy also holds before the start and after the end.
	readerBusy = iota
	// readerNotified is readerBusy with input that the last read may have missed.
	readerNotified
	readerIdle
)

// reader passes the input of a connection to handle, in order. It has a goroutine only while there is input,
// unless the connection cannot be watched. See journal/event-driven-relay.md.
type reader struct {
	conn   net.Conn
	buffer readBuffer
	// handle takes the result of each read until it returns true. It may block, and data is valid during the call only.
	handle func(data []byte, err error) (isDone bool)
	state  atomic.Int32
	// socketWatch is set if the process's poller watches conn.
	socketWatch *socketWatch
}

// watch must precede start or run. It calls onReset as watchable does notify.
func (r *reader) watch(onReset func()) {
	if source, isWatchable := r.conn.(watchable); isWatchable {
		r.buffer.isNonBlocking = true
		source.Watch(func(isReset bool) {
			if r.wake(); isReset {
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
		go r.runOnNewStack()
	}
}

func (r *reader) wake() {
	if r.state.Swap(readerNotified) == readerIdle {
		go r.runOnNewStack()
	}
}

func (r *reader) runOnNewStack() {
	stack.GrowTo8KiB()
	r.run()
}

// run is start on the caller's goroutine. It returns once the reader is idle or done.
func (r *reader) run() {
	for {
		r.state.Store(readerBusy)
		data, err := r.buffer.read(r.conn)
		if errors.Is(err, syscall.EAGAIN) {
			if r.buffer.release(); r.state.CompareAndSwap(readerBusy, readerIdle) {
				return
			}
		} else if r.handle(data, err) {
			r.buffer.release()
			r.socketWatch.stop()
			return
		}
	}
}
