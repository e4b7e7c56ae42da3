package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// A read takes four times as much as the last one, within these bounds.
	minReadSize = 8 << 10
	maxReadSize = 256 << 10
	// maxUnflushedSize is above any one write. Only TLS's answers to a peer's key updates can reach it.
	maxUnflushedSize = 4 * maxWriteSize
)

// tryWriter is a connection that can write without blocking. TryWrite returns the count of bytes that it took.
type tryWriter interface {
	TryWrite(data []byte) (int, error)
}

// socket lies beneath TLS. Only there can it be seen that a read is about to
// block, and only there can a write stop halfway, or hold several records.
type socket struct {
	net.Conn
	handshake handshakeProgress
	// owner is nil until NewConn. Until then every call goes straight to Conn.
	owner *Conn
	// descriptor is nil unless Conn is a socket in Go's poller that supports non-blocking calls.
	descriptor *descriptor
	// writer is nil if every write may block.
	writer tryWriter
	// receivedAt is the clock.Instant of the last read.
	receivedAt atomic.Int64
	// transferredSize counts the bytes of both directions.
	transferredSize atomic.Int64

	// input holds unread, which the last read returned and TLS has not taken.
	input  *buffer
	unread []byte
	// readSize is the capacity for the next read.
	readSize int
	// hasMoreInput says that the last read without descriptor filled the small buffer of TLS.
	hasMoreInput bool

	// mutex guards unflushed, because TLS also writes from its Read. It is a leaf in every lock order.
	mutex     sync.Mutex
	unflushed *buffer
	// flushing is what flush has taken from unflushed, of which it has written flushedSize bytes.
	flushing    *buffer
	flushedSize int
}

func (s *socket) attach(owner *Conn) {
	s.owner = owner
	s.readSize = minReadSize
	s.receivedAt.Store(int64(clock.ReadProcessClock()))
	if s.descriptor = newDescriptor(s.Conn); s.descriptor != nil {
		s.writer = s.descriptor
		selectCongestionControl(s.descriptor.raw)
	} else {
		s.writer, _ = s.Conn.(tryWriter)
	}
}

func (s *socket) Read(output []byte) (int, error) {
	if s.owner == nil {
		size, err := s.Conn.Read(output)
		s.handshake.recordRead(s.Conn, size)
		return size, err
	}
	if len(s.unread) == 0 {
		s.owner.prepareRead()
		if s.descriptor == nil {
			size, err := s.Conn.Read(output)
			if s.hasMoreInput = size == len(output); size > 0 {
				s.recordReceipt(size)
			}
			return size, err
		}
		input, err := s.descriptor.read(s.readSize)
		if err != nil {
			return 0, err
		}
		s.storeInput(input)
	}
	size := copy(output, s.unread)
	if s.unread = s.unread[size:]; len(s.unread) == 0 {
		s.input.release()
		s.input = nil
		s.unread = nil
	}
	return size, nil
}

func (s *socket) storeInput(input *buffer) {
	s.input = input
	s.unread = input.bytes
	s.readSize = min(max(4*input.size(), minReadSize), maxReadSize)
	s.recordReceipt(input.size())
}

func (s *socket) recordReceipt(size int) {
	s.transferredSize.Add(int64(size))
	s.receivedAt.Store(int64(clock.ReadProcessClock()))
}

// Write only collects data for flush, once the socket has an owner.
func (s *socket) Write(data []byte) (int, error) {
	if s.owner == nil {
		s.handshake.recordWrite()
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if size := s.unflushed.size(); size > maxUnflushedSize {
		return 0, fmt.Errorf("%w: unflushed_size=%d limit=%d", ErrQueueFull, size, maxUnflushedSize)
	}
	return copy(extendBuffer(&s.unflushed, len(data)), data), nil
}

// reserve makes room for the records of size bytes, so that they are copied once.
func (s *socket) reserve(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unflushed == nil {
		s.unflushed = newBuffer(size + size/64 + 64)
	}
}

// flush continues an incomplete flush, or else writes what Write has collected.
// One goroutine at a time calls it.
func (s *socket) flush(canBlock bool) (isComplete bool, err error) {
	if s.flushing == nil {
		s.mutex.Lock()
		s.flushing = s.unflushed
		s.unflushed = nil
		s.mutex.Unlock()
		if s.flushing == nil {
			return true, nil
		}
	}
	size := 0
	if remainder := s.flushing.bytes[s.flushedSize:]; canBlock {
		size, err = s.Conn.Write(remainder)
	} else if s.writer != nil {
		size, err = s.writer.TryWrite(remainder)
	}
	if s.flushedSize += size; err == nil && s.flushedSize < s.flushing.size() {
		return false, nil
	}
	s.transferredSize.Add(int64(s.flushedSize))
	s.flushing.release()
	s.flushing = nil
	s.flushedSize = 0
	return true, err
}

// Close sends no alert if Conn is itself a TLS connection.
func (s *socket) Close() error {
	if secured, ok := s.Conn.(*tls.Conn); ok {
		return secured.NetConn().Close()
	}
	return s.Conn.Close()
}

func (s *socket) readKernelState() (kernelState, bool) {
	if s.descriptor == nil {
		return kernelState{}, false
	}
	return readKernelState(s.descriptor.raw)
}
