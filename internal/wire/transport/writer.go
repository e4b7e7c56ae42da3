package transport

import (
	"encoding/binary"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/system/stack"
)

const (
	// maxWriteSize is the size from which a write takes no more chunks.
	maxWriteSize = 256 << 10
	// maxInlineWrites bounds the time that Batch.Flush spends on one connection.
	maxInlineWrites = 4
	// minAcknowledgedSize is the least count of new bytes that a write acknowledges unasked.
	minAcknowledgedSize = 2 << 10
	// writeFailureGrace is how long ReadFrame may return what arrived before a write failed.
	writeFailureGrace = time.Second
)

// Batch collects the connections that have new frames, so that the frames of one
// read share one write. The zero value is ready. A Batch belongs to one goroutine.
type Batch struct {
	conns []*Conn
	tasks []Task
}

// Flush writes the new frames on the calling goroutine. It never blocks: what a
// socket does not take is left to another goroutine. A nil Batch has nothing to flush.
func (b *Batch) Flush() {
	if b == nil {
		return
	}
	b.runTasks()
	for index, conn := range b.conns {
		b.conns[index] = nil
		conn.mutex.Lock()
		conn.batch = nil
		conn.writeInline()
	}
	b.conns = b.conns[:0]
}

// requestWrite requires mutex, as does every method below that does not lock it.
func (c *Conn) requestWrite(batch *Batch) {
	switch {
	case c.isWriting:
	case batch == nil:
		c.isWriting = true
		go c.runWriter()
	case c.batch != batch:
		c.batch = batch
		batch.conns = append(batch.conns, c)
	}
}

// delayWrite causes a write after delay, unless one happens or is due before then.
func (c *Conn) delayWrite(now clock.Instant, delay time.Duration) {
	if c.delayedUntil != 0 && c.delayedUntil <= now.Add(delay) {
		return
	}
	c.delayedUntil = now.Add(delay)
	if c.delayTimer != nil {
		c.delayTimer.Reset(delay)
		return
	}
	c.delayTimer = time.AfterFunc(delay, func() {
		c.yielder.Yield()
		stack.GrowTo8KiB()
		c.mutex.Lock()
		c.writeInline()
	})
}

func (c *Conn) cancelDelay() {
	if c.delayedUntil != 0 {
		c.delayedUntil = 0
		c.delayTimer.Stop()
	}
}

// writeInline writes without blocking, unless another goroutine is writing. It unlocks mutex.
func (c *Conn) writeInline() {
	if c.isWriting {
		c.mutex.Unlock()
		return
	}
	c.isWriting = true
	c.write(false)
}

// runWriter continues a write on a goroutine of its own, for the caller that set isWriting.
func (c *Conn) runWriter() {
	stack.GrowTo8KiB()
	_, err := c.socket.flush(true)
	c.finishWrite(err)
	c.write(true)
}

// write writes until nothing more may be sent. The caller has set isWriting. It unlocks mutex.
func (c *Conn) write(canBlock bool) {
	for writeCount := 1; c.prepareOutput(); writeCount++ {
		output := c.output
		c.output = buffer{}
		c.mutex.Unlock()
		isComplete := false
		c.socket.reserve(len(output.bytes))
		_, err := c.stream.Write(output.bytes)
		output.release()
		if err == nil {
			isComplete, err = c.socket.flush(canBlock)
		}
		if err == nil && !canBlock && (!isComplete || writeCount == maxInlineWrites) {
			go c.runWriter()
			return
		}
		c.finishWrite(err)
	}
	c.isWriting = false
	// A close before the last probe is answered would reset the connection, and lose what is in flight.
	shouldClose := c.state == stateClosing && len(c.window.probes) == 0 && !c.split.hasMovedFlows()
	c.mutex.Unlock()
	if shouldClose {
		c.Close()
	}
}

// finishWrite locks mutex, and ends the sending side if err is not nil.
func (c *Conn) finishWrite(err error) {
	c.mutex.Lock()
	if err != nil && c.state != stateClosed {
		c.discardFrames()
		time.AfterFunc(writeFailureGrace, c.Close)
	}
}

// prepareOutput adds to output the chunks that may be written now, and reports whether it has any.
func (c *Conn) prepareOutput() bool {
	if c.state == stateClosed {
		return false
	}
	c.cancelDelay()
	if c.queue != nil {
		c.dequeueChunks(clock.ReadProcessClock())
	}
	// The hop acknowledges unasked only in a write that happens anyway.
	if len(c.output.bytes) > 0 && c.reader.receivedCount.Load()-c.reportedCount >= minAcknowledgedSize {
		c.acknowledgeInput()
	}
	if len(c.acknowledgment) > 0 {
		copy(appendChunk(&c.output, chunkHeader{frameType: frameHop, size: len(c.acknowledgment)}), c.acknowledgment)
		c.reportedCount = binary.BigEndian.Uint32(c.acknowledgment)
		c.acknowledgment = c.acknowledgment[:0]
	}
	return len(c.output.bytes) > 0
}

// acknowledgeInput makes the next write acknowledge what has arrived, unless it answers a probe.
func (c *Conn) acknowledgeInput() {
	if len(c.acknowledgment) == 0 {
		c.acknowledgment = binary.BigEndian.AppendUint32(c.acknowledgment, c.reader.receivedCount.Load())
	}
}

func (c *Conn) dequeueChunks(now clock.Instant) {
	for len(c.output.bytes) < maxWriteSize {
		budget := c.window.computeBudget(c.queue.root.tiers[classData] != nil, now)
		if c.state == stateClosing {
			// The reader may have stopped, and then no acknowledgment opens the window.
			budget.admission = admitAll
		}
		size := c.queue.dequeue(&c.output, budget, now)
		if size > 0 && c.window.recordSent(size, now) {
			c.appendProbe(now)
		}
		if c.queue.root.cost == 0 {
			c.queue = nil
			return
		}
		if size == 0 {
			c.window.limit.saturatedRounds = saturationRounds
			if now < c.window.pacedUntil {
				c.delayWrite(now, c.window.pacedUntil.Sub(now))
			} else if len(c.window.probes) == 0 {
				c.appendProbe(now)
			}
			return
		}
	}
}

func (c *Conn) appendProbe(now clock.Instant) {
	appendChunk(&c.output, chunkHeader{frameType: frameHop, size: probeSize})
	c.window.probes = append(c.window.probes, probe{offset: c.window.sent, inFlight: c.window.inFlight(), sentAt: now})
}
