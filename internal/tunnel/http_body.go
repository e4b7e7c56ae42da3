package tunnel

import (
	"bufio"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/relay"
)

// bodySize is a count of bytes, sizeChunked or sizeUntilEOF.
type bodySize int64

const (
	sizeChunked  bodySize = -1
	sizeUntilEOF bodySize = -2

	bodyBufferSize = 32 << 10
)

// bodyCopier copies one body with its encoding, chunk extensions and trailers, and reads nothing beyond its end.
// It flushes destination before each read that may block. The caller flushes the rest.
type bodyCopier struct {
	source *bufio.Reader
	// destination never fails: see discardingWriter.
	destination *bufio.Writer
	// framing is destination, unless the chunks are decoded.
	framing io.StringWriter
	buffer  []byte
}

// copyBody returns nil only at the end that size declares, so io.EOF for sizeUntilEOF. Malformed chunks give a statusError.
func copyBody(destination *bufio.Writer, source *bufio.Reader, size bodySize) error {
	copier := bodyCopier{source: source, destination: destination, framing: destination}
	switch size {
	case sizeChunked:
		return copier.copyChunks()
	case sizeUntilEOF:
		return copier.copyBytes(math.MaxInt64)
	}
	return copier.copyBytes(int64(size))
}

// decodeChunks is copyBody for a recipient that does not know the chunked coding. It drops the trailers.
func decodeChunks(destination *bufio.Writer, source *bufio.Reader) error {
	copier := bodyCopier{source: source, destination: destination, framing: io.Discard.(io.StringWriter)}
	err := copier.copyChunks()
	if relay.IsEOF(err) {
		// That recipient would take an EOF for the body's end.
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c *bodyCopier) copyBytes(remainingSize int64) error {
	if size := min(remainingSize, bodyBufferSize); size > int64(len(c.buffer)) {
		c.buffer = make([]byte, size)
	}
	for remainingSize > 0 {
		if c.source.Buffered() == 0 {
			_ = c.destination.Flush()
		}
		size, err := c.source.Read(c.buffer[:min(remainingSize, bodyBufferSize)])
		_, _ = c.destination.Write(c.buffer[:size])
		if remainingSize -= int64(size); err != nil && remainingSize > 0 {
			return err
		}
	}
	return nil
}

func (c *bodyCopier) copyChunks() error {
	for {
		line, err := c.readChunkLine()
		if err != nil {
			return err
		}
		sizeText, _, _ := strings.Cut(line, ";")
		size, err := strconv.ParseUint(strings.TrimRight(sizeText, " \t"), 16, 63)
		if err != nil {
			return newSyntaxError("chunk size=%.64q, expected a hexadecimal number", sizeText)
		}
		if _, _ = c.framing.WriteString(line + "\r\n"); size == 0 {
			return c.copyTrailers()
		}
		if err := c.copyBytes(int64(size)); err != nil {
			return err
		}
		if line, err = c.readChunkLine(); err != nil {
			return err
		} else if line != "" {
			return newSyntaxError("a chunk is longer than its size=%d", size)
		}
		_, _ = c.framing.WriteString("\r\n")
	}
}

// readChunkLine requires CRLF, because recipients disagree on where a line with a bare CR or LF ends.
func (c *bodyCopier) readChunkLine() (string, error) {
	if !hasBufferedLine(c.source) {
		_ = c.destination.Flush()
	}
	reader := lineReader{source: c.source, limit: maxHeaderSize}
	line, err := reader.readLine()
	if line = strings.TrimSuffix(line, "\r\n"); err == nil && strings.ContainsAny(line, "\r\n") {
		err = newSyntaxError("a line of size=%d in a chunked body has a bare CR or LF", len(line))
	}
	return line, err
}

func (c *bodyCopier) copyTrailers() error {
	if !hasBufferedLine(c.source) {
		_ = c.destination.Flush()
	}
	reader := lineReader{source: c.source, limit: maxHeaderSize}
	trailers, err := reader.readFields(false)
	if err == nil {
		_, _ = c.framing.WriteString(trailers.encode())
	}
	return err
}

// discardingWriter discards all data once destination has failed. So its source is still read to the end of the
// message, and a sender that writes before it reads is not blocked.
type discardingWriter struct {
	destination io.Writer
	touch       func()
	// failed is closed at the first failure.
	failed chan struct{}
	// onDiscard, if set, gets the total discarded size after each Write from then on.
	onDiscard     func(discardedSize int64)
	discardedSize int64
}

func newDiscardingWriter(destination io.Writer, touch func()) *discardingWriter {
	return &discardingWriter{destination: destination, touch: touch, failed: make(chan struct{})}
}

func (w *discardingWriter) Write(data []byte) (int, error) {
	if !isClosed(w.failed) {
		w.touch()
		if _, err := w.destination.Write(data); err == nil {
			return len(data), nil
		}
		close(w.failed)
	}
	if w.discardedSize += int64(len(data)); w.onDiscard != nil {
		w.onDiscard(w.discardedSize)
	}
	return len(data), nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// messageSource is the input of a connection. While a watch runs, only its goroutine uses the reader.
type messageSource struct {
	*bufio.Reader
	// watchEnded is closed once the last watch has set watchError, which is nil if a message has begun.
	watchEnded chan struct{}
	watchError error
}

// startWatch runs watch on a goroutine. The previous one must have ended.
func (s *messageSource) startWatch(watch func() error) {
	ended := make(chan struct{})
	s.watchEnded = ended
	go func() {
		defer close(ended)
		s.watchError = watch()
	}()
}

// watchForMessage starts a watch that ends with the next message's first byte, or with the input.
func (s *messageSource) watchForMessage() {
	s.startWatch(func() error { return awaitMessage(s.Reader) })
}

func (s *messageSource) awaitWatch() error {
	<-s.watchEnded
	return s.watchError
}
