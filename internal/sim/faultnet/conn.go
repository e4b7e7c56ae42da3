package faultnet

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// A dialer first sends preambleMagic and its NodeID. Each write then travels
// as a 4-byte length, the 8-byte time on the writer's clock and the data.
const (
	preambleMagic = "faultnt1"
	headerSize    = 12
	unknownPeer   = -1
)

// maxPlainSleep is the longest wait that Close and new deadlines do not interrupt.
const maxPlainSleep = 50 * time.Millisecond

var (
	expiredDeadline = time.Unix(1, 0)
	frameBuffers    = sync.Pool{New: func() any { return new([]byte) }}
)

type conn struct {
	network *Network
	socket  *net.TCPConn
	raw     syscall.RawConn
	created time.Duration
	// peer is a NodeID, or unknownPeer until the preamble has been read.
	peer atomic.Int64
	// line is nil unless this end is behind a Line that the connection crosses.
	line atomic.Pointer[Line]
	// lastWrite tells whether a restarted peer has had a packet to answer with RST.
	lastWrite                   atomic.Int64
	readDeadline, writeDeadline atomic.Int64
	closed                      atomic.Bool
	// changed is closed and cleared to wake the calls that wait in sleepUntil.
	changed atomic.Pointer[chan struct{}]
	// previous and next are guarded by Network.mutex.
	previous, next *conn

	readMutex sync.Mutex
	reader    reader

	writeMutex sync.Mutex
	writeView  view
	writeTurn  turn
	// unsent is the rest of a frame whose write timed out.
	unsent []byte
}

// view caches what a phase means for one connection.
type view struct {
	phase   *phase
	peer    int64
	inbound path
	paused  bool
	// silence is the death of either end since the connection was created.
	silence *Fault
}

func newConn(network *Network, socket *net.TCPConn, peer int64) *conn {
	result := &conn{network: network, socket: socket, created: network.fabric.now()}
	// The only error is that of a nil socket.
	result.raw, _ = socket.SyscallConn()
	result.reader = reader{random: network.newRandom(), clockOffset: history.Forever, due: result.created}
	result.peer.Store(unknownPeer)
	if peer != unknownPeer {
		result.setPeer(NodeID(peer))
	}
	result.lastWrite.Store(int64(result.created))
	result.readDeadline.Store(int64(history.Forever))
	result.writeDeadline.Store(int64(history.Forever))
	return result
}

func (c *conn) refreshView(cached *view, now time.Duration) {
	fabric, local, peer := c.network.fabric, c.network.id, c.peer.Load()
	current := fabric.getPhase(now)
	if cached.phase == current && cached.peer == peer {
		return
	}
	*cached = view{phase: current, peer: peer, silence: c.findSilence(current, now)}
	_, cached.paused = current.getPauseEnd(local)
	if peer != unknownPeer {
		cached.inbound = fabric.getPath(current, NodeID(peer), local)
	}
}

// findSilence returns a Silence of either end that began between the
// connection's creation and limit. A peer whose clock is ahead may restart and
// connect just before this process sees its Silence end.
func (c *conn) findSilence(current *phase, limit time.Duration) *Fault {
	silence := current.findSilence(c.network.id, c.created, limit)
	if peer := c.peer.Load(); silence == nil && peer != unknownPeer {
		silence = current.findSilence(NodeID(peer), c.created+c.network.fabric.options.Skew, limit)
	}
	return silence
}

// findImminentSilence explains a socket error by a Silence that has begun on the peer's clock.
func (c *conn) findImminentSilence() *Fault {
	fabric := c.network.fabric
	now := fabric.now()
	return c.findSilence(fabric.getPhase(now), now+fabric.options.Skew)
}

// sleepUntil returns nil at until or after a spurious wake-up, so callers loop.
func (c *conn) sleepUntil(until time.Duration, deadline *atomic.Int64) error {
	now := c.network.fabric.now()
	var changed *chan struct{}
	for changed == nil && until-now > maxPlainSleep {
		c.changed.CompareAndSwap(nil, new(make(chan struct{})))
		changed = c.changed.Load()
	}
	if err := c.checkUsable(now, deadline); err != nil {
		return err
	}
	duration := min(until, time.Duration(deadline.Load())) - now
	if changed == nil {
		time.Sleep(duration)
		return nil
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-*changed:
	}
	return nil
}

func (c *conn) checkUsable(now time.Duration, deadline *atomic.Int64) error {
	if c.closed.Load() || c.network.killed.Load() {
		return net.ErrClosed
	}
	if now >= time.Duration(deadline.Load()) {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *conn) wakeSleepers() {
	if changed := c.changed.Swap(nil); changed != nil {
		close(*changed)
	}
}

func (c *conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.network.fabric.writeCount.Add(1)
	line := c.line.Load()
	if line == nil {
		return c.writeToPath(data)
	}
	writtenBytes := 0
	for writtenBytes < len(data) {
		byteCount, err := c.waitForTurn(line, line.upstream, &c.writeTurn, len(data)-writtenBytes, &c.writeDeadline)
		if err == nil {
			byteCount, err = c.writeToPath(data[writtenBytes:][:byteCount])
		}
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func (c *conn) writeToPath(data []byte) (int, error) {
	now := c.network.fabric.now()
	for c.refreshView(&c.writeView, now); c.writeView.paused; c.refreshView(&c.writeView, now) {
		if err := c.sleepUntil(c.writeView.phase.until, &c.writeDeadline); err != nil {
			return 0, err
		}
		now = c.network.fabric.now()
	}
	if err := c.checkUsable(now, &c.writeDeadline); err != nil || len(data) == 0 {
		return 0, err
	}
	c.lastWrite.Store(int64(now))
	silence := c.writeView.silence
	if silence == nil {
		count, err := c.writeFrame(data, now)
		if err == nil {
			return count, nil
		}
		if c.closed.Load() {
			return count, net.ErrClosed
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		if silence = c.findImminentSilence(); silence == nil {
			return count, err
		}
	}
	c.wakeSleepers()
	if now >= silence.End {
		return 0, syscall.ECONNRESET
	}
	return len(data), nil
}

// writeFrame counts data as written once any of its frame is, because the
// reader cannot skip a partial frame. The next write sends the rest.
func (c *conn) writeFrame(data []byte, now time.Duration) (int, error) {
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	frame := appendFrame(append((*buffer)[:0], c.unsent...), data, now)
	*buffer = frame
	count, err := c.socket.Write(frame)
	if count <= len(c.unsent) {
		c.unsent = c.unsent[count:]
		return 0, err
	}
	c.unsent = append([]byte(nil), frame[count:]...)
	return len(data), err
}

func appendFrame(buffer, data []byte, now time.Duration) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(data)))
	return append(binary.BigEndian.AppendUint64(buffer, uint64(now)), data...)
}

// TryWrite takes all of data or none, and never blocks. It takes none whenever
// a fault, a line or an error is involved, and leaves those to Write.
func (c *conn) TryWrite(data []byte) (int, error) {
	if len(data) == 0 || c.line.Load() != nil || !c.writeMutex.TryLock() {
		return 0, nil
	}
	now := c.network.fabric.now()
	c.refreshView(&c.writeView, now)
	if c.writeView.paused || c.writeView.silence != nil || len(c.unsent) > 0 || c.closed.Load() || c.network.killed.Load() {
		c.writeMutex.Unlock()
		return 0, nil
	}
	buffer := frameBuffers.Get().(*[]byte)
	*buffer = appendFrame((*buffer)[:0], data, now)
	count := c.tryWriteSocket(*buffer)
	finish := func() {
		frameBuffers.Put(buffer)
		c.writeMutex.Unlock()
	}
	if count <= 0 {
		finish()
		return 0, nil
	}
	c.network.fabric.writeCount.Add(1)
	c.lastWrite.Store(int64(now))
	if count == len(*buffer) {
		finish()
		return len(data), nil
	}
	go func() {
		defer finish()
		restCount, _ := c.socket.Write((*buffer)[count:])
		c.unsent = append([]byte(nil), (*buffer)[count+restCount:]...)
	}()
	return len(data), nil
}

// tryWriteSocket returns the count of bytes that the socket took without blocking, which is not positive after an error.
func (c *conn) tryWriteSocket(frame []byte) int {
	count := 0
	_ = c.raw.Write(func(descriptor uintptr) bool {
		count, _ = transport.WriteSocket(int(descriptor), frame)
		return true
	})
	return count
}

func (c *conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	c.network.removeConn(c)
	c.wakeSleepers()
	// The deadline ends pending calls even if the socket stays open.
	_ = c.socket.SetDeadline(expiredDeadline)
	return c.network.closeSocket(c.socket)
}

func (c *conn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.setDeadline(deadline, &c.readDeadline, c.socket.SetReadDeadline)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadline(deadline, &c.writeDeadline, c.socket.SetWriteDeadline)
}

func (c *conn) setDeadline(deadline time.Time, stored *atomic.Int64, setOnSocket func(time.Time) error) error {
	if c.closed.Load() {
		return net.ErrClosed
	}
	offset := history.Forever
	if !deadline.IsZero() {
		offset = min(offset, deadline.Sub(c.network.fabric.options.Start))
	}
	stored.Store(int64(offset))
	c.wakeSleepers()
	return setOnSocket(deadline)
}
