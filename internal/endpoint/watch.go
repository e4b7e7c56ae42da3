package endpoint

import (
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// watchers is what a Conn informs of changes, beside its blocked calls. Either may be nil.
type watchers struct {
	done         chan struct{}
	isDoneClosed bool
	notify       func(batch *transport.Batch, isReset bool)
}

// Watch lets a reader wait without a goroutine. It calls notify whenever TryRead may have a result, also at once, and
// whenever a reset is in effect. notify runs under the Driver's lock, so it must neither block nor call the Conn.
// It may defer a task to batch, which may be nil.
func (c *Conn) Watch(notify func(batch *transport.Batch, isReset bool)) {
	c.updateWatchers(func(w *watchers) { w.notify = notify })
}

// Done returns a channel that is closed when the stream is reset.
func (c *Conn) Done() (done <-chan struct{}) {
	c.updateWatchers(func(w *watchers) {
		if w.done == nil {
			w.done = make(chan struct{})
		}
		done = w.done
	})
	return done
}

func (c *Conn) updateWatchers(change func(w *watchers)) {
	c.driver.Lock()
	defer c.driver.Unlock()
	if c.watchers == nil {
		c.watchers = new(watchers)
	}
	change(c.watchers)
	c.notifyWatchers()
}

func (c *Conn) notifyWatchers() {
	w := c.watchers
	if w == nil || !c.isClosed && !c.stream.IsReadable() {
		return
	}
	isReset := c.stream.HasEnded() && c.stream.Err() != nil
	if isReset && w.done != nil && !w.isDoneClosed {
		w.isDoneClosed = true
		close(w.done)
	}
	if w.notify != nil {
		w.notify(c.driver.GetHolderBatch(), isReset)
	}
	if c.isClosed && c.stream.HasEnded() {
		// A listener retains an ended stream, which must not retain its reader.
		w.notify = nil
	}
}

// TryRead is Read that returns syscall.EAGAIN in place of blocking. buffer must not be empty. Unless batch is nil, the caller must flush it.
func (c *Conn) TryRead(batch *transport.Batch, buffer []byte) (int, error) {
	c.driver.Lock()
	defer c.driver.Unlock()
	c.driver.UseBatch(batch)
	if err := c.checkUsable(reading); err != nil {
		return 0, err
	}
	if !c.isReadable() {
		return 0, syscall.EAGAIN
	}
	return c.stream.Read(c.driver.Now(), buffer)
}

// TryWrite is Write that returns syscall.EAGAIN, and the size that it has queued, in place of blocking. batch is as in TryRead.
func (c *Conn) TryWrite(batch *transport.Batch, data []byte) (int, error) {
	if !c.writeMutex.TryLock() {
		return 0, syscall.EAGAIN
	}
	defer c.writeMutex.Unlock()
	c.driver.Lock()
	defer c.driver.Unlock()
	c.driver.UseBatch(batch)
	if err := c.checkUsable(writing); err != nil {
		return 0, err
	}
	if c.isSuspended() {
		return 0, syscall.EAGAIN
	}
	size, err := c.stream.Write(c.driver.Now(), data)
	if err == nil && size < len(data) {
		err = syscall.EAGAIN
	}
	return size, err
}

// checkUsable fails if the Conn is closed, or the deadline of direction has passed.
func (c *Conn) checkUsable(direction operation) error {
	return c.waitUntil(direction, func() bool { return true })
}
