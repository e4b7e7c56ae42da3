package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
)

// A frame is a 4-byte big-endian payload length, a type and the payload. Peers need
// no scheduler, because each lane has a connection of its own.
const (
	headerSize     = 5
	frameMessage   = 1
	frameKeepalive = 2

	// maxFrameSize admits a whole uncommitted log. It applies only to authenticated members.
	maxFrameSize = 256 << 20
	// maxQueueSize is the backlog at which a connection is closed.
	maxQueueSize = 128 << 20
	// maxRetainedSize bounds the read buffer that is kept for the next frame.
	maxRetainedSize = 1 << 20
)

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// AppendMessage appends the frame of message to buffer.
func AppendMessage(buffer []byte, message marshaler) ([]byte, error) {
	size := message.SizeVT()
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(size)), frameMessage)
	buffer = append(buffer, make([]byte, size)...)
	_, err := message.MarshalToSizedBufferVT(buffer[len(buffer)-size:])
	return buffer, err
}

// frameConn is a FIFO of frames. Sending never blocks and is safe for concurrent use.
type frameConn struct {
	secured *tls.Conn
	// payload belongs to the goroutine that calls readFrame.
	payload bytes.Buffer

	// mutex is a leaf in every lock order.
	mutex sync.Mutex
	// queue holds frames whose sizes add up to queueSize.
	queue     net.Buffers
	queueSize int
	isWriting bool
	isClosed  bool
}

// readFrame returns a payload that is valid until the next call.
func (c *frameConn) readFrame(maxSize int64) ([]byte, error) {
	if c.payload.Reset(); c.payload.Cap() > maxRetainedSize {
		c.payload = bytes.Buffer{}
	}
	var header [headerSize]byte
	if _, err := io.ReadFull(c.secured, header[:]); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if size > maxSize {
		return nil, fmt.Errorf("frame is too large: size=%d limit=%d", size, maxSize)
	}
	c.payload.Grow(int(size))
	payload := c.payload.AvailableBuffer()[:size]
	_, err := io.ReadFull(c.secured, payload)
	return payload, err
}

// sendMessage closes the connection on an error, so that no message is lost unnoticed.
func (c *frameConn) sendMessage(message marshaler) error {
	frame, err := AppendMessage(nil, message)
	if err == nil {
		err = c.enqueue(frame)
	}
	if err != nil {
		c.close()
	}
	return err
}

func (c *frameConn) sendKeepalive() error { return c.enqueue([]byte{0, 0, 0, 0, frameKeepalive}) }

func (c *frameConn) enqueue(frame []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	if c.queueSize >= maxQueueSize {
		return fmt.Errorf("send queue is full: size=%d limit=%d", c.queueSize, maxQueueSize)
	}
	// Small frames share a write.
	if last := len(c.queue) - 1; last >= 0 && len(c.queue[last])+len(frame) <= maxRetainedSize {
		c.queue[last] = append(c.queue[last], frame...)
	} else {
		c.queue = append(c.queue, frame)
	}
	c.queueSize += len(frame)
	if !c.isWriting {
		c.isWriting = true
		go c.writeQueue()
	}
	return nil
}

func (c *frameConn) writeQueue() {
	for {
		c.mutex.Lock()
		frames := c.queue
		c.queue = nil
		c.queueSize = 0
		c.isWriting = frames != nil
		c.mutex.Unlock()
		if frames == nil {
			return
		}
		if _, err := frames.WriteTo(c.secured); err != nil {
			c.close()
		}
	}
}

// close sends no TLS alert, which could block on a silent peer.
func (c *frameConn) close() {
	c.mutex.Lock()
	c.isClosed = true
	c.queue = nil
	c.mutex.Unlock()
	_ = c.secured.NetConn().Close()
}
