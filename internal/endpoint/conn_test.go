package endpoint

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"
	"weak"

	"golang.org/x/net/nettest"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// liveNetwork is a network without delay that a Driver runs in real time.
type liveNetwork struct {
	*network
	driver *driver.Driver
	queue  *AcceptQueue
	// relayTimer delivers pending.
	pending    []testFrame
	relayTimer clock.Timer
}

func newLiveNetwork(tb testing.TB, isManual bool) *liveNetwork {
	n := &liveNetwork{network: newNetwork(tb, 1, Config{}), driver: driver.New(driver.Config{IsEndpoint: true})}
	n.queue = NewAcceptQueue(n.driver, isManual)
	n.accept = n.queue.Offer
	for _, each := range append(n.clients, n.host) {
		each.config.Timers, each.budget.Timers = n.driver.Timers(), n.driver.Timers()
		each.config.Random = rand.New(rand.NewPCG(1, 1))
	}
	n.host.config.Offload = n.driver.Offload
	n.intercept = func(frame *testFrame) bool {
		n.pending = append(n.pending, *frame)
		n.driver.Timers().ScheduleBy(&n.relayTimer, n.driver.Now())
		return false
	}
	n.relayTimer.Fire = func(now clock.Instant) {
		frames := n.pending
		n.pending = nil
		for _, frame := range frames {
			n.now = now
			n.deliver(frame)
		}
	}
	n.now = clock.ReadProcessClock()
	for _, each := range append(n.clients, n.host) {
		each.trust = n.newEndpoint(each.config.Credentials(), Config{}).trust
		n.logIn(each, testServiceID)
	}
	tb.Cleanup(n.driver.Close)
	return n
}

func (n *liveNetwork) dialConn(options DialOptions) *Conn {
	n.driver.Lock()
	defer n.driver.Unlock()
	n.now = n.driver.Now()
	return NewConn(n.driver, n.dial(options).Stream)
}

func (n *liveNetwork) connectConns(options DialOptions) (client, host *Conn) {
	client = n.dialConn(options)
	host = must(n.queue.Accept())
	must(host.Write([]byte{0}))
	must(client.Read(make([]byte, 1)))
	return client, host
}

func TestConnIsNetConn(t *testing.T) {
	nettest.TestConn(t, func() (first, second net.Conn, stop func(), err error) {
		client, host := newLiveNetwork(t, false).connectConns(DialOptions{})
		return client, host, func() { _, _ = client.Abort(), host.Abort() }, nil
	})
}

func TestRejectReachesClient(t *testing.T) {
	n := newLiveNetwork(t, true)
	client := n.dialConn(DialOptions{EarlyData: []byte("print")})
	host := must(n.queue.Accept())
	if err := host.Reject(errors.New("out of paper")); err != nil {
		t.Fatal(err)
	}
	<-client.Done()
	if count, _ := host.Read(make([]byte, 8)); count > 0 || host.Confirm() == nil || client.Err().Error() != "stream reset: REJECTED: out of paper" {
		t.Errorf("read %d rejected bytes, error = %v", count, client.Err())
	}
}

func TestCompleteInputSurvivesReset(t *testing.T) {
	client, host := newLiveNetwork(t, false).connectConns(DialOptions{})
	must(client.Write([]byte("job")))
	_ = client.CloseWrite()
	_ = client.Abort()
	for host.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	select {
	case <-host.Done():
	default:
		t.Error("Done is open after the reset")
	}
	if !errors.Is(host.Err(), syscall.EPIPE) {
		t.Errorf("error = %v, expected EPIPE, which tells a relay that the data is complete", host.Err())
	}
	if received, err := io.ReadAll(host); string(received) != "job" || err != nil {
		t.Errorf("received %q, error = %v", received, err)
	}
}

func TestEndedStreamReleasesItsWatcher(t *testing.T) {
	n := newLiveNetwork(t, false)
	client, host := n.connectConns(DialOptions{})
	reader := new([64]byte)
	released := weak.Make(reader)
	host.Watch(func(*transport.Batch, bool) { reader[0]++ })
	if err := errors.Join(client.Abort(), host.WaitReadable(), host.Close()); err != nil {
		t.Fatal(err)
	}
	if runtime.GC(); released.Value() != nil {
		t.Error("a closed stream that has ended retains its watcher")
	}
	runtime.KeepAlive(host)
}

func TestFlowKeepsBoundaries(t *testing.T) {
	client, host := newLiveNetwork(t, false).connectConns(DialOptions{Network: NetworkUDP})
	sizes := []int{1, 0, 65507, 3}
	for _, size := range sizes {
		must(client.Write(make([]byte, size)))
	}
	_ = client.Close()
	buffer := make([]byte, 1<<16)
	for _, expected := range sizes {
		if size, err := host.Read(buffer); size != expected || err != nil {
			t.Fatalf("size=%d error = %v, expected %d", size, err, expected)
		}
	}
	if _, err := host.Read(buffer); !errors.Is(err, io.EOF) {
		t.Errorf("error = %v, expected EOF", err)
	}
}

func TestAcceptEnds(t *testing.T) {
	n := newLiveNetwork(t, true)
	client := n.dialConn(DialOptions{})
	n.driver.Lock()
	n.queue.CloseLocked()
	n.driver.Unlock()
	<-client.Done()
	if _, err := n.queue.Accept(); !errors.Is(err, net.ErrClosed) || !client.stream.IsRefused() {
		t.Errorf("error = %v, the client has %v", err, client.Err())
	}
}

// A flow that has waited for its turn reaches the queue after the listener's close.
func TestClosedPacketQueueRefusesFlow(t *testing.T) {
	n := newNetwork(t, 1, Config{})
	queue := NewPacketQueue(driver.New(driver.Config{IsEndpoint: true}))
	n.accept = queue.Offer
	queue.CloseLocked()
	client := n.dial(DialOptions{Network: NetworkUDP})
	if n.run(time.Second); !client.IsRefused() || n.listener.StreamCount() != 0 {
		t.Errorf("is_refused=%t stream_count=%d, expected a refusal and no stream", client.IsRefused(), n.listener.StreamCount())
	}
}

// The benchmarks run both ends on one goroutine, so they report the CPU of both.

func newInstantNetwork(b *testing.B) *network {
	n := newNetwork(b, 1, Config{})
	for index := range n.routes {
		n.routes[index].oneWay = 0
	}
	b.ReportAllocs()
	return n
}

func BenchmarkConnect(b *testing.B) {
	for name, hasHandshake := range map[string]bool{"first": true, "later": false} {
		b.Run(name, func(b *testing.B) {
			n := newInstantNetwork(b)
			n.host.config.StreamLimit = maxStreamCount
			n.accept = func(now clock.Instant, incoming *Stream) { must(incoming.Write(now, getContent(0, 1024))) }
			options := DialOptions{Listener: n.describeListener(n.listener), EarlyData: getContent(0, 256)}
			for b.Loop() {
				if hasHandshake {
					n.clients[0].targets = nil
				}
				client := n.dial(options)
				n.runUntil(time.Second, client.IsReadable)
				client.Close(n.now)
				n.runUntil(time.Second, client.HasEnded)
			}
		})
	}
}

func BenchmarkThroughput(b *testing.B) {
	const size = 1 << 20
	n := newInstantNetwork(b)
	client, host := n.connect(DialOptions{})
	writer := (&application{keepsOpen: true}).start(n, client.Stream)
	reader := n.startReader(host)
	b.SetBytes(size)
	for b.Loop() {
		writer.writeLimit += size
		writer.HandleChange()
		n.runUntil(time.Minute, func() bool { return reader.readOffset == writer.writeLimit })
	}
}

func BenchmarkIdleStream(b *testing.B) {
	n := newInstantNetwork(b)
	n.host.config.StreamLimit = maxStreamCount
	var before, after runtime.MemStats
	var conns []*Conn
	driver := new(driver.Driver)
	runtime.GC()
	runtime.ReadMemStats(&before)
	for b.Loop() {
		client, host := n.connectQuickly()
		conns = append(conns, NewConn(driver, client.Stream), NewConn(driver, host))
		// The model of the ingress is not part of an end.
		client.Side.(*clientEnd).Owner = nil
		client.Stream = nil
		clear(n.circuits)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(len(conns)), "B/end")
	runtime.KeepAlive(n)
	runtime.KeepAlive(conns)
}
