package endpoint

// Status is a snapshot of the buffers of a Conn.
type Status struct {
	// ReadableSize is how many bytes Read returns without blocking.
	ReadableSize int
	// WrittenSize counts the bytes that were ever queued, and DeliveredSize those of them that the peer has acknowledged.
	WrittenSize, DeliveredSize uint64
	// IsWritable says that WaitWritable would not block.
	IsWritable bool
	// IsWithinPeerWindow and IsEndDelivered are as in stream.Machine.
	IsWithinPeerWindow, IsEndDelivered bool
	// HasEnded is set once the stream has completed or was reset.
	HasEnded bool
}

// GetStatus does not block.
func (c *Conn) GetStatus() Status {
	c.driver.Lock()
	defer c.driver.Unlock()
	status := Status{WrittenSize: c.stream.GetWrittenSize(), DeliveredSize: c.stream.GetDeliveredSize(), HasEnded: c.stream.HasEnded()}
	status.IsWithinPeerWindow, status.IsEndDelivered = c.stream.IsWithinPeerWindow(), c.stream.IsEndDelivered()
	if !c.isSuspended() {
		status.ReadableSize, status.IsWritable = c.stream.GetUnreadSize(), c.stream.IsWritable()
	}
	return status
}

// AbortAfterDelivery is as in stream.Machine.
func (c *Conn) AbortAfterDelivery() {
	c.driver.Lock()
	defer c.driver.Unlock()
	c.stream.AbortAfterDelivery(c.driver.Now())
	c.HandleChange()
}

// WaitWritable blocks until TryWrite would queue data or fail. It fails only for a closed Conn or a deadline.
func (c *Conn) WaitWritable() error {
	c.driver.Lock()
	defer c.driver.Unlock()
	return c.waitUntil(writing, func() bool { return c.stream.IsWritable() && !c.isSuspended() })
}

// WaitNonempty blocks until the queue holds a stream. It fails like Accept. The caller must not hold the lock.
func (q *AcceptQueue) WaitNonempty() error {
	q.monitor.driver.Lock()
	defer q.monitor.driver.Unlock()
	return q.monitor.waitUntil(reading, func() bool { return q.conns.Len() > 0 })
}
