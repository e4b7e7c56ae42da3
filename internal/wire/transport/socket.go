package transport

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	// A read takes four times as much as the last one, within these bounds.
	minReadSize = 8 << 10
	maxReadSize = 256 << 10
	// maxRawReadCount is how many reads may follow each other without a wait, or an ordinary system call.
	maxRawReadCount = 4
	// maxUnflushedSize is above any one write. Only TLS's answers to a peer's key updates can reach it.
	maxUnflushedSize = 4 * maxWriteSize
	// maxTransferredSize is below the 362 GiB that RFC 8446, section 5.5, allows for one key of AES-GCM. A link is replaced at half of it.
	maxTransferredSize = 256 << 30
)

var errKeyUsage = fmt.Errorf("the connection needs new TLS keys after limit=%d bytes", int64(maxTransferredSize))

// tryWriter is a connection that can write without blocking. TryWrite returns the count of bytes that it took.
type tryWriter interface {
	TryWrite(data []byte) (int, error)
}

// socket lies beneath TLS. Only there can it be seen that a read is about to
// block, and only there can a write stop halfway, or hold several records.
type socket struct {
	net.Conn
	// isServer makes reads fail after maxTransferredSize, because crypto/tls never starts a key update.
	// A client must not end the connection itself: a router takes that for the exit of a host.
	isServer bool
	// isInHandshake makes each read extend the deadline. roundTrip is the time from writtenAt, the first write, to the next read.
	isInHandshake bool
	writtenAt     clock.Instant
	roundTrip     time.Duration
	// handshakeSize counts the bytes that the handshake has read.
	handshakeSize int
	// beforeClose, if set, runs in each Close.
	beforeClose func()

	// owner is nil until NewConn. Until then every call goes straight to Conn.
	owner *Conn
	// raw is nil unless Conn is a TCP socket that supports non-blocking calls. tryWriter may then take its place.
	raw       syscall.RawConn
	tryWriter tryWriter
	// receivedAt is the clock.Instant of the last read.
	receivedAt atomic.Int64
	// transferredSize counts the bytes of both directions.
	transferredSize atomic.Int64

	// input is what the last raw read returned and TLS has not taken. It had readSize bytes, or failed with readError.
	input     buffer
	readSize  int
	readError error
	// readCount counts the reads since the socket was last empty.
	readCount int
	// hasMoreInput says that the last read without raw filled the small buffer of TLS.
	hasMoreInput bool
	// slots is nil unless Conn.UseReadSlots was called. hasSlot says that the reader holds one.
	slots   ReadSlots
	hasSlot atomic.Bool
	// slotFrameCount counts the frames that the reader has handled with that slot.
	slotFrameCount uint8

	// mutex guards unflushed, because TLS also writes from its Read, which then waits for a blocked flush. It is a leaf in every lock order.
	mutex     sync.Mutex
	unflushed buffer
}

func (s *socket) attach(owner *Conn) {
	s.owner = owner
	s.receivedAt.Store(int64(clock.ReadProcessClock()))
	s.tryWriter, _ = s.Conn.(tryWriter)
	if tcp, isTCP := s.Conn.(*net.TCPConn); isTCP && runtime.GOOS != "windows" {
		// The only error is that of a nil connection.
		s.raw, _ = tcp.SyscallConn()
		selectCongestionControl(s.raw)
	}
}

// preferLatency follows attach. Loopback loses no packet, so there a short timeout could only expire falsely.
func (s *socket) preferLatency() {
	if s.raw == nil {
		return
	}
	if peer, _ := s.RemoteAddr().(*net.TCPAddr); peer != nil && !peer.IP.IsLoopback() {
		shortenRetransmissionTimeout(s.raw)
	}
}

func (s *socket) readHandshake(output []byte) (int, error) {
	if s.handshakeSize == maxHandshakeSize {
		return 0, errHandshakeTooLarge
	}
	size, err := s.Conn.Read(output[:min(len(output), maxHandshakeSize-s.handshakeSize)])
	if size > 0 {
		s.handshakeSize += size
		if s.writtenAt != 0 && s.roundTrip == 0 {
			s.roundTrip = clock.ReadProcessClock().Sub(s.writtenAt)
		}
		// A failure also fails the next read.
		_ = s.SetDeadline(time.Now().Add(HandshakeTimeout))
	}
	return size, err
}

func (s *socket) Read(output []byte) (size int, err error) {
	if s.isInHandshake {
		return s.readHandshake(output)
	}
	// Every protocol has flow control, so a server that only sends reads too.
	if s.isServer && s.transferredSize.Load() >= maxTransferredSize {
		return 0, errKeyUsage
	}
	if s.owner == nil {
		size, err = s.Conn.Read(output)
		s.transferredSize.Add(int64(size))
		return size, err
	}
	if len(s.input.bytes) == 0 {
		s.owner.prepareRead()
		if s.releaseSlot(); s.raw == nil {
			size, err = s.Conn.Read(output)
			s.hasMoreInput = size == len(output)
			s.recordReceipt(size)
			s.acquireSlot()
			return size, err
		}
		if err := s.raw.Read(s.readInput); err != nil || s.readError != nil {
			return 0, cmp.Or(err, s.readError)
		}
		s.acquireSlot()
	}
	size = copy(output, s.input.bytes)
	s.input.consume(size)
	return size, nil
}

// readInput takes what the socket holds, where crypto/tls would take one record. It keeps no buffer for a wait.
func (s *socket) readInput(fileDescriptor uintptr) (isDone bool) {
	s.input.reserve(min(max(4*s.readSize, minReadSize), maxReadSize))
	read := ReadSocket
	if s.readCount >= maxRawReadCount {
		// This reader may never block. An ordinary call wakes the runtime's monitor thread, which then polls the other sockets.
		read = readOrdinarily
	}
	size, err := read(int(fileDescriptor), s.input.bytes[:cap(s.input.bytes)])
	if size > 0 {
		s.input.extend(size)
		s.readSize = size
		s.readCount++
		s.recordReceipt(size)
		return true
	}
	s.input.release()
	switch {
	case errors.Is(err, syscall.EAGAIN):
		s.readCount = 0
		return false
	case errors.Is(err, syscall.EINTR):
		return s.readInput(fileDescriptor)
	}
	s.readError = cmp.Or(os.NewSyscallError("read", err), io.EOF)
	return true
}

func (s *socket) lastReceived() clock.Instant { return clock.Instant(s.receivedAt.Load()) }

func (s *socket) recordReceipt(size int) {
	if size > 0 {
		s.transferredSize.Add(int64(size))
		s.receivedAt.Store(int64(clock.ReadProcessClock()))
	}
}

// Write only collects data for flush, once the socket has an owner.
func (s *socket) Write(data []byte) (int, error) {
	if s.owner == nil {
		if s.isInHandshake && s.writtenAt == 0 {
			s.writtenAt = clock.ReadProcessClock()
		}
		if !s.isInHandshake {
			s.transferredSize.Add(int64(len(data)))
		}
		return s.Conn.Write(data)
	}
	if !s.mutex.TryLock() {
		// This is the reader, and the flush that it waits for ends only if the peer reads.
		s.releaseSlot()
		s.mutex.Lock()
	}
	defer s.mutex.Unlock()
	if size := len(s.unflushed.bytes); size > maxUnflushedSize {
		return 0, fmt.Errorf("%w: unflushed_size=%d limit=%d", ErrQueueFull, size, maxUnflushedSize)
	}
	return copy(s.unflushed.extend(len(data)), data), nil
}

// reserve makes room for the records of size bytes, so that they are copied once.
func (s *socket) reserve(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unflushed.reserve(size + size/64 + 64)
}

// flush writes what Write has collected. Unless canBlock, it may leave a remainder, and any error, to the next flush.
func (s *socket) flush(canBlock bool) (isComplete bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size := 0
	switch {
	case len(s.unflushed.bytes) == 0:
	case canBlock:
		size, err = s.Conn.Write(s.unflushed.bytes)
	case s.raw != nil:
		_ = s.raw.Write(s.writeUnflushed)
	case s.tryWriter != nil:
		size, err = s.tryWriter.TryWrite(s.unflushed.bytes)
	}
	s.recordWrite(size)
	return len(s.unflushed.bytes) == 0, err
}

func (s *socket) writeUnflushed(fileDescriptor uintptr) (isDone bool) {
	if size, err := WriteSocket(int(fileDescriptor), s.unflushed.bytes); err == nil {
		s.recordWrite(size)
	}
	return true
}

func (s *socket) recordWrite(size int) {
	s.transferredSize.Add(int64(size))
	s.unflushed.consume(size)
}

// Close sends no alert if Conn is itself a TLS connection.
func (s *socket) Close() error {
	if s.beforeClose != nil {
		s.beforeClose()
	}
	return unwrapTLS(s.Conn).Close()
}

// unwrapTLS returns the socket beneath a connection through an HTTPS proxy, or conn itself.
func unwrapTLS(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}
