package wire

import (
	"crypto/tls"
	"net"
	"time"
)

// untilNextRead is the maxDelay of a frame that the reader's goroutine writes.
const untilNextRead = time.Duration(-1)

// ReplyListener enables the fast path of Conn.SendReply on the connections that it accepts.
type ReplyListener struct{ net.Listener }

// Accept implements net.Listener.
func (l ReplyListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := &replySocket{Conn: accepted}
	socket.reader.attach(accepted)
	return socket, nil
}

// replySocket lies beneath TLS, because only there can it be seen that no received request is left.
type replySocket struct {
	net.Conn
	// owner is nil until NewConn. Read is then called only by its ReadFrame.
	owner  *Conn
	reader socketReader
}

func (s *replySocket) Read(buffer []byte) (int, error) {
	if s.owner != nil && !s.reader.hasUnread() {
		s.owner.readCount++
		s.owner.FlushReplies()
	}
	return s.reader.read(s.Conn, buffer)
}

// attachReplySocket does nothing unless transport comes from a ReplyListener.
func (c *Conn) attachReplySocket() {
	transport := c.transport
	if secured, ok := transport.(*tls.Conn); ok {
		transport = secured.NetConn()
	}
	if socket, ok := transport.(*replySocket); ok {
		socket.owner, c.writesReplies, c.readCount = c, true, 1
	}
}

// SendReply is SendMessage for the goroutine that calls ReadFrame. On a
// connection from a ReplyListener, ReadFrame writes the replies itself before
// it reads the socket again, so the requests of one read share one write and
// start no goroutine. A peer that does not read then blocks ReadFrame.
func (c *Conn) SendReply(message Message) error {
	if !c.writesReplies {
		return c.SendMessage(message)
	}
	c.hasReplies = true
	return c.queueMessage(untilNextRead, message)
}

// ReadCount is for the goroutine that calls ReadFrame, and is positive after
// the first frame. Two frames have the same count only if both had arrived
// before ReadFrame returned the first.
func (c *Conn) ReadCount() uint64 { return c.readCount }

// FlushReplies writes what SendReply has queued. The reader's goroutine calls it before slow work.
func (c *Conn) FlushReplies() {
	if !c.hasReplies {
		return
	}
	c.hasReplies = false
	c.mutex.Lock()
	batch := c.queue
	if c.flushing || batch == nil {
		c.mutex.Unlock()
		return
	}
	c.queue, c.flushing = nil, true
	c.mutex.Unlock()
	c.writeBatch(batch)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Other senders relied on flushing during the write.
	if c.flushing = c.queue != nil || c.draining; c.flushing {
		go c.flushQueue()
	}
}
