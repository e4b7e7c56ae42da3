package endpoint

import "syscall"

// watchers is what a Conn informs of changes, beside its blocked calls. Either may be nil.
type watchers struct {
	done         chan struct{}
	isDoneClosed bool
	notify       func(isReset bool)
}

// Watch lets a reader wait without a goroutine. It calls notify whenever TryRead may have a result, also at once, and
// whenever a reset is in effect. notify runs under the Driver's lock, so it must neither block nor call the Conn.
func (c *Conn) Watch(notify func(isReset bool)) {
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
		w.notify(isReset)
	}
	if c.isClosed && c.stream.HasEnded() {
		// A listener retains an ended stream, which must not retain its reader.
		w.notify = nil
	}
}

// TryRead is Read that returns syscall.EAGAIN in place of blocking. buffer must not be empty.
func (c *Conn) TryRead(buffer []byte) (int, error) {
	c.driver.Lock()
	defer c.driver.Unlock()
	var isReadable bool
	if err := c.waitUntil(reading, func() bool { isReadable = c.isReadable(); return true }); err != nil {
		return 0, err
	}
	if !isReadable {
		return 0, syscall.EAGAIN
	}
	return c.stream.Read(c.driver.Now(), buffer)
}
