// Package workload is a TCP server and the clients that measure a path to it:
// bulk transfers, echoes and connects. Every received byte is verified.
package workload

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
)

// Mode is the first byte that a client sends, and selects the server's behavior.
type Mode byte

// The server's behaviors.
const (
	// ModeEcho returns what it receives.
	ModeEcho Mode = 'e'
	// ModeReply returns one message, and closes.
	ModeReply Mode = 'r'
	// ModeDownload sends the pattern without end.
	ModeDownload Mode = 'd'
	// ModeUpload reads a 4-byte transfer ID, and then verifies and counts the pattern.
	ModeUpload Mode = 'u'
	// ModeDiscard reads and ignores everything.
	ModeDiscard Mode = 'x'
	// ModeStall never reads again.
	ModeStall Mode = 's'
)

// chunkBytes is the size of a bulk read or write.
const chunkBytes = 128 << 10

// patternBytes is prime, so that a lost or repeated block of any usual size shifts the pattern.
const patternBytes = 1_000_003

// ErrCorrupt reports bytes that the peer did not send. It invalidates a measurement.
var ErrCorrupt = errors.New("received data differs from the sent data")

// loadPattern returns one period of the pattern, followed by its first chunk.
var loadPattern = sync.OnceValue(func() []byte {
	pattern := make([]byte, patternBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern)
	return append(pattern, pattern[:chunkBytes]...)
})

// DialFunc opens a connection to a Server over the path that is measured.
type DialFunc func(context.Context) (net.Conn, error)

// Server serves every Mode. Its zero value is ready.
type Server struct {
	lastUploadID atomic.Uint32
	// uploads maps an upload's ID to its *transfer.
	uploads sync.Map
}

// Serve accepts connections until ctx ends, and then closes them and listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			go s.serveConnection(ctx, conn)
		}
	}
}

func (s *Server) serveConnection(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { abortConnection(conn) })()
	var mode Mode
	if binary.Read(conn, binary.BigEndian, &mode) != nil {
		return
	}
	switch mode {
	case ModeEcho:
		// The wrappers hide splice, which holds a pipe for each idle connection.
		_, _ = io.CopyBuffer(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}, make([]byte, 1024))
	case ModeReply:
		var message [messageBytes]byte
		if _, err := io.ReadFull(conn, message[:]); err == nil {
			_, _ = conn.Write(message[:])
		}
	case ModeDownload:
		_ = SendPattern(conn)
	case ModeUpload:
		var id uint32
		if binary.Read(conn, binary.BigEndian, &id) != nil {
			return
		}
		if upload, isKnown := s.uploads.LoadAndDelete(id); isKnown {
			upload.(*transfer).receivePattern(conn)
		}
	case ModeDiscard:
		_, _ = io.Copy(io.Discard, conn)
	case ModeStall:
		<-ctx.Done()
	}
}

// SendPattern writes until writer fails.
func SendPattern(writer io.Writer) error {
	for offset := 0; ; offset = (offset + chunkBytes) % patternBytes {
		if _, err := writer.Write(loadPattern()[offset : offset+chunkBytes]); err != nil {
			return err
		}
	}
}

// transfer is the receiver's record of one bulk stream.
type transfer struct {
	receivedBytes atomic.Int64
	// failure is the first error at either end.
	failure atomic.Pointer[error]
}

func (t *transfer) recordFailure(err error) { t.failure.CompareAndSwap(nil, &err) }

func (t *transfer) receivePattern(reader io.Reader) {
	buffer := make([]byte, chunkBytes)
	for {
		byteCount, err := reader.Read(buffer)
		offset := t.receivedBytes.Load()
		if !bytes.Equal(buffer[:byteCount], loadPattern()[offset%patternBytes:][:byteCount]) {
			err = fmt.Errorf("%w: offset=%d length=%d", ErrCorrupt, offset, byteCount)
		}
		if err != nil {
			t.recordFailure(err)
			return
		}
		t.receivedBytes.Add(int64(byteCount))
	}
}

// abortConnection closes with a reset, so that unsent data does not occupy the path afterwards.
func abortConnection(conn net.Conn) {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		_ = tcp.SetLinger(0)
	}
	conn.Close()
}
