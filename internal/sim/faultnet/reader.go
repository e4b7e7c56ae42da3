package faultnet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// driftDivisor lets the clock offset estimate follow a drift of 200 ppm.
const driftDivisor = 5000

type readBuffer [32 << 10]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

var errPreamble = errors.New("peer did not send the faultnet preamble")

// reader is the receiving half of a conn, guarded by its readMutex.
type reader struct {
	view   view
	random rand.PCG
	turn   turn
	// buffered came from the socket and has not been parsed or delivered.
	buffered []byte
	// socketError follows buffered, and is delayed like data.
	socketError error
	// remaining counts the current frame's undelivered bytes, which arrive at due.
	remaining         int
	due               time.Duration
	retransmitTimeout time.Duration
	// clockOffset is the least observed arrival time minus stamp. It converts
	// stamps to this process's clock without assuming that the clocks agree.
	clockOffset, lastArrival time.Duration
}

// Read returns all the frames that have arrived, as TCP does. Otherwise a reader that falls behind would pay for each write of its peer.
func (c *conn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	r := &c.reader
	if err := c.checkUsable(c.network.fabric.now(), &c.readDeadline); err != nil || len(buffer) == 0 {
		return 0, err
	}
	// input aliases borrowed, if that is not nil.
	input := r.buffered
	var borrowed *readBuffer
	defer func() {
		r.buffered = input
		if borrowed != nil || len(input) == 0 {
			r.buffered = append([]byte(nil), input...)
		}
		if borrowed != nil {
			readBuffers.Put(borrowed)
		}
	}()
	for readCount := 0; ; {
		hasPayload, hasHeader := r.remaining > 0 && len(input) > 0, r.remaining == 0 && len(input) >= headerSize
		switch {
		case hasHeader:
			if err := c.parseHeader(input); err != nil {
				return 0, err
			}
			input = input[headerSize:]
		case readCount > 0 && (!hasPayload || readCount == len(buffer) || !c.hasArrived()):
			return readCount, nil
		case hasPayload:
			if err := c.waitForArrival(); err != nil {
				return readCount, err
			}
			count := min(len(buffer)-readCount, len(input), r.remaining)
			if line := c.line.Load(); line != nil {
				var err error
				if count, err = c.waitForTurn(line, line.downstream, &r.turn, count, &c.readDeadline); err != nil {
					return 0, err
				}
			}
			readCount += copy(buffer[readCount:], input[:count])
			input, r.remaining = input[count:], r.remaining-count
		case r.socketError != nil:
			if silence := c.findImminentSilence(); silence != nil {
				return 0, c.waitForReset(silence)
			}
			if err := c.waitForArrival(); err != nil {
				return 0, err
			}
			return 0, r.socketError
		default:
			// What is left is at most part of a header.
			input = append([]byte(nil), input...)
			if borrowed != nil {
				readBuffers.Put(borrowed)
			}
			var count int
			var err error
			if borrowed, count, err = c.readSocket(len(input)); err != nil {
				return 0, err
			}
			if borrowed != nil {
				copy(borrowed[:], input)
				input = borrowed[:len(input)+count]
			}
		}
	}
}

// readSocket reads all that the socket holds into a pooled buffer, from offset
// on. It holds no buffer while it waits, because most connections are idle. It
// returns the errors that are local, and stores those that came from the peer.
func (c *conn) readSocket(offset int) (buffer *readBuffer, count int, err error) {
	buffer, count, err = readBlocking(c.raw, offset)
	switch r := &c.reader; {
	case err == nil:
	case c.closed.Load():
		return nil, 0, net.ErrClosed
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, 0, err
	default:
		now := c.network.fabric.now()
		c.refreshView(&r.view, now)
		r.socketError, r.due = err, max(r.due, now+r.view.inbound.delay)
	}
	return buffer, count, nil
}

func readBlocking(raw syscall.RawConn, offset int) (buffer *readBuffer, count int, err error) {
	var readErr error
	err = raw.Read(func(descriptor uintptr) bool {
		buffer = readBuffers.Get().(*readBuffer)
		for readErr = syscall.EINTR; errors.Is(readErr, syscall.EINTR); {
			count, readErr = transport.ReadSocket(int(descriptor), buffer[offset:])
		}
		if count <= 0 {
			readBuffers.Put(buffer)
			buffer = nil
			readErr = cmp.Or(readErr, io.EOF)
		}
		return !errors.Is(readErr, syscall.EAGAIN)
	})
	return buffer, count, cmp.Or(err, readErr)
}

func (c *conn) parseHeader(header []byte) error {
	if c.peer.Load() == unknownPeer {
		if string(header[:len(preambleMagic)]) != preambleMagic {
			return errPreamble
		}
		c.setPeer(NodeID(binary.BigEndian.Uint32(header[len(preambleMagic):])))
		return nil
	}
	r, now := &c.reader, c.network.fabric.now()
	r.remaining = int(binary.BigEndian.Uint32(header))
	stamp := time.Duration(binary.BigEndian.Uint64(header[4:]))
	r.clockOffset = min(r.clockOffset+(now-r.lastArrival)/driftDivisor, now-stamp)
	r.lastArrival = now
	c.refreshView(&r.view, now)
	r.due = stamp + r.clockOffset + r.view.inbound.drawDelay(r.remaining, minRetransmitTimeout, &r.random)
	return nil
}

// hasArrived reports whether the current frame can be read with no wait.
func (c *conn) hasArrived() bool {
	r := &c.reader
	return c.line.Load() == nil && r.view.silence == nil && !r.view.paused && !r.view.inbound.blocked && c.network.fabric.now() >= r.due
}

// waitForArrival returns nil once the current frame has crossed the path.
func (c *conn) waitForArrival() error {
	r := &c.reader
	for {
		now := c.network.fabric.now()
		c.refreshView(&r.view, now)
		switch {
		case r.view.silence != nil:
			return c.waitForReset(r.view.silence)
		case now < r.due:
		case r.view.paused:
			r.due = min(r.view.phase.until, now+maxRetransmitTimeout)
		case r.view.inbound.blocked:
			r.retransmitTimeout = min(max(2*r.retransmitTimeout, minRetransmitTimeout), maxRetransmitTimeout)
			r.due = now + r.retransmitTimeout
		default:
			r.retransmitTimeout = 0
			return nil
		}
		if err := c.sleepUntil(r.due, &c.readDeadline); err != nil {
			return err
		}
	}
}

// waitForReset blocks until the dead node is back and has a packet to reject.
func (c *conn) waitForReset(silence *Fault) error {
	for {
		until := silence.End
		if c.network.fabric.now() >= silence.End {
			if time.Duration(c.lastWrite.Load()) >= silence.Start {
				return syscall.ECONNRESET
			}
			until = history.Forever
		}
		if err := c.sleepUntil(until, &c.readDeadline); err != nil {
			return err
		}
	}
}
