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
	// owner is set by the first SendReply, and belongs to the reader's goroutine.
	owner  *Conn
	reader socketReader
}

func (s *replySocket) Read(buffer []byte) (int, error) {
	if s.owner != nil && !s.reader.hasUnread() {
		s.owner.FlushReplies()
	}
	return s.reader.read(s.Conn, buffer)
}

func findReplySocket(transport net.Conn) *replySocket {
	if secured, ok := transport.(*tls.Conn); ok {
		transport = secured.NetConn()
	}
	socket, _ := transport.(*replySocket)
	return socket
}

// SendReply is SendMessage for the goroutine that calls ReadFrame. On a
// connection from a ReplyListener, ReadFrame writes the replies itself before
// it reads the socket again, so the requests of one read share one write and
// start no goroutine. A peer that does not read then blocks ReadFrame.
func (c *Conn) SendReply(message Message) error {
	if !c.writesReplies {
		socket := findReplySocket(c.transport)
		if socket == nil {
			return c.SendMessage(message)
		}
		socket.owner, c.writesReplies = c, true
	}
	c.hasReplies = true
	return c.queueMessage(untilNextRead, message)
}

// HasReplies reports whether the socket was not read since the last SendReply.
// The current frame had then arrived before that reply was queued.
func (c *Conn) HasReplies() bool { return c.hasReplies }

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
