package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
)

const (
	packetSize     = 1448
	packetOverhead = 52
	// retransmissionTimeout is Linux's default minimum.
	retransmissionTimeout = 200 * time.Millisecond
)

// runVirtual runs test in virtual time, on a process clock that is positive.
// Drains follow the wall clock, so it starts at a multiple of each of their periods, whatever the real time.
func runVirtual(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - time.Duration(clock.ReadProcessClock()).Truncate(time.Hour))
		const cycle = 1024 * minDrainPeriod
		time.Sleep(cycle - time.Duration(time.Now().UnixNano())%cycle)
		test(t)
	})
}

// bottleneck is one direction of a line, with an unbounded FIFO that its connections share.
type bottleneck struct {
	mutex         sync.Mutex
	bitsPerSecond float64
	delay         time.Duration
	// freeAt is when the last packet leaves the FIFO.
	freeAt time.Time
	// stalls, if set, draws the times in which the receiver is not running. The next one is from stallStart to stallEnd.
	stalls                     *rand.Rand
	stallStart, stallEnd       time.Time
	meanRunTime, meanStallTime time.Duration
	// losses, if set, draws the lossShare of the packets that arrive one retransmissionTimeout late, and hold back those behind them.
	losses    *rand.Rand
	lossShare float64
}

// schedule returns when a packet of size bytes that is sent now arrives.
func (b *bottleneck) schedule(size int) time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now := time.Now(); b.freeAt.Before(now) {
		b.freeAt = now
	}
	b.freeAt = b.freeAt.Add(time.Duration(float64(size+packetOverhead) * 8 / b.bitsPerSecond * float64(time.Second)))
	arrivesAt := b.freeAt.Add(b.delay)
	for b.losses != nil && b.losses.Float64() < b.lossShare {
		arrivesAt = arrivesAt.Add(retransmissionTimeout + 2*b.delay)
	}
	for b.stalls != nil && !arrivesAt.Before(b.stallEnd) {
		b.stallStart = b.stallEnd.Add(time.Duration(b.stalls.ExpFloat64() * float64(b.meanRunTime)))
		b.stallEnd = b.stallStart.Add(time.Duration(b.stalls.ExpFloat64() * float64(b.meanStallTime)))
	}
	if b.stalls != nil && arrivesAt.After(b.stallStart) {
		return b.stallEnd
	}
	return arrivesAt
}

func (b *bottleneck) set(bitsPerSecond float64, delay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bitsPerSecond = bitsPerSecond
	b.delay = delay
}

func (b *bottleneck) getDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.delay
}

func (b *bottleneck) losePackets(share float64, random *rand.Rand) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lossShare, b.losses = share, random
}

type line struct{ forward, reverse bottleneck }

func newLine(bitsPerSecond float64, roundTrip time.Duration) *line {
	created := &line{}
	created.forward.set(bitsPerSecond, roundTrip/2)
	created.reverse.set(bitsPerSecond, roundTrip/2)
	return created
}

type packet struct {
	data      []byte
	arrivesAt time.Time
}

// lineConn is one end of a connection over a line.
type lineConn struct {
	net.Conn
	bottleneck        *bottleneck
	outgoing, arrived chan packet
	closed            chan struct{}
	closeOnce         *sync.Once
	unread            []byte
}

// connect returns the ends of a connection, the first of which sends forward.
func (l *line) connect() (near, far *lineConn) {
	near = &lineConn{bottleneck: &l.forward, outgoing: make(chan packet, 1<<15), arrived: make(chan packet, 1<<15), closed: make(chan struct{}), closeOnce: new(sync.Once)}
	far = &lineConn{bottleneck: &l.reverse, outgoing: near.arrived, arrived: near.outgoing, closed: near.closed, closeOnce: near.closeOnce}
	return near, far
}

func (c *lineConn) Write(data []byte) (int, error) {
	for remainder := bytes.Clone(data); len(remainder) > 0; {
		size := min(len(remainder), packetSize)
		select {
		case c.outgoing <- packet{remainder[:size], c.bottleneck.schedule(size)}:
		case <-c.closed:
			return 0, net.ErrClosed
		}
		remainder = remainder[size:]
	}
	return len(data), nil
}

func (c *lineConn) Read(output []byte) (int, error) {
	if len(c.unread) == 0 {
		select {
		case next := <-c.arrived:
			time.Sleep(time.Until(next.arrivesAt))
			c.unread = next.data
		case <-c.closed:
			return 0, io.EOF
		}
	}
	size := copy(output, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

func (c *lineConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return nil
}

func (c *lineConn) RemoteAddr() net.Addr { return &net.TCPAddr{} }
