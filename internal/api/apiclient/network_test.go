package apiclient

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// memoryLatency is the delay of each write on memoryNetwork.
const memoryLatency = time.Millisecond

// runInBubble runs test in parallel with others, on a simulated clock that stands still while the machine stalls.
func runInBubble(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// The bubble's clock starts in the year 2000, where clock.ReadProcessClock would be negative.
		time.Sleep(time.Until(realTime.Add(time.Hour)))
		// The clock stops when this function ends, so sleeping goroutines must finish first.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

var (
	// memoryListeners maps each address to its *memoryListener.
	memoryListeners sync.Map
	lastMemoryPort  atomic.Uint32
)

// memoryNetwork dials a memoryListener of the same bubble.
type memoryNetwork struct{}

func (memoryNetwork) Dial(_ context.Context, address string) (net.Conn, error) {
	if value, isKnown := memoryListeners.Load(address); isKnown {
		listener := value.(*memoryListener)
		client, server := net.Pipe()
		select {
		case listener.conns <- &delayedConn{Conn: server, delay: memoryLatency}:
			return &delayedConn{Conn: client, delay: memoryLatency}, nil
		case <-listener.lifetime.Done():
		}
	}
	return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
}

type memoryListener struct {
	address  net.Addr
	conns    chan net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
}

// listenInMemory returns a listener whose address is unique in the process.
func listenInMemory() *memoryListener {
	listener := &memoryListener{
		address: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 10000 + int(lastMemoryPort.Add(1))},
		conns:   make(chan net.Conn),
	}
	listener.lifetime, listener.cancel = context.WithCancel(context.Background())
	memoryListeners.Store(listener.address.String(), listener)
	return listener
}

func (l *memoryListener) Addr() net.Addr { return l.address }

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.cancel()
	return nil
}

// delayedConn passes each Write to Conn after delay, in order, and never blocks the writer.
type delayedConn struct {
	net.Conn
	delay time.Duration
	// lastWritten is closed once the latest Write has reached Conn.
	lastWritten atomic.Pointer[chan struct{}]
}

func (c *delayedConn) Write(data []byte) (int, error) {
	content, written := bytes.Clone(data), make(chan struct{})
	previous := c.lastWritten.Swap(&written)
	time.AfterFunc(c.delay, func() {
		if previous != nil {
			<-*previous
		}
		_, _ = c.Conn.Write(content)
		close(written)
	})
	return len(data), nil
}
