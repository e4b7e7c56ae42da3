package endpoint

import "syscall"

// Watch lets a reader wait without a goroutine. It calls notify whenever TryRead may have a result, also at once, and
// whenever a reset is in effect. notify runs under the Driver's lock, so it must neither block nor call the Conn.
func (c *Conn) Watch(notify func(isReset bool)) {
	c.driver.Lock()
	defer c.driver.Unlock()
	c.watcher = notify
	c.notifyWatcher()
}

func (c *Conn) notifyWatcher() {
	if c.watcher != nil && (c.isClosed || c.stream.IsReadable()) {
		c.watcher(c.stream.Err() != nil)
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
