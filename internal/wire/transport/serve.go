package transport

import (
	"crypto/tls"
	"errors"
	"os"

	"github.com/wirrin-logistics/holdfast/internal/eventloop"
)

// errNoInput ends a read where it would block. crypto/tls survives only a timeout, and an adopted socket has no other.
var errNoInput = os.ErrDeadlineExceeded

// Serve calls handleFrame for each frame, until it or the connection fails. It then closes the connection
// and calls handleEnd with that error. The calls do not overlap, may use ReaderBatch, and follow the rules
// of an eventloop.Task. A payload is valid during its call. Serve does not block, and is called once,
// after the last use of the peer's certificates.
func (c *Conn) Serve(priority eventloop.Priority, handleFrame func(Frame) error, handleEnd func(error)) {
	if secured, ok := c.stream.(*tls.Conn); ok {
		// This slice is the connection's own. Its certificates would be a quarter of an idle connection's objects.
		clear(secured.ConnectionState().PeerCertificates)
	}
	hasEnded := false
	readFrames := func() {
		var err error
		for err == nil {
			var frame Frame
			if frame, err = c.ReadFrame(); err == nil {
				err = handleFrame(frame)
			} else if c.socket.adopted != nil && errors.Is(err, errNoInput) {
				return
			}
		}
		hasEnded = true
		c.reader.batch.Flush()
		c.Close()
		handleEnd(err)
		c.reader.batch.Flush()
	}
	if c.socket.adopted == nil {
		go readFrames()
		return
	}
	// TLS may have read beyond the end of the handshake.
	isFirstCall := true
	c.socket.adopted.Start(priority, func() {
		if !hasEnded && (c.socket.readAdopted() || isFirstCall) {
			isFirstCall = false
			readFrames()
		}
	})
}
