package transport

import (
	"encoding/binary"
	"runtime"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// maxWriteSize is the size from which a write takes no more chunks.
	maxWriteSize = 256 << 10
	// maxInlineWrites bounds the time that Batch.Flush spends on one connection.
	maxInlineWrites = 4
	// minAcknowledgedSize is the least count of new bytes that a write acknowledges unasked.
	minAcknowledgedSize = 2 << 10
	// minReportedDelayUs is the least wait for the CPU that the answer to a probe reports.
	minReportedDelayUs = 1000
	// writeFailureGrace is how long ReadFrame may return what arrived before a write failed.
	writeFailureGrace = time.Second
)

// Batch collects the connections that have new frames, so that the frames of one
// read share one write. The zero value is ready. A Batch belongs to one goroutine.
type Batch struct{ conns []*Conn }

// Flush writes the new frames on the calling goroutine. It never blocks: what a
// socket does not take is left to another goroutine. A nil Batch has nothing to flush.
func (b *Batch) Flush() {
	if b == nil {
		return
	}
	for index, conn := range b.conns {
		b.conns[index] = nil
		conn.mutex.Lock()
		conn.batch = nil
		if conn.isWriting {
			conn.mutex.Unlock()
			continue
		}
		conn.isWriting = true
		conn.write(false)
	}
	b.conns = b.conns[:0]
}

// owedAcknowledgment is what the reader has asked the writer to tell the peer.
type owedAcknowledgment struct {
	// reported is the offset of the last acknowledgment.
	reported uint32
	// isDue asks for an acknowledgment even if no byte is new.
	isDue bool
	// hasProbe says that a probe arrived at probeOffset and probeArrivalUs, after it had waited probeDelayUs to be read.
	hasProbe                                  bool
	probeOffset, probeArrivalUs, probeDelayUs uint32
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
		growStack()
		c.mutex.Lock()
		if c.isWriting {
			c.mutex.Unlock()
			return
		}
		c.isWriting = true
		c.write(false)
	})
}

func (c *Conn) cancelDelay() {
	if c.delayedUntil != 0 {
		c.delayedUntil = 0
		c.delayTimer.Stop()
	}
}

// growStack makes a new goroutine's stack grow once while it is shallow.
// Otherwise it is copied several times inside each TLS write.
//
//go:noinline
func growStack() {
	var padding [5 << 10]byte
	runtime.KeepAlive(&padding)
}

// runWriter continues a write on a goroutine of its own, for the caller that set isWriting.
func (c *Conn) runWriter() {
	growStack()
	_, err := c.socket.flush(true)
	c.mutex.Lock()
	if err != nil {
		c.failWrite()
	}
	c.write(true)
}

// write writes until nothing more may be sent. The caller has set isWriting and locked mutex, which write unlocks.
func (c *Conn) write(canBlock bool) {
	for writeCount := 1; ; writeCount++ {
		output := c.takeOutput()
		if output == nil {
			break
		}
		c.mutex.Unlock()
		isComplete := false
		c.socket.reserve(output.size())
		_, err := c.stream.Write(output.bytes)
		output.release()
		if err == nil {
			isComplete, err = c.socket.flush(canBlock)
		}
		if err == nil && !canBlock && (!isComplete || writeCount == maxInlineWrites) {
			go c.runWriter()
			return
		}
		c.mutex.Lock()
		if err != nil {
			c.failWrite()
		}
	}
	c.isWriting = false
	// A close before the last probe is answered would reset the connection, and lose what is in flight.
	shouldClose := c.state == stateClosing && len(c.window.probes) == 0
	c.mutex.Unlock()
	if shouldClose {
		c.Close()
	}
}

func (c *Conn) failWrite() {
	if c.state != stateClosed {
		c.discardFrames()
		time.AfterFunc(writeFailureGrace, c.Close)
	}
}

// takeOutput returns the chunks that may be written now, or nil.
func (c *Conn) takeOutput() *buffer {
	if c.state == stateClosed {
		return nil
	}
	c.cancelDelay()
	if c.queue != nil {
		c.dequeueChunks(clock.ReadProcessClock())
	}
	c.appendAcknowledgment()
	output := c.output
	c.output = nil
	return output
}

func (c *Conn) dequeueChunks(now clock.Instant) {
	for c.queue != nil && c.output.size() < maxWriteSize {
		budget, canSend := c.window.computeBudget(c.queue.root.tiers[classData] != nil, now)
		if c.state == stateClosing {
			// The reader may have stopped, and then no acknowledgment opens the window.
			canSend = true
			budget.isExpeditedOnly = false
		}
		size := 0
		if canSend {
			size = c.queue.dequeue(&c.output, budget, now)
		}
		c.releaseEmptyQueue()
		if size > 0 {
			c.recordChunk(size, now)
		} else if c.queue != nil {
			c.window.limit.recordBlocked()
			if c.window.isPaced(now) {
				c.delayWrite(now, c.window.pacedUntil.Sub(now))
			} else if len(c.window.probes) == 0 {
				c.appendProbe(now)
			}
			return
		}
	}
}

// recordChunk counts the last chunk of output, and reports whether it appended a probe.
func (c *Conn) recordChunk(size int, now clock.Instant) (hasProbe bool) {
	if hasProbe = c.window.recordSent(size, now); hasProbe {
		c.appendProbe(now)
	}
	return hasProbe
}

func (c *Conn) appendProbe(now clock.Instant) {
	appendChunk(&c.output, chunkHeader{frameType: frameHop, size: probeSize})
	c.window.recordProbe(now)
}

// appendAcknowledgment answers a probe. Otherwise it acknowledges only in a write that happens anyway.
func (c *Conn) appendAcknowledgment() {
	owed := &c.owed
	received := c.reader.receivedCount.Load()
	switch {
	case owed.hasProbe:
		size := timedAcknowledgmentSize
		if owed.probeDelayUs >= minReportedDelayUs {
			size = lateAcknowledgmentSize
		}
		payload := appendChunk(&c.output, chunkHeader{frameType: frameHop, size: size})
		binary.BigEndian.PutUint32(payload, owed.probeOffset)
		binary.BigEndian.PutUint32(payload[4:], owed.probeArrivalUs)
		if size == lateAcknowledgmentSize {
			binary.BigEndian.PutUint32(payload[timedAcknowledgmentSize:], owed.probeDelayUs)
		}
		*owed = owedAcknowledgment{reported: owed.probeOffset}
	case owed.isDue || c.output != nil && received-owed.reported >= minAcknowledgedSize:
		binary.BigEndian.PutUint32(appendChunk(&c.output, chunkHeader{frameType: frameHop, size: acknowledgmentSize}), received)
		*owed = owedAcknowledgment{reported: received}
	}
}
